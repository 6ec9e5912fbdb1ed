package shardproof.scan;

import java.nio.LongBuffer;

/**
 * NH's key words for a run of pairs (x, y): for each pair and each of two passes, a word k for x and a word l for y.
 * They lie so that one vector of pairs serves both passes, in its even and its odd lanes.
 */
final class NhKey {
    static final int PASSES = 2;

    /** For each pair, k of the first pass and l of the second: what is added to (x, y). */
    final long[] straight;

    /** For each pair, l of the first pass and k of the second: what is added to (y, x). */
    final long[] crossed;

    /** Takes four words a pair: k and l of the first pass, then those of the second. */
    NhKey(LongBuffer words, int pairs) {
        straight = new long[2 * pairs + NhKernel.MOST_LANES];
        crossed = new long[straight.length];
        long[] taken = new long[words(pairs)];
        words.get(taken);
        for (int at = 0; at < 2 * pairs; at += 2) {
            straight[at] = taken[2 * at];
            crossed[at] = taken[2 * at + 1];
            crossed[at + 1] = taken[2 * at + 2];
            straight[at + 1] = taken[2 * at + 3];
        }
    }

    static int words(int pairs) {
        return 2 * PASSES * pairs;
    }

    long k(int pair, int pass) {
        return (pass == 0 ? straight : crossed)[2 * pair + pass];
    }

    long l(int pair, int pass) {
        return (pass == 0 ? crossed : straight)[2 * pair + pass];
    }
}
