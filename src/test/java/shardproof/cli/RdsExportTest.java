package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.oracle.DuckDb.quote;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.oracle.DuckDb;

/** A PostgreSQL table, laid out and typed as RDS exports it, against an archive that DuckDB wrote. */
@Tag("slow")
class RdsExportTest {
    private static final int SHARDS = 4;

    /** Shards 0 and 1 were exported before the table had the column client. */
    private static final String TABLE = """
            CREATE TABLE history AS SELECT
              (1000 + i % 40)::BIGINT AS workspace_id, md5(i::TEXT)::UUID AS id, (i * 7 % 500)::BIGINT AS author_id,
              TIMESTAMPTZ '2023-12-01 00:00:00+00' + to_microseconds(i * 7200123457) AS created_at,
              i AS n, (i / 8)::DECIMAL(12,3) AS amount, unhex(md5('b' || i)) AS digest,
              CASE i % 4 WHEN 0 THEN NULL WHEN 1 THEN [] WHEN 2 THEN ['a b', NULL] ELSE ['t' || i] END AS tags,
              CASE WHEN workspace_id % 4 >= 2 THEN 'v' || i % 3 END AS client
            FROM range(800) t(i)""";

    private static final String EXPORTED = """
            workspace_id, id::TEXT AS id, author_id, created_at::TEXT AS created_at,
            '{"n": ' || n || ', "price": 1.50}' AS body, amount::TEXT AS amount, digest,
            CASE n % 4 WHEN 0 THEN NULL WHEN 1 THEN '{}' WHEN 2 THEN '{"a b",NULL}' ELSE '{t' || n || '}' END AS tags""";

    private static final String ARCHIVED = """
            id, author_id AS user_id, created_at, ('{"price":1.5,"n":' || n || '}')::JSON AS body, amount, digest, tags,
            client, now() AS _ingested_at, year(created_at) AS year, workspace_id AS workspace""";

    private static final String TABLES_INFO = """
            {"perTableStatus": [{"target": "app.public.users", "status": "COMPLETE"},
              {"target": "app.public.history", "status": "COMPLETE", "schemaMetadata": {"originalTypeMappings": [
                {"columnName": "created_at", "originalType": "timestamptz"},
                {"columnName": "body", "originalType": "jsonb"}, {"columnName": "tags", "originalType": "ARRAY"}]}}]}""";

    private Path top;
    private Path jobFile;
    private Path state;

    @BeforeEach
    void makeFolder(@TempDir Path temporary) throws IOException {
        top = temporary.toRealPath();
        jobFile = top.resolve("job.yaml");
        state = top.resolve("state");
    }

    @Test
    void goesFromInitToAnAuditOfTheDeletedSource() throws Exception {
        write();
        Result.run("init", top.resolve("exports"), top.resolve("archive"), "--out", jobFile)
                .expect(0);
        Job job = JobFile.load(jobFile).job();
        assertThat(job.columns().stream().map(column -> column.name() + " " + column.typeText()))
                .containsExactly(
                        "workspace_id int",
                        "id string",
                        "author_id int",
                        "created_at timestamp",
                        "body jsonb",
                        "amount string",
                        "digest bytes",
                        "tags list<string>",
                        "client string");
        assertThat(job.key()).containsExactly("workspace_id", "id");
        assertThat(job.shardCount()).isEqualTo(SHARDS);
        assertThat(job.sources().getFirst().path()).isEqualTo(top + "/exports/shard-{shard}-{*}/app/public.history/");
        assertThat(job.archivePath()).isEqualTo(top + "/archive/year={*}/workspace={workspace_id}/");
        assertThat(Result.run("plan", jobFile).expect(3).out()).contains("user_id", "_ingested_at", "client");

        InitAndPlanTest.acceptProposals(jobFile);
        assertThat(JobFile.load(jobFile).job().typeOf("amount").text()).isEqualTo("decimal");
        assertThat(JobFile.load(jobFile).job().typeOf("id").text()).isEqualTo("uuid");
        Result.run("plan", jobFile).expect(0);
        Result.run("verify", jobFile, "--state", state).expect(0);
        for (int shard = 0; shard < SHARDS; shard++) {
            Path certificate = Files.writeString(
                    top.resolve("certificate"),
                    Result.run("certificate", jobFile, "--shard", shard, "--state", state)
                            .expect(0)
                            .out());
            List<String> released = Result.run("release", certificate, "--shard", shard, "--state", state)
                    .expect(0)
                    .out()
                    .lines()
                    .toList();
            assertThat(released).filteredOn(path -> path.endsWith(".parquet")).hasSize(2);
            assertThat(released).allMatch(path -> path.contains("/public.history/"));
            for (String path : released) {
                Files.delete(Path.of(path));
            }
        }
        Result.run("verify", jobFile, "--state", state).expect(0);
        Result.run("audit", jobFile, "--state", state).expect(0);

        Files.delete(top.resolve("archive/year=2024/workspace=1002/data_0.parquet"));
        Result.run("audit", jobFile, "--state", state).expect(1);
    }

    @Test
    void planWarnsOfAnArchiveWhoseFilesDisagreeOnAScale() throws Exception {
        write();
        Path file = top.resolve("archive/year=2024/workspace=1002/data_0.parquet");
        try (DuckDb duck = new DuckDb(1)) {
            duck.execute(
                    "COPY (SELECT * REPLACE (amount::DECIMAL(12,4) AS amount) FROM read_parquet(%1$s, hive_partitioning = false)) TO %1$s"
                            .formatted(quote(file)));
        }
        Result.run("init", top.resolve("exports"), top.resolve("archive"), "--out", jobFile)
                .expect(0);
        InitAndPlanTest.acceptProposals(jobFile);
        assertThat(Result.run("plan", jobFile).expect(0).out())
                .containsOnlyOnce("disagree")
                .contains("'amount'");
    }

    private void write() throws SQLException, IOException {
        try (DuckDb duck = new DuckDb(1)) {
            duck.execute(TABLE);
            for (int shard = 0; shard < SHARDS; shard++) {
                Path export = top.resolve("exports/shard-00" + shard + "-2027-01-0" + (shard < 2 ? 3 : 9));
                for (int batch = 1; batch <= 2; batch++) {
                    exportBatch(
                            duck,
                            export.resolve("app/public.history/" + batch),
                            "SELECT %s FROM history WHERE workspace_id %% 4 = %s AND n // 400 + 1 = %s"
                                    .formatted(EXPORTED + (shard < 2 ? "" : ", client"), shard, batch));
                }
                exportBatch(
                        duck,
                        export.resolve("app/public.users/1"),
                        "SELECT i AS id, md5(i::TEXT) AS name FROM range(9000) t(i)");
                Files.writeString(export.resolve("export_info_x.json"), "{\"status\": \"COMPLETE\"}");
                Files.writeString(export.resolve("export_tables_info_x_from_1_to_2.json"), TABLES_INFO);
            }
            duck.execute("COPY (SELECT %s FROM history) TO %s (FORMAT parquet, PARTITION_BY (year, workspace))"
                    .formatted(ARCHIVED, quote(top.resolve("archive"))));
        }
    }

    private static void exportBatch(DuckDb duck, Path folder, String query) throws SQLException, IOException {
        Path file = Files.createDirectories(folder).resolve("part-00000-c000.gz.parquet");
        duck.execute("COPY (%s) TO %s (FORMAT parquet, COMPRESSION gzip)".formatted(query, quote(file)));
        Files.createFile(folder.resolve("_SUCCESS"));
    }
}
