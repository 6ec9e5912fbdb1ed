package shardproof.common;

import static jdk.incubator.vector.IntVector.fromArray;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.REVERSE_BYTES;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static shardproof.common.Sha256Lanes.LANES;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * SHA-256's compression function in each lane of a 512-bit vector. The loops call no helper, because a vector that leaves a
 * method which is not inlined is allocated on the heap.
 */
final class VectorSha256 {
    private static final VectorSpecies<Integer> WORDS = IntVector.SPECIES_512;
    private static final int ROUNDS = 64;

    /** Each round's constant, once for every lane. */
    private static final int[] ROUND_WORDS = Sha256Lanes.fractionsOfPrimes(StrictMath::cbrt, ROUNDS)
            .flatMap(word -> IntStream.range(0, LANES).map(_ -> word))
            .toArray();

    /** Chooses from two vectors in turn. */
    private static final int[] ZIP = IntStream.range(0, 2 * LANES).map(i -> i / 2 + i % 2 * LANES).toArray();

    private final int[] halfway = new int[16 * LANES];
    private final int[] schedule = new int[(ROUNDS + 16) * LANES];

    /** With narrower registers the JVM would only emulate these loops. */
    static boolean suitsProcessor() {
        return IntVector.SPECIES_PREFERRED.length() >= LANES;
    }

    /**
     * Adds one block to each lane's state.
     *
     * @param states the first word of every lane, then the second, and so on
     * @param input words in the processor's byte order; a lane's block starts at {@code at + lane * stride}
     */
    void compress(int[] states, int[] input, int at, int stride) {
        zip(input, at, stride, halfway);
        zip(halfway, 0, LANES, schedule);
        reverseBytes(schedule);
        rounds(states, schedule);
    }

    /** Two of the four perfect shuffles that transpose 16 rows of 16 words. */
    private static void zip(int[] in, int at, int stride, int[] out) {
        IntVector low = fromArray(WORDS, ZIP, 0);
        IntVector high = fromArray(WORDS, ZIP, LANES);
        for (int row = 0; row < 4; row++) {
            IntVector a = fromArray(WORDS, in, at + row * stride);
            IntVector b = fromArray(WORDS, in, at + (row + 4) * stride);
            IntVector c = fromArray(WORDS, in, at + (row + 8) * stride);
            IntVector d = fromArray(WORDS, in, at + (row + 12) * stride);
            IntVector p = low.selectFrom(a, c);
            IntVector q = high.selectFrom(a, c);
            IntVector u = low.selectFrom(b, d);
            IntVector v = high.selectFrom(b, d);
            low.selectFrom(p, u).intoArray(out, 4 * row * LANES);
            high.selectFrom(p, u).intoArray(out, (4 * row + 1) * LANES);
            low.selectFrom(q, v).intoArray(out, (4 * row + 2) * LANES);
            high.selectFrom(q, v).intoArray(out, (4 * row + 3) * LANES);
        }
    }

    private static void reverseBytes(int[] words) {
        for (int at = 0; at < 16 * LANES; at += LANES) {
            fromArray(WORDS, words, at).lanewise(REVERSE_BYTES).intoArray(words, at);
        }
    }

    /** The letters are those of FIPS 180-4. Each round waits for the last, so the schedule costs little in between. */
    private static void rounds(int[] s, int[] w) {
        IntVector a = fromArray(WORDS, s, 0);
        IntVector b = fromArray(WORDS, s, LANES);
        IntVector c = fromArray(WORDS, s, 2 * LANES);
        IntVector d = fromArray(WORDS, s, 3 * LANES);
        IntVector e = fromArray(WORDS, s, 4 * LANES);
        IntVector f = fromArray(WORDS, s, 5 * LANES);
        IntVector g = fromArray(WORDS, s, 6 * LANES);
        IntVector h = fromArray(WORDS, s, 7 * LANES);
        for (int t = 0; t < ROUNDS * LANES; t += LANES) {
            IntVector word = fromArray(WORDS, w, t);
            IntVector x = fromArray(WORDS, w, t + LANES);
            IntVector y = fromArray(WORDS, w, t + 14 * LANES);
            x.lanewise(ROR, 7).lanewise(XOR, x.lanewise(ROR, 18)).lanewise(XOR, x.lanewise(LSHR, 3))
                    .add(word)
                    .add(fromArray(WORDS, w, t + 9 * LANES))
                    .add(y.lanewise(ROR, 17).lanewise(XOR, y.lanewise(ROR, 19)).lanewise(XOR, y.lanewise(LSHR, 10)))
                    .intoArray(w, t + 16 * LANES);
            IntVector t1 = word.add(fromArray(WORDS, ROUND_WORDS, t)).add(h)
                    .add(g.lanewise(XOR, e.and(f.lanewise(XOR, g))))
                    .add(e.lanewise(ROR, 6).lanewise(XOR, e.lanewise(ROR, 11)).lanewise(XOR, e.lanewise(ROR, 25)));
            IntVector t2 = a.lanewise(ROR, 2).lanewise(XOR, a.lanewise(ROR, 13)).lanewise(XOR, a.lanewise(ROR, 22))
                    .add(a.and(b).or(c.and(a.or(b))));
            h = g;
            g = f;
            f = e;
            e = d.add(t1);
            d = c;
            c = b;
            b = a;
            a = t1.add(t2);
        }
        a.add(fromArray(WORDS, s, 0)).intoArray(s, 0);
        b.add(fromArray(WORDS, s, LANES)).intoArray(s, LANES);
        c.add(fromArray(WORDS, s, 2 * LANES)).intoArray(s, 2 * LANES);
        d.add(fromArray(WORDS, s, 3 * LANES)).intoArray(s, 3 * LANES);
        e.add(fromArray(WORDS, s, 4 * LANES)).intoArray(s, 4 * LANES);
        f.add(fromArray(WORDS, s, 5 * LANES)).intoArray(s, 5 * LANES);
        g.add(fromArray(WORDS, s, 6 * LANES)).intoArray(s, 6 * LANES);
        h.add(fromArray(WORDS, s, 7 * LANES)).intoArray(s, 7 * LANES);
    }
}
