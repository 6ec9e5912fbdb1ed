package shardproof.control.schedule;

import java.util.Comparator;
import shardproof.job.FileRole;
import shardproof.reconcile.Side;
import shardproof.task.Chunk;
import shardproof.task.CompareTask;
import shardproof.task.CustodyTask;
import shardproof.task.ListingTask;
import shardproof.task.ManifestTask;
import shardproof.task.OffenderTask;
import shardproof.task.ProbeTask;
import shardproof.task.ScanTask;
import shardproof.task.Task;

/**
 * What scheduling needs to know of a task.
 *
 * @param rank a job's tasks of a lower rank are assigned first
 * @param effort how large the task is among its kind
 * @param ofGate whether it is a step of the gate that reads no rows, and so mostly waits for a store
 */
record TaskTraits(int rank, int owner, long weight, Kind kind, long effort, boolean ofGate) {
    private static final long LEAST_GROUPED_BYTES = 1L << 30;

    static final Comparator<TaskTraits> ORDER = Comparator.comparingInt(TaskTraits::rank)
            .thenComparingInt(TaskTraits::owner)
            .thenComparingLong(traits -> -traits.weight);

    /** Tasks whose times can be compared. The two sides differ in their files, and in how much a second read skips. */
    record Kind(Class<?> type, Side side) {}

    static TaskTraits of(Task<?> task) {
        if (task instanceof Task.Batch batch) {
            TaskTraits each = of(batch.tasks().getFirst());
            return new TaskTraits(
                    each.rank, each.owner, each.weight, each.kind, batch.tasks().size(), each.ofGate);
        }
        // Sources come before the archive, so that their keys are checked while the archive is scanned.
        int rank = switch (task) {
            case ScanTask.Scan scan -> scan.chunk().owner() == FileRole.ARCHIVE ? 4 : 3;
            case Task.Kept<?> _, OffenderTask<?> _ -> 2;
            case ListingTask.ListFiles _, ListingTask.Locate _, ListingTask.ResolveTable _, ListingTask.PlanTable _ ->
                0;
            default -> 1;
        };
        // Shards end one after another, so that their large uniqueness tasks do not all go out at once.
        int owner = task instanceof ScanTask.Scan scan ? scan.chunk().owner() : 0;
        long bytes = task instanceof ScanTask.Scan scan ? scan.chunk().bytes() : 0;
        long weight = switch (task) {
            case ScanTask.Scan scan -> weight(scan.chunk());
            // It is asked for after the archive's many short ones, and mostly waits for one file after another.
            case CompareTask.Extract extract when extract.located() != null -> extract.bytes();
            default -> 0;
        };
        Side side = switch (task) {
            case CompareTask.Extract extract -> extract.side();
            case ManifestTask.Inspect inspect when inspect.findsExport() -> Side.ARCHIVE;
            default -> Side.of(owner);
        };
        long effort = switch (task) {
            case ScanTask.Scan scan -> Effort.of(scan.chunk().span().files(), bytes);
            case OffenderTask.ReadBuckets read -> Effort.of(1, read.bytes());
            case CompareTask.Extract extract -> Effort.of(1, extract.bytes());
            case CompareTask.CheckUnique check -> Effort.ofCheck(check.subject().rows());
            case ProbeTask.Expiry expiry -> Math.max(1, expiry.shards().size());
            default -> 1;
        };
        boolean ofGate = rank == 0
                || task instanceof ProbeTask<?>
                || task instanceof CustodyTask<?>
                || task instanceof ManifestTask<?>;
        return new TaskTraits(rank, owner, weight, new Kind(task.getClass(), side), effort, ofGate);
    }

    /** Large chunks go first. An archive's that are about equally large go group by group, so that groups can be merged early. */
    private static long weight(Chunk chunk) {
        return chunk.owner() != FileRole.ARCHIVE || chunk.bytes() < LEAST_GROUPED_BYTES
                ? chunk.bytes()
                : Long.highestOneBit(chunk.bytes()) + (Integer.reverse(chunk.groupHash()) >>> 2);
    }

    boolean lists() {
        return rank == 0;
    }
}
