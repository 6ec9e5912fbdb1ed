package shardproof.row;

import static shardproof.row.Encoding.HEADER_BYTES;
import static shardproof.row.Encoding.INT;
import static shardproof.row.Encoding.LONG;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Writes encoded values to given places in an array. Other values lie between them, so no other byte is touched. */
public final class Scatter {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int SHORT_BYTES = 4 * Long.BYTES;

    private Scatter() {}

    /** Takes each value's tag, and the bytes before it as if they lay end to end. */
    public static void headers(int[] tags, int[] before, int count, int[] places, byte[] out) {
        for (int i = 0; i < count; i++) {
            header(tags[i], before[i + 1] - before[i] - HEADER_BYTES, out, places[i]);
        }
    }

    /** Writes the payloads from number {@code first} on, which are ranges of {@code data}. */
    public static void slices(
            int tag, byte[] data, int[] offsets, int[] lengths, int first, int count, int[] places, byte[] out) {
        for (int i = 0; i < count; i++) {
            int from = offsets[first + i];
            int length = lengths[first + i];
            int to = places[i] + HEADER_BYTES;
            int last = length - Long.BYTES;
            if (last >= -HEADER_BYTES && length <= SHORT_BYTES && from >= HEADER_BYTES) {
                // A branch on the length would be mispredicted. So words overlap, and may start in the header's place.
                copyWord(data, from, out, to, Math.min(last, 0));
                copyWord(data, from, out, to, Math.min(last, Long.BYTES));
                copyWord(data, from, out, to, Math.min(last, 2 * Long.BYTES));
                copyWord(data, from, out, to, last);
            } else {
                System.arraycopy(data, from, out, to, length);
            }
            header(tag, length, out, to - HEADER_BYTES);
        }
    }

    /** Writes the values from row {@code first} on, none of which is NULL. */
    public static void values(int tag, ColumnVector values, int first, int count, int[] places, byte[] out) {
        int[] lengths = values.lengths();
        long[] firstWords = values.firstWords();
        for (int i = 0; i < count; i++) {
            int length = lengths[first + i];
            int to = places[i] + HEADER_BYTES;
            header(tag, length, out, to - HEADER_BYTES);
            if (length == Long.BYTES) {
                LONG.set(out, to, firstWords[first + i]);
            } else {
                payload(values, first + i, length, out, to);
            }
        }
    }

    private static void payload(ColumnVector values, int row, int length, byte[] out, int to) {
        long first = values.firstWords()[row];
        if (length > ColumnVector.HEAD_BYTES) {
            System.arraycopy(values.data(), values.offsets()[row], out, to, length);
        } else if (length > Long.BYTES) {
            LONG.set(out, to + length - Long.BYTES, values.secondWords()[row] >>> (-length * Byte.SIZE));
            LONG.set(out, to, first);
        } else {
            for (int at = 0; at < length; at++) {
                out[to + at] = (byte) Long.rotateLeft(first, (at + 1) * Byte.SIZE);
            }
        }
    }

    private static void copyWord(byte[] data, int from, byte[] out, int to, int offset) {
        WORD.set(out, to + offset, (long) WORD.get(data, from + offset));
    }

    private static void header(int tag, int length, byte[] out, int at) {
        out[at] = (byte) tag;
        INT.set(out, at + 1, length);
    }
}
