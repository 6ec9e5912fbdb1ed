package shardproof.reconcile;

import static shardproof.scan.RowBatch.BUCKETS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import shardproof.workstore.Scratch;

/** Joins one slice of some {@link BucketRecords}, and hands over every offending key. A {@link KeyTable} judges each, as in a {@link Join}. */
public final class FullJoin {
    private static final ByteBuffer NO_COLUMNS = ByteBuffer.allocate(0);
    private static final Join.Place NO_FILE = new Join.Place(0, 0);

    private final int shard;
    private final BitSet listed;
    private final Sink sink;
    private final Map<Integer, Digest> strayRows = new TreeMap<>();
    private Digest ownRows = Digest.EMPTY;
    private KeyTable own = new KeyTable(0);

    /** The source rows from other shards' folders, each under its key followed by the number of that shard. */
    private KeyTable strays = new KeyTable(0);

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

    /** Takes each offending key once, with the shard for which it counts. */
    public interface Sink {
        void accept(int shard, Offender.Kind kind, Reliance reliance, byte[] key) throws IOException;
    }

    /** @param listed the shard's own cells. The archive's rows in any other are only looked at as copies. */
    public FullJoin(int shard, BitSet listed, Sink sink) {
        this.shard = shard;
        this.listed = listed;
        this.sink = sink;
    }

    /** The source's inputs must come first. Returns the digest of both sides' joined rows, by the shard for which they count. */
    public Map<Integer, Digest> run(
            Scratch scratch, List<Join.Input> inputs, long shardBytes, Slice slice, long budgetBytes)
            throws IOException {
        List<Scratch.Index> runs = Join.open(scratch, inputs);
        for (Slice part : slice.split(shardBytes, budgetBytes / Join.TABLE_OVERHEAD)) {
            own = new KeyTable(0);
            strays = new KeyTable(0);
            part.read(
                    scratch,
                    runs,
                    shard,
                    input -> block ->
                            add(block.content(), part, inputs.get(input).side() == Side.SOURCE));
            collect();
        }
        Map<Integer, Digest> rows = new TreeMap<>(strayRows);
        rows.put(shard, ownRows);
        return rows;
    }

    private void add(ByteBuffer records, Slice part, boolean source) {
        byte[] bytes = records.array();
        while (records.hasRemaining()) {
            long fingerprint = records.getLong();
            int signedCell = records.getInt();
            Digest row = new Digest(1, records.getLong(), records.getLong());
            int length = records.getInt();
            int at = records.arrayOffset() + records.position();
            records.position(records.position() + length);
            int cell = signedCell < 0 ? ~signedCell : signedCell;
            if (!part.holds(fingerprint)) {
                continue;
            }
            if (cell / BUCKETS != shard) {
                byte[] name = ByteBuffer.allocate(length + Integer.BYTES)
                        .put(bytes, at, length)
                        .putInt(cell / BUCKETS)
                        .array();
                int flags = JoinRecords.MISPLACED | JoinRecords.COPY_SOUGHT;
                strays.add(strays.find(fingerprint, name, 0, name.length), true, flags, row, NO_COLUMNS, NO_FILE);
                strayRows.merge(cell / BUCKETS, row, Digest::plus);
            } else if (listed.get(cell)) {
                int flags = signedCell < 0 ? JoinRecords.MISPLACED : 0;
                own.add(own.find(fingerprint, bytes, at, length), source, flags, row, NO_COLUMNS, NO_FILE);
                ownRows = ownRows.plus(row);
            }
            if (!source && strays.size() > 0) {
                for (int stray : strays.startingWith(fingerprint, bytes, at, length)) {
                    strays.add(stray, false, JoinRecords.COPY, row, NO_COLUMNS, NO_FILE);
                }
            }
        }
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
    }
}
