package shardproof.format.parquet;

import shardproof.format.FileFault;

/** DELTA_BINARY_PACKED: a first number, then differences in blocks of bit-packed miniblocks. Sums wrap around. */
final class DeltaDecoder {
    /** Writers use 128 to 2,048. */
    private static final int MAX_BLOCK_VALUES = 1 << 16;

    private final Cursor cursor;
    private final int miniblocks;
    private final int miniblockValues;
    private final boolean narrow;
    private long left;
    private long value;
    private boolean irregular;
    private boolean started;
    private long leastDelta;
    private int widthPosition;
    private int miniblocksLeft;
    private int leftInMiniblock;
    private int width;
    private long bitPosition;

    /** Takes {@code narrow} for numbers of 32 bits. */
    DeltaDecoder(Cursor cursor, boolean narrow) throws FileFault {
        long blockValues = cursor.varint();
        long parts = cursor.varint();
        cursor.require(blockValues > 0 && blockValues <= MAX_BLOCK_VALUES && parts > 0 && parts <= blockValues);
        cursor.require(blockValues % (parts * Byte.SIZE) == 0);
        this.cursor = cursor;
        this.narrow = narrow;
        miniblocks = (int) parts;
        miniblockValues = (int) (blockValues / parts);
        irregular = blockValues % 128 != 0 || miniblockValues % 32 != 0;
        left = cursor.varint();
        cursor.require(left >= 0 && left <= Integer.MAX_VALUE);
        value = cursor.zigzag();
    }

    /** Whether the blocks so far have sizes or widths that the format forbids, and query engines refuse. */
    boolean isIrregular() {
        return irregular;
    }

    /** How many numbers are still to come. */
    int left() {
        return (int) left;
    }

    void read(long[] out, int count) throws FileFault {
        cursor.require(count <= left);
        left -= count;
        int done = 0;
        if (!started && count > 0) {
            started = true;
            out[done++] = value;
        }
        while (done < count) {
            if (leftInMiniblock == 0) {
                nextMiniblock();
            }
            int step = Math.min(leftInMiniblock, count - done);
            add(out, done, done + step);
            leftInMiniblock -= step;
            done += step;
        }
        for (int i = 0; narrow && i < count; i++) {
            out[i] = (int) out[i];
        }
    }

    /** Reads numbers of 32 bits, by way of {@code scratch}. */
    void read(int[] out, int count, long[] scratch) throws FileFault {
        read(scratch, count);
        for (int i = 0; i < count; i++) {
            out[i] = (int) scratch[i];
        }
    }

    /** Moves the cursor to the end of the numbers, without decoding them. */
    void skipAll() throws FileFault {
        for (left = Math.max(0, left - 1); left > 0; left = Math.max(0, left - miniblockValues)) {
            nextMiniblock();
        }
    }

    private void add(long[] out, int from, int to) {
        byte[] bytes = cursor.bytes;
        long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
        boolean spansNine = width > Long.SIZE - 7;
        long bit = bitPosition;
        long sum = value;
        for (int i = from; i < to; i++, bit += width) {
            int at = (int) (bit >>> 3);
            int shift = (int) (bit & 7);
            long bits = LittleEndian.longAt(bytes, at) >>> shift;
            if (spansNine) {
                bits |= (long) bytes[at + Long.BYTES] << 1 << (Long.SIZE - 1 - shift);
            }
            sum += leastDelta + (bits & mask);
            out[i] = sum;
        }
        bitPosition = bit;
        value = sum;
    }

    private void nextMiniblock() throws FileFault {
        if (miniblocksLeft == 0) {
            leastDelta = cursor.zigzag();
            widthPosition = cursor.take(miniblocks);
            miniblocksLeft = miniblocks;
        }
        miniblocksLeft--;
        width = cursor.bytes[widthPosition++] & 0xff;
        cursor.require(width <= Long.SIZE);
        irregular |= narrow && width > Integer.SIZE;
        bitPosition = (long) cursor.take((long) miniblockValues * width / Byte.SIZE) * Byte.SIZE;
        leftInMiniblock = miniblockValues;
    }
}
