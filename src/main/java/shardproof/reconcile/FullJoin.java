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
import shardproof.workstore.Block;
import shardproof.workstore.Scratch;

/** Joins one slice of some {@link BucketRecords}, and hands over every offending key. A {@link KeyTable} judges each, as in a {@link Join}. */
public final class FullJoin {
    private static final ByteBuffer NO_COLUMNS = ByteBuffer.allocate(0);
    private static final Join.Place NO_FILE = new Join.Place(0, 0);

    /** The table of so many bytes of records fits a core's cache. */
    private static final long STEP_BYTES = 512 << 10;

    private final int shard;
    private final BitSet listed;
    private final Sink sink;
    private final Map<Integer, Digest> strayRows = new TreeMap<>();
    private long ownRows;
    private long ownHashes;
    private final KeyTable own = new KeyTable(0);

    /** The source rows from other shards' folders, each under its key followed by the number of that shard. */
    private final KeyTable strays = new KeyTable(0);

    /** What a key's kind does not say about its repair. */
    public enum Reliance {
        NONE,
        /** The key is extra, although it may be listed as duplicate or misplaced. */
        NO_SOURCE_ROW,
        /** A misplaced source row, of which the archive has an equal copy. */
        ARCHIVED,
        /** A misplaced source row without one, or an archive row that only a misplaced source row accounts for. */
        ONLY_COPY
    }

    /** Takes each offending key once, packed, with the shard for which it counts. */
    public interface Sink {
        void accept(int shard, Offender.Kind kind, Reliance reliance, byte[] key) throws IOException;
    }

    /** @param listed the shard's own cells. The archive's rows in any other are only looked at as copies. */
    public FullJoin(int shard, BitSet listed, Sink sink) {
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
                part.read(scratch, runs, shard, input -> block -> add(block, part, inputs.get(input)));
                collect();
                continue;
            }
            ListMultimap<Integer, Block> blocks = ArrayListMultimap.create();
            part.read(scratch, runs, shard, input -> blocks.get(input)::add);
            for (Slice step : part.split(shardBytes, 2 * stepBytes)) {
                for (int input = 0; input < runs.size(); input++) {
                    for (Block block : step.among(blocks.get(input), shard)) {
                        add(block, step, inputs.get(input));
                    }
                }
                collect();
            }
        }
        Map<Integer, Digest> rows = new TreeMap<>(strayRows);
        rows.put(shard, new Digest(ownRows, 0, ownHashes));
        return rows;
    }

    private void add(Block block, Slice part, Join.Input input) {
        boolean source = input.side() == Side.SOURCE;
        for (var record = new BucketRecords.Cursor(block.content(), shard); record.next(); ) {
            if (!record.isIn(part)) {
                continue;
            }
            if (record.shard != shard) {
                addStray(record);
            } else if (listed.get(record.cell())) {
                int key = own.find(record.fingerprint(), record.bytes, record.keyOffset, record.keyLength);
                own.add(
                        key,
                        source,
                        record.isMisplaced() ? JoinRecords.MISPLACED : 0,
                        rowOf(record),
                        NO_COLUMNS,
                        NO_FILE);
                ownRows++;
                ownHashes += record.hash;
            }
            if (!source && strays.size() > 0) {
                addCopy(record);
            }
        }
    }

    private void addStray(BucketRecords.Cursor record) {
        byte[] name = ByteBuffer.allocate(record.keyLength + Integer.BYTES)
                .put(record.bytes, record.keyOffset, record.keyLength)
                .putInt(record.shard)
                .array();
        int flags = JoinRecords.MISPLACED | JoinRecords.COPY_SOUGHT;
        strays.add(
                strays.find(record.fingerprint(), name, 0, name.length),
                true,
                flags,
                rowOf(record),
                NO_COLUMNS,
                NO_FILE);
        strayRows.merge(record.shard, rowOf(record), Digest::plus);
    }

    private void addCopy(BucketRecords.Cursor record) {
        for (int stray : strays.startingWith(record.fingerprint(), record.bytes, record.keyOffset, record.keyLength)) {
            strays.add(stray, false, JoinRecords.COPY, rowOf(record), NO_COLUMNS, NO_FILE);
        }
    }

    private static Digest rowOf(BucketRecords.Cursor record) {
        return new Digest(1, 0, record.hash);
    }

    private Reliance relianceOn(int key, byte[] bytes) {
        if (own.hasSourceRow(key)) {
            return Reliance.NONE;
        }
        return strays.startingWith(own.fingerprint(key), bytes, 0, bytes.length).isEmpty()
                ? Reliance.NO_SOURCE_ROW
                : Reliance.ONLY_COPY;
    }

    private void collect() throws IOException {
        for (int key = 0; key < own.size(); key++) {
            Offender.Kind kind = own.kind(key);
            if (kind != null) {
                byte[] bytes = own.bytes(key);
                sink.accept(shard, kind, relianceOn(key, bytes), bytes);
            }
        }
        for (int key = 0; key < strays.size(); key++) {
            byte[] name = strays.bytes(key);
            int length = name.length - Integer.BYTES;
            sink.accept(
                    ByteBuffer.wrap(name).getInt(length),
                    Offender.Kind.MISPLACED,
                    strays.copy(key) == Offender.Copy.EQUAL ? Reliance.ARCHIVED : Reliance.ONLY_COPY,
                    Arrays.copyOf(name, length));
        }
        own.clear();
        strays.clear();
    }
}
