package shardproof.format.parquet;

import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.Arrays;

/** A batch's repetition or definition levels, one byte each, so that eight are tested at once. */
final class Levels {
    static final long EACH_BYTE = 0x0101_0101_0101_0101L;

    private static final long TOP_BITS = EACH_BYTE << 7;

    /** Its product with the top bits of eight bytes has them side by side in its top byte. */
    private static final long GATHER = 0x0002_0408_1020_4081L;

    /** Whole words are loaded and stored, so there is room after the last level. */
    final byte[] bytes = new byte[BATCH_ROWS + Long.SIZE];

    int get(int entry) {
        return bytes[entry] & 0xff;
    }

    void fill(int entries, int level) {
        Arrays.fill(bytes, 0, entries, (byte) level);
    }

    boolean equal(int from, int to, Levels other, int otherFrom, int otherTo) {
        return Arrays.equals(bytes, from, to, other.bytes, otherFrom, otherTo);
    }

    /** A bit for each of the first 64 entries of a range that is not empty, the first in the lowest bit. */
    static long all(int from, int to) {
        return -1L >>> Math.max(0, Long.SIZE - (to - from));
    }

    /** Those of {@link #all} whose level is at least {@code least}, which is from 0 to 255. */
    long reaching(int from, int to, int least) {
        long bits = 0;
        for (int done = 0; done < Long.SIZE; done += Long.BYTES) {
            bits |= (reaching(LittleEndian.longAt(bytes, from + done), least) * GATHER) >>> 56 << done;
        }
        return bits & all(from, to);
    }

    int countReaching(int from, int to, int least) {
        int count = 0;
        int at = from;
        for (; at <= to - Long.BYTES; at += Long.BYTES) {
            count += Long.bitCount(reaching(LittleEndian.longAt(bytes, at), least));
        }
        return count
                + Long.bitCount(reaching(LittleEndian.longAt(bytes, at), least) & ~(-1L << (Byte.SIZE * (to - at))));
    }

    /** Sets the top bit of each byte that is at least {@code least}. */
    private static long reaching(long levels, int least) {
        long inLowBits = (levels | TOP_BITS) - (least & 0x7f) * EACH_BYTE;
        return (least < 0x80 ? inLowBits | levels : inLowBits & levels) & TOP_BITS;
    }
}
