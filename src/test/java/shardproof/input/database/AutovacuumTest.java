package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.cli.Result;
import shardproof.common.KnownBug;
import shardproof.input.database.DatabaseServer.Product;

/** Each test has a server of its own, whose autovacuum has no other tests' tables to work off first. */
class AutovacuumTest extends OnDatabase {
    private static final String AS_OWNER = "ALTER TABLE old OWNER TO reader; SET ROLE reader;\n";

    @Override
    Product product() {
        return Product.POSTGRES;
    }

    @Override
    DatabaseServer server() throws Exception {
        return DatabaseServer.withLogicalWal();
    }

    /** The cost settings stand in for a table whose vacuum takes hours. */
    @ParameterizedTest
    @CsvSource({"old, toast., reltoastrelid", "others, '', oid", "authors, '', oid"})
    void aVacuumDoesNotHoldUpADrop(String table, String settingsPrefix, String vacuumed) throws Exception {
        assertDropsBeside(
                "ALTER TABLE %1$s SET (%2$sautovacuum_vacuum_cost_delay = 100, %2$sautovacuum_vacuum_cost_limit = 1)"
                        .formatted(table, settingsPrefix),
                "SELECT 1 FROM pg_stat_progress_vacuum, pg_class c WHERE relname = '%s' AND relid = c.%s"
                        .formatted(table, vacuumed),
                "");
    }

    @Test
    void itIsEnoughThatTheUserMayLockTheVacuumedTable() throws Exception {
        assertDropsBesideEndlessWorker("GRANT UPDATE ON authors TO reader;\n" + AS_OWNER);
    }

    @Test
    @KnownBug("a drop gives up while a table that it needs, and that its user may not lock, is vacuumed")
    void noRightBeyondTheDropIsNeeded() throws Exception {
        assertDropsBesideEndlessWorker(AS_OWNER);
    }

    /** The worker sleeps in the table's statistics, and so keeps its lock until it is cancelled. */
    private void assertDropsBesideEndlessWorker(String first) throws Exception {
        assertDropsBeside(
                """
                CREATE FUNCTION stall(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1e6); RETURN id; END';
                CREATE STATISTICS stalled ON (stall(id)) FROM authors
                """,
                "SELECT 1 FROM pg_stat_activity WHERE backend_type = 'autovacuum worker' AND wait_event = 'PgSleep'",
                first);
    }

    /** {@code begun} finds a row once the worker is under way, and {@code first} runs before the script. */
    private void assertDropsBeside(String slowDown, String begun, String first) throws Exception {
        try (var _ = server) {
            admin.execute("""
                    CREATE TABLE notes (id int PRIMARY KEY, body text STORAGE EXTERNAL) PARTITION BY RANGE (id);
                    CREATE TABLE old PARTITION OF notes FOR VALUES FROM (0) TO (10);
                    CREATE TABLE others PARTITION OF notes DEFAULT;
                    CREATE TABLE authors (id int PRIMARY KEY);
                    ALTER TABLE old ADD FOREIGN KEY (id) REFERENCES authors;
                    %s;
                    INSERT INTO others SELECT generate_series(10, 200000);
                    INSERT INTO authors SELECT generate_series(0, 200000);
                    INSERT INTO old VALUES (0, repeat('x', 8000000))
                    """.formatted(slowDown));
            Path script = Files.writeString(
                    root.resolve("drop.sql"), first + dropScript(assertSlicesCoverEachRowOnce("old", 1)));
            admin.execute("ALTER SYSTEM SET autovacuum_naptime = 1");
            admin.execute("SELECT pg_reload_conf()");
            await(admin, begun);

            assertThat(Result.of(server.psql(name, script)).expect(0).err()).contains("dropped the table");
        }
    }
}
