package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.certificate.Envelope;
import shardproof.certificate.License;
import shardproof.certificate.Receipt;
import shardproof.cli.Result;
import shardproof.common.Sha256;
import shardproof.control.LocalService;
import shardproof.input.database.DatabaseServer.Product;
import shardproof.oracle.DuckDb;
import tools.jackson.databind.JsonNode;

/** Releases as an operator makes them. The job's rate cuts the table's 250 rows into three slices. */
class DatabaseReleaseTest extends OnDatabase {

    private static final int PSQL_SCRIPT_FAILED = 3;

    private Path jobFile;
    private Path script;

    @Override
    Product product() {
        return Product.POSTGRES;
    }

    @BeforeEach
    void certifyAnExport() throws Exception {
        admin.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)");
        addRows("first", "generate_series(0, 498, 2)");
        jobFile = root.resolve("job.yaml");
        script = root.resolve("evidence/shard-0.sql");
        describe("rowsPerSecond: 100");
        certify();
    }

    @Test
    void aRepeatGivesTheSameScriptHoweverFarThatHasRun() throws Exception {
        JsonNode table = release(0, "--sql", "delete").path("database");
        String first = Files.readString(script);
        assertThat(table.at("/script/sha256").asString()).isEqualTo(Sha256.hex(first));
        assertThat(receipt().licenses()).isEqualTo(License.DATABASE_ROWS);
        assertThat(receipt().licensedByCounts()).isFalse();
        Receipt receipt = receipt();

        deleteOnlyTheFirstSlice();
        describe("");
        release(0, "--sql", "delete");
        assertThat(script).hasContent(first);

        runScript(0);
        assertThat(rowsLeft()).isZero();
        release(0);
        assertThat(script).hasContent(first);
        assertThat(receipt()).isEqualTo(receipt);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE notes SET body = 'edited' WHERE id = 300",
                "INSERT INTO notes VALUES (1, 'late')",
                "DELETE FROM notes WHERE id = 498"
            })
    void anyOtherRowStopsTheFirstReleaseAndARepeat(String change) throws Exception {
        describe("");
        admin.execute("CREATE TABLE saved AS TABLE notes; " + change);
        assertThat(refusal("--sql", "delete")).isEqualTo("database-differs");
        assertThat(root.resolve("evidence/shard-0.receipt.json")).doesNotExist();

        admin.execute("TRUNCATE notes; INSERT INTO notes TABLE saved");
        release(0, "--sql", "delete");

        admin.execute(change);
        assertThat(refusal()).isEqualTo("database-differs");
        assertThat(refusal("--sql", "delete")).isEqualTo("database-differs");
        assertThat(script).doesNotExist();
    }

    @Test
    void aDroppedTableIsReleasedAgainOnlyUnderItsOwnName() throws Exception {
        describe("");
        release(0, "--sql", "drop");
        String first = Files.readString(script);
        runScript(0);

        release(0, "--sql", "drop");
        assertThat(script).hasContent(first);
        Files.writeString(jobFile, Files.readString(jobFile).replace("table: notes", "table: misspelt"));
        assertThat(refusal("--sql", "drop")).isEqualTo("source-absent");
    }

    @Test
    void aHalfDeletedTableCanBeDropped() throws Exception {
        release(0, "--sql", "delete");
        deleteOnlyTheFirstSlice();

        describe("");
        release(0, "--sql", "drop");
        runScript(0);

        assertThat(admin.values("SELECT to_regclass('notes')")).containsExactly("");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void lateRowsGoWithWhatTheFirstScriptHasLeft(boolean filesDeleted, boolean scriptFinished) throws Exception {
        Path exported =
                Path.of(release(0, "--sql", "delete").path("files").get(0).asString());
        if (filesDeleted) {
            Files.delete(exported);
        }
        if (scriptFinished) {
            runScript(0);
        }
        addRows("late", "generate_series(301, 303, 2)");
        runScript(PSQL_SCRIPT_FAILED);
        describe("");
        certify();

        admin.execute("UPDATE notes SET id = 305 WHERE id = 303");
        assertThat(refusal("--sql", "delete")).isEqualTo("database-differs");
        admin.execute("UPDATE notes SET id = 303 WHERE id = 305");
        assertThat(release(0, "--sql", "delete").at("/database/rows").asInt()).isEqualTo(scriptFinished ? 2 : 152);
        runScript(0);
        assertThat(rowsLeft()).isZero();
    }

    @Test
    void aPublicationMustBeAllowedByName() throws Exception {
        describe("");
        admin.execute("CREATE PUBLICATION feed FOR TABLE notes; CREATE PUBLICATION standby FOR ALL TABLES");
        assertThat(refusal("--sql", "delete", "--sql-allow", "standby")).isEqualTo("database-side-effect");

        admin.execute("ALTER PUBLICATION feed SET (publish = 'insert, update')");
        release(0, "--sql", "delete", "--sql-allow", "standby");
        runScript(0);

        assertThat(rowsLeft()).isZero();
        assertThat(receipt().database().script().allow()).containsExactly("standby");
    }

    @Test
    void aReleaseOfFilesIsWidenedOnceTheJobNamesTheDatabase() throws Exception {
        job("body: string");
        assertThat(refusal("--sql", "delete")).isEqualTo("database-unsupported");
        Files.delete(Path.of(release(0).path("files").get(0).asString()));
        assertThat(receipt().licenses()).isEqualTo(License.EXPORT_FILES);

        describe("");
        release(0);

        assertThat(receipt().licenses()).isEqualTo(License.DATABASE_ROWS);
        assertThat(receipt().database().rows()).isEqualTo(250);
        assertThat(script).doesNotExist();
    }

    @Test
    void aColumnThatTheExportLacksIsNotDeletedUnnoticed() throws Exception {
        admin.execute("ALTER TABLE notes ADD secret int DEFAULT 7");
        assertThat(refusal("--sql", "delete")).isEqualTo("columns-differ");

        describe("uncompared: [secret]");
        certify();
        release(0, "--sql", "delete");
        assertThat(receipt().database().uncompared()).containsExactly("secret");
    }

    @Test
    void onlyAScriptGoesOnWithTheSlicesOfAnInterruptedCommand() throws Exception {
        interruptAfterASlice(new ScriptOptions(ScriptOptions.Action.DELETE, List.of()));
        release(0, "--sql", "delete");
        assertThat(slicesRead()).isEqualTo(3);

        interruptAfterASlice(null);
        admin.execute("UPDATE notes SET body = 'edited' WHERE id = 0");
        describe("");
        assertThat(refusal()).isEqualTo("database-differs");
    }

    /** Ends the service as a crash would, while the rate holds the last slice back. */
    private void interruptAfterASlice(ScriptOptions options) throws Exception {
        long before = slicesRead();
        var request = new Request.Check(null, List.of(new Request.Claim(0, null, null)), true).withSql(options);
        try (LocalService service = LocalService.open(root.resolve("state"))) {
            var _ = inBackground(() -> service.call(request));
            Instant deadline = Instant.now().plus(Duration.ofMinutes(1));
            while (slicesRead(service) == before) {
                assertThat(Instant.now()).isBefore(deadline);
                Thread.sleep(10);
            }
        }
    }

    private long slicesRead() throws IOException {
        return slicesRead(LocalService.read(root.resolve("state")));
    }

    private static long slicesRead(Api service) {
        return service.call(new Request.Status("notes", null, List.of(), false))
                .counters()
                .getOrDefault("readSliceTasks", 0L);
    }

    private void deleteOnlyTheFirstSlice() throws Exception {
        admin.execute("INSERT INTO notes VALUES (301, 'in the way')");
        runScript(PSQL_SCRIPT_FAILED);
        admin.execute("DELETE FROM notes WHERE id = 301");
        assertThat(rowsLeft()).isEqualTo(150);
    }

    /** Adds rows to the table, and a file of them to the export and to the archive. */
    private void addRows(String file, String ids) throws Exception {
        String query = "SELECT n AS id, 'note ' || n AS body FROM " + ids + " AS ids(n)";
        admin.execute("INSERT INTO notes " + query);
        try (var duck = new DuckDb(1)) {
            for (String folder : List.of("source/shard=0", "archive")) {
                Path parquet = Files.createDirectories(root.resolve(folder)).resolve(file + ".parquet");
                duck.execute("COPY (" + query + ") TO " + DuckDb.quote(parquet));
            }
        }
    }

    private void describe(String settings) throws IOException {
        String url = url("postgres", "127.0.0.1", "?sslrootcert=" + server.certificate());
        jobWithSource("body: string", "database: '" + url + "', table: notes, " + settings);
    }

    private void certify() {
        run("verify", jobFile).expect(0);
        run("certificate", jobFile, "--shards", 0, "--out", script.getParent()).expect(0);
    }

    private JsonNode release(int exitCode, Object... options) {
        Path folder = script.getParent();
        Object[] fixed = {"release", folder, "--job", jobFile, "--shards", 0, "--out", folder, "--json"};
        return run(ObjectArrays.concat(fixed, options, Object.class))
                .expect(exitCode)
                .json()
                .at("/shards/0");
    }

    private String refusal(Object... options) {
        return release(1, options).path("code").asString();
    }

    private Result run(Object... arguments) {
        return Result.run(ObjectArrays.concat(arguments, "--state=" + root.resolve("state")));
    }

    private Receipt receipt() throws Exception {
        return Receipt.parse(Envelope.open(
                Files.readString(root.resolve("evidence/shard-0.receipt.json")),
                run("public-key").out()));
    }

    private void runScript(int exitCode) throws Exception {
        Result.of(server.psql(name, script)).expect(exitCode);
    }

    private int rowsLeft() throws SQLException {
        return admin.values("SELECT id FROM notes").size();
    }
}
