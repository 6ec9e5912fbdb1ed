package shardproof.input.database;

import static shardproof.row.Encoding.intAt;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.InvalidValueException;
import shardproof.row.ValueWriter;

/** Reads PostgreSQL's arrays, composites and hstores, in which each part follows its length. */
final class NestedDecoders {
    /** The number of dimensions, a flag and the elements' type. */
    private static final int ARRAY_HEADER_BYTES = 12;

    /** A length and a lower bound. */
    private static final int DIMENSION_BYTES = 8;

    private static final DatabaseType TEXT =
            new DatabaseType("pg_catalog", "text", Oid.TEXT, WireFormat.TEXT, List.of());

    private NestedDecoders() {}

    /** A column does not fix the dimensions of its arrays, so each value must have as many as the type has lists. */
    static @Nullable FieldDecoder array(DatabaseType stored, Column column) {
        int lists = 0;
        FieldDecoder found = null;
        int dimensions = 0;
        for (Column inner = column; inner.type() == ColumnType.LIST; ) {
            inner = inner.children().getFirst();
            lists++;
            FieldDecoder element = FieldDecoder.of(stored.parts().getFirst().type(), inner);
            if (element != null) {
                found = element;
                dimensions = lists;
            }
        }
        return found == null ? null : new ArrayDecoder(dimensions, found);
    }

    static @Nullable FieldDecoder composite(DatabaseType stored, Column column) {
        List<String> names = stored.parts().stream().map(DatabaseColumn::name).toList();
        if (column.type() != ColumnType.STRUCT
                || !names.stream().sorted().toList().equals(Column.names(column.children()))) {
            return null;
        }
        int[] places = Column.names(column.children()).stream()
                .mapToInt(names::indexOf)
                .toArray();
        List<@Nullable FieldDecoder> fields = new ArrayList<>();
        for (int index = 0; index < places.length; index++) {
            fields.add(FieldDecoder.of(
                    stored.parts().get(places[index]).type(), column.children().get(index)));
        }
        if (fields.contains(null)) {
            return null;
        }
        return (bytes, offset, _, out) -> {
            if (intAt(bytes, offset) != places.length) {
                throw new InvalidValueException("the value has other fields than its type had");
            }
            // Each field's length follows its type.
            int[] starts = new int[places.length];
            int at = offset + Integer.BYTES;
            for (int field = 0; field < starts.length; field++) {
                starts[field] = at + Integer.BYTES;
                at = after(bytes, starts[field]);
            }
            Encoder parts = out.begin(ColumnType.STRUCT);
            for (int index = 0; index < places.length; index++) {
                part(Objects.requireNonNull(fields.get(index)), bytes, starts[places[index]], parts);
            }
            out.end();
        };
    }

    static @Nullable FieldDecoder hstore(Column column) {
        if (column.type() != ColumnType.MAP) {
            return null;
        }
        FieldDecoder key = FieldDecoder.of(TEXT, column.children().get(0));
        FieldDecoder value = FieldDecoder.of(TEXT, column.children().get(1));
        if (key == null || value == null) {
            return null;
        }
        return (bytes, offset, length, out) -> {
            Encoder entries = out.begin(ColumnType.MAP);
            for (int at = offset + Integer.BYTES; at < offset + length; ) {
                at = part(value, bytes, part(key, bytes, at, entries), entries);
            }
            out.end();
        };
    }

    /** Returns where the next part starts. */
    private static int part(FieldDecoder decoder, byte[] bytes, int at, ValueWriter out) {
        decoder.decodeNullable(bytes, at + Integer.BYTES, intAt(bytes, at), out);
        return after(bytes, at);
    }

    private static int after(byte[] bytes, int at) {
        return at + Integer.BYTES + Math.max(0, intAt(bytes, at));
    }

    private record ArrayDecoder(int dimensions, FieldDecoder element) implements FieldDecoder {
        @Override
        public void decode(byte[] bytes, int offset, int length, ValueWriter out) {
            int stored = intAt(bytes, offset);
            if (stored == 0) {
                out.begin(ColumnType.LIST);
                out.end();
            } else if (stored == dimensions) {
                int first = offset + ARRAY_HEADER_BYTES;
                list(bytes, first, dimensions, first + dimensions * DIMENSION_BYTES, out);
            } else {
                throw new InvalidValueException("the value is an array with other dimensions than its type has lists");
            }
        }

        /** Takes where this dimension is described, and returns where the elements after this list start. */
        private int list(byte[] bytes, int dimension, int dimensionsLeft, int start, ValueWriter out) {
            if (intAt(bytes, dimension + Integer.BYTES) != 1) {
                throw new InvalidValueException(
                        "the value is an array with bounds of its own, which a list would lose");
            }
            Encoder elements = out.begin(ColumnType.LIST);
            int at = start;
            for (int left = intAt(bytes, dimension); left > 0; left--) {
                at = dimensionsLeft == 1
                        ? part(element, bytes, at, elements)
                        : list(bytes, dimension + DIMENSION_BYTES, dimensionsLeft - 1, at, elements);
            }
            out.end();
            return at;
        }
    }
}
