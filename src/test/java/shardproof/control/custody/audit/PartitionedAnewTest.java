package shardproof.control.custody.audit;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Event;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.control.LocalService;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.SiteActs;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.store.S3Server;
import shardproof.store.Store;
import shardproof.store.Stores;

/** A released archive has been rewritten with its column {@code body} in the names of folders, and a job is to move it on. */
class PartitionedAnewTest extends OnSite {
    private static final String ALL = "title, body";
    private static final String OPTIONAL = "optional: [body]";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            text      | path: parted/
            kind=text | path: parted/, uncompared: [kind]
            kind=text | path: parted/, uncompared: [kind=]
            body=text | path: parted/, uncompared: [body=]
            BODY=text | path: parted/, uncompared: [BODY=]
            Body=text | path: parted/, uncompared: [Body]
            b%6Fdy=a  | path: parted/b%6Fdy=a/
            """)
    void theColumnIsKeptHoweverItsFoldersAreReached(String folder, String source) throws IOException {
        releaseAndLose("");
        write("parted/" + folder, "cold", "title");

        assertThat(release("move", "title", source, "cold", "")).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void andIfTheJobWritesBackIntoTheOldFolder() throws IOException {
        releaseAndLose("");
        write("parted/text", "kept", "title");

        assertThat(release("move", "title", "path: 'parted/{*}/'", "kept", "")).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andIfItWasOptional(boolean still) throws IOException {
        releaseAndLose(OPTIONAL);
        write("parted/text", "cold", "title");

        assertThat(release("move", still ? ALL : "title", "path: 'parted/{*}/'", "cold", still ? OPTIONAL : ""))
                .isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            parted/BODY=text | path: parted/, uncompared: [BODY]
            kept/BODY=text   | path: kept/, uncompared: [BODY]
            """)
    void andIfTheRewriteChangedTheLetterCaseOfEveryName(String folder, String source) throws IOException {
        releaseAndLose("");
        byte[] file = new TestFile(
                        TestColumn.longs("WORKSPACE", 0L), TestColumn.longs("ID", 1L), TestColumn.text("TITLE", "text"))
                .bytes();
        site.write(folder + "/all", file);
        site.write("cold/all", file);
        String job = job("move", "TITLE", source, "cold", "")
                .replace("workspace", "WORKSPACE")
                .replaceAll("\\bid\\b", "ID");

        assertThat(release(job)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @CsvSource({"title, content", "headline, body"})
    void andIfItStayedInTheFilesAndAColumnWasRenamed(String title, String body) throws IOException {
        releaseAndLose("");
        site.write("compact/all", file(title + ", " + body));
        site.write("cold/all", file(title));

        assertThat(release("move", title, "path: compact/, uncompared: [" + body + "]", "cold", ""))
                .isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void andIfAnOptionalOneMovedWithinTheArchivesOwnFolder() throws IOException {
        releaseAndLose(OPTIONAL);
        write("kept/text", "cold", "title");
        site.verify();

        assertThat(release("move", ALL, "path: kept/", "cold", OPTIONAL)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aFaithfulMigrationOfFilesThatLackAnOptionalColumnGoesOnAfterItsFirstDeletion() throws IOException {
        write("export", "kept/2024", "title");
        for (String folder : List.of("export", "kept/2025", "cold")) {
            site.write(folder + "/later", List.of(Row.of(0, 2)));
        }
        checkState(release("notes", ALL, "path: export/", "kept", OPTIONAL) == null);
        site.write("cold/all", file("title"));
        checkState(release("move", ALL, "path: kept/", "cold", OPTIONAL) == null);
        site.delete("kept/2025/later");

        assertThat(site.release(0, null).refusal()).isNull();
    }

    @Test
    void anOptionalColumnIsKeptBesideAFileThatWasLeftAlone() throws IOException {
        assertThat(moveAfterAPartialRewrite("kept")).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void evenIfThatFileLiesAsDeep() throws IOException {
        assertThat(moveAfterAPartialRewrite("kept/2024")).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aJobThatReadsTheFoldersMayGoOn() throws IOException {
        releaseAndLose(OPTIONAL);
        site.write("parted/batch/body=text/all", file("title"));
        site.write("cold/all", file(ALL));

        assertThat(release("move", ALL, "path: parted/", "cold", OPTIONAL)).isNull();
    }

    @Test
    void soMayATableWhoseFilesHoldTheOptionalColumn() throws IOException {
        releaseAndLose(OPTIONAL);
        write("other/batch/1", "cold", ALL);

        assertThat(release("twin", ALL, "path: 'other/{*}/'", "cold", OPTIONAL)).isNull();
        site.delete("other");
        assertThat(site.release(0, null).code()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Tag("slow")
    @Tag("tools")
    void footersAreReadFromS3Too(boolean holdColumn) throws IOException {
        try (S3Server minio = S3Server.minio()) {
            Store store = Stores.open(minio.environment());
            try (var service = LocalService.open(site.path("state"), store, 2)) {
                site.use(service);
                releaseAndLose(OPTIONAL);
                byte[] file = file(holdColumn ? ALL : "title");
                store.write(
                        minio.root() + "other/text/a.parquet", MemorySegment.ofArray(file), Store.Durability.SYNCED);
                site.write("cold/all", file);
                // A copy that happened to get its object's time would look like a gateway.
                Files.setLastModifiedTime(site.path("cold/all"), FileTime.fromMillis(0));
                String source = "path: '" + minio.root() + "other/', assume: complete-listing";
                String job = job("other", ALL, source, "cold", OPTIONAL);

                assertThat(release(job.replace("archive: {", "archive: {assume: separate-copy, ")))
                        .isEqualTo(holdColumn ? null : Code.RELEASED_ROWS_AT_RISK);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            other/workspace=0 | other/         | title
            other/batch/1     | other/batch/1/ | title
            other             | other/         | author, topic
            """)
    void oneWithNoSuchFolderOrWithOtherColumnsNeedsAWaiver(String folder, String path, String columns)
            throws IOException {
        releaseAndLose("");
        write(folder, "cold", columns);

        assertThat(release("other", columns, "path: '" + path + "'", "cold", ""))
                .isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        SiteActs.waive(site, 0);
        assertThat(site.release(0, null).code()).isNull();
    }

    @Test
    void orAnyWhileTheArchiveIsWhole() throws IOException {
        write("export", "kept", ALL);
        checkState(release("notes", ALL, "path: export/", "kept", "") == null);
        write("other/text", "cold", "title, added");

        assertThat(release("other", "title, added", "path: other/", "cold", "")).isNull();
    }

    @Test
    void theColumnIsKeptInTheOldExportsFolder() throws IOException {
        releaseAndLose("");
        write("export/text", "cold", "title");

        assertThat(release("move", "title", "path: export/", "cold", "")).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void thoughTheOldExportItselfMayGoToAnotherArchive() throws IOException {
        write("export/1", "kept", "title");
        checkState(release("notes", ALL, "path: export/", "kept", OPTIONAL) == null);
        site.move("kept", "cold");
        site.verifyAs(job("notes", ALL, "path: export/", "cold", OPTIONAL));
        assertThat(release("again", "title", "path: export/", "cold", "")).isNull();
    }

    @Test
    void theColumnIsKeptIfItsOwnJobDropsItAfterACertificate() throws IOException {
        certifyAndLoseSource("");
        site.delete("kept");
        write("export/text", "cold", "title");

        assertThat(release("notes", "title", "path: export/", "cold", "")).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void orKeepsItOptionalAndWritesBack() throws IOException {
        certifyAndLoseSource(OPTIONAL);
        write("parted/text", "kept", "title");

        assertThat(release("notes", ALL, "path: parted/", "kept", OPTIONAL)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void andIfItsJobWasToBeForgottenAndItsFolderIsWrittenTo() throws IOException {
        certifyAndLoseSource("");
        assertThatThrownBy(() -> site.call(new Request.Forget("notes"))).isInstanceOf(BadInputException.class);
        write("parted/text", "kept", "title");

        assertThat(release("move", "title", "path: parted/", "kept", "")).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void andIfAnotherColumnWasRenamed() throws IOException {
        releaseAndLose("");
        write("parted/text", "cold", "headline");

        assertThat(release("move", "headline", "path: parted/", "cold", "")).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            other/1       | title, author | title, author | path: other/
            other/batch/1 | author, topic | author, topic | path: 'other/{*}/'
            other         | title, loaded | title         | path: other/, uncompared: [loaded]
            """)
    void anotherTableThatLeavesSomethingOutGoesOnceTheExpiredArchiveIsRetired(
            String folder, String exported, String compared, String source) throws IOException {
        releaseAndLose("");
        site.write(folder + "/all", file(exported));
        site.write("cold/all", file(compared));
        assertThat(release("other", compared, source, "cold", "")).isEqualTo(Code.RELEASED_ROWS_AT_RISK);

        SiteActs.retire(site, "notes", 0);

        assertThat(site.release(0, null).code()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"title", "title, content, added"})
    void aJobThatIsRedoneWithoutAColumnGoesOnceItsCheckIsWithdrawn(String columns) throws IOException {
        write("export/1", "kept", ALL);
        site.verifyAs(job("notes", ALL, "path: export/", "kept", ""));
        checkState(site.check(0, null).code() == null);
        write("next/1", "kept", columns);

        assertThat(release("notes", columns, "path: next/", "kept", "")).isEqualTo(Code.RELEASED_ROWS_AT_RISK);

        SiteActs.withdraw(site, "notes", 0);

        assertThat(release("notes", columns, "path: next/", "kept", "")).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int    | 1/all       | parted/
            int    | 1/%s        | parted/
            int    | 2024/%s     | parted/{*}/
            string | 12/all      | parted/
            string | body2=1/all | parted/
            """)
    void aFolderCountsEvenIfItLooksLikeABatch(String type, String file, String path) throws IOException {
        byte[] whole = new TestFile(
                        TestColumn.longs("workspace", 0L),
                        TestColumn.longs("id", 1L),
                        TestColumn.text("title", "text"),
                        type.equals("int") ? TestColumn.longs("body", 1L) : TestColumn.text("body", "text"))
                .bytes();
        site.write("export/all", whole);
        site.write("kept/all", whole);
        checkState(release(job("notes", ALL, "path: export/", "kept", "").replace("body: string", "body: " + type))
                == null);
        site.delete("kept");
        site.write(
                "parted/" + file.replace("%s", "part-00000-c5a881bb-58ff-4ee6-1111-b41ecff340a3-c000.gz"),
                file("title"));
        site.write("cold/all", file("title"));

        assertThat(release("move", "title", "path: '" + path + "', uncompared: [body2=]", "cold", ""))
                .isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aWaiverHoldsWhileItsVerdictStandsAndEndsNoObligation() throws IOException {
        releaseAndLose("");
        write("other/batch", "cold", "title");
        checkState(release("other", "title", "path: other/", "cold", "") == Code.RELEASED_ROWS_AT_RISK);

        ActRecord act = SiteActs.waive(site, 0);

        assertThat(act.columns()).containsExactly("body");
        assertThat(act.obligations()).hasSize(1);
        assertThat(SiteActs.waive(site, 0)).isEqualTo(act);
        assertThat(site.check(0, null).code()).isNull();
        assertThat(site.history(0)).map(Event::what).contains("WAIVED");
        site.write("cold/all", file("title"));
        assertThat(release("other", "title", "path: other/", "cold", "")).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aColumnOfTextIsKeptFromAJobThatReadsItAsAnotherType() throws IOException {
        releaseAndLose("");
        byte[] file = new TestFile(
                        TestColumn.longs("workspace", 0L), TestColumn.longs("id", 1L), TestColumn.text("content", "7"))
                .bytes();
        site.write("moved/all", file);
        site.write("cold/all", file);
        String job = job("move", "content", "path: moved/", "cold", "");

        assertThat(release(job.replace("content: string", "content: int"))).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(release(job)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        SiteActs.waive(site, 0);
        assertThat(site.release(0, null).code()).isNull();
    }

    @Test
    void aWordInTheSnapshotsLabelSettlesNothing() throws IOException {
        releaseAndLose("");
        write("other/batch", "cold", "title");
        String word = "folders-"
                + Json.sha256(List.of("other", List.of("workspace", "id", "title")))
                        .substring(0, 11);

        assertThat(release("other", "title", "path: other/, snapshot: " + word, "cold", ""))
                .isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aLaterRangeMayHaveAColumnFewerAndAnUncomparedOne() throws IOException {
        write("export", "kept", ALL);
        checkState(release("notes", ALL, "path: export/", "kept", "range: {column: id, before: 2}") == null);
        TestColumn[] next = {
            TestColumn.longs("workspace", 0L), TestColumn.longs("id", 2L), TestColumn.text("title", "text")
        };
        site.write("next/all", new TestFile(next[0], next[1], next[2], TestColumn.longs("loaded", 1L)).bytes());
        site.write("later/next", new TestFile(next).bytes());

        assertThat(release(
                        "next", "title", "path: next/, uncompared: [loaded]", "later", "range: {column: id, from: 2}"))
                .isNull();
    }

    private @Nullable Code moveAfterAPartialRewrite(String oldFolder) throws IOException {
        write("export", "kept", ALL);
        for (String folder : List.of("export", oldFolder, "cold")) {
            site.write(folder + "/old", List.of(Row.of(0, 2)));
        }
        checkState(release("notes", ALL, "path: export/", "kept", OPTIONAL) == null);
        site.delete("kept/all");
        write("kept/text", "cold", "title");
        return release("move", ALL, "path: kept/", "cold", OPTIONAL);
    }

    private void certifyAndLoseSource(String settings) throws IOException {
        write("export", "kept", ALL);
        site.verifyAs(job("notes", ALL, "path: export/", "kept", settings));
        checkState(site.fetch(0).code() == null);
        site.delete("export");
    }

    private void releaseAndLose(String settings) throws IOException {
        write("export", "kept", ALL);
        checkState(release("notes", ALL, "path: export/", "kept", settings) == null);
        site.delete("export");
        site.delete("kept");
    }

    private void write(String source, String archive, String columns) throws IOException {
        site.write(source + "/all", file(columns));
        site.write(archive + "/all", file(columns));
    }

    private @Nullable Code release(String name, String columns, String source, String archive, String settings)
            throws IOException {
        return release(job(name, columns, source, archive, settings));
    }

    private @Nullable Code release(String job) throws IOException {
        checkState(verdicts(site.verifyAs(job)).equals(List.of(VERIFIED)), site.status());
        return site.release(0, null).code();
    }

    private static String job(String name, String columns, String source, String archive, String settings) {
        return """
                name: %s
                columns: {workspace: int, id: int, %s: string}
                key: [workspace, id]
                shards: {count: 1, column: workspace, rule: modulo}
                source: {%s}
                archive: {path: %s/}
                %s
                """.formatted(name, columns.replace(",", ": string,"), source, archive, settings);
    }

    /** One row, with these columns of text beside the key. */
    private static byte[] file(String columns) {
        return new TestFile(Stream.concat(
                                Stream.of(TestColumn.longs("workspace", 0L), TestColumn.longs("id", 1L)),
                                Stream.of(columns.split(", ")).map(name -> TestColumn.text(name, "text")))
                        .toArray(TestColumn[]::new))
                .bytes();
    }
}
