package shardproof.reconcile;

import static shardproof.scan.RowBatch.BUCKETS;

import java.util.BitSet;
import shardproof.scan.RowBatch;

/**
 * Writes every row of some buckets for the {@link FullJoin}. A record goes to the shard that the rule gives its row, so
 * that a misplaced source row meets its copy in the archive. Its payload is the row's cell, negative if the row is
 * misplaced, its hash, and the length and bytes of its key.
 */
public record BucketRecords(RunWriter writer, BitSet strayCells) {
    private static final int FIXED_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

    /** {@link #strayCells} gets the archive's cells in which the copies of misplaced source rows would lie. */
    public BucketRecords(RunWriter writer) {
        this(writer, new BitSet());
    }

    public void add(RowBatch batch) {
        int[] cells = batch.cells();
        long[] hashes = batch.hashes();
        for (int row = 0; row < batch.size(); row++) {
            int shard = batch.ruleShard(row);
            if (shard != cells[row] / BUCKETS) {
                strayCells.set(shard * BUCKETS + cells[row] % BUCKETS);
            }
            byte[] key = batch.key(row);
            writer.append(shard, batch.keyFingerprints()[row], FIXED_BYTES + key.length)
                    .putInt(batch.misplaced(row) ? ~cells[row] : cells[row])
                    .putLong(hashes[2 * row + 1])
                    .putLong(hashes[2 * row])
                    .putInt(key.length)
                    .put(key);
        }
    }
}
