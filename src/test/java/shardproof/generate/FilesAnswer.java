package shardproof.generate;

import static shardproof.oracle.DuckDb.quote;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import shardproof.api.JobStatus;
import shardproof.api.ShardStatus;
import shardproof.oracle.DuckDb;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;

/** The answer for a generated set, as DuckDB works it out from the files alone. */
final class FilesAnswer {
    private FilesAnswer() {}

    /** Defines the tables {@code source} and {@code archive}, each row with its shard and whether it is misplaced. */
    static void load(DuckDb duck, Path folder, GeneratedTable table) throws SQLException {
        String rule = table.shardBy() == GeneratedTable.ShardBy.WORKSPACE
                ? "(workspace_id % " + table.shards() + ")::INT"
                : "(document_id::UHUGEINT % " + table.shards() + "::UHUGEINT)::INT";
        String content = "revision::INT AS revision, author_id::BIGINT AS author_id,"
                + " epoch_us(created_at::TIMESTAMPTZ) AS created_at, op, title, payload, filename, file_row_number";
        String options = "hive_partitioning = false, filename = true, file_row_number = true, union_by_name = true";
        duck.execute("""
                CREATE TABLE source AS SELECT *, shard <> %s AS misplaced FROM (
                  SELECT regexp_extract(filename, 'shard=([0-9]+)/[^/]*$', 1)::INT AS shard, workspace_id,
                         document_id::UUID AS document_id, %s
                  FROM read_parquet(%s, %s))
                """.formatted(rule, content, quote(folder + "/source/*/*"), options));
        duck.execute("""
                CREATE TABLE archive AS SELECT *, %s AS shard, directory <> workspace_id AS misplaced FROM (
                  SELECT regexp_extract(filename, 'workspace=([0-9]+)/[^/]*$', 1)::BIGINT AS directory,
                         coalesce(workspace_id, directory) AS workspace_id, document_id::UUID AS document_id, %s
                  FROM (FROM read_parquet(%s, %s) UNION ALL BY NAME SELECT NULL::INT AS workspace_id WHERE false))
                """.formatted(rule, content, quote(folder + "/archive/*/*"), options));
    }

    static JobStatus of(Path folder, GeneratedTable table) throws SQLException {
        try (DuckDb duck = new DuckDb(2)) {
            load(duck, folder, table);
            duck.execute("""
                    CREATE TABLE keys AS
                    SELECT shard, workspace_id, document_id, revision,
                           count_if(side = 's') AS in_source, count_if(side = 'a') AS in_archive,
                           CASE WHEN bool_or(misplaced) THEN 'MISPLACED'
                                WHEN in_source > 1 OR in_archive > 1 THEN 'DUPLICATE'
                                WHEN in_archive = 0 THEN 'MISSING'
                                WHEN in_source = 0 THEN 'EXTRA'
                                WHEN count(DISTINCT (author_id, created_at, op, title, payload)) > 1 THEN 'ALTERED'
                           END AS kind
                    FROM (SELECT 's' AS side, * FROM source UNION ALL BY NAME SELECT 'a' AS side, * FROM archive)
                    GROUP BY shard, workspace_id, document_id, revision
                    """);
            List<ShardStatus> shards = new ArrayList<>();
            for (int shard = 0; shard < table.shards(); shard++) {
                shards.add(shard(duck, shard));
            }
            return status(shards);
        }
    }

    static JobStatus status(List<ShardStatus> shards) {
        return new JobStatus(
                JobYaml.NAME,
                shards,
                null,
                1,
                0,
                null,
                null,
                null,
                null,
                null,
                List.of(),
                List.of(),
                0,
                Map.of(),
                null,
                null,
                null,
                null,
                null);
    }

    static ShardStatus shard(int shard, long sourceRows, long archiveRows, List<Offender> offenders) {
        List<Offender> listed = offenders.stream().limit(JobYaml.OFFENDER_CAP).toList();
        Verdict verdict = offenders.isEmpty() ? Verdict.VERIFIED : Verdict.MISMATCH;
        boolean truncated = offenders.size() > listed.size();
        return new ShardStatus(
                shard,
                verdict,
                sourceRows,
                archiveRows,
                null,
                null,
                truncated,
                listed,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                0,
                List.of(),
                null,
                null,
                null,
                null,
                null,
                null);
    }

    private static ShardStatus shard(DuckDb duck, int shard) throws SQLException {
        String from = " FROM keys WHERE shard = " + shard;
        List<Offender> offenders =
                duck.query("SELECT kind, workspace_id, document_id, revision" + from + " AND kind IS NOT NULL").stream()
                        .map(row -> new Offender(
                                Offender.Kind.valueOf(row.get(0)),
                                Map.of("workspace_id", row.get(1), "document_id", row.get(2), "revision", row.get(3)),
                                List.of(),
                                List.of()))
                        .toList();
        return shard(
                shard,
                (long) duck.number("SELECT coalesce(sum(in_source), 0)" + from),
                (long) duck.number("SELECT coalesce(sum(in_archive), 0)" + from),
                offenders);
    }
}
