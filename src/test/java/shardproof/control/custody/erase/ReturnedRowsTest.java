package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.common.KnownBug;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.job.Selection;
import shardproof.reconcile.Verdict;

/** Erased rows never pass for late ones or become owed again, however well the counts agree. */
class ReturnedRowsTest extends OnErasures {
    @ParameterizedTest
    @ValueSource(strings = {"verified before", "verified after", "checked after", "open erasure", "accepted"})
    void someErasedRowsAreToldFromLateOnesBeside(String other) throws Exception {
        check();
        if (other.equals("verified before")) {
            writeLate(0, 4);
            site.verify();
        }
        eraseTenantThree();
        switch (other) {
            case "verified after", "checked after" -> {
                writeLate(0, 4);
                site.verify();
                if (other.equals("checked after")) {
                    check();
                }
            }
            case "open erasure" -> {
                erase(matching("body", "body 0/1", "body 0/2"));
                site.write(archive(0), Row.range(0, 2, 3));
            }
            case "accepted" -> {
                site.write(archive(0) + "-4", Row.range(0, 4, 4));
                recorded(ask(null, true, false, 0));
            }
            default -> {}
        }
        site.write(archive(3) + "-more", Row.range(3, 9, 9));
        assertThat(finding()).isEqualTo("0 VERIFIED");

        site.write(archive(3) + "-more", Row.range(3, 1, 1));

        assertThat(finding()).isEqualTo("0 released-rows-differ");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 9})
    void soAreTheyInATopUp(int id) throws Exception {
        check();
        eraseTenantThree();
        writeLate(0, 4);
        writeLate(3, id);

        assertThat(site.verify(0).shards().getFirst().code()).isEqualTo(id == 1 ? Code.RELEASED_ROWS_DIFFER : null);
        if (id == 1) {
            assertThat(finding()).isEqualTo("0 released-rows-differ");
            recorded(ask(null, true, false, 0));
        }
        releaseAll();
        passes();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 9})
    void evenIfTheJobHasGainedAColumn(int id) throws Exception {
        check();
        eraseTenantThree();
        site.write(
                "job.yaml",
                Site.JOB.replace("body: string}", "body: string, priority: int}") + "defaults: {priority: 0}\n");
        writeLate(3, id);

        assertThat(site.verify(0).shards().getFirst().code()).isEqualTo(id == 1 ? Code.RELEASED_ROWS_DIFFER : null);
        if (id == 1) {
            recorded(ask(null, true, false, 0));
        }
        releaseAll();
        passes();
    }

    @Test
    void aTopUpOfJustTheErasedRowsIsRefusedAfterOtherTopUpsAndAWipe() throws Exception {
        releaseAll();
        eraseTenantThree();
        writeLate(3, 9);
        releaseAll();
        site.delete("state/work/scratch");
        for (int id = 1; id <= 3; id++) {
            writeLate(3, id);
        }

        assertThat(site.verify().shards().getFirst().code()).isEqualTo(Code.RELEASED_ROWS_DIFFER);
    }

    @Test
    void soIsOneWithOnlySomeOfThem() throws Exception {
        releaseAll();
        eraseTenantThree();
        writeLate(3, 1);

        assertThat(Site.verdicts(site.verify()).getFirst()).isNotEqualTo(Verdict.VERIFIED);
    }

    @Test
    void noReportAboutABackupAdvisesAnAct() throws Exception {
        releaseAll();
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(archive(workspace).replace("archive/", "backup/"), Row.all(workspace));
        }
        eraseTenantThree();
        site.write("job.yaml", Site.JOB.replace("archive/", "backup/"));

        assertThat(finding()).isEqualTo("0 released-rows-differ");
        assertThat(Site.reason(audit(), 0)).contains("archive/").doesNotContain("--gone");
        assertThat(ask(null, true, false, 0).refusal()).contains("archive/", "has moved");

        site.write("job.yaml", Site.JOB);
        site.write(archive(3), Row.all(3));
        assertThat(Site.reason(audit(), 0)).contains("--gone");
    }

    @Test
    void soAreTheyInACopyAndByABundle() throws Exception {
        check();
        eraseTenantThree();
        var auditor = new Auditor(site);
        Path bundle = auditor.bundle();
        for (int id : List.of(9, 1)) {
            String expected = id == 9 ? "0 VERIFIED" : "0 released-rows-differ";
            site.write(archive(3) + "-more", Row.range(3, id, id));
            assertThat(auditor.findings(bundle)).containsExactly(expected);

            site.move("archive", "copy");
            site.write("job.yaml", Site.JOB.replace("archive/", "copy/"));
            assertThat(finding()).isEqualTo(expected);
            site.move("copy", "archive");
            site.write("job.yaml", Site.JOB);
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void noKeyIndexIsNeededToTellThemFromLateRows(boolean neverVerified, boolean accepted) throws Exception {
        check();
        if (neverVerified) {
            site.write(archive(3), Row.range(3, 1, 4));
            recorded(ask(null, true, false, 0));
        }
        eraseTenantThree();
        if (!neverVerified) {
            site.delete("state/work/scratch");
        }
        passes();
        int erased = neverVerified ? 4 : 1;
        site.write(archive(3), Row.range(3, erased, erased));
        assertThat(finding()).isEqualTo("0 released-rows-differ");

        site.delete(archive(3));
        writeLate(0, 4);
        var _ = accepted ? recorded(ask(null, true, false, 0)) : site.verify();

        passes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateRowDoesNotHideThatAnErasureHasBegun(boolean begun) throws Exception {
        releaseAll();
        site.write(archive(3) + "-9", Row.range(3, 9, 9));
        ActRecord first = erase(tenants(3));
        if (begun) {
            site.write(archive(3), Row.range(3, 2, 3));
        }
        erase(matching("body", "body 3/1", "body 0/1"));
        site.write(archive(0), Row.range(0, 2, 3));
        site.write(archive(3), Row.range(3, 2, 3));
        assertThat(audit().erasures()).hasSize(1);

        recorded(withdraw(first));
        site.delete(archive(3) + "-9");
        // The second erasure has read the row 3/1 only if the first had not begun.
        site.write(archive(3), Row.range(3, begun ? 1 : 2, 3));

        passes();
        site.write(archive(3), Row.range(3, begun ? 2 : 1, 3));
        assertThat(finding()).isEqualTo("0 released-rows-differ");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void manyLateRowsDoNotHideWhatAnAcceptanceHasGivenUp(boolean givenUp) throws Exception {
        site.verifyAndRelease();
        if (givenUp) {
            site.delete(archive(3));
        }
        for (int id = 4; id <= 7; id++) {
            writeLate(0, id);
        }
        recorded(ask(null, true, false, 0));

        site.write(archive(3), Row.all(3));
        writeLate(0, 8);
        site.verify();

        assertThat(site.check(0, null).refusal() != null).as("refused").isEqualTo(givenUp);
        assertThat(audit().lastAudit().passed()).isEqualTo(!givenUp);
    }

    @ParameterizedTest
    @CsvSource({"top-up, false", "top-up, true", "whole export, false", "whole export, true", "same rows, false"})
    void aReleaseOwesNoListedRowAfterAWipeOfTheScratch(String source, boolean redacts) throws Exception {
        releaseAfterAWipe(source, redacts ? setting(tenants(3), "body", null) : tenants(3));
        assertThat(audit().erasures()).hasSize(1);

        site.delete(archive(3));
        if (redacts) {
            site.write(archive(3), Lists.transform(Row.all(3), row -> row.withBody(null)));
        }
        site.write(archive(0), Row.range(0, 1, 2));
        assertThat(finding()).isEqualTo("0 released-rows-differ");
        site.write(archive(0), Row.all(0));

        passes();
        site.write(archive(3), Row.all(3));
        assertThat(finding()).isEqualTo("0 released-rows-differ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"top-up", "whole export"})
    void untilThatIsWithdrawn(String source) throws Exception {
        recorded(withdraw(releaseAfterAWipe(source, tenants(3))));
        passes();

        site.delete(archive(3));

        assertThat(finding()).isEqualTo("0 released-rows-differ");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptedRowsAreOwedAlthoughAnOldCertificateWasCheckedLast(boolean byTenant) throws Exception {
        site.verifyAndRelease();

        site.delete("source");
        passes();
        writeLate(0, 4);
        check();
        site.verify();
        assertThat(site.check(0, null).refusal()).isNull();
        site.write(archive(3) + "-restored", Row.range(3, 8, 9));
        recorded(byTenant ? ask(tenants(3), true, false) : ask(null, true, false, 0));
        passes();

        site.delete(archive(3) + "-restored");

        assertThat(finding()).isEqualTo("0 released-rows-differ");
    }

    @Test
    void rowsThatHadGoneBeforeAReleaseAreNotTakenFromItAgain() throws Exception {
        releaseAll();
        writeLate(0, 4);
        recorded(ask(null, true, false, 0));
        erase(tenants(3, 1));
        site.delete(archive(3));
        site.delete("state/work/scratch");
        releaseAll();
        site.delete(archive(1));

        passes();
        passes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateRowPassesBesideAHalfDoneErasureOrAfterAnAcceptedLoss(boolean accepted) throws Exception {
        check();
        if (accepted) {
            site.write(archive(0), Row.range(0, 2, 3));
            recorded(ask(null, true, false, 0));
        }
        eraseTenantThree();
        site.write(archive(3) + "-more", Row.range(3, 9, 9));
        if (!accepted) {
            site.write(archive(6), Row.range(6, 1, 1));
            erase(matching("body", "body 0/1", "body 0/2"));
            site.write(archive(0), Row.range(0, 3, 3));
            site.write(archive(0) + "-rewritten", Row.range(0, 2, 2));
        }
        assertThat(finding()).isEqualTo("0 VERIFIED");

        site.write(archive(3) + "-more", Row.range(3, 1, 1));

        assertThat(finding()).isEqualTo("0 released-rows-differ");
    }

    @Test
    void anErasedRowThatWasNeverOwedIsToldFromALateOneToo() throws Exception {
        check();
        site.write(archive(3), Row.range(3, 1, 4));
        eraseTenantThree();

        site.write(archive(3), Row.range(3, 4, 4));

        assertThat(finding()).isNotEqualTo("0 VERIFIED");
    }

    @Test
    void aCheckedTopUpWhoseRowWasRedactedIsReleasedOnceItsExportIsRedactedToo() throws Exception {
        releaseAll();
        writeLate(0, 4);
        site.verify();
        site.check(0, null);
        erase(setting(matching("id", 4), "body", null));
        List<Row> redacted = List.of(Row.of(0, 4).withBody(null));
        site.write(archive(0) + "-4", redacted);
        assertThat(Site.reason(site.verify(), 0)).contains("belongs in no export");

        site.write(Site.source(0) + "-4", redacted);

        releaseAll();
        passes();
    }

    @Test
    void aListedLateRowMayGoAlthoughItWasReleasedAfterAWipe() throws Exception {
        releaseAll();
        writeLate(0, 4);
        erase(tenants(0));
        site.delete("state/work/scratch");
        releaseAll();

        site.delete("archive/workspace=0");

        passes();
    }

    @Test
    void theRestOfAReleasedSourceClosesNoErasure() throws Exception {
        site.verifyAndRelease();
        ActRecord erasure = erase(tenants(3));
        wipeBesideHalfASource();

        site.verify();

        assertThat(audit().erasures()).hasSize(1);
        assertThat(ask(tenants(3), false, false).code()).isEqualTo(Code.ERASURE_OPEN);
        site.delete(archive(3));
        site.delete(archive(0) + "-4");
        site.delete("source");
        recorded(retire(erasure));
        passes();
        site.write(archive(3), Row.all(3));
        assertThat(finding()).isEqualTo("0 released-rows-differ");
    }

    @Test
    void anErasureWhoseRowsHadGoneBeforeSuchATopUpCloses() throws Exception {
        releaseAll();
        erase(tenants(3));
        site.delete(archive(3));
        site.delete("state/work/scratch");
        writeLate(0, 4);
        releaseAll();

        passes();
    }

    @Test
    @KnownBug("after a wipe, a top-up is refused until the rest of a half-deleted release has left the source")
    void norDoesItBlockATopUp() throws Exception {
        site.verifyAndRelease();
        wipeBesideHalfASource();

        assertThat(Site.verdicts(site.verify()).getFirst()).isEqualTo(Verdict.VERIFIED);
    }

    /** Nothing tells that from their deletion. */
    @Test
    void rowsThatAFileServerHasHiddenFailTheAuditOnceTheyShowAgain() throws Exception {
        releaseAll();
        erase(tenants(3));
        site.move(archive(3), "unmounted");
        passes();
        site.move("unmounted", archive(3));

        assertThat(finding()).isEqualTo("0 released-rows-differ");
    }

    private void wipeBesideHalfASource() throws IOException {
        site.delete(Site.source(0));
        writeLate(0, 4);
        site.close();
        site.delete("state/work");
    }

    private ActRecord releaseAfterAWipe(String source, Selection rows) throws IOException {
        site.verify();
        site.check(0, null);
        if (source.equals("top-up")) {
            releaseAll();
        }
        ActRecord erasure = erase(rows);
        site.delete("state/work/scratch");
        if (!source.equals("same rows")) {
            writeLate(0, 4);
        }
        releaseAll();
        return erasure;
    }

    private void check() throws IOException {
        site.verify(0);
        assertThat(site.check(0, null).refusal()).isNull();
        site.delete("source/shard=0");
    }

    private void eraseTenantThree() throws Exception {
        erase(tenants(3));
        site.delete(archive(3));
        passes();
    }

    private String finding() throws InterruptedException {
        return new Auditor(site).findings().getFirst();
    }
}
