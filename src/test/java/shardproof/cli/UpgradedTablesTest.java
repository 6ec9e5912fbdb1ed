package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.input.database.DatabaseServer;

/**
 * A state in which the launcher of 0.7.0 has released three tables with scripts, each of 30 rows in two slices. The tables
 * {@code declared} and {@code exported} have XML declarations that their archives lack, and only the second has an export.
 */
@Tag("slow")
@Tag("tools")
class UpgradedTablesTest {
    private static final AtomicInteger DATABASES = new AtomicInteger();

    private final String database = "upgraded" + DATABASES.incrementAndGet();

    @TempDir
    Path root;

    private DatabaseServer server;
    private Path job;
    private Path script;

    @Test
    void aSoundTableThatIsHalfDeletedIsFinishedWithANewScript() throws Exception {
        open("sound");
        String old = Files.readString(script);
        Files.writeString(script, old.substring(0, old.lastIndexOf("DO $guard$")));
        runScript();

        certify();
        assertThat(release("--sql=delete")
                        .expect(0)
                        .json()
                        .at("/shards/0/database/rows")
                        .asInt())
                .isEqualTo(15);
        runScript();

        assertThat(update("DELETE FROM sound")).isZero();
        run("verify", job).expect(0);
        run("audit", job).expect(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"declared", "exported"})
    void aTableThatPassedWronglyGetsNoScriptAgain(String table) throws Exception {
        open(table);
        for (String before : new String[] {"status", "verify", "audit"}) {
            run(before, job);
            run("certificate", job, "--out", script.getParent());
            for (String asked : new String[] {"--sql=delete", "--sql=drop", "--waive=none"}) {
                assertThat(release(asked).exitCode())
                        .as(asked + " after " + before)
                        .isOne();
                assertThat(script).doesNotExist();
            }
        }

        update("UPDATE " + table + " SET body = concat(body)::xml");
        certify();
        release("--sql=delete").expect(0);
        runScript();
        assertThat(update("DELETE FROM " + table)).isZero();
    }

    @Test
    void aReleaseThatReadsNoTableHandsOutNoEarlierScript() throws Exception {
        open("exported");
        certify();
        update("UPDATE exported SET body = concat(body)::xml");
        release("--sql=delete").expect(0);
        Files.writeString(job, Files.readString(job).replaceAll("  (database|table|rowsPerSecond):.*\n", ""));
        certify();

        Result released = release().expect(0);

        assertThat(released.json().at("/shards/0/files")).hasSize(1);
        assertThat(script).doesNotExist();
        assertThat(released.json().at("/shards/0").has("database")).isFalse();
    }

    private void open(String table) throws Exception {
        server = DatabaseServer.shared(DatabaseServer.Product.POSTGRES);
        KeptStatesTest.unpack("tables-of-0.7.0.zip", root);
        job = root.resolve(table + "/job.yaml");
        script = root.resolve(table + "/evidence/shard-0.sql");
        Files.writeString(
                job, Files.readString(job).replaceAll("@.*/postgres", "@127.0.0.1:" + server.port + "/" + database));
        try (Connection admin = server.admin("postgres");
                Statement sql = admin.createStatement()) {
            sql.execute("CREATE DATABASE " + database);
        }
        update("CREATE TABLE " + table + " (id int PRIMARY KEY, body xml)");
        update("INSERT INTO %s SELECT n, ('%s<a>' || n || '</a>')::xml FROM generate_series(0, 29) n"
                .formatted(table, table.equals("sound") ? "" : "<?xml version=\"1.0\"?>"));
    }

    private int update(String statement) throws Exception {
        try (Connection admin = server.admin(database);
                Statement sql = admin.createStatement()) {
            return sql.executeUpdate(statement);
        }
    }

    private void certify() {
        run("verify", job).expect(0);
        run("certificate", job, "--out", script.getParent()).expect(0);
    }

    private Result release(Object... options) {
        Object[] fixed = {"release", script.getParent(), "--job", job, "--out", script.getParent(), "--json"};
        return run(ObjectArrays.concat(fixed, options, Object.class));
    }

    private void runScript() throws Exception {
        Result.of(server.psql(database, script)).expect(0);
    }

    private Result run(Object... arguments) {
        return Result.run(ObjectArrays.concat(
                arguments, new Object[] {"--shards=0", "--state", root.resolve("state")}, Object.class));
    }
}
