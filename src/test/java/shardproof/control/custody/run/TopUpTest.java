package shardproof.control.custody.run;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.certificate.StatedTopUp;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.control.Auditor;
import shardproof.control.LocalService;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.SiteActs;

/** Shard 1 has six released rows, of the workspaces 1 and 4, and then gets later ones. */
class TopUpTest extends OnSite {
    private static final String LATE = "source/shard=1/late";

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void laterRowsAreVerifiedAndReleasedByThemselves(boolean compacted, boolean live) throws Exception {
        site.write("job.yaml", Site.JOB.replace("archive:", "archive:\n  live: " + live));
        releaseAndDelete();
        addLate("", 4, 5);
        if (compacted) {
            compact(5);
        }

        assertTopUp(2, 6);
        assertThat(site.claim(new Request.Claim(1, null, 8L), true).code()).isEqualTo(Code.ROW_COUNT);
        assertThat(site.claim(new Request.Claim(1, null, 2L), true).code()).isNull();
        assertThat(site.deletable(1)).containsExactly(LATE);
        site.delete(LATE);
        assertThat(Site.verdicts(site.verify())).containsExactly(VERIFIED, VERIFIED, VERIFIED);
        assertAudits("1 VERIFIED");

        compact(4);
        assertAudits("1 released-rows-differ");
    }

    @Test
    void itsCertificateHasATypeOfItsOwn() throws Exception {
        releaseAndDelete();
        addLate("", 4, 5);
        site.verify();

        String statement = Envelope.open(
                site.certificate(1), site.call(new Request.Overview()).publicKey());

        assertThat(Json.MAPPER.readTree(statement).path("predicateType").asString())
                .isEqualTo("urn:shardproof:certificate:v3");
        assertThat(Certificate.parse(statement))
                .extracting(Certificate::sourceRows, Certificate::archiveRows, Certificate::topUp)
                .containsExactly(2L, 8L, new StatedTopUp(6));
    }

    @Test
    void releasedFilesThatRemainArePassedOverAndPrintedAgain() throws Exception {
        site.verifyAndRelease();
        site.delete(source(1));
        addLate("", 4, 4);
        assertTopUp(1, 6);
        assertThat(site.deletable(1)).containsExactly(LATE, source(4));

        addLate("r", 5, 6);
        compact(6);
        assertTopUp(2, 7);
        assertThat(site.deletable(1)).containsExactly(LATE, LATE + "r", source(4));
        assertAudits("1 VERIFIED");
    }

    @Test
    void aReleasedFileThatHasChangedIsNotPassedOver() throws Exception {
        site.verifyAndRelease();
        site.delete(source(1));
        site.write(source(4), Row.altered(4));
        addLate("", 4, 4);

        assertRefused();
    }

    @ParameterizedTest
    @CsvSource({"1, ", "4, ROW_COUNT", "7, ROW_COUNT"})
    void theJobsCountIsThatOfTheLaterRows(int counted, @Nullable Code code) throws Exception {
        site.verifyAndRelease();
        site.delete(source(1));
        addLate("", 4, 4);

        assertThat(Site.code(site.verifyAs(Site.JOB + "  shards: {1: {rows: " + counted + "}}\n"), 1))
                .isEqualTo(code);
    }

    @Test
    void theLaterRowsMayLieInANewFolderAndHaveAnAddedColumn() throws Exception {
        releaseAndDelete();
        site.write("again/part", Row.range(1, 4, 4));
        compact(4);
        site.write(
                "job.yaml",
                Site.JOB.replace("body: string}", "body: string, tag: string}\noptional: [tag]")
                        + "  shards: {1: {path: again/}}\n");

        assertTopUp(1, 6);
        assertThat(site.deletable(1)).containsExactly("again/part");
        assertAudits("1 VERIFIED");
    }

    @Test
    void aFileOfTheNextRangeLeavesAReleasedShardVerified() throws Exception {
        site.write("job.yaml", Site.JOB + "range: {column: id, before: 4}\n");
        releaseAndDelete();
        addLate("", 4, 5);

        assertTopUp(0, 6);
        assertThat(site.deletable(1)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1", "12"})
    void anExportWithoutRowsIsATopUpDayAfterDay(int files) throws Exception {
        site.verifyAndRelease();
        site.delete(source(1));
        for (int file = 0; file < files; file++) {
            site.write(LATE + file, List.of());
        }
        assertTopUp(0, 6);
        site.verifyAndRelease();

        site.write(LATE + "r", List.of());
        assertTopUp(0, 6);
        site.verifyAndRelease();
        site.delete("source/shard=1");

        addLate("s", 4, 4);
        assertTopUp(1, 6);
        site.verifyAndRelease();
        assertAudits("1 VERIFIED");
        site.delete(archive(4));
        assertAudits("1 released-rows-differ");
    }

    @ParameterizedTest
    @CsvSource({"2", "4"})
    void anExportWithoutRowsPassesNoLostOrLateRow(int lastId) throws Exception {
        releaseAndDelete();
        site.write(LATE, List.of());
        compact(lastId);

        assertRefused();
    }

    /** The emptied file comes after a removed one, and after more new files than are named. */
    @ParameterizedTest
    @CsvSource({"0", "12"})
    void anEmptiedReleasedFileIsNoExportWithoutRows(int newFiles) throws Exception {
        site.verify();
        String last = "source/shard=1/z";
        site.write(last, Row.range(1, 4, 4));
        site.write(last + "z", List.of());
        compact(4);
        site.verifyAndRelease();
        site.delete(source(1));
        site.write(last, List.of());
        for (int file = 0; file < newFiles; file++) {
            site.write(LATE + file, List.of());
        }

        assertRefused();
    }

    /** What is wrong beside two later rows. */
    enum Fault {
        LATER_ROW_MISSING,
        LATER_ROW_ALTERED,
        RELEASED_ROW_LOST,
        SURPLUS_ROW,
        RELEASED_KEY_AGAIN,
        LATER_KEY_TWICE,
        MISPLACED
    }

    @ParameterizedTest
    @EnumSource(Fault.class)
    void anyDifferenceStopsIt(Fault fault) throws Exception {
        releaseAndDelete();
        addLate("", 4, 5);
        switch (fault) {
            case LATER_ROW_MISSING -> compact(4);
            case LATER_ROW_ALTERED ->
                site.write(LATE, List.of(Row.of(1, 4), Row.of(1, 5).withBody("other")));
            case RELEASED_ROW_LOST -> site.write(archive(4), Row.altered(4));
            case SURPLUS_ROW -> compact(6);
            case RELEASED_KEY_AGAIN -> addLate("r", List.of(Row.of(1, 1).withBody("other")));
            case LATER_KEY_TWICE -> addLate("r", 5, 5);
            case MISPLACED -> site.move(archive(1) + ".late", archive(4) + ".late");
        }

        assertRefused();
    }

    @Test
    void aRefusalNamesTheLaterKeysThatDiffer() throws Exception {
        releaseAndDelete();
        site.write(LATE, Row.range(1, 4711, 4711));

        assertThat(Site.reason(site.verify(), 1)).contains("id=4711", "missing");
    }

    @Test
    void aFullExportDoesNotPassBesideRowsThatAreArchivedTwice() throws Exception {
        releaseAndDelete();
        for (int workspace : List.of(1, 4)) {
            site.write(source(workspace) + ".again", Row.all(workspace));
            site.write(archive(workspace) + ".again", Row.all(workspace).reversed());
        }

        assertThat(Site.offenders(site.verify(), 1)).hasSize(6).allMatch(key -> key.startsWith("duplicate"));
    }

    @Test
    void aRowOfAnEarlierTopUpMustStillBeThere() throws Exception {
        releaseAndDelete();
        addLate("", 4, 4);
        site.verifyAndRelease();
        site.delete(archive(1) + ".late");
        addLate("r", 5, 5);

        assertRefused();
    }

    @Test
    void theFilesOfATopUpDoNotProveItsBase() throws Exception {
        site.verify();
        site.certificate(1);
        site.delete("source/shard=1");
        addLate("", 4, 4);
        site.verifyAndRelease();
        SiteActs.withdraw(site, "notes", 1);
        site.delete(archive(1));
        site.delete(archive(4));
        addLate("r", 5, 20);

        assertRefused();
    }

    @Test
    void aCertifiedTopUpMayGrowBeforeItsRelease() throws Exception {
        releaseAndDelete();
        addLate("", 4, 4);
        assertTopUp(1, 6);
        site.certificate(1);
        addLate("r", 5, 5);
        compact(5);

        assertTopUp(2, 6);
        assertAudits("1 VERIFIED");
    }

    @Test
    void aRestoredStateGoesOnFromATopUp() throws Exception {
        releaseAndDelete();
        byte[] older = site.call(new Request.Export("notes")).bytes();
        addLate("", 4, 4);
        site.verifyAndRelease();
        site.delete(LATE);
        byte[] newer = site.call(new Request.Export("notes")).bytes();
        try (var next = LocalService.open(site.path("next"), site.store, 2)) {
            site.use(next);
            site.call(new Request.Import(newer));
            site.call(new Request.Import(older));
            addLate("r", 5, 5);
            compact(5);

            assertTopUp(1, 7);
        }
    }

    private void releaseAndDelete() throws IOException {
        site.verifyAndRelease();
        site.delete("source/shard=1");
    }

    private void addLate(String suffix, int firstId, int lastId) throws IOException {
        addLate(suffix, Row.range(1, firstId, lastId));
    }

    private void addLate(String suffix, List<Row> rows) throws IOException {
        site.write(LATE + suffix, rows);
        site.write(archive(1) + ".late" + suffix, rows);
    }

    private void compact(int lastId) throws IOException {
        site.delete("archive/workspace=1");
        site.write(archive(1) + ".compacted" + lastId, Row.range(1, 1, lastId).reversed());
    }

    private void assertTopUp(long later, long base) {
        assertThat(site.verify().shards().get(1))
                .extracting(
                        ShardStatus::verdict,
                        ShardStatus::reason,
                        ShardStatus::sourceRows,
                        ShardStatus::archiveRows,
                        ShardStatus::topUp)
                .containsExactly(VERIFIED, null, later, base + later, new StatedTopUp(base));
    }

    private void assertRefused() {
        assertThat(Site.code(site.verify(), 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(site.release(1, null).code()).isEqualTo(Code.NOT_VERIFIED);
    }

    private void assertAudits(String finding) throws Exception {
        var auditor = new Auditor(site);
        assertThat(auditor.findings()).containsExactly("0 VERIFIED", finding, "2 VERIFIED");
        assertThat(auditor.findings(auditor.bundle())).containsExactly("0 VERIFIED", finding, "2 VERIFIED");
    }
}
