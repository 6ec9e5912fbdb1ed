package shardproof.row;

import static shardproof.row.Encoding.HEADER_BYTES;
import static shardproof.row.Encoding.INT;
import static shardproof.row.Encoding.LONG;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A growing buffer of canonical values, one after another. */
public final class Encoder extends ValueWriter {
    private static final int SHORT_BYTES = 32;
    private static final int MAP_TAG = Encoding.tag(ColumnType.MAP);

    private byte[] bytes;
    private int size;

    /** Where the values start that have been begun and not ended. */
    private int[] openStarts = new int[8];

    private int depth;
    private @Nullable MapEntries mapEntries;
    private @Nullable IntConsumer beforeGrowth;

    public Encoder() {
        this(new byte[64]);
    }

    /** Writes to {@code room} until that is full. */
    public Encoder(byte[] room) {
        bytes = room;
    }

    /** The buffer, valid until the next write. */
    public byte[] array() {
        return bytes;
    }

    /** Tells the listener how many bytes are needed, before more memory is taken for them. It may throw. */
    public void beforeGrowth(@Nullable IntConsumer listener) {
        beforeGrowth = listener;
    }

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
        depth = 0;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    @Override
    public void putNull() {
        open(Encoding.NULL_TAG, 0);
    }

    @Override
    public Encoder begin(ColumnType type) {
        if (depth == openStarts.length) {
            openStarts = Arrays.copyOf(openStarts, 2 * depth);
        }
        openStarts[depth++] = size;
        open(Encoding.tag(type), 0);
        return this;
    }

    @Override
    public void end() {
        int start = openStarts[--depth];
        INT.set(bytes, start + 1, size - start - HEADER_BYTES);
        if (bytes[start] == MAP_TAG) {
            sortMap(start);
        }
    }

    /** Sorts the entries of the map that starts here, and refuses a repeated or NULL key. */
    public void sortMap(int start) {
        mapEntries = mapEntries == null ? new MapEntries() : mapEntries;
        mapEntries.sort(bytes, start + HEADER_BYTES, start + Encoding.length(bytes, start));
    }

    /** Appends bytes to the payload of a string that has been begun. */
    void append(byte[] source, int offset, int length) {
        int start = extend(length);
        System.arraycopy(source, offset, bytes, start, length);
    }

    /** Appends bytes of any content, all of which the caller must overwrite. */
    public void reserve(int length) {
        extend(length);
    }

    /** Takes back all but the first bytes. */
    public void truncate(int length) {
        size = length;
        while (depth > 0 && openStarts[depth - 1] >= length) {
            depth--;
        }
    }

    /** Appends a value that is already encoded. */
    public void putEncoded(byte[] encoded, int offset) {
        int length = Encoding.payloadLength(encoded, offset);
        int at = open(encoded[offset], length);
        System.arraycopy(encoded, offset + HEADER_BYTES, bytes, at, length);
    }

    @Override
    public void putBytes(ColumnType type, byte[] source, int offset, int length) {
        int at = open(Encoding.tag(type), length);
        if (length <= SHORT_BYTES && offset <= source.length - SHORT_BYTES) {
            // Whole words, into the slack, since a call that copies a few bytes mostly mispredicts their number.
            for (int done = 0; done < SHORT_BYTES; done += Long.BYTES) {
                LONG.set(bytes, at + done, (long) LONG.get(source, offset + done));
            }
        } else {
            System.arraycopy(source, offset, bytes, at, length);
        }
    }

    @Override
    void putWords(ColumnType type, int length, long first, long second) {
        int at = open(Encoding.tag(type), length);
        LONG.set(bytes, at, first);
        LONG.set(bytes, at + Long.BYTES, second);
    }

    /** Writes a header, and returns where its payload goes. It may replace {@link #bytes}. */
    private int open(int tag, int payloadLength) {
        int start = extend(HEADER_BYTES + payloadLength);
        bytes[start] = (byte) tag;
        INT.set(bytes, start + 1, payloadLength);
        return start + HEADER_BYTES;
    }

    private int extend(int length) {
        int start = size;
        int needed = Math.addExact(start + ColumnVector.SLACK_BYTES, length);
        if (needed > bytes.length) {
            grow(needed);
        }
        size = start + length;
        return start;
    }

    private void grow(int needed) {
        if (beforeGrowth != null) {
            beforeGrowth.accept(needed);
        }
        bytes = Arrays.copyOf(bytes, Math.max(needed, bytes.length + (bytes.length >> 1)));
    }
}
