package shardproof.control.schedule;

import static shardproof.control.session.Environment.TICKS_PER_SECOND;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.api.Activity;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.WorkerActivity;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.session.TaskFailedException;
import shardproof.task.Assignment;
import shardproof.task.Report;
import shardproof.task.Result;

/**
 * The open tasks and their leases: soft state of the leader, used only on its loop. Leases serve speed alone. A task's
 * future completes once, with the first result from any worker, so a dead, slow or woken worker never counts twice.
 */
public final class Scheduler {
    private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);
    private static final int POLL_TICKS = TICKS_PER_SECOND * 8 / 10;
    private static final int LEASE_TICKS = 5 * TICKS_PER_SECOND;
    private static final int STALL_TICKS = TICKS_PER_SECOND;

    private static final int LOSSES_TO_REFUSE = 5;

    private static final int REFUSED_WRITES_TO_GIVE_UP = 30;

    private final Dispatcher dispatcher;
    private final Map<String, OpenTask> tasks = new LinkedHashMap<>();
    private final Set<OpenTask> stalled = new LinkedHashSet<>();
    private final Set<OpenTask> narrow = new LinkedHashSet<>();
    private final Map<String, KnownWorker> workers = new LinkedHashMap<>();

    /** Who holds tasks that this leader has not asked for, as after a fail-over. */
    private final Map<String, KnownWorker> unasked = new HashMap<>();

    private final Map<String, Activity> activity = new HashMap<>();
    private final Stalls stalls = new Stalls();
    private final WorkerFaults faults = new WorkerFaults(() -> (int) present().count());

    private long ticks;
    private final boolean waitsForRoom;
    private long submitted;
    private int slots;

    public Scheduler(Executor loop) {
        this(loop, true);
    }

    /** Under {@code --state} nobody makes room while the command holds the folder, so it does not wait for that. */
    public Scheduler(Executor loop, boolean waitsForRoom) {
        this.waitsForRoom = waitsForRoom;
        dispatcher = new Dispatcher(loop, () -> ticks, faults);
    }

    /** The future fails with {@link TaskFailedException}, or is cancelled. */
    public CompletableFuture<Result> submit(Assignment assignment) {
        return submit(assignment, Placement.anywhere());
    }

    /** A task that only some workers may run fails as {@link Result.Lost} once none of them can. */
    public CompletableFuture<Result> submit(Assignment assignment, Placement placement) {
        OpenTask task = tasks.get(assignment.id());
        if (task == null) {
            task = new OpenTask(assignment, submitted++, null, placement);
            tasks.put(assignment.id(), task);
            dispatcher.open(task);
            if (placement.isNarrow()) {
                narrow.add(task);
            }
            KnownWorker holder = unasked.remove(assignment.id());
            if (holder != null && placement.allows(holder.poll.worker())) {
                holder.lease(task, ticks);
            } else {
                dispatcher.enqueue(task);
            }
            return task.future;
        }
        Placement first = task.placement;
        return task.future.whenComplete((result, failure) -> placement.finishedLike(first));
    }

    public boolean canPlace(String job, Placement placement) {
        return present().anyMatch(worker -> faults.mayRun(worker, job, placement));
    }

    /** The ids of the workers that may run the job's tasks. */
    public List<String> workersFor(String job) {
        return present()
                .filter(worker -> faults.mayRun(worker, job, Placement.anywhere()))
                .map(worker -> worker.poll.worker())
                .toList();
    }

    /** From now on, a worker takes a job's tasks only once {@link #admit} has named it. */
    public void requireAdmission() {
        faults.requireAdmission();
    }

    /**
     * Gives a task to each worker that has answered the job's last one, {@code but} for some. The futures are by worker, and fail with {@link
     * TaskFailedException} if it is lost.
     */
    public Map<String, CompletableFuture<Result>> askEach(String job, Set<String> but, Supplier<Assignment> question) {
        Map<String, CompletableFuture<Result>> answers = new LinkedHashMap<>();
        present()
                .filter(worker -> !worker.questions.containsKey(job) && !but.contains(worker.poll.worker()))
                .forEach(worker -> {
                    OpenTask task = new OpenTask(question.get(), submitted++, worker, Placement.anywhere());
                    tasks.put(task.id(), task);
                    worker.questions.put(job, task);
                    dispatcher.open(task);
                    dispatcher.enqueue(task);
                    answers.put(worker.poll.worker(), task.future);
                });
        return answers;
    }

    /**
     * Admits the workers that have {@code answered}, but for the {@code blind}, and sets those and the silent aside. If
     * only blind ones are left, the job's tasks are refused.
     *
     * @return how many workers have lost their admission
     */
    public long admit(String job, Set<String> answered, Map<String, String> blind) {
        List<KnownWorker> before =
                present().filter(worker -> faults.isAdmitted(worker, job)).toList();
        present().forEach(worker -> {
            String id = worker.poll.worker();
            if (blind.containsKey(id)) {
                faults.exclude(worker, job, blind.get(id), ticks);
            } else if (answered.contains(id)) {
                faults.admit(worker, job);
            } else if (worker.questions.containsKey(job)) {
                faults.exclude(worker, job, "it takes too long to look at the job's input", ticks);
            }
        });
        dispatcher.dispatchSoon();
        if (!blind.isEmpty()
                && knowsAllWorkers()
                && present().allMatch(worker -> blind.containsKey(worker.poll.worker()))) {
            Result.Refused refused = Result.Refused.of(new Refusal(
                    Code.STORE_UNAVAILABLE, blind.values().iterator().next()));
            List<OpenTask> ended = tasksOf(job).toList();
            ended.forEach(this::remove);
            ended.forEach(task -> task.future.completeExceptionally(new TaskFailedException(refused)));
        }
        return before.stream().filter(worker -> !faults.isAdmitted(worker, job)).count();
    }

    /** Whether some worker could be admitted to the job, and is either due to be asked or the only hope. */
    public boolean hasStrangers(String job) {
        boolean anyAdmitted = present().anyMatch(worker -> faults.isAdmitted(worker, job));
        return present()
                .anyMatch(worker -> !faults.isAdmitted(worker, job)
                        && !worker.questions.containsKey(job)
                        && !(anyAdmitted && faults.isSetAside(worker, job)));
    }

    public boolean hasTasks(String job) {
        return dispatcher.hasOpen(job);
    }

    public void cancel(String job) {
        workers.values().forEach(worker -> worker.admitted.remove(job));
        List<OpenTask> ended = tasksOf(job).toList();
        ended.forEach(this::remove);
        ended.forEach(task -> task.future.completeExceptionally(new CancellationException()));
    }

    public CompletableFuture<Reply.Assigned> poll(Request.Poll poll) {
        KnownWorker worker = workers.computeIfAbsent(poll.worker(), _ -> {
            slots += poll.slots();
            return new KnownWorker(poll);
        });
        if (poll.sequence() < worker.poll.sequence()) {
            return CompletableFuture.completedFuture(new Reply.Assigned(List.of(), List.of(), workers.size()));
        }
        dispatcher.answer(worker);
        forgetUnasked(worker);
        slots += poll.slots() - worker.poll.slots();
        poll.activity()
                .forEach((job, now) -> activity.merge(
                        job, now.total().since(worker.activity(job).total()), Activity::plus));
        worker.poll = poll;
        worker.heardAt = ticks;
        worker.fleet = workers.size();
        worker.reply = new CompletableFuture<>();
        // What the worker does not hold never reached it. What it holds from an earlier leader need not run twice.
        Set<String> running = Set.copyOf(poll.running());
        worker.revoked.retainAll(running);
        for (OpenTask task : List.copyOf(worker.leases)) {
            if (!running.contains(task.id())) {
                requeue(task, worker);
            }
        }
        for (String id : poll.running()) {
            OpenTask task = tasks.get(id);
            if (task == null && !worker.revoked.contains(id)) {
                unasked.put(id, worker);
            } else if (task != null
                    && task.holders.isEmpty()
                    && task.placement.allows(poll.worker())
                    && dispatcher.withdraw(task)) {
                worker.lease(task, ticks);
            }
        }
        worker.reserved &= worker.leases.stream().anyMatch(OpenTask::runsAlone);
        if (worker.hasLeft()) {
            LOG.info("Worker {} has left, and handed back its tasks", poll.name());
            dispatcher.forget(worker);
            dropQuestions(worker);
            dispatcher.answer(worker);
            dispatcher.dispatchSoon();
        } else if (poll.wanted() > 0) {
            dispatcher.hold(worker);
        } else {
            dispatcher.ask(worker);
            dispatcher.squeezeInListing(worker);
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
        // A worker may repeat the report for which the task is now asked of another.
        if (!task.placement.allows(workerId)) {
            return false;
        }
        task.placement.finishedBy(workerId);
        KnownWorker worker = workers.get(workerId);
        if (report.result() instanceof Result.Trouble trouble) {
            // Trouble may be a woken worker's own, or long past, so only a holder's counts.
            if (worker != null && task.holders.contains(worker)) {
                troubled(task, worker, trouble);
            }
            return true;
        }
        if (worker != null) {
            worker.finished++;
        }
        dispatcher.time(task);
        remove(task);
        task.future.complete(report.result());
        return true;
    }

    public void reading(String taskId, String path) {
        OpenTask task = tasks.get(taskId);
        if (task != null) {
            task.file = path;
        }
    }

    public void tick() {
        ticks++;
        for (KnownWorker worker : List.copyOf(workers.values())) {
            if (ticks - worker.heardAt > LEASE_TICKS) {
                workers.remove(worker.poll.worker());
                forgetUnasked(worker);
                dispatcher.forget(worker);
                slots -= worker.poll.slots();
                if (!worker.hasLeft()) {
                    LOG.info("Worker {} is lost, with {} tasks", worker.poll.name(), worker.leases.size());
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
                dispatcher.enqueue(task);
            }
        }
        for (OpenTask task : List.copyOf(narrow)) {
            if (narrow.contains(task) && !canPlace(task.job(), task.placement)) {
                fail(task, new Result.Lost(List.of()));
            }
        }
        if (faults.expire(ticks)) {
            dispatcher.dispatchSoon();
        }
        dispatcher.runStragglersTwice(tasks.values());
    }

    /** Why nothing moves, if that is known. */
    public @Nullable String stall() {
        if (workers.isEmpty() && !tasks.isEmpty() && ticks > LEASE_TICKS) {
            return "no worker is connected";
        }
        return stalls.cause(ticks);
    }

    /** Notes why the job's tasks wait for its nodes. If they are {@code stuck}, a check waits with them only for a while. */
    public void noteWait(String job, String cause, boolean stuck) {
        stalls.show(cause, ticks);
        if (stuck) {
            stalls.noteStuck(job, cause, ticks);
        }
    }

    /** Notes that a store was down some ticks ago, which ends the checks that had begun by then. */
    public void noteOutage(String job, String cause, long ticksAgo) {
        stalls.show(cause, ticks);
        stalls.noteOutage(job, cause, ticks - ticksAgo);
    }

    /** By id, the names of the workers that have yet to answer the job's last question. */
    public Map<String, String> silent(String job) {
        Map<String, String> names = new LinkedHashMap<>();
        present()
                .filter(worker -> worker.questions.containsKey(job))
                .forEach(worker -> names.put(worker.poll.worker(), worker.poll.name()));
        return names;
    }

    /** The cause, if a listing of the job has found its store down within the last ticks. */
    public @Nullable String listingOutage(String job, long withinTicks) {
        return stalls.listingOutage(job, ticks - withinTicks);
    }

    /** The cause, if the job's tasks have only stalled for so long within the last ticks, as on a full disk. */
    public @Nullable String stuck(String job, long withinTicks, long forTicks) {
        return stalls.stuck(job, ticks - withinTicks, forTicks);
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
                        worker.poll.throttled()))
                .toList();
    }

    /** A worker that has left is remembered for one lease more, so that a late poll of it gets no task. */
    private Stream<KnownWorker> present() {
        return workers.values().stream().filter(worker -> !worker.hasLeft());
    }

    private Stream<OpenTask> tasksOf(String job) {
        return tasks.values().stream().filter(task -> task.job().equals(job));
    }

    /** A new leader has yet to hear of some workers. */
    private boolean knowsAllWorkers() {
        return ticks > 2 * POLL_TICKS + STALL_TICKS;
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
                task.file = crash.file();
                lose(task, worker, crash.cause());
            }
            case Result.Refused _, Result.Lost _ -> fail(task, trouble);
        }
    }

    private void stalled(OpenTask task, KnownWorker worker, Result.Stalled stall) {
        Code workerFault = stall.workerFault();
        boolean ownDisk = workerFault == null ? !stall.storeDown() : workerFault == Code.WORK_STORE;
        if (!waitsForRoom && ownDisk && ++task.refusedWrites > REFUSED_WRITES_TO_GIVE_UP) {
            fail(task, Result.Refused.of(new Refusal(Code.WORK_STORE, stall.cause())));
            return;
        }
        if (workerFault != null) {
            faults.setAside(worker, task.job(), stall.cause(), ticks);
            // A full disk is waited out, like a full work store.
            if (workerFault != Code.WORK_STORE && faults.affectsAll(task.job()) && knowsAllWorkers()) {
                fail(task, Result.Refused.of(new Refusal(workerFault, stall.cause())));
                return;
            }
        }
        stalls.note(task, stall, ticks);
        if (worker.release(task)) {
            task.since = ticks;
            stalled.add(task);
        }
    }

    private void lose(OpenTask task, KnownWorker worker, String cause) {
        if (++task.losses < LOSSES_TO_REFUSE) {
            requeue(task, worker);
            return;
        }
        String what = task.file != null
                ? task.file
                : "the task " + task.traits.kind().type().getSimpleName();
        fail(task, Result.Refused.of(new Refusal(Code.FILE_STOPS_WORKERS, what + ": cannot be worked on: " + cause)));
    }

    private void fail(OpenTask task, Result.Trouble trouble) {
        remove(task);
        task.future.completeExceptionally(new TaskFailedException(trouble));
    }

    private void requeue(OpenTask task, KnownWorker worker) {
        if (worker.release(task)) {
            dispatcher.enqueue(task);
        }
    }

    private void remove(OpenTask task) {
        tasks.remove(task.id());
        stalls.moved(task);
        dispatcher.close(task);
        stalled.remove(task);
        narrow.remove(task);
        if (task.addressee != null) {
            task.addressee.questions.remove(task.job(), task);
        }
        for (KnownWorker worker : List.copyOf(task.holders)) {
            worker.release(task);
            worker.revoked.add(task.id());
        }
    }
}
