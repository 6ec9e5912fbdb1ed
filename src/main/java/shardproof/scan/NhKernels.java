package shardproof.scan;

import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Function;
import shardproof.common.VectorChoice;
import shardproof.format.ColumnValues;
import shardproof.row.ColumnVector;

/** The process's choice of NH kernel. */
final class NhKernels {
    private static final NhKernel PLAIN = new ScalarNh();

    /** The sample has no whole number of vectors. */
    private static final int SAMPLE_ROWS = 61;

    static final VectorChoice<NhKernel> CHOICE =
            new VectorChoice<>(PLAIN, () -> VectorNh.suitsProcessor() ? vector() : PLAIN, NhKernels::sample);

    private NhKernels() {}

    /** The kernel for the next batch. */
    static NhKernel next(int ignoredRows) {
        return CHOICE.get();
    }

    static NhKernel vector() {
        VectorChoice.loadModule();
        return new VectorNh();
    }

    private static Function<NhKernel, Object> sample() {
        Random random = new Random(0);
        int room = SAMPLE_ROWS + NhKernel.MOST_LANES;
        byte[] data = new byte[SAMPLE_ROWS + NhKernel.MOST_BYTES + ColumnVector.SLACK_BYTES];
        random.nextBytes(data);
        int[] offsets = random.ints(SAMPLE_ROWS, 0, SAMPLE_ROWS).toArray();
        int[] lengths = new int[SAMPLE_ROWS];
        Arrays.setAll(lengths, _ -> 1 + random.nextInt(1 << random.nextInt(4, 12)));
        NhMessages messages = new NhMessages(data, offsets, lengths, 0, ColumnValues.IN_ORDER, SAMPLE_ROWS);
        int keyPairs = NhKernel.MOST_BYTES / NhKernel.PAIR_BYTES;
        NhKey key =
                new NhKey(LongBuffer.wrap(random.longs(NhKey.words(keyPairs)).toArray()), keyPairs);
        long[] masks = random.longs(room, -1, 1).toArray();
        long[] factors = random.longs(8).toArray();
        NhSums sums = new NhSums();
        long[] entries = random.longs((long) SAMPLE_ROWS * NhSums.TERM_WORDS, 0, 1L << 40)
                .toArray();
        return kernel -> {
            sums.fill(room, new long[NhSums.TERM_WORDS]);
            kernel.addBytes(messages, key, sums.terms);
            for (long factor : factors) {
                kernel.addPairs(key.crossed, factor, key.straight, factor, masks, SAMPLE_ROWS, sums.parts, 0);
                kernel.addPairs(key.straight, factor, key.crossed, ~factor, masks, SAMPLE_ROWS, sums.parts, 1);
                kernel.addTerms(entries, offsets, ColumnValues.IN_ORDER, SAMPLE_ROWS, sums.terms);
            }
            sums.merge(SAMPLE_ROWS);
            long[] results = new long[4 * SAMPLE_ROWS];
            Arrays.setAll(results, index -> {
                int at = index / 4 * NhSums.TERM_WORDS + index / 2 % 2;
                return index % 2 == 0 ? NhSums.low(sums.terms, at) : NhSums.high(sums.terms, at);
            });
            return results;
        };
    }
}
