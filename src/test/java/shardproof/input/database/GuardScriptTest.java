package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.cli.Result;
import shardproof.common.Code;
import shardproof.input.database.DatabaseServer.Product;
import shardproof.job.Job;

/** The rows 0 to 9 are certified and lie in the partition {@code old}, and 10 to 12 lie outside the range. */
class GuardScriptTest extends OnDatabase {
    private static final int PSQL_SCRIPT_FAILED = 3;
    private static final String WAITING = "SELECT 1 FROM pg_locks WHERE NOT granted";
    private static final List<String> UNCERTIFIED = List.of("10", "11", "12");

    private Job job;
    private String delete;
    private String drop;

    @Override
    Product product() {
        return Product.POSTGRES;
    }

    @BeforeEach
    void certifyTheOldRows() throws Exception {
        admin.execute("""
                CREATE TABLE notes (id int PRIMARY KEY, body text) PARTITION BY RANGE (id);
                CREATE TABLE old PARTITION OF notes FOR VALUES FROM (-5) TO (10);
                CREATE TABLE recent PARTITION OF notes FOR VALUES FROM (10) TO (20);
                INSERT INTO notes SELECT n, 'é' || n FROM generate_series(0, 12) n;
                CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END'
                """);
        job = job("body: string", "range: {column: id, before: 10}");
        delete = deleteScript(content("notes"));
        drop = dropScript(content("old"));
    }

    @Test
    void deletesExactlyTheCertifiedRowsAndCanBeRunAgain() throws Exception {
        admin.execute("INSERT INTO notes VALUES (13, 'later')");
        assertThat(deleteScript(content("notes"))).isEqualTo(delete);

        run(delete).expect(0);
        run(delete).expect(0);

        assertThat(ids()).containsExactly("10", "11", "12", "13");
    }

    @Test
    void dropsTheCertifiedPartitionAndCanBeRunAgain() throws Exception {
        run(drop).expect(0);
        run(drop).expect(0);

        assertThat(admin.values("SELECT to_regclass('old')")).containsExactly("");
        assertThat(ids()).isEqualTo(UNCERTIFIED);
    }

    @Test
    void aTableWithRowsOutsideTheRangeIsNeverDropped() throws Exception {
        TableContent content = content("notes");
        assertRefused(
                Code.DATABASE_DIFFERS,
                () -> database.requireSafe(
                        content.selection(), new ScriptOptions(ScriptOptions.Action.DROP, List.of())));

        assertChangesNothing(dropScript(content));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE notes SET body = 'e1' WHERE id = 1",
                "UPDATE notes SET body = NULL WHERE id = 1",
                "UPDATE notes SET id = -1 WHERE id = 1",
                "UPDATE notes SET body = 'é' || 3 - id WHERE id IN (1, 2)",
                "INSERT INTO notes VALUES (-1, 'late')",
                "DELETE FROM notes WHERE id = 1",
                "ALTER TABLE notes ADD later int",
                "ALTER TABLE notes ALTER body TYPE bytea USING convert_to(body, 'UTF8')"
            })
    void anyChangeOfTheRowsStopsBothScripts(String change) throws Exception {
        admin.execute(change);
        assertChangesNothing(delete);
        assertChangesNothing(drop);
    }

    @Test
    void aScriptThatStopsMidwayFinishesOnceTheRowIsAsCertified() throws Exception {
        admin.execute("UPDATE notes SET body = 'edited' WHERE id = 5");
        run(delete).expect(PSQL_SCRIPT_FAILED);
        assertThat(ids()).startsWith("4", "5").hasSize(9);

        admin.execute("UPDATE notes SET body = 'é5' WHERE id = 5");
        run(delete).expect(0);
        assertThat(ids()).isEqualTo(UNCERTIFIED);
    }

    @Test
    void aClientThatGoesOnAfterAnErrorLosesNothing() throws Exception {
        admin.execute("UPDATE notes SET body = 'edited' WHERE id = 5");
        run(delete.replace("ON_ERROR_STOP on", "ON_ERROR_STOP off"));
        assertThat(ids()).containsExactly("4", "5", "6", "7", "10", "11", "12");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE side (id int REFERENCES notes ON DELETE CASCADE); INSERT INTO side VALUES (1)",
                "CREATE TABLE side (id int REFERENCES notes ON DELETE SET NULL); INSERT INTO side VALUES (1)",
                "CREATE TABLE side (id int REFERENCES old ON DELETE SET DEFAULT); INSERT INTO side VALUES (1)",
                "CREATE TRIGGER side AFTER DELETE ON notes EXECUTE FUNCTION nothing()",
                "CREATE TRIGGER side BEFORE DELETE ON old FOR EACH ROW EXECUTE FUNCTION nothing()",
                "CREATE CONSTRAINT TRIGGER side AFTER DELETE ON old INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION nothing()",
                "CREATE RULE side AS ON DELETE TO notes DO ALSO NOTIFY gone"
            })
    void whatWouldReachOtherRowsIsRefusedByName(String hazard) throws Exception {
        TableContent content = content("notes");
        admin.execute(hazard);
        assertThat(assertChangesNothing(delete)).contains("side");
        assertThat(assertRefused(
                        Code.DATABASE_SIDE_EFFECT,
                        () -> database.requireSafe(
                                content.selection(), new ScriptOptions(ScriptOptions.Action.DELETE, List.of()))))
                .contains("side");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE PUBLICATION side FOR TABLE notes",
                "CREATE PUBLICATION side FOR TABLE old",
                "CREATE PUBLICATION side FOR TABLE notes WITH (publish_via_partition_root)",
                "CREATE PUBLICATION side FOR TABLES IN SCHEMA public",
                "CREATE PUBLICATION side FOR ALL TABLES WITH (publish_via_partition_root)"
            })
    void changeCaptureStopsADeleteUnlessItIsAllowed(String feed) throws Exception {
        TableContent partition = content("old");
        admin.execute(feed);

        assertRefused(
                Code.DATABASE_SIDE_EFFECT,
                () -> database.requireSafe(
                        partition.selection(), new ScriptOptions(ScriptOptions.Action.DELETE, List.of())));
        assertThat(assertChangesNothing(delete)).contains("side");
        assertThat(assertChangesNothing(deleteScript(partition, "it's $guard$")))
                .contains("side");
        run(deleteScript(partition, "side")).expect(0);
        assertThat(ids()).isEqualTo(UNCERTIFIED);
    }

    @Test
    void aTriggerThatTheReleaseWasAllowedMustBeDisabledForTheScript() throws Exception {
        admin.execute("CREATE TRIGGER side AFTER DELETE ON notes EXECUTE FUNCTION nothing()");
        TableContent content = content("notes");
        database.requireSafe(content.selection(), new ScriptOptions(ScriptOptions.Action.DELETE, List.of("side")));
        assertThat(assertChangesNothing(deleteScript(content, "side"))).contains("side");

        admin.execute("ALTER TABLE notes DISABLE TRIGGER side");
        run(deleteScript(content, "side")).expect(0);
        assertThat(ids()).isEqualTo(UNCERTIFIED);
    }

    @Test
    void aTableThatGetsTheNameWhileTheDropWaitsIsKept() throws Exception {
        admin.execute("CREATE SCHEMA next; CREATE TABLE next.old AS SELECT 'only here'");

        runAcrossCommit(
                        drop,
                        "TABLE ONLY notes",
                        "ALTER SCHEMA public RENAME TO previous; ALTER SCHEMA next RENAME TO public")
                .expect(PSQL_SCRIPT_FAILED);

        assertThat(admin.values("TABLE public.old")).containsExactly("only here");
        assertThat(admin.values("TABLE previous.old")).hasSize(10);
    }

    @Test
    void aReaderOfTheParentNeitherWaitsNorDeadlocks() throws Exception {
        runAcrossCommit(drop, "TABLE ONLY notes", "SET LOCAL lock_timeout = 100; TABLE notes")
                .expect(0);
        assertThat(ids()).isEqualTo(UNCERTIFIED);
    }

    @Test
    void aWriterOfTheParentGoesFirstUntilThePartitionIsDetached() throws Exception {
        Result stopped = runAcrossCommit(drop, "TABLE ONLY notes", "UPDATE notes SET body = '' WHERE body = 'é11'");
        assertThat(stopped.expect(PSQL_SCRIPT_FAILED).err())
                .contains("DETACH PARTITION")
                .doesNotContain("deadlock detected");

        admin.execute("ALTER TABLE notes DETACH PARTITION old CONCURRENTLY");
        admin.execute("BEGIN; UPDATE notes SET body = 'busy'");
        assertThat(run(drop).expect(0).err()).contains("dropped the table");
    }

    @Test
    void aReaderThatWaitsBehindAWriterGoesFirstToo() throws Exception {
        try (Connection toWriter = server.admin(name)) {
            var writer = new Sql(toWriter);
            writer.execute("BEGIN; SELECT pg_advisory_xact_lock(1)");
            admin.execute("BEGIN; TABLE ONLY notes");
            // Both wait before the script starts. If it did not give way, its 60 turns would outlast the timeout.
            FutureTask<Result> running = inBackground(() -> run("""
                    BEGIN; LOCK old IN SHARE ROW EXCLUSIVE MODE;
                    DO 'BEGIN WHILE (SELECT count(*) FROM pg_locks WHERE NOT granted) < 2 LOOP PERFORM pg_sleep(0.01); END LOOP; END';
                    SET LOCAL statement_timeout = '14s';
                    """ + drop));
            await(admin, "SELECT 1 FROM pg_locks WHERE relation = 'old'::regclass AND mode = 'ShareRowExclusiveLock'");
            FutureTask<?> writing = inBackground(() -> {
                writer.execute("DELETE FROM old WHERE id = -1; COMMIT");
                return null;
            });

            admin.execute("SELECT pg_advisory_xact_lock(1); COMMIT");

            writing.get();
            assertThat(running.get().expect(PSQL_SCRIPT_FAILED).err()).contains("the table is in use");
        }
    }

    @Test
    void aPublicationThatForwardsNoneOfTheseDeletionsStopsNothing() throws Exception {
        admin.execute("""
                CREATE PUBLICATION inserts FOR TABLE notes WITH (publish = 'insert, update');
                CREATE PUBLICATION neighbour FOR TABLE recent
                """);
        run(deleteScript(content("old"))).expect(0);
        assertThat(ids()).isEqualTo(UNCERTIFIED);
    }

    @Test
    void anEventTriggerStopsADropUnlessItIsAllowedButAPublicationDoesNot() throws Exception {
        admin.execute("""
                CREATE PUBLICATION feed FOR ALL TABLES;
                CREATE FUNCTION idle() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
                CREATE EVENT TRIGGER creations ON ddl_command_end WHEN TAG IN ('CREATE TABLE') EXECUTE FUNCTION idle();
                CREATE EVENT TRIGGER side ON sql_drop WHEN TAG IN ('drop table') EXECUTE FUNCTION idle()
                """);
        assertThat(assertChangesNothing(drop)).contains("side");
        run(dropScript(content("old"), "side")).expect(0);
        assertThat(ids()).isEqualTo(UNCERTIFIED);
    }

    @Test
    void aCascadeFromTheParentIsSeenFromItsPartition() throws Exception {
        String script = deleteScript(content("old"));
        admin.execute("CREATE TABLE side (id int REFERENCES notes ON DELETE CASCADE); INSERT INTO side VALUES (1)");

        assertThat(assertChangesNothing(script)).contains("side");
        run(drop).expect(PSQL_SCRIPT_FAILED);
        assertThat(admin.values("TABLE side")).hasSize(1);
    }

    @Test
    void aPartitionThatNoRowRefersToIsDroppedUnderAForeignKeyWhichStays() throws Exception {
        admin.execute("CREATE TABLE side (id int REFERENCES notes); INSERT INTO side VALUES (1), (11)");
        run(drop).expect(PSQL_SCRIPT_FAILED);
        assertThat(ids()).hasSize(13);

        admin.execute("DELETE FROM side WHERE id = 1");
        run(drop).expect(0);

        assertThat(admin.values("SELECT to_regclass('old')")).containsExactly("");
        run("\\set ON_ERROR_STOP on\nINSERT INTO side VALUES (15)").expect(PSQL_SCRIPT_FAILED);
    }

    @Test
    void aDropThatAViewStopsSuggestsNoCascade() throws Exception {
        admin.execute("CREATE VIEW glance AS TABLE old");

        assertThat(assertChangesNothing(drop)).contains("glance").doesNotContain("CASCADE");
    }

    @Test
    void aForeignKeyIsAllowedForAllPartitionsByItsOneName() throws Exception {
        admin.execute("CREATE TABLE side (id int CONSTRAINT side_notes REFERENCES notes ON DELETE CASCADE)");
        for (String table : List.of("notes", "old")) {
            RowSelection selection = content(table).selection();

            assertThat(database.sideEffects(selection.table())).containsExactly("the foreign key side_notes");
            database.requireSafe(selection, new ScriptOptions(ScriptOptions.Action.DELETE, List.of("side_notes")));
        }
    }

    @Test
    void aRowOfASubpartitionThatIsAttachedWhileTheDropWaitsKeepsTheTable() throws Exception {
        admin.execute("""
                CREATE TABLE deep (LIKE notes INCLUDING ALL) PARTITION BY RANGE (id);
                CREATE TABLE middle PARTITION OF deep DEFAULT PARTITION BY RANGE (id);
                CREATE TABLE leaf PARTITION OF middle FOR VALUES FROM (0) TO (10);
                INSERT INTO deep TABLE old;
                CREATE TABLE loaded (LIKE deep INCLUDING ALL)
                """);
        String script = dropScript(content("deep"));
        try (Connection other = server.admin(name)) {
            // The script waits at the first leaf, until the loader has begun to write.
            new Sql(other).execute("BEGIN; LOCK TABLE leaf IN ROW EXCLUSIVE MODE");
            admin.execute("BEGIN; ALTER TABLE middle ATTACH PARTITION loaded FOR VALUES FROM (-9) TO (0)");
            FutureTask<Result> running = inBackground(() -> run(script));
            await(admin, WAITING);
            admin.execute("COMMIT; BEGIN; INSERT INTO loaded VALUES (-1, 'late')");
            new Sql(other).execute("COMMIT");
            await(admin, WAITING + " AND relation = 'loaded'::regclass");
            admin.execute("COMMIT");

            running.get().expect(PSQL_SCRIPT_FAILED);
        }
        assertThat(admin.values("SELECT body FROM loaded")).containsExactly("late");
    }

    @Test
    void neitherScriptRunsInAnotherDatabaseWithEqualRows() throws Exception {
        String copy = name + "_copy";
        admin.execute("CREATE DATABASE " + copy);
        try (Connection other = server.admin(copy)) {
            var sql = new Sql(other);
            sql.execute("""
                    CREATE TABLE notes (id int PRIMARY KEY, body text) PARTITION BY RANGE (id);
                    CREATE TABLE old PARTITION OF notes FOR VALUES FROM (-5) TO (10);
                    INSERT INTO notes SELECT n, 'é' || n FROM generate_series(0, 9) n
                    """);

            for (String script : List.of(delete, drop)) {
                Result.of(server.psql(copy, Files.writeString(root.resolve("script.sql"), script)))
                        .expect(PSQL_SCRIPT_FAILED);
            }

            assertThat(sql.values("SELECT id FROM notes")).hasSize(10);
        }
    }

    @Test
    void aScriptCommitsWhateverTheClientsHabitsOrSaysThatItCannot() throws Exception {
        assertChangesNothing("\\set AUTOCOMMIT off\nSELECT 1;\n" + delete);

        run("\\set AUTOCOMMIT off\n" + delete).expect(0);

        assertThat(ids()).isEqualTo(UNCERTIFIED);
    }

    @Test
    void harmlessKeysAndTriggersAreNoObstacle() throws Exception {
        admin.execute("""
                CREATE TABLE side (id int REFERENCES notes ON UPDATE CASCADE); INSERT INTO side VALUES (11);
                CREATE TABLE owners AS SELECT id FROM notes; ALTER TABLE owners ADD PRIMARY KEY (id);
                ALTER TABLE notes ADD FOREIGN KEY (id) REFERENCES owners ON DELETE CASCADE;
                CREATE TRIGGER stamp BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION nothing();
                CREATE TRIGGER idle BEFORE DELETE ON old FOR EACH ROW EXECUTE FUNCTION nothing();
                ALTER TABLE old DISABLE TRIGGER idle
                """);
        run(delete).expect(0);
        assertThat(ids()).isEqualTo(UNCERTIFIED);
    }

    @Test
    void anInheritingTableKeepsItsOwnColumns() throws Exception {
        admin.execute("ALTER TABLE notes DETACH PARTITION old");
        String script = deleteScript(content("old"));
        admin.execute(
                "CREATE TABLE heir (own text) INHERITS (old); INSERT INTO heir VALUES (1, 'é1', 'only here'); DELETE FROM ONLY old WHERE id = 1");

        assertThat(run(script).expect(PSQL_SCRIPT_FAILED).err()).contains("heir");
        assertThat(run(drop).expect(PSQL_SCRIPT_FAILED).err()).contains("heir");
        assertThat(admin.values("SELECT own FROM heir")).containsExactly("only here");
    }

    @Test
    void aPartitionWithATriggerThatIsAttachedAfterTheFirstLookIsSeenAtTheSecond() throws Exception {
        admin.execute("""
                CREATE TABLE older (LIKE notes);
                CREATE TRIGGER side BEFORE DELETE ON older FOR EACH ROW EXECUTE FUNCTION nothing()
                """);
        Result result = runAcrossCommit(
                delete,
                "SELECT FROM notes WHERE id = 1 FOR UPDATE",
                "ALTER TABLE notes ATTACH PARTITION older FOR VALUES FROM (-9) TO (-5)");
        assertThat(result.expect(PSQL_SCRIPT_FAILED).err()).contains("side");
        assertThat(ids()).hasSize(13);
    }

    /** A query of the parent no longer shows such a partition, but dropping the parent would still drop it. */
    @Test
    void aPartitionThatIsHalfDetachedKeepsItsParent() throws Exception {
        try (Connection other = server.admin(name)) {
            new Sql(other).execute("BEGIN; TABLE notes");
            FutureTask<Result> detach =
                    inBackground(() -> run("ALTER TABLE notes DETACH PARTITION recent CONCURRENTLY"));
            await(admin, WAITING);
            admin.execute("SELECT pg_cancel_backend(pid) FROM pg_locks WHERE NOT granted");
            detach.get();
        }
        assertThat(ids()).hasSize(10);

        Result result = run(drop.replace("\"old\"", "\"notes\"").replace("'old'", "'notes'"));

        assertThat(admin.values("SELECT id FROM recent ORDER BY id")).isEqualTo(UNCERTIFIED);
        assertThat(result.expect(PSQL_SCRIPT_FAILED).err()).contains("recent");
        assertThat(assertRefused(Code.DATABASE_UNSUPPORTED, () -> database.inspect("notes")))
                .contains("recent");
    }

    @Test
    void aConcurrentUpdateRollsTheSliceBack() throws Exception {
        runAcrossCommit(delete, "UPDATE notes SET body = 'edited' WHERE id = 1", "")
                .expect(PSQL_SCRIPT_FAILED);
        assertThat(ids()).hasSize(13);
    }

    @Test
    void aRowThatIsInsertedDuringTheDeleteSurvives() throws Exception {
        runAcrossCommit(delete, "SELECT FROM notes WHERE id = 1 FOR UPDATE", "INSERT INTO notes VALUES (-1, 'late')")
                .expect(0);
        assertThat(ids()).containsExactly("-1", "10", "11", "12");
    }

    @Test
    void aCascadeThatIsCommittedWhileTheScriptWaitsIsSeen() throws Exception {
        runAcrossCommit(
                        delete,
                        "CREATE TABLE side (id int REFERENCES notes ON DELETE CASCADE)",
                        "INSERT INTO side VALUES (1)")
                .expect(PSQL_SCRIPT_FAILED);
        assertThat(admin.values("TABLE side")).hasSize(1);
    }

    @Test
    void aRowThatIsCommittedWhileTheDropWaitsKeepsTheTable() throws Exception {
        runAcrossCommit(drop, "INSERT INTO old VALUES (-1, 'late')", "").expect(PSQL_SCRIPT_FAILED);
        assertThat(ids()).hasSize(14);
    }

    @Test
    void aStricterIsolationIsRefusedSinceItWouldMissSuchARow() throws Exception {
        for (String script : List.of(delete, drop)) {
            assertThat(assertChangesNothing("SET default_transaction_isolation = 'repeatable read';\n" + script))
                    .contains("READ COMMITTED");
        }
    }

    @Test
    void aRowThatTheIndexOrAPolicyHidesKeepsTheTable() throws Exception {
        admin.execute("UPDATE pg_index SET indisready = false WHERE indrelid = 'old'::regclass");
        run("INSERT INTO old VALUES (-1, 'hidden')").expect(0);
        admin.execute("UPDATE pg_index SET indisready = true WHERE indrelid = 'old'::regclass");
        assertChangesNothing(drop);

        admin.execute("""
                REINDEX TABLE old; ALTER TABLE old OWNER TO reader; CREATE POLICY part ON old USING (id >= 0);
                ALTER TABLE old ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY
                """);
        run("SET ROLE reader;\n" + drop).expect(PSQL_SCRIPT_FAILED);
        assertThat(ids()).hasSize(14);
    }

    @Test
    void theOperatorsOwnSettingsChangeNothing() throws Exception {
        run("SET client_encoding = LATIN1; SET search_path = ''; SET standard_conforming_strings = off; SET DateStyle = German;\n"
                        + delete)
                .expect(0);
        assertThat(ids()).isEqualTo(UNCERTIFIED);
    }

    @Test
    void namesStayText() throws Exception {
        String odd = "\"a\"\"'; $guard$ ?\n\\q :x %s {d} 😀\"";
        admin.execute(("CREATE SCHEMA @; GRANT USAGE ON SCHEMA @ TO reader;"
                        + " CREATE TABLE @.@ (@ text, t int, hash int, found_rows int, pass int, members int, locked int, PRIMARY KEY (@, pass),"
                        + " twice int GENERATED ALWAYS AS (2 * t) VIRTUAL);"
                        + " INSERT INTO @.@ SELECT $text$@$text$ || n, n, n, n, n FROM generate_series(1, 6) n")
                .replace("@", odd));
        TableContent content = assertSlicesCoverEachRowOnce(odd + "." + odd, 6);
        String script = deleteScript(content);

        String otherEncoding = "SET client_encoding = SJIS;\n";
        run(otherEncoding + "BEGIN;\n" + dropScript(content) + "ROLLBACK;").expect(0);
        assertThat(run(otherEncoding + script).expect(0).err()).contains("deleted 4 rows", "deleted 2 rows");
    }

    private TableContent content(String table) throws Exception {
        return compare(table, job, certify(job, "SELECT n AS id, 'é' || n AS body FROM range(13) r(n)"));
    }

    private Result run(String script) throws Exception {
        return Result.of(server.psql(name, Files.writeString(root.resolve("script.sql"), script)));
    }

    /** Runs a script that has to wait for a transaction, which goes on and commits meanwhile. */
    private Result runAcrossCommit(String script, String before, String during) throws Exception {
        admin.execute("BEGIN; " + before);
        FutureTask<Result> running = inBackground(() -> run(script));
        await(admin, WAITING);
        admin.execute(during + "; COMMIT");
        return running.get();
    }

    /** Returns the guard's own complaint. */
    private String assertChangesNothing(String script) throws Exception {
        List<List<String>> before = admin.rows("SELECT * FROM notes ORDER BY id");
        String complaint = run(script).expect(PSQL_SCRIPT_FAILED).err();
        assertThat(complaint).contains("ERROR:  shardproof:");
        assertThat(admin.rows("SELECT * FROM notes ORDER BY id")).isEqualTo(before);
        return complaint;
    }

    private List<String> ids() throws SQLException {
        return admin.values("SELECT id FROM notes ORDER BY id");
    }
}
