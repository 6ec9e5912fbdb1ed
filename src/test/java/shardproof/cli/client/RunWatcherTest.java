package shardproof.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import shardproof.api.Activity;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.JobStatus.Progress;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.cli.output.ProgressDisplay;
import shardproof.job.Job;
import shardproof.row.Column;
import shardproof.row.ColumnType;

class RunWatcherTest {
    private static final Progress SCANNING =
            new Progress("scanning", 500, 20_000, 1, 4, 2_500_000_000L, 271_000, 9, new Activity(0, 7, 0), 3725L, null);

    private final UnavailableException election = new UnavailableException("no leader");
    private final StringWriter err = new StringWriter();

    @Test
    void waitsForItsOwnRunThroughAnElection() throws InterruptedException {
        follow(false, Duration.ofMinutes(1), status(6, null), status(6, SCANNING), election, election, status(7, null));
        assertThat(err.toString().lines())
                .containsExactly(
                        "scanning: 500/20.0k files, 2.5G rows, 271.0k rows/s, 1:02:05 left", "waiting: no leader");
    }

    @Test
    void countsTasksOnceEveryFileIsScanned() {
        assertThat(ProgressDisplay.describe(new Progress(
                        "drilling down", 8, 8, 1, 1, 90, 0, 1234, new Activity(0, 45_678, 2_500_000), null, null)))
                .isEqualTo(
                        "drilling down: 8/8 files, 90 rows, 1,234 tasks done, 45,678 rows read, 2 MB of scratch read");
    }

    @Test
    void givesUpOnAClusterThatStaysAwayOnlyAtTheTimeout() {
        assertThatThrownBy(() -> follow(false, Duration.ZERO, election))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContainingAll("--timeout", "no leader");
    }

    @Test
    void aRunIsNotWaitedForOnALedgerThatComesBackRecovered() throws InterruptedException {
        follow(false, Duration.ofMinutes(1), status(6, SCANNING, true), election, status(7, null, true));

        assertThatThrownBy(() ->
                        follow(false, Duration.ofMinutes(1), status(6, SCANNING), election, status(5, null, true)))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("run it again");
    }

    @Test
    void theTimeoutNamesWhatTheRunWaitsFor() {
        var stalled = new Progress("scanning", 1, 2, 1, 2, 1, 1, 1, Activity.NONE, null, "the store is down");

        assertThatThrownBy(() -> follow(false, Duration.ZERO, status(6, stalled)))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContainingAll("--timeout", "the store is down");
    }

    @Test
    void aLedgerInThisProcessIsNotWaitedFor() {
        var service = new Connection(answering(new ArrayDeque<>(List.of(election))), () -> {});
        try (var display = new ProgressDisplay(new PrintWriter(err), false)) {
            assertThatThrownBy(() -> RunWatcher.follow(service, "job", 7, display))
                    .isSameAs(election);
        }
    }

    @Test
    void onATerminalItRedrawsOneLineAndThenClearsIt() throws InterruptedException {
        follow(true, Duration.ofMinutes(1), status(6, SCANNING), status(6, SCANNING), status(8, null));
        assertThat(err.toString())
                .contains("███░░░░░░░░░  25% scanning")
                .doesNotContain("\n")
                .endsWith("\r\u001b[K");
    }

    @Test
    void aRunThatBreaksOffIsToldFromOneThatEnds() throws InterruptedException {
        assertThat(endedEarly(6, null)).isFalse();
        assertThat(endedEarly(7, "cancelled")).isTrue();
        assertThat(endedEarly(7, null)).as("a later run has cleared the note").isTrue();
    }

    private boolean endedEarly(long notedRun, String note) throws InterruptedException {
        var job = new Job(
                "job",
                List.of(new Column("id", ColumnType.INT)),
                List.of("id"),
                "id",
                null,
                List.of(new Job.Source("/source/", null, null)),
                "/archive/",
                10);
        var ended = new JobStatus(
                "job", List.of(), null, 7, notedRun, null, note, null, null, null, List.of(), List.of(), 0, Map.of(),
                null, null, null, null, null);
        var service = new Connection(answering(new ArrayDeque<>(List.of(ended, ended))), () -> {});
        return RunWatcher.await(service, job, List.of(0), 7, new PrintWriter(err))
                .early();
    }

    private void follow(boolean terminal, Duration patience, Object... replies) throws InterruptedException {
        Queue<Object> script = new ArrayDeque<>(List.of(replies));
        try (var display = new ProgressDisplay(new PrintWriter(err, true), terminal)) {
            var cluster = new Connection(
                    answering(script), () -> {}, true, _ -> {}, Instant.now().plus(patience));
            RunWatcher.follow(cluster, "job", 7, display);
        }
        assertThat(script).isEmpty();
    }

    private static Api answering(Queue<Object> script) {
        return new Api() {
            @Override
            public <R> R call(Request<R> request) {
                Object reply = script.remove();
                if (reply instanceof UnavailableException failure) {
                    throw failure;
                }
                return request.replyType().cast(reply);
            }
        };
    }

    private static JobStatus status(long finishedRun, Progress progress) {
        return status(finishedRun, progress, null);
    }

    private static JobStatus status(long finishedRun, Progress progress, Boolean restored) {
        return new JobStatus(
                "job",
                List.of(),
                null,
                finishedRun,
                0,
                progress,
                null,
                null,
                restored,
                null,
                List.of(),
                List.of(),
                0,
                Map.of(),
                null,
                null,
                null,
                null,
                null);
    }
}
