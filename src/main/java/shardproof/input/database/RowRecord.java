package shardproof.input.database;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.stream.IntStream;
import org.postgresql.core.Oid;

/**
 * One fetched row in the form of PostgreSQL's {@code record_send}: the number of columns, and then each one's type, length
 * and bytes. Any hidden texts follow in the same form. Fields that the server has computed for the job come last,
 * and stay out of the checksum. It is filled again for each row.
 */
final class RowRecord {
    static final int NULL = -1;

    private static final int FIELD_HEADER_BYTES = 2 * Integer.BYTES;

    private final int columns;
    private final int[] oids;
    private final int[] offsets;
    private final int[] lengths;
    private ByteBuffer buffer = ByteBuffer.allocate(1 << 12);
    private int filled;

    RowRecord(DatabaseTable table, int computedFields) {
        columns = table.columns().size();
        oids = IntStream.range(0, table.checksummedFields())
                .map(field ->
                        field < columns ? table.columns().get(field).type().oid() : Oid.TEXT)
                .toArray();
        offsets = new int[oids.length + computedFields];
        lengths = new int[offsets.length];
    }

    int fields() {
        return offsets.length;
    }

    void begin() {
        buffer.clear().putInt(columns);
        filled = 0;
    }

    /** Appends the next field, whose length may be {@link #NULL}. */
    void add(byte[] source, int offset, int length) {
        int size = Math.max(length, 0);
        open(length, size).put(source, offset, size);
    }

    void add(long number) {
        open(Long.BYTES, Long.BYTES).putLong(number);
    }

    void addNull() {
        open(NULL, 0);
    }

    byte[] bytes() {
        return buffer.array();
    }

    int offset(int field) {
        return offsets[field];
    }

    int length(int field) {
        return lengths[field];
    }

    int size() {
        return buffer.position();
    }

    void hashColumns(MessageDigest digest) {
        int last = oids.length - 1;
        digest.update(buffer.array(), 0, offsets[last] + Math.max(lengths[last], 0));
    }

    private ByteBuffer open(int length, int size) {
        if (buffer.remaining() - FIELD_HEADER_BYTES < size) {
            int needed = Math.addExact(buffer.position() + FIELD_HEADER_BYTES, size);
            buffer =
                    ByteBuffer.allocate(Math.max(needed, 2 * buffer.position())).put(buffer.flip());
        }
        buffer.putInt(filled < oids.length ? oids[filled] : 0).putInt(length);
        offsets[filled] = buffer.position();
        lengths[filled++] = length;
        return buffer;
    }
}
