package shardproof.input.database;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.cli.Result;
import shardproof.common.KnownBug;
import shardproof.input.Inputs;

/** A table without a primary key, whose 600 rows are 300 pairs under three keys. A rate of 400 gives the last key a slice of its own. */
class RepeatingKeysTablesTest extends OnNotes {
    private static final String EXPORT = "path: 'exports/shard={shard}/'";
    private static final String ALL =
            "SELECT n % 3 AS tenant, 'view ' || n % 300 AS body FROM generate_series(1, 600) AS ids(n)";
    private static final String OF_TENANT = ALL + " WHERE n % 3 = 2";
    private static final String SLICED = "rowsPerSecond: 400, ";

    @BeforeEach
    void createViews() throws Exception {
        admin.execute(
                "CREATE TABLE views (tenant int, body text); CREATE INDEX by_tenant ON views (tenant, lower(body))");
        add("first", ALL, true);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", EXPORT})
    void lateRowsThatEqualAWholeReleasedSliceAreNotTakenForItsLeftovers(String source) throws Exception {
        describe(SLICED + source);
        Result.run("plan", jobFile).expect(0);
        verifyAndRelease("delete").expect(0);
        admin.execute("VACUUM (FULL, FREEZE) views");
        verifyAndRelease("delete").expect(0);
        Path saved = Files.copy(script, root.resolve("saved.sql"));
        runScript(0);
        assertThat(count()).isZero();

        admin.execute("INSERT INTO views " + OF_TENANT);

        Result.of(server.psql(name, saved)).expect(PSQL_SCRIPT_FAILED);
        assertThat(verifyAndRelease("delete").exitCode()).isNotZero();
        assertThat(count()).isEqualTo(200);

        admin.execute("TRUNCATE views");
        Files.delete(root.resolve("exports/shard=0/first.parquet"));
        add("late", OF_TENANT, true);
        verifyAndRelease("drop").expect(0);
        runScript(0);
        assertThat(admin.values("SELECT tablename FROM pg_tables WHERE tablename = 'views'"))
                .isEmpty();
        run("audit", jobFile).expect(0);
    }

    @Test
    void aLateRowAmongReleasedOnesStopsTheScriptUntilItHasItsOwnCopy() throws Exception {
        describe(SLICED + EXPORT);
        verifyAndRelease("delete").expect(0);
        String late = "SELECT 2 AS tenant, 'view 2' AS body";
        admin.execute("INSERT INTO views " + late);
        runScript(PSQL_SCRIPT_FAILED);
        assertThat(count()).isEqualTo(201);
        Files.delete(root.resolve("exports/shard=0/first.parquet"));
        add("late", late, false);

        // The first slice is back, as rows that only equal the released ones.
        admin.execute("INSERT INTO views " + ALL + " WHERE n % 3 < 2");
        assertThat(verifyAndRelease("delete").err()).contains("second copy");
        admin.execute("DELETE FROM views WHERE tenant < 2");

        verifyAndRelease("delete").expect(0);
        runScript(0);
        assertThat(count()).isZero();
    }

    @Test
    void anotherJobDoesNotLicenseTwinsOnTheReleasedExport() throws Exception {
        describe(EXPORT);
        verifyAndRelease("delete").expect(0);
        runScript(0);
        admin.execute("INSERT INTO views " + ALL);

        Files.writeString(jobFile, Files.readString(jobFile).replace("name: views", "name: other"));

        assertThat(verifyAndRelease("delete").expect(3).out()).contains("second copy");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theTableThatOnlyTheGatesJobFileNamesIsAtStakeToo(boolean released) throws Exception {
        describe(EXPORT + ", rows: 600");
        String withTable = Files.readString(jobFile).replace("name: views", "name: other");
        if (released) {
            verifyAndRelease("delete").expect(0);
            runScript(0);
            admin.execute("INSERT INTO views " + ALL);
        }
        Files.writeString(jobFile, withTable.replaceFirst("database: .*table: views,", ""));
        run("verify", jobFile).expect(0);
        Path out = root.resolve("other");
        run("certificate", jobFile, "--shards", 0, "--out", out).expect(0);
        Files.writeString(jobFile, withTable);

        Result gate = run("release", out, "--shards", 0, "--job", jobFile, "--sql", "delete", "--out", out);

        assertThat(gate.exitCode() == 0).as(gate::toString).isEqualTo(!released);
        assertThat((gate.out() + gate.err()).contains("unaccounted")).isEqualTo(released);
        assertThat(Files.exists(out.resolve("shard-0.sql"))).isEqualTo(!released);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", EXPORT})
    void lateRowsThatAreArchivedTwiceDoNotPassOnTheirOwnEarlierVerdict(String source) throws Exception {
        describe(source);
        verifyAndRelease("delete").expect(0);
        runScript(0);
        Files.delete(root.resolve("exports/shard=0/first.parquet"));
        add("late", OF_TENANT, true);
        run("verify", jobFile).expect(0);
        Path retry = root.resolve("history/retry.parquet");
        Inputs.writeParquet(retry, OF_TENANT, "");

        assertThat(run("verify", jobFile).exitCode()).isNotZero();

        Files.delete(retry);
        verifyAndRelease("delete").expect(0);
    }

    @Test
    @KnownBug("an erasure in a released table makes the rest of its slice late")
    void theRestIsReleasedAfterATenantIsErasedBeforeTheScript() throws Exception {
        describe("");
        checkState(verifyAndRelease("delete").exitCode() == 0);
        checkState(run("erase", jobFile, "--before", "tenant=1", "--reason", "asked")
                        .exitCode()
                == 0);
        admin.execute("DELETE FROM views WHERE tenant = 0");
        Inputs.writeParquet(root.resolve("history/first.parquet"), ALL + " WHERE n % 3 > 0", "");
        checkState(run("audit", jobFile).exitCode() == 0);

        verifyAndRelease("delete").expect(0);
    }

    @Test
    void theGuardNoticesAPairThatHasChanged() throws Exception {
        describe(EXPORT);
        verifyAndRelease("delete").expect(0);
        admin.execute("UPDATE views SET body = 'edited' WHERE body = 'view 1'");

        runScript(PSQL_SCRIPT_FAILED);

        assertThat(count()).isEqualTo(600);
    }

    @Test
    void anExportThatRanTwiceIsNotReleased() throws Exception {
        describe(EXPORT);
        add("again", ALL, false);

        assertThat(verifyAndRelease("delete").err()).contains("600 rows to compare");
        assertThat(script).doesNotExist();
    }

    @Test
    void aTableNeedsAnIndexOfAllItsRowsAndNoNullInItsKey() throws Exception {
        describe("");
        admin.execute("INSERT INTO views VALUES (NULL, 'nobody')");
        assertThat(run("verify", jobFile).exitCode()).isEqualTo(3);
        admin.execute("""
                DROP INDEX by_tenant; CREATE INDEX ON views (tenant) WHERE tenant > 0; CREATE INDEX ON views USING hash (tenant);
                CREATE INDEX ON views (lower(body), tenant); CREATE INDEX ON views (body) INCLUDE (tenant)
                """);

        assertThat(Result.run("plan", jobFile).out()).contains("no B-tree index");
    }

    @Test
    void initProposesTheSetting() throws Exception {
        Result.run("init", address(), root.resolve("history"), "--table", "views", "--out", jobFile)
                .expect(0);

        assertThat(Files.readString(jobFile)).contains("key: [tenant]", "\nunique: false");
        verifyAndRelease("delete").expect(0);
    }

    @Test
    void theOriginAloneIsAKeyAndNeedsNoIndex() throws Exception {
        admin.execute("DROP INDEX by_tenant");
        Inputs.writeParquet(root.resolve("copies/db=0/a.parquet"), ALL, "");
        Files.writeString(jobFile, """
                name: views
                columns: {db: int, tenant: int, body: string}
                key: [db]
                unique: false
                shards: {count: 1, column: db, rule: origin}
                source: {database: '%s', table: views}
                archive: {path: 'copies/db={db}/'}
                """.formatted(address()));

        verifyAndRelease("delete").expect(0);
        runScript(0);

        assertThat(count()).isZero();
    }

    private Result verifyAndRelease(String action) {
        return run("verify", jobFile, "--release", "--shards", 0, "--out", script.getParent(), "--sql", action);
    }

    private void add(String file, String query, boolean toTable) throws Exception {
        if (toTable) {
            admin.execute("INSERT INTO views " + query);
        }
        Inputs.writeParquet(root.resolve("exports/shard=0/" + file + ".parquet"), query, "");
        Inputs.writeParquet(root.resolve("history/" + file + ".parquet"), query, "");
    }

    private void describe(String source) throws IOException {
        Files.writeString(jobFile, """
                name: views
                columns: {tenant: int, body: string}
                key: [tenant]
                unique: false
                source: {database: '%s', table: views, %s}
                archive: {path: history/}
                """.formatted(address(), source));
    }

    private int count() throws Exception {
        return admin.values("SELECT body FROM views").size();
    }
}
