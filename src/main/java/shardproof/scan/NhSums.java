package shardproof.scan;

import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.Arrays;

/**
 * Both passes of NH for each row of a batch: sums of 128-bit products. Java has no addition with carry, so a sum is kept
 * as {@code bottom + 2^32 middle + 2^64 top}. A product adds under 2^34 to each of the first two, which therefore never
 * overflow.
 *
 * <p>A <i>term</i> is one value's two bottoms, two middles and two tops, side by side and padded to a vector. A row's
 * sums are those in {@link #parts}, where a vector holds one part of many rows, plus its term in {@link #terms}.
 */
final class NhSums {
    static final long HALF_MASK = 0xffff_ffffL;
    static final int PARTS = 3 * NhKey.PASSES;
    static final int TERM_WORDS = NhKernel.MOST_LANES;

    // The places in a term of the first pass's parts. The second's follow each.
    static final int BOTTOM = 0;
    static final int MIDDLE = 2;
    static final int TOP = 4;

    /** From one part of a row to the next. A power of two would put all six in one set of the processor's cache. */
    static final int STRIDE = BATCH_ROWS + 9 * NhKernel.MOST_LANES;

    final long[] parts = new long[PARTS * STRIDE];
    final long[] terms = new long[BATCH_ROWS * TERM_WORDS];

    /** The term whose sums are the negatives of the given one's. */
    static long[] negate(long[] term) {
        long[] negative = new long[TERM_WORDS];
        for (int pass = 0; pass < NhKey.PASSES; pass++) {
            long low = -low(term, pass);
            negative[BOTTOM + pass] = low & HALF_MASK;
            negative[MIDDLE + pass] = low >>> Integer.SIZE;
            negative[TOP + pass] = ~high(term, pass) + (low == 0 ? 1 : 0);
        }
        return negative;
    }

    /** Adds a product to the term and pass at {@code at}. */
    static void addProduct(long[] terms, int at, long x, long y) {
        long low = x * y;
        terms[at + BOTTOM] += low & HALF_MASK;
        terms[at + MIDDLE] += low >>> Integer.SIZE;
        terms[at + TOP] += Math.unsignedMultiplyHigh(x, y);
    }

    /** Adds the term that starts at {@code from} to the one that starts at {@code to}. */
    static void add(long[] source, int from, long[] target, int to) {
        for (int part = 0; part < PARTS; part++) {
            target[to + part] += source[from + part];
        }
    }

    /** The low half of the sum of the term and pass at {@code at}. */
    static long low(long[] terms, int at) {
        return low(terms[at + BOTTOM], terms[at + MIDDLE]);
    }

    static long high(long[] terms, int at) {
        return high(terms[at + BOTTOM], terms[at + MIDDLE], terms[at + TOP]);
    }

    static long low(long bottom, long middle) {
        return bottom + (middle << Integer.SIZE);
    }

    static long high(long bottom, long middle, long top) {
        return top + ((middle + (bottom >>> Integer.SIZE)) >>> Integer.SIZE);
    }

    /** Sets the first rows to a term. */
    void fill(int rows, long[] term) {
        for (int part = 0; part < PARTS; part++) {
            Arrays.fill(parts, part * STRIDE, part * STRIDE + rows, term[part]);
        }
        Arrays.fill(terms, 0, rows * TERM_WORDS, 0);
    }

    /** Moves the first rows' {@link #parts} into their {@link #terms}, which then hold the whole sums. */
    void merge(int rows) {
        for (int row = 0; row < rows; row++) {
            int at = row * TERM_WORDS;
            terms[at] += parts[row];
            terms[at + 1] += parts[row + STRIDE];
            terms[at + 2] += parts[row + 2 * STRIDE];
            terms[at + 3] += parts[row + 3 * STRIDE];
            terms[at + 4] += parts[row + 4 * STRIDE];
            terms[at + 5] += parts[row + 5 * STRIDE];
        }
    }
}
