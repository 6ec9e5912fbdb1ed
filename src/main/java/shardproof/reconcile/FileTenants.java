package shardproof.reconcile;

import java.nio.ByteBuffer;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import shardproof.scan.RowBatch;

/**
 * Splits each file's rows by tenant while it is scanned. That is nearly free if a tenant's rows lie together, as they do in a
 * partitioned or sorted archive. Otherwise it would slow the scan, and gives up for the rest of the chunk.
 */
final class FileTenants {
    /** A chunk may have so many pairs of a file and a tenant. */
    private static final int MOST_PAIRS = 1 << 14;

    /** Beyond its first runs of one tenant's rows, a chunk may have one for so many rows. */
    private static final int RUN_ROWS = 128;

    private final int keyColumn;
    private final SortedMap<Integer, Tally> byShard = new TreeMap<>();
    private long roomRows = (long) MOST_PAIRS * RUN_ROWS;
    private int pairs;
    private boolean givenUp;

    /** {@code keyColumn} is the shard column's place in the key. */
    FileTenants(int keyColumn) {
        this.keyColumn = keyColumn;
    }

    void add(RowBatch batch) {
        roomRows += batch.size();
        for (int first = 0, end; first < batch.size() && !givenUp; first = end) {
            end = batch.endOfRun(keyColumn, first);
            Tally tally = byShard.computeIfAbsent(batch.ruleShard(first), _ -> new Tally());
            pairs -= tally.tenants();
            tally.add(Tally.tenantIn(batch.key(first), keyColumn), Tally.digestOf(batch, first, end));
            pairs += tally.tenants();
            roomRows -= RUN_ROWS;
            givenUp = roomRows < 0 || pairs > MOST_PAIRS;
        }
    }

    /** For each of the file's shards, its number and its {@link Tally#bytes}. Nothing once it has given up. */
    ByteBuffer endFile() {
        Packer out = new Packer();
        if (!givenUp) {
            byShard.forEach((shard, tally) -> out.count(shard).sized(ByteBuffer.wrap(tally.bytes())));
        }
        byShard.clear();
        return out.content();
    }

    static void forEach(ByteBuffer stored, ObjIntConsumer<ByteBuffer> action) {
        for (ByteBuffer in = stored.duplicate(); in.hasRemaining(); ) {
            int shard = Packer.readInt(in);
            action.accept(Packer.readSized(in), shard);
        }
    }
}
