package shardproof.control.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;

/** A read is held against the checksum that its file had, whatever has become of the files around it and of the process. */
class EarlierChecksumsTest extends OnSite {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rotBesideACompactionRaisesADoubt(boolean rots) throws Exception {
        site.verifyAndRelease();
        site.delete("source");
        rotIf(rots);
        site.move(archive(0), "archive/workspace=0/compacted.parquet");

        new Auditor(site).audit(List.of(0));

        assertThat(hasHadDoubt()).isEqualTo(rots);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRollingAuditThatIsKilledKeepsTheChecksumsForItsRepeat(boolean rots) throws Exception {
        site.verify();
        site.deletable(0);
        String certificate = site.certificate(1);
        rotIf(rots);
        CountDownLatch begun = new CountDownLatch(1);
        site.store.once(Moment.BEFORE_LISTING, "/archive/", 1, () -> {
            begun.countDown();
            awaitInterruption();
        });
        site.call(new Request.Audit(site.job(), null, null, false, Map.of(), null, 1.0));
        Uninterruptibles.awaitUninterruptibly(begun);
        site.close();

        // Only the review of the verdicts, which needs the whole archive, would find the rot otherwise.
        new Auditor(site).reread(1.0);

        assertThat(hasHadDoubt()).isEqualTo(rots);
        Code refusal = site.release(1, certificate).code();
        assertThat(refusal != null).isEqualTo(rots);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anotherJobsReadCountsAlthoughItsRunNeverEnded(boolean rots) throws Exception {
        site.verify();
        String certificate = site.certificate(1);
        rotIf(rots);
        site.write("job.yaml", Site.JOB.replace("notes", "other").replace("source/", "slow/"));
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(Site.source(workspace).replace("source/", "slow/"), Row.all(workspace));
        }
        site.store.once(Moment.BEFORE_READ, "/slow/", 1, EarlierChecksumsTest::awaitInterruption);
        site.start(false, false);
        Site.await(() -> site.counter("filesRead") >= Site.WORKSPACES + 4 && site.counter("scanTasks") >= Site.SHARDS);
        site.call(new Request.Cancel("other"));
        site.close();

        site.write("job.yaml", Site.JOB);
        assertThat(site.release(1, certificate).code()).isEqualTo(rots ? Code.ARCHIVE_IN_DOUBT : null);
    }

    private boolean hasHadDoubt() throws IOException {
        Ledger ledger = new Ledger();
        LocalLog.read(site.path("state/ledger"), ledger);
        return ledger.state("notes").doubts() > 0;
    }

    private void rotIf(boolean rots) throws IOException {
        if (rots) {
            site.rot(archive(1), Row.file(Row.altered(1)).bytes());
        }
    }

    private static void awaitInterruption() throws IOException {
        try {
            new CountDownLatch(1).await();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException(e);
        }
    }
}
