package shardproof.task;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import shardproof.input.database.ConnectionLease;
import shardproof.input.database.ReadLimits;
import shardproof.job.Job;
import shardproof.job.SourceDatabase;

/**
 * What a task asks of a database server: one connection, and some rows.
 *
 * @param rows how many it is expected to fetch, at most
 */
public record ServerLoad(SourceDatabase database, long rows) {

    /** A slice's chunk counts so many bytes for each row, so that tasks of slices are about as large as those of files. */
    public static final long BYTES_PER_ROW = 256;

    /** That of the task's {@link ConnectionLease}. */
    public Duration leaseTerm() {
        return rows == 0 ? ConnectionLease.TERM : ConnectionLease.SLICE_TERM;
    }

    /** Null if the task reads no database. {@code owner} is the shard whose source it works on, if any. */
    public static @Nullable ServerLoad of(Job job, int owner, Task<?> any) {
        if (any instanceof DatabaseTask.OnServer<?> task) {
            return new ServerLoad(
                    task.database(), task instanceof DatabaseTask.ReadSlice read ? read.expectedRows() : 0);
        }
        if (owner < 0 || owner >= job.shardCount() || !job.sources().get(owner).readsDatabase()) {
            return null;
        }
        SourceDatabase database = requireNonNull(job.sources().get(owner).database());
        long sliceRows = Math.min(requireNonNullElse(database.rowsPerSecond(), 0L), ReadLimits.MAX_SLICE_ROWS);
        return switch (any) {
            case ScanTask.Scan task -> new ServerLoad(database, task.chunk().bytes() / BYTES_PER_ROW);
            case CompareTask.Extract task -> new ServerLoad(database, task.bytes() / BYTES_PER_ROW);
            case CompareTask.ListLater task -> new ServerLoad(database, task.rows());
            case OffenderTask.ReadBuckets task -> new ServerLoad(database, task.bytes() / BYTES_PER_ROW);
            case ErasureTask.SumSelected task ->
                new ServerLoad(database, task.scans().size() * sliceRows);
            case ProofTask.SumScanned task ->
                new ServerLoad(database, task.scans().size() * sliceRows);
            case CompareTask.CountCollisions task ->
                new ServerLoad(database, 2 * sliceRows * task.repeated().size());
            default -> null;
        };
    }
}
