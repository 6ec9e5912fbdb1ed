package shardproof.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import shardproof.common.Code;
import shardproof.format.FileFault;

/** A position in a range of an array. Reading past the range's end is a fault of the file. */
final class Cursor {
    /** fastparquet, for one, ends each page with a few zero bytes. */
    private static final int MAX_PADDING_BYTES = 16;

    private static final int LINE_BYTES = 64;
    private static final int AHEAD_BYTES = 32 << 10;

    final byte[] bytes;
    final int end;
    int position;
    private final String what;

    /** Keeps the compiler from dropping the loads of {@link #fetchAhead}. */
    @SuppressWarnings("UnusedVariable")
    private int fetchedSum;

    Cursor(byte[] bytes, int position, int end, String what) {
        this.bytes = bytes;
        this.position = position;
        this.end = end;
        this.what = what;
    }

    /**
     * Brings some bytes into the cache, and returns where they end. Each plain array's length gives the place of the next, so
     * in a page that is not in the cache every value would wait for memory in turn. These loads overlap.
     */
    int fetchAhead(int from) {
        int sum = 0;
        for (int at = from, last = Math.min(from + AHEAD_BYTES, end); at < last; at += LINE_BYTES) {
            sum += bytes[at];
        }
        fetchedSum += sum;
        return from + AHEAD_BYTES;
    }

    Cursor copy() {
        return new Cursor(bytes, position, end, what);
    }

    /** What was passed over from {@code start} on. */
    Cursor since(int start) {
        return new Cursor(bytes, start, position, what);
    }

    /** The start of what remains, as text. */
    String text(int maxBytes) {
        return new String(bytes, position, Math.min(remaining(), maxBytes), UTF_8);
    }

    boolean isUtf8() {
        return com.google.common.base.Utf8.isWellFormed(bytes, position, remaining());
    }

    boolean isRest(byte[] other) {
        return Arrays.equals(bytes, position, end, other, 0, other.length);
    }

    byte[] copyRest() {
        return Arrays.copyOfRange(bytes, position, end);
    }

    int remaining() {
        return end - position;
    }

    /** Passes over some bytes, and returns where they start. */
    int take(long length) throws FileFault {
        require(length >= 0 && length <= end - position);
        int start = position;
        position += (int) length;
        return start;
    }

    Cursor slice(long length) throws FileFault {
        int start = take(length);
        return new Cursor(bytes, start, position, what);
    }

    int unsignedByte() throws FileFault {
        require(position < end);
        return bytes[position++] & 0xff;
    }

    int littleEndianInt() throws FileFault {
        return LittleEndian.intAt(bytes, take(Integer.BYTES));
    }

    /** An unsigned number in groups of seven bits, the lowest first. */
    long varint() throws FileFault {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = unsignedByte();
            value |= (long) (next & 0x7f) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw damaged();
    }

    long zigzag() throws FileFault {
        long value = varint();
        return value >>> 1 ^ -(value & 1);
    }

    /** Checks that a page's values were all read. */
    void requireEnd() throws FileFault {
        boolean padding = remaining() <= MAX_PADDING_BYTES;
        while (padding && position < end) {
            padding = bytes[position++] == 0;
        }
        if (!padding) {
            throw surplus();
        }
    }

    void require(boolean sound) throws FileFault {
        if (!sound) {
            throw damaged();
        }
    }

    FileFault damaged() {
        return new FileFault(Code.FILE_DAMAGED, what + " is damaged");
    }

    static FileFault surplus() {
        return FileFault.damaged("counts disagree: a page holds more values than its header says");
    }
}
