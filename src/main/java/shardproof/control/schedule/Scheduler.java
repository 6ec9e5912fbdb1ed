package shardproof.control.schedule;

import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.api.Activity;
import shardproof.api.Fleet;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.api.WorkerActivity;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.store.ExpiredCredentialsException;
import shardproof.store.StoreDownException;
import shardproof.store.Stores;
import shardproof.task.Assignment;
import shardproof.task.ListingTask;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.ScanResult;

/**
 * The open tasks and their leases: soft state of the leader, used only on its loop. Leases serve speed alone. A task's
 * future completes once, with the first result from any worker, so a dead, slow or woken worker never counts twice.
 */
public final class Scheduler {
    private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);
    private static final int POLL_TICKS = TICKS_PER_SECOND * 8 / 10;
    private static final int LEASE_TICKS = 5 * TICKS_PER_SECOND;
    private static final int STALL_TICKS = TICKS_PER_SECOND;

    /** How long a task waits for a worker that it does not avoid, while nothing of its job moves. */
    private static final int CHOICE_TICKS = 10 * TICKS_PER_SECOND;

    /** How long a second look waits for there to be a worker that may take it, such as one that restarts. */
    private static final int SECOND_WORKER_TICKS = 10 * TICKS_PER_SECOND;

    /** How long it may take, apart from its wait for a busy worker, while nothing of its job moves: this, and a multiple of the first look's time. */
    private static final int SECOND_LOOK_TICKS = 20 * TICKS_PER_SECOND;

    private static final int SECOND_LOOK_FACTOR = 4;

    private static final int REFUSED_WRITES_TO_GIVE_UP = 30;

    private final Dispatcher dispatcher;
    private final ServerLimits servers;
    private final Map<String, OpenTask> tasks = new LinkedHashMap<>();
    private final Set<OpenTask> stalled = new LinkedHashSet<>();
    private final Set<OpenTask> choosy = new LinkedHashSet<>();

    /** For each second look, when there last was a worker that might take it. */
    private final Map<OpenTask, Long> secondLooks = new LinkedHashMap<>();

    /** When a task of each job has last ended, or a worker has last reported progress on one. */
    private final Map<String, Long> lastMoveByJob = new HashMap<>();

    /** By job, for the run that is under way. */
    private final Map<String, RunPause> runs = new HashMap<>();

    private final Map<String, KnownWorker> workers = new LinkedHashMap<>();

    /** Who holds tasks that this leader has not asked for, as after a fail-over. */
    private final Map<String, KnownWorker> unasked = new HashMap<>();

    private final Map<String, Activity> activity = new HashMap<>();
    private final Attrition attrition = new Attrition();
    private final SilentWorkers silent = new SilentWorkers();
    private final Stalls stalls = new Stalls();
    private final WorkerFaults faults = new WorkerFaults(this::present);

    private long ticks;
    private final boolean onCluster;
    private long submitted;
    private int slots;

    public Scheduler(Executor loop) {
        this(loop, true);
    }

    /** Under {@code --state} nobody makes room or gives new keys while the command holds the folder, so it waits for neither. */
    public Scheduler(Executor loop, boolean onCluster) {
        this.onCluster = onCluster;
        servers = new ServerLimits(() -> ticks);
        dispatcher = new Dispatcher(loop, () -> ticks, faults, servers, attrition, runs, this::present);
    }

    /** Starts no read of a database until the connections that an earlier leader may have granted have ended. */
    public void awaitEarlierConnections() {
        servers.awaitEarlierLeases();
    }

    /** Until {@link #endRun}, no outage ends the job's tasks. Without a run, as for the timer, a long one does. */
    public RunPause beginRun(String job) {
        RunPause run = new RunPause(job);
        runs.put(job, run);
        return run;
    }

    public void endRun(RunPause run) {
        runs.remove(run.job, run);
        dispatcher.dispatchSoon();
    }

    /** The future fails with {@link TaskFailedException}, or is cancelled. */
    public CompletableFuture<Result> submit(Assignment assignment) {
        return submit(assignment, WorkerChoice.any());
    }

    /** The choice counts only if the task is not open already. */
    public CompletableFuture<Result> submit(Assignment assignment, WorkerChoice choice) {
        OpenTask task = tasks.get(assignment.id());
        if (task == null) {
            task = new OpenTask(assignment, submitted++, null, choice);
            task.since = ticks;
            task.submittedAt = ticks;
            task.waitedUntil = ticks;
            tasks.put(assignment.id(), task);
            dispatcher.open(task);
            if (!task.avoided.isEmpty()) {
                choosy.add(task);
            }
            if (choice.bar != null) {
                secondLooks.put(task, ticks);
            }
            KnownWorker holder = unasked.remove(assignment.id());
            if (holder != null) {
                dispatcher.withdraw(task);
                holder.lease(task, ticks);
            } else {
                dispatcher.enqueue(task);
            }
        }
        return task.future;
    }

    /** Whether any other worker than these may run the job's tasks. */
    public boolean hasWorkerBesides(String job, Set<String> ids) {
        return present().anyMatch(worker -> !ids.contains(worker.poll.worker()) && faults.mayRun(worker, job));
    }

    /** Whether a worker has lately been slow to poll or to work. */
    public boolean lags(String workerId) {
        KnownWorker worker = workers.get(workerId);
        return worker != null && worker.lags(ticks);
    }

    /** Each worker's name, by its id. */
    public Map<String, String> workerNames() {
        Map<String, String> names = new LinkedHashMap<>();
        present().forEach(worker -> names.put(worker.poll.worker(), worker.poll.name()));
        return names;
    }

    /** From now on, a worker takes a job's tasks only once {@link #admit} has named it. */
    public void requireAdmission() {
        faults.requireAdmission();
    }

    /** Gives a task to one worker, admitted or not, that has no other question of the job. It fails if the worker is lost. */
    public CompletableFuture<Result> ask(String workerId, Assignment question) {
        KnownWorker worker = known(workerId);
        OpenTask task = new OpenTask(question, submitted++, worker, WorkerChoice.any());
        tasks.put(task.id(), task);
        worker.questions.put(task.job(), task);
        dispatcher.open(task);
        dispatcher.enqueue(task);
        return task.future;
    }

    public boolean isAdmitted(String job, String workerId) {
        return faults.isAdmitted(known(workerId), job);
    }

    /** Each task tells the worker on which {@code places} it was admitted. See {@link Assignment#places}. */
    public void admit(String job, String workerId, String places) {
        faults.admit(known(workerId), job, places);
        dispatcher.dispatchSoon();
    }

    /** Ends a worker's admission, and takes back the job's tasks that it holds. */
    public void exclude(String job, String workerId, String cause) {
        KnownWorker worker = known(workerId);
        faults.exclude(worker, job, cause, ticks);
        takeBack(worker, job);
    }

    /** Sets a worker aside that others have shown to be wrong, and takes back the job's tasks that it holds. */
    public void outvote(String job, String workerId, String cause) {
        KnownWorker worker = workers.get(workerId);
        if (worker != null) {
            faults.outvote(worker, job, cause, ticks);
            takeBack(worker, job);
        }
    }

    /** Ends all the job's tasks. */
    public void refuse(String job, Refusal refusal) {
        List<OpenTask> ended = tasksOf(job).toList();
        ended.forEach(this::remove);
        ended.forEach(task -> task.future.completeExceptionally(new TaskFailedException(Result.Refused.of(refusal))));
    }

    public boolean hasTasks(String job) {
        return openTasks(job) > 0;
    }

    public int openTasks(String job) {
        return dispatcher.countOpen(job);
    }

    public void cancel(String job) {
        workers.values().forEach(worker -> worker.admitted.remove(job));
        List<OpenTask> ended = tasksOf(job).toList();
        ended.forEach(this::remove);
        lastMoveByJob.remove(job);
        runs.remove(job);
        ended.forEach(task -> task.future.completeExceptionally(new CancellationException()));
    }

    public CompletableFuture<Reply.Assigned> poll(Request.Poll poll) {
        KnownWorker worker = workers.computeIfAbsent(poll.worker(), _ -> {
            slots += poll.slots();
            return new KnownWorker(poll, ticks);
        });
        if (poll.sequence() < worker.poll.sequence()) {
            return CompletableFuture.completedFuture(
                    new Reply.Assigned(List.of(), List.of(), List.of(), workers.size()));
        }
        dispatcher.answer(worker);
        forgetUnasked(worker);
        slots += poll.slots() - worker.poll.slots();
        poll.activity().forEach((job, now) -> {
            Activity more = now.total().since(worker.activity(job).total());
            activity.merge(job, more, Activity::plus);
            if (!more.equals(Activity.NONE)) {
                lastMoveByJob.put(job, ticks);
            }
            // Even a probe that fails has read its list of files from scratch.
            if (more.readRows() > 0 || more.listedFiles() > 0) {
                resume(job);
            }
        });
        boolean hadLeft = worker.hasLeft();
        worker.hear(poll, ticks);
        worker.fleet = workers.size();
        worker.reply = new CompletableFuture<>();
        // What the worker does not hold never reached it. What it holds from an earlier leader need not run twice.
        Set<String> running = Set.copyOf(poll.running());
        worker.revoked.retainAll(running);
        for (OpenTask task : List.copyOf(worker.leases)) {
            if (!running.contains(task.id())) {
                if (worker.isLeaving()) {
                    task.losses.holderHasGone();
                }
                requeue(task, worker);
            }
        }
        for (String id : poll.running()) {
            OpenTask task = tasks.get(id);
            if (task == null && !worker.revoked.contains(id)) {
                unasked.put(id, worker);
            } else if (task != null
                    && task.holders.isEmpty()
                    && (task.addressee != null || !faults.isExcluded(worker, task.job()))
                    && dispatcher.withdraw(task)) {
                worker.lease(task, ticks);
            }
        }
        worker.reserved &= worker.leases.stream().anyMatch(OpenTask::runsAlone);
        if (worker.isLeaving()) {
            if (worker.hasLeft() && !hadLeft) {
                LOG.info("Worker {} has left, and handed back its tasks", poll.name());
                dispatcher.forget(worker);
            }
            dropQuestions(worker);
            dispatcher.answer(worker);
            dispatcher.dispatchSoon();
        } else if (poll.wanted() > 0) {
            dispatcher.hold(worker);
        } else {
            dispatcher.ask(worker);
            dispatcher.squeezeIn(worker);
            dispatcher.answer(worker);
        }
        return worker.reply;
    }

    /** Takes a report, and returns whether anybody was waiting for it. */
    public boolean finish(String workerId, Report report) {
        OpenTask task = tasks.get(report.id());
        if (task == null) {
            unasked.remove(report.id());
            return false;
        }
        KnownWorker worker = workers.get(workerId);
        if (worker != null && task.addressee == null && faults.isExcluded(worker, task.job())) {
            return true;
        }
        if (report.result() instanceof ScanResult.Checkpoint checkpoint) {
            // Its worker keeps the lease, and goes on from there.
            if (worker != null && task.holders.contains(worker) && task.losses.save(checkpoint)) {
                task.choice.addAuthor(workerId);
            }
            return true;
        }
        task.reporter = worker;
        if (report.result() instanceof Result.Trouble trouble) {
            // Trouble may be a woken worker's own, or long past, so only a holder's counts.
            if (worker != null && task.holders.contains(worker)) {
                troubled(task, worker, trouble);
            }
            return true;
        }
        Refusal misread = report.result() instanceof ScanResult.Partial partial ? misread(partial.faults()) : null;
        if (misread != null && worker != null && task.holders.contains(worker) && passOn(task, worker, misread)) {
            return true;
        }
        if (!task.choice.finish(workerId, ticks - task.submittedAt)) {
            return true;
        }
        if (worker != null) {
            worker.finished++;
        }
        stalls.succeeded(task);
        if (task.addressee == null) {
            resume(task.job());
        }
        dispatcher.time(task, workerId);
        servers.answered(task);
        remove(task);
        task.unserved.remove(workerId);
        if (misread == null && !missesAFile(report.result())) {
            task.unserved.forEach((id, fault) -> blame(task.job(), id, fault));
        }
        task.future.complete(report.result());
        return true;
    }

    private void resume(String job) {
        RunPause run = runs.get(job);
        if (run != null && run.moved()) {
            dispatcher.dispatchSoon();
        }
    }

    /** Another worker has done the task, so the fault was this one's own. */
    private void blame(String job, String workerId, Refusal fault) {
        if (fault.code().isOfAFilesBytes()) {
            outvote(
                    job,
                    workerId,
                    "another worker has read a file that it could not: "
                            + TaskFailures.shortened(fault).reason());
        } else {
            Stream.ofNullable(workers.get(workerId))
                    .forEach(worker -> faults.setAside(worker, job, fault.reason(), ticks));
        }
    }

    /** A damaged file that is replaced or removed before the second worker reads it shows nothing of the first. */
    private static boolean missesAFile(Result result) {
        return result instanceof ScanResult.Partial partial
                && partial.faults().stream().anyMatch(fault -> fault.code() == Code.FILE_CHANGED);
    }

    /** The first fault that a worker's own memory, disk or network could have caused. */
    private static @Nullable Refusal misread(List<Refusal> found) {
        return found.stream()
                .filter(fault -> fault.code().isOfAFilesBytes())
                .findFirst()
                .orElse(null);
    }

    public void reading(String taskId, String path) {
        OpenTask task = tasks.get(taskId);
        if (task != null) {
            task.losses.reading(path);
        }
    }

    public void tick() {
        ticks++;
        attrition.tick(workers.size());
        for (KnownWorker worker : List.copyOf(workers.values())) {
            if (ticks - worker.heardAt > LEASE_TICKS) {
                workers.remove(worker.poll.worker());
                forgetUnasked(worker);
                dispatcher.forget(worker);
                slots -= worker.poll.slots();
                if (!worker.hasLeft()) {
                    LOG.info("Worker {} is lost, with {} tasks", worker.poll.name(), worker.leases.size());
                    attrition.workerLost();
                    silent.lost(worker.poll.name(), ticks);
                }
                dropQuestions(worker);
                List.copyOf(worker.leases).forEach(task -> lose(task, worker, "it has stopped several workers"));
            } else if (ticks - worker.heardAt > POLL_TICKS) {
                dispatcher.answer(worker);
            }
        }
        for (OpenTask task : List.copyOf(stalled)) {
            if (ticks - task.since >= STALL_TICKS) {
                stalled.remove(task);
                servers.endTurn(task);
                dispatcher.enqueue(task);
            }
        }
        choosy.removeIf(this::endChoice);
        if (ticks % TICKS_PER_SECOND == 0) {
            List.copyOf(secondLooks.keySet()).forEach(this::giveUpIfUnseen);
            present().forEach(this::noteHungMounts);
            stalls.overdue(ticks).forEach(this::giveUpIfHopeless);
        }
        if (faults.expire(ticks) || runs.values().stream().anyMatch(run -> run.isProbeDue(ticks))) {
            dispatcher.dispatchSoon();
        }
        dispatcher.admitToServers();
        dispatcher.runStragglersTwice(tasks.values());
    }

    /** Why nothing of the job moves, if that is known. */
    public @Nullable String stall(String job) {
        if (workers.isEmpty() && !tasks.isEmpty() && ticks > LEASE_TICKS) {
            return "no worker is connected";
        }
        return stalls.cause(job, ticks);
    }

    /** Shows why nothing moves, although no task has stalled. */
    public void noteWait(String job, String cause) {
        stalls.show(job, cause, ticks);
    }

    /**
     * Whether the leader is to repeat a request of its own that has failed so. While the job has a run, it waits out an
     * outage as the run's tasks do, and a gate hears of that in the same way.
     */
    public boolean waitsOut(String job, IOException failure) {
        boolean waits = runs.containsKey(job)
                && (failure instanceof StoreDownException
                        || (onCluster && failure instanceof ExpiredCredentialsException));
        if (waits) {
            stalls.noteLeaderCutOff(job, "the leader must wait: " + failure.getMessage(), ticks);
        }
        return waits;
    }

    /** The cause, if a listing of the job has found its store down within the last ticks. */
    public @Nullable String listingOutage(String job, long withinTicks) {
        return stalls.listingOutage(job, ticks - withinTicks);
    }

    /** The cause, if the job's tasks have only stalled for so long within the last ticks, as on a full disk. */
    public @Nullable String stuck(String job, long withinTicks, long forTicks) {
        return servers.hasOtherReads(job) ? null : stalls.stuck(job, ticks - withinTicks, forTicks);
    }

    public int slots() {
        return slots;
    }

    /** What all workers have done for a job since this leader first heard from them, and what they have in hand. */
    public WorkerActivity activity(String job) {
        long filesBegun = workers.values().stream()
                .mapToLong(worker -> worker.activity(job).filesBegun())
                .sum();
        return new WorkerActivity(activity.getOrDefault(job, Activity.NONE), filesBegun);
    }

    public List<Reply.WorkerStatus> workers() {
        return present()
                .map(worker -> new Reply.WorkerStatus(
                        worker.poll.name(),
                        worker.poll.slots(),
                        worker.leases.size(),
                        worker.finished,
                        faults.cause(worker),
                        worker.poll.throttled() == null
                                ? null
                                : String.join("; ", worker.poll.throttled().values()),
                        worker.poll.throttled()))
                .toList();
    }

    public Fleet fleet() {
        return new Fleet(
                present()
                        .filter(worker -> onCluster && worker.lags(ticks))
                        .map(worker -> worker.poll.name())
                        .toList(),
                silent.names(present().map(worker -> worker.poll.name()), ticks),
                dispatcher.waitingTasks());
    }

    /** A worker that has left is remembered for one lease more, so that a late poll of it gets no task. */
    private Stream<KnownWorker> present() {
        return workers.values().stream().filter(worker -> !worker.isLeaving());
    }

    private Stream<OpenTask> tasksOf(String job) {
        return tasks.values().stream().filter(task -> task.job().equals(job));
    }

    /** A new leader has yet to hear of some workers. */
    public boolean knowsAllWorkers() {
        return ticks > 2 * POLL_TICKS + STALL_TICKS;
    }

    private KnownWorker known(String workerId) {
        return Objects.requireNonNull(workers.get(workerId));
    }

    /** Lets any worker have a task whose other workers are gone, or take none. */
    private boolean endChoice(OpenTask task) {
        if (!task.holders.isEmpty()
                || (idleTicks(task) <= CHOICE_TICKS && hasWorkerBesides(task.job(), task.avoided))) {
            return false;
        }
        task.avoided = task.choice.bar == null ? Set.of() : task.choice.avoided;
        dispatcher.dispatchSoon();
        return true;
    }

    /** Who seems to be alive decides only how soon a second look fails, and never whether one is needed. */
    private void giveUpIfUnseen(OpenTask task) {
        Long hadWorkerAt = secondLooks.computeIfPresent(
                task, (_, last) -> present().anyMatch(worker -> faults.mayRun(worker, task)) ? ticks : last);
        if (hadWorkerAt == null) {
            return;
        }
        if (task.holders.isEmpty()
                && task.stalledAt < 0
                && present().anyMatch(worker -> !worker.leases.isEmpty() && faults.mayRun(worker, task))) {
            task.waitedUntil = ticks;
        }
        long idle = ticks - Math.max(task.waitedUntil, lastMoveByJob.getOrDefault(task.job(), 0L));
        WorkerChoice.Finisher first = firstOf(task);
        if (ticks - hadWorkerAt > SECOND_WORKER_TICKS) {
            failUnseen(task, "");
        } else if (idle > SECOND_LOOK_TICKS + SECOND_LOOK_FACTOR * first.ticksTaken) {
            // Those behind it would go to the same worker, and hang there one after another.
            List<OpenTask> ended = secondLooks.keySet().stream()
                    .filter(each -> each.equals(task)
                            || (each.holders.isEmpty()
                                    && each.job().equals(task.job())
                                    && firstOf(each).id().equals(first.id())))
                    .toList();
            ended.forEach(each -> failUnseen(each, ""));
        }
    }

    private static WorkerChoice.Finisher firstOf(OpenTask secondLook) {
        return Objects.requireNonNull(secondLook.choice.bar).first();
    }

    /** A failure is no move of the job, or each of its other second looks would wait anew. */
    private void failUnseen(OpenTask task, String cause) {
        long lastMove = lastMoveByJob.getOrDefault(task.job(), 0L);
        remove(task);
        lastMoveByJob.put(task.job(), lastMove);
        task.future.completeExceptionally(
                new UnavailableException(Objects.requireNonNull(task.choice.bar).refusal() + cause));
    }

    /** A request to S3 ends by itself, but a call to a file system may hang for ever. */
    private void noteHungMounts(KnownWorker worker) {
        for (OpenTask task : worker.leases) {
            boolean waitsForMount = task.assignment.task() instanceof ListingTask.ListFiles listing
                    ? !Stores.isRemote(listing.folder())
                    : task.addressee != null && !hasWorkerBesides(task.job(), Set.of());
            if (waitsForMount) {
                stalls.noteSilence(task.job(), worker.poll.name(), idleTicks(task), ticks);
            }
        }
    }

    private long idleTicks(OpenTask task) {
        return ticks - Math.max(task.since, lastMoveByJob.getOrDefault(task.job(), 0L));
    }

    private void takeBack(KnownWorker worker, String job) {
        for (OpenTask task : List.copyOf(worker.leases)) {
            if (task.job().equals(job) && task.addressee == null) {
                requeue(task, worker);
                worker.revoked.add(task.id());
            }
        }
    }

    private void dropQuestions(KnownWorker worker) {
        List.copyOf(worker.questions.values()).forEach(task -> fail(task, new Result.Lost(List.of())));
    }

    private void forgetUnasked(KnownWorker worker) {
        if (!unasked.isEmpty()) {
            worker.poll.running().forEach(id -> unasked.remove(id, worker));
        }
    }

    private void troubled(OpenTask task, KnownWorker worker, Result.Trouble trouble) {
        switch (trouble) {
            case Result.Stalled stall -> stalled(task, worker, stall);
            case Result.Crashed crash -> {
                task.losses.crashed(crash.file());
                lose(task, worker, crash.cause());
            }
            case Result.Refused refused
            when passOn(
                    task,
                    worker,
                    Objects.requireNonNullElse(
                            misread(refused.refusals()), refused.refusals().getFirst())) -> {}
            case Result.Refused refused
            when servers.awaitsReturn(task, refused.refusals().getFirst()) ->
                postpone(
                        task,
                        worker,
                        new Result.Stalled(refused.refusals().getFirst().reason()));
            case Result.Refused refused
            when task.choice.bar != null && refused.refusals().getFirst().code() == Code.STORE_UNAVAILABLE ->
                failUnseen(task, toldTo(worker, refused.refusals().getFirst().reason()));
            case Result.Lost lost when lost.contradiction() != null && passOn(task, worker, lost.contradiction()) -> {}
            case Result.Refused _, Result.Lost _ -> fail(task, trouble);
        }
    }

    /** A store that one worker cannot reach or may not list, or a file that it cannot read, is tried by another. Returns whether it is. */
    private boolean passOn(OpenTask task, KnownWorker worker, Refusal refusal) {
        boolean mayBeOwn = refusal.code() == Code.STORE_UNAVAILABLE
                || refusal.code().isOfAFilesBytes()
                || (refusal.code() == Code.CREDENTIALS && ServerLimits.applyTo(task));
        if (!mayBeOwn || !task.addUnserved(worker.poll.worker(), refusal)) {
            return false;
        }
        Set<String> unserved = task.unserved.keySet();
        if (present().noneMatch(other -> !unserved.contains(other.poll.worker()) && faults.mayRun(other, task))) {
            return false;
        }
        avoid(task, unserved);
        requeue(task, worker);
        return true;
    }

    private void avoid(OpenTask task, Set<String> ids) {
        Set<String> all = Sets.union(task.avoided, ids);
        task.avoided = Set.copyOf(hasWorkerBesides(task.job(), all) ? all : ids);
        choosy.add(task);
    }

    private void stalled(OpenTask task, KnownWorker worker, Result.Stalled stall) {
        Code workerFault = stall.workerFault();
        if (workerFault == Code.PLACE_DIFFERS) {
            // Its mounts have changed, so it must say anew where it is.
            worker.admitted.remove(task.job());
            requeue(task, worker);
            return;
        }
        if (!onCluster && Stalls.lacksRoom(stall) && ++task.refusedWrites > REFUSED_WRITES_TO_GIVE_UP) {
            fail(task, Result.Refused.of(new Refusal(Code.WORK_STORE, stall.cause())));
            return;
        }
        RunPause run = runs.get(task.job());
        boolean waits = run != null && run.waitsOut(task, stall) && (onCluster || workerFault == null);
        if (workerFault != null) {
            faults.setAside(worker, task.job(), stall.cause(), ticks);
            // A full disk is waited out, like a full work store.
            if (!waits && workerFault != Code.WORK_STORE && faults.affectsAll(task.job()) && knowsAllWorkers()) {
                fail(task, Result.Refused.of(new Refusal(workerFault, stall.cause())));
                return;
            }
        }
        boolean alone = !hasWorkerBesides(task.job(), Set.of(worker.poll.worker()));
        // A worker that cannot answer its question holds up no job that has others.
        if (task.addressee == null || alone) {
            stalls.count(task, stall, idleTicks(task), ticks);
            if (run != null && waits) {
                run.failed(worker.poll.worker(), alone, stall.cause(), ticks);
            }
        }
        postpone(task, worker, stall);
    }

    private static String toldTo(KnownWorker worker, String cause) {
        return ". The worker " + worker.poll.name() + " was told: " + cause;
    }

    private void giveUpIfHopeless(String job) {
        RunPause run = runs.get(job);
        if (run != null && tasksOf(job).allMatch(task -> task.stalledAt < 0 || run.waitsFor(task))) {
            return;
        }
        stalls.reasonToGiveUp(tasksOf(job).toList(), lastMoveByJob.getOrDefault(job, 0L), ticks)
                .ifPresent(refusal -> refuse(job, refusal));
    }

    private void postpone(OpenTask task, KnownWorker worker, Result.Stalled stall) {
        String id = worker.poll.worker();
        boolean alone = !hasWorkerBesides(task.job(), Set.of(id));
        stalls.note(task, id, alone, stall, ticks);
        boolean hasOther = present().anyMatch(other -> !other.equals(worker) && faults.mayRun(other, task));
        if (stall.storeDown() && hasOther && task.addressee == null) {
            avoid(task, Set.of(id));
        } else if (stall.storeDown() && task.choice.bar != null && ticks - task.submittedAt > SECOND_WORKER_TICKS) {
            failUnseen(task, toldTo(worker, stall.cause()));
            return;
        }
        if (worker.release(task)) {
            task.since = ticks;
            stalled.add(task);
        }
    }

    private void lose(OpenTask task, KnownWorker worker, String cause) {
        // A worker may have lived until its next poll was due.
        task.losses.add(Math.max(0, worker.heardAt - task.since) + TICKS_PER_SECOND, attrition);
        if (!task.losses.areHopeless()) {
            requeue(task, worker);
            return;
        }
        String what = Objects.requireNonNullElse(
                task.losses.culprit(), "the task " + task.traits.kind().type().getSimpleName());
        fail(task, Result.Refused.of(new Refusal(Code.FILE_STOPS_WORKERS, what + ": cannot be worked on: " + cause)));
    }

    private void fail(OpenTask task, Result.Trouble trouble) {
        remove(task);
        task.future.completeExceptionally(new TaskFailedException(trouble));
    }

    private void requeue(OpenTask task, KnownWorker worker) {
        if (worker.release(task)) {
            servers.takeBack(task, worker);
            dispatcher.enqueue(task);
        }
    }

    private void remove(OpenTask task) {
        tasks.remove(task.id());
        stalls.moved(task);
        dispatcher.close(task);
        stalled.remove(task);
        choosy.remove(task);
        secondLooks.remove(task);
        if (task.addressee == null) {
            lastMoveByJob.put(task.job(), ticks);
        }
        if (task.addressee != null) {
            task.addressee.questions.remove(task.job(), task);
        }
        for (KnownWorker worker : List.copyOf(task.holders)) {
            worker.release(task);
            worker.revoked.add(task.id());
        }
    }
}
