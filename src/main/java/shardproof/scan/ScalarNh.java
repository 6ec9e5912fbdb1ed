package shardproof.scan;

import static shardproof.scan.NhSums.BOTTOM;
import static shardproof.scan.NhSums.HALF_MASK;
import static shardproof.scan.NhSums.MIDDLE;
import static shardproof.scan.NhSums.STRIDE;
import static shardproof.scan.NhSums.TERM_WORDS;
import static shardproof.scan.NhSums.TOP;

import shardproof.row.ColumnVector;
import shardproof.row.Encoding;

/** NH in plain arithmetic, for every processor. */
final class ScalarNh implements NhKernel {
    @Override
    public void addPairs(long[] xs, long k, long[] ys, long l, long[] masks, int rows, long[] parts, int pass) {
        for (int row = 0; row < rows; row++) {
            addToParts(parts, pass * STRIDE + row, (xs[row] + k) & masks[row], ys[row] + l);
        }
    }

    @Override
    public void addBytes(NhMessages messages, NhKey key, long[] terms) {
        int skipped = messages.skipped();
        for (int index = 0; index < messages.count(); index++) {
            int row = messages.rows()[index];
            addMessage(
                    messages.data(),
                    messages.offsets()[row] + skipped,
                    messages.lengths()[row] - skipped,
                    key,
                    row,
                    terms);
        }
    }

    @Override
    public void addTerms(long[] source, int[] indexes, int[] rows, int count, long[] terms) {
        for (int i = 0; i < count; i++) {
            NhSums.add(source, indexes[i] * TERM_WORDS, terms, rows[i] * TERM_WORDS);
        }
    }

    static void addMessage(byte[] data, int offset, int length, NhKey key, int row, long[] terms) {
        int last = (length - 1) / PAIR_BYTES;
        if (last > 0) {
            addWholePairs(data, offset, last, key, row, terms);
        }
        int done = last * PAIR_BYTES;
        long x = ColumnVector.word(data, offset + done, length - done);
        long y = ColumnVector.word(data, offset + done + Long.BYTES, length - done - Long.BYTES);
        NhSums.addProduct(terms, row * TERM_WORDS, x + key.k(last, 0), y + key.l(last, 0));
        NhSums.addProduct(terms, row * TERM_WORDS + 1, x + key.k(last, 1), y + key.l(last, 1));
    }

    private static void addWholePairs(byte[] data, int offset, int pairs, NhKey key, int row, long[] terms) {
        long bottom0 = 0;
        long middle0 = 0;
        long top0 = 0;
        long bottom1 = 0;
        long middle1 = 0;
        long top1 = 0;
        for (int pair = 0; pair < pairs; pair++) {
            long x = Encoding.longAt(data, offset + pair * PAIR_BYTES);
            long y = Encoding.longAt(data, offset + pair * PAIR_BYTES + Long.BYTES);
            long x0 = x + key.k(pair, 0);
            long y0 = y + key.l(pair, 0);
            top0 += Math.unsignedMultiplyHigh(x0, y0);
            bottom0 += (x0 * y0) & HALF_MASK;
            middle0 += (x0 * y0) >>> Integer.SIZE;
            long x1 = x + key.k(pair, 1);
            long y1 = y + key.l(pair, 1);
            top1 += Math.unsignedMultiplyHigh(x1, y1);
            bottom1 += (x1 * y1) & HALF_MASK;
            middle1 += (x1 * y1) >>> Integer.SIZE;
        }
        int at = row * TERM_WORDS;
        terms[at + BOTTOM] += bottom0;
        terms[at + BOTTOM + 1] += bottom1;
        terms[at + MIDDLE] += middle0;
        terms[at + MIDDLE + 1] += middle1;
        terms[at + TOP] += top0;
        terms[at + TOP + 1] += top1;
    }

    private static void addToParts(long[] parts, int at, long x, long y) {
        long low = x * y;
        parts[at + BOTTOM * STRIDE] += low & HALF_MASK;
        parts[at + MIDDLE * STRIDE] += low >>> Integer.SIZE;
        parts[at + TOP * STRIDE] += Math.unsignedMultiplyHigh(x, y);
    }
}
