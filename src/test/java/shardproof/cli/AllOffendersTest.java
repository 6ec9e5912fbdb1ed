package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.oracle.DuckDb;

/** {@code offenders --all} on files that DuckDB has written, held against DuckDB's own comparison. */
class AllOffendersTest {
    private static final String ROWS = "SELECT i % 10 AS tenant, i AS id, 'text ' || i AS body FROM range(60000) t(i)";
    private static final String DAMAGED = """
            SELECT tenant, id, CASE WHEN id % 7 = 1 THEN 'other' ELSE body END AS body FROM all_rows WHERE id % 3 > 0
            UNION ALL SELECT * FROM all_rows WHERE id % 11 = 0
            UNION ALL SELECT tenant, -id - 1, body FROM all_rows WHERE id % 13 = 0""";
    private static final String ALL = "SELECT * FROM all_rows";

    private SqlSite site;
    private Path out;

    @BeforeEach
    void describe(@TempDir Path root) throws IOException {
        site = new SqlSite(root);
        out = root.resolve("keys");
        describe("int");
    }

    private void describe(String idType) throws IOException {
        Files.writeString(site.job(), """
                name: j
                columns: {tenant: int, id: %s, body: string}
                key: [tenant, id]
                shards: {count: 2, column: tenant, rule: modulo}
                source: {path: 'src/shard={shard}/'}
                archive: {path: arc/}
                """.formatted(idType));
    }

    @Test
    void everyKeyOfExceptAllBothWaysIsListedOnceAndOneRepairIsEnough() throws Exception {
        verify(ALL, DAMAGED).expect(1);

        list().expect(0);

        assertEqualsDuckDb();
        assertThat(query("SELECT count(*) > 20000, bool_or(_keep) FROM keys")).containsExactly("true false");
        assertThat(query("""
                SELECT DISTINCT _kind, len(_source_files), len(_archive_files), _columns::TEXT FROM keys
                WHERE _kind <> 'duplicate' AND _all_files
                  AND coalesce(_source_files[1] LIKE '%/src/shard=' || _shard || '/a.parquet', true)
                  AND coalesce(_archive_files[1] LIKE '%/arc/a.parquet', true)
                """)).containsExactlyInAnyOrder("missing 1 0 []", "extra 0 1 []", "altered 1 1 [body]");
        try (Stream<Path> left = Files.walk(site.root().resolve("state/work/scratch"))) {
            assertThat(left.filter(Files::isRegularFile))
                    .isNotEmpty()
                    .noneMatch(file -> file.getFileName().toString().contains("-"));
        }
        query(
                "COPY (FROM arc ANTI JOIN keys USING (tenant, id) UNION ALL FROM src SEMI JOIN keys USING (tenant, id)) TO "
                        + DuckDb.quote(site.root().resolve("new.parquet")) + "; SELECT 1");
        Files.move(
                site.root().resolve("new.parquet"),
                site.root().resolve("arc/a.parquet"),
                StandardCopyOption.REPLACE_EXISTING);
        site.run("verify", site.job()).expect(0);
        out = site.root().resolve("none");
        list().expect(0);
        assertThat(query("SELECT count(_keep) FROM keys")).containsExactly("0");
    }

    @Test
    @Tag("slow")
    @Tag("tools")
    void soItIsOnACluster() throws Exception {
        write(ALL, DAMAGED);
        try {
            Manual.bash("""
                    shardproof cluster up --dir cluster --controls 1 --workers 2
                    export SHARDPROOF_CREDENTIAL=$PWD/cluster/credentials/operator
                    server=--server=$(jq -r .servers cluster/cluster.json)
                    shardproof verify job.yaml "$server" || [ $? = 1 ]
                    shardproof offenders job.yaml --all --out keys "$server"
                    """, site.root(), Map.of()).expect(0);
        } finally {
            Result.run("cluster", "down", "--dir", site.root().resolve("cluster"));
        }

        assertEqualsDuckDb();
    }

    @Test
    void aKeyThatBothSidesRepeatIsListedAlthoughItsBucketsAreEqual() throws Exception {
        String repeated = ALL + " UNION ALL " + ALL + " WHERE id < 3";
        verify(repeated, repeated).expect(1);

        list().expect(0);

        assertThat(query("SELECT id, _kind FROM keys"))
                .containsExactlyInAnyOrder("0 duplicate", "1 duplicate", "2 duplicate");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "0-1"})
    void aMisplacedSourceRowMayGoOnlyIfItsEqualCopyIsKept(String shards) throws Exception {
        String strays = "SELECT 2 * i + 101 AS tenant, i AS id, 'stray' AS body FROM range(6000) t(i)";
        site.write("src/shard=0/strays.parquet", strays);
        verify(
                        ALL,
                        ALL + " UNION ALL SELECT tenant, id, if(id % 3 = 0, body, 'other') FROM (" + strays
                                + ") WHERE id % 3 < 2")
                .expect(1);

        list("--shards", shards).expect(0);

        List<String> expected = new ArrayList<>(
                List.of("0 misplaced 0 false 2000", "0 misplaced 1 true 2000", "0 misplaced 2 true 2000"));
        expected.addAll(shards.equals("0") ? List.of() : List.of("1 extra 0 true 2000", "1 extra 1 true 2000"));
        assertThat(query("SELECT _shard, _kind, id % 3, _keep, count(*) FROM keys GROUP BY ALL"))
                .containsExactlyInAnyOrderElementsOf(expected);

        site.write("src/shard=0/strays.parquet", strays + " WHERE i % 3 > 0");
        site.run("verify", site.job()).expect(1);
        out = site.root().resolve("later");
        list().expect(0);
        assertThat(query("SELECT _kind, _keep, count(*) FROM keys WHERE id % 3 = 0 GROUP BY ALL"))
                .containsExactly("extra true 2000");
    }

    @Test
    void rowsThatWereOnceVerifiedAreKeptAsTheReportSays() throws Exception {
        verify(ALL, ALL).expect(0);
        verify(ALL + " WHERE id >= 30000", ALL + " WHERE id < 59000 UNION ALL " + ALL + " WHERE id = 5")
                .expect(1);

        list().expect(0);

        assertThat(query("SELECT _kind, _keep, count(*) FROM keys GROUP BY ALL"))
                .containsExactlyInAnyOrder("extra true 29999", "duplicate true 1", "missing false 1000");
    }

    @ParameterizedTest
    @CsvSource({"false, missing", "true, altered"})
    void keysThatMayHaveBeenErasedAreMarked(boolean redacts, String kind) throws Exception {
        write(ALL, ALL);
        site.run("verify", site.job(), "--shards", "0-1", "--release").expect(0);
        List<Object> erase = new ArrayList<>(List.of("erase", site.job(), "--reason", "asked", "--before", "id=100"));
        erase.addAll(redacts ? List.of("--set", "body=gone") : List.of());
        site.run(erase.toArray()).expect(0);
        site.write(
                "arc/a.parquet",
                "SELECT tenant, id, if(id < 100, 'gone', body) AS body FROM (" + ROWS + ") WHERE id >= 100 OR "
                        + redacts);
        site.run("audit", site.job()).expect(0);
        site.write("src/shard=0/a.parquet", ROWS + " WHERE i % 2 = 0 ORDER BY i DESC");
        site.run("verify", site.job()).expect(1);

        list().expect(0);

        assertThat(query("SELECT _kind, _keep, count(*) FROM keys GROUP BY ALL"))
                .containsExactly(kind + " true 50");
    }

    @Test
    void aReleasedKeyBeyondTheCapRefusesTheList() throws Exception {
        String few = "SELECT 0 AS tenant, -1 AS id, 'a' AS body UNION ALL SELECT 1, -1, 'b'";
        verify(few, few).expect(0);
        site.run("verify", site.job(), "--shards", "0-1", "--release").expect(0);
        Files.writeString(site.job(), Files.readString(site.job()).replace("name: j", "name: k"));
        writeSource(ALL);
        site.run("verify", site.job());

        assertThat(list().expect(3).err()).contains("released-rows-at-risk");
        assertThat(out).isEmptyDirectory();
    }

    @Test
    void soDoesAFileThatHasChangedSinceTheVerdict() throws Exception {
        verify(ALL, DAMAGED).expect(1);
        site.write("arc/late.parquet", ROWS + " LIMIT 1");

        assertThat(list().expect(3).err()).contains("verify-again", "late.parquet");
        assertThat(out).isEmptyDirectory();
    }

    @Test
    void theFolderMustBeEmptyAndOutsideBothSides() throws Exception {
        verify(ALL, DAMAGED).expect(1);
        Files.createSymbolicLink(site.root().resolve("link"), site.root().resolve("arc"));

        for (String name : List.of("arc/keys", "src/shard=0/keys", "link/keys", "state/work/keys", "job.yaml", ".")) {
            out = site.root().resolve(name);
            list().expect(2);
        }
        assertThat(site.root().resolve("arc/keys")).doesNotExist();
        site.run("offenders", site.job(), "--all").expect(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            int       | UBIGINT        | '1', '18446744073709551615'                       | DECIMAL(38,0)
            decimal   | DECIMAL(30, 4) | '-12.5', '1200', '0', '99999999999999999999.0001' | DECIMAL(38,4)
            float     | DOUBLE         | '0.1', 'inf', 'nan'                               | DOUBLE
            bool      | BOOLEAN        | 'true', 'false'                                   | BOOLEAN
            string    | VARCHAR        | '', 'é', '=1'                                     | VARCHAR
            bytes     | BLOB           | '', '\\xff'                                       | BLOB
            uuid      | UUID           | 'fb6e7c1a-52f3-4d08-9a41-ffe0c3b2a197'            | UUID
            date      | DATE           | '1969-12-31', '9999-12-31'                        | DATE
            time      | TIME           | '23:59:59.999999'                                 | TIME
            timestamp | TIMESTAMPTZ    | '1969-12-31 23:59:59.5', '9999-12-31'             | TIMESTAMP WITH TIME ZONE
            date      | VARCHAR        | '2024-01-31', 'Infinity'                          | VARCHAR
            """)
    void keysHaveTheirOwnTypeAndAreNeverRounded(String type, String stored, String values, String written)
            throws Exception {
        describe(type);
        String rows = "SELECT tenant, id::%s AS id, 'a' AS body FROM range(2) t(tenant), unnest([%s]) u(id)"
                .formatted(stored, values);
        verify(rows, rows.replace("'a' AS", "'b' AS")).expect(1);

        list().expect(0);

        assertEqualsDuckDb();
        assertThat(query("SELECT DISTINCT typeof(id) FROM keys")).containsExactly(written);
    }

    private void assertEqualsDuckDb() throws SQLException {
        assertThat(out.resolve("_SUCCESS")).isEmptyFile();
        assertThat(
                        query(
                                "SELECT tenant, cast_to_type(id, (SELECT id FROM src LIMIT 1)), _shard, _kind FROM keys ORDER BY ALL"))
                .isNotEmpty()
                .isEqualTo(query("""
                        SELECT tenant, id, tenant % 2, CASE WHEN s > 1 OR a > 1 THEN 'duplicate' WHEN a IS NULL THEN 'missing'
                            WHEN s IS NULL THEN 'extra' ELSE 'altered' END
                        FROM (SELECT DISTINCT tenant, id FROM ((FROM src EXCEPT ALL FROM arc) UNION ALL (FROM arc EXCEPT ALL FROM src)))
                        LEFT JOIN (SELECT tenant, id, count(*) AS s FROM src GROUP BY ALL) USING (tenant, id)
                        LEFT JOIN (SELECT tenant, id, count(*) AS a FROM arc GROUP BY ALL) USING (tenant, id)
                        ORDER BY ALL"""));
    }

    private Result verify(String source, String archive) throws IOException, SQLException {
        write(source, archive);
        return site.run("verify", site.job());
    }

    private void write(String source, String archive) throws IOException, SQLException {
        writeSource(source);
        site.write("arc/a.parquet", "WITH all_rows AS (" + ROWS + ") " + archive);
    }

    private void writeSource(String rows) throws IOException, SQLException {
        for (int shard = 0; shard < 2; shard++) {
            site.write(
                    "src/shard=" + shard + "/a.parquet",
                    "WITH all_rows AS (" + ROWS + ") FROM (" + rows + ") WHERE tenant % 2 = " + shard);
        }
    }

    private Result list(Object... options) {
        return site.run(Stream.concat(Stream.of("offenders", site.job(), "--all", "--out", out), Stream.of(options))
                .toArray());
    }

    private List<String> query(String sql) throws SQLException {
        try (DuckDb duck = new DuckDb(2)) {
            for (var view : Map.of(
                            "src",
                            site.root().resolve("src"),
                            "arc",
                            site.root().resolve("arc"),
                            "keys",
                            out)
                    .entrySet()) {
                duck.execute("CREATE VIEW %s AS FROM read_parquet(%s, hive_partitioning = false)"
                        .formatted(view.getKey(), DuckDb.quote(view.getValue() + "/**/*.parquet")));
            }
            return duck.query(sql).stream().map(row -> String.join(" ", row)).toList();
        }
    }
}
