package shardproof.scan;

import shardproof.row.ColumnVector;

/**
 * The loops of NH over 64-bit words, in which a pair of words (x, y) adds the product (x + k)(y + l) to a sum. All
 * kernels give the same sums. For {@code parts} and {@code terms}, see {@link NhSums}.
 */
interface NhKernel {
    int PAIR_BYTES = 16;

    /** The longest message of {@link #addBytes}. */
    int MOST_BYTES = 2048;

    /** A kernel may work on this many words at once, and so touch words and rows beyond those that count. */
    int MOST_LANES = ColumnVector.SLACK_BYTES / Long.BYTES;

    /** Adds {@code (xs[row] + k) * (ys[row] + l)} to each row whose mask is -1. The other masks are 0. */
    void addPairs(long[] xs, long k, long[] ys, long l, long[] masks, int rows, long[] parts, int pass);

    /** Adds each message to its row, in both passes, as big-endian words padded with zeros to whole pairs. */
    void addBytes(NhMessages messages, NhKey key, long[] terms);

    /** For each i below {@code count}, adds term {@code indexes[i]} of {@code source} to term {@code rows[i]}. */
    void addTerms(long[] source, int[] indexes, int[] rows, int count, long[] terms);
}
