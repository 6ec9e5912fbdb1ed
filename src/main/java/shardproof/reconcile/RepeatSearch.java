package shardproof.reconcile;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Finds the fingerprints that occur more than once in a bin, which is small enough for the processor's cache. A Bloom filter
 * clears nearly all of it, and the rest is sorted.
 *
 * <p>One lost bit of a filter would hide a repeat, so each bin is searched twice. The fingerprints are counted and added up only
 * afterwards, so that the caller can tell whether the right ones were searched.
 */
final class RepeatSearch {
    /** The filter of suspects has this many times fewer words than the one of all fingerprints. */
    private static final int SUSPECT_SHARE = 8;

    private final LongConsumer onRepeat;
    private long[] seen = {};
    private long[] suspects = {};
    private long distinct;
    private long sum;

    /** {@code onRepeat} is told each copy of a fingerprint but one. */
    RepeatSearch(LongConsumer onRepeat) {
        this.onRepeat = onRepeat;
    }

    /** Searches a bin that will get no more fingerprints. */
    void finish(long[] values, int size) {
        int kept = removeRepeats(values, size);
        distinct += kept;
        sum += sum(values, kept);
    }

    /** How many different fingerprints all finished bins have had. */
    long distinct() {
        return distinct;
    }

    /** The sum of all their fingerprints, repeats included. */
    long sum() {
        return sum;
    }

    /** Makes room in a bin, and returns how many fingerprints are left at its start. */
    int removeRepeats(long[] values, int size) {
        int repeats = 0;
        for (int at = sortSuspects(values, size) + 1; at < size; at++) {
            repeats += values[at] == values[at - 1] ? 1 : 0;
        }
        int kept = sortSuspects(values, size);
        for (int first = kept, at = kept; at < size; at++) {
            if (at > first && values[at] == values[kept - 1]) {
                sum += values[at];
                onRepeat.accept(values[at]);
            } else {
                values[kept++] = values[at];
            }
        }
        checkState(kept + repeats == size, "two searches of the same keys found different repeats");
        return kept;
    }

    /** Puts the fingerprints that may be repeated at the end, in order, and returns where they start. */
    private int sortSuspects(long[] values, int size) {
        // A bin's room is the same from one to the next, where its size is not.
        int words = Math.max(SUSPECT_SHARE, Integer.highestOneBit(values.length) / 2);
        seen = cleared(seen, words);
        suspects = cleared(suspects, words / SUSPECT_SHARE);
        markSuspects(values, size, seen, suspects);
        int start = moveSuspectsToEnd(values, size, suspects);
        Arrays.sort(values, start, size);
        return start;
    }

    private static long sum(long[] values, int size) {
        long total = 0;
        for (int at = 0; at < size; at++) {
            total += values[at];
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

    /** The filters use the lowest bits, since a bin fixes the highest. */
    private static int word(long value, long[] filter) {
        return (int) (value >>> 18) & (filter.length - 1);
    }

    private static long bits(long value) {
        return 1L << value | 1L << (value >>> 6) | 1L << (value >>> 12);
    }

    private static long[] cleared(long[] filter, int words) {
        if (filter.length != words) {
            return new long[words];
        }
        Arrays.fill(filter, 0);
        return filter;
    }
}
