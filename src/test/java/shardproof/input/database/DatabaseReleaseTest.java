package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Caller;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.certificate.License;
import shardproof.certificate.Receipt;
import shardproof.common.Code;
import shardproof.common.Sha256;
import shardproof.control.LocalService;
import shardproof.job.JobFile;
import shardproof.task.DatabaseTask;
import tools.jackson.databind.JsonNode;

/** Releases of an export, which compare its table. */
class DatabaseReleaseTest extends OnNotes {

    @BeforeEach
    void certifyTheExport() throws Exception {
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
    void aTableThatIsOnlyOutOfSightIsNotTakenForDroppedAndADroppedOneLicensesNoRow() throws Exception {
        describe("");
        release(0);
        admin.execute("ALTER DATABASE " + name + " SET search_path = elsewhere");
        assertThat(refusal()).isEqualTo("database-unsupported");

        admin.execute("DROP TABLE public.notes");
        assertThat(release(0).at("/database/rows").asInt()).isZero();
    }

    @Test
    void aReplicaLicensesOnlyAGuardedScript() throws Exception {
        try (DatabaseServer replica = server.replica()) {
            jobWithSource(
                    "body: string",
                    "table: notes, database: 'postgresql://postgres@127.0.0.1:%d/%s?sslmode=disable'"
                            .formatted(replica.port, name));
            assertThat(refusal()).isEqualTo("database-unsupported");
            release(0, "--sql", "delete");
        }
        assertThat(receipt().database().server().readOnly()).isTrue();
        assertThat(admin.values("SELECT system_identifier FROM pg_control_system()"))
                .containsExactly(receipt().database().server().identifier());
        runScript(0);
        assertThat(rowsLeft()).isZero();
    }

    @Test
    void aSubscriberLicensesOnlyAGuardedScript() throws Exception {
        describe("");
        subscribe();

        assertThat(refusal()).isEqualTo("database-unsupported");
        release(0, "--sql", "delete");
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noReleaseGoesOnWithTheSlicesOfAnInterruptedOne(boolean guarded) throws Exception {
        Object[] options = guarded ? new Object[] {"--sql=delete"} : new Object[0];
        interruptAfterASlice(guarded ? new ScriptOptions(ScriptOptions.Action.DELETE, List.of()) : null);
        admin.execute("UPDATE notes SET body = 'edited' WHERE id = 0");
        assertThat(refusal(options)).isEqualTo("database-differs");

        admin.execute("UPDATE notes SET body = 'note 0' WHERE id = 0");
        describe("");
        release(0, options);
    }

    @Test
    void aRequestThatWasGivenUpLeavesNoSliceToItsRepeat() throws Exception {
        describe("rowsPerSecond: 100");
        Request.Check request = new Request.Check(
                        JobFile.load(jobFile).job(), List.of(new Request.Claim(0, null, null)), true)
                .withId("the same each time");
        try (LocalService service = LocalService.open(root.resolve("state"))) {
            var left = new AtomicBoolean();
            var first = inBackground(() -> service.call(new Caller("client", left::get), request));
            awaitFinished(DatabaseTask.ReadSlice.class, 1, service);
            left.set(true);
            assertThatThrownBy(first::get).hasCauseInstanceOf(UnavailableException.class);
            admin.execute("UPDATE notes SET body = 'edited' WHERE id = 0");

            assertThat(service.call(request).outcomes().getFirst().code()).isEqualTo(Code.DATABASE_DIFFERS);
        }
    }

    private void interruptAfterASlice(ScriptOptions options) throws Exception {
        interruptAfter(
                DatabaseTask.ReadSlice.class,
                new Request.Check(null, List.of(new Request.Claim(0, null, null)), true).withSql(options));
    }

    private void describe(String settings) throws IOException {
        String url = url("postgres", "127.0.0.1", "?sslrootcert=" + server.certificate());
        jobWithSource("body: string", "database: '" + url + "', table: notes, " + settings);
    }
}
