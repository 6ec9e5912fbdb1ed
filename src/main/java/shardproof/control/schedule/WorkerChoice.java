package shardproof.control.schedule;

import com.google.common.collect.Sets;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which workers should not run one task, and afterwards which worker did. They run it all the same if no other can, so no
 * task waits for a worker that is gone or hangs. Workers are named by their ids.
 */
public final class WorkerChoice {
    final Set<String> avoided;

    /** Those that do not run it while any other worker may, not even as a straggler's copy, until the bar lapses. */
    private final Set<String> barred;

    private boolean lapsed;
    private @Nullable String finisher;

    private WorkerChoice(Set<String> avoided, Set<String> barred) {
        this.barred = Set.copyOf(barred);
        this.avoided = Set.copyOf(avoided);
    }

    public static WorkerChoice any() {
        return new WorkerChoice(Set.of(), Set.of());
    }

    public static WorkerChoice avoiding(Set<String> workers) {
        return new WorkerChoice(workers, Set.of());
    }

    public WorkerChoice barring(Set<String> workers) {
        return new WorkerChoice(Sets.union(avoided, workers), workers);
    }

    Set<String> barred() {
        return lapsed ? Set.of() : barred;
    }

    void lapse() {
        lapsed = true;
    }

    /** Whether a barred worker's result counted, because no other took the task. */
    public boolean fellToBarred() {
        return barred.contains(finisher());
    }

    /** Whose result counted. */
    public String finisher() {
        return Objects.requireNonNull(finisher);
    }

    void finishedBy(String worker) {
        finisher = worker;
    }
}
