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

    public static void nulls(int count, int[] places, byte[] out) {
        for (int i = 0; i < count; i++) {
            header(Encoding.NULL_TAG, 0, out, places[i]);
        }
    }

    /** Writes the payloads from number {@code first} on, which are ranges of {@code data}. */
    public static void slices(
            int tag, byte[] data, int[] offsets, int[] lengths, int first, int count, int[] places, byte[] out) {
        for (int i = 0; i < count; i++) {
            header(tag, lengths[first + i], out, places[i]);
        }
        Copies.CHOICE.count((long) count * ColumnVector.SLACK_BYTES);
        Copies.CHOICE.get().copy(data, offsets, lengths, first, count, places, out);
    }

    /** Writes the values from row {@code first} on, none of which is NULL. */
    public static void values(int tag, ColumnVector values, int first, int count, int[] places, byte[] out) {
        int[] lengths = values.lengths();
        long[] firstWords = values.firstWords();
        if (values.shortest() == Long.BYTES && values.longest() == Long.BYTES) {
            words(tag, firstWords, first, count, places, out);
            return;
        }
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

    private static void words(int tag, long[] words, int first, int count, int[] places, byte[] out) {
        long header = ((long) tag << Integer.SIZE | Long.BYTES) << (Long.SIZE - Byte.SIZE * HEADER_BYTES);
        for (int i = 0; i < count; i++) {
            int at = places[i];
            LONG.set(out, at, header);
            LONG.set(out, at + HEADER_BYTES, words[first + i]);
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
