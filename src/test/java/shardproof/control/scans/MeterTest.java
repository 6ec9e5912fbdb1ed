package shardproof.control.scans;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import shardproof.api.Activity;
import shardproof.api.JobStatus;
import shardproof.api.WorkerActivity;
import shardproof.manifest.Span;
import shardproof.reconcile.Digest;
import shardproof.task.Chunk;
import shardproof.task.ScanResult;
import shardproof.workstore.Ref;

class MeterTest {
    private static final Chunk CHUNK = new Chunk(0, new Span("id", 1, "/a", "/a"), 1L << 30);

    private final Meter meter = new Meter();

    @Test
    void theRowsOfRunningScansCountTowardTheRateAndTheTimeLeft() {
        finishOneOfTenScans();

        assertThat(tick(5500, 9))
                .returns(5000L, JobStatus.Progress::rows)
                .returns(500L, JobStatus.Progress::rowsPerSecond)
                .returns(10L, JobStatus.Progress::secondsLeft);
    }

    @Test
    void theRowsOfLostScansDoNotShortenTheTimeLeft() {
        finishOneOfTenScans();

        assertThat(tick(20_000, 0).secondsLeft()).isEqualTo(90);
    }

    @Test
    void theTimeLeftCoversThePhasesAfterTheScans() {
        var listing = new Listed(1, 1);
        assertThat(secondsLeftAfter(30, listing, 0, 1)).isNull();
        var _ = meter.count(
                CHUNK,
                CompletableFuture.completedFuture(
                        new ScanResult.Scanned(CHUNK, Digest.EMPTY, 1, 1, "page", new Ref("summary", 4), List.of())));

        meter.phase("comparing");
        assertThat(secondsLeftAfter(10, null, 0, 50)).isNull();
        assertThat(secondsLeftAfter(10, null, 10, 40)).isEqualTo(80 + 30);
        assertThat(secondsLeftAfter(5, listing, 50, 1)).isEqualTo(25);
        meter.phase("tidying");
        secondsLeftAfter(1, null, 51, 2);
        assertThat(secondsLeftAfter(1, null, 52, 1)).isEqualTo(2);
    }

    private record Listed(long files, long bytes) implements Meter.Listing {}

    private @Nullable Long secondsLeftAfter(int seconds, @Nullable Listed pass, long finished, int open) {
        Long left = null;
        for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
            left = meter.tick(pass, finished, open, WorkerActivity.NONE, null).secondsLeft();
        }
        return left;
    }

    private void finishOneOfTenScans() {
        CompletableFuture<ScanResult.ScanOutcome> first = new CompletableFuture<>();
        var _ = meter.count(CHUNK, first);
        for (int other = 1; other < 10; other++) {
            var _ = meter.count(CHUNK, new CompletableFuture<>());
        }
        for (int tick = 1; tick < 10 * TICKS_PER_SECOND; tick++) {
            tick(500, 10);
        }

        first.complete(new ScanResult.Scanned(CHUNK, Digest.EMPTY, 1, 1000, "page", new Ref("summary", 4), List.of()));
    }

    private JobStatus.Progress tick(long readRows, long filesBegun) {
        return meter.tick(null, 0, 0, new WorkerActivity(new Activity(0, readRows, 0), filesBegun), null);
    }
}
