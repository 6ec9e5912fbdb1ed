package shardproof.control;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.job.FileRole;
import shardproof.task.Assignment;
import shardproof.task.Chunk;
import shardproof.task.Result;
import shardproof.task.Task;

/** A task that the {@link Scheduler} has no result for yet. */
final class OpenTask {
    /** In which tasks are dealt. */
    static final Comparator<OpenTask> ORDER = Comparator.<OpenTask>comparingInt(task -> task.rank)
            .thenComparingInt(task -> task.owner)
            .thenComparingLong(task -> -task.bytes)
            .thenComparingLong(task -> task.number);

    /** A task lost this often runs alone, so that the next losses are its own. */
    private static final int LOSSES_TO_RUN_ALONE = 2;

    final Assignment assignment;
    final CompletableFuture<Result> future = new CompletableFuture<>();
    final Set<KnownWorker> holders = new LinkedHashSet<>();

    /** The tick at which it was last leased or stalled. */
    long since;

    int losses;

    /** The input file that it was last known to read. */
    @Nullable
    String file;

    final Sort sort;

    /** How large it is among its sort. */
    final long effort;

    private final long number;
    private final int rank;
    private final int owner;
    private final long bytes;

    /** Tasks whose times can be compared. The two sides differ in their files, and in how much a second read skips. */
    record Sort(Class<?> kind, boolean archive) {}

    OpenTask(Assignment assignment, long number) {
        this.assignment = assignment;
        this.number = number;
        // Sources come before the archive, so that their keys are checked while the archive is scanned.
        rank = switch (assignment.task()) {
            case Task.Scan scan -> scan.chunk().owner() == FileRole.ARCHIVE ? 4 : 3;
            case Task.Kept<?> _ -> 2;
            case Task.ListFiles _ -> 0;
            default -> 1;
        };
        // Shards end one after another, so that their large uniqueness tasks do not all go out at once.
        owner = assignment.task() instanceof Task.Scan scan ? scan.chunk().owner() : 0;
        bytes = assignment.task() instanceof Task.Scan scan ? scan.chunk().bytes() : 0;
        Chunk read = switch (assignment.task()) {
            case Task.Scan scan -> scan.chunk();
            case Task.Extract extract -> extract.chunk();
            default -> null;
        };
        sort = new Sort(assignment.task().getClass(), read != null && read.owner() == FileRole.ARCHIVE);
        int parts = assignment.task() instanceof Task.Extract extract ? extract.parts() : 1;
        effort = read == null ? 1 : Math.ceilDiv(Meter.effort(read.span().files(), read.bytes()), parts);
    }

    String id() {
        return assignment.id();
    }

    boolean lists() {
        return assignment.task() instanceof Task.ListFiles;
    }

    boolean runsAlone() {
        return losses >= LOSSES_TO_RUN_ALONE;
    }
}
