package shardproof.reconcile;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import shardproof.scan.RowBatch;
import shardproof.workstore.Block;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * The keys of a top-up's later rows, each as its {@link RowBatch#keyWords} and its fingerprint. A stored run is sorted by tenant, and
 * begins with the {@link KeyExtent} of each of its blocks. So a reader fetches only the keys that its files could hold.
 */
public final class LaterKeys implements AutoCloseable {
    private static final int BLOCK_KEYS = 1024;
    private static final int DIRECTORY = -1;

    /** A small run comes whole with the first request. */
    private static final int AHEAD_BYTES = 64 << 10;

    /** To join a file costs about as much as to go through so many keys for it, and so many more for each of its rows. */
    private static final long KEYS_PER_FILE = 4L * BLOCK_KEYS;

    private static final long KEYS_PER_ROW = 8;

    /** To go through so many keys takes about ten seconds. */
    private static final long MOST_EXCESS_KEYS = 1 << 26;

    private final Scratch scratch;
    private final Map<Integer, List<Ref>> runsByShard;
    private final long budgetBytes;
    private final Map<Integer, List<Piece>> piecesByShard = new HashMap<>();
    private final Map<Piece, long[]> held = new HashMap<>();
    private final Map<Integer, Long> excessByShard = new HashMap<>();
    private long heldBytes;

    /** One block, whose keys each have so many {@code words} before their fingerprint. */
    private record Piece(Scratch.Index run, int id, int words, long checksum, KeyExtent extent) {}

    /** Gathers one shard's keys. */
    public static final class Writer {
        private static final int ARRAY_BYTES = 32;

        private final Scratch scratch;
        private final long budgetBytes;
        private final Comparator<long[]> order;
        private final List<long[]> keys = new ArrayList<>();
        private final List<Ref> runs = new ArrayList<>();

        /** Made from a second look at each row. */
        private long checksum;

        private long keySum;

        /** {@code tenantColumn} is the shard column's place in the key. */
        public Writer(Scratch scratch, int tenantColumn, long budgetBytes) {
            this.scratch = scratch;
            this.budgetBytes = budgetBytes;
            order = Comparator.<long[]>comparingLong(key -> key[2 * tenantColumn])
                    .thenComparingLong(key -> key[2 * tenantColumn + 1])
                    .thenComparing(Arrays::compare);
        }

        /** Throws {@link UncheckedIOException}, as {@link #finish} does. */
        public void add(RowBatch batch) {
            for (int row = 0; row < batch.size(); row++) {
                long[] key = keyOf(batch, row);
                keys.add(key);
                keySum += key[key.length - 1] + batch.factorsChecksum();
                checksum += checksumOf(keyOf(batch, row), key.length - 1);
                // A key is copied twice while its run is stored.
                if (keys.size() * (ARRAY_BYTES + 3L * Long.BYTES * key.length) > budgetBytes) {
                    store();
                }
            }
            batch.confirmKeys();
        }

        /** As {@link FileRecord#keySum}, of all keys so far. */
        public long keySum() {
            return keySum;
        }

        public List<Ref> finish() {
            if (!keys.isEmpty()) {
                store();
            }
            return List.copyOf(runs);
        }

        private void store() {
            keys.sort(order);
            int words = keys.getFirst().length - 1;
            Packer directory = new Packer().count(words);
            List<Block> blocks = new ArrayList<>();
            for (List<long[]> part : Lists.partition(keys, BLOCK_KEYS)) {
                long[] flat = part.stream().flatMapToLong(Arrays::stream).toArray();
                KeyExtent extent = KeyExtent.around(flat, words);
                long sum = checksumOf(flat, words);
                checkState(part.stream().allMatch(key -> extent.holds(key, 0)), "a later key lies outside its extent");
                checksum -= sum;
                extent.write(directory.word(sum));
                blocks.add(new Block(
                        blocks.size(), new Packer().words(flat, flat.length).content()));
            }
            checkState(checksum == 0, "the later keys have changed in memory");
            blocks.addFirst(new Block(DIRECTORY, directory.content()));
            keys.clear();
            try {
                runs.add(scratch.put(blocks));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private static long[] keyOf(RowBatch batch, int row) {
            long[] words = batch.keyWords(row);
            long[] key = Arrays.copyOf(words, words.length + 1);
            key[words.length] = batch.keyFingerprints()[row];
            return key;
        }
    }

    /** It holds about {@code budgetBytes} of blocks at most, and answers with no more than that. */
    public LaterKeys(Scratch scratch, Map<Integer, List<Ref>> runsByShard, long budgetBytes) {
        this.scratch = scratch;
        this.runsByShard = runsByShard;
        this.budgetBytes = budgetBytes;
    }

    /** Reads the directories of the shards that these files have rows of, side by side. */
    public void openFor(Collection<FileRecord> files) throws IOException {
        scratch.readAhead()
                .forEach(
                        files.stream()
                                .flatMap(file -> file.shards().stream())
                                .distinct()
                                .filter(shard -> runsByShard.containsKey(shard) && !piecesByShard.containsKey(shard))
                                .toList(),
                        _ -> AHEAD_BYTES,
                        this::piecesOf,
                        piecesByShard::put);
    }

    /**
     * Forgets the keys of the shards that a join would decide sooner, and returns those. Random keys lie in the extent of every
     * file, so a search for them costs their number times that of the opened {@code files}.
     */
    public Set<Integer> giveUpCostly(List<FileRecord> files) {
        for (FileRecord file : files) {
            KeyExtent extent = KeyExtent.of(file);
            file.digests().orElse(Map.of()).forEach((shard, rows) -> {
                long blocks = piecesByShard.getOrDefault(shard, List.of()).stream()
                        .filter(piece -> extent.overlaps(piece.extent()))
                        .count();
                excessByShard.merge(
                        shard, blocks * BLOCK_KEYS - KEYS_PER_FILE - KEYS_PER_ROW * rows.count(), Long::sum);
            });
        }
        Set<Integer> costly = Set.copyOf(Maps.filterValues(excessByShard, keys -> keys > MOST_EXCESS_KEYS)
                .keySet());
        costly.forEach(shard -> piecesByShard.put(shard, List.of()));
        return costly;
    }

    /** The ascending fingerprints of the keys that lie in an opened file's extent. Empty if they are too many to hold. */
    public Optional<long[]> within(FileRecord file) throws IOException {
        KeyExtent extent = KeyExtent.of(file);
        LongStream.Builder found = LongStream.builder();
        long room = budgetBytes / (2 * Long.BYTES);
        for (int shard : file.shards()) {
            checkState(piecesByShard.containsKey(shard) == runsByShard.containsKey(shard), "a shard was not opened");
            for (Piece piece : piecesByShard.getOrDefault(shard, List.of())) {
                if (!extent.overlaps(piece.extent())) {
                    continue;
                }
                long[] keys = keysOf(piece);
                for (int key = 0; key < keys.length; key += piece.words() + 1) {
                    if (extent.holds(keys, key)) {
                        found.add(keys[key + piece.words()]);
                        room--;
                    }
                }
                if (room < 0) {
                    return Optional.empty();
                }
            }
        }
        return Optional.of(found.build().sorted().toArray());
    }

    /** Fails if anything that an answer came from has changed in memory. */
    @Override
    public void close() {
        forgetBlocks();
        checkState(
                piecesByShard.values().stream()
                        .flatMap(List::stream)
                        .allMatch(piece -> piece.extent().isIntact()),
                "an extent of later keys has changed in memory");
    }

    private List<Piece> piecesOf(int shard) throws IOException {
        List<Piece> pieces = new ArrayList<>();
        for (Ref ref : runsByShard.getOrDefault(shard, List.of())) {
            Scratch.Index run = scratch.open(ref, AHEAD_BYTES);
            ByteBuffer directory = run.read(DIRECTORY);
            int words = Packer.readInt(directory);
            for (int id = 0; directory.hasRemaining(); id++) {
                pieces.add(new Piece(run, id, words, directory.getLong(), KeyExtent.read(directory)));
            }
        }
        return pieces;
    }

    private long[] keysOf(Piece piece) throws IOException {
        long[] keys = held.get(piece);
        if (keys == null) {
            if (heldBytes > budgetBytes) {
                forgetBlocks();
            }
            ByteBuffer block = piece.run().read(piece.id());
            heldBytes += block.remaining();
            keys = Packer.readWords(block, block.remaining() / Long.BYTES);
            held.put(piece, keys);
        }
        return keys;
    }

    private void forgetBlocks() {
        held.forEach((piece, keys) ->
                checkState(checksumOf(keys, piece.words()) == piece.checksum(), "later keys have changed in memory"));
        held.clear();
        heldBytes = 0;
    }

    /** It does not depend on the keys' order. */
    private static long checksumOf(long[] keys, int words) {
        long sum = 0;
        for (int key = 0; key < keys.length; key += words + 1) {
            sum += KeyExtent.checksum(keys, key, key + words + 1);
        }
        return sum;
    }
}
