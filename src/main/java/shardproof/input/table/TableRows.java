package shardproof.input.table;

import static shardproof.row.Encoding.HEADER_BYTES;

import com.google.common.collect.Sets;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import shardproof.common.Code;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.Flaw;
import shardproof.format.Misreading;
import shardproof.format.PathValues;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.format.TableBinding;
import shardproof.format.TableField;
import shardproof.format.any.AnyReader;
import shardproof.input.RowSource;
import shardproof.job.QueryEngine;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.InvalidValueException;
import shardproof.row.Values;

/** The rows that a table has in one data file. A first read also holds the table's claims to them. */
final class TableRows implements RowSource {
    /** These types have the same payloads. */
    private static final Set<ColumnType> BYTE_STRINGS =
            Sets.immutableEnumSet(ColumnType.STRING, ColumnType.JSON, ColumnType.BYTES);

    private static final Set<ColumnType> EXACT_NUMBERS = Sets.immutableEnumSet(ColumnType.INT, ColumnType.DECIMAL);

    /** delta-rs deals a deletion vector out to a file's batches as they arrive, which is in any order. */
    private static final int DELTA_RS_BATCH_ROWS = 8192;

    private final TableFile file;
    private final Supplier<FileContent> content;
    private final BiFunction<TableField, String, UnaryOperator<byte[]>> transforms;
    private final RoaringBitmap deleted;
    private final FileCounts counts;
    private final @Nullable TableRows uncompared;

    TableRows(
            TableFile file,
            Supplier<FileContent> content,
            BiFunction<TableField, String, UnaryOperator<byte[]>> transforms) {
        this.file = file;
        this.content = content;
        this.transforms = transforms;
        deleted = DeletedRows.decode(file.deleted());
        counts = new FileCounts(file.records(), deleted);
        TableFile others = file.ofUncompared();
        uncompared = others == null ? null : new TableRows(others, content, transforms);
    }

    @Override
    public RowReader.Result read(
            RowReader reader,
            ReadOptions options,
            RowReader.RowGroups groups,
            RowReader.@Nullable RowChoice choice,
            RowReader.BatchSink sink)
            throws FileFault {
        FileContent bytes = content.get();
        if (choice != null) {
            TableBinding binding = bindingFor(reader.columns());
            LiveRows live = new LiveRows(reader.columns(), deleted, List.of());
            RowReader.Result read = reader.readAgain(
                    bytes, options.inTable(binding), absentValues(binding), groups, live.choosing(choice), sink);
            return new RowReader.Result(read.rows() - live.deletedRows(), read.deferredFault());
        }
        RowReader.Result read = readAndCheck(bytes, reader, options, groups, sink);
        // Claims are in the order of the table's types, so a column that the job reads as another is read twice.
        List<Column> retyped = reader.columns().stream()
                .filter(column -> !readsAsTheTable(column, options)
                        && (!claimsOf(column).isEmpty() || DeclaredCheck.isNeeded(fieldOf(column))))
                .map(column -> fieldOf(column).column())
                .toList();
        FileFault fault = read.deferredFault();
        Set<Flaw> warnings = new HashSet<>(read.warnings());
        if (fault == null && !retyped.isEmpty()) {
            fault = check(bytes, retyped, options.forClaims(ReadOptions.Look.SOME_COLUMNS), groups, warnings);
        }
        if (fault == null && uncompared != null && options.archive() && !options.ignoresOthers()) {
            fault = uncompared.checkUncompared(bytes, options, groups, warnings);
        }
        return new RowReader.Result(read.rows(), fault, warnings);
    }

    @Override
    public @Nullable FileFault zoneFault(String column, ReadOptions options) {
        return file.flaws().contains(new Flaw(column, Misreading.ZONELESS_PARTITION))
                ? Misreading.ZONELESS_PARTITION.fault(readers(options), column, "")
                : null;
    }

    @Override
    public long positionOf(long row) {
        long position = row;
        for (int each : deleted) {
            position += Integer.toUnsignedLong(each) <= position ? 1 : 0;
        }
        return position;
    }

    private @Nullable FileFault check(
            FileContent bytes,
            List<Column> columns,
            ReadOptions options,
            RowReader.RowGroups groups,
            Set<Flaw> warnings)
            throws FileFault {
        try (RowReader reader = new AnyReader(columns)) {
            RowReader.BatchSink everyColumn = batch -> {
                for (int column = 0; column < columns.size(); column++) {
                    batch.takeValues(column);
                }
            };
            RowReader.Result read = readAndCheck(bytes, reader, options, groups, everyColumn);
            warnings.addAll(read.warnings());
            return read.deferredFault();
        }
    }

    /** The compared rows have been read, so no fault of these columns may keep them from an audit. */
    private @Nullable FileFault checkUncompared(
            FileContent bytes, ReadOptions options, RowReader.RowGroups groups, Set<Flaw> warnings) throws FileFault {
        FileFault fault;
        try {
            fault = check(
                    bytes,
                    file.binding().fields().stream().map(TableField::column).toList(),
                    options.forClaims(ReadOptions.Look.UNCOMPARED),
                    groups,
                    warnings);
        } catch (FileFault e) {
            if (!e.liesInFile()) {
                throw e;
            }
            fault = e;
        }
        return fault == null || fault.code() == Code.READ_BACK
                ? fault
                : ClaimCheck.readBack(
                        "an uncompared column with statistics cannot be read (" + fault.getMessage() + ")");
    }

    private List<QueryEngine> readers(ReadOptions options) {
        return options.side().readersAmong(file.binding().format().engines());
    }

    private RowReader.Result readAndCheck(
            FileContent bytes,
            RowReader reader,
            ReadOptions options,
            RowReader.RowGroups groups,
            RowReader.BatchSink sink)
            throws FileFault {
        List<Column> columns = reader.columns();
        TableBinding binding = bindingFor(columns);
        List<QueryEngine> readers = readers(options);
        List<ClaimCheck> ofClaims = new ArrayList<>();
        List<ColumnCheck> checks = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            if (readsAsTheTable(column, options)) {
                for (FieldClaim claim : claimsOf(column)) {
                    ofClaims.add(new ClaimCheck(index, fieldOf(column), claim, file, transforms));
                }
                if (DeclaredCheck.isNeeded(fieldOf(column))) {
                    checks.add(new DeclaredCheck(index, binding.fields().get(index), readers));
                }
            }
        }
        checks.addAll(ofClaims);
        LiveRows live = new LiveRows(columns, deleted, checks);
        FileCounts.Share share = counts.new Share(groups);
        RowReader.Result read = reader.read(bytes, options.inTable(binding), absentValues(binding), share, batch -> {
            share.add(batch);
            if (live.show(batch)) {
                sink.accept(live);
            }
        });
        FileFault ofCounts = share.finish(ofClaims);
        FileFault fault = read.deferredFault();
        Set<Flaw> warnings = new HashSet<>(read.warnings());
        List<Flaw> flaws = new ArrayList<>(file.flaws());
        ofClaims.forEach(check -> flaws.addAll(check.flaws()));
        if (!deleted.isEmpty() && share.exceeds(DELTA_RS_BATCH_ROWS)) {
            flaws.add(new Flaw("", Misreading.VECTOR_ON_BATCHES));
        }
        for (Flaw flaw : flaws) {
            fault = fault != null ? fault : flaw.weigh(readers, true, warnings);
        }
        for (ColumnCheck check : checks) {
            fault = fault != null ? fault : check.fault();
        }
        return new RowReader.Result(read.rows() - live.deletedRows(), fault != null ? fault : ofCounts, warnings);
    }

    private TableField fieldOf(Column column) {
        return TableField.named(file.binding().fields(), column.name());
    }

    private List<FieldClaim> claimsOf(Column column) {
        List<FieldClaim> claims = new ArrayList<>(1);
        for (FieldClaim claim : file.claims()) {
            if (claim.path().getFirst().equals(column.name())) {
                claims.add(claim);
            }
        }
        return claims;
    }

    private boolean readsAsTheTable(Column column, ReadOptions options) {
        return !options.side().nulls().containsKey(column.name()) && hasSamePayloads(fieldOf(column), column);
    }

    private static boolean hasSamePayloads(TableField field, Column column) {
        return field.type() == column.type()
                ? column.children().isEmpty()
                        || column.children().stream()
                                .allMatch(child ->
                                        hasSamePayloads(TableField.named(field.children(), child.name()), child))
                : BYTE_STRINGS.contains(field.type()) && BYTE_STRINGS.contains(column.type());
    }

    /** The binding of these columns, with the values of absent fields in their types. */
    private TableBinding bindingFor(List<Column> columns) throws FileFault {
        List<TableField> fields = new ArrayList<>();
        for (Column column : columns) {
            fields.add(retype(fieldOf(column), column));
        }
        return file.binding().with(fields);
    }

    private static TableField retype(TableField field, Column column) throws FileFault {
        if (field.type() != column.type()) {
            return field.absent() == null ? field : field.with(convertAbsent(field, column), field.children());
        }
        List<TableField> children = new ArrayList<>();
        for (Column child : column.children()) {
            children.add(retype(TableField.named(field.children(), child.name()), child));
        }
        return children.isEmpty() ? field : field.with(field.absent(), children);
    }

    /** Converts as the reader converts a stored value: exactly, or not at all. */
    private static String convertAbsent(TableField field, Column column) throws FileFault {
        byte[] value = field.absentValue();
        ColumnType from = field.type();
        ColumnType to = column.type();
        Encoder out = new Encoder();
        try {
            if ((from == ColumnType.UUID && to == ColumnType.BYTES)
                    || (from == ColumnType.BYTES && BYTE_STRINGS.contains(to))) {
                out.putBytes(to, value, HEADER_BYTES, value.length - HEADER_BYTES);
            } else if (from == ColumnType.STRING && to != ColumnType.FLOAT) {
                out.putText(column, value, HEADER_BYTES, value.length);
            } else if (EXACT_NUMBERS.contains(from) && (EXACT_NUMBERS.contains(to) || to == ColumnType.BOOL)) {
                byte[] text = Values.text(from, value).getBytes(StandardCharsets.US_ASCII);
                out.putText(to, text, 0, text.length);
            } else {
                throw new InvalidValueException("a " + from.text() + " cannot be read as " + column.typeText());
            }
        } catch (InvalidValueException e) {
            throw new FileFault(Code.VALUE_INVALID, "its partition value or default does not fit: " + e.getMessage())
                    .inColumn(column.name());
        }
        return HexFormat.of().formatHex(out.toByteArray());
    }

    /** Every column gets a value, since the table and not the job decides what an absent one holds. */
    private static PathValues absentValues(TableBinding binding) {
        Map<String, byte[]> values = new HashMap<>();
        binding.fields().forEach(field -> values.put(field.name(), field.absentValue()));
        return new PathValues(values, Map.of());
    }
}
