package shardproof.load;

import com.google.common.base.CharMatcher;
import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import shardproof.cluster.ClusterFile;

/** The most memory and CPU that any control node of a local cluster has used, as Linux counts them. */
final class Gauges {
    private static final Duration WINDOW = Duration.ofSeconds(5);

    private final Path cluster;
    private final Map<Long, Duration> cpu = new HashMap<>();
    private final Map<Long, Duration> firstCpu = new HashMap<>();
    private final Stopwatch window = Stopwatch.createStarted();
    private final Stopwatch total = Stopwatch.createStarted();
    private double peakCores;
    private double meanCores;
    private long peakKilobytes;

    Gauges(Path cluster) {
        this.cluster = cluster;
    }

    /** To be called often. */
    void sample() throws IOException {
        if (window.elapsed().compareTo(WINDOW) < 0 && !cpu.isEmpty()) {
            return;
        }
        double windowNanos = (double) window.elapsed().toNanos();
        window.reset().start();
        meanCores = 0;
        for (ClusterFile.Node node : ClusterFile.read(cluster).orElseThrow().nodes()) {
            Optional<Duration> used = Optional.ofNullable(node.pid())
                    .flatMap(ProcessHandle::of)
                    .flatMap(process -> process.info().totalCpuDuration());
            if (used.isPresent()) {
                long pid = Objects.requireNonNull(node.pid());
                Duration now = used.get();
                Duration before = Objects.requireNonNullElse(cpu.put(pid, now), now);
                Duration first = firstCpu.computeIfAbsent(pid, _ -> now);
                peakCores = Math.max(peakCores, (double) now.minus(before).toNanos() / windowNanos);
                meanCores = Math.max(
                        meanCores,
                        (double) now.minus(first).toNanos()
                                / (double) total.elapsed().toNanos());
                peakKilobytes = Math.max(peakKilobytes, residentPeakKilobytes(pid));
            }
        }
    }

    void report(Map<String, Number> figures) {
        figures.put("busiest node: peak resident MB", peakKilobytes * 1024 / 1_000_000);
        figures.put("busiest node: mean cores", meanCores);
        figures.put("busiest node: cores in its busiest 5 s", peakCores);
    }

    /** This stops each node for a full collection, so it comes last. Each histogram stays in the cluster's folder. */
    void reportLiveHeaps(Map<String, Number> figures) throws IOException, InterruptedException {
        LongSummaryStatistics bytes = new LongSummaryStatistics();
        for (long pid : cpu.keySet()) {
            Path histogram = cluster.resolve("heap-" + pid);
            new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "jcmd")
                                    .toString(),
                            Long.toString(pid),
                            "GC.class_histogram")
                    .redirectOutput(histogram.toFile())
                    .start()
                    .waitFor();
            String total = Files.readAllLines(histogram).getLast();
            bytes.accept(Long.parseLong(total.substring(total.lastIndexOf(' ') + 1)));
        }
        figures.put("MB of live objects on the fullest heap", bytes.getMax() / 1_000_000);
        figures.put("MB of live objects on the emptiest heap", bytes.getMin() / 1_000_000);
    }

    private static long residentPeakKilobytes(long pid) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
                .filter(line -> line.startsWith("VmHWM:"))
                .mapToLong(line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)))
                .sum();
    }
}
