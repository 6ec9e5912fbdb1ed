package shardproof.format.parquet;

import java.util.Arrays;
import java.util.Random;
import java.util.function.Function;
import shardproof.common.VectorChoice;
import shardproof.row.ColumnVector;

/** The loop that gives each of a run's bit-packed numbers an int. */
interface Unpacker {
    /** So many ints after the last may be overwritten. */
    int SLACK_VALUES = 16;

    /** Four values of this width fit in one load, wherever in a byte they start. */
    int MOST_BITS_OF_FOUR = 14;

    /** A number saves under a nanosecond, so a smaller job would not earn back the trial. */
    long VALUES_BEFORE_TRIAL = 128 << 20;

    Unpacker PLAIN = Unpacker::unpackInWords;

    VectorChoice<Unpacker> CHOICE = new VectorChoice<>(
            PLAIN,
            () -> VectorUnpacker.suitsProcessor() ? new VectorUnpacker() : PLAIN,
            Unpacker::sample,
            VALUES_BEFORE_TRIAL);

    /** Fills a range of {@code out} with the numbers that start at a bit of {@code bytes}. Both arrays have slack. */
    void unpack(byte[] bytes, long firstBit, int width, int[] out, int from, int to);

    private static void unpackInWords(byte[] bytes, long firstBit, int width, int[] out, int from, int to) {
        long mask = (1L << width) - 1;
        long bit = firstBit;
        int i = from;
        if (width <= MOST_BITS_OF_FOUR) {
            for (int bits = width; i < to - 3; i += 4, bit += 4L * bits) {
                long four = LittleEndian.longAt(bytes, (int) (bit >>> 3)) >>> (bit & 7);
                out[i] = (int) (four & mask);
                out[i + 1] = (int) (four >>> bits & mask);
                out[i + 2] = (int) (four >>> (2 * bits) & mask);
                out[i + 3] = (int) (four >>> (3 * bits) & mask);
            }
        }
        if (width <= 2 * MOST_BITS_OF_FOUR) {
            for (int bits = width; i < to - 1; i += 2, bit += 2L * bits) {
                long two = LittleEndian.longAt(bytes, (int) (bit >>> 3)) >>> (bit & 7);
                out[i] = (int) (two & mask);
                out[i + 1] = (int) (two >>> bits & mask);
            }
        }
        for (; i < to; i++) {
            out[i] = (int) (LittleEndian.longAt(bytes, (int) (bit >>> 3)) >>> (bit & 7) & mask);
            bit += width;
        }
    }

    private static Function<Unpacker, Object> sample() {
        int count = 500;
        byte[] bytes = new byte[count * Integer.BYTES + ColumnVector.SLACK_BYTES];
        new Random(0).nextBytes(bytes);
        return unpacker -> {
            int[] out = new int[count * (Integer.SIZE + 1) + SLACK_VALUES];
            int end = 0;
            for (int width = 0; width <= Integer.SIZE; width++) {
                int from = end;
                end += count - width * width / 3;
                unpacker.unpack(bytes, width * 5L, width, out, from, end);
            }
            return Arrays.copyOf(out, end);
        };
    }
}
