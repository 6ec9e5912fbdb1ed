package shardproof.reconcile;

import static java.util.stream.Collectors.partitioningBy;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
 * estimates the rest. A stratum with fewer rows than cells keeps the rows themselves.
 */
final class DifferenceTable {
    /** The top bits of a key's fingerprint, which are its short fingerprint. The rest of a word checks a division. */
    static final int KEY_BITS = 44;

    /** A stratum has {@code 3 << bits} cells. */
    static final int LEAST_BITS = 4;

    private static final int FEW_KEYS = 256;

    /** A sample has one key of even weight in this many, if there are any, so that altered rows show in its list. */
    private static final int KEYS_PER_EVEN_KEY = 128;

    /** A division leaves a bit of the key open for each trailing zero too many. So many bits are guessed. */
    private static final int MOST_GUESSED_BITS = 4;

    private static final int STRATA = 24;
    private static final long[] SPREADERS = {0x9e37_79b9_7f4a_7c15L, 0xbf58_476d_1ce4_e5b9L, 0x94d0_49bb_1331_11ebL};
    private static final int ENTRY_BYTES = 2 * Long.BYTES;

    private final int fullBits;
    private int mostBits;
    private final @Nullable Stratum[] strata = new Stratum[STRATA];

    /** Rows wait here, since the tables of many interleaved shards would not stay in the processor's cache. */
    private long[] queue = new long[8];

    private int queued;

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

    DifferenceTable(int mostBits) {
        this.mostBits = mostBits;
        fullBits = mostBits;
    }

    static long shortFingerprint(long fingerprint) {
        return fingerprint >>> (Long.SIZE - KEY_BITS);
    }

    /** The sum of the weights of the rows that have this digest. */
    static long weightOf(Digest rows) {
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
        if (queued == queue.length) {
            makeRoom();
        }
        queue[queued++] = shortFingerprint(fingerprint);
        queue[queued++] = 2 * hashWord + 1;
    }

    /** Adds a stored table, or subtracts it if {@code sign} is -1. */
    void add(ByteBuffer stored, int sign) {
        for (int left = Packer.readInt(stored); left > 0; left--) {
            Stratum stratum = stratum(Packer.readInt(stored));
            int bits = Packer.readInt(stored);
            long[] words = Packer.readWords(stored, Packer.readInt(stored));
            if (bits == 0) {
                for (int at = 0; at < words.length; at += 2) {
                    stratum.add(words[at], sign * words[at + 1]);
                }
            } else {
                stratum.addCells(words, bits, sign);
            }
        }
    }

    /** What the table would take, stored with strata of {@code bits} at most. */
    long bytes(int bits) {
        return occupied().stream()
                .mapToLong(stratum -> (long) Math.min(stratum.used / 2, 3 << stratum.limit(bits)) * ENTRY_BYTES)
                .sum();
    }

    void write(int bits, Packer out) {
        shrink(bits);
        FileRecord.writeList(
                occupied(),
                out,
                stratum -> out.count(stratum.number)
                        .count(stratum.bits)
                        .count(stratum.used)
                        .words(stratum.words, stratum.used));
    }

    /** Folds the strata that are larger than {@code bits}, and keeps them all within that size from now on. */
    void shrink(int bits) {
        mostBits = Math.min(mostBits, bits);
        for (Stratum stratum : strata) {
            if (stratum != null && stratum.used > 6 << stratum.limit(mostBits)) {
                stratum.fold(stratum.limit(mostBits));
            }
        }
    }

    /** Takes the table apart. */
    Difference decode() {
        Map<Long, Long> keys = new LinkedHashMap<>();
        long totalWeight = 0;
        long sampled = 0;
        double sampledShare = 1;
        for (Stratum stratum : occupied().reversed()) {
            int before = keys.size();
            totalWeight += stratum.totalWeight();
            if (stratum.decode(keys)) {
                sampled += keys.size() - before;
            } else {
                sampledShare -= Math.scalb(1.0, -stratum.number - 1);
            }
        }
        boolean complete = sampledShare == 1;
        long estimate = complete ? sampled : (long) ((double) Math.max(1, sampled) / sampledShare);
        return new Difference(keys, complete, Math.max(estimate, keys.size()), totalWeight);
    }

    private List<Stratum> occupied() {
        drain();
        List<Stratum> occupied = new ArrayList<>();
        for (Stratum stratum : strata) {
            if (stratum != null) {
                occupied.add(stratum);
            }
        }
        return occupied;
    }

    private void makeRoom() {
        if (queue.length < 16 << mostBits) {
            queue = Arrays.copyOf(queue, 2 * queue.length);
        } else {
            drain();
        }
    }

    private void drain() {
        for (int at = 0; at < queued; at += 2) {
            stratum(stratumOf(queue[at])).add(queue[at], queue[at + 1]);
        }
        queued = 0;
    }

    private static @Nullable Long sumOrNull(long left, long right) {
        return left + right == 0 ? null : left + right;
    }

    private static int stratumOf(long key) {
        return Long.numberOfTrailingZeros(key | 1L << (STRATA - 1));
    }

    private Stratum stratum(int number) {
        Stratum stratum = strata[number];
        if (stratum == null) {
            stratum = new Stratum(number);
            strata[number] = stratum;
        }
        return stratum;
    }

    private final class Stratum {
        final int number;

        /** While {@link #bits} is 0, keys and their weights; after that, each cell's weights and products. */
        long[] words = new long[4];

        int used;
        int bits;

        Stratum(int number) {
            this.number = number;
        }

        /** In a table that is not of full size, the first stratum gets a bit more, since it is the first to fail. */
        int limit(int tableBits) {
            return Math.min(fullBits, number == 0 ? tableBits + 1 : tableBits);
        }

        void add(long key, long weight) {
            if (bits == 0) {
                addEntry(key, weight);
                return;
            }
            long product = key * weight;
            for (int hash = 0; hash < 3; hash++) {
                int at = cell(key, hash);
                words[at] += weight;
                words[at + 1] += product;
            }
        }

        /** A table of more cells is folded: each bit less joins neighbouring cells. */
        void addCells(long[] other, int otherBits, int sign) {
            if (bits == 0 || bits > otherBits) {
                fold(Math.min(otherBits, limit(mostBits)));
            }
            int shift = otherBits - bits;
            for (int cell = 0; cell < other.length / 2; cell++) {
                words[2 * (cell >> shift)] += sign * other[2 * cell];
                words[2 * (cell >> shift) + 1] += sign * other[2 * cell + 1];
            }
        }

        void fold(int newBits) {
            long[] old = words;
            int oldUsed = used;
            int oldBits = bits;
            bits = newBits;
            used = 6 << newBits;
            words = new long[used];
            if (oldBits != 0) {
                addCells(old, oldBits, 1);
            }
            for (int at = 0; oldBits == 0 && at < oldUsed; at += 2) {
                add(old[at], old[at + 1]);
            }
        }

        long totalWeight() {
            long sum = 0;
            // Each third of the cells holds every key once.
            for (int at = 0; at < (bits == 0 ? used : used / 3); at += 2) {
                sum += words[bits == 0 ? at + 1 : at];
            }
            return sum;
        }

        /** Adds the keys that it can name with their weights, and returns whether those are all. */
        boolean decode(Map<Long, Long> keys) {
            if (bits == 0) {
                Map<Long, Long> weights = new TreeMap<>();
                for (int at = 0; at < used; at += 2) {
                    weights.merge(words[at], words[at + 1], DifferenceTable::sumOrNull);
                }
                keys.putAll(weights);
                return true;
            }
            Deque<Integer> toTry = new ArrayDeque<>();
            for (int at = 0; at < used; at += 2) {
                if (words[at] != 0) {
                    toTry.add(at);
                }
            }
            // A cell of several keys can pass for one by chance, so the loop needs a bound of its own.
            for (int found = 0; found < used && !toTry.isEmpty(); ) {
                int at = toTry.remove();
                long key = soleKey(at);
                if (key >= 0) {
                    found++;
                    keys.merge(key, words[at], DifferenceTable::sumOrNull);
                    add(key, -words[at]);
                    for (int hash = 0; hash < 3; hash++) {
                        toTry.add(cell(key, hash));
                    }
                }
            }
            return Arrays.stream(words).allMatch(word -> word == 0);
        }

        /** The one key of a cell, or -1 if the cell holds none or several. */
        private long soleKey(int at) {
            int zeros = Long.numberOfTrailingZeros(words[at]);
            int knownBits = Math.min(KEY_BITS, Long.SIZE - zeros);
            if (knownBits < KEY_BITS - MOST_GUESSED_BITS) {
                return -1;
            }
            long known = ((words[at + 1] >>> zeros) * inverse(words[at] >>> zeros)) & ((1L << knownBits) - 1);
            if (known * words[at] == words[at + 1] && stratumOf(known) == number) {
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

        private int cell(long key, int hash) {
            return 2 * (hash << bits | (int) ((key * SPREADERS[hash]) >>> (Long.SIZE - bits)));
        }

        private void addEntry(long key, long weight) {
            if (used == 6 << limit(mostBits)) {
                fold(limit(mostBits));
                add(key, weight);
                return;
            }
            if (used == words.length) {
                words = Arrays.copyOf(words, Math.min(2 * used, 6 << limit(mostBits)));
            }
            words[used++] = key;
            words[used++] = weight;
        }
    }
}
