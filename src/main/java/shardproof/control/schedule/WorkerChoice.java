package shardproof.control.schedule;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Which workers should not run one task, and afterwards which worker did. Sets of workers hold their ids. */
public final class WorkerChoice {
    final Set<String> avoided;

    /** Set for a second look. */
    final @Nullable Bar bar;

    /** By id, all that have held the task, since one that is given up for lost may still report. Null if nobody asks. */
    private final @Nullable Map<String, KnownWorker> holders;

    private @Nullable Finisher finisher;
    private final Set<String> authors = new TreeSet<>();

    /** The worker whose result counted, and how long the task was open. */
    public static final class Finisher {
        private final KnownWorker worker;
        final long ticksTaken;

        private Finisher(KnownWorker worker, long ticksTaken) {
            this.worker = worker;
            this.ticksTaken = ticksTaken;
        }

        public String id() {
            return worker.poll.worker();
        }

        public String name() {
            return worker.poll.name();
        }
    }

    /** The worker that has had the first look, and what the caller is told if no other has the second. */
    record Bar(Finisher first, String refusal) {}

    private WorkerChoice(Set<String> avoided, @Nullable Bar bar, @Nullable Map<String, KnownWorker> holders) {
        this.avoided = Set.copyOf(avoided);
        this.bar = bar;
        this.holders = holders;
    }

    /** It tells only the {@link #authors}. */
    public static WorkerChoice any() {
        return new WorkerChoice(Set.of(), null, null);
    }

    /** These run the task all the same if no other can, so it never waits for a worker that is gone or hangs. */
    public static WorkerChoice avoiding(Set<String> workers) {
        return new WorkerChoice(workers, null, new HashMap<>());
    }

    /** Only another worker than {@code first} runs the task. If none does in time, it fails as unavailable with this refusal. */
    public static WorkerChoice otherThan(Finisher first, String refusal) {
        return new WorkerChoice(Set.of(first.id()), new Bar(first, refusal), new HashMap<>());
    }

    public Finisher finisher() {
        return Objects.requireNonNull(finisher);
    }

    /** Whose work is in the result: its finisher, and those who made its checkpoints. None if the task was open already under another choice. */
    public Set<String> authors() {
        return Set.copyOf(authors);
    }

    void addAuthor(String workerId) {
        authors.add(workerId);
    }

    /** A worker that restarts may get a new name, as a pod does, so two count only if they have run at the same time. */
    boolean permits(KnownWorker worker) {
        return bar == null
                || (!worker.poll.name().equals(bar.first.name()) && worker.joinedAt < bar.first.worker.heardAt);
    }

    void heldBy(KnownWorker worker) {
        if (holders != null && permits(worker)) {
            holders.put(worker.poll.worker(), worker);
        }
    }

    /** Returns whether this worker's result counts. */
    boolean finish(String workerId, long ticksTaken) {
        addAuthor(workerId);
        if (holders == null) {
            return true;
        }
        KnownWorker worker = holders.get(workerId);
        finisher = worker == null ? null : new Finisher(worker, ticksTaken);
        return finisher != null;
    }
}
