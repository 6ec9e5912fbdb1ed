package shardproof.reconcile;

import static shardproof.scan.RowBatch.BUCKETS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import shardproof.scan.RowScanner;

/** The {@link Leads} of some shards, in the form in which one side's indexes and rows are searched. It never changes. */
public final class Wanted implements RowScanner.RowFilter {
    private static final long[] NO_KEYS = {};
    private static final int FEW_KEYS = 12;

    private final Side side;
    private final BitSet cells = new BitSet();
    private final BitSet shardsWithBuckets = new BitSet();
    private final BitSet shardsForTables = new BitSet();
    private final Map<Integer, long[]> ownKeys = new HashMap<>();
    private final Map<Integer, long[]> unevenKeys = new HashMap<>();

    /** A shard's own keys and, in the archive, the keys that lie in other shards' sources. */
    private final Map<Integer, long[]> soughtKeys = new HashMap<>();

    private final ListMultimap<Long, MisplacedKey> misplaced = ArrayListMultimap.create();
    private final long[] allKeys;

    /** One bit for each of {@link #allKeys}, which turns away nearly every other key without a search. */
    private final long[] filter;

    public Wanted(List<Leads> all, Side side) {
        this.side = side;
        for (Leads leads : all) {
            leads.buckets().forEach(bucket -> cells.set(leads.shard() * BUCKETS + bucket));
            shardsWithBuckets.set(leads.shard(), !leads.buckets().isEmpty());
            shardsForTables.set(leads.shard(), leads.forTables());
            if (!leads.forTables()) {
                ownKeys.put(leads.shard(), ascending(Longs.toArray(leads.keys())));
                unevenKeys.put(leads.shard(), ascending(Longs.toArray(leads.uneven())));
                leads.misplaced().forEach(key -> misplaced.put(key.key(), key));
            }
        }
        soughtKeys.putAll(ownKeys);
        if (side == Side.ARCHIVE) {
            ListMultimap<Integer, Long> strays = ArrayListMultimap.create();
            misplaced.values().forEach(key -> strays.put(key.ruleShard(), key.key()));
            strays.asMap()
                    .forEach((shard, keys) -> soughtKeys.put(
                            shard,
                            ascending(Longs.concat(soughtKeys.getOrDefault(shard, NO_KEYS), Longs.toArray(keys)))));
        }
        soughtKeys.values().removeIf(keys -> keys.length == 0);
        allKeys = ascending(Longs.concat(soughtKeys.values().toArray(long[][]::new)));
        filter = new long[Integer.highestOneBit(allKeys.length + 1) * 2];
        for (long key : allKeys) {
            filter[filterWord(key)] |= filterBit(key);
        }
    }

    /** Every row of these cells. */
    public static Wanted ofCells(BitSet cells, Side side) {
        Wanted wanted = new Wanted(List.of(), side);
        wanted.cells.or(cells);
        cells.stream().forEach(cell -> wanted.shardsWithBuckets.set(cell / BUCKETS));
        return wanted;
    }

    @Override
    public boolean wants(int cell, long keyFingerprint) {
        long key = DifferenceTable.shortFingerprint(keyFingerprint);
        return cells.get(cell) || (mayName(key) && Arrays.binarySearch(keysOf(cell / BUCKETS), key) >= 0);
    }

    /** A misplaced row of another shard is held against this copy's content. */
    @Override
    public boolean wantsContent(int cell, long keyFingerprint) {
        long key = DifferenceTable.shortFingerprint(keyFingerprint);
        return !mayName(key) || !isUneven(cell / BUCKETS, key) || misplaced.containsKey(key);
    }

    /** Whether a file may have rows in a wanted bucket. */
    public boolean wantsBucketsOf(FileRecord file) {
        return file.shards().stream().anyMatch(shardsWithBuckets::get)
                && file.cells().mayTouch(cells);
    }

    public Side side() {
        return side;
    }

    /** Whether a search needs only a small part of each large run of a source's index. */
    public boolean hasFewKeys() {
        return allKeys.length <= FEW_KEYS;
    }

    public boolean hasBuckets() {
        return !shardsWithBuckets.isEmpty();
    }

    public boolean hasKeys() {
        return allKeys.length > 0;
    }

    Set<Integer> shardsWithKeys() {
        return soughtKeys.keySet();
    }

    /** The ascending keys to look for among a shard's rows, or among {@link KeyIndex#MIXED} rows. */
    long[] keysOf(int shard) {
        return shard == KeyIndex.MIXED ? allKeys : soughtKeys.getOrDefault(shard, NO_KEYS);
    }

    int countNamed(long[] fingerprints, int size) {
        int named = 0;
        for (int row = 0; row < size; row++) {
            long key = DifferenceTable.shortFingerprint(fingerprints[row]);
            if (mayName(key) && Arrays.binarySearch(allKeys, key) >= 0) {
                named++;
            }
        }
        return named;
    }

    boolean wantsBucket(int cell) {
        return cells.get(cell);
    }

    boolean wantsTableOf(int shard) {
        return shardsForTables.get(shard);
    }

    /** Whether the join of this shard or of another may want the row. */
    boolean joins(int cell, long key) {
        return (cells.get(cell) && !wantsTableOf(cell / BUCKETS)) || mayName(key);
    }

    boolean names(int shard, long key) {
        return Arrays.binarySearch(ownKeys.getOrDefault(shard, NO_KEYS), key) >= 0;
    }

    boolean isUneven(int shard, long key) {
        return Arrays.binarySearch(unevenKeys.getOrDefault(shard, NO_KEYS), key) >= 0;
    }

    /** The misplaced source rows that have this key. */
    List<MisplacedKey> misplaced(long key) {
        return mayName(key) && misplaced.containsKey(key) ? misplaced.get(key) : List.of();
    }

    private boolean mayName(long key) {
        return (filter[filterWord(key)] & filterBit(key)) != 0;
    }

    /** The lowest bits are passed over: they choose the stratum, so a sample of keys shares them. */
    private int filterWord(long key) {
        return (int) (key >>> 24) & (filter.length - 1);
    }

    private static long filterBit(long key) {
        return 1L << (key >>> 18 & 63);
    }

    private static long[] ascending(long[] keys) {
        return Arrays.stream(keys).sorted().distinct().toArray();
    }
}
