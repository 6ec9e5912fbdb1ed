package shardproof.load;

import com.google.common.base.Preconditions;
import com.google.common.base.Stopwatch;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.cluster.ClusterClient;
import shardproof.cluster.CredentialSet;
import shardproof.cluster.LocalCluster;
import shardproof.job.Job;
import shardproof.reconcile.Verdict;

/**
 * The years after a first migration, on three real control nodes with a simulated {@link Fleet}. Many jobs are verified at
 * once, and then a wave of one more is verified and released while its archive takes writes.
 */
@Command(name = "scripts/control-plane-load years", showDefaultValues = true, sortOptions = false)
final class YearsLoad implements Callable<Integer> {
    private static final Duration WATCH_GAP = Duration.ofMillis(200);

    @Option(names = "--dir", required = true, description = "A new folder for the local cluster.")
    Path folder = Path.of("");

    @Option(names = "--jobs", description = "Jobs of equal size. The last has the wave.")
    int jobs = 100;

    @Option(names = "--files", description = "Files of all jobs together.")
    long files = 1_000_000_000;

    @Option(names = "--shards", description = "Shards of each job but the last.")
    int shards = 150;

    @Option(names = "--live-shards", description = "Shards of the last job, whose archive is live.")
    int liveShards = 2000;

    @Option(names = "--wave", description = "Shards in a wave. Every job releases one wave.")
    int wave = 10;

    @Option(names = "--writes", description = "Files a second that are rewritten anywhere in the live archive.")
    int writes = 10;

    @Option(
            names = "--only-counts",
            description = "Let the wave's tasks end at once too, with one write before each step.")
    boolean onlyCounts;

    @Option(names = "--workers", description = "Simulated workers, of 8 slots each.")
    int workers = 32;

    @Option(names = "--help", usageHelp = true)
    boolean help;

    final Map<String, Number> figures = new LinkedHashMap<>();

    private final Map<String, Costs> costsByJob = new LinkedHashMap<>();
    private final Timeline timeline = new Timeline(System.out);

    static void main(String[] arguments) {
        System.exit(new CommandLine(new YearsLoad()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        List<Estate> estates = IntStream.rangeClosed(1, jobs)
                .mapToObj(number -> Estate.TARGET
                        .scaledTo(files / jobs, number == jobs ? liveShards : shards)
                        .asTable("table" + number, number == jobs))
                .toList();
        var answers = new Answers(estates.getFirst(), Set.of());
        estates.forEach(estate -> costsByJob.put(estate.name(), new Costs(answers.beside(estate), 1)));
        Path cluster = Files.createDirectories(folder).resolve("cluster");
        String urls = LocalCluster.up(cluster, new LocalCluster.Options(3, 0, null, Duration.ZERO))
                .servers();
        CredentialSet credentials = LocalCluster.credentials(cluster);
        try (var fleet = new Fleet(costsByJob, 1, urls, credentials.of(Role.WORKER), workers, folder)) {
            Api api = ClusterClient.connect(urls, credentials.of(Role.OPERATOR));
            while (api.call(new Request.Overview()).workers().size() < workers) {
                Thread.sleep(WATCH_GAP);
            }
            var gauges = new Gauges(cluster);
            gauges.sample();
            fill(api, fleet, estates.stream().map(Estate::job).toList());
            releaseWave(api, fleet, estates.getLast());
            gauges.sample();
            gauges.report(figures);
            gauges.reportLiveHeaps(figures);
            LocalCluster.down(cluster);
            Stopwatch watch = Stopwatch.createStarted();
            LocalCluster.up(cluster, new LocalCluster.Options(null, null, null, null));
            note("seconds to start all nodes again", watch);
            fleet.skipWaits = true;
            estates.getFirst().rewrite(0);
            Job first = estates.getFirst().job();
            long scans = scans(api, first);
            verify(api, List.of(first), job -> job.shards().subList(wave, shards));
            figures.put("scans for a repair after the restart", scans(api, first) - scans);
        } finally {
            LocalCluster.down(cluster);
            ControlPlaneLoad.print(figures);
        }
        return 0;
    }

    /** Months of scans take no time here, which loads the leader as hard as it can be. */
    private void fill(Api api, Fleet fleet, List<Job> all) throws InterruptedException {
        fleet.skipWaits = true;
        Stopwatch watch = Stopwatch.createStarted();
        verify(api, all, job -> job.shards().subList(0, job.shardCount() - (job.live() ? wave : 0)));
        note("seconds to verify all jobs", watch);
        figures.put("scans", fleet.finished.get("Scan"));
        fleet.count("runs", figures);
        all.forEach(job -> release(api, job, job.shards().subList(0, wave)));
        note("seconds to release a wave of each, in turn", watch);
        fleet.count("releases", figures);
    }

    private void releaseWave(Api api, Fleet fleet, Estate estate) throws InterruptedException {
        Job job = estate.job();
        List<Integer> last = job.shards().subList(job.shardCount() - wave, job.shardCount());
        var dice = new SplittableRandom(1);
        Runnable write = () -> estate.rewrite(dice.nextInt(estate.archiveFiles()));
        try (ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor()) {
            if (!onlyCounts) {
                var _ = writer.scheduleAtFixedRate(write, 0, 1_000_000 / writes, TimeUnit.MICROSECONDS);
            }
            fleet.skipWaits = onlyCounts;
            write.run();
            Stopwatch watch = Stopwatch.createStarted();
            long run =
                    api.call(new Request.Verify(job, null, last, false, false)).run();
            await(api, job, last, run, true);
            note("seconds to the wave's verdicts", watch);
            fleet.count("wave's verdicts", figures);
            write.run();
            release(api, job, last);
            note("seconds from there to its release", watch);
            fleet.count("wave's release", figures);
            await(api, job, last, run, false);
        }
    }

    private void verify(Api api, List<Job> all, Function<Job, List<Integer>> shardsOf) throws InterruptedException {
        List<Long> runs = all.stream()
                .map(job -> api.call(new Request.Verify(job, null, shardsOf.apply(job), false, false))
                        .run())
                .toList();
        for (int index = 0; index < all.size(); index++) {
            Job job = all.get(index);
            await(api, job, shardsOf.apply(job), runs.get(index), false);
            timeline.say(job.name() + " is verified");
        }
    }

    /** Waits for the run's end, or only {@code untilVerdicts}, and fails unless the shards are VERIFIED then. */
    private static void await(Api api, Job job, List<Integer> asked, long run, boolean untilVerdicts)
            throws InterruptedException {
        while (true) {
            JobStatus status = api.call(new Request.Status(job.name(), null, asked, false));
            boolean verified = status.shards().stream().allMatch(shard -> shard.verdict() == Verdict.VERIFIED);
            if (status.finishedRun() >= run || (verified && untilVerdicts)) {
                Preconditions.checkState(verified, "%s; %s", status.shards().getFirst(), status.note());
                return;
            }
            Thread.sleep(WATCH_GAP);
        }
    }

    private static long scans(Api api, Job job) {
        return api.call(new Request.Status(job.name(), null, List.of(), false))
                .counters()
                .getOrDefault("scanTasks", 0L);
    }

    private static void release(Api api, Job job, List<Integer> asked) {
        List<Request.Claim> claims = asked.stream()
                .map(shard -> new Request.Claim(shard, null, null))
                .toList();
        api.call(new Request.Check(job, claims, true))
                .outcomes()
                .forEach(outcome -> Preconditions.checkState(outcome.refusal() == null, "%s", outcome));
    }

    private void note(String name, Stopwatch watch) {
        figures.put(name, (double) watch.elapsed().toMillis() / 1000);
        timeline.say(name + ": " + figures.get(name));
        watch.reset().start();
    }
}
