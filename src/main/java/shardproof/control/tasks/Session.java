package shardproof.control.tasks;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.control.places.JobPlaces;
import shardproof.control.runtime.Alarms;
import shardproof.control.runtime.Cohort;
import shardproof.control.runtime.Environment;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.Precedence;
import shardproof.control.runtime.ScratchLeases;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.Turns;
import shardproof.control.schedule.Scheduler;
import shardproof.job.Job;
import shardproof.ledger.Command;
import shardproof.ledger.Entry;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.ledger.Outcome;
import shardproof.log.Log;
import shardproof.task.Chunk;
import shardproof.task.JobContext;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.Task;

/**
 * Work on one revision of one job, on the leader's loop. It runs tasks through a {@link TaskCache} and a {@link
 * ScanCache}, and commits through a {@link LedgerWriter}. Once the session is ended, everything that it started is
 * cancelled.
 */
public final class Session {
    public final Job job;
    public final String revision;
    public final Environment environment;
    public final Ledger ledger;
    public final Log log;
    public final Scheduler scheduler;
    public final Alarms alarms = new Alarms();

    /** The checks that have yet to ask for their listing. */
    public final Cohort checks = new Cohort(alarms);

    /** The checks that are about to record their obligations, one at a time. */
    public final Turns grants;

    public final ScratchLeases leases = new ScratchLeases(alarms);
    public final TaskCache tasks;
    public final ScanCache scans;
    public final Disputes disputes = new Disputes(this);
    public final JobPlaces places;

    public final ManifestSample manifests = new ManifestSample(this);
    public final NodeInspections inspections = new NodeInspections(this::run);

    /** Gives the present session of any job that has one. */
    public Function<String, Optional<Session>> ofJob = _ -> Optional.empty();

    /** A leader gives all its sessions the same. */
    public Precedence precedence = new Precedence(alarms);

    private final String jobId;
    private final LedgerWriter writer;
    private final KeptResults results;

    /** The runs that an earlier leader has left unfinished. */
    private Set<Long> inheritedRuns;

    public interface Access<T> {
        T run() throws IOException;
    }

    public Session(JobState state, Environment environment, Ledger ledger, Log log, Scheduler scheduler) {
        this.job = state.job();
        this.revision = state.revision();
        this.environment = environment;
        this.ledger = ledger;
        this.log = log;
        this.scheduler = scheduler;
        grants = new Turns(1, environment.loop());
        jobId = state.context().id();
        inheritedRuns = Set.copyOf(state.runs().keySet());
        writer = new LedgerWriter(environment, log);
        results = new KeptResults(
                job.name(),
                ledger,
                command -> writer.append(Entry.of(command).about(jobId)).thenRun(() -> {}));
        String terms = Json.sha256(JobContext.RESULTS, state.context().id(), state.readings(), job.columns());
        // Whether keys may repeat changes no scan, but what a comparison makes of it.
        tasks = new TaskCache(this, results, job.keysRepeat() ? Json.sha256(terms, "unique: false") : terms);
        scans = new ScanCache(this, results, state);
        places = new JobPlaces(this::state, this::commit, environment, scheduler, alarms, state);
    }

    public long finishedTasks() {
        return tasks.finishedTasks();
    }

    /** Whether an earlier leader may have begun this run. */
    public boolean resumes(long run) {
        return inheritedRuns.contains(run);
    }

    public JobState state() {
        return ledger.state(job.name());
    }

    /** Runs a task whose result is not kept. No earlier run of the same task can stand in for this one. */
    public <R extends Result> CompletableFuture<R> run(Task<R> task) {
        return cast(tasks.submit(environment.randomId(), task).whenComplete((_, failure) -> {
            if (failure != null
                    && Futures.cause(failure) instanceof TaskFailedException
                    && TaskFailedException.of(failure) instanceof Result.Lost) {
                manifests.noteLoss();
            }
        }));
    }

    /** Runs a task, unless a result is kept under the same {@code identity}, which must determine the task. */
    public <R extends Result> CompletableFuture<R> run(int owner, Task.Kept<R> task, Object identity) {
        return cast(tasks.runOnce(tasks.id(task.getClass(), identity), owner, task));
    }

    /** The same for a task whose input must first be made, which is not done either if its result is kept. */
    public <R extends Result, T extends Task.Kept<R>> CompletableFuture<R> run(
            int owner, Class<T> kind, Object identity, Supplier<CompletableFuture<T>> task) {
        return cast(tasks.runLazily(tasks.id(kind, identity), owner, task::get));
    }

    /** See {@link ScanCache#scanAhead}. */
    public void scanAhead(Task.Files files) {
        scans.scanAhead(files);
    }

    /** Scans a chunk, and fails if any of its files is faulty. */
    public CompletableFuture<ScanResult.Scanned> scan(Task.Files files) {
        return scans.scan(files)
                .thenApply(outcome ->
                        ScanRefusals.requireSound(job, List.of(outcome)).getFirst());
    }

    /** See {@link ScanCache#onFinding}. */
    public void onFinding(BiConsumer<Chunk, Refusal> listener) {
        scans.onFinding(listener);
    }

    /** Like {@link #attempt}, for a caller that need not know whether the command's own condition held. */
    public CompletableFuture<Void> commit(Command.OfJob command) {
        return attempt(command).thenRun(() -> {});
    }

    /**
     * Commits a command after every result so far, and completes on the loop with what it did. It is cancelled if this
     * session's job has been removed or has another revision. A command about another job that is gone does nothing.
     */
    public CompletableFuture<Outcome> attempt(Command.OfJob command) {
        results.flush();
        boolean own = command.job().equals(job.name());
        JobState kept = ledger.find(command.job());
        if (!own && kept == null) {
            return CompletableFuture.completedFuture(Outcome.STALE);
        }
        String subject = own ? jobId : Objects.requireNonNull(kept).context().id();
        return writer.append(Entry.of(command).about(subject)).thenApply(outcome -> {
            checkCurrent();
            if (own && outcome.effect() == Outcome.Effect.STALE) {
                throw new CancellationException();
            }
            return outcome;
        });
    }

    /** Commits items in as many entries as they need, one at a time: a check waits for all that is queued before it. */
    public <T> CompletableFuture<Void> commit(List<T> items, Function<List<T>, Command.OfJob> entry) {
        return Futures.inTurn(Lists.partition(items, KeptResults.ENTRY_ITEMS), part -> commit(entry.apply(part)));
    }

    public CompletableFuture<Void> forgetObjects(Set<String> lost) {
        return tasks.forgetObjects(lost);
    }

    public void account(Report report, boolean awaited) {
        tasks.account(report, awaited);
    }

    /** Drops what it remembers of each chunk, as a new leader would lack it. Nothing may be under way. */
    public void unload() {
        tasks.beginRun();
        scans.unload();
    }

    public void tick() {
        alarms.tick();
        results.tick();
        scans.tick();
        places.tick();
    }

    /** Completes once the ledger has every result so far. */
    public CompletableFuture<Void> settle() {
        return results.settle();
    }

    /**
     * Reaches a store, or computes, without holding up the loop. While the job has a run, {@code access} is repeated until an
     * outage is over. Any other failure to reach the store is a refusal.
     */
    public <T> CompletableFuture<T> offLoop(Access<T> access) {
        return tryOffLoop(access).exceptionallyCompose(failure -> {
            if (!(Futures.cause(failure) instanceof UncheckedIOException unchecked)) {
                return CompletableFuture.failedFuture(failure);
            }
            IOException cause = Objects.requireNonNull(unchecked.getCause());
            return !ended() && scheduler.waitsOut(job.name(), cause)
                    ? alarms.after(Environment.TICKS_PER_SECOND).thenCompose(later -> offLoop(access))
                    : CompletableFuture.failedFuture(new TaskFailedException(Result.Refused.of(
                            new Refusal(Code.STORE_UNAVAILABLE, String.valueOf(cause.getMessage())))));
        });
    }

    /** The same only once, for what a run can do without. It fails with an {@link UncheckedIOException}. */
    public <T> CompletableFuture<T> tryOffLoop(Access<T> access) {
        Supplier<T> step = () -> {
            try {
                return access.run();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        return environment.onLoop(CompletableFuture.supplyAsync(step, environment.readers()));
    }

    /** Fails unless this node still leads. */
    public CompletableFuture<Void> confirmLeading() {
        return writer.confirmLeading();
    }

    /** Ends the job's session before this one. */
    public void succeed(Session old) {
        inheritedRuns = Set.of();
        leases.inherit(old.leases);
        old.end();
        writer.succeed(old.writer);
    }

    /** Commits the results so far, and cancels everything else. */
    public void end() {
        results.flush();
        writer.end();
        places.end();
        scheduler.cancel(job.name());
        alarms.cancel();
    }

    /** Completes once no chunk or result of the job's earlier sessions is on its way to the ledger any more. */
    public CompletableFuture<Void> inherited() {
        return writer.inherited();
    }

    boolean ended() {
        return writer.ended();
    }

    /** Whoever reads the ledger after a commit must find the job that this session is about. */
    private void checkCurrent() {
        JobState now = ledger.find(job.name());
        if (ended() || now == null || !now.revision().equals(revision)) {
            throw new CancellationException();
        }
    }

    @SuppressWarnings("unchecked") // A task's id includes its type, and each type has one type of result.
    private static <R extends Result> CompletableFuture<R> cast(CompletableFuture<Result> future) {
        return (CompletableFuture<R>) future;
    }
}
