package shardproof.reconcile;

import static shardproof.scan.RowBatch.BUCKETS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import shardproof.scan.RowBatch;
import shardproof.work.Ref;
import shardproof.work.Scratch;

/**
 * Proves that a shard's source keys are unique. Equal keys have equal fingerprints and buckets, so no repeat escapes.
 * A repeated fingerprint only makes its bucket a suspect, which the join settles on the real keys.
 */
public final class Uniqueness {
    /** What one slice may take from each run; less would only add requests. */
    private static final int SLICE_ROWS_PER_RUN = 4096;

    private static final int LEAST_SLICE_ROWS = 1 << 14;
    private static final int TABLE_BYTES_PER_ROW = 32;
    private static final int BUCKET_SHIFT = Long.SIZE - Integer.numberOfTrailingZeros(BUCKETS);

    private final BitSet suspects = new BitSet();
    private long rows;
    private long[] table = new long[0];
    private int held;

    /**
     * What a slice of a shard holds.
     *
     * @param rows the fingerprints seen, by which the caller checks that slices and runs left none out
     */
    public record Finding(long rows, List<Integer> suspectBuckets) {}

    private Uniqueness() {}

    public static void record(RowBatch batch, RunWriter writer) {
        int[] cells = batch.cells();
        long[] fingerprints = batch.keyFingerprints();
        for (int row = 0; row < batch.size(); row++) {
            writer.append(cells[row], fingerprints[row], 0);
        }
    }

    /** Looks for repeats in one slice of a shard that has {@code shardRows} rows. */
    public static Finding check(
            Scratch scratch, List<Ref> runs, int shard, long shardRows, Slice slice, long budgetBytes)
            throws IOException {
        List<Scratch.Index> indexes = scratch.open(runs);
        // A small table stays in the processor's cache, and a large one saves requests.
        long wanted = Math.max(
                LEAST_SLICE_ROWS,
                (long) runs.size() * SLICE_ROWS_PER_RUN * scratch.readAhead().requests());
        Uniqueness check = new Uniqueness();
        for (Slice part : slice.split(shardRows, Math.min(wanted, budgetBytes / TABLE_BYTES_PER_ROW))) {
            long expected = Math.min(part.share(shardRows), budgetBytes / TABLE_BYTES_PER_ROW);
            check.clear(4 * Integer.highestOneBit((int) expected + 1));
            part.read(scratch, indexes, shard, run -> block -> check.add(block.content(), part));
        }
        return new Finding(check.rows, check.suspects.stream().boxed().toList());
    }

    public static boolean tooScattered(Scratch scratch, List<Ref> runs, long shardRows, Slice slice, long budgetBytes) {
        return slice.tooScattered(scratch, runs, shardRows * TABLE_BYTES_PER_ROW, budgetBytes);
    }

    /** Copies one slice of many runs into a few, with two requests for each and no index kept. */
    public static void gather(Scratch scratch, List<Ref> runs, int shard, Slice slice, RunWriter into)
            throws IOException {
        // Runs are about as large as the writer's own, and this is a slice of each.
        long expectedBytes = slice.share(into.limitBytes());
        scratch.readAhead()
                .forEach(
                        runs,
                        run -> run.indexBytes() + expectedBytes,
                        run -> slice.read(scratch.open(run), shard),
                        (run, blocks) -> blocks.forEach(block -> copy(block.content(), shard, slice, into)));
    }

    private static void copy(ByteBuffer records, int shard, Slice slice, RunWriter into) {
        for (int at = records.position(); at < records.limit(); at += RunWriter.HEADER_BYTES) {
            long fingerprint = records.getLong(at);
            if (slice.holds(fingerprint)) {
                into.append(shard * BUCKETS + records.getShort(at + Long.BYTES), fingerprint, 0);
            }
        }
    }

    private void clear(int slots) {
        if (table.length == slots) {
            Arrays.fill(table, 0);
        } else {
            table = new long[slots];
        }
        held = 0;
    }

    private void add(ByteBuffer records, Slice slice) {
        for (int at = records.position(); at < records.limit(); at += RunWriter.HEADER_BYTES) {
            long fingerprint = records.getLong(at);
            if (slice.holds(fingerprint)) {
                rows++;
                int bucket = records.getShort(at + Long.BYTES);
                // In a large shard a slice fixes the top bits, which leaves them free to tell buckets apart.
                long value = fingerprint ^ ((long) bucket << BUCKET_SHIFT);
                if (!insert(value == 0 ? 1 : value)) {
                    suspects.set(bucket);
                }
            }
        }
    }

    private boolean insert(long value) {
        int mask = table.length - 1;
        int slot = (int) value & mask;
        while (table[slot] != 0) {
            if (table[slot] == value) {
                return false;
            }
            slot = (slot + 1) & mask;
        }
        table[slot] = value;
        if (++held > table.length / 4 * 3) {
            grow();
        }
        return true;
    }

    private void grow() {
        long[] old = table;
        table = new long[2 * old.length];
        held = 0;
        for (long value : old) {
            if (value != 0) {
                insert(value);
            }
        }
    }
}
