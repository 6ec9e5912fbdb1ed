package shardproof.control.operator;

import com.google.common.base.Throwables;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.control.Coordinator;
import shardproof.control.runtime.Environment;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.Procedures;
import shardproof.control.simulation.SimulationStore;
import shardproof.job.Job;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.log.Log;
import shardproof.manifest.Span;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.task.Assignment;
import shardproof.task.JobContext;
import shardproof.task.ListingTask;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.Task;
import shardproof.worker.TaskRunner;
import shardproof.worker.runtime.TaskContext;

/**
 * A real coordinator, ledger and task runner on the caller's thread. A call returns once every run has ended, and the
 * clock ticks only while nothing else is left to do.
 */
final class RandomOperatorService implements Api, AutoCloseable {
    private static final int PATIENCE_STEPS = 20_000;
    private static final long HEAP_BYTES = 64 << 20;
    private static final String WORKER = "worker";

    final String workFolder;

    private final SimulationStore store;
    private final SplittableRandom random;
    private final Queue<Runnable> steps = new ArrayDeque<>();
    private Ledger ledger = new Ledger();
    private Coordinator coordinator;
    private @Nullable CompletableFuture<Reply.Assigned> poll;
    private @Nullable TaskContext context;
    private final List<Assignment> heldBack = new ArrayList<>();
    private @Nullable String pausedJob;
    private long ticks;
    private long polls;
    private long tasks;
    private Procedures procedures;

    RandomOperatorService(SimulationStore store, String workFolder) {
        this(store, workFolder, workFolder.hashCode());
    }

    private RandomOperatorService(SimulationStore store, String workFolder, long seed) {
        this.store = store;
        this.workFolder = workFolder;
        random = new SplittableRandom(seed);
        coordinator = lead();
    }

    /** A service with the same ledger, on a copy of this one's store. It draws other random ids. */
    RandomOperatorService cloneOn(SimulationStore copy) {
        var clone = new RandomOperatorService(copy, workFolder, ~tasks);
        clone.ticks = ticks;
        clone.start(backUp(), false);
        return clone;
    }

    /** One at a time, since a bundle is uploaded on several threads. */
    @Override
    public synchronized <R> R call(Request<R> request) {
        return result(callUntil(request, () -> false));
    }

    /** Kills the service during the request's run, and starts it again. */
    void interrupt(Request<?> request, BooleanSupplier when) {
        CompletableFuture<?> reply = callUntil(request, when);
        if (reply.isDone()) {
            var _ = result(reply);
        }
        start(backUp(), false);
    }

    /** Holds back a job's tasks from some point on, until the job is asked about again . Others go on. */
    <R> CompletableFuture<R> pause(Request<R> request, int afterTasks) {
        resume();
        long last = tasks + afterTasks;
        CompletableFuture<R> reply = callUntil(request, () -> tasks >= last);
        pausedJob = jobOf(request);
        if (reply.isDone()) {
            var _ = result(reply);
        }
        return reply;
    }

    /** Lets a paused request end. */
    <R> R resume(CompletableFuture<R> reply) {
        pausedJob = null;
        return result(await(reply, () -> false));
    }

    long releases() {
        return open().stream()
                .filter(owed -> owed.kind() == Obligation.Kind.RELEASE)
                .count();
    }

    /** The open obligations of all jobs, without blanks. */
    List<Obligation> open() {
        return ledger.custodies().stream()
                .flatMap(custody -> custody.open().stream())
                .toList();
    }

    boolean isOpenErasure(String id) {
        return ledger.custodies().stream()
                .flatMap(custody -> custody.erasures().stream())
                .anyMatch(erasure -> erasure.id().equals(id));
    }

    boolean hasArchive(String job, String folder) {
        JobState state = ledger.find(job);
        return state != null && state.home(null).folder().equals(folder);
    }

    boolean keeps(Job job) {
        return ledger.state(job.name()).job().equals(job);
    }

    Custody custody(String job) {
        return ledger.state(job).custody();
    }

    List<String> jobs() {
        return ledger.others("").stream().map(state -> state.job().name()).toList();
    }

    /** The id of the obligation that the gate has just recorded. */
    String recorded(String job, int shard, Obligation.Kind kind) {
        String certificate =
                Objects.requireNonNull(ledger.state(job).shard(shard).statement());
        return Objects.requireNonNull(
                        custody(job).recorded(shard, kind, certificate), "the gate records what it passes")
                .id();
    }

    void resume() {
        pausedJob = null;
        var _ = await(Futures.done(), () -> false);
    }

    boolean isPaused(String job) {
        return job.equals(pausedJob);
    }

    /** A run may have ended before the point at which it was to be paused. */
    boolean isHalfDone(String job) {
        return isPaused(job) && !ledger.state(job).runs().isEmpty();
    }

    /** How many tasks have run. */
    long tasks() {
        return tasks;
    }

    byte[] backUp() {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ledger.snapshot(out);
        return out.toByteArray();
    }

    /** Replaces the ledger. {@code recover} is the option that a control node needs to start from an old backup. */
    void start(byte[] backup, boolean recover) {
        procedures.abandon();
        steps.clear();
        heldBack.clear();
        pausedJob = null;
        poll = null;
        ledger = new Ledger();
        ledger.restore(new ByteArrayInputStream(backup));
        if (recover) {
            var _ = ledger.apply(ledger.recoveryEntry("from a backup"));
        }
        coordinator = lead();
    }

    @Override
    public void close() {
        if (context != null) {
            context.clear();
        }
    }

    private Coordinator lead() {
        Environment environment = new Environment(
                steps::add,
                steps::add,
                () -> Instant.ofEpochMilli(ticks * 1000 / Environment.TICKS_PER_SECOND),
                random.split(),
                store,
                workFolder,
                0);
        procedures = environment.procedures();
        Log log = new Log() {
            @Override
            public CompletableFuture<byte[]> append(byte[] entry) {
                return CompletableFuture.supplyAsync(() -> ledger.apply(entry), steps::add);
            }

            @Override
            public CompletableFuture<Void> barrier() {
                return CompletableFuture.runAsync(() -> {}, steps::add);
            }
        };
        return new Coordinator(environment, ledger, log, false);
    }

    private static String jobOf(Request<?> request) {
        return switch (request) {
            case Request.Verify verify -> verify.job().name();
            case Request.Audit audit -> audit.job().name();
            case Request.Check check -> check.job().name();
            case Request.Status status -> status.name();
            default -> "";
        };
    }

    private <R> CompletableFuture<R> callUntil(Request<R> request, BooleanSupplier stop) {
        CompletableFuture<R> reply = send(request);
        if (isPaused(jobOf(request))
                || request instanceof Request.Import
                || request instanceof Request.Ending
                || request instanceof Request.Forget) {
            pausedJob = null;
        }
        return await(reply, stop);
    }

    private <R> CompletableFuture<R> await(CompletableFuture<R> reply, BooleanSupplier stop) {
        for (int step = 0; (!reply.isDone() || running()) && !stop.getAsBoolean(); step++) {
            if (step == PATIENCE_STEPS) {
                throw new AssertionError("every request ends");
            }
            work();
        }
        return reply;
    }

    private boolean running() {
        return ledger.jobNames().stream()
                .anyMatch(job -> !isPaused(job) && !ledger.state(job).runs().isEmpty());
    }

    private void work() {
        long before = tasks;
        if (poll == null) {
            List<String> held = heldBack.stream().map(Assignment::id).toList();
            poll = send(new Request.Poll(WORKER, WORKER, JobContext.SOFTWARE, ++polls, 2, 2, held, Map.of(), null));
        }
        if (poll.isDone()) {
            Reply.Assigned assigned = result(poll);
            poll = null;
            heldBack.removeIf(task -> assigned.dropped().contains(task.id()));
            heldBack.addAll(assigned.tasks());
            List<Assignment> due =
                    heldBack.stream().filter(task -> !isPaused(task.job())).toList();
            heldBack.removeAll(due);
            var _ = result(send(new Request.Finish(
                    WORKER, due.stream().filter(this::prepare).map(this::run).toList())));
        }
        if (tasks == before) {
            ticks++;
            coordinator.tick();
            drain();
        }
    }

    /** False if the task's job has been edited or removed since. */
    private boolean prepare(Assignment given) {
        JobState state = ledger.find(given.job());
        if (state == null || !state.revision().equals(given.revision())) {
            return false;
        }
        if (context == null || !context.revision().equals(given.revision())) {
            close();
            context = new TaskContext(
                    result(send(new Request.Context(given.job()))), store, Path.of("unused"), 1, HEAP_BYTES);
        }
        return true;
    }

    private Report run(Assignment given) {
        tasks++;
        Report report = TaskRunner.run(
                new Assignment(given.id(), given.job(), given.revision(), cut(given.task()), given.careful()),
                context,
                path -> {});
        if (report.result() instanceof Result.Crashed) {
            throw new AssertionError("nothing breaks off: " + report.result());
        }
        return report;
    }

    /** Has about every third file begin a chunk. The path decides, so that dropping a step changes no later one. */
    private Task<?> cut(Task<?> any) {
        if (!(any instanceof ListingTask.ListFiles task)) {
            return any;
        }
        List<ListingTask.Known> known = new ArrayList<>(task.known());
        for (String path : store.paths(task.folder())) {
            if (path.hashCode() % 3 == 0) {
                known.add(new ListingTask.Known(new Span("", 1, path, path), false));
            }
        }
        return new ListingTask.ListFiles(
                task.pass(), task.folder(), task.range(), known, task.keep(), task.bytesSeen());
    }

    private <R> CompletableFuture<R> send(Request<R> request) {
        CompletableFuture<R> reply = coordinator.handle("operator", request);
        drain();
        return reply;
    }

    private void drain() {
        while (!steps.isEmpty()) {
            steps.remove().run();
        }
    }

    private static <R> R result(CompletableFuture<R> done) {
        if (done.isCompletedExceptionally()) {
            Throwables.throwIfUnchecked(Futures.cause(done.exceptionNow()));
        }
        return done.resultNow();
    }
}
