package shardproof.control.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.control.OnNodes;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.job.FileRole;
import shardproof.task.Assignment;
import shardproof.task.Report;
import shardproof.task.ScanResult;
import shardproof.task.ScanTask;
import shardproof.worker.TaskRunner;
import shardproof.worker.Worker;

/** Scans that make a checkpoint after each file. */
class ScansInPartsTest extends OnNodes {
    private static final int EACH_FILE = 1000;

    private final AtomicInteger archiveCheckpoints = new AtomicInteger();
    private volatile Interlude atFirstArchiveCheckpoint = _ -> {};

    private interface Interlude {
        void run(ScanResult.Checkpoint checkpoint) throws IOException;
    }

    @BeforeEach
    void cutEveryScan() throws IOException {
        site.write("job.yaml", ONE_STORE_JOB);
        work = (given, context, beforeFile) -> {
            Report report = TaskRunner.run(inParts(given), context, beforeFile);
            if (report.result() instanceof ScanResult.Checkpoint checkpoint
                    && given.task() instanceof ScanTask.Scan scan
                    && scan.chunk().owner() == FileRole.ARCHIVE
                    && archiveCheckpoints.incrementAndGet() == 1) {
                try {
                    atFirstArchiveCheckpoint.run(checkpoint);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
            return report;
        };
        join("worker", sound);
    }

    @AfterEach
    void theArchiveWasReadInParts() {
        assertThat(archiveCheckpoints).hasValueGreaterThanOrEqualTo(Site.WORKSPACES - 1);
    }

    @Test
    void eachFileIsReadOnce() {
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(sound.takeReads()).hasSize(2 * Site.WORKSPACES).doesNotHaveDuplicates();
    }

    @Test
    void workersThatAreToldToLeaveBeforeTheirFirstFetchStillEndTheJob() {
        Worker.Runner staying = work;
        work = (given, context, beforeFile) -> {
            context.isLeaving = () -> true;
            return staying.run(given, context, beforeFile);
        };

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(sound.takeReads()).hasSize(2 * Site.WORKSPACES).doesNotHaveDuplicates();
    }

    @Test
    void aKeyThatTwoPartsHoldOnBothSidesIsFound() throws IOException {
        site.write("source/shard=1/z-again.parquet", List.of(Row.all(1).getFirst()));
        site.write("archive/workspace=1/z-again.parquet", List.of(Row.all(1).getFirst()));

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @Test
    void aDamagedFileOfTheFirstPartIsRefusedAndItsRepairReadsNoOther() throws IOException {
        site.write(archive(0), "no Parquet");
        JobStatus damaged = site.verify();
        assertThat(verdicts(damaged)).containsOnly(REFUSED);
        assertThat(Site.reason(damaged, 0)).contains(archive(0));

        site.write(archive(0), Row.all(0));
        sound.takeReads();

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(sound.takeReads()).singleElement().asString().contains(archive(0));
    }

    @Test
    void aFileThatIsOverwrittenAfterItsPartCountsWithItsNewRows() {
        atFirstArchiveCheckpoint = _ -> site.write(archive(0), Row.altered(0));

        assertThat(verdicts(site.verify())).containsExactly(MISMATCH, VERIFIED, VERIFIED);
    }

    @Test
    void aLostCheckpointCostsOnlyItsReads() {
        atFirstArchiveCheckpoint = checkpoint -> {
            for (Path object : site.filesBelow("work/scratch")) {
                if (object.endsWith(checkpoint.scan().summary().sha256())) {
                    Files.delete(object);
                }
            }
        };

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(sound.takeReads())
                .filteredOn(path -> path.contains(archive(0)))
                .hasSize(2);
    }

    @Test
    void anAuditFindsOtherContentInItsFirstPart() throws IOException {
        site.verifyAndRelease();
        sound.rot(site.path(archive(0)).toString(), Row.file(Row.altered(0)).bytes());

        assertThat(verdicts(site.audit()).getFirst()).isNotEqualTo(VERIFIED);
    }

    /** Only that date has an audit on Amazon ask each file. */
    @Test
    void aDateThatAReadAnnouncesOutlastsCheckpointsAndTheNextScan() throws IOException {
        Instant date = Instant.parse("2100-01-01T00:00:00Z");
        sound.expiries.put(site.path(archive(0)).toString(), date);
        List<Optional<Instant>> dates = new CopyOnWriteArrayList<>();
        Worker.Runner inParts = work;
        work = (given, context, beforeFile) -> {
            Report report = inParts.run(given, context, beforeFile);
            if (report.result() instanceof ScanResult.Scanned scan
                    && scan.chunk().owner() == FileRole.ARCHIVE) {
                dates.add(Optional.ofNullable(scan.firstExpiry()));
            }
            return report;
        };
        site.verify();
        assertThat(dates).containsExactly(Optional.of(date));

        site.write(archive(4), Row.all(4).reversed());
        sound.takeReads();
        site.verify();

        assertThat(sound.takeReads()).singleElement().asString().contains(archive(4));
        assertThat(dates).containsExactly(Optional.of(date), Optional.of(date));
    }

    /** The rotten file lies before or after the checkpoint at which the leader and the worker are replaced. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void soDoesARollingOneThatANewLeaderFinishes(int rotten) throws Exception {
        site.verifyAndRelease();
        sound.rot(
                site.path(archive(rotten)).toString(),
                Row.file(Row.altered(rotten)).bytes());
        var reached = new CountDownLatch(1);
        sound.once(WatchedStore.Moment.BEFORE_READ, "/archive/", 3, () -> {
            reached.countDown();
            try {
                new CountDownLatch(1).await();
            } catch (InterruptedException dismissed) {
                throw new InterruptedIOException();
            }
        });
        long run = site.call(new Request.Audit(site.job(), null, null, false, Map.of(), null, 0.04))
                .run();
        reached.await();
        restart();
        join("successor", sound);

        assertThat(site.finish(run).lastAudit().passed()).isFalse();
        assertThat(site.release(rotten % Site.SHARDS, null).refusal()).isNotNull();
    }

    private static Assignment inParts(Assignment given) {
        return new Assignment(
                given.id(),
                given.job(),
                given.revision(),
                given.task(),
                given.careful(),
                given.light(),
                given.places(),
                given.load(),
                new Assignment.Parts(
                        EACH_FILE, given.parts() == null ? null : given.parts().from()));
    }
}
