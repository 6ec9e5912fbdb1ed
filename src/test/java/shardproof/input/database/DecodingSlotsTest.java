package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.cli.Result;
import shardproof.common.Code;

/** Change capture that needs no publication, on a server whose WAL can be decoded. */
class DecodingSlotsTest extends OnNotes {
    private static final String CREATE_SLOT =
            "SELECT pg_create_logical_replication_slot('side', 'test_decoding', temporary => true)";

    private static final String NO_STANDBYS = "--sql-allow=standby-slots";

    private static DatabaseServer primary;

    @BeforeAll
    static void start() throws Exception {
        primary = DatabaseServer.withLogicalWal();
    }

    @AfterAll
    static void stop() {
        if (primary != null) {
            primary.close();
        }
    }

    @Override
    DatabaseServer server() {
        return primary;
    }

    @BeforeEach
    void certifyTheExport() throws Exception {
        jobWithSource(
                "body: string", "table: notes, database: '" + url("postgres", "127.0.0.1", "?sslmode=disable") + "'");
        certify();
        await(
                admin,
                "SELECT WHERE NOT EXISTS (SELECT FROM pg_replication_slots UNION ALL SELECT FROM pg_stat_replication)");
    }

    @Test
    void aSlotStopsADeleteUnlessItIsAllowed() throws Exception {
        release(0, "--sql=delete", "--sql-allow=it's $guard$", NO_STANDBYS);
        admin.execute(CREATE_SLOT);

        assertThat(Result.of(server.psql(name, script))
                        .expect(PSQL_SCRIPT_FAILED)
                        .err())
                .contains("ERROR:  shardproof:", "slot side");
        assertThat(rowsLeft()).isEqualTo(250);
        assertThat(refusal("--sql=delete", NO_STANDBYS)).isEqualTo("database-side-effect");

        release(0, "--sql=delete", "--sql-allow=side", NO_STANDBYS);
        runScript(0);
        assertThat(rowsLeft()).isZero();
    }

    @Test
    void aStandbysSlotGetsTheDeletionsAlthoughThePrimaryDoesNotShowIt() throws Exception {
        try (DatabaseServer standby = primary.replica();
                Connection connection = standby.admin(name)) {
            var capture = new Sql(connection);
            FutureTask<List<String>> slot = inBackground(() -> capture.values(CREATE_SLOT));
            while (!slot.isDone()) {
                admin.execute("SELECT pg_log_standby_snapshot(), pg_sleep(0.05)");
            }
            assertThat(slot.get()).hasSize(1);
            assertThat(admin.rows("SELECT 1 FROM pg_replication_slots")).isEmpty();

            var selection = new RowSelection(database.inspect("notes"), null);
            assertRefused(
                    Code.DATABASE_SIDE_EFFECT,
                    () -> database.requireSafe(selection, new ScriptOptions(ScriptOptions.Action.DELETE, List.of())));
            assertThat(refusal("--sql=delete")).isEqualTo("database-side-effect");

            release(0, "--sql=delete", NO_STANDBYS);
            runScript(0);
            await(capture, "SELECT 1 FROM pg_logical_slot_peek_changes('side', NULL, NULL) WHERE data LIKE '%DELETE%'");
        }
    }

    @Test
    void aStandbyThatLeavesNoSignCountsTooButDecodesNoDrop() throws Exception {
        Files.writeString(script, deleteScript(assertSlicesCoverEachRowOnce("notes", 250)));
        runScript(PSQL_SCRIPT_FAILED);
        assertThat(refusal("--sql=delete")).isEqualTo("database-side-effect");
        release(0, "--sql=drop");
        runScript(0);
    }
}
