package shardproof.control.places;

import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.control.runtime.Alarms;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.schedule.Scheduler;
import shardproof.task.Assignment;
import shardproof.task.ListingResult.Located;
import shardproof.task.Result;

/**
 * Asks each worker once where it finds a job's folders, and admits it to the job's tasks or sets it aside. A worker whose
 * mounts change later says so itself, and is then asked again. Used only on the leader's loop.
 */
final class WorkerAdmission {
    /** A busy worker polls once a second. One whose mount hangs must not hold up the others for long. */
    private static final int PATIENCE_TICKS = 3 * TICKS_PER_SECOND;

    private static final int ASK_AGAIN_TICKS = 20 * TICKS_PER_SECOND;

    /** The gate spreads its questions over this many. */
    private static final int ENOUGH_WORKERS = 3;

    private final String job;
    private final Scheduler scheduler;
    private final Alarms alarms;
    private final Supplier<Assignment> question;
    private final boolean knowsItsWorker;

    /** Most workers give the same answer, which may name thousands of folders. */
    private final Interner<Located> interner = Interners.newWeakInterner();

    private final Map<Located, String> ids = new WeakHashMap<>();

    /** By the worker's id, as are the two maps below. */
    private final Map<String, Located> answers = new LinkedHashMap<>();

    private final Map<String, Long> askedAt = new HashMap<>();
    private final Map<String, Long> excludedAt = new HashMap<>();
    private final List<Waiter> waiters = new ArrayList<>();

    /** Why the given workers, by name, may not take the job's tasks. */
    private Function<Map<String, Located>, @Nullable Refusal> rule = _ -> null;

    private int hopelessTicks;

    /** The job's next session asks and judges the same workers, so this one must then leave them alone. */
    private boolean ended;

    private record Waiter(BooleanSupplier isOver, CompletableFuture<Boolean> over) {}

    /** {@code knowsItsWorker} is set if no other worker than the first will ever join. */
    WorkerAdmission(
            String job, Scheduler scheduler, Alarms alarms, Supplier<Assignment> question, boolean knowsItsWorker) {
        this.job = job;
        this.scheduler = scheduler;
        this.alarms = alarms;
        this.question = question;
        this.knowsItsWorker = knowsItsWorker;
    }

    /** Judges every worker's last answer anew. */
    void judgeBy(Function<Map<String, Located>, @Nullable Refusal> next) {
        requireGoing();
        rule = next;
        Map<String, String> present = scheduler.workerNames();
        answers.keySet().retainAll(present.keySet());
        answers.keySet().stream()
                .filter(worker -> scheduler.isAdmitted(job, worker))
                .toList()
                .forEach(worker -> judge(worker, Objects.requireNonNull(present.get(worker))));
    }

    /** Asks all that are not admitted, since they may have been mended. It fails if every worker is turned away. */
    CompletableFuture<Void> admit() {
        ask(worker -> !scheduler.isAdmitted(job, worker));
        return await(() -> scheduler.workerNames().isEmpty()
                        || isHopeless()
                        || (anyAdmitted() && haveHadTheirTime())
                        || needsNoLaggards())
                .thenRun(() -> {
                    if (isHopeless()) {
                        throw new TaskFailedException(Result.Refused.of(refusal()));
                    }
                });
    }

    /** What all workers say now, by name. It waits for there to be one. */
    CompletableFuture<Map<String, Located>> survey() {
        answers.clear();
        ask(_ -> true);
        return await(() -> knowsAllWorkers() && !byName().isEmpty() && haveHadTheirTime())
                .thenApply(_ -> byName());
    }

    /** Why no worker may take the job's tasks, if that is so. */
    @Nullable
    Refusal refusalOfAll() {
        return isHopeless() ? refusal() : null;
    }

    void tick() {
        if (ended || (waiters.isEmpty() && !scheduler.hasTasks(job))) {
            return;
        }
        ask(worker -> !scheduler.isAdmitted(job, worker) && !isRecent(excludedAt.get(worker), ASK_AGAIN_TICKS));
        wake();
        // Whoever has just been refused may go on with fewer folders, and so with the tasks that it has queued.
        hopelessTicks = isHopeless() ? hopelessTicks + 1 : 0;
        if (hopelessTicks > TICKS_PER_SECOND) {
            scheduler.refuse(job, refusal());
        } else if (!waiters.isEmpty()
                && scheduler.knowsAllWorkers()
                && scheduler.workerNames().isEmpty()) {
            scheduler.noteWait(job, "no worker is connected");
        }
    }

    /** No more ticks or answers will come. */
    void end() {
        ended = true;
        List<Waiter> waiting = List.copyOf(waiters);
        waiters.clear();
        waiting.forEach(waiter -> waiter.over().completeExceptionally(new CancellationException()));
    }

    private void requireGoing() {
        if (ended) {
            throw new CancellationException();
        }
    }

    private void ask(Predicate<String> which) {
        requireGoing();
        scheduler.workerNames().forEach((worker, name) -> {
            if (which.test(worker) && !askedAt.containsKey(worker)) {
                askedAt.put(worker, alarms.ticks());
                var _ = scheduler.ask(worker, question.get()).whenComplete((answer, failure) -> {
                    askedAt.remove(worker);
                    if (failure == null) {
                        answers.put(worker, interner.intern((Located) answer));
                        judge(worker, name);
                        wake();
                    }
                });
            }
        });
    }

    private void judge(String worker, String name) {
        Located answer = Objects.requireNonNull(answers.get(worker));
        Refusal refusal = rule.apply(Map.of(label(name), answer));
        if (refusal == null) {
            excludedAt.remove(worker);
            scheduler.admit(job, worker, ids.computeIfAbsent(answer, Located::id));
        } else {
            excludedAt.put(worker, alarms.ticks());
            scheduler.exclude(job, worker, refusal.reason());
        }
    }

    private CompletableFuture<Boolean> await(BooleanSupplier isOver) {
        Waiter waiter = new Waiter(isOver, new CompletableFuture<>());
        waiters.add(waiter);
        wake();
        return waiter.over();
    }

    private void wake() {
        for (Waiter waiter : List.copyOf(waiters)) {
            if (waiter.isOver().getAsBoolean() && waiters.remove(waiter)) {
                waiter.over().complete(true);
            }
        }
    }

    private boolean anyAdmitted() {
        return scheduler.workerNames().keySet().stream().anyMatch(worker -> scheduler.isAdmitted(job, worker));
    }

    private boolean needsNoLaggards() {
        return askedAt.keySet().stream().allMatch(scheduler::lags)
                && scheduler.workerNames().keySet().stream()
                                .filter(worker -> scheduler.isAdmitted(job, worker))
                                .count()
                        >= ENOUGH_WORKERS;
    }

    private boolean haveHadTheirTime() {
        return askedAt.values().stream().noneMatch(at -> isRecent(at, PATIENCE_TICKS));
    }

    private boolean isHopeless() {
        if (!askedAt.isEmpty() || !knowsAllWorkers()) {
            return false;
        }
        Map<String, String> present = scheduler.workerNames();
        return !present.isEmpty() && excludedAt.keySet().containsAll(present.keySet()) && rule.apply(byName()) != null;
    }

    private Refusal refusal() {
        return Objects.requireNonNull(rule.apply(byName()));
    }

    private boolean knowsAllWorkers() {
        return knowsItsWorker || scheduler.knowsAllWorkers();
    }

    private boolean isRecent(@Nullable Long tick, int withinTicks) {
        return tick != null && alarms.ticks() - tick <= withinTicks;
    }

    private Map<String, Located> byName() {
        Map<String, Located> named = new LinkedHashMap<>();
        Maps.filterKeys(scheduler.workerNames(), answers::containsKey)
                .forEach((worker, name) -> named.put(label(name), answers.get(worker)));
        return named;
    }

    private String label(String name) {
        return knowsItsWorker ? "this command" : "the worker " + name;
    }
}
