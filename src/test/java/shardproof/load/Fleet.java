package shardproof.load;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.AtomicLongMap;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import shardproof.cluster.ClusterClient;
import shardproof.cluster.access.Credential;
import shardproof.job.FileRole;
import shardproof.reconcile.Side;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.task.Assignment;
import shardproof.task.CompareTask;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.ProbeTask;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.ScanTask;
import shardproof.task.ScratchTask;
import shardproof.task.Task;
import shardproof.worker.Worker;
import shardproof.worker.runtime.ProgressCounters;

/** Real workers, each with its own TLS connections, whose tasks sleep for their {@link Costs} and then give {@link Answers}. */
final class Fleet implements AutoCloseable {
    static final int SLOTS = 8;

    /** Hashes spread its requests evenly, so one prefix with its share of them stands for all. */
    private static final String WORK_STORE = "work";

    /** How often a task takes note of how many others share its cores. */
    private static final double STEP_SECONDS = 0.5;

    /** Tasks run to their end, by kind. */
    final AtomicLongMap<String> finished = AtomicLongMap.create();

    /** What those tasks would have asked of the work store, by kind. */
    final AtomicLongMap<String> workRequests = AtomicLongMap.create();

    /** What their listings and probes would have asked of the input, by kind. */
    final AtomicLongMap<String> inputRequests = AtomicLongMap.create();

    /** The same for the HEADs of archive files. */
    private final AtomicLongMap<String> fileRequests = AtomicLongMap.create();

    /** The kinds of task that have run although their costs are not modelled. */
    final Set<String> uncharged = ConcurrentHashMap.newKeySet();

    /** The listings that workers have taken part in. */
    final Set<String> listings = ConcurrentHashMap.newKeySet();

    /** When each scan first ended, by {@link System#nanoTime}. */
    final Map<String, Long> scanEndNanos = new ConcurrentHashMap<>();

    /** Whether tasks end at once. Their requests still count. */
    volatile boolean skipWaits;

    private final Map<String, Costs> costsByJob;
    private final int workPrefixes;
    private final Store store = Stores.open(Map.of());
    private final List<Worker> workers = new ArrayList<>();
    private final Map<String, AtomicLong> nextRequestNanos = new ConcurrentHashMap<>();

    Fleet(
            Map<String, Costs> costsByJob,
            int workPrefixes,
            String servers,
            Credential credential,
            int count,
            Path folder) {
        this.costsByJob = costsByJob;
        this.workPrefixes = workPrefixes;
        for (int number = 0; number < count; number++) {
            AtomicInteger computing = new AtomicInteger();
            workers.add(Worker.start(
                    "simulated-" + number,
                    ClusterClient.connect(servers, credential),
                    store,
                    folder,
                    SLOTS,
                    Executors.newVirtualThreadPerTaskExecutor(),
                    (assignment, taskContext, beforeFile) ->
                            run(assignment, computing, taskContext.counters, beforeFile)));
        }
    }

    /** Reports what the workers have done since the last count. */
    void count(String step, Map<String, Number> figures) {
        Preconditions.checkState(uncharged.isEmpty(), "Costs has no model of %s", uncharged);
        figures.put("requests that list other jobs' archives for the " + step, inputRequests.get("Remains"));
        ImmutableMap.of(
                        "tasks",
                        finished,
                        "listing and probing requests",
                        inputRequests,
                        "requests about single files",
                        fileRequests,
                        "requests to the work store",
                        workRequests)
                .forEach((what, byKind) -> {
                    String name = what + " for the " + step;
                    System.out.println(name + ": " + new TreeMap<>(byKind.asMap()));
                    figures.put(name, byKind.sum());
                    byKind.clear();
                });
    }

    /** Ends workers without a word to the leader. */
    void lose(int count) {
        List<Worker> lost = workers.subList(0, count);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            lost.forEach(worker -> threads.execute(worker::close));
        }
        lost.clear();
    }

    @Override
    public void close() {
        lose(workers.size());
        store.close();
    }

    private Report run(
            Assignment assignment, AtomicInteger computing, ProgressCounters counters, Consumer<String> beforeFile) {
        Task<?> task = assignment.task();
        Costs costs = Objects.requireNonNull(costsByJob.get(assignment.job()));
        Result result = costs.answers().of(task);
        Costs.Cost cost = costs.of(task, result);
        if (cost.equals(Costs.Cost.UNKNOWN)) {
            uncharged.add(task.getClass().getSimpleName());
        }
        InputRequests.Count asked = new InputRequests(costs.answers()).of(task, result);
        double inputSeconds = (double) asked.inTurn() * Costs.REQUEST_SECONDS;
        if (task instanceof ProbeTask.Expiry question) {
            InputRequests.Count heads = new InputRequests(costs.answers()).aboutFiles(question);
            String job = question.archive() == null
                    ? assignment.job()
                    : question.archive().layout().name();
            inputSeconds +=
                    Math.max((double) heads.inTurn() * Costs.REQUEST_SECONDS, queueFor(job, (double) heads.all()));
            fileRequests.addAndGet(task.getClass().getSimpleName(), heads.all());
        }
        double waitSeconds = Math.max(cost.waitSeconds(), queueFor(WORK_STORE, cost.workRequests() / workPrefixes));
        if (task instanceof ListingTask.ListFiles listing) {
            listings.add(listing.pass());
            long listed = Costs.listedFiles((ListingResult.Listed) result);
            sleep(Math.max(inputSeconds, queueFor(listing.folder(), (double) asked.all())), listed, counters::listed);
            sleep(waitSeconds);
        } else if (task instanceof ScratchTask.Sweep sweep) {
            sleep(waitSeconds, sweep.live().size(), counters::listed);
        } else {
            sleep(inputSeconds + waitSeconds, cost.scratchBytes(), counters::readScratch);
        }
        // Equal chunks still differ by a fifth either way.
        double left = cost.coreSeconds() * new SplittableRandom(assignment.id().hashCode()).nextDouble(0.8, 1.2);
        double total = left;
        Estate estate = costs.answers().estate();
        int files = switch (task) {
            case ScanTask.Scan scan -> scan.chunk().span().files();
            case CompareTask.Extract again -> (int) Math.round(costs.answers().filesReadAgain(again));
            default -> 0;
        };
        boolean archive = task instanceof ScanTask.Scan scan
                ? scan.chunk().owner() == FileRole.ARCHIVE
                : task instanceof CompareTask.Extract again && again.side() == Side.ARCHIVE;
        Estate.Side side = new Estate.Side(estate, archive);
        long fileRows = side.fileRows();
        int begun = 0;
        computing.incrementAndGet();
        try {
            while (left > 0) {
                double speed = Math.min(1, (double) SLOTS / computing.get());
                double seconds = Math.min(skipWaits ? Double.MAX_VALUE : STEP_SECONDS, left / speed + 0.001);
                sleep(seconds);
                left -= seconds * speed;
                for (; begun < files * Math.min(1, 1 - left / total); begun++) {
                    beforeFile.accept("a file");
                    counters.readRows(fileRows);
                }
            }
        } finally {
            computing.decrementAndGet();
        }
        finished.incrementAndGet(task.getClass().getSimpleName());
        Costs.Cost real = new Costs(costs.answers(), 1).of(task, result);
        workRequests.addAndGet(task.getClass().getSimpleName(), Math.round(real.workRequests()));
        if (asked.all() > 0) {
            inputRequests.addAndGet(task.getClass().getSimpleName(), asked.all());
        }
        if (task instanceof ScanTask.Scan) {
            scanEndNanos.putIfAbsent(assignment.id(), System.nanoTime());
        }
        return new Report(
                assignment.id(), assignment.job(), assignment.revision(), result, files, files * side.fileBytes(), 0);
    }

    /** The seconds until a prefix has served these requests, after all that were asked for before. */
    private double queueFor(String folder, double requests) {
        long now = System.nanoTime();
        long nanos = skipWaits ? 0 : Math.round(requests / Costs.PREFIX_REQUESTS_PER_SECOND * 1e9);
        long servedAt = nextRequestNanos
                .computeIfAbsent(folder, _ -> new AtomicLong(now))
                .updateAndGet(next -> Math.max(next, now) + nanos);
        return (double) (servedAt - now) / 1e9;
    }

    /** A real task counts each page and each read as it arrives. */
    private void sleep(double seconds, long amount, LongConsumer count) {
        int steps = (amount == 0 || skipWaits) ? 1 : (int) (seconds / STEP_SECONDS) + 1;
        for (int step = 0; step < steps; step++) {
            sleep(seconds / steps);
            count.accept(amount * (step + 1) / steps - amount * step / steps);
        }
    }

    private void sleep(double seconds) {
        try {
            Thread.sleep(Duration.ofNanos(skipWaits ? 0 : Math.round(seconds * 1e9)));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the worker has ended");
        }
    }
}
