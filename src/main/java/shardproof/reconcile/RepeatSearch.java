package shardproof.reconcile;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Finds the fingerprints that occur more than once. The caller deals them into bins that fit the processor's cache,
 * equal ones into the same bin. A Bloom filter then clears nearly all of a bin, and the rest is sorted.
 *
 * <p>One lost bit of a filter would hide a repeat, so each bin is searched twice. The fingerprints are counted and added up only
 * afterwards, so that the caller can tell whether the right ones were searched.
 */
final class RepeatSearch {
    /** The filter of suspects has this many times fewer words than the one of all fingerprints. */
    private static final int SUSPECT_SHARE = 8;

    private final LongConsumer onRepeat;
    private final int rotation;
    private long[][] bins = {};
    private int[] sizes = {};
    private long[] seen = {};
    private long[] suspects = {};
    private long distinct;
    private long sum;

    /** {@code onRepeat} is told each copy of a fingerprint but one. The fingerprints come rotated left by so many bits. */
    RepeatSearch(LongConsumer onRepeat, int rotation) {
        this.rotation = rotation;
        this.onRepeat = onRepeat;
    }

    /** Begins with {@code count} empty bins, each likely to get {@code rows} fingerprints. */
    void begin(int count, int rows) {
        int room = rows + rows / 16 + 256;
        if (bins.length < count || bins[0].length < room) {
            bins = new long[count][room];
        }
        sizes = new int[count];
    }

    void add(int bin, long[] fingerprints, int size) {
        if (sizes[bin] + size > bins[bin].length) {
            // One key may have billions of rows.
            removeRepeats(bin);
            bins[bin] = Arrays.copyOf(bins[bin], Math.max(bins[bin].length, 2 * (sizes[bin] + size)));
        }
        System.arraycopy(fingerprints, 0, bins[bin], sizes[bin], size);
        sizes[bin] += size;
    }

    /** Tells the repeats that have not been told yet. */
    void finish() {
        for (int bin = 0; bin < sizes.length; bin++) {
            removeRepeats(bin);
            distinct += sizes[bin];
            sum += sum(bins[bin], sizes[bin]);
        }
    }

    /** How many different fingerprints all finished searches have had. */
    long distinct() {
        return distinct;
    }

    /** The sum of all their fingerprints without the rotation, repeats included. */
    long sum() {
        return sum;
    }

    private void removeRepeats(int bin) {
        long[] values = bins[bin];
        int size = sizes[bin];
        int repeats = 0;
        for (int at = sortSuspects(values, size) + 1; at < size; at++) {
            repeats += values[at] == values[at - 1] ? 1 : 0;
        }
        int kept = sortSuspects(values, size);
        for (int first = kept, at = kept; at < size; at++) {
            if (at > first && values[at] == values[kept - 1]) {
                sum += Long.rotateRight(values[at], rotation);
                onRepeat.accept(values[at]);
            } else {
                values[kept++] = values[at];
            }
        }
        checkState(kept + repeats == size, "two searches of the same keys found different repeats");
        sizes[bin] = kept;
    }

    /** Puts the fingerprints that may be repeated at the end, in order, and returns where they start. */
    private int sortSuspects(long[] values, int size) {
        int words = Math.max(SUSPECT_SHARE, Integer.highestOneBit(size) / 2);
        seen = cleared(seen, words);
        suspects = cleared(suspects, words / SUSPECT_SHARE);
        markSuspects(values, size, seen, suspects);
        int start = moveSuspectsToEnd(values, size, suspects);
        Arrays.sort(values, start, size);
        return start;
    }

    private long sum(long[] values, int size) {
        long total = 0;
        for (int at = 0; at < size; at++) {
            total += Long.rotateRight(values[at], rotation);
        }
        return total;
    }

    /** A second copy finds all its bits set by the first, so every repeated fingerprint becomes a suspect. */
    private static void markSuspects(long[] values, int size, long[] seen, long[] suspects) {
        for (int at = 0; at < size; at++) {
            long value = values[at];
            long bits = bits(value);
            long before = seen[word(value, seen)];
            seen[word(value, seen)] = before | bits;
            if ((bits & ~before) == 0) {
                suspects[word(value, suspects)] |= bits;
            }
        }
    }

    /** Returns where the suspects start. */
    private static int moveSuspectsToEnd(long[] values, int size, long[] suspects) {
        int start = size;
        for (int at = size - 1; at >= 0; at--) {
            long value = values[at];
            if ((bits(value) & ~suspects[word(value, suspects)]) == 0) {
                values[at] = values[--start];
                values[start] = value;
            }
        }
        return start;
    }

    /** The highest and the lowest byte are passed over, since a slice may fix either. */
    private static int word(long value, long[] filter) {
        return (int) (value >>> Byte.SIZE) & (filter.length - 1);
    }

    private static long bits(long value) {
        return 1L << (value >>> 38) | 1L << (value >>> 44) | 1L << (value >>> 50);
    }

    private static long[] cleared(long[] filter, int words) {
        if (filter.length != words) {
            return new long[words];
        }
        Arrays.fill(filter, 0);
        return filter;
    }
}
