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
import shardproof.row.Column;
import shardproof.row.ColumnVector;
import shardproof.row.Encoding;
import shardproof.row.InvalidValueException;

/** Where each of a job's columns comes from in a table's fetched rows, and how it is decoded. */
final class ColumnBinding {
    private static final Set<WireFormat> TEXTS =
            Set.of(WireFormat.TEXT, WireFormat.DATE_TEXT, WireFormat.TIMESTAMP_TEXT);

    private final DatabaseTable table;
    private final List<Column> columns;
    private final int[] positions;
    private final Source[] sources;
    private final List<Dialect.ComputedField> computed = new ArrayList<>();

    private interface Source {
        void put(RowRecord row, ColumnVector out);
    }

    private ColumnBinding(DatabaseTable table, List<Column> columns, int[] positions) {
        this.table = table;
        this.columns = columns;
        this.positions = positions;
        sources = new Source[positions.length];
    }

    static ColumnBinding of(DatabaseTable table, List<Column> columns, ReadOptions options) throws InputException {
        int[] positions;
        try {
            positions = ColumnMatch.positions(columns, table.columnNames(), options, Set.of(), "the table");
        } catch (FileFault e) {
            throw new InputException(e.code(), table.label() + ": " + e.getMessage());
        }
        var binding = new ColumnBinding(table, columns, positions);
        for (int index = 0; index < positions.length; index++) {
            Column column = columns.get(index);
            binding.sources[index] = binding.isStored(index)
                    ? binding.bind(
                            column, positions[index], options.side().nulls().get(column.name()))
                    : absent(column);
        }
        return binding;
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
                throw new FileFault(Code.VALUE_INVALID, String.valueOf(e.getMessage()))
                        .inColumn(columns.get(index).name());
            }
        }
    }

    private Source bind(Column column, int position, @Nullable String nullText) throws InputException {
        DatabaseColumn stored = table.columns().get(position);
        table.requireReadable(stored);
        FieldDecoder direct = FieldDecoder.of(stored.type(), column);
        if (direct != null) {
            return field(position, TEXTS.contains(stored.type().format()) ? withNull(nullText, direct) : direct);
        }
        Dialect.ComputedField converted = Dialect.of(table.engine()).convert(stored, column);
        if (converted == null) {
            throw new InputException(
                    Code.VALUE_INVALID,
                    "the column " + FileFault.quote(stored.name()) + " of " + table.label() + " has the type "
                            + FileFault.quote(stored.declared()) + ", which cannot be read as " + column.typeText());
        }
        computed.add(converted);
        return field(
                table.columns().size() + computed.size() - 1,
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
