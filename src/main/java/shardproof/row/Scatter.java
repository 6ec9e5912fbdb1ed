package shardproof.row;

import static shardproof.row.Encoding.HEADER_BYTES;
import static shardproof.row.Encoding.INT;
import static shardproof.row.Encoding.LONG;

/** Writes encoded values to given places in an array. Other values lie between them, so no other byte is touched. */
public final class Scatter {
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
            header(tag, lengths[first + i], out, places[i]);
            System.arraycopy(data, offsets[first + i], out, places[i] + HEADER_BYTES, lengths[first + i]);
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

    private static void header(int tag, int length, byte[] out, int at) {
        out[at] = (byte) tag;
        INT.set(out, at + 1, length);
    }
}
