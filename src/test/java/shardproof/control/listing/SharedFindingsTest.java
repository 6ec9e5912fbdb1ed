package shardproof.control.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Api;
import shardproof.common.Code;
import shardproof.control.DirectApi;
import shardproof.control.LoneLeader;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.ledger.Ledger;
import shardproof.ledger.TaskCommand;
import shardproof.log.local.LocalLog;
import shardproof.task.ScanTask;
import shardproof.worker.TaskRunner;
import shardproof.worker.Worker;

/** A finding stops releases before its task ends, and in every job that rests on the file. */
class SharedFindingsTest extends OnSite {
    private static final String SECOND = Site.JOB.replace("name: notes", "name: second");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFindingCountsWhileItsTaskIsHeldUpByAnotherFile(boolean stillParquet) throws IOException {
        CountDownLatch heldUp = new CountDownLatch(1);
        CountDownLatch goOn = new CountDownLatch(1);
        AtomicBoolean slow = new AtomicBoolean();
        Worker.Runner runner = (given, context, beforeFile) -> TaskRunner.run(given, context, path -> {
            if (slow.get() && path.endsWith(archive(5))) {
                heldUp.countDown();
                Uninterruptibles.awaitUninterruptibly(goOn);
            }
            beforeFile.accept(path);
        });
        try (LoneLeader leader = new LoneLeader(site)) {
            Api api = new DirectApi(leader.control, request -> request);
            site.use(api);
            try (var _ = Worker.start(
                    "test", api, site.store, site.path("spool"), 2, Executors.newCachedThreadPool(), runner)) {
                site.verify();
                String certificate = site.certificate(1);
                byte[] other = Row.file(Row.altered(1)).bytes();
                site.rot(archive(1), stillParquet ? other : new byte[other.length]);
                slow.set(true);
                long run = site.start(true, false);
                Uninterruptibles.awaitUninterruptibly(heldUp);
                try {
                    assertThat(site.release(1, certificate).code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);
                } finally {
                    goOn.countDown();
                }
                assertThat(verdicts(site.finish(run)).get(1)).isEqualTo(stillParquet ? MISMATCH : REFUSED);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aScanFromBeforeAFindingEndsNoDoubt(boolean staysRotten) throws IOException {
        CountDownLatch scanned = new CountDownLatch(1);
        CountDownLatch goOn = new CountDownLatch(1);
        Worker.Runner runner = (given, context, beforeFile) -> {
            var report = TaskRunner.run(given, context, beforeFile);
            if (given.job().equals("notes")
                    && given.task() instanceof ScanTask.Scan scan
                    && scan.chunk().span().holds(site.path(archive(1)).toString())) {
                scanned.countDown();
                Uninterruptibles.awaitUninterruptibly(goOn);
            }
            return report;
        };
        try (LoneLeader leader = new LoneLeader(site)) {
            Api api = new DirectApi(leader.control, request -> request);
            site.use(api);
            try (var _ = Worker.start(
                    "test", api, site.store, site.path("spool"), 3, Executors.newCachedThreadPool(), runner)) {
                long run = site.start(false, false);
                Uninterruptibles.awaitUninterruptibly(scanned);
                byte[] sound = Row.file(Row.all(1)).bytes();
                try {
                    site.rot(archive(1), new byte[sound.length]);
                    assertThat(verdicts(site.verifyAs(SECOND)).get(1)).isEqualTo(REFUSED);
                    if (!staysRotten) {
                        site.rot(archive(1), sound);
                    }
                } finally {
                    goOn.countDown();
                }
                site.write("job.yaml", Site.JOB);
                site.finish(run);
                site.verify();

                assertThat(site.release(1, null).refusal() != null).isEqualTo(staysRotten);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rotThatOneJobFindsStopsAnotherUntilItHasReadTheFile(boolean stillParquet) throws IOException {
        site.verifyAs(SECOND);
        site.verifyAs(Site.JOB);
        byte[] other = Row.file(Row.altered(1)).bytes();
        site.rot(archive(1), stillParquet ? other : new byte[other.length]);

        site.audit();

        site.write("job.yaml", SECOND);
        assertThat(site.release(1, null).code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);
        assertThat(verdicts(site.verify()).get(1)).isEqualTo(stillParquet ? MISMATCH : REFUSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void evenIfTheFinderHasLostItsScans(boolean stillParquet) throws IOException {
        site.verifyAs(SECOND);
        site.verifyAs(Site.JOB);
        Ledger ledger = new Ledger();
        LocalLog.read(site.path("state/ledger"), ledger);
        site.append(new TaskCommand.Forget(
                "notes", List.copyOf(ledger.results("notes").keySet()), List.of()));
        byte[] other = Row.file(Row.altered(1)).bytes();
        site.rot(archive(1), stillParquet ? other : new byte[other.length]);

        site.audit();

        site.write("job.yaml", SECOND);
        assertThat(site.release(1, null).code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void orReadsTheFileForTheFirstTime(boolean live) throws IOException {
        String first = live ? Site.JOB.replace("source:", "  live: true\nsource:") : Site.JOB;
        site.verifyAs(first);
        site.rot(archive(1), Row.file(Row.altered(1)).bytes());

        assertThat(verdicts(site.verifyAs(SECOND))).containsExactly(VERIFIED, MISMATCH, VERIFIED);

        site.write("job.yaml", first);
        assertThat(site.release(1, null).refusal()).contains(archive(1));
        assertThat(verdicts(site.verify()).get(1)).isEqualTo(MISMATCH);
    }

    @Test
    void soDoesAFileThatTheOtherReadsAsItsSourceAndTheDoubtEndsOnceItReadsWell() throws IOException {
        site.verify();
        String certificate = site.certificate(1);
        site.store.always(Moment.BEFORE_READ, archive(1), () -> {
            throw new IOException(archive(1) + ": Input/output error");
        });

        site.verifyAs(SECOND.replace("count: 3", "count: 6")
                .replace("archive/workspace={workspace}/", "source/")
                .replace("source/shard={shard}/", "archive/workspace={shard}/"));

        site.write("job.yaml", Site.JOB);
        assertThat(site.release(1, certificate).code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);
        site.store.behave();
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.release(1, certificate).refusal()).isNull();
    }

    @Test
    void aMistakeInAnotherJobFileAndRotInAnotherFolderStopNothing() throws IOException {
        site.verify();
        site.write("elsewhere/workspace=1/part", "not Parquet");

        assertThat(verdicts(site.verifyAs(SECOND.replace("title", "name")))).containsOnly(REFUSED);
        assertThat(verdicts(site.verifyAs(SECOND.replace("archive/", "elsewhere/"))))
                .containsOnly(REFUSED);

        site.write("job.yaml", Site.JOB);
        assertThat(site.release(1, null).refusal()).isNull();
    }
}
