package shardproof.scan;

import static shardproof.format.RowReader.BATCH_ROWS;
import static shardproof.row.ColumnVector.HEAD_BYTES;
import static shardproof.scan.NhKernel.MOST_BYTES;
import static shardproof.scan.NhKernel.PAIR_BYTES;

import java.util.stream.LongStream;
import shardproof.common.Sha256;
import shardproof.format.ColumnValues;
import shardproof.row.ColumnVector;
import shardproof.row.Encoding;

/** Both passes of NH over each value of a vector. A value's first pair is its header and its payload's first word. */
final class ValueHash {
    private static final long[] ZEROS = new long[BATCH_ROWS];
    private static final long[] EVERY_ROW =
            LongStream.generate(() -> -1).limit(BATCH_ROWS).toArray();

    private final StandIns standIns;
    private final long[] words = new long[BATCH_ROWS];
    private final long[] withStandIns = new long[BATCH_ROWS];
    private final int[] longRows = new int[BATCH_ROWS];

    ValueHash(StandIns standIns) {
        this.standIns = standIns;
    }

    /**
     * Adds value i to row i. The vector has room for a whole batch.
     *
     * @param head the key of each value's first pair
     * @param tail that of the others
     */
    void add(ColumnVector values, NhKey head, NhKey tail, NhKernel kernel, NhSums sums) {
        int rows = values.size();
        int shortest = values.shortest();
        int longest = values.longest();
        long tag = (long) Encoding.tag(values.type()) << Integer.SIZE;
        long[] firstWords = longest > MOST_BYTES ? addStandIns(values, tail, kernel, sums) : values.firstWords();
        if (shortest == longest) {
            addPairs(ZEROS, header(tag, longest), firstWords, EVERY_ROW, head, rows, kernel, sums);
        } else {
            putHeaders(tag, values.lengths(), rows);
            addPairs(words, 0, firstWords, EVERY_ROW, head, rows, kernel, sums);
        }
        if (shortest > Long.BYTES && longest <= HEAD_BYTES) {
            addPairs(values.secondWords(), 0, ZEROS, EVERY_ROW, tail, rows, kernel, sums);
        } else if (shortest <= HEAD_BYTES && longest > Long.BYTES) {
            maskEndsInSecondWord(values.lengths(), rows);
            addPairs(values.secondWords(), 0, ZEROS, words, tail, rows, kernel, sums);
        }
        if (longest > HEAD_BYTES) {
            boolean all = shortest > HEAD_BYTES && longest <= MOST_BYTES;
            int count = all ? rows : listLongRows(values.lengths(), rows);
            int[] listed = all ? ColumnValues.IN_ORDER : longRows;
            kernel.addBytes(
                    new NhMessages(values.data(), values.offsets(), values.lengths(), Long.BYTES, listed, count),
                    tail,
                    sums.terms);
        }
        NhKernels.CHOICE.count((long) rows * (PAIR_BYTES + Math.max(0, values.lengths()[0])));
    }

    /** Adds the pair (x + {@code plus}, y) to each row, under the key's first pair. */
    private static void addPairs(
            long[] xs, long plus, long[] ys, long[] masks, NhKey key, int rows, NhKernel kernel, NhSums sums) {
        kernel.addPairs(xs, plus + key.k(0, 0), ys, key.l(0, 0), masks, rows, sums.parts, 0);
        kernel.addPairs(xs, plus + key.k(0, 1), ys, key.l(0, 1), masks, rows, sums.parts, 1);
    }

    /** A NULL has the tag 0 and the length 0. */
    private static long header(long tag, long length) {
        return (tag | length) & ~(length >> 63);
    }

    /** -1 if {@code least < length <= most}, and else 0. A branch on lengths is often mispredicted. */
    private static int within(int length, int least, int most) {
        return ((least - length) & (length - most - 1)) >> 31;
    }

    private void putHeaders(long tag, int[] lengths, int rows) {
        for (int row = 0; row < rows; row++) {
            words[row] = header(tag, lengths[row]);
        }
    }

    private void maskEndsInSecondWord(int[] lengths, int rows) {
        for (int row = 0; row < rows; row++) {
            words[row] = within(lengths[row], Long.BYTES, HEAD_BYTES);
        }
    }

    private int listLongRows(int[] lengths, int rows) {
        int count = 0;
        for (int row = 0; row < rows; row++) {
            longRows[count] = row;
            count -= within(lengths[row], HEAD_BYTES, MOST_BYTES);
        }
        return count;
    }

    /**
     * NH needs a key as long as its input, so a longer payload has a stand-in. This adds the tail of each, and returns
     * the first words with those of the stand-ins.
     */
    private long[] addStandIns(ColumnVector values, NhKey key, NhKernel kernel, NhSums sums) {
        System.arraycopy(values.firstWords(), 0, withStandIns, 0, values.size());
        for (int row = 0; row < values.size(); row++) {
            int length = values.lengths()[row];
            if (length > MOST_BYTES) {
                byte[] standIn = standIns.of(values.data(), values.offsets()[row], length, kernel);
                withStandIns[row] = Encoding.longAt(standIn, 0);
                ScalarNh.addMessage(standIn, Long.BYTES, Sha256.BYTES - Long.BYTES, key, row, sums.terms);
            }
        }
        return withStandIns;
    }
}
