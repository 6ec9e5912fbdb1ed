package shardproof.reconcile;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import shardproof.workstore.Block;
import shardproof.workstore.Scratch;

/** Joins one slice of some {@link BucketRecords}, and hands over every offending key. A {@link KeyTable} judges each, as in a {@link Join}. */
public final class FullJoin {
    private static final ByteBuffer NO_COLUMNS = ByteBuffer.allocate(0);

    /** The table of so many bytes of records fits a core's cache. */
    private static final long STEP_BYTES = 512 << 10;

    private final int shard;
    private final BitSet listed;
    private final Sink sink;
    private final Map<Integer, Digest> strayRows = new TreeMap<>();
    private long ownRows;
    private long ownHashes;
    private final KeyTable own;

    /** The source rows from other shards' folders, each under its key followed by the number of that shard. */
    private final KeyTable strays;

    /** What a key's kind does not say about its repair. */
    public enum Reliance {
        NONE,
        /** The key has an extra row, although it may be listed under another kind. */
        NO_SOURCE_ROW,
        /** A misplaced source row, of which the archive has an equal copy. */
        ARCHIVED,
        /** A misplaced source row without one, or an archive row that only a misplaced source row accounts for. */
        ONLY_COPY
    }

    /** Takes each offending key once, packed, with the shard for which it counts. */
    public interface Sink {
        void accept(int shard, Join.Offence offence, Reliance reliance) throws IOException;
    }

    /**
     * @param listed the shard's own cells. The archive's rows in any other are only looked at as copies.
     * @param tables gives two empty ones
     */
    public FullJoin(int shard, BitSet listed, Supplier<KeyTable> tables, Sink sink) {
        own = tables.get();
        strays = tables.get();
        this.shard = shard;
        this.listed = listed;
        this.sink = sink;
    }

    /** The source's inputs must come first. Returns the shortened digest of both sides' joined rows, by the shard for which they count. */
    public Map<Integer, Digest> run(
            Scratch scratch, List<Join.Input> inputs, long shardBytes, Slice slice, long budgetBytes)
            throws IOException {
        List<Scratch.Index> runs = Join.open(scratch, inputs);
        long mostBytes = budgetBytes / (Join.TABLE_OVERHEAD + 1);
        // In smaller steps, each block would be searched several times.
        long stepBytes = Math.max(STEP_BYTES, (long) runs.size() * RunWriter.BLOCK_BYTES);
        for (Slice part : slice.split(shardBytes, mostBytes)) {

            // One key may have billions of rows.
            if (runs.stream().mapToLong(run -> part.bytes(run, shard)).sum() > 2 * mostBytes) {
                part.read(
                        scratch,
                        runs,
                        shard,
                        input -> block ->
                                add(block, part, input, inputs.get(input).side()));
                collect();
                continue;
            }
            ListMultimap<Integer, Block> blocks = ArrayListMultimap.create();
            part.read(scratch, runs, shard, input -> blocks.get(input)::add);
            for (Slice step : part.split(shardBytes, 2 * stepBytes)) {
                for (int input = 0; input < runs.size(); input++) {
                    for (Block block : step.among(blocks.get(input), shard)) {
                        add(block, step, input, inputs.get(input).side());
                    }
                }
                collect();
            }
        }
        Map<Integer, Digest> rows = new TreeMap<>(strayRows);
        rows.put(shard, new Digest(ownRows, 0, ownHashes));
        return rows;
    }

    private void add(Block block, Slice part, int input, Side side) {
        boolean source = side == Side.SOURCE;
        for (var record = new BucketRecords.Cursor(block.content(), shard, own.columnBytes()); record.next(); ) {
            if (!record.isIn(part)) {
                continue;
            }
            var place = new Join.Place(input, record.file);
            if (record.shard != shard) {
                addStray(record, place);
            } else if (listed.get(record.cell())) {
                int key = own.find(record.fingerprint(), record.bytes, record.keyOffset, record.keyLength);
                own.add(
                        key,
                        source,
                        record.isMisplaced() ? JoinRecords.MISPLACED : 0,
                        rowOf(record),
                        record.columns(),
                        place);
                ownRows++;
                ownHashes += record.hash;
            }
            // Where keys repeat, an equal row in the archive may be the copy of another source row.
            if (!source && strays.size() > 0 && !strays.keysRepeat()) {
                addCopy(record, place);
            }
        }
    }

    private void addStray(BucketRecords.Cursor record, Join.Place place) {
        byte[] name = ByteBuffer.allocate(record.keyLength + Integer.BYTES)
                .put(record.bytes, record.keyOffset, record.keyLength)
                .putInt(record.shard)
                .array();
        int flags = JoinRecords.MISPLACED | JoinRecords.COPY_SOUGHT;
        strays.add(
                strays.find(record.fingerprint(), name, 0, name.length), true, flags, rowOf(record), NO_COLUMNS, place);
        strayRows.merge(record.shard, rowOf(record), Digest::plus);
    }

    private void addCopy(BucketRecords.Cursor record, Join.Place place) {
        for (int stray : strays.startingWith(record.fingerprint(), record.bytes, record.keyOffset, record.keyLength)) {
            strays.add(stray, false, JoinRecords.COPY, rowOf(record), NO_COLUMNS, place);
        }
    }

    private static Digest rowOf(BucketRecords.Cursor record) {
        return new Digest(1, 0, record.hash);
    }

    private Reliance relianceOn(int key, byte[] bytes) {
        if (!own.hasExtraRow(key)) {
            return Reliance.NONE;
        }
        return strays.startingWith(own.fingerprint(key), bytes, 0, bytes.length).isEmpty()
                ? Reliance.NO_SOURCE_ROW
                : Reliance.ONLY_COPY;
    }

    private void collect() throws IOException {
        own.settle();
        strays.settle();
        for (int key = 0; key < own.size(); key++) {
            Offender.Kind kind = own.kind(key);
            if (kind != null) {
                Join.Offence offence = own.offence(key, kind);
                sink.accept(shard, offence, relianceOn(key, offence.key()));
            }
        }
        for (int key = 0; key < strays.size(); key++) {
            Join.Offence stray = strays.offence(key, Offender.Kind.MISPLACED);
            byte[] name = stray.key();
            int length = name.length - Integer.BYTES;
            sink.accept(
                    ByteBuffer.wrap(name).getInt(length),
                    stray.withKey(Arrays.copyOf(name, length)),
                    stray.copy() == Offender.Copy.EQUAL ? Reliance.ARCHIVED : Reliance.ONLY_COPY);
        }
        own.clear();
        strays.clear();
    }
}
