package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;

/** The job names a copy of the server to which an application keeps writing. */
class ReplicaSourceTest extends OnNotes {
    private FutureTask<?> application;

    @BeforeEach
    void keepCommitting() {
        application = inBackground(() -> {
            try (Connection connection = server.admin(name)) {
                while (true) {
                    new Sql(connection).execute("SELECT txid_current()");
                    Thread.sleep(50);
                }
            }
        });
    }

    @AfterEach
    void stopCommitting() {
        application.cancel(true);
    }

    @Test
    void aStandbyGivesAVerdictOnlyOnceItHasCaughtUp() throws Exception {
        try (DatabaseServer standby = server.replica();
                Connection toStandby = standby.admin(name)) {
            describeSourceAt(standby.port);
            pause(new Sql(toStandby));
            admin.execute("UPDATE notes SET body = 'only here' WHERE id = 2");

            var lagging = run("verify", jobFile, "--json").expect(3);
            assertThat(lagging.out()).contains("standby");

            new Sql(toStandby).execute("SELECT pg_wal_replay_resume()");
            run("verify", jobFile).expect(1);
            admin.execute("UPDATE notes SET body = 'note 2' WHERE id = 2");
            certify();
            release(0, "--sql=delete");
        }
        runScript(0);
        assertThat(rowsLeft()).isZero();
    }

    @Test
    void aLaggingStandbyBesideACurrentOneGivesNoSlice() throws Exception {
        try (DatabaseServer current = server.replica();
                DatabaseServer lagging = server.replica();
                Connection toLagging = lagging.admin(name)) {
            pause(new Sql(toLagging));
            database = open(urlOf(current.port), "", LIMITS).caughtUp();
            var selection = new RowSelection(database.inspect("notes"), null);
            String origin = database.origin(selection.table());
            assertThat(database.at(origin).checksum(selection, KeySlice.ALL).rows())
                    .isEqualTo(250);

            try (Database other =
                    open(urlOf(lagging.port), "", new ReadLimits(Duration.ofSeconds(1), LIMITS.statementTimeout()))) {
                assertRefused(
                        Code.STORE_UNAVAILABLE,
                        () -> other.caughtUp().at(origin).checksum(selection, KeySlice.ALL));
            }
        }
    }

    @Test
    void aSubscriberGivesNoVerdict() throws Exception {
        describeSource("");
        certify();
        subscribe();

        run("certificate", jobFile, "--shard=0").expect(1);
        assertThat(run("verify", jobFile, "--json").expect(3).out()).contains("subscribes");

        admin.execute("DROP SUBSCRIPTION stopped");
        certify();
    }

    /** Nothing tells such a copy from a new primary, so the script must. */
    @Test
    void theScriptFromARestoredCopyKeepsWhatTheCopyLacked() throws Exception {
        try (DatabaseServer copy = server.replica();
                Connection toCopy = copy.admin(name)) {
            new Sql(toCopy).execute("SELECT pg_promote()");
            admin.execute("UPDATE notes SET body = 'only here' WHERE id = 2");
            describeSourceAt(copy.port);
            certify();

            for (String action : new String[] {"delete", "drop"}) {
                release(0, "--sql", action);
                runScript(PSQL_SCRIPT_FAILED);
            }
        }
        assertThat(rowsLeft()).isEqualTo(250);
    }

    private static void pause(Sql standby) throws Exception {
        standby.execute("SELECT pg_wal_replay_pause()");
        await(standby, "SELECT 1 WHERE pg_get_wal_replay_pause_state() = 'paused'");
    }

    private void describeSourceAt(int port) throws Exception {
        describeSource("");
        Files.writeString(jobFile, Files.readString(jobFile).replace(address(), urlOf(port)));
    }

    private String urlOf(int port) {
        return "postgresql://postgres@127.0.0.1:" + port + "/" + name + "?sslmode=disable";
    }
}
