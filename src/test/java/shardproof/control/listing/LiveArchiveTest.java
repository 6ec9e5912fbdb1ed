package shardproof.control.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.PENDING;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Event;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;

/** An archive that keeps taking writes. */
class LiveArchiveTest extends OnSite {
    private static final String LIVE = Site.JOB.replace("source:", "  live: true\nsource:");
    private static final String LATE = "archive/workspace=2/late";

    private String certificate;

    @BeforeEach
    void verify() throws IOException {
        assertThat(verdicts(site.verifyAs(LIVE))).containsOnly(VERIFIED);
        certificate = site.certificate(1);
        site.takeReads();
    }

    @Test
    void aRottenFileIsNotBlamedOnTheWriters() throws IOException {
        site.verifyAndRelease();
        site.rot(Site.archive(1), new byte[(int) Files.size(site.path(Site.archive(1)))]);
        assertThat(site.finish(site.start(true, false)).note())
                .contains(Site.archive(1))
                .doesNotContain("keep changing");

        site.store.behave();
        assertThat(Site.verdicts(site.verify())).containsOnly(Verdict.VERIFIED);
    }

    @Test
    void noCopyIsSaidToBeAbsentThatCameBeforeTheLastListing() throws IOException {
        site.write("source/shard=0/moved", List.of(Row.of(1, 9)));
        // The second read that counts is the drill-down's.
        site.store.once(
                Moment.AFTER_READ,
                "shard=0/moved",
                2,
                () -> site.write("archive/workspace=1/late", List.of(Row.of(1, 9))));

        assertThat(site.verify(0).shards().getFirst().offenders())
                .map(Offender::archiveCopy)
                .containsExactly(Offender.Copy.EQUAL);
    }

    @Test
    void aCheckBetweenARunsListingAndItsRoundCostsNoFurtherScan() throws IOException {
        site.write(LATE, List.of(Row.of(2, 9)));
        long scans = site.counter("scanTasks");
        var checked = new CompletableFuture<Reply.Outcome>();
        // The run inspects its manifests beside its listing, and begins its round only after both.
        site.store.once(Moment.BEFORE_EVIDENCE_READ, "/evidence/", 1, () -> {
            Site.await(() -> site.status().shards().get(2).verdict() == VOID);
            site.write(LATE + "r", List.of(Row.of(2, 10)));
            checked.completeAsync(() -> site.check(1, certificate));
            Site.await(() -> site.counter("scanTasks") == scans + 2);
        });

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, VERIFIED, MISMATCH);

        assertThat(checked.join().refusal()).isNull();
        assertThat(site.check(1, certificate).refusal()).isNull();
        assertThat(site.counter("scanTasks")).isEqualTo(scans + 2);
        assertThat(site.takeReads()).containsOnly(LATE, LATE + "r", Site.source(1), Site.source(4));
    }

    @Test
    void aManifestNamesOnlyTheFilesWithItsShardsRows() throws IOException {
        assertThat(site.archiveFiles(1)).containsExactly(archive(1), archive(4));
    }

    @Test
    void aLateFileCostsOnlyItselfAndVoidsOnlyItsOwnShard() throws IOException {
        site.write(LATE, List.of(Row.of(2, 9)));

        assertThat(site.release(1, certificate).refusal()).isNull();

        assertThat(site.takeReads()).containsExactlyInAnyOrder(LATE, Site.source(1), Site.source(4));
        assertThat(verdicts(site.status())).containsExactly(VERIFIED, VERIFIED, VOID);
        assertThat(reason(site.status(), 2)).contains(LATE + " was added");
        assertThat(site.history(0)).hasSize(1);
    }

    @Test
    void aLateCopyInAnotherShardsFolderVoidsForGood() throws IOException {
        site.write(LATE, List.of(Row.of(1, 1)));
        assertThat(site.check(1, certificate).code()).isEqualTo(Code.CERTIFICATE_VOID);
        assertThat(offenders(site.verify(), 1)).containsExactly("misplaced 1/1");

        site.delete(LATE);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.check(1, certificate).code()).isEqualTo(Code.CERTIFICATE_VOID);
    }

    @Test
    void whatIsSaidOfAMisplacedRowsCopyFollowsTheOtherShardsFiles() throws IOException {
        site.write("source/shard=1/leftover", List.of(Row.of(2, 1)));
        assertThat(site.verify(1).shards().get(1).offenders())
                .map(Offender::archiveCopy)
                .containsExactly(Offender.Copy.EQUAL);

        site.delete(archive(2));

        assertThat(site.verify(1).shards().get(1).offenders())
                .map(Offender::archiveCopy)
                .containsExactly(Offender.Copy.ABSENT);
    }

    @Test
    void aCompactionVoidsItsShardAndOnlyItsFilesAreRead() throws IOException {
        site.move(archive(1), "archive/workspace=1/compacted");

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        assertThat(site.takeReads()).containsExactly("archive/workspace=1/compacted");
        assertThat(site.history(1)).map(Event::what).containsExactly("VERIFIED", "VOID", "VERIFIED");
        assertThat(site.history(2)).hasSize(1);
    }

    @Test
    void aLateFileThatIsNoTableStopsEveryShardAndVoidsNone() throws IOException {
        site.write(LATE, "half a file");

        assertThat(site.release(1, certificate).refusal()).contains(LATE);
        assertThat(verdicts(site.status())).containsOnly(REFUSED);
        assertThat(verdicts(site.verify())).containsOnly(REFUSED);
        assertThat(verdicts(site.audit())).containsOnly(REFUSED);

        site.delete(LATE);

        assertThat(site.release(1, certificate).refusal()).isNull();
        assertThat(verdicts(site.status())).containsOnly(VERIFIED);
    }

    @Test
    void soDoesOneThatMayHideRowsThoughReleasedShardsStillAudit() throws IOException {
        site.deletable(0);

        site.write(
                LATE,
                Bytes.concat(
                        Row.file(List.of(Row.of(2, 8))).bytes(),
                        Row.file(List.of(Row.of(2, 9))).bytes()));

        assertThat(site.release(1, certificate).refusal()).contains(LATE);
        assertThat(site.release(0, null).refusal()).contains(LATE);
        assertThat(verdicts(site.audit())).containsExactly(VERIFIED, REFUSED, REFUSED);

        site.delete(LATE);
        assertThat(site.release(1, certificate).refusal()).isNull();
    }

    @Test
    void aFileThatVanishesBeforeItIsReadIsListedAgain() throws IOException {
        site.write(LATE, List.of(Row.of(2, 9)));
        site.store.once(Moment.BEFORE_READ, LATE, 1, () -> site.move(LATE, LATE + "-compacted"));

        assertThat(site.release(1, certificate).refusal()).isNull();
        assertThat(verdicts(site.status())).containsExactly(VERIFIED, VERIFIED, VOID);
    }

    @Test
    void aFileThatIsCompactedBeforeItsSecondReadCostsOnlyAnotherRound() throws IOException {
        site.write(archive(2), Row.altered(2));
        site.store.once(Moment.BEFORE_READ, archive(2), 2, () -> site.move(archive(2), LATE));

        assertThat(offenders(site.verify(), 2)).containsExactly("altered 2/2");
        assertThat(site.path(LATE)).exists();
    }

    @Test
    void aWavePassesThoughNoTwoListingsAgree() throws IOException {
        AtomicInteger written = new AtomicInteger(10);
        site.store.always(Moment.BEFORE_LISTING, "/archive/", () -> {
            int id = written.incrementAndGet();
            site.write(LATE + id, List.of(Row.of(2, id)));
        });
        site.write("job.yaml", LIVE.replace("notes", "other"));

        assertThat(site.verify(0, 1))
                .returns(null, JobStatus::note)
                .extracting(Site::verdicts)
                .isEqualTo(List.of(VERIFIED, VERIFIED, PENDING));
        assertThat(site.release(1, site.certificate(1)).refusal()).isNull();
    }

    @Test
    void aCopyThatComesDuringARunIsNeverPassed() throws IOException {
        site.write(source(1), Row.all(1));
        site.store.once(Moment.AFTER_READ, source(1), 1, () -> site.write(LATE, List.of(Row.of(1, 1))));

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertThat(site.history(1)).map(Event::what).containsExactly("VERIFIED", "VOID", "MISMATCH");
    }

    @Test
    void anAuditVoidsOnlyTheShardWhoseFileHasRotted() throws IOException {
        site.verifyAndRelease();
        site.delete("source");
        site.rot(archive(2), Row.file(Row.altered(2)).bytes());

        JobStatus status = site.audit();

        assertThat(verdicts(status)).containsExactly(VERIFIED, VERIFIED, MISMATCH);
        assertThat(reason(status, 2)).contains(archive(2));
        assertThat(site.check(1, certificate).refusal()).isNull();
    }

    @Test
    void roundsOfLateFilesLeaveNoEvidenceOrScratchButTheirOwn() throws IOException {
        List<Integer> scratch = new ArrayList<>();
        for (int round = 0; round < 8; round++) {
            site.write(LATE, List.of(Row.of(2, 10 + round)));
            site.check(1, certificate);
            site.verify(0, 1);
            scratch.add(site.filesBelow("state/work/scratch").size());
        }

        assertThat(scratch.getLast()).isLessThanOrEqualTo(scratch.get(1));
        assertThat(site.history(1)).hasSize(1);
    }
}
