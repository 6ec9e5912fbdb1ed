package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.cli.Result;
import shardproof.input.Inputs;

/** Under {@code rule: origin}, only the server tells a shard's rows from those of its clone. */
class OriginServersTest extends OnNotes {
    private static final String ROWS = "SELECT n AS id, 'note ' || n AS body FROM generate_series(0, 498, 2) AS ids(n)";

    @Override
    DatabaseServer server() throws Exception {
        return DatabaseServer.withLogicalWal();
    }

    @BeforeEach
    void archiveBothShards() throws Exception {
        for (String folder : new String[] {"history/db=0", "history/db=1", "source/shard=1"}) {
            Inputs.writeParquet(root.resolve(folder).resolve("first.parquet"), ROWS, "");
        }
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @Test
    void aScriptStopsOnACloneAndAfterARestartUntilTheShardIsReleasedAgain() throws Exception {
        try (DatabaseServer clone = server.replica();
                Connection connection = clone.admin(name)) {
            var sql = new Sql(connection);
            sql.values("SELECT pg_promote()");
            describe(server, clone);
            release(0).expect(0);

            Result.of(clone.psql(name, script)).expect(PSQL_SCRIPT_FAILED);

            assertThat(sql.values("SELECT id FROM notes")).hasSize(250);
        }
        server.restartPostgres();
        runScript(PSQL_SCRIPT_FAILED);
        release(0).expect(0);
        runScript(0);
        try (Connection again = server.admin(name)) {
            assertThat(new Sql(again).values("SELECT id FROM notes")).isEmpty();
        }
    }

    @Test
    void aStandbyLicensesNoScriptSinceItDoesNotShowWhichCloneItFollows() throws Exception {
        try (DatabaseServer standby = server.replica()) {
            describe(standby, server);

            assertThat(release(0).err()).contains("database-unsupported");

            assertThat(script).doesNotExist();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoShardsThatLeadToOneTableAreRefusedAcrossARestart(boolean restarts) throws Exception {
        describe(server, server);
        release(0).expect(0);
        if (restarts) {
            server.restartPostgres();
        }

        assertThat(release(1).err()).contains("lead to one table");
    }

    @Test
    void soTheyAreOnOneStandbyButNotOnAClone() throws Exception {
        try (DatabaseServer standby = server.replica();
                Connection connection = standby.admin(name)) {
            describe(standby, standby);
            assertThat(Result.run("plan", jobFile).out()).contains("lead to one table");

            new Sql(connection).values("SELECT pg_promote()");
            describe(standby, server);
            release(0).expect(0);
            release(1).expect(0);
        }
        server.restartPostgres();

        release(1).expect(0);
    }

    private Result release(int shard) {
        return run(
                "verify",
                jobFile,
                "--release",
                "--shards",
                shard,
                "--out",
                script.getParent(),
                "--sql",
                "delete",
                "--sql-allow",
                "standby-slots");
    }

    private void describe(DatabaseServer first, DatabaseServer second) throws IOException {
        Files.writeString(jobFile, """
                name: notes
                columns: {db: int, id: int, body: string}
                key: [db, id]
                shards: {count: 2, column: db, rule: origin}
                source:
                  path: 'source/shard={shard}/'
                  shards: {0: {database: '%s', table: notes}, 1: {database: '%s', table: public.notes}}
                archive: {path: 'history/db={db}/'}
                """.formatted(addressOf(first), addressOf(second)));
    }

    private String addressOf(DatabaseServer other) {
        return "postgresql://postgres@127.0.0.1:%d/%s?sslrootcert=%s".formatted(other.port, name, other.certificate());
    }
}
