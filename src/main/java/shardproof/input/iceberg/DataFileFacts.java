package shardproof.input.iceberg;

import com.google.common.collect.Maps;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.Flaw;
import shardproof.format.Misreading;
import shardproof.format.TableBinding;
import shardproof.format.TableField;
import shardproof.input.InputException;
import shardproof.input.table.DeletedRows;
import shardproof.input.table.FieldClaim;
import shardproof.input.table.TableFaults;
import shardproof.input.table.TableFile;
import shardproof.input.table.TableProjection;
import shardproof.input.table.Uncompared;
import shardproof.job.TableSettings;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.Values;

/** Turns a manifest's entry into what it says of the table's columns. */
final class DataFileFacts {
    /** Only Parquet's magic number comes before it. */
    private static final long FIRST_ROW_GROUP_OFFSET = 4;

    private static final Pattern ZEROS = Pattern.compile("false|-?[0.:]+|1970-01-01[T 0.:Z]*");

    private final TableMetadata table;
    private final TableBinding.Match match;
    private final List<TableField> fields;
    private final List<TableField> uncompared;
    private final MappedNames mappedNames;

    /** The library makes a view of a map each time that it is asked for one. */
    private record Entry(
            String path,
            DataFile file,
            PartitionSpec spec,
            @Nullable Map<Integer, ByteBuffer> lower,
            @Nullable Map<Integer, ByteBuffer> upper,
            Encoder encoder,
            List<Flaw> flaws) {}

    DataFileFacts(TableProjection projection, String path, TableMetadata table) throws InputException {
        this.table = table;
        String text = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
        NameMapping mapping = text == null ? null : NameMappingParser.fromJson(text);
        match = mapping == null ? TableBinding.Match.IDS : TableBinding.Match.IDS_OR_NAMES;
        IcebergSchema schema = new IcebergSchema(path, mapping);
        fields = schema.bind(projection, table.schema().columns());
        uncompared = schema.uncompared(projection, table.schema().columns());
        mappedNames = new MappedNames(table, mapping, fields);
    }

    /** Those that every file of the table has. */
    List<Flaw> flawsOf(List<ManifestFile> manifests) {
        Set<Flaw> flaws = new TreeSet<>(narrowSummaries(manifests));
        for (Types.NestedField column : table.schema().columns()) {
            if (MetadataColumns.isMetadataColumn(column.name())) {
                flaws.add(new Flaw(column.name(), Misreading.RESERVED_NAME));
            }
        }
        Set<String> seen = new HashSet<>();
        for (String name :
                new TreeSet<>(TypeUtil.indexNameById(table.schema().asStruct()).values())) {
            if (!seen.add(name.toLowerCase(Locale.ROOT))) {
                flaws.add(new Flaw(name, Misreading.NAMES_DIFFER_IN_CASE));
            }
        }
        return List.copyOf(flaws);
    }

    /** pyiceberg holds a filter against the summary of every manifest, even of one without live files. */
    private List<Flaw> narrowSummaries(List<ManifestFile> manifests) {
        Set<String> narrow = new TreeSet<>();
        for (ManifestFile manifest : manifests) {
            PartitionSpec spec = table.spec(manifest.partitionSpecId());
            List<ManifestFile.PartitionFieldSummary> summaries = manifest.partitions();
            int count = spec == null || summaries == null
                    ? 0
                    : Math.min(summaries.size(), spec.fields().size());
            for (int index = 0; index < count; index++) {
                String column =
                        table.schema().findColumnName(spec.fields().get(index).sourceId());
                Type type = spec.partitionType().fields().get(index).type();
                if (column != null && isNarrow(type, summaries.get(index).lowerBound())) {
                    narrow.add(column);
                }
            }
        }
        return narrow.stream()
                .map(column -> new Flaw(column, Misreading.NARROW_SUMMARY))
                .toList();
    }

    private static boolean isNarrow(Type type, @Nullable ByteBuffer bound) {
        return bound != null
                && bound.remaining() == Integer.BYTES
                && (type.typeId() == Type.TypeID.LONG || type.typeId() == Type.TypeID.DOUBLE);
    }

    /** The file gets the flaws {@code ofTable} besides its own. */
    TableFile describe(String path, DataFile file, DeleteFiles.Deletes deletes, List<Flaw> ofTable)
            throws InputException {
        List<Long> offsets = file.splitOffsets();
        if (offsets != null && !offsets.isEmpty() && offsets.getFirst() > FIRST_ROW_GROUP_OFFSET) {
            throw InputException.at(
                    Code.READ_BACK,
                    path,
                    "its split offsets start after its first row group does, and query engines read nothing"
                            + " before them. Add the file to the table anew");
        }
        List<FieldClaim> claims = new ArrayList<>();

        try {
            var entry = new Entry(
                    path,
                    file,
                    table.spec(file.specId()),
                    file.lowerBounds(),
                    file.upperBounds(),
                    new Encoder(),
                    new ArrayList<>(ofTable));
            if (deletes.misreading() != null) {
                entry.flaws.add(new Flaw("", deletes.misreading()));
            }
            return new TableFile(
                    Objects.requireNonNullElse(table.uuid(), ""),
                    new TableBinding(
                            TableSettings.Format.ICEBERG,
                            match,
                            bind(entry, fields, List.of(), claims),
                            mappedNames.of(file)),
                    file.recordCount(),
                    DeletedRows.encode(deletes.positions()),
                    claims,
                    entry.flaws,
                    uncomparedOf(entry));
        } catch (RuntimeException e) {
            throw TableFaults.damaged(path, "its partition or its bounds are no values of their types");
        }
    }

    /** Metadata that cannot be read is only a flaw here, so that an audit still gets the compared rows. */
    private @Nullable Uncompared uncomparedOf(Entry entry) {
        List<TableField> bound = new ArrayList<>(0);
        List<FieldClaim> claims = new ArrayList<>(0);
        for (TableField field : uncompared) {
            try {
                bound.addAll(bind(entry, List.of(field), List.of(), claims));
            } catch (InputException | RuntimeException e) {
                entry.flaws.add(new Flaw(field.name(), Misreading.UNREADABLE_CLAIMS));
            }
        }
        return Uncompared.of(bound, claims);
    }

    /** Gives each field the value of its identity partition, and collects the claims. Only structs have fields with any. */
    private List<TableField> bind(Entry entry, List<TableField> siblings, List<String> above, List<FieldClaim> claims)
            throws InputException {
        List<TableField> bound = new ArrayList<>();
        for (TableField field : siblings) {
            List<String> names = FieldClaim.pathOf(above, field);
            if (field.id() == TableField.NO_ID || field.type() == ColumnType.LIST || field.type() == ColumnType.MAP) {
                bound.add(field);
            } else if (field.children().contains(TableField.VARIANT_METADATA)) {
                // Spark asks of a variant only whether it is NULL, and pyiceberg has none.
                Long nulls = get(entry.file.nullValueCounts(), field.id());
                if (nulls != null) {
                    claims.add(new FieldClaim(
                            names, null, null, get(entry.file.valueCounts(), field.id()), nulls, null, List.of()));
                }
                bound.add(field);
            } else if (field.type() == ColumnType.STRUCT) {
                TableField struct = field.with(null, bind(entry, field.children(), names, claims));
                if (losesItsNulls(entry, field)) {
                    entry.flaws.add(new Flaw(names.getFirst(), Misreading.STRUCT_OF_PARTITIONS));
                }
                bound.add(field.holdsDefault() ? misreadIfAbsent(struct) : struct);
            } else {
                FieldClaim claim = claim(entry, field.id(), names);
                if (!claim.claimsNothing()) {
                    claims.add(claim);
                }
                bound.add(withPartition(field, claim));
            }
        }
        return bound;
    }

    /** Spark reads no column for an identity partition, and a struct of which it reads none is never NULL. */
    private boolean losesItsNulls(Entry entry, TableField struct) {
        Types.NestedField declared = table.schema().findField(struct.id());
        if (entry.spec.isUnpartitioned() || declared.isRequired()) {
            return false;
        }
        Set<Integer> leaves = new HashSet<>(Maps.filterValues(
                        TypeUtil.indexById(declared.type().asStructType()),
                        field -> !field.type().isNestedType())
                .keySet());
        boolean hasPartition = false;
        for (int index = 0; index < entry.spec.fields().size(); index++) {
            PartitionField partition = entry.spec.fields().get(index);
            if (partition.transform().isIdentity() && leaves.remove(partition.sourceId())) {
                if (entry.file.partition().get(index, Object.class) != null) {
                    return false;
                }
                hasPartition = true;
            }
        }
        // The table may have gained a field since the file was written.
        Map<Integer, Long> stored = Objects.requireNonNullElse(entry.file.columnSizes(), Map.of());
        return hasPartition && leaves.stream().noneMatch(stored::containsKey);
    }

    private static TableField withPartition(TableField field, FieldClaim claim) {
        TableField bound = claim.bind(field);
        return bound.absent() != null && (bound.absent().equals(field.absent()) ? isMiscompared(field) : isZero(bound))
                ? misreadIfAbsent(bound)
                : bound;
    }

    private static TableField misreadIfAbsent(TableField field) {
        return field.declaring(new TableField.Declared(field.declared() != null, 0, true, null));
    }

    /** pyiceberg holds a default of these types against a filter's value in another form. */
    private static boolean isMiscompared(TableField field) {
        return switch (field.type()) {
            case DATE, TIME, TIMESTAMP -> true;
            case FLOAT -> field.width() == Float.SIZE;
            default -> false;
        };
    }

    /** pyiceberg passes over a partition value that Python takes for false. */
    private static boolean isZero(TableField field) {
        return switch (field.type()) {
            case STRING, BYTES, UUID -> field.absentValue().length == Encoding.HEADER_BYTES;
            default ->
                ZEROS.matcher(Values.text(field.type(), field.absentValue())).matches();
        };
    }

    private FieldClaim claim(Entry entry, Integer id, List<String> names) throws InputException {
        DataFile file = entry.file;
        Type type = table.schema().findType(id);
        ByteBuffer lower = get(entry.lower, id);
        ByteBuffer upper = get(entry.upper, id);
        if (lower != null
                && lower.remaining() == Integer.BYTES
                && (type.typeId() == Type.TypeID.TIMESTAMP || type.typeId() == Type.TypeID.TIMESTAMP_NANO)) {
            throw TableFaults.unsupported(
                    entry.path,
                    "its column " + FileFault.quote(names.getLast())
                            + " was promoted from a date to a timestamp; have an engine rewrite the file");
        }
        if (isNarrow(type, lower)) {
            entry.flaws.add(new Flaw(names.getFirst(), Misreading.NARROW_BOUNDS));
        }
        // Spark drops no file by the bounds of a struct's field.
        if (type.typeId() == Type.TypeID.UUID && names.size() == 1 && (lower != null || upper != null)) {
            entry.flaws.add(new Flaw(names.getFirst(), Misreading.UUID_RANGE));
        }
        List<FieldClaim.Partition> partitions = new ArrayList<>();
        PartitionSpec spec = entry.spec;
        for (int index = 0; index < spec.fields().size(); index++) {
            PartitionField partition = spec.fields().get(index);
            if (partition.sourceId() == id && !partition.transform().isVoid()) {
                Type result = spec.partitionType().fields().get(index).type();
                Object value = file.partition().get(index, result.typeId().javaClass());
                partitions.add(
                        new FieldClaim.Partition(partition.transform().toString(), IcebergValues.hex(result, value)));
                if (value instanceof Double number && Double.compare(number, number.floatValue()) != 0) {
                    entry.flaws.add(new Flaw(names.getFirst(), Misreading.DOUBLE_PARTITION));
                } else if (value != null && result.typeId() == Type.TypeID.FIXED) {
                    entry.flaws.add(new Flaw(names.getFirst(), Misreading.FIXED_PARTITION));
                } else if (value != null && result.typeId() == Type.TypeID.UUID) {
                    entry.flaws.add(new Flaw(names.getFirst(), Misreading.UUID_RANGE));
                }
            }
        }
        return new FieldClaim(
                names,
                IcebergValues.bound(type, lower, entry.encoder),
                IcebergValues.bound(type, upper, entry.encoder),
                get(file.valueCounts(), id),
                get(file.nullValueCounts(), id),
                get(file.nanValueCounts(), id),
                partitions);
    }

    private static <T> @Nullable T get(@Nullable Map<Integer, T> byId, Integer id) {
        return byId == null ? null : byId.get(id);
    }
}
