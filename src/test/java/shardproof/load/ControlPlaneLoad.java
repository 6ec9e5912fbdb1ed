package shardproof.load;

import com.google.common.base.Preconditions;
import com.google.common.base.Stopwatch;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.DecimalFormat;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.api.ShardStatus;
import shardproof.api.UnavailableException;
import shardproof.cluster.ClusterClient;
import shardproof.cluster.ClusterFile;
import shardproof.cluster.CredentialSet;
import shardproof.cluster.LocalCluster;
import shardproof.cluster.http.ControlTransport;
import shardproof.cluster.http.NodeHealth;
import shardproof.cluster.http.Routes;
import shardproof.job.Job;
import shardproof.reconcile.Verdict;

/** Takes one job through real control nodes with a simulated {@link Fleet}, checks its verdicts, and prints figures. */
@Command(name = "scripts/control-plane-load", showDefaultValues = true, sortOptions = false)
final class ControlPlaneLoad implements Callable<Integer> {
    private static final Duration WATCH_GAP = Duration.ofMillis(200);
    private static final Duration FAIL_OVER_WINDOW = Duration.ofSeconds(15);

    @Option(names = "--dir", required = true, description = "A new folder for the local cluster and the samples.")
    Path folder = Path.of("");

    @Option(
            names = "--server",
            description =
                    "URLs of running control nodes that have no workers and no job 'load'. Without it, three are started.")
    @Nullable
    String servers;

    @Option(names = "--credentials", description = "With --server: the folder that 'shardproof credentials' wrote.")
    @Nullable
    Path credentialsFolder;

    @Option(names = "--workers", description = "Simulated workers, of 8 slots each.")
    int workers = 1000;

    @Option(names = "--files", description = "Files of both sides; rows and bytes follow in proportion.")
    long files = Estate.TARGET.files();

    @Option(names = "--shards")
    int shards = Estate.TARGET.shards();

    @Option(names = "--damaged", description = "Shards with altered rows.")
    int damaged = 3;

    @Option(names = "--compression", description = "How many times faster than life rows are read.")
    double compression = 6;

    @Option(
            names = "--work-prefixes",
            description = "Prefixes of 5,500 requests a second that S3 has split the work store into.")
    int workPrefixes = 1;

    @Option(names = "--readers", description = "Clients that each ask for the status ten times a second.")
    int readers = 50;

    @Option(
            names = "--checks",
            description = "Checks sent at once after the run, one shard each, from the last: shard 0 is damaged.")
    int checks = 20;

    @Option(names = "--lose", description = "With half the bytes scanned, kill the leader and a tenth of the workers.")
    boolean lose;

    @Option(names = "--release", description = "After the checks, release all clean shards in one request.")
    boolean release;

    @Option(names = "--help", usageHelp = true)
    boolean help;

    final Map<String, Number> figures = new LinkedHashMap<>();

    private long killedAtMillis = Long.MAX_VALUE / 2;
    private CompletableFuture<Double> restartSeconds = new CompletableFuture<>();

    static void main(String[] arguments) {
        System.exit(new CommandLine(new ControlPlaneLoad()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        if ((servers == null) != (credentialsFolder == null) || (servers != null && lose)) {
            System.err.println("--server and --credentials go together, and --lose kills only nodes that it started");
            return 2;
        }
        Files.createDirectories(folder);
        if (servers != null && credentialsFolder != null) {
            drive(servers, new CredentialSet(credentialsFolder));
        } else {
            // No listing on a timer, so that those of the run and the checks can be counted.
            ClusterFile cluster = LocalCluster.up(cluster(), new LocalCluster.Options(3, 0, null, Duration.ZERO));
            try {
                drive(cluster.servers(), LocalCluster.credentials(cluster()));
            } finally {
                LocalCluster.down(cluster());
            }
        }
        print(figures);
        return 0;
    }

    static void print(Map<String, Number> figures) {
        figures.forEach((name, value) -> System.out.println(name + ": " + new DecimalFormat("#,##0.#").format(value)));
    }

    private void drive(String urls, CredentialSet credentials) throws Exception {
        Estate estate = Estate.TARGET.scaledTo(files, shards);
        Job job = estate.job();
        Set<Integer> broken = IntStream.range(0, damaged)
                .mapToObj(index -> index * shards / damaged)
                .collect(Collectors.toSet());
        Api api = ClusterClient.connect(urls, credentials.of(Role.OPERATOR));
        var costs = new Costs(new Answers(estate, broken), compression);
        try (var fleet = new Fleet(
                        Map.of(job.name(), costs), workPrefixes, urls, credentials.of(Role.WORKER), workers, folder);
                var reading = new Readers(
                        urls, credentials.of(Role.READER), job.name(), readers, folder.resolve("status.jsonl"))) {
            while (api.call(new Request.Overview()).workers().size() < workers) {
                Thread.sleep(WATCH_GAP);
            }
            var gauges = new Gauges(cluster());
            long startMillis = System.currentTimeMillis();
            JobStatus status = verify(api, job, fleet, gauges, credentials);
            requireVerdicts(status, broken);
            figures.put("ledger entries", status.counters().getOrDefault("ledgerEntries", 0L));
            figures.put(
                    "percent of the stored bytes read",
                    50.0 * (double) status.counters().getOrDefault("bytesRead", 0L) / (double) estate.bytesPerSide());
            figures.put("scans", fleet.scanEndNanos.size());
            figures.put("listings for the run", fleet.listings.size());
            fleet.count("run", figures);
            reportStatus(reading.finish(), startMillis);
            check(api, job, fleet, broken, gauges);
            fleet.count("checks", figures);
            if (release) {
                release(api, job, broken, gauges);
                fleet.count("release", figures);
            }
            if (servers == null) {
                gauges.report(figures);
                if (lose) {
                    figures.put("seconds for the killed leader to return, under load", restartSeconds.get());
                }
                kill(credentials, NodeHealth.State.FOLLOWER);
                figures.put("seconds for a follower to return, with the whole ledger", restart());
            }
        }
    }

    private JobStatus verify(Api api, Job job, Fleet fleet, Gauges gauges, CredentialSet credentials) throws Exception {
        var timeline = new Timeline(System.out);
        List<Integer> all = IntStream.range(0, shards).boxed().toList();
        long run = api.call(new Request.Verify(job, null, all, false, false)).run();
        boolean toLose = lose;
        while (true) {
            JobStatus status;
            try {
                status = api.call(new Request.Status(job.name(), null, null, false));
            } catch (UnavailableException e) {
                timeline.say(String.valueOf(e.getMessage()));
                continue;
            }
            timeline.see(status);
            sample(gauges);
            if (status.finishedRun() >= run) {
                timeline.report(timeline.at(Collections.max(fleet.scanEndNanos.values())), figures);
                return status;
            }
            JobStatus.Progress progress = status.progress();
            if (toLose && progress != null && 2 * progress.bytes() > progress.totalBytes()) {
                toLose = false;
                timeline.say("killing the leader and " + workers / 10 + " workers");
                killedAtMillis = System.currentTimeMillis();
                kill(credentials, NodeHealth.State.LEADER);
                fleet.lose(workers / 10);
                // As a service manager would, a little later.
                restartSeconds = CompletableFuture.supplyAsync(
                        this::restart, CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS));
            }
            Thread.sleep(WATCH_GAP);
        }
    }

    private static void requireVerdicts(JobStatus status, Set<Integer> broken) {
        for (ShardStatus shard : status.shards()) {
            Verdict expected = broken.contains(shard.shard()) ? Verdict.MISMATCH : Verdict.VERIFIED;
            Preconditions.checkState(shard.verdict() == expected, "not %s: %s; %s", expected, shard, status.note());
        }
    }

    private void check(Api api, Job job, Fleet fleet, Set<Integer> broken, Gauges gauges) throws Exception {
        int listings = fleet.listings.size();
        Stopwatch watch = Stopwatch.createStarted();
        List<CompletableFuture<Reply.Checked>> replies = IntStream.range(0, checks)
                .mapToObj(index -> new Request.Check(
                        job, List.of(new Request.Claim(shards - 1 - index % shards, null, null)), false))
                .map(request -> CompletableFuture.supplyAsync(() -> api.call(request), Thread::startVirtualThread))
                .toList();
        while (!replies.stream().allMatch(CompletableFuture::isDone)) {
            sample(gauges);
            Thread.sleep(WATCH_GAP);
        }
        for (CompletableFuture<Reply.Checked> reply : replies) {
            Reply.Outcome outcome = reply.get().outcomes().getFirst();
            Preconditions.checkState((outcome.refusal() != null) == broken.contains(outcome.shard()), "%s", outcome);
        }
        figures.put("seconds for the checks", seconds(watch));
        figures.put("listings for the checks", fleet.listings.size() - listings);
    }

    private void release(Api api, Job job, Set<Integer> broken, Gauges gauges) throws Exception {
        List<Request.Claim> claims = job.shards().stream()
                .filter(shard -> !broken.contains(shard))
                .map(shard -> new Request.Claim(shard, null, null))
                .toList();
        Stopwatch watch = Stopwatch.createStarted();
        var reply = CompletableFuture.supplyAsync(
                () -> api.call(new Request.Check(job, claims, true)), Thread::startVirtualThread);
        while (!reply.isDone()) {
            sample(gauges);
            Thread.sleep(WATCH_GAP);
        }
        reply.get().outcomes().forEach(outcome -> Preconditions.checkState(outcome.refusal() == null, "%s", outcome));
        figures.put("seconds for the release", seconds(watch));
    }

    private void reportStatus(List<Readers.Sample> samples, long startMillis) {
        Map<Boolean, List<Readers.Sample>> byFailOver = samples.stream()
                .filter(sample -> sample.dueMillis() >= startMillis + 1000)
                .collect(Collectors.partitioningBy(sample -> sample.dueMillis() + sample.millis() >= killedAtMillis
                        && sample.dueMillis() < killedAtMillis + FAIL_OVER_WINDOW.toMillis()));
        byFailOver.forEach((failOver, part) -> {
            if (!part.isEmpty()) {
                String name = failOver ? "status in the fail-over: " : "status: ";
                Map<Integer, Double> millis = Quantiles.percentiles()
                        .indexes(50, 99, 100)
                        .compute(part.stream().map(Readers.Sample::millis).toList());
                millis.forEach((percentile, value) -> figures.put(name + "ms at p" + percentile, value));
                figures.put(
                        name + "unanswered",
                        part.stream().filter(sample -> !sample.answered()).count());
            }
        });
    }

    private void sample(Gauges gauges) throws IOException {
        if (servers == null) {
            gauges.sample();
        }
    }

    private void kill(CredentialSet credentials, NodeHealth.State state) throws IOException {
        var wire = new ControlTransport(credentials.of(Role.READER));
        for (ClusterFile.Node node : ClusterFile.read(cluster()).orElseThrow().nodes()) {
            URI url = URI.create(Objects.requireNonNull(node.url()));
            if (wire.get(url, Routes.NODE).parse(NodeHealth.class).state() == state) {
                ProcessHandle process =
                        ProcessHandle.of(Objects.requireNonNull(node.pid())).orElseThrow();
                process.destroyForcibly();
                process.onExit().join();
                return;
            }
        }
        throw new IllegalStateException("no node is a " + state);
    }

    /** The seconds from a node's start until it has caught up and follows. */
    private double restart() {
        Stopwatch watch = Stopwatch.createStarted();
        try {
            LocalCluster.up(cluster(), new LocalCluster.Options(null, null, null, null));
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
        return seconds(watch);
    }

    private Path cluster() {
        return folder.resolve("cluster");
    }

    private static double seconds(Stopwatch watch) {
        return (double) watch.elapsed().toMillis() / 1000;
    }
}
