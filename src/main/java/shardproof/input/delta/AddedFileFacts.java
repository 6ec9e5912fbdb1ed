package shardproof.input.delta;

import static java.nio.charset.StandardCharsets.UTF_8;
import static shardproof.input.table.MetadataRows.field;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import shardproof.common.Json;
import shardproof.format.FileFault;
import shardproof.format.Flaw;
import shardproof.format.Misreading;
import shardproof.format.TableField;
import shardproof.input.InputException;
import shardproof.input.table.DeletedRows;
import shardproof.input.table.FieldClaim;
import shardproof.input.table.TableFaults;
import shardproof.input.table.TableFile;
import shardproof.input.table.Uncompared;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.InvalidValueException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.MissingNode;

/**
 * Turns an action that adds a file into what it says of the table's columns.
 *
 * @param ofLog the flaws that every file has because of the log's own files
 */
record AddedFileFacts(DeltaTable table, DeltaSchema.Bound schema, List<Flaw> ofLog) {
    private static final ObjectReader STATISTICS =
            Json.MAPPER.reader().with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
    private static final Pattern ZONED = Pattern.compile(".*[T ].*(Z|[+-][0-9:]+)");
    private static final Pattern UNPARSED_TIME = Pattern.compile("-[0-9]|\\+?[0-9]{5}|.*T.*[+-][0-9]{2}:[0-9]{2}:");
    private static final HexFormat HEX = HexFormat.of();

    /** Writers cut a timestamp's bounds to milliseconds, and engines allow for that. */
    private static final int CUT_NANOS = 999_999;

    /** The statistics of a struct's fields, by their physical names. */
    private record Statistics(JsonNode least, JsonNode most, JsonNode nulls) {
        Statistics of(TableField field) {
            String name = field.storedNames().getFirst();
            return new Statistics(least.path(name), most.path(name), nulls.path(name));
        }
    }

    /** The struct in which a checkpoint may keep the statistics, instead of as text. */
    TableField parsedStatistics() {
        List<TableField> fields = Stream.concat(schema.binding().fields().stream(), schema.uncompared().stream())
                .toList();
        List<TableField> parts = new ArrayList<>(List.of(field("numRecords", ColumnType.INT)));
        addStruct(parts, "minValues", fields, false);
        addStruct(parts, "maxValues", fields, false);
        addStruct(parts, "nullCount", fields, true);
        return field("stats_parsed", ColumnType.STRUCT, parts.toArray(TableField[]::new));
    }

    TableFile describe(String path, JsonNode add, RoaringBitmap deleted) throws InputException {
        JsonNode stated = statistics(add);
        Statistics statistics =
                new Statistics(stated.path("minValues"), stated.path("maxValues"), stated.path("nullCount"));
        Long records = count(stated.path("numRecords"));
        List<FieldClaim> claims = new ArrayList<>();
        List<Flaw> flaws = new ArrayList<>(schema.flaws());
        flaws.addAll(ofLog);
        for (TableField column : schema.partitions().values()) {
            Misreading flaw = PartitionSpelling.flawOf(column, add.path("partitionValues"));
            if (flaw != null) {
                flaws.add(new Flaw(column.name(), flaw));
            }
        }
        List<TableField> fields = new ArrayList<>();
        for (TableField field : schema.binding().fields()) {
            if (field.storedNames().isEmpty()) {
                fields.add(field);
            } else if (isPartition(field)) {
                // The log decides, so a file that stores the column too must agree with it.
                claims.add(partitionClaim(path, add, field, flaws));
                fields.add(withoutDefault(claims.getLast().bind(field)));
            } else {
                addWidths(field, List.of(), claims);
                addClaims(field, List.of(), statistics.of(field), records, claims, flaws);
                fields.add(field);
            }
        }

        List<FieldClaim> otherClaims = new ArrayList<>(0);
        List<TableField> others = new ArrayList<>(0);
        for (TableField field : schema.uncompared()) {
            if (!isPartition(field)) {
                addClaims(field, List.of(), statistics.of(field), records, otherClaims, flaws);
                others.add(field);
            } else if (schema.generated().stream().anyMatch(each -> each.base().equals(field.storedNames()))) {
                others.add(partitionClaim(path, add, field, flaws).bind(field));
            }
        }
        for (TableField field : Iterables.concat(schema.binding().fields(), schema.uncompared())) {
            if (!field.storedNames().isEmpty() && !isPartition(field) && lacksBounds(field, statistics, records)) {
                flaws.add(new Flaw(field.name(), Misreading.MISSING_BOUNDS));
            }
        }
        for (GeneratedPartition generated : schema.generated()) {
            String value = partitionValue(path, add, generated.partition(), new ArrayList<>());
            generated.addClaim(fields, value, claims);
            generated.addClaim(others, value, otherClaims);
        }
        return new TableFile(
                table.id(),
                schema.binding().with(fields),
                records,
                DeletedRows.encode(deleted),
                claims,
                flaws,
                Uncompared.of(others, otherClaims));
    }

    /** delta-rs takes a missing bound for NULL, and then finds no row by the column, not even a NULL that is not counted. */
    private boolean lacksBounds(TableField field, Statistics all, @Nullable Long records) {
        String name = field.storedNames().getFirst();
        return hasBounds(field)
                && schema.indexed().contains(name)
                && !(records != null && records.equals(count(all.nulls().path(name))))
                && ((all.least().isObject() && !all.least().hasNonNull(name))
                        || (all.most().isObject() && !all.most().hasNonNull(name)));
    }

    private boolean isPartition(TableField field) {
        return schema.partitions().containsKey(field.storedNames().getFirst());
    }

    private FieldClaim partitionClaim(String path, JsonNode add, TableField field, List<Flaw> flaws)
            throws InputException {
        return FieldClaim.ofPartition(
                List.of(field.name()), FieldClaim.Partition.IDENTITY, partitionValue(path, add, field, flaws));
    }

    /** A file may store a byte or a short as an int, which engines cut. */
    private static void addWidths(TableField field, List<String> above, List<FieldClaim> claims) {
        if (field.type() == ColumnType.STRUCT) {
            field.children().forEach(child -> addWidths(child, FieldClaim.pathOf(above, field), claims));
        } else if (field.type() == ColumnType.INT && field.width() < Integer.SIZE) {
            int most = (1 << (field.width() - 1)) - 1;
            claims.add(new FieldClaim(
                    FieldClaim.pathOf(above, field),
                    HEX.formatHex(parse(field, "" + ~most)),
                    HEX.formatHex(parse(field, "" + most)),
                    null,
                    null,
                    null,
                    List.of()));
        }
    }

    /** A partition's column takes no default, although its files lack it. */
    private static TableField withoutDefault(TableField field) {
        TableField.Declared own = field.declared();
        return own == null
                ? field
                : field.declaring(new TableField.Declared(own.required(), own.padded(), false, own.unknown()));
    }

    private static void addStruct(List<TableField> parts, String name, List<TableField> fields, boolean counts) {
        List<TableField> children = new ArrayList<>();
        // A struct comes twice if only some of its fields are compared.
        ListMultimap<String, TableField> structs = LinkedListMultimap.create();
        for (TableField field : fields) {
            for (String stored : field.storedNames()) {
                if (field.type() == ColumnType.STRUCT) {
                    structs.putAll(stored, field.children());
                } else if (counts || hasBounds(field)) {
                    children.add(field(stored, counts ? ColumnType.INT : field.type()));
                }
            }
        }
        structs.keySet().forEach(stored -> addStruct(children, stored, structs.get(stored), counts));
        if (!children.isEmpty()) {
            parts.add(field(name, ColumnType.STRUCT, children.toArray(TableField[]::new)));
        }
    }

    /** No engine skips by the bounds of other types, and Spark's checkpoints drop them. */
    private static boolean hasBounds(TableField field) {
        return !field.type().isNested() && field.type() != ColumnType.BYTES && field.type() != ColumnType.BOOL;
    }

    /** Engines skip nothing by statistics that they cannot parse. */
    static JsonNode statistics(JsonNode add) {
        try {
            return add.path("stats").isString()
                    ? STATISTICS.readTree(add.path("stats").asString())
                    : add.path("stats_parsed");
        } catch (JacksonException e) {
            return MissingNode.getInstance();
        }
    }

    private void addClaims(
            TableField field,
            List<String> above,
            Statistics statistics,
            @Nullable Long records,
            List<FieldClaim> claims,
            List<Flaw> flaws) {
        List<String> names = FieldClaim.pathOf(above, field);
        if (field.type() == ColumnType.STRUCT) {
            field.children().forEach(child -> addClaims(child, names, statistics.of(child), records, claims, flaws));
            return;
        }
        // The rows are held to this count, so then there is no value that a bound could hide.
        boolean onlyNulls = records != null && records.equals(count(statistics.nulls()));
        if (field.type() == ColumnType.FLOAT
                && !onlyNulls
                && (isNoNumber(statistics.least()) || isNoNumber(statistics.most()))) {
            flaws.add(new Flaw(names.getFirst(), Misreading.BOUND_IS_NO_NUMBER));
        }
        if (isFar(field, above, statistics.least()) || isFar(field, above, statistics.most())) {
            flaws.add(new Flaw(names.getFirst(), Misreading.FAR_BOUND));
        }
        FieldClaim claim = new FieldClaim(
                names,
                bound(field, statistics.least(), false),
                bound(field, statistics.most(), true),
                null,
                count(statistics.nulls()),
                null,
                List.of());
        if (!claim.claimsNothing()) {
            claims.add(claim);
        }
    }

    /**
     * delta-rs parses no timestamp with a longer or negative year, or with seconds in its offset, as zones had before standard
     * time. It hands a column's dates to Python, which also has no year 0.
     */
    private static boolean isFar(TableField field, List<String> above, JsonNode bound) {
        boolean isDay = field.type() == ColumnType.DATE && above.isEmpty();
        return (isDay || field.type() == ColumnType.TIMESTAMP)
                && bound.isString()
                && (UNPARSED_TIME.matcher(bound.asString()).lookingAt()
                        || (isDay && bound.asString().startsWith("0000-")));
    }

    /** delta-rs writes null for an infinity. */
    private static boolean isNoNumber(JsonNode bound) {
        return bound.isNull() || (bound.isString() && bound.asString().equals("NaN"));
    }

    private static @Nullable Long count(JsonNode value) {
        return value.canConvertToLong() ? value.asLong() : null;
    }

    private static @Nullable String bound(TableField field, JsonNode stated, boolean upper) {
        if (!hasBounds(field) || !stated.isValueNode() || stated.isNull()) {
            return null;
        }
        Encoder out = new Encoder();
        if (field.type() == ColumnType.INT && (stated.isInt() || stated.isLong())) {
            out.putInt(stated.longValue());
            return HEX.formatHex(out.array(), 0, out.size());
        }
        String text = stated.asString();
        try {
            byte[] value = parse(field, text);
            if (!upper || field.type() != ColumnType.TIMESTAMP || value.length < Encoding.TIMESTAMP_BYTES) {
                return HEX.formatHex(value);
            }
            out.putTimestamp(
                    Encoding.longAt(value, Encoding.HEADER_BYTES),
                    (long) Encoding.intAt(value, Encoding.HEADER_BYTES + Long.BYTES) + CUT_NANOS);
        } catch (InvalidValueException | NumberFormatException e) {
            return null;
        }
        return HEX.formatHex(out.toByteArray());
    }

    private String partitionValue(String path, JsonNode add, TableField field, List<Flaw> flaws) throws InputException {
        String name = field.storedNames().getFirst();
        JsonNode stated = add.path("partitionValues").path(name);
        String text = stated.isNull() ? "" : stated.asString("");
        if (stated.isMissingNode()
                && add.path("partitionValues").propertyNames().stream().anyMatch(name::equalsIgnoreCase)) {
            throw TableFaults.damaged(path, "its partition values spell " + FileFault.quote(name) + " in another case");
        }
        if (text.isEmpty()) {
            if (stated.isString() && (field.type() == ColumnType.STRING || field.type() == ColumnType.BYTES)) {
                flaws.add(new Flaw(field.name(), Misreading.EMPTY_PARTITION));
            }
            return HEX.formatHex(field.absentValue());
        }
        if (schema.shifted().contains(name) && !ZONED.matcher(text).matches()) {
            flaws.add(new Flaw(field.name(), Misreading.ZONELESS_PARTITION));
        }
        try {
            return HEX.formatHex(parse(field, text));
        } catch (InvalidValueException | NumberFormatException e) {
            throw TableFaults.damaged(
                    path, "its partition value for " + FileFault.quote(field.name()) + " is not of its type");
        }
    }

    private static byte[] parse(TableField field, String text) {
        Encoder out = new Encoder();
        switch (field.type()) {
            case FLOAT -> out.putFloat(field.width() == Float.SIZE ? Float.parseFloat(text) : Double.parseDouble(text));
            case DECIMAL -> out.putDecimal(new BigDecimal(text));
            default -> {
                byte[] bytes = text.getBytes(UTF_8);
                out.putText(field.type(), bytes, 0, bytes.length);
            }
        }
        return out.toByteArray();
    }
}
