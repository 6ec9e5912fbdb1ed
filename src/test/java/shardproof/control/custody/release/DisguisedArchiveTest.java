package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.SiteActs;
import shardproof.control.WatchedStore;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.job.Job;
import shardproof.reconcile.Verdict;

/** No name of a folder, a column or a table shows that a source is not an earlier archive. Only the owed rows at their home do. */
class DisguisedArchiveTest extends OnSite {
    private static final TestColumn ID = TestColumn.longs("id", 1L);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOwedColumnMayBeLeftInASpeltOutFolder(boolean homeIsGone) throws IOException {
        releaseFirstJob("first");
        verifySecondJob("moved/emea/", "part", "text");

        assertGate(homeIsGone);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orInFileNames(boolean homeIsGone) throws IOException {
        releaseFirstJob("first");
        verifySecondJob("moved/", "emea.parquet", "body");

        assertGate(homeIsGone);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orInTheNameOfATable(boolean homeIsGone) throws IOException {
        releaseFirstJob("first");
        site.write("rds/export_info_a.json", "{\"status\": \"COMPLETE\"}");
        site.write(
                "rds/export_tables_info_a_from_1_to_1.json",
                "{\"perTableStatus\": [{\"status\": \"COMPLETE\", \"target\": \"app.public.emea\"}]}");
        verifySecondJob("rds/app/public.emea/", "1/all", "body");

        assertGate(homeIsGone);
    }

    @Test
    void aWaiverThatNamedNothingFreesNoLastCopy() throws IOException {
        releaseFirstJob("first");
        verifySecondJob("moved/", "emea.parquet", "body");
        assertThat(SiteActs.waiveNothing(site, 0).obligations()).isEmpty();

        assertGate(true);
    }

    @Test
    void aWaiverExcusesNoLaterObligation() throws IOException {
        releaseFirstJob("first");
        site.delete("kept/first");
        String second = verifySecondJob("moved/", "emea.parquet", "body");
        assertThat(SiteActs.waive(site, 0).obligations()).hasSize(1);
        assertThat(site.check(0, null).code()).isNull();

        releaseFirstJob("later");
        site.delete("kept/later");
        site.write("job.yaml", second);

        Site.assertRefused(site.release(0, null), Code.RELEASED_ROWS_AT_RISK, "later");
        SiteActs.waive(site, 0);
        assertThat(site.deletable(0)).hasSize(1);
    }

    @Test
    void aReleaseThatTheLedgerMayHaveLostCountsToo() throws IOException {
        site.verify();
        site.certificate(0);
        Path bundle = new Auditor(site).bundle();
        site.close();
        site.delete("state");
        new Auditor(site).restore(bundle);
        verifySecondJob("moved/", "emea.parquet", "body");

        Site.assertRefused(site.release(0, null), Code.RELEASED_ROWS_AT_RISK, "notes");
        SiteActs.withdraw(site, "notes", 0, 1, 2);
        assertThat(site.deletable(0)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {7_000, 7_000_000})
    void theDigestDecidesWhetherARewriteInAnotherUnitHasTheOwedValues(long stored) throws IOException {
        site.write("export/all", new TestFile(ID, TestColumn.longs("at", 7_000_000L)).bytes());
        site.write("kept/all", new TestFile(TestColumn.longs("at", 7_000_000L), ID).bytes());
        site.verifyAs(job("first", "at: timestamp", "export/, units: {at: micros}", "kept/, units: {at: micros}"));
        assertThat(site.deletable(0)).hasSize(1);
        site.write("kept/all", new TestFile(TestColumn.longs("at", stored), ID).bytes());
        site.write("cold/all", new TestFile(ID, TestColumn.longs("at", stored)).bytes());

        site.verifyAs(job("second", "at: timestamp", "kept/, units: {at: millis}", "cold/, units: {at: millis}"));

        assertThat(site.release(0, null).code()).isEqualTo(stored == 7_000 ? null : Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void checkedRowsThatWereCompactedWithLateOnesStopNoOtherTable() throws IOException {
        site.verify();
        site.check(0, null);
        site.delete("source/shard=0");
        site.write(Site.archive(0), Row.range(0, 2, 5));
        verifySecondJob("other/", "all", "body");
        Site.assertRefused(site.release(0, null), Code.RELEASED_ROWS_AT_RISK, "notes");

        site.write(Site.archive(0), Row.range(0, 1, 5));
        verifySecondJob("other/", "all", "body");

        assertThat(site.release(0, null).code()).isNull();
    }

    /** A saved list of files to delete still names that path, so the archive's own gate would refuse the file too. */
    @Test
    void anArchiveThatHasMovedBackToAReleasedPathCountsOnceItsFilesHaveOtherNames() throws IOException {
        releaseFirstJob("first");
        String columns = "body: string, region: string";
        site.write(
                "new/all",
                new TestFile(TestColumn.text("body", "first"), ID, TestColumn.text("region", "emea")).bytes());
        site.verifyAs(job("move", columns, "kept/first/", "new/"));
        site.release(0, null);
        site.delete("kept/first");
        site.move("new", "kept/first");
        SiteActs.retire(site, "move", 0);
        site.verifyAs(job("first", columns, "export/first/", "kept/first/"));
        verifySecondJob("other/", "all", "body");

        Site.assertRefused(site.release(0, null), Code.RELEASED_ROWS_AT_RISK, "under unreleased names");

        site.move("kept/first/all", "kept/first/back");
        assertThat(site.release(0, null).code()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"other rows", "no Parquet", "unreadable", "nothing"})
    void whatAnotherTablesGateFindsInAnArchivePutsItInDoubt(String fault) throws IOException {
        site.verify();
        site.certificate(1);
        verifySecondJob("other/", "all", "body");
        site.write(Site.archive(4), Row.all(4).reversed());
        byte[] other = Row.file(Row.altered(1)).bytes();
        switch (fault) {
            case "other rows" -> site.rot(Site.archive(1), other);
            case "no Parquet" -> site.rot(Site.archive(1), new byte[other.length]);
            case "unreadable" ->
                site.store.always(WatchedStore.Moment.BEFORE_READ, Site.archive(1), () -> {
                    throw new IOException("Input/output error");
                });
            default -> {}
        }
        boolean sound = fault.equals("nothing");
        // The gate reads an unchanged file only if the catalog cannot be had. The first job's next run finds its scans
        // again.
        site.move("state/work/scratch", "away");
        Files.createDirectories(site.path("state/work/scratch"));
        Code refused = fault.equals("unreadable") ? Code.FILE_UNREADABLE : Code.RELEASED_ROWS_AT_RISK;
        assertThat(site.fetch(0).code()).isEqualTo(sound ? null : refused);
        site.delete("state/work/scratch");
        site.move("away", "state/work/scratch");

        assertThat(verdicts(site.verifyAs(Site.JOB)).get(1) == Verdict.VERIFIED).isEqualTo(sound);
        assertThat(site.release(1, null).code() == null).isEqualTo(sound);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "file", "folder", "empty file", "file again", "void"})
    void aLossThatIsReportedStopsAGateThatHasProvedTheRowsAlready(String lost) throws IOException {
        releaseFirstJob("first");
        Job first = site.job();
        if (lost.equals("file again")) {
            site.move("kept/first/all", "away");
            audit(first);
            site.move("away", "kept/first/all");
        }
        verifySecondJob("moved/", "emea.parquet", "body");
        site.store.once(WatchedStore.Moment.BEFORE_LISTING, "/cold/", 1, () -> {
            switch (lost) {
                case "nothing" -> {}
                case "folder" -> site.delete("kept");
                case "empty file" -> site.write("kept/first/all", new byte[0]);
                default -> site.delete("kept/first/all");
            }
            if (lost.equals("void")) {
                site.call(new Request.Check(first, List.of(new Request.Claim(0, null, null)), false));
            } else {
                audit(first);
            }
        });
        assertThat(site.release(0, null).code()).isEqualTo(lost.equals("nothing") ? null : Code.RELEASED_ROWS_AT_RISK);
    }

    private void audit(Job job) {
        long run = requireNonNull(
                site.call(new Request.Audit(job, null, null, false)).run());
        Site.await(() -> site.call(new Request.Status(job.name(), null, List.of(), false))
                        .finishedRun()
                >= run);
    }

    private void assertGate(boolean homeIsGone) throws IOException {
        if (homeIsGone) {
            site.delete("kept");
            Site.assertRefused(site.fetch(0), Code.RELEASED_ROWS_AT_RISK, "first");
            Site.assertRefused(site.release(0, null), Code.RELEASED_ROWS_AT_RISK, "first");
            SiteActs.waive(site, 0);
        }
        assertThat(site.deletable(0)).hasSize(1);
    }

    private void releaseFirstJob(String name) throws IOException {
        TestColumn body = TestColumn.text("body", name);
        TestColumn region = TestColumn.text("region", "emea");
        site.write("export/" + name + "/all", new TestFile(ID, body, region).bytes());
        site.write("kept/" + name + "/all", new TestFile(region, body, ID).bytes());
        site.verifyAs(job(name, "body: string, region: string", "export/" + name + "/", "kept/" + name + "/"));
        assertThat(site.deletable(0)).hasSize(1);
        site.delete("export");
    }

    private String verifySecondJob(String folder, String file, String column) throws IOException {
        TestColumn body = TestColumn.text(column, "first");
        site.write(folder + file, new TestFile(ID, body).bytes());
        site.write("cold/all", new TestFile(body, ID).bytes());
        String job = job("second", column + ": string", folder, "cold/");
        assertThat(verdicts(site.verifyAs(job))).containsExactly(Verdict.VERIFIED);
        return job;
    }

    private static String job(String name, String columns, String source, String archive) {
        return """
                name: %s
                columns: {id: int, %s}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: %s}
                archive: {path: %s}
                """.formatted(name, columns, source, archive);
    }
}
