package shardproof.control.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Event;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;

/** What a read finds about an archive file counts at once, and one bad read is never the last word. */
class FindingsTest extends OnSite {
    private static final String MIXED = "archive/mixed";
    private static final String ONE_FOLDER = Site.JOB.replace("archive/workspace={workspace}/", "archive/");

    @Test
    void aFileThatADrillDownCannotReadStopsTheReleaseOfEveryShard() throws IOException {
        site.write("job.yaml", ONE_FOLDER);
        site.delete(archive(0));
        site.write(
                MIXED,
                Stream.concat(Row.all(0).stream(), Stream.of(Row.of(1, 4))).toList());
        site.verify(0);
        String certificate = site.certificate(0);
        site.store.always(Moment.BEFORE_READ, MIXED, () -> {
            throw new IOException(MIXED + ": 403 Forbidden");
        });

        site.verify(1);
        assertThat(site.release(0, certificate).code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);
        site.verify(0);
        assertThat(site.release(0, certificate).code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);

        site.store.behave();
        site.verify(0);
        assertThat(site.release(0, certificate).refusal()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAuditsFindingStopsChecksBeforeItEndsAndAfterItIsCancelled(boolean stillParquet) throws IOException {
        site.verify();
        String certificate = site.certificate(1);
        byte[] other = Row.file(Row.altered(1)).bytes();
        site.rot(archive(1), stillParquet ? other : new byte[other.length]);
        CountDownLatch goOn = new CountDownLatch(1);
        // The run cannot end before this rewritten file is read.
        site.write(source(2), Row.all(2));
        site.store.once(Moment.BEFORE_READ, source(2), 1, () -> Uninterruptibles.awaitUninterruptibly(goOn));

        try {
            site.start(true, false);
            Site.await(() -> site.status().doubt() != null);
            assertThat(site.status().doubt()).contains(archive(1));
            assertThat(site.check(1, certificate).code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);
            site.call(new Request.Cancel("notes"));
            assertThat(site.release(1, certificate).code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);
        } finally {
            goOn.countDown();
        }

        assertThat(verdicts(site.verify()).get(1)).isEqualTo(stillParquet ? MISMATCH : REFUSED);
    }

    @Test
    void aFileThatWouldNotReadBackRefusesOnlyItsShardsAndIsNamedByAnAudit() throws IOException {
        site.write("job.yaml", ONE_FOLDER);
        site.verify();
        site.deletable(1);
        // Query engines would take the column from the folder's name.
        site.move(archive(1), "archive/id=7/part-1");
        site.move(archive(2), "archive/id=7/part-2");

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, VERIFIED, REFUSED);
        assertThat(status.shards()).map(ShardStatus::code).containsExactly(null, Code.READ_BACK, Code.READ_BACK);
        assertThat(site.release(1, null).code()).isEqualTo(Code.READ_BACK);
        assertThat(reason(site.audit(), 1)).contains("id=7/part-1");
    }

    @Test
    void oneBadReadIsNotReportedAsALostRelease() throws IOException {
        site.verifyAndRelease();
        site.delete("source");
        site.write(archive(1), Row.all(1));
        site.rot(archive(1), Row.file(Row.altered(1)).bytes());
        site.store.once(Moment.AFTER_READ, archive(1), 1, site.store::behave);

        assertThat(verdicts(site.audit())).containsOnly(VERIFIED);
        assertThat(site.history(1)).map(Event::what).doesNotContain("MISMATCH");
    }

    @Test
    void anAuditWaitsForTheOneUnderWayAndThenReadsForItself() {
        site.verifyAndRelease();
        site.takeReads();
        CountDownLatch reading = new CountDownLatch(1);
        CountDownLatch goOn = new CountDownLatch(1);
        site.store.once(Moment.BEFORE_READ, archive(5), 1, () -> {
            reading.countDown();
            Uninterruptibles.awaitUninterruptibly(goOn);
        });
        long first = site.start(true, false);
        Uninterruptibles.awaitUninterruptibly(reading);
        site.start(true, false);
        long last = site.start(true, false);
        assertThat(site.status().finishedRun()).isLessThan(first);
        goOn.countDown();

        assertThat(verdicts(site.finish(last))).containsOnly(VERIFIED);
        assertThat(site.takeReads()).filteredOn(archive(5)::equals).hasSize(2);
    }

    @Test
    void noAuditPassesAnArchiveThatHasBecomePartOfATable() throws Exception {
        site.verifyAndRelease();
        site.delete("source");
        site.write("_delta_log/00000000000000000000.json", "{}");

        assertThat(new Auditor(site).audit(null).shards())
                .map(ShardStatus::verdict, ShardStatus::code)
                .containsOnly(tuple(REFUSED, Code.TABLE_FORMAT));
        site.delete("_delta_log");
        assertThat(new Auditor(site).audit(null).shards())
                .map(ShardStatus::verdict)
                .containsOnly(VERIFIED);
    }
}
