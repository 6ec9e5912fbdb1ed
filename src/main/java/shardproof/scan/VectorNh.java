package shardproof.scan;

import static jdk.incubator.vector.LongVector.fromArray;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.REVERSE_BYTES;
import static shardproof.scan.NhSums.HALF_MASK;
import static shardproof.scan.NhSums.MIDDLE;
import static shardproof.scan.NhSums.STRIDE;
import static shardproof.scan.NhSums.TERM_WORDS;
import static shardproof.scan.NhSums.TOP;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/**
 * NH in the processor's vector registers, each product from four of 32 bits. The loops call no helper, because
 * a vector that leaves a method which is not inlined is allocated on the heap.
 */
final class VectorNh implements NhKernel {
    private static final int HALF = Integer.SIZE;
    private static final int LANES = LongVector.SPECIES_PREFERRED.length() >= MOST_LANES ? MOST_LANES : MOST_LANES / 2;
    private static final VectorSpecies<Long> WORDS =
            VectorShape.forBitSize(LANES * Long.SIZE).withLanes(long.class);
    private static final VectorSpecies<Byte> BYTES = WORDS.withLanes(byte.class);
    private static final VectorShuffle<Long> SWAP_IN_PAIRS = VectorShuffle.fromOp(WORDS, lane -> lane ^ 1);
    private static final VectorShuffle<Long> SWAP_PAIRS = VectorShuffle.fromOp(WORDS, lane -> lane ^ 2);
    private static final VectorShuffle<Long> SWAP_HALVES = VectorShuffle.fromOp(WORDS, lane -> lane ^ (LANES / 2));
    private static final VectorMask<Long> ODD_PAIRS = VectorMask.fromLong(WORDS, 0b1100_1100);
    private static final VectorMask<Long> UPPER_HALF = VectorMask.fromLong(WORDS, 0b1111_0000);
    private static final int MOST_WORDS = MOST_BYTES / Long.BYTES;

    // Ones for the longest message, then zeros. From the right place, each masks what follows a shorter message.
    private static final byte[] BYTE_MASKS = new byte[MOST_BYTES + BYTES.length()];
    private static final long[] WORD_MASKS = new long[MOST_WORDS + LANES];

    static {
        Arrays.fill(BYTE_MASKS, 0, MOST_BYTES, (byte) -1);
        Arrays.fill(WORD_MASKS, 0, MOST_WORDS, -1);
    }

    /** With narrower registers the JVM would only emulate these loops. */
    static boolean suitsProcessor() {
        return LongVector.SPECIES_PREFERRED.length() >= LANES;
    }

    @Override
    public void addPairs(long[] xs, long k, long[] ys, long l, long[] masks, int rows, long[] parts, int pass) {
        for (int row = 0; row < rows; row += LANES) {
            LongVector x = fromArray(WORDS, xs, row).add(k).and(fromArray(WORDS, masks, row));
            LongVector y = fromArray(WORDS, ys, row).add(l);
            LongVector low = x.and(HALF_MASK).mul(y.and(HALF_MASK));
            LongVector left = x.and(HALF_MASK).mul(y.lanewise(LSHR, HALF));
            LongVector right = x.lanewise(LSHR, HALF).mul(y.and(HALF_MASK));
            LongVector high = x.lanewise(LSHR, HALF).mul(y.lanewise(LSHR, HALF));
            int at = pass * STRIDE + row;
            LongVector bottom = fromArray(WORDS, parts, at).add(low.and(HALF_MASK));
            LongVector middle = fromArray(WORDS, parts, at + MIDDLE * STRIDE)
                    .add(low.lanewise(LSHR, HALF))
                    .add(left.and(HALF_MASK).add(right.and(HALF_MASK)));
            LongVector top = fromArray(WORDS, parts, at + TOP * STRIDE)
                    .add(high)
                    .add(left.lanewise(LSHR, HALF).add(right.lanewise(LSHR, HALF)));
            bottom.intoArray(parts, at);
            middle.intoArray(parts, at + MIDDLE * STRIDE);
            top.intoArray(parts, at + TOP * STRIDE);
        }
    }

    @Override
    public void addBytes(NhMessages messages, NhKey key, long[] terms) {
        byte[] data = messages.data();
        for (int index = 0; index < messages.count(); index++) {
            int row = messages.rows()[index];
            int offset = messages.offsets()[row] + messages.skipped();
            int length = messages.lengths()[row] - messages.skipped();
            int count = (length + PAIR_BYTES - 1) >> 4 << 1;
            LongVector bottom = LongVector.zero(WORDS);
            LongVector middle = bottom;
            LongVector top = bottom;
            LongVector carries = bottom;
            for (int word = 0; word < count; word += LANES) {
                LongVector pairs = ByteVector.fromArray(BYTES, data, offset + word * Long.BYTES)
                        .and(ByteVector.fromArray(BYTES, BYTE_MASKS, MOST_BYTES - length + word * Long.BYTES))
                        .reinterpretAsLongs()
                        .lanewise(REVERSE_BYTES);
                LongVector x = pairs.add(fromArray(WORDS, key.straight, word))
                        .and(fromArray(WORDS, WORD_MASKS, MOST_WORDS - count + word));
                LongVector y = pairs.rearrange(SWAP_IN_PAIRS).add(fromArray(WORDS, key.crossed, word));
                LongVector low = x.and(HALF_MASK).mul(y.and(HALF_MASK));
                LongVector left = x.and(HALF_MASK).mul(y.lanewise(LSHR, HALF));
                LongVector right = x.lanewise(LSHR, HALF).mul(y.and(HALF_MASK));
                LongVector high = x.lanewise(LSHR, HALF).mul(y.lanewise(LSHR, HALF));
                bottom = bottom.add(low.and(HALF_MASK));
                left = left.add(low.lanewise(LSHR, HALF));
                // The middle wraps around here, and is put right after the loop.
                middle = middle.add(left.add(right));
                carries = carries.add(left.lanewise(LSHR, HALF).add(right.lanewise(LSHR, HALF)));
                top = top.add(high);
            }
            middle = middle.sub(carries.lanewise(LSHL, HALF));
            top = top.add(carries);
            // Each pass has every other lane. Adding swapped runs of lanes leaves its sum in each of them.
            bottom = bottom.add(bottom.rearrange(SWAP_PAIRS));
            middle = middle.add(middle.rearrange(SWAP_PAIRS));
            top = top.add(top.rearrange(SWAP_PAIRS));
            LongVector lower = bottom.blend(middle, ODD_PAIRS);
            int at = row * TERM_WORDS;
            if (LANES == TERM_WORDS) {
                LongVector term = lower.blend(top, UPPER_HALF)
                        .add(top.blend(lower, UPPER_HALF).rearrange(SWAP_HALVES));
                fromArray(WORDS, terms, at).add(term).intoArray(terms, at);
            } else {
                fromArray(WORDS, terms, at).add(lower).intoArray(terms, at);
                fromArray(WORDS, terms, at + TOP).add(top).intoArray(terms, at + TOP);
            }
        }
    }

    @Override
    public void addTerms(long[] source, int[] indexes, int[] rows, int count, long[] terms) {
        for (int i = 0; i < count; i++) {
            int from = indexes[i] * TERM_WORDS;
            int to = rows[i] * TERM_WORDS;
            fromArray(WORDS, terms, to).add(fromArray(WORDS, source, from)).intoArray(terms, to);
            if (LANES < TERM_WORDS) {
                fromArray(WORDS, terms, to + LANES)
                        .add(fromArray(WORDS, source, from + LANES))
                        .intoArray(terms, to + LANES);
            }
        }
    }
}
