package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.common.Parallel;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.SiteActs;
import shardproof.control.WatchedStore;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.ErasureRule;

/** An erasure beside things that go wrong or change under it. */
class ErasureUnderChangeTest extends OnErasures {
    @Test
    void aCompactionUnderAnErasureStartsItAgain() throws Exception {
        releaseAll();
        site.store.once(
                WatchedStore.Moment.AFTER_LISTING,
                "archive/",
                1,
                () -> site.move(archive(3), "archive/workspace=3/compacted.parquet"));

        assertThat(erase(tenants(3)).rows()).isEqualTo(3);

        site.delete("archive/workspace=3");
        passes();
    }

    @Test
    void aRepeatedRequestIsOneErasure() throws Exception {
        releaseAll();
        var request = new Request.Named<>(
                "once", new Request.Erase(site.job(), "a request", tenants(3), false, List.of(), false, Map.of()));

        List<Reply.Acted> replies = Parallel.map(List.of(1, 2, 3), 3, _ -> site.call(request));

        assertThat(replies)
                .map(Reply.Acted::act)
                .doesNotContainNull()
                .containsOnly(replies.getFirst().act());
        passes(3);
    }

    @Test
    void erasuresAndReleasesThatComeTogetherAllCount() throws Exception {
        site.verify();

        var _ = Parallel.map(
                List.of(0, 1, 2, 3, 4, 5), 6, each -> each < Site.SHARDS ? site.deletable(each) : erase(tenants(each)));

        site.delete("source");
        for (int workspace = Site.SHARDS; workspace < Site.WORKSPACES; workspace++) {
            site.delete(archive(workspace));
        }
        passes();
        site.delete(archive(1));
        assertThat(damaged()).containsExactly("1 3 0");
    }

    @Test
    void aCertificateWhoseColumnHasLeftTheArchiveFailsOnlyItsOwnShard() throws Exception {
        site.verify();
        site.certificate(1);
        site.write(
                archive(0),
                new TestFile(
                                TestColumn.longs("workspace", 0L),
                                TestColumn.longs("id", 1L),
                                TestColumn.text("title", "title 1"))
                        .bytes());
        site.write(Site.source(0), Row.range(0, 1, 1));
        site.write(archive(1), Row.altered(1));
        site.verifyAs(Site.JOB.replace(", body: string", "").replace("  path:", "  uncompared: [body]\n  path:"));
        SiteActs.waive(site, 0);

        assertThat(ask(tenants(0), false, false).code()).isEqualTo(Code.RELEASED_ROWS_DIFFER);
        assertThat(new Auditor(site).findings()).containsExactly("0 VERIFIED", "1 unaccounted");

        recorded(site.call(new Request.Withdraw(site.job().name(), List.of(1), List.of(), "unused", false)));
        erase(tenants(0));
        assertThat(new Auditor(site).findings()).startsWith("0 VERIFIED");
    }

    @Test
    void anErasureMovesWithItsArchiveAndLeavesTheNextOneAtItsPathAlone() throws Exception {
        releaseAll();
        erase(tenants(3));
        site.move("archive", "moved");
        String moved = Site.JOB.replace("archive/", "moved/");
        site.verifyAs(moved);

        releaseAnotherJobInto("archive/");
        site.delete(archive(3));

        assertThat(new Auditor(site).findings()).containsExactly("0 released-rows-differ");
        site.write("job.yaml", moved);
        passes(3);
    }

    @Test
    void soItDoesBeforeItsJobHasBeenVerifiedThere() throws Exception {
        releaseAll();
        erase(tenants(3));
        site.move("archive", "moved");

        releaseAnotherJobInto("archive/");
        site.delete(archive(3));

        assertThat(new Auditor(site).findings()).containsExactly("0 released-rows-differ");
    }

    @Test
    void anArchiveInASkippedFolderIsAnotherArchive() throws Exception {
        String outer = Site.JOB.replace("archive:\n", "archive:\n  skip: [_other]\n");
        site.write("job.yaml", outer);
        releaseAll();
        releaseAnotherJobInto("archive/_other/");
        String inner = Files.readString(site.path("job.yaml"));
        site.write("job.yaml", outer);

        assertThat(erase(tenants(3)).obligations()).hasSize(1);

        site.write("job.yaml", inner);
        site.delete("archive/_other/workspace=3/part.parquet");
        assertThat(new Auditor(site).findings()).containsExactly("0 released-rows-differ");
    }

    @ParameterizedTest
    @CsvSource({"false, 3", "false, 1", "true, 3", "true, 1"})
    void aJobThatBeginsInTheMovedArchiveErasesItsOwnRows(boolean verifiedFirst, int left) throws Exception {
        String early = Site.JOB + "range: {column: id, before: 7}\n";
        site.write("job.yaml", early);
        releaseAll();
        erase(tenants(3));
        site.write(archive(3), Row.range(3, 1, left));
        site.move("archive", "moved");
        String moved = early.replace("archive/", "moved/");
        if (verifiedFirst) {
            site.verifyAs(moved);
        }
        site.write("export/shard=0/part.parquet", Row.range(3, 7, 9));
        site.write("moved/workspace=3/later.parquet", Row.range(3, 7, 9));
        String later = another("moved/") + "range: {column: id, from: 7}\n";
        releaseShard(later);
        if (!verifiedFirst) {
            site.verifyAs(moved);
            site.verifyAs(later);
        }
        // Its rows came after the erasure.
        recorded(askAmong(tenants(3), site.job().name()));

        site.delete("moved/workspace=3");

        passes(0);
        site.write("job.yaml", moved);
        passes();
    }

    @ParameterizedTest
    @ValueSource(strings = {"title", "headline"})
    void anErasureFollowsItsRowsToTheirNewHome(String title) throws Exception {
        releaseAll();
        erase(matching("title", "title 1"));
        releaseCopy(3, title);

        writeCopy(title, 2, 3);

        passes();
    }

    @Test
    void aCopyOfSomeRowsOwesThemUntilTheErasureIsRepeatedThere() throws Exception {
        releaseAll();
        erase(matching("title", "title 1"));
        releaseCopy(2, "title");

        writeCopy("title", 2, 2);
        assertThat(new Auditor(site).findings()).containsExactly("0 released-rows-differ");

        writeCopy("title", 1, 2);
        erase(matching("title", "title 1"));
        writeCopy("title", 2, 2);
        passes();
    }

    private void releaseCopy(int copiedIds, String title) throws IOException {
        writeCopy(title, 1, copiedIds);
        releaseShard("""
        name: copy
        columns: {workspace: int, id: int, title: string, body: string}
        key: [workspace, id]
        shards: {count: 1, column: workspace, rule: modulo}
        range: {column: id, before: %d}
        source: {path: archive/}
        archive: {path: copy/, names: {title: %s}}
        """.formatted(copiedIds + 1, title));
    }

    @Test
    void anErasureThatIsDoneInOneArchiveStaysOpenForAJobThatHasMoved() throws Exception {
        String early = Site.JOB + "range: {column: id, before: 7}\n";
        releaseShard(early);
        site.write("export/shard=0/part.parquet", Row.range(3, 7, 9));
        site.write("archive/workspace=3/later.parquet", Row.range(3, 7, 9));
        String later = another("archive/") + "range: {column: id, from: 7}\n";
        releaseShard(later);
        erase(tenants(3));
        site.write("moved/workspace=3/later.parquet", Row.range(3, 7, 9));
        String moved = later.replace("archive/", "moved/");
        site.verifyAs(moved);

        site.delete("archive/workspace=3");
        site.write("job.yaml", early);
        passes(0);

        site.write("moved/workspace=3/later.parquet", Row.range(3, 7, 8));
        site.write("job.yaml", moved);
        passes(2);
        site.write("moved/workspace=3/later.parquet", List.<Row>of());
        passes();
    }

    @ParameterizedTest
    @ValueSource(strings = {"whole", "away", "damaged", "all selected"})
    void aSecondArchiveOfTheSameRowsOwesThemStill(String first) throws Exception {
        releaseShard(Site.JOB);
        erase(first.equals("all selected") ? tenants(0, 3) : tenants(3));
        if (first.equals("away")) {
            site.move("archive", "unmounted");
        } else if (first.equals("damaged")) {
            site.delete(archive(0));
        }
        for (int workspace : List.of(0, 3)) {
            site.write("export/shard=0/" + workspace, Row.all(workspace));
            site.write(
                    "second/workspace=" + workspace + "/part.parquet",
                    Row.all(workspace).reversed());
        }
        releaseShard(another("second/"));

        site.delete("second/workspace=3");

        assertThat(new Auditor(site).findings()).containsExactly("0 released-rows-differ");
    }

    /** Its rows are another table's if {@code firstId} is 7, and otherwise those of the erasing job. */
    @ParameterizedTest
    @CsvSource({"data/, 7", "data/, 1", "data/archive/invoices/, 7", "data/archive/workspace=3/invoices/, 7"})
    void aSourceBesideOrWithinTheArchiveIsNoCopyOfIt(String folder, int firstId) throws Exception {
        releaseAll();
        Files.createDirectories(site.path("data"));
        site.move("archive", "data/archive");
        site.verifyAs(Site.JOB.replace("archive/", "data/archive/"));
        erase(tenants(3));

        for (int workspace : List.of(0, 3)) {
            List<Row> rows = Row.range(workspace, firstId, firstId + 2);
            site.write(folder + "shard=0/" + workspace + ".parquet", rows);
            site.write("second/workspace=" + workspace + "/part.parquet", rows.reversed());
        }
        releaseShard(another("second/").replace("export/", folder));
        site.delete("second/workspace=3");

        assertThat(new Auditor(site).findings()).containsExactly("0 released-rows-differ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"archive/_exports/", "archive/_exports-"})
    void anExportInASkippedFolderMovesNoHomeAndNoErasure(String start) throws Exception {
        site.write("job.yaml", Site.JOB.replace("archive:\n", "archive:\n  skip: [_exports*]\n"));
        releaseAll();
        erase(tenants(3));

        for (int workspace : List.of(0, 3)) {
            site.write(start + "shard=0/" + workspace + ".parquet", Row.all(workspace));
            site.write(
                    "second/workspace=" + workspace + "/part.parquet",
                    Row.all(workspace).reversed());
        }
        releaseShard(another("second/").replace("export/", start));
        site.delete("second/workspace=3");

        assertThat(new Auditor(site).findings()).containsExactly("0 released-rows-differ");
        assertThat(ledger().state("notes").custody().open())
                .allMatch(owed -> owed.home().folder().endsWith("/archive/"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSpeltOutFolderWithTheSameRangeIsAnotherArchive(boolean releasedFirst) throws Exception {
        String one = month(1);
        String beside =
                one.replace("month-1", "beside").replace("export-1", "export").replace("month=1", "month=held");
        site.write("export/shard=0/part.parquet", Row.range(3, 1, 3));
        site.write(
                "archive/workspace=3/month=held/part.parquet",
                Row.range(3, 1, 3).reversed());
        if (releasedFirst) {
            releaseShard(beside);
        }
        releaseShard(one);

        assertThat(erase(matching("id", 1)).rows()).isEqualTo(1);
        releaseShard(beside);
        site.write("archive/workspace=3/month=held/part.parquet", Row.range(3, 2, 3));

        assertThat(new Auditor(site).findings()).containsExactly("0 released-rows-differ");
    }

    @Test
    void anErasureThatOneJobHasClosedIsNotOpenForAll() throws Exception {
        String one = month(1);
        releaseShard(month(2));
        releaseShard(one);
        ActRecord erasure = recorded(askAmong(matching("id", 1, 4), "month-2"));
        Custody first = ledger().state("month-1").custody();
        Custody second = ledger().state("month-2").custody();
        recorded(withdraw(erasure));
        Custody withdrawn = ledger().state("month-1").custody();

        assertThat(List.of(first, first.closing(erasure.id()), withdrawn))
                .map(each -> ErasureRule.isOpenForAll(erasure.id(), List.of(each, second)))
                .containsExactly(true, false, true);
    }

    @Test
    void aWithdrawalIsOfTheMonthsThatHaveFinishedToo() throws Exception {
        String one = month(1);
        releaseShard(month(2));
        releaseShard(one);
        ActRecord erasure = recorded(askAmong(matching("id", 1, 4), "month-2"));
        site.write("archive/workspace=3/month=1/part.parquet", Row.range(3, 2, 3));
        passes(0);

        recorded(withdraw(erasure));

        assertThat(new Auditor(site).findings()).containsExactly("0 released-rows-differ");
        site.write("archive/workspace=3/month=1/part.parquet", Row.range(3, 1, 3));
        passes();
    }

    @Test
    void aMonthWhoseRowsComeBackHasNotFinished() throws Exception {
        String one = month(1);
        String two = month(2);
        releaseShard(two);
        releaseShard(one);
        recorded(askAmong(matching("id", 1, 4), "month-2"));
        site.write("archive/workspace=3/month=1/part.parquet", Row.range(3, 2, 3));
        passes(0);
        site.write("archive/workspace=3/month=1/part.parquet", Row.range(3, 1, 3));
        passes(1);

        site.write("archive/workspace=3/month=2/part.parquet", Row.range(3, 5, 6));
        site.write("job.yaml", two);
        passes(0);

        site.write("job.yaml", one);
        passes(1);
    }

    /** The first month has selected rows only if {@code firstId} is 1. */
    @ParameterizedTest
    @CsvSource({"released, 1, 3", "released, 4, 2", "verified, 1, 3", "verified, 4, 2", "unknown, 1, 1"})
    void anErasureSpansJobsThatEachSeeOneMonthsFolders(String second, int firstId, long counted) throws Exception {
        String one = month(1);
        String two = month(2);
        releaseShard(one);
        if (second.equals("released")) {
            releaseShard(two);
        } else if (second.equals("verified")) {
            site.verifyAs(two);
        }
        site.write("job.yaml", one);
        assertThat(recorded(askAmong(matching("id", firstId, 4, 5), second.equals("unknown") ? "month-1" : "month-2"))
                        .rows())
                .isEqualTo(counted);
        releaseShard(two);
        if (second.equals("unknown")) {
            // Its folders could be another table's, so the erasure has to be repeated.
            passes();
            site.write("archive/workspace=3/month=1/part.parquet", Row.range(3, 2, 3));
            recorded(askAmong(matching("id", 4, 5), "month-1"));
        }

        site.write("archive/workspace=3/month=1/part.parquet", Row.range(3, firstId == 1 ? 2 : 1, 3));
        site.write("job.yaml", one);
        passes(0);

        site.write("job.yaml", two);
        passes(2);
        site.write("archive/workspace=3/month=2/part.parquet", Row.range(3, 5, 6));
        passes(1);
        site.write("archive/workspace=3/month=2/part.parquet", Row.range(3, 6, 6));
        passes();
        site.delete("archive/workspace=3/month=2");
        assertThat(audit().lastAudit().passed()).isFalse();
    }

    /** Writes both sides of a month of three rows, and returns its job. */
    private String month(int month) throws IOException {
        if (month == 1) {
            site.delete("archive");
        }
        List<Row> rows = Row.range(3, 3 * month - 2, 3 * month);
        site.write("export-" + month + "/shard=0/part.parquet", rows);
        site.write("archive/workspace=3/month=" + month + "/part.parquet", rows);
        return Site.JOB
                        .replace("notes", "month-" + month)
                        .replace("count: 3", "count: 1")
                        .replace("source/", "export-" + month + "/")
                        .replace("{workspace}/", "{workspace}/month=" + month + "/")
                + "range: {column: id, from: %d, before: %d}\n".formatted(3 * month - 2, 3 * month + 1);
    }

    private void writeCopy(String title, int firstId, int lastId) throws IOException {
        List<Row> rows = IntStream.range(0, Site.WORKSPACES)
                .boxed()
                .flatMap(workspace -> Row.range(workspace, firstId, lastId).stream())
                .toList();
        site.write(
                "copy/part.parquet",
                new TestFile(
                                TestColumn.longs(
                                        "workspace",
                                        rows.stream().map(Row::workspace).toArray()),
                                TestColumn.longs(
                                        "id", rows.stream().map(Row::id).toArray()),
                                TestColumn.text(
                                        title, rows.stream().map(Row::title).toArray()),
                                TestColumn.text(
                                        "body", rows.stream().map(Row::body).toArray()))
                        .bytes());
    }

    private static String another(String folder) {
        return Site.JOB.replace("notes", "other").replace("source/", "export/").replace("archive/", folder);
    }

    private void releaseAnotherJobInto(String folder) throws IOException {
        site.write("export/shard=0/part.parquet", Row.range(3, 7, 9));
        site.write(folder + "workspace=3/part.parquet", Row.range(3, 7, 9));
        releaseShard(another(folder));
    }

    private void releaseShard(String job) throws IOException {
        site.write("job.yaml", job);
        site.verify(0);
        site.deletable(0);
    }
}
