package shardproof.load;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.cluster.ClusterClient;
import shardproof.cluster.access.Credential;
import shardproof.common.BadInputException;
import shardproof.common.Json;

/**
 * Clients that each ask for the status of all shards ten times a second. They have a process of their own, so that the
 * fleet's pauses are not taken for the leader's. A request counts from when it was due, so a stall counts for every
 * request that it held up.
 */
final class Readers implements AutoCloseable {
    private static final Duration GAP = Duration.ofMillis(100);

    private final Path samples;
    private final Process process;

    /** A request, by the wall clock. */
    record Sample(long dueMillis, double millis, boolean answered) {}

    Readers(String servers, Credential credential, String job, int count, Path samples) throws IOException {
        this.samples = samples;
        process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx1g",
                        "-XX:ActiveProcessorCount=4",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Readers.class.getName(),
                        servers,
                        credential.folder().toString(),
                        job,
                        Integer.toString(count))
                .redirectOutput(samples.toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    /** Ends the readers, and returns what they saw. */
    List<Sample> finish() throws IOException {
        close();
        return Files.readAllLines(samples).stream()
                .map(line -> Json.parse(line.getBytes(StandardCharsets.UTF_8), Sample.class))
                .toList();
    }

    @Override
    public void close() throws IOException {
        process.getOutputStream().close();
        process.onExit().join();
    }

    /** Reads until the standard input ends, and then prints the samples. */
    static void main(String[] arguments) throws IOException {
        var credential = new Credential(Path.of(arguments[1]));
        Queue<Sample> samples = new ConcurrentLinkedQueue<>();
        int count = Integer.parseInt(arguments[3]);
        for (int reader = 0; reader < count; reader++) {
            Api api = ClusterClient.connect(arguments[0], credential);
            Instant first = Instant.now().plus(GAP.multipliedBy(reader).dividedBy(count));
            Thread.ofPlatform().daemon().start(() -> read(api, arguments[2], first, samples));
        }
        System.in.readAllBytes();
        System.out.print(List.copyOf(samples).stream()
                .map(sample -> Json.MAPPER.writeValueAsString(sample) + "\n")
                .collect(Collectors.joining()));
    }

    private static void read(Api api, String job, Instant first, Queue<Sample> samples) {
        for (Instant due = first; ; due = due.plus(GAP)) {
            Uninterruptibles.sleepUninterruptibly(Duration.between(Instant.now(), due));
            boolean answered = true;
            try {
                api.call(new Request.Status(job, null, null, false));
            } catch (UnavailableException e) {
                answered = false;
            } catch (BadInputException noJobYet) {
                // What this process fell behind while it started is not carried into the run.
                due = Instant.now();
                continue;
            }
            samples.add(new Sample(
                    due.toEpochMilli(),
                    (double) Duration.between(due, Instant.now()).toNanos() / 1e6,
                    answered));
        }
    }
}
