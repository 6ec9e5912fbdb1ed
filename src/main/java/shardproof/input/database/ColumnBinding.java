package shardproof.input.database;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.ColumnMatch;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.input.InputException;
import shardproof.job.SideSettings;
import shardproof.job.Unit;
import shardproof.row.Column;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.InvalidValueException;
import shardproof.row.ValueWriter;
import shardproof.row.Values;

/** Where each of a job's columns comes from in a table's fetched rows, and how it is decoded. */
final class ColumnBinding {
    private static final Set<WireFormat> TEXTS = Set.of(
            WireFormat.TEXT, WireFormat.DATE_TEXT, WireFormat.TIMESTAMP_TEXT, WireFormat.BYTES, WireFormat.JSONB);

    private final DatabaseTable table;
    private final List<Column> columns;
    private final int[] positions;
    private final Source[] sources;
    private final List<Dialect.ComputedField> computed = new ArrayList<>();

    private List<String> key = List.of();

    private interface Source {
        void put(RowRecord row, ValueWriter out);
    }

    private ColumnBinding(DatabaseTable table, List<Column> columns, int[] positions) {
        this.table = table;
        this.columns = columns;
        this.positions = positions;
        sources = new Source[positions.length];
    }

    static ColumnBinding of(DatabaseTable table, List<Column> wanted, ReadOptions options) throws InputException {
        Column origin = options.origin();
        List<Column> columns = wanted.stream()
                .map(column -> origin != null && origin.withDefault(null).equals(column) ? origin : column)
                .toList();
        int[] positions;
        try {
            positions = ColumnMatch.positions(columns, table.columnNames(), options, Set.of(), "the table");
        } catch (FileFault e) {
            throw new InputException(e.code(), table.label() + ": " + e.getMessage());
        }
        var binding = new ColumnBinding(table, columns, positions);
        for (int index = 0; index < positions.length; index++) {
            Column column = columns.get(index);
            binding.sources[index] =
                    binding.isStored(index) ? binding.bind(column, positions[index], options.side()) : absent(column);
        }
        return binding;
    }

    /** Whether the server sends this column as a text, to which {@code nulls} applies. */
    static boolean isText(DatabaseColumn stored) {
        return TEXTS.contains(stored.type().format());
    }

    /** The fields to fetch after the table's columns. */
    List<Dialect.ComputedField> computed() {
        return computed;
    }

    boolean isStored(int index) {
        return positions[index] != ColumnMatch.ABSENT;
    }

    /** The table's column for one of the job's, if it has one. */
    @Nullable
    DatabaseColumn stored(String name) {
        int index = Column.names(columns).indexOf(name);
        return isStored(index) ? table.columns().get(positions[index]) : null;
    }

    /** Appends a value to each of the job's columns. */
    void decode(RowRecord row, ColumnVector[] out) throws FileFault {
        for (int index = 0; index < sources.length; index++) {
            try {
                sources[index].put(row, out[index]);
            } catch (InvalidValueException e) {
                throw new FileFault(Code.VALUE_INVALID, describeKey(row) + e.getMessage())
                        .inColumn(columns.get(index).name());
            }
        }
    }

    /** Has a refusal of a value name its row by these columns, which must be the job's key. */
    ColumnBinding keyedBy(List<String> names) {
        key = names;
        return this;
    }

    /** Leaves out a column of the key that cannot be read itself. */
    private String describeKey(RowRecord row) {
        List<String> parts = new ArrayList<>();
        for (int index = 0; index < sources.length; index++) {
            Column column = columns.get(index);
            if (key.contains(column.name())) {
                try {
                    var value = new Encoder();
                    sources[index].put(row, value);
                    parts.add(column.name() + "=" + FileFault.quote(Values.text(column, value.toByteArray())));
                } catch (InvalidValueException _) {
                    // The refusal names that column.
                }
            }
        }
        return parts.isEmpty() ? "" : "in the row with " + String.join(", ", parts) + ", ";
    }

    private Source bind(Column column, int position, SideSettings side) throws InputException {
        DatabaseColumn stored = table.columns().get(position);
        table.requireReadable(stored);
        Dialect dialect = Dialect.of(table.engine());
        String nullText = side.nulls().get(column.name());
        Unit unit = side.units().get(column.name());
        FieldDecoder direct = FieldDecoder.of(stored.type(), column);
        if (direct == null && unit != null) {
            direct = FieldDecoder.inUnit(stored.type(), column, unit);
        }
        if (direct != null) {
            WireFormat format = stored.type().format();
            // The text of jsonb follows its version.
            String sent = nullText != null && format == WireFormat.JSONB ? "\1" + nullText : nullText;
            return field(position, dialect.requireWhole(stored, isText(stored) ? withNull(sent, direct) : direct));
        }
        Dialect.ComputedField converted = dialect.convert(stored, column);
        if (converted == null) {
            throw new InputException(
                    Code.VALUE_INVALID,
                    "the column " + FileFault.quote(stored.name()) + " of " + table.label() + " has the type "
                            + FileFault.quote(stored.declared()) + ", which cannot be read as " + column.typeText());
        }
        computed.add(converted);
        return field(
                table.checksummedFields() + computed.size() - 1,
                withNull(nullText, Objects.requireNonNull(FieldDecoder.of(converted.type(), column))));
    }

    private static Source field(int field, FieldDecoder decoder) {
        return (row, out) -> decoder.decodeNullable(row.bytes(), row.offset(field), row.length(field), out);
    }

    private static FieldDecoder withNull(@Nullable String nullText, FieldDecoder decoder) {
        if (nullText == null) {
            return decoder;
        }
        byte[] text = nullText.getBytes(UTF_8);
        return (bytes, at, length, out) -> decoder.decodeNullable(
                bytes, at, Arrays.equals(bytes, at, at + length, text, 0, text.length) ? RowRecord.NULL : length, out);
    }

    private static Source absent(Column column) {
        byte[] value = column.encodedDefault();
        return value == null || Encoding.isNull(value, 0)
                ? (_, out) -> out.putNull()
                : (_, out) ->
                        out.putBytes(column.type(), value, Encoding.HEADER_BYTES, Encoding.payloadLength(value, 0));
    }
}
