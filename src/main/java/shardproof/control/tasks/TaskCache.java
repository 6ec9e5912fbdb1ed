package shardproof.control.tasks;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import shardproof.common.Json;
import shardproof.control.schedule.WorkerChoice;
import shardproof.job.FileRole;
import shardproof.ledger.KeptResult;
import shardproof.ledger.TaskCommand;
import shardproof.task.Assignment;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.DatabaseResult;
import shardproof.task.ProofTask;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.ScanTask;
import shardproof.task.ServerLoad;
import shardproof.task.Task;

/** Runs a task only if the ledger lacks its result, which is all there is to resuming a run. */
public final class TaskCache {
    private static final int MAX_EARLY_RESULTS = 30_000;

    private final Session session;
    private final KeptResults results;
    private final String salt;
    private final LightTasks light;
    private final Batches batches;

    /** Results of an earlier leader's long tasks that came in before this one asked for them. */
    private final Map<String, Result> early = new HashMap<>();

    /** Tasks whose results will be kept. Whoever asks for one again shares it, so that it counts once. */
    private final Map<String, CompletableFuture<Result>> underWay = new HashMap<>();

    private final Set<String> used = new HashSet<>();
    private long finishedTasks;

    TaskCache(Session session, KeptResults results, String salt) {
        this.session = session;
        this.results = results;
        this.salt = salt;
        light = LightTasks.of(session.job, session.environment.workFolder());
        batches = new Batches(
                session.job.shardCount(),
                task -> schedule(session.environment.randomId(), FileRole.NO_SHARD, task, WorkerChoice.any()));
    }

    long finishedTasks() {
        return finishedTasks;
    }

    String id(Class<?> kind, Object identity) {
        return Json.sha256(salt, Task.nameOf(kind), identity);
    }

    /** Runs a task whose input must first be made, which is not done either if its result is kept. */
    CompletableFuture<Result> runLazily(String id, int owner, Supplier<CompletableFuture<? extends Task<?>>> task) {
        Result known = results.find(id);
        used.add(id);
        return known != null
                ? CompletableFuture.completedFuture(known)
                : task.get().thenCompose(made -> runOnce(id, owner, made));
    }

    CompletableFuture<Result> runOnce(String id, int owner, Task<?> task) {
        return runOnce(
                id,
                owner,
                task,
                result -> results.keep(
                        id,
                        new KeptResult(
                                owner,
                                result,
                                result instanceof DatabaseResult.SliceRead
                                        ? session.environment.clock().millis()
                                        : 0)));
    }

    /** The same for a caller that keeps the result itself. {@code keep} gets a new result once, however many have asked. */
    CompletableFuture<Result> runOnce(String id, int owner, Task<?> task, Consumer<Result> keep) {
        used.add(id);
        Result known = results.find(id);
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        Result came = early.remove(id);
        if (came != null) {
            return CompletableFuture.completedFuture(came).whenComplete((value, _) -> keep.accept(value));
        }
        CompletableFuture<Result> result = underWay.get(id);
        if (result == null) {
            result = counted(task, start(id, owner, task)).whenComplete((value, failure) -> {
                underWay.remove(id);
                if (failure == null) {
                    keep.accept(value);
                }
            });
            if (!result.isDone()) {
                underWay.put(id, result);
            }
        }
        return result;
    }

    private CompletableFuture<Result> start(String id, int owner, Task<?> task) {
        return switch (task) {
            case ScanTask.Scan scan ->
                session.disputes.scan(
                        scan,
                        choice -> schedule(id, owner, task, choice),
                        choice -> schedule(session.environment.randomId(), owner, task, choice));
            case CompareTask.Extract read -> schedule(id, owner, task, session.disputes.secondReader(read.scans()));
            case ProofTask.SumScanned read -> schedule(id, owner, task, session.disputes.secondReader(read.scans()));
            default -> scheduleAnywhere(id, owner, task);
        };
    }

    /** Like {@link Session#run(Task)}, with a say in which worker runs it. */
    @SuppressWarnings("unchecked") // Each type of task has one type of result.
    public <R extends Result> CompletableFuture<R> run(Task<R> task, WorkerChoice choice) {
        return (CompletableFuture<R>)
                counted(task, schedule(session.environment.randomId(), FileRole.NO_SHARD, task, choice));
    }

    /** Like {@link Session#run(Task)}, for a task that reads this owner's input again, which may lie in a database. */
    @SuppressWarnings("unchecked") // Each type of task has one type of result.
    public <R extends Result> CompletableFuture<R> run(int owner, Task<R> task) {
        return (CompletableFuture<R>)
                counted(task, schedule(session.environment.randomId(), owner, task, WorkerChoice.any()));
    }

    CompletableFuture<Result> submit(String id, Task<?> task) {
        return counted(task, scheduleAnywhere(id, FileRole.NO_SHARD, task));
    }

    private CompletableFuture<Result> scheduleAnywhere(String id, int owner, Task<?> task) {
        return batches.takes(task) ? batches.run(task) : schedule(id, owner, task, WorkerChoice.any());
    }

    private CompletableFuture<Result> schedule(String id, int owner, Task<?> task, WorkerChoice choice) {
        if (session.ended()) {
            return CompletableFuture.failedFuture(new CancellationException());
        }
        return session.scheduler.submit(
                new Assignment(
                        id,
                        session.job.name(),
                        session.revision,
                        task,
                        false,
                        light.include(task),
                        null,
                        ServerLoad.of(session.job, owner, task),
                        null),
                choice);
    }

    private CompletableFuture<Result> counted(Task<?> task, CompletableFuture<Result> running) {
        String counter = Task.counterOf(task.getClass());
        return running.thenApply(result -> {
            results.count(result instanceof ScanResult.Partial ? "partialScanTasks" : counter, 1);
            finishedTasks++;
            return result;
        });
    }

    public void beginRun() {
        used.clear();
        session.disputes.clear();
    }

    /** The tasks whose results were asked for in this run. */
    public Set<String> used() {
        return Set.copyOf(used);
    }

    /** Drops the results that stand on work objects which are lost. */
    CompletableFuture<Void> forgetObjects(Set<String> lost) {
        early.clear();
        return results.settle()
                .thenCompose(settled -> session.commit(
                        lost.stream().sorted().toList(),
                        part -> new TaskCommand.Forget(session.job.name(), List.of(), part)));
    }

    void account(Report report, boolean awaited) {
        results.count("filesRead", report.filesRead());
        results.count("bytesRead", report.bytesRead());
        results.count("bytesFetched", report.bytesFetched());
        results.count("scratchBytes", report.scratchBytes());
        Result result = report.result();
        boolean scan = result instanceof ScanResult.Scanned;
        if (!awaited
                && (scan || result instanceof CompareResult.Checked || result instanceof CompareResult.Extracted)) {
            if (results.find(report.id()) != null) {
                results.count("lateScanReports", scan ? 1 : 0);
            } else if (early.size() < MAX_EARLY_RESULTS) {
                finishedTasks += early.put(report.id(), result) == null ? 1 : 0;
            }
        }
    }
}
