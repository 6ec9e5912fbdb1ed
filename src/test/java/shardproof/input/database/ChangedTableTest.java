package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.KnownBug;
import shardproof.oracle.DuckDb;
import shardproof.reconcile.Verdict;
import tools.jackson.databind.JsonNode;

/** The table and the archive both move on between a release and its script. */
class ChangedTableTest extends OnNotes {
    private int lateId = 301;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "delete",
                "delete late",
                "delete release late release erase",
                "delete late compact",
                "delete late verify compact",
                "erase late",
                "erase late compact",
                "erase eraseInTable late",
                "late compact",
                "late verify compact late",
                "late release late compact",
                "late release delete late compact"
            })
    void theRestGoesOnceAllOfItIsArchived(String steps) throws Exception {
        play("release " + steps + " release");

        runScript(0);
        assertThat(rowsLeft()).isZero();
        run("verify", jobFile).expect(0);
        run("audit", jobFile).expect(0);
        rewriteArchive("FROM old WHERE id <> 300");
        run("audit", jobFile).expect(1);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            delete edit,                          REFUSED
            delete edit editArchived,             REFUSED
            delete unarchived,                    REFUSED
            delete stray,                         REFUSED
            delete lose late,                     REFUSED
            delete late stray compact,            REFUSED
            delete late double compact,           MISMATCH
            delete late edit editArchived,        REFUSED
            erase late stray,                     REFUSED
            erase late delete lose,               MISMATCH
            erase delete bringBack,               REFUSED
            late verify delete lose late compact, REFUSED
            """)
    void nothingPassesBesideALostAlteredOrSurplusRow(String steps, Verdict verdict) throws Exception {
        play("release " + steps);

        assertVerdict(verdict);
        assertThat(refusal("--sql=delete")).isEqualTo("certificate-void");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            lose accept late,              VERIFIED, released-rows-at-risk
            lose accept eraseInTable,      REFUSED,  not-verified
            late lose accept late compact, MISMATCH, not-verified
            """)
    void theLastCopyOfAnAcceptedLossStays(String steps, Verdict verdict, String code) throws Exception {
        play("release " + steps);

        assertVerdict(verdict);
        assertNoLicense(code);
    }

    /** The table still has the erased row, so both sides are equal. */
    @Test
    void aLateRowHidesNoErasedRowThatIsBack() throws Exception {
        play("release erase late bringBack");

        assertThat(run("verify", jobFile, "--json").json().at("/shards/0/code").asString())
                .isEqualTo("released-rows-differ");
        run("certificate", jobFile, "--shards=0", "--out", script.getParent()).expect(1);
        assertThat(refusal("--sql=delete")).isEqualTo("certificate-void");
        assertThat(run("audit", jobFile, "--json")
                        .expect(1)
                        .json()
                        .at("/shards/0/code")
                        .asString())
                .isEqualTo("released-rows-differ");
    }

    @Test
    void aTableThatWasEmptyIsToppedUpBesideADeletedRow() throws Exception {
        play("release script verify audit late late release deleteLate late");

        assertVerdict(Verdict.VERIFIED);
        rewriteArchive("FROM old WHERE id <> 301");
        assertVerdict(Verdict.REFUSED);
    }

    @Test
    @KnownBug("after a wipe, a compaction blocks the top-up of a table that is the source")
    void aCompactedTopUpOutlastsAWipe() throws Exception {
        play("release late compact wipe");

        assertVerdict(Verdict.VERIFIED);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            UPDATE notes SET body = 'x' WHERE id = 302        | UPDATE notes SET body = 'note 302' WHERE id = 302 | database-differs
            ALTER TABLE notes ADD COLUMN more int DEFAULT 7   | ALTER TABLE notes DROP COLUMN more                | columns-differ
            """)
    void aTableThatDiffersFromItsExportHasAnAlarmUntilItPasses(String change, String undo, String code)
            throws Exception {
        describeSource("path: 'source/shard=0/'");
        certify();
        admin.execute(change);
        assertThat(refusal()).isEqualTo(code);
        certify();

        JsonNode shard = run("status", jobFile, "--json").json().at("/shards/0");
        assertThat(shard.path("verdict").asString()).isEqualTo("VERIFIED");
        assertThat(shard.at("/alarms/0/code").asString()).isEqualTo(code);
        assertThat(run("jobs", "--json").out()).contains("\"alarm\":true");

        admin.execute(undo);
        release(0);
        assertThat(run("status", jobFile, "--json").json().at("/shards/0").has("alarms"))
                .isFalse();
    }

    @Test
    void theRestOfAnExportedTableIsExportedAgain() throws Exception {
        describeSource("path: 'source/shard=0/'");
        certify();
        release(0, "--sql=delete");
        admin.execute("DELETE FROM notes WHERE id = 300");
        assertThat(refusal("--sql=delete")).isEqualTo("database-differs");

        Path export = root.resolve("source/shard=0/first.parquet");
        write("FROM " + DuckDb.quote(root.resolve("archive/first.parquet")) + " WHERE id <> 300", export);
        certify();
        admin.execute("UPDATE notes SET body = 'edited' WHERE id = 302");
        assertThat(refusal("--sql=delete")).isEqualTo("database-differs");
        admin.execute("UPDATE notes SET body = 'note 302' WHERE id = 302");
        release(0, "--sql=delete");

        runScript(0);
        assertThat(rowsLeft()).isZero();
        run("audit", jobFile).expect(0);
    }

    /** The first run keeps its sum of the released keys' rows, and then gives up those keys. */
    @Test
    void lostKeysHideNoSurplusRow() throws Exception {
        describeSource("path: 'source/shard=0/'");
        certify();
        release(0, "--sql=delete");
        archiveAlone(7);
        addRows("late", "generate_series(301, 301)");

        for (int deleted : new int[] {300, 302, 304}) {
            write(
                    "FROM " + DuckDb.quote(root.resolve("archive/first.parquet")) + " WHERE id <> " + deleted,
                    root.resolve("source/shard=0/first.parquet"));
            assertVerdict(Verdict.REFUSED);
        }
    }

    private void assertVerdict(Verdict verdict) {
        JsonNode shard = run("verify", jobFile, "--json").json().at("/shards/0");
        assertThat(shard.path("verdict").asString()).as("%s", shard).isEqualTo(verdict.name());
        if (verdict == Verdict.REFUSED) {
            assertThat(shard.path("code").asString()).isEqualTo("released-rows-at-risk");
        }
    }

    private void assertNoLicense(String code) {
        assertThat(run("certificate", jobFile, "--shards=0", "--out", script.getParent())
                        .expect(1)
                        .err())
                .contains("[" + code + "]");
        assertThat(refusal("--sql=delete")).isEqualTo("certificate-void");
    }

    private void play(String steps) throws Exception {
        describeSource("");
        for (String step : steps.split(" ", -1)) {
            switch (step) {
                case "verify" -> run("verify", jobFile).expect(0);
                case "release" -> {
                    certify();
                    release(0, "--sql=delete");
                    run("verify", jobFile).expect(0);
                }
                case "late" -> {
                    addRows("late" + lateId, "generate_series(%1$s, %1$s)".formatted(lateId));
                    lateId += 2;
                }
                case "delete" -> admin.execute("DELETE FROM notes WHERE id = 300");
                case "deleteLate" -> admin.execute("DELETE FROM notes WHERE id = 301");
                case "script" -> runScript(0);
                case "audit" -> run("audit", jobFile).expect(0);
                case "wipe" ->
                    MoreFiles.deleteDirectoryContents(root.resolve("state/work"), RecursiveDeleteOption.ALLOW_INSECURE);
                case "edit" -> admin.execute("UPDATE notes SET body = 'edited' WHERE id = 302");
                case "unarchived" -> admin.execute("INSERT INTO notes VALUES (1, 'only here')");
                case "eraseInTable" -> admin.execute("DELETE FROM notes WHERE id = 4");
                case "compact" -> rewriteArchive("FROM old");
                case "lose" -> rewriteArchive("FROM old WHERE id <> 300");
                case "editArchived" -> rewriteArchive("SELECT id, if(id = 302, 'edited', body) AS body FROM old");
                case "stray" -> archiveAlone(7);
                case "double" -> archiveAlone(300);
                case "bringBack" -> archiveAlone(4);
                case "accept" -> acceptLoss();
                case "erase" -> {
                    Path match = Files.writeString(root.resolve("left.csv"), "id\n4\n");
                    run("erase", jobFile, "--match", match, "--reason=left").expect(0);
                    rewriteArchive("FROM old WHERE id <> 4");
                    run("audit", jobFile).expect(0);
                }
                default -> throw new IllegalArgumentException(step);
            }
        }
    }

    private void archiveAlone(int id) throws Exception {
        write("SELECT %1$s AS id, 'note %1$s' AS body".formatted(id), root.resolve("archive/alone.parquet"));
    }

    private void rewriteArchive(String query) throws Exception {
        Path archive = root.resolve("archive");
        Path next = Files.createTempFile(root, "compacted", ".parquet");
        write("WITH old AS (FROM " + DuckDb.quote(archive.resolve("*.parquet")) + ") " + query, next);
        MoreFiles.deleteDirectoryContents(archive, RecursiveDeleteOption.ALLOW_INSECURE);
        Files.move(next, archive.resolve(next.getFileName()));
    }

    private static void write(String query, Path file) throws Exception {
        try (var duck = new DuckDb(1)) {
            duck.execute("COPY (" + query + ") TO " + DuckDb.quote(file));
        }
    }
}
