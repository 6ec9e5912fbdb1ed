package shardproof.reconcile;

import static shardproof.reconcile.DifferenceTable.KEY_BITS;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.BiConsumer;

/** The cells of one stratum of a {@link DifferenceTable}. Each key has one cell in each third of them. */
final class Stratum {
    private static final long FIRST_SPREADER = 0x9e37_79b9_7f4a_7c15L;
    private static final long SECOND_SPREADER = 0xbf58_476d_1ce4_e5b9L;
    private static final long THIRD_SPREADER = 0x94d0_49bb_1331_11ebL;

    /** A division leaves a bit of the key open for each trailing zero too many. So many bits are guessed. */
    private static final int MOST_GUESSED_BITS = 4;

    private static final int CACHE_LINE_WORDS = 8;

    /** Each cell's sum of weights, and its sum of their products with the keys. */
    final long[] words;

    private final int number;
    private final int bits;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads that fill the cache.
    private long fetchedSum;

    Stratum(int number, int bits) {
        this.number = number;
        this.bits = bits;
        words = new long[6 << bits];
    }

    void add(long key, long weight) {
        long product = key * weight;
        addTo(cell(key, 0), weight, product);
        addTo(cell(key, 1), weight, product);
        addTo(cell(key, 2), weight, product);
    }

    /**
     * Adds keys, each followed by its weight. Decoding has pushed the cells out of the processor's cache since the last call. If
     * the keys will touch a good part of them, reading all in order is far quicker than missing each at random.
     */
    void addEntries(long[] entries, int from, int to) {
        if (4 * (to - from) >= words.length / CACHE_LINE_WORDS) {
            long sum = 0;
            for (int at = 0; at < words.length; at += CACHE_LINE_WORDS) {
                sum += words[at];
            }
            fetchedSum = sum;
        }
        for (int at = from; at < to; at += 2) {
            add(entries[at], entries[at + 1]);
        }
    }

    /** A stratum of more cells is folded: each bit less joins neighbouring cells. */
    void add(long[] other, int otherBits, int sign) {
        int shift = otherBits - bits;
        for (int cell = 0; cell < other.length / 2; cell++) {
            addTo(2 * (cell >> shift), sign * other[2 * cell], sign * other[2 * cell + 1]);
        }
    }

    long totalWeight() {
        long sum = 0;
        for (int at = 0; at < words.length / 3; at += 2) {
            sum += words[at];
        }
        return sum;
    }

    /** Takes out the keys that it can name with their weights, and returns whether those are all. */
    boolean decode(BiConsumer<Long, Long> keys) {
        Deque<Integer> toTry = new ArrayDeque<>();
        for (int at = 0; at < words.length; at += 2) {
            if (words[at] != 0) {
                toTry.add(at);
            }
        }
        // A cell of several keys can pass for one by chance, so the loop needs a bound of its own.
        for (int found = 0; found < words.length && !toTry.isEmpty(); ) {
            int at = toTry.remove();
            long key = soleKey(at);
            if (key >= 0) {
                found++;
                keys.accept(key, words[at]);
                add(key, -words[at]);
                for (int third = 0; third < 3; third++) {
                    toTry.add(cell(key, third));
                }
            }
        }
        return Arrays.equals(words, new long[words.length]);
    }

    private void addTo(int at, long weight, long product) {
        words[at] += weight;
        words[at + 1] += product;
    }

    /** The one key of a cell, or -1 if the cell holds none or several. */
    private long soleKey(int at) {
        int zeros = Long.numberOfTrailingZeros(words[at]);
        int knownBits = Math.min(KEY_BITS, Long.SIZE - zeros);
        if (knownBits < KEY_BITS - MOST_GUESSED_BITS) {
            return -1;
        }
        long known = ((words[at + 1] >>> zeros) * inverse(words[at] >>> zeros)) & ((1L << knownBits) - 1);
        if (known * words[at] == words[at + 1] && DifferenceTable.stratumOf(known) == number) {
            for (long key = known; key < 1L << KEY_BITS; key += 1L << knownBits) {
                if (cell(key, at >> (bits + 1)) == at) {
                    return key;
                }
            }
        }
        return -1;
    }

    /** Modulo 2^64, by Newton's iteration, which doubles the correct bits from three. */
    private static long inverse(long odd) {
        long inverse = odd;
        for (int step = 0; step < 5; step++) {
            inverse *= 2 - odd * inverse;
        }
        return inverse;
    }

    /** The index of the cell's first word. */
    private int cell(long key, int third) {
        long spreader = third == 0 ? FIRST_SPREADER : third == 1 ? SECOND_SPREADER : THIRD_SPREADER;
        return 2 * (third << bits | (int) ((key * spreader) >>> -bits));
    }
}
