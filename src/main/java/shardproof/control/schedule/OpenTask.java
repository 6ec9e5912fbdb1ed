package shardproof.control.schedule;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.task.Assignment;
import shardproof.task.Result;
import shardproof.task.ScanTask;

/** A task that the {@link Scheduler} has no result for yet. */
final class OpenTask {
    /** The order in which one job's tasks are assigned. */
    static final Comparator<OpenTask> ORDER = Comparator.comparing((OpenTask task) -> task.traits, TaskTraits.ORDER)
            .thenComparingLong(task -> task.number);

    /** A listing is refused at once, as for lack of a right, and waits out an outage. */
    private static final int MOST_LISTERS = 8;

    /** Any other task is refused in an outage, and only after all its worker's attempts. */
    private static final int MOST_ASKERS = 2;

    final Assignment assignment;
    final CompletableFuture<Result> future = new CompletableFuture<>();
    final Set<KnownWorker> holders = new LinkedHashSet<>();

    long submittedAt;

    /** For a second look, the last tick at which it waited for a busy worker. */
    long waitedUntil;

    /** The tick at which it was last leased or stalled. */
    long since;

    /** How long its first holder had had it when a second got a copy. */
    long ticksBeforeCopy;

    /** The tick at which it last stalled, or -1. */
    long stalledAt = -1;

    final Losses losses;

    /** The worker that has reported on it since it was last leased. Any other holder may still be running it. */
    @Nullable
    KnownWorker reporter;

    /** How often the work store, or the disk of its worker, has refused it. */
    int refusedWrites;

    final TaskTraits traits;

    /** The one worker that may run it, if it is a question to that worker. */
    final @Nullable KnownWorker addressee;

    final WorkerChoice choice;

    /** The ids of the workers that get it only as a straggler's copy. */
    Set<String> avoided;

    /** By id, why the store has not served each worker that has tried. */
    final Map<String, Refusal> unserved = new LinkedHashMap<>();

    private final long number;

    OpenTask(Assignment assignment, long number, @Nullable KnownWorker addressee, WorkerChoice choice) {
        this.choice = choice;
        avoided = choice.avoided;
        this.addressee = addressee;
        this.assignment = assignment;
        this.number = number;
        losses = new Losses(assignment.task() instanceof ScanTask.Scan);
        traits = TaskTraits.of(assignment.task());
    }

    String job() {
        return assignment.job();
    }

    String id() {
        return assignment.id();
    }

    boolean lists() {
        return traits.lists();
    }

    /** Returns whether yet another worker should try. */
    boolean addUnserved(String worker, Refusal cause) {
        return addressee == null
                && unserved.put(worker, cause) == null
                && unserved.size() < (lists() ? MOST_LISTERS : MOST_ASKERS);
    }

    boolean avoids(KnownWorker worker) {
        return avoided.contains(worker.poll.worker());
    }

    boolean runsAlone() {
        return addressee == null && losses.callForRunningAlone();
    }
}
