package shardproof.reconcile;

import static java.util.stream.Collectors.partitioningBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the keys on which two sides of a shard differ, by their short fingerprints: an invertible Bloom lookup table.
 *
 * <p>A row adds its weight {@code w}, which is twice a word of its hash plus one, and {@code w × key} to three cells that the
 * key chooses. Equal rows cancel in the difference of two tables. Where one key is left in a cell, a division gives it
 * back, however many rows it has and whatever they hold. Its weight is odd only if the sides have unequally many rows.
 *
 * <p>The keys are dealt into strata that hold a half, a quarter, an eighth of them and so on, each with a table of its own. When
 * more keys differ than the first strata can tell apart, the later ones still name a random sample, and its size
 * estimates the rest. The rare strata, which have fewer rows than cells, keep the rows themselves in one list.
 */
public final class DifferenceTable {
    /** The top bits of a key's fingerprint, which are its short fingerprint. The rest of a word checks a division. */
    static final int KEY_BITS = 44;

    /** A stratum has {@code 3 << bits} cells. */
    static final int LEAST_BITS = 4;

    private static final int FEW_KEYS = 256;

    /** A sample has one key of even weight in this many, if there are any, so that altered rows show in its list. */
    private static final int KEYS_PER_EVEN_KEY = 128;

    private static final int STRATA = 24;
    private static final int ENTRY_BYTES = 2 * Long.BYTES;

    private int bits;

    /** The first strata. */
    private Stratum[] dense = {};

    /**
     * Keys and their weights: those of the rare strata up to {@link #settled}, and then new ones of any. Those wait here,
     * since the cells of many interleaved shards would not stay in the processor's cache.
     */
    private long[] entries = new long[16];

    private int settled;
    private int used;

    /**
     * The keys that differ.
     *
     * @param weights by key, the rarest strata's first
     * @param estimate of how many keys there are in all
     * @param totalWeight of all keys, named or not
     */
    record Difference(Map<Long, Long> weights, boolean complete, long estimate, long totalWeight) {
        static final Difference NONE = new Difference(Map.of(), true, 0, 0);

        /** Whether the keys are few enough to be joined all, so that their totals are exact. */
        boolean isJoinedWhole(int cap) {
            return complete && weights.size() <= Math.max(FEW_KEYS, 2 * cap);
        }

        /** All keys, or else a little more than the cap. Those are mostly of odd weight, which need only key columns. */
        List<Long> enoughFor(int cap) {
            if (isJoinedWhole(cap)) {
                return List.copyOf(weights.keySet());
            }
            Map<Boolean, List<Long>> byOdd = weights.keySet().stream().collect(partitioningBy(this::isOdd));
            int even = Math.max(
                    pastCap(cap) - byOdd.getOrDefault(true, List.of()).size(), Math.ceilDiv(cap, KEYS_PER_EVEN_KEY));
            return Stream.concat(
                            byOdd.getOrDefault(false, List.of()).stream().limit(even),
                            byOdd.getOrDefault(true, List.of()).stream())
                    .limit(pastCap(cap))
                    .toList();
        }

        boolean isOdd(long key) {
            return (weights.getOrDefault(key, 0L) & 1) != 0;
        }
    }

    DifferenceTable(int bits) {
        this.bits = bits;
    }

    static long shortFingerprint(long fingerprint) {
        return fingerprint >>> (Long.SIZE - KEY_BITS);
    }

    /** The sum of the weights of the rows that have this digest. */
    public static long weightOf(Digest rows) {
        return 2 * rows.low() + rows.count();
    }

    /** So many keys pass the cap, even if a few of them turn out to be sound. */
    static int pastCap(int cap) {
        return cap + 1 + cap / 64;
    }

    /** About the most memory that a table takes, once its shard has a million rows. */
    static long memoryBytes(int bits) {
        return (16L * 3 * ENTRY_BYTES) << bits;
    }

    /** The size at which one stratum tells {@code keys} keys apart. */
    static int bitsFor(int keys) {
        return Math.max(LEAST_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(keys * 4 / 9));
    }

    void add(long fingerprint, long hashWord) {
        if (used == entries.length) {
            makeRoom();
        }
        entries[used++] = shortFingerprint(fingerprint);
        entries[used++] = 2 * hashWord + 1;
    }

    /** Adds a stored table, or subtracts it if {@code sign} is -1. The sum has the smaller of their sizes. */
    void add(ByteBuffer stored, int sign) {
        int otherBits = Packer.readInt(stored);
        int otherDense = Packer.readInt(stored);
        if (otherDense > 0) {
            shrink(otherBits);
            makeDense(otherDense);
        }
        for (int number = 0; number < otherDense; number++) {
            dense[number].add(Packer.readWords(stored, 6 << otherBits), otherBits, sign);
        }
        long[] added = Packer.readWords(stored, Packer.readInt(stored));
        for (int at = 1; sign < 0 && at < added.length; at += 2) {
            added[at] = -added[at];
        }
        // In bulk, since merges come too late in a job for a loop to be optimised.
        for (int done = 0, step; done < added.length; done += step, used += step) {
            if (used == entries.length) {
                makeRoom();
            }
            step = Math.min(added.length - done, entries.length - used);
            System.arraycopy(added, done, entries, used, step);
        }
    }

    /** About what the table would take, stored with strata of {@code mostBits} at most. */
    long bytes(int mostBits) {
        settle();
        int cells = 3 << Math.min(bits, mostBits);
        int more = moreStrataFor(used / 2, cells);
        return ((long) (dense.length + more) * cells + ((used / 2) >> more)) * ENTRY_BYTES;
    }

    void write(int mostBits, Packer out) {
        shrink(mostBits);
        settle();
        out.count(bits).count(dense.length).room(Math.toIntExact(bytes(bits)) + ENTRY_BYTES);
        for (Stratum stratum : dense) {
            out.words(stratum.words, stratum.words.length);
        }
        out.count(used).words(entries, used);
    }

    /** Folds the strata if they are larger than {@code mostBits}, and keeps them within that size from now on. */
    void shrink(int mostBits) {
        if (mostBits < bits) {
            for (int number = 0; number < dense.length; number++) {
                Stratum folded = new Stratum(number, mostBits);
                folded.add(dense[number].words, bits, 1);
                dense[number] = folded;
            }
            bits = mostBits;
            settle();
            entries = Arrays.copyOf(entries, Math.min(entries.length, mostWords()));
        }
    }

    /** Takes the table apart. */
    Difference decode() {
        settle();
        Map<Long, Long> keys = new LinkedHashMap<>();
        long totalWeight = 0;
        for (int at = 0; at < used; at += 2) {
            keys.merge(entries[at], entries[at + 1], DifferenceTable::sumOrNull);
            totalWeight += entries[at + 1];
        }
        long sampled = keys.size();
        double sampledShare = 1;
        for (int number = dense.length - 1; number >= 0; number--) {
            int before = keys.size();
            totalWeight += dense[number].totalWeight();
            if (dense[number].decode((key, weight) -> keys.merge(key, weight, DifferenceTable::sumOrNull))) {
                sampled += keys.size() - before;
            } else {
                sampledShare -= Math.scalb(1.0, -number - 1);
            }
        }
        boolean complete = sampledShare == 1;
        long estimate = complete ? sampled : (long) ((double) Math.max(1, sampled) / sampledShare);
        return new Difference(keys, complete, Math.max(estimate, keys.size()), totalWeight);
    }

    static int stratumOf(long key) {
        return Long.numberOfTrailingZeros(key | 1L << (STRATA - 1));
    }

    /** Room for the most entries that stay, and as many new ones. */
    private int mostWords() {
        return 24 << bits;
    }

    private void makeRoom() {
        if (entries.length >= mostWords()) {
            settle();
        } else {
            entries = Arrays.copyOf(entries, Math.min(4 * entries.length, mostWords()));
        }
    }

    /** Moves the new entries to their strata, and gives cells to each further stratum that has more rows than that. */
    private void settle() {
        moveToCells();
        while (used / 2 > 2 * (3 << bits)) {
            makeDense(dense.length + 1);
        }
    }

    private static int moreStrataFor(int entries, int cells) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, entries - 1) / (2 * cells));
    }

    private void makeDense(int strata) {
        int before = dense.length;
        if (strata > before) {
            dense = Arrays.copyOf(dense, strata);
            for (int number = before; number < strata; number++) {
                dense[number] = new Stratum(number, bits);
            }
            settled = 0;
            moveToCells();
        }
    }

    private void moveToCells() {
        for (int number = 0; number < dense.length; number++) {
            int rarer = partition(number);
            dense[number].addEntries(entries, rarer, used);
            used = rarer;
        }
        settled = used;
    }

    /** Moves a stratum's new entries behind those of all rarer ones, and returns where they begin. A branch would be wrong for every other row. */
    private int partition(int stratum) {
        long[] words = entries;
        int rarer = settled;
        for (int at = settled, end = stratum < STRATA - 1 ? used : settled; at < end; at += 2) {
            long key = words[at];
            long weight = words[at + 1];
            words[at] = words[rarer];
            words[at + 1] = words[rarer + 1];
            words[rarer] = key;
            words[rarer + 1] = weight;
            rarer += 2 * (int) ((~key >>> stratum) & 1);
        }
        return rarer;
    }

    private static @Nullable Long sumOrNull(long left, long right) {
        return left + right == 0 ? null : left + right;
    }
}
