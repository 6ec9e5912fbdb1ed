package shardproof.format.parquet;

import java.util.Arrays;
import shardproof.format.FileFault;

/** Parquet's mix of repeated and bit-packed runs, which holds levels, dictionary indexes and booleans. */
final class HybridDecoder {
    private static final int GROUP_VALUES = 8;

    private static final int DUCKDB_RUN_VALUES = 256;

    /** A header that holds no value. It is harmless after the last one, as in a page of NULLs. */
    private static final byte EMPTY_PACKED_RUN = 1;

    private final Cursor cursor;
    private final int width;
    private int runStart;
    private boolean packed;
    private long left;
    private int repeated;
    private long bitPosition;
    private boolean overruns;

    HybridDecoder(Cursor cursor, int width) throws FileFault {
        cursor.require(width <= Integer.SIZE);
        this.cursor = cursor;
        this.width = width;
    }

    /** Passes over the next values if they are all {@code value}, in one run, as the levels of a column without NULLs are. */
    boolean skipRun(int value, int count) throws FileFault {
        while (left == 0) {
            nextRun();
        }
        if (packed || repeated != value || left < count) {
            return false;
        }
        left -= count;
        return true;
    }

    /** {@code out} has {@link Unpacker#SLACK_VALUES} more. */
    void read(int[] out, int count) throws FileFault {
        Unpacker.CHOICE.count(count);
        Unpacker unpacker = Unpacker.CHOICE.get();
        for (int done = 0; done < count; ) {
            if (left == 0) {
                nextRun();
            }
            int end = done + (int) Math.min(left, count - done);
            if (packed) {
                unpacker.unpack(cursor.bytes, bitPosition, width, out, done, end);
                bitPosition += (long) (end - done) * width;
            } else {
                Arrays.fill(out, done, end, repeated);
            }
            left -= end - done;
            done = end;
        }
    }

    /** For values of up to eight bits. */
    void read(Levels out, int count) throws FileFault {
        for (int done = 0; done < count; ) {
            if (left == 0) {
                nextRun();
            }
            int step = (int) Math.min(left, count - done);
            if (packed) {
                spread(out.bytes, done, done + step);
            } else {
                repeat(repeated * Levels.EACH_BYTE, out.bytes, done, done + step);
            }
            left -= step;
            done += step;
        }
    }

    /** Lists the places of the ones among the next values, which have one bit each, and returns how many they are. */
    int listOnes(int[] out, int count) throws FileFault {
        int ones = 0;
        for (int first = 0; first < count; first += Long.SIZE) {
            long bits = readBits(Math.min(Long.SIZE, count - first));
            for (; bits != 0; bits &= bits - 1) {
                out[ones++] = first + Long.numberOfTrailingZeros(bits);
            }
        }
        return ones;
    }

    /** Whether a run so far counts a group of which no byte is there. pyarrow refuses that. */
    boolean isIrregular() {
        return overruns;
    }

    /** A packed run may end in padding, but a repeated one is exact. */
    void requireEnd() throws FileFault {
        if (!packed && left > 0) {
            throw Cursor.surplus();
        }
        if (cursor.remaining() > 0 && cursor.bytes[cursor.position] == EMPTY_PACKED_RUN) {
            cursor.position++;
        } else if (packed && left == 0) {
            skipSpareRun();
        }
        cursor.requireEnd();
    }

    /**
     * If the values end with a full packed run, DuckDB 1.3 writes that run a second time. Only such a copy passes, since
     * any other run could hold rows that the counts hide.
     */
    private void skipSpareRun() {
        int length = cursor.position - runStart;
        if (length == 1 + DUCKDB_RUN_VALUES * width / Byte.SIZE
                && length <= cursor.remaining()
                && Arrays.equals(
                        cursor.bytes,
                        runStart,
                        cursor.position,
                        cursor.bytes,
                        cursor.position,
                        cursor.position + length)) {
            cursor.position += length;
        }
    }

    /** Up to 64 values of one bit each, the first in the lowest bit. */
    private long readBits(int count) throws FileFault {
        long bits = 0;
        for (int done = 0; done < count; ) {
            if (left == 0) {
                nextRun();
            }
            int step = (int) Math.min(left, count - done);
            long run = -repeated;
            if (packed) {
                int at = (int) (bitPosition >>> 3);
                int shift = (int) (bitPosition & 7);
                run = LittleEndian.longAt(cursor.bytes, at) >>> shift
                        | (long) cursor.bytes[at + Long.BYTES] << 1 << (Long.SIZE - 1 - shift);
                bitPosition += step;
            }
            bits |= (run & ~(-1L << (step >> 1) << (step - (step >> 1)))) << done;
            left -= step;
            done += step;
        }
        return bits;
    }

    /** Most runs are short, and writing past their ends costs less than mispredicting those. */
    private static void repeat(long eight, byte[] out, int from, int to) {
        int at = from;
        do {
            LittleEndian.setLong(out, at, eight);
            LittleEndian.setLong(out, at + Long.BYTES, eight);
            LittleEndian.setLong(out, at + 2 * Long.BYTES, eight);
            LittleEndian.setLong(out, at + 3 * Long.BYTES, eight);
        } while ((at += 4 * Long.BYTES) < to);
    }

    /** Gives each of eight packed values a byte of its own at once. */
    private void spread(byte[] out, int from, int to) {
        byte[] bytes = cursor.bytes;
        long places = ((1L << width) - 1) * Levels.EACH_BYTE;
        int shift = (int) (bitPosition & 7);
        for (int at = from, group = (int) (bitPosition >>> 3); at < to; at += GROUP_VALUES, group += width) {
            LittleEndian.setLong(out, at, Long.expand(LittleEndian.longAt(bytes, group) >>> shift, places));
        }
        bitPosition += (long) (to - from) * width;
    }

    private void nextRun() throws FileFault {
        runStart = cursor.position;
        long header = cursor.varint();
        long count = header >>> 1;
        // The format forbids an empty run, and readers differ on what follows one.
        cursor.require(count > 0 && count <= Integer.MAX_VALUE);
        packed = (header & 1) != 0;
        if (packed) {
            left = count * GROUP_VALUES;
            long length = count * width;
            if (length > cursor.remaining()) {
                // Some writers leave out the last group's padding.
                overruns |= length - cursor.remaining() >= width;
                length = cursor.remaining();
                left = length * Byte.SIZE / width;
            }
            bitPosition = (long) cursor.take(length) * Byte.SIZE;
        } else {
            long value = 0;
            for (int shift = 0; shift < width; shift += Byte.SIZE) {
                value |= (long) cursor.unsignedByte() << shift;
            }
            cursor.require(value >>> width == 0);
            repeated = (int) value;
            left = count;
        }
    }
}
