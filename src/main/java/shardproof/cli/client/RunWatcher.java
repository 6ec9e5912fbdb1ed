package shardproof.cli.client;

import com.google.common.base.Stopwatch;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.cli.output.ProgressDisplay;
import shardproof.cli.output.Terminal;
import shardproof.job.Job;
import shardproof.job.JobFile;

/** Asks for a run and watches it. The service does the work, so a watcher that dies changes nothing on a cluster. */
public final class RunWatcher {
    private static final long SHORTEST_GAP_MILLIS = 10;
    private static final long LONGEST_GAP_MILLIS = 250;

    private RunWatcher() {}

    /** The verdicts after a run, and whether it broke off. */
    public record Ended(JobStatus status, boolean early) {}

    /** Returns when the run has ended, whatever its verdicts. */
    public static Ended verify(Connection service, JobFile file, List<Integer> shards, boolean moved, PrintWriter err)
            throws InterruptedException {
        long run = service.call(new Request.Verify(file.job(), file.map(), shards, false, false).withMoved(moved))
                .run();
        return await(service, file.job(), shards, run, err);
    }

    public static Ended await(Connection service, Job job, List<Integer> shards, long run, PrintWriter err)
            throws InterruptedException {
        JobStatus end;
        try (var display = new ProgressDisplay(err, Terminal.ERROR)) {
            end = follow(service, job.name(), run, display);
        }
        return new Ended(service.status(job, shards), end.notedRun() >= run);
    }

    /** Watches until the run has ended, or has stood still for so long. In that case it returns the cause. */
    public static Optional<String> obstacle(
            Connection service, String job, long run, Duration patience, PrintWriter err) throws InterruptedException {
        try (var display = new ProgressDisplay(err, Terminal.ERROR)) {
            JobStatus last = follow(service, job, run, display, patience);
            return Optional.ofNullable(last.finishedRun() >= run ? null : stallOf(last));
        }
    }

    static JobStatus follow(Connection service, String job, long run, ProgressDisplay display)
            throws InterruptedException {
        return follow(service, job, run, display, ChronoUnit.FOREVER.getDuration());
    }

    /** The run goes on while a cluster is out of reach, so only the deadline ends that wait. */
    private static JobStatus follow(
            Connection service, String job, long run, ProgressDisplay display, Duration patience)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        Stopwatch stalled = Stopwatch.createUnstarted();
        JobStatus last = null;
        boolean wasAway = false;
        while (true) {
            JobStatus status;
            try {
                status = service.call(new Request.Status(job, null, List.of(), false));
            } catch (UnavailableException e) {
                if (!service.remote()) {
                    throw e;
                }
                requireTime(service.deadline(), e.getMessage());
                display.warn(List.of("waiting: " + e.getMessage()));
                Thread.sleep(LONGEST_GAP_MILLIS);
                wasAway = true;
                continue;
            }
            // A ledger from an older disk may never have heard of the run, or give its number to another.
            if (wasAway && last != null && last.restored() == null && status.restored() != null) {
                throw new UnavailableException("the ledger was recovered during this command, so run it again");
            }
            last = status;
            wasAway = false;
            if (status.finishedRun() >= run) {
                return status;
            }
            if (status.progress() != null) {
                display.show(status.progress(), Objects.requireNonNullElse(status.warnings(), List.of()));
            } else if (status.warnings() != null) {
                display.warn(status.warnings());
            }
            requireTime(service.deadline(), stallOf(status));
            if (stallOf(status) == null) {
                stalled.reset();
            } else if (!stalled.isRunning()) {
                stalled.start();
            } else if (stalled.elapsed().compareTo(patience) >= 0) {
                return status;
            }
            // Polling adds at most a two-hundredth to a run's time, and slows down as the run grows longer.
            long elapsedMillis =
                    Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
            Thread.sleep(Math.clamp(elapsedMillis / 200, SHORTEST_GAP_MILLIS, LONGEST_GAP_MILLIS));
        }
    }

    private static @Nullable String stallOf(JobStatus status) {
        return status.progress() == null ? null : status.progress().stalled();
    }

    private static void requireTime(Instant deadline, @Nullable String obstacle) {
        if (!Instant.now().isBefore(deadline)) {
            throw new UnavailableException("--timeout has passed before the run's end"
                    + (obstacle == null ? "" : " (" + obstacle + ")")
                    + ". Finished work is kept, and on a cluster the run goes on.");
        }
    }
}
