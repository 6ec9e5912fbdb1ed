package shardproof.worker;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.input.database.ConnectionLease;
import shardproof.store.Store;
import shardproof.task.Assignment;
import shardproof.task.JobContext;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.ScanTask;
import shardproof.worker.runtime.DatabaseConnections;
import shardproof.worker.runtime.FindingOutbox;
import shardproof.worker.runtime.ScanLimit;
import shardproof.worker.runtime.Scanners;
import shardproof.worker.runtime.SpillDirectory;
import shardproof.worker.runtime.TaskContext;

/** Pulls tasks, runs them and hands in their results. It keeps nothing that matters: it may die at any moment. */
public final class Worker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
    private static final Duration HEARTBEAT = Duration.ofSeconds(1);

    /** How often some worker of a fleet without room polls, and so how long a step of a gate waits to be squeezed in. */
    private static final Duration FLEET_HEARTBEAT = Duration.ofMillis(20);

    private static final Duration RETRY = Duration.ofMillis(200);
    private static final Duration RETRY_WHEN_TURNED_AWAY = Duration.ofSeconds(5);
    private static final Duration CLOSE_WAIT = Duration.ofSeconds(2);
    private static final Duration LEAVE_WAIT = Duration.ofMillis(1500);

    /** Kubernetes, and the spot machines of Google and Azure, allow 30 s. */
    private static final Duration DRAIN_WAIT = Duration.ofSeconds(20);

    private static final Duration DRAIN_CHECK = Duration.ofMillis(20);
    private static final int MAX_REPORTS = 32;

    /** Beyond so many jobs, those that have had no new task for a while are dropped. Any number may be at work. */
    private static final int KEPT_CONTEXTS = 32;

    private static final Duration CONTEXT_IDLE = Duration.ofSeconds(10);
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private final String id = UUID.randomUUID().toString();
    private final String name;
    private final Api api;
    private final Store store;
    private final Path folder;
    private final int slots;
    private final ExecutorService threads;
    private final Runner runner;
    private final FindingOutbox findings;

    /** Tasks from their assignment until their report is answered. */
    private final Set<String> held = ConcurrentHashMap.newKeySet();

    private final Set<String> dropped = ConcurrentHashMap.newKeySet();
    private final Map<String, ConnectionLease> connectionLeases = new ConcurrentHashMap<>();
    private final BlockingQueue<Outgoing> reports = new LinkedBlockingQueue<>();
    private final AtomicInteger sharesTaken = new AtomicInteger();
    private final Semaphore placeFreed = new Semaphore(0);
    private final Map<String, Contexts> taskContexts = new ConcurrentHashMap<>();
    private final Scanners scanners = new Scanners(HEAP_BYTES);
    private final ScanLimit scanLimit;
    private final Stopwatch sincePoll = Stopwatch.createStarted();
    private volatile int capacity;
    private volatile boolean leaving;
    private volatile boolean leaderIsAway;
    private volatile boolean closing;
    private long sequence;
    private long heartbeatMillis = HEARTBEAT.toMillis();

    /** What a job's ordinary tasks share, and what its light ones do. */
    private record Contexts(String workFolder, TaskContext whole, TaskContext light, Stopwatch sinceLastTask) {}

    /** After any but the {@code last} report of a task, this worker goes on with it. */
    private record Outgoing(Report report, boolean last) {}

    private interface Step {
        void run() throws InterruptedException;
    }

    /** Does what {@link TaskRunner#run} does. */
    public interface Runner {
        Report run(Assignment assignment, TaskContext taskContext, Consumer<String> beforeFile);
    }

    private Worker(String name, Api api, Store store, Path folder, int slots, ExecutorService threads, Runner runner) {
        this.threads = threads;
        this.runner = runner;
        this.name = name;
        this.api = api;
        findings = new FindingOutbox(api, store);
        this.store = store;
        this.folder = folder;
        this.slots = slots;
        scanLimit = new ScanLimit(slots);
        this.capacity = Math.min(slots, TaskContext.mostTasks(HEAP_BYTES));
    }

    /** Starts a worker that keeps {@code slots} cores busy, and copies large files to {@code folder}. */
    public static Worker start(String name, Api api, Store store, Path folder, int slots) {
        ExecutorService threads = Executors.newCachedThreadPool(
                Thread.ofPlatform().daemon().name("worker-", 0).factory());
        return start(name, api, store, folder, slots, threads, TaskRunner::run);
    }

    /** The same on given threads, which end with the worker, and with a stand-in for the work, as in a load test. */
    public static Worker start(
            String name, Api api, Store store, Path folder, int slots, ExecutorService threads, Runner runner) {
        Worker worker = new Worker(name, api, store, folder, slots, threads, runner);
        try {
            SpillDirectory.clear(folder);
        } catch (IOException e) {
            LOG.warn("Cannot clear {}: {}", folder, e.toString());
        }
        worker.repeat(worker::poll);
        List<Outgoing> unanswered = new ArrayList<>();
        worker.repeat(() -> worker.handIn(unanswered));
        return worker;
    }

    /** Takes no more tasks, and gives those that it has some time to end. A scan ends early, with a checkpoint. */
    public void drain() {
        leaving = true;
        LOG.info("This worker takes no more tasks, and ends the {} that it has", held.size());
        Stopwatch waited = Stopwatch.createStarted();
        while (!held.isEmpty() && !leaderIsAway && waited.elapsed().compareTo(DRAIN_WAIT) < 0) {
            Uninterruptibles.sleepUninterruptibly(DRAIN_CHECK);
        }
    }

    /** Hands its tasks back, so that they are not counted as lost, and stops. */
    @Override
    public void close() {
        if (threads.isShutdown()) {
            return;
        }
        // Set before the tasks are interrupted, which would end them with faults that are not their files'.
        closing = true;
        List<Outgoing> finished = new ArrayList<>();
        reports.drainTo(finished);
        threads.shutdownNow();
        connectionLeases.values().forEach(ConnectionLease::end);
        Thread farewell = Thread.ofPlatform().daemon().start(() -> leave(Lists.transform(finished, Outgoing::report)));
        Uninterruptibles.joinUninterruptibly(farewell, LEAVE_WAIT);
        farewell.interrupt();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(threads, CLOSE_WAIT);
        scanners.clear();
    }

    private void leave(List<Report> finished) {
        try {
            if (!finished.isEmpty()) {
                api.call(new Request.Finish(id, List.copyOf(finished)));
            }
            api.call(new Request.Poll(id, name, JobContext.SOFTWARE, Long.MAX_VALUE, 0, 0, List.of(), Map.of(), null));
        } catch (RuntimeException e) {
            LOG.debug("The leader did not hear that this worker leaves", e);
        }
    }

    private void repeat(Step step) {
        threads.execute(() -> {
            try {
                while (!threads.isShutdown()) {
                    attempt(step);
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private void attempt(Step step) throws InterruptedException {
        try {
            step.run();
            leaderIsAway = false;
        } catch (UnavailableException e) {
            leaderIsAway = true;
            Thread.sleep(RETRY);
        } catch (RuntimeException | OutOfMemoryError e) {
            if (!threads.isShutdown()) {
                LOG.warn("{}", e instanceof BadInputException ? e.getMessage() : e.toString());
                Thread.sleep(RETRY_WHEN_TURNED_AWAY);
            }
        }
    }

    private void poll() throws InterruptedException {
        placeFreed.drainPermits();
        awaitPlace();
        findings.repeat();
        sincePoll.reset().start();
        long askedAtNanos = System.nanoTime();
        Map<String, String> throttled = store.throttling();
        Reply.Assigned reply = api.call(new Request.Poll(
                id,
                name,
                JobContext.SOFTWARE,
                ++sequence,
                leaving ? 0 : slots,
                freePlaces(),
                List.copyOf(held),
                Map.copyOf(Maps.transformValues(taskContexts, each -> each.whole.counters.activity())),
                throttled.isEmpty() ? null : throttled,
                store.latencies()));
        store.shareRequestsAmong(reply.workers());
        heartbeatMillis = Math.clamp(
                reply.workers() * FLEET_HEARTBEAT.toMillis(), HEARTBEAT.toMillis() / 10, HEARTBEAT.toMillis());
        dropped.clear();
        dropped.addAll(reply.dropped());
        connectionLeases.forEach((task, lease) -> {
            if (reply.connected().contains(task)) {
                lease.renew(askedAtNanos);
            } else if (dropped.contains(task)) {
                lease.end();
            }
        });
        if (reply.workFolder() != null) {
            taskContexts.values().removeIf(each -> !each.workFolder.equals(reply.workFolder()));
        }
        for (Assignment assignment : reply.tasks()) {
            if (!leaving && held.add(assignment.id())) {
                if (reply.connected().contains(assignment.id())) {
                    connectionLeases.put(
                            assignment.id(),
                            new ConnectionLease(
                                    askedAtNanos,
                                    Objects.requireNonNull(assignment.load()).leaseTerm()));
                }
                sharesTaken.addAndGet(assignment.shares());
                start(assignment);
            }
        }
    }

    /** Waits until there is room for a task, or a heartbeat is due. The leader counts from when it got the last poll, which it may have held. */
    private void awaitPlace() throws InterruptedException {
        while (freePlaces() == 0 && sincePoll.elapsed().toMillis() < heartbeatMillis) {
            var _ = placeFreed.tryAcquire(ScanLimit.SAMPLE_GAP.toMillis(), TimeUnit.MILLISECONDS);
            scanLimit.sample();
        }
    }

    /** Any task that the leader sends may be a scan. */
    private int freePlaces() {
        int places = capacity - Math.ceilDiv(sharesTaken.get(), Assignment.SHARES_A_PLACE);
        return leaving ? 0 : Math.clamp(places, 0, scanLimit.room());
    }

    private void start(Assignment assignment) {
        Runnable task = () -> executeUnderLease(assignment);
        // A thread that waits for a database looks runnable, and the server has a limit of its own.
        Runnable counted =
                assignment.task() instanceof ScanTask.Scan && assignment.load() == null ? scanLimit.take(task) : task;
        threads.execute(() -> {
            counted.run();
            if (freePlaces() > 0) {
                placeFreed.release();
            }
        });
    }

    private void executeUnderLease(Assignment assignment) {
        ConnectionLease lease = connectionLeases.get(assignment.id());
        if (lease == null) {
            execute(assignment);
        } else {
            ScopedValue.where(DatabaseConnections.LEASE, lease).run(() -> execute(assignment));
            connectionLeases.remove(assignment.id(), lease);
        }
    }

    private void execute(Assignment assignment) {
        long beganMillis = System.currentTimeMillis();
        Report report;
        try {
            TaskContext taskContext = taskContext(assignment);
            try (var files = taskContext.counters.new TaskFiles(assignment.task())) {
                report = runInParts(assignment, taskContext, path -> {
                    beforeFile(assignment, path);
                    files.begin();
                });
            }
        } catch (LinkageError e) {
            // A class that has failed to load or initialise never recovers, so the thread's handler ends the process.
            throw e;
        } catch (RuntimeException | Error e) {
            Result stalled = new Result.Stalled(String.valueOf(e.getMessage()));
            report = new Report(assignment.id(), assignment.job(), assignment.revision(), stalled, 0, 0, 0);
        }
        LOG.debug(
                "Task {} {} began at {}, took {} ms and read {} bytes",
                assignment.task().getClass().getSimpleName(),
                assignment.id(),
                beganMillis,
                System.currentTimeMillis() - beganMillis,
                report.bytesRead());
        if (leaving && report.result() instanceof Result.Stalled) {
            held.remove(assignment.id());
        } else if (!closing) {
            reports.add(new Outgoing(report, true));
        }
        sharesTaken.addAndGet(-assignment.shares());
    }

    private Report runInParts(Assignment assignment, TaskContext taskContext, Consumer<String> beforeFile) {
        Report report = runner.run(assignment, taskContext, beforeFile);
        while (report.result() instanceof ScanResult.Checkpoint checkpoint && !leaving) {
            reports.add(new Outgoing(report, false));
            report = runner.run(assignment.after(checkpoint), taskContext, beforeFile);
        }
        return report;
    }

    private void beforeFile(Assignment assignment, String path) {
        if (dropped.contains(assignment.id()) || threads.isShutdown()) {
            throw new CancellationException("nobody waits for this task");
        }
        if (assignment.careful()) {
            try {
                api.call(new Request.Reading(assignment.id(), path));
            } catch (UnavailableException e) {
                throw new CancellationException(e.getMessage());
            }
        }
    }

    private TaskContext taskContext(Assignment assignment) {
        synchronized (taskContexts) {
            Contexts known = taskContexts.get(assignment.job());
            if (known == null || !known.whole.revision().equals(assignment.revision())) {
                Reply.Context context = api.call(new Request.Context(assignment.job()));
                if (!context.revision().equals(assignment.revision())) {
                    throw new CancellationException("the job has changed");
                }
                boolean anyDropped = taskContexts.size() >= KEPT_CONTEXTS
                        && taskContexts
                                .values()
                                .removeIf(each -> each.sinceLastTask.elapsed().compareTo(CONTEXT_IDLE) > 0);
                if (known != null || anyDropped) {
                    scanners.clear();
                }
                TaskContext whole = new TaskContext(context, store, folder, slots, HEAP_BYTES, scanners);
                whole.findings = Optional.of(findings);
                whole.isLeaving = () -> leaving;
                known = new Contexts(
                        context.workFolder(),
                        whole,
                        new TaskContext(whole, Assignment.SHARES_A_PLACE),
                        Stopwatch.createUnstarted());
                taskContexts.put(assignment.job(), known);
            }
            known.sinceLastTask.reset().start();
            capacity = known.whole.capacity;
            return assignment.light() ? known.light : known.whole;
        }
    }

    private void handIn(List<Outgoing> unanswered) throws InterruptedException {
        if (unanswered.isEmpty()) {
            unanswered.add(reports.take());
            reports.drainTo(unanswered, MAX_REPORTS - 1);
        }
        Reports.handIn(api, id, Lists.transform(unanswered, Outgoing::report));
        unanswered.stream().filter(Outgoing::last).forEach(each -> held.remove(each.report.id()));
        unanswered.clear();
    }
}
