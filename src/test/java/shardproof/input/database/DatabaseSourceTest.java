package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.certificate.License;
import shardproof.cli.Result;
import shardproof.control.LocalService;
import shardproof.job.JobFile;
import shardproof.oracle.DuckDb;
import shardproof.reconcile.Verdict;
import shardproof.task.CompareTask;
import shardproof.task.DatabaseTask;
import shardproof.task.ScanTask;
import tools.jackson.databind.JsonNode;

/** The four promises, for a table that is read with no export. */
class DatabaseSourceTest extends OnNotes {

    @Test
    void aDraftedJobGoesFromTheTableToAnAudit() throws Exception {
        Result.run("init", address(), root.resolve("archive"), "--table=notes", "--name=notes", "--out", jobFile)
                .expect(0);
        assertThat(Result.run("plan", jobFile).expect(0).out()).contains("about 250 rows");
        certify();
        run("check", script.getParent(), "--shards", 0).expect(0);

        assertThat(release(0, "--sql", "drop").path("files")).isEmpty();
        runScript(0);

        assertThat(receipt().licenses()).isEqualTo(License.DATABASE_ROWS);
        long counted = finished(DatabaseTask.CountTable.class);
        run("erase", jobFile, "--reason", "too old", "--before", "id=10", "--dry-run")
                .expect(0);
        run("audit", jobFile).expect(0);
        assertThat(finished(DatabaseTask.CountTable.class))
                .as("neither asks a server")
                .isEqualTo(counted);
        certify();
        release(0);
        Path passphrase = Files.writeString(root.resolve("passphrase"), "seven tall ledgers");
        run("bundle", jobFile, "--out", root.resolve("bundle.zip"), "--passphrase-file", passphrase)
                .expect(0);
        Object[] audit = {"audit", "--bundle", root.resolve("bundle.zip"), "--passphrase-file", passphrase};
        Result.run(audit).expect(0);
        Files.copy(root.resolve("archive/first.parquet"), root.resolve("archive/again.parquet"));
        Result.run(audit).expect(1);
    }

    @Test
    void theKeysThatDifferAreListedAndTheArchivesRowsAreToBeKept() throws Exception {
        describeSource("");
        admin.execute("""
                CREATE TABLE saved AS TABLE notes;
                INSERT INTO notes VALUES (1, 'late'); UPDATE notes SET body = 'edited' WHERE id = 2; DELETE FROM notes WHERE id = 4
                """);

        JsonNode shard = verify(1);

        assertThat(shard.path("offenders")
                        .valueStream()
                        .map(key -> key.path("kind").asString() + " "
                                + key.at("/key/id").asString()))
                .containsExactlyInAnyOrder("missing 1", "altered 2", "extra 4");
        assertThat(shard.path("reason").asString()).contains("keep");
        assertThat(run("explain", jobFile, "id=2", "--values").expect(0).out()).contains("edited", "note 2");
        assertThat(run("explain", jobFile, "id=1", "--values").expect(0).out()).contains("\"late\"");
        run("offenders", jobFile, "--all", "--out", root.resolve("keys")).expect(0);
        try (var duck = new DuckDb(1)) {
            assertThat(duck.number("SELECT count(*) FROM " + DuckDb.quote(root.resolve("keys/**/*.parquet"))))
                    .isEqualTo(3);
        }
        admin.execute("TRUNCATE notes; INSERT INTO notes TABLE saved");
        verify(0);
        admin.execute("DELETE FROM notes WHERE id = 4");
        run("offenders", jobFile, "--all", "--out", root.resolve("stale")).expect(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE notes SET body = 'edited' WHERE id = 300",
                "UPDATE notes SET remark = 1 WHERE id = 300",
                "INSERT INTO notes VALUES (1, 'late')",
                "TRUNCATE notes",
                "DROP TABLE notes",
                "ALTER TABLE notes ADD secret int DEFAULT 7"
            })
    void anyChangeVoidsTheVerdict(String change) throws Exception {
        admin.execute("ALTER TABLE notes ADD remark int");
        describeSource("uncompared: [remark]");
        certify();

        admin.execute(change);

        run("check", script.getParent(), "--shards", 0).expect(1);
        assertThat(run("status", jobFile, "--json")
                        .json()
                        .at("/shards/0/verdict")
                        .asString())
                .isEqualTo("VOID");
        assertThat(refusal("--sql", "delete")).isEqualTo("certificate-void");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTrialIsForgottenUnlessACertifiedRowHasGone(boolean deleted) throws Exception {
        describeSource("");
        certify();
        admin.execute("DELETE FROM notes WHERE id = 4 AND " + deleted);

        run("forget", jobFile).expect(deleted ? 2 : 0);
    }

    @Test
    void aCrashRepeatsNoScanAndAChangeBehindOneIsNoticed() throws Exception {
        describeSource("rowsPerSecond: 100");
        var request = new Request.Verify(JobFile.load(jobFile).job(), null, List.of(0), false, false);
        interruptAfter(CompareTask.Compare.class, request);
        long scans = finished(ScanTask.Scan.class);
        admin.execute("UPDATE notes SET body = 'edited' WHERE id = 0");
        describeSource("");

        assertThat(verify(1).at("/offenders/0/kind").asString()).isEqualTo("altered");
        assertThat(finished(ScanTask.Scan.class)).as("only the changed slice").isEqualTo(scans + 1);
    }

    @Test
    void aSliceThatChangesBeforeItsScanIsReadAsItIsNow() throws Exception {
        describeSource("rowsPerSecond: 100");
        interruptAfter(
                DatabaseTask.ListSlices.class,
                new Request.Verify(JobFile.load(jobFile).job(), null, List.of(0), false, false));
        admin.execute("UPDATE notes SET body = 'edited' WHERE id = 498");
        describeSource("");

        assertThat(verify(1).at("/offenders/0/kind").asString()).isEqualTo("altered");
    }

    @Test
    void anOutageOrALostWorkStoreVoidsNothing() throws Exception {
        describeSource("");
        certify();
        String sound = Files.readString(jobFile);
        Files.writeString(jobFile, sound.replace("postgres@", "nobody@"));
        run("check", script.getParent(), "--job", jobFile, "--shards", 0).expect(3);

        Files.writeString(jobFile, sound);
        MoreFiles.deleteDirectoryContents(root.resolve("state/work"), RecursiveDeleteOption.ALLOW_INSECURE);
        run("audit", jobFile).expect(0);
        verify(0);
        release(0);
    }

    @Test
    void lateRowsInEmptiedSlicesAreATopUpWhoseScriptTakesOnlyThem() throws Exception {
        describeSource("rowsPerSecond: 100");
        interruptAfter(
                DatabaseTask.ListSlices.class,
                new Request.Verify(JobFile.load(jobFile).job(), null, List.of(0), false, false));
        describeSource("");
        certify();
        release(0, "--sql", "delete");
        String first = Files.readString(script);
        deleteOnlyTheFirstSlice();
        verify(0);
        release(0, "--sql", "delete");
        assertThat(script).hasContent(first);
        runScript(0);

        addRows("late", "generate_series(301, 303, 2)");
        assertThat(refusal("--sql", "delete")).isEqualTo("certificate-void");
        assertThat(verify(0).at("/topUp/baseRows").asInt()).isEqualTo(250);
        certify();
        assertThat(release(0, "--sql", "delete").at("/database/rows").asInt()).isEqualTo(2);
        runScript(0);

        assertThat(rowsLeft()).isZero();
        run("audit", jobFile).expect(0);
        admin.execute("INSERT INTO notes VALUES (7, 'not archived')");
        admin.execute("ALTER TABLE notes ADD later int");
        run("verify", jobFile).expect(3);
        admin.execute("ALTER TABLE notes DROP later; ALTER DATABASE " + name + " SET search_path = elsewhere");
        run("verify", jobFile).expect(3);
        run("check", script.getParent(), "--shards", 0).expect(1);
        admin.execute("ALTER DATABASE " + name + " RESET search_path");
        assertThat(run("verify", jobFile).exitCode()).isNotZero();
    }

    @Test
    void aTableThatCannotBeReadRefusesOnlyItsShardAndAnotherShardsRowIsMisplaced() throws Exception {
        admin.execute("ALTER TABLE notes RENAME TO notes0; CREATE VIEW notes1 AS SELECT 1 AS id, '' AS body");
        describeSource("");
        Files.writeString(
                jobFile,
                Files.readString(jobFile)
                        .replace("count: 1", "count: 2")
                        .replace("table: notes", "table: 'notes{shard}'"));

        JsonNode shards = run("verify", jobFile, "--json").json().path("shards");
        assertThat(shards.at("/0/verdict").asString()).isEqualTo("VERIFIED");
        assertThat(shards.at("/1/code").asString()).isEqualTo("database-unsupported");
        assertThat(Result.run("plan", jobFile, "--json")
                        .json()
                        .at("/problems/0/code")
                        .asString())
                .isEqualTo("database-unsupported");

        admin.execute("INSERT INTO notes0 VALUES (1, 'odd')");
        assertThat(run("verify", jobFile, "--json")
                        .json()
                        .at("/shards/0/offenders/0/kind")
                        .asString())
                .isEqualTo("misplaced");
    }

    @Test
    void writesOutsideTheRangeVoidNothingAndARestoredLedgerFinishesTheDeletion() throws Exception {
        describeSource("");
        Files.writeString(
                jobFile,
                Files.readString(jobFile)
                        .replace("archive/}", "archive/, live: true}\nrange: {column: id, before: 500}"));
        certify();
        addRows("recent", "generate_series(500, 504)");
        release(0, "--sql", "delete");
        String first = Files.readString(script);
        Path passphrase = Files.writeString(root.resolve("passphrase"), "seven tall ledgers");
        run("bundle", jobFile, "--out", root.resolve("bundle.zip"), "--passphrase-file", passphrase)
                .expect(0);
        MoreFiles.deleteRecursively(root.resolve("state"), RecursiveDeleteOption.ALLOW_INSECURE);
        run("restore", "--bundle", root.resolve("bundle.zip"), "--passphrase-file", passphrase)
                .expect(0);

        certify();
        release(0, "--sql", "delete");

        assertThat(script).hasContent(first);
        runScript(0);
        assertThat(rowsLeft()).isEqualTo(5);
        run("audit", jobFile).expect(0);
    }

    @Test
    void aFirstVerifyReadsEachSliceThreeTimesAndALaterOneOnce() throws Exception {
        describeSource("");
        verify(0);
        assertThat(finished(DatabaseTask.ReadSlice.class)).as("beside the scan").isEqualTo(2);
        long scans = finished(ScanTask.Scan.class);

        verify(0);
        assertThat(finished(DatabaseTask.ReadSlice.class)).isEqualTo(3);
        assertThat(finished(ScanTask.Scan.class)).isEqualTo(scans);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE notes SET body = '' WHERE id = 0 | false | altered
            UPDATE notes SET body = '' WHERE id = 0 | true  | altered
            INSERT INTO notes VALUES (1, '')        | true  | missing
            """)
    void aWriteBehindARunningVerifyIsNoticed(String write, boolean behindScan, String kind) throws Exception {
        describeSource("rowsPerSecond: 100");
        var request = new Request.Verify(JobFile.load(jobFile).job(), null, List.of(0), false, false);
        try (LocalService service = LocalService.open(root.resolve("state"))) {
            service.call(request);
            // One of the scans is the archive's.
            awaitFinished(behindScan ? ScanTask.Scan.class : DatabaseTask.ReadSlice.class, behindScan ? 2 : 1, service);
            admin.execute(write);

            var status = new Request.Status("notes", request.job(), List.of(0), true);
            awaitThat(() -> service.call(status).shards().getFirst().verdict() != Verdict.PENDING);
            assertThat(service.call(status)
                            .shards()
                            .getFirst()
                            .offenders()
                            .getFirst()
                            .kind()
                            .label())
                    .isEqualTo(kind);
        }
    }

    @ParameterizedTest
    @CsvSource({"oid, int, 4711", "oid[], list<int>, ARRAY[4711]"})
    void anOidThatNamesALargeObjectIsRefusedUnlessItIsGivenUp(String stored, String type, String value)
            throws Exception {
        admin.execute(
                "DELETE FROM notes WHERE id > 0; ALTER TABLE notes ALTER body TYPE " + stored + " USING " + value);
        try (var duck = new DuckDb(1)) {
            duck.execute("COPY (SELECT 0 AS id, " + value + " AS body) TO "
                    + DuckDb.quote(root.resolve("archive/first.parquet")));
        }
        describeSource("");
        String job = Files.readString(jobFile);
        Files.writeString(jobFile, job.replace("body: string", "body: " + type));
        verify(0);

        subscribe();
        assertThat(verify(3).path("reason").asString())
                .as("a subscriber gets no objects")
                .contains("large objects");
        admin.execute("DROP SUBSCRIPTION stopped");
        verify(0);

        admin.execute("SELECT lo_from_bytea(4711, 'only here')");
        assertThat(verify(3).path("reason").asString()).contains("large objects");

        Files.writeString(
                jobFile,
                job.replace(", body: string", "")
                        .replace("notes, ", "notes, uncompared: [body]")
                        .replace("archive/", "archive/, uncompared: [body]"));
        verify(0);
    }

    @Test
    void anEmptyTableIsAnAbsentSource() throws Exception {
        describeSource("");
        admin.execute("TRUNCATE notes");
        assertThat(verify(3).path("code").asString()).isEqualTo("source-absent");
    }

    @ParameterizedTest
    @ValueSource(strings = {"others", "public.NOTES"})
    void aTableOfAnyNameMayHoldTheLastCopyOfAnotherJobsColumn(String table) throws Exception {
        admin.execute("CREATE TABLE others AS TABLE notes; ALTER TABLE others ADD PRIMARY KEY (id)");
        describeSource("");
        String whole = Files.readString(jobFile);
        Files.writeString(
                jobFile, whole.replace("name: notes", "name: earlier").replace("table: notes", "table: " + table));
        certify();
        Files.move(root.resolve("archive"), root.resolve("moved"));
        Path earlier = Files.writeString(
                root.resolve("earlier.yaml"), Files.readString(jobFile).replace("archive/", "moved/"));

        Files.writeString(
                jobFile,
                whole.replace(", body: string", "")
                        .replace("table: notes,", "table: notes, uncompared: [body]")
                        .replace("archive/", "moved/, uncompared: [body]"));
        verify(0);
        Object[] certificate = {"certificate", jobFile, "--shards", 0, "--out", root.resolve("narrow")};
        run(certificate).expect(1);

        run("verify", earlier).expect(0);
        run(certificate).expect(0);
    }

    private JsonNode verify(int exitCode) {
        return run("verify", jobFile, "--json").expect(exitCode).json().at("/shards/0");
    }
}
