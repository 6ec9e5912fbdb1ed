package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.oracle.DuckDb.quote;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.cli.Result;
import shardproof.cli.client.Connection;
import shardproof.cli.client.RunWatcher;
import shardproof.common.Json;
import shardproof.job.JobFile;
import shardproof.oracle.DuckDb;
import shardproof.store.server.Bucket;
import shardproof.store.server.LoopbackS3;
import shardproof.store.server.ServedObject;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import tools.jackson.databind.JsonNode;

/**
 * A year of one table goes to a live archive, a month at a time. Each month brings a new tenant, and the tenant 99 was never in
 * the database. Nothing in a path tells a file's month to the job, and the store counts the bytes that it serves.
 */
@Tag("slow")
class MonthlyWavesTest {
    private static final int MONTHS = 12;
    private static final int ROWS_A_FILE = 200;

    private final Bucket archive = new Bucket();
    private final AtomicLong servedBytes = new AtomicLong();
    private final Multiset<String> servedFiles = ConcurrentHashMultiset.create();
    private final List<String> falseHits = new ArrayList<>();

    @AutoClose
    private final DuckDb duck = new DuckDb(1);

    @TempDir
    private Path root;

    MonthlyWavesTest() throws SQLException {}

    @Test
    void twelveWavesAreVerifiedRepairedReleasedAndAudited() throws Exception {
        writeYear();
        try (var s3 = new LoopbackS3(ServerSocketFactory.getDefault(), 1, this::serve);
                var cluster = TestCluster.start(
                        root.resolve("cluster"), s3.environment("http://127.0.0.1"), "--controls=1", "--workers=2")) {
            var api = new Connection(cluster.api(Role.OPERATOR), () -> {});
            for (int month = 1; month <= MONTHS; month++) {
                long firstRead = storedBytes(month == 1 ? "" : "/" + month + "-");
                Path job = export(month);
                Result.run("map", job, "--out", root.resolve("map.csv")).expect(0);

                servedFiles.clear();
                JsonNode report = verify(api, job, false);
                assertThat(report.findValuesAsString("verdict")).containsExactly("VERIFIED", "MISMATCH");
                assertThat(report.at("/shards/1/truncated").asBoolean()).isTrue();

                assertThat(report.path("unmappedRows").asInt()).isEqualTo(ROWS_A_FILE);
                assertThat(report.at("/shards/0/sourceRowsOutside").asInt()).isEqualTo(2);
                assertThat(report.at("/shards/0/sourceRowsNull").asInt()).isEqualTo(1);
                // Naming the bad keys fetches their small files again.
                assertThat(servedBytes.getAndSet(0) - bytesOfFalseHits(month))
                        .as("month %d", month)
                        .isBetween(firstRead, firstRead + storedBytes("tenant=1/" + month + "-"));

                Path keys = root.resolve("keys-" + month);
                cluster.run("offenders", job, "--all", "--out", keys).expect(0);
                upload(
                        1,
                        month + "-repair",
                        "SEMI JOIN %s USING (tenant, id)".formatted(quote(keys + "/*.parquet")),
                        false);
                servedBytes.set(0);
                JsonNode released = verify(api, job, true);
                assertThat(servedBytes.getAndSet(0)).isEqualTo(storedBytes("/" + month + "-repair"));
                assertThat(released.findValuesAsString("releasedFilesLeft")).containsExactly("1", "1");
                for (String shard : List.of("db1", "db2")) {
                    Files.delete(root.resolve("export-" + month, shard, "part"));
                }
            }

            assertThat(falseHits).hasSizeLessThan(5);

            assertThat(cluster.run("audit", "--all", "--json").expect(0).out()).hasLineCount(MONTHS);
            assertThat(servedBytes.get()).isEqualTo(2 * storedBytes("") - storedBytes("/1-"));

            // A file rots under its version, and is then lost.
            ServedObject kept = archive.objects().get("tenant=2/9-first");
            archive.objects()
                    .put(
                            "tenant=2/9-first",
                            kept.withContent(() -> MemorySegment.ofArray(new byte[(int) kept.size()])));
            assertThat(cluster.run("audit", "--all").exitCode()).isIn(1, 3);
            archive.objects().remove("tenant=2/9-first");
            assertThat(cluster.run("audit", "--all", "--json").expect(1).out().lines())
                    .filteredOn(line -> line.contains("MISMATCH"))
                    .singleElement()
                    .asString()
                    .contains("month-9");
        }
    }

    /** Gives what {@code verify --json} prints, without starting a process for it. */
    private static JsonNode verify(Connection api, Path job, boolean release) throws InterruptedException {
        JobFile file = JobFile.load(job);
        List<Integer> shards = file.job().shards();
        long run = api.call(new Request.Verify(file.job(), file.map(), shards, false, release))
                .run();
        return Json.MAPPER.valueToTree(
                RunWatcher.await(api, file.job(), shards, run, new PrintWriter(Writer.nullWriter()))
                        .status());
    }

    private LoopbackS3.Answer serve(LoopbackS3.Request request) {
        if (request.query().containsKey("lifecycle")) {
            return LoopbackS3.Answer.error(404, "NoSuchLifecycleConfiguration");
        }
        LoopbackS3.Answer answer = archive.answer(request);
        if (request.method().equals("GET") && archive.objects().containsKey(request.key())) {
            servedBytes.addAndGet(answer.body().byteSize());
            servedFiles.add(request.key());
        }
        return answer;
    }

    /**
     * Under a job's random hash key, the index takes one absent key in 45,000 for a present one, and that file is fetched again.
     * A year looks up 40 keys in each of 76 other files of the damaged shard, so it has five such hits once in 100 million runs.
     */
    private long bytesOfFalseHits(int month) {
        List<String> hits = IntStream.rangeClosed(2, 4 + month)
                .filter(tenant -> tenant % 3 > 0)
                .mapToObj(tenant -> "tenant=%d/%d-first".formatted(tenant, month))
                .filter(file -> servedFiles.count(file) == 2)
                .toList();
        falseHits.addAll(hits);
        return hits.stream().mapToLong(this::storedBytes).sum();
    }

    private long storedBytes(String pathPart) {
        return archive.objects().entrySet().stream()
                .filter(file -> file.getKey().contains(pathPart))
                .mapToLong(file -> file.getValue().size())
                .sum();
    }

    /** The archive lacks every fifth row of the tenant 1. */
    private void writeYear() throws SQLException, IOException {
        duck.execute("""
                CREATE TABLE year AS
                SELECT tenant, month, 1000 * month + n AS id, make_timestamp(2026, month, 1 + n %% 28, 0, 0, 0) AS created_at,
                       if(n %% 7 = 0, TIMESTAMP '2026-12-31', NULL) AS deleted_at, to_minutes(n) AS took, n %% 9 AS author,
                       if(month > 6, n %% 3, 0) AS priority
                FROM range(100) t(tenant), range(1, %d) m(month), range(%d) r(n) WHERE tenant <= 4 + month OR tenant = 99
                """.formatted(MONTHS + 1, ROWS_A_FILE));
        for (List<String> file : duck.query("SELECT DISTINCT tenant, month FROM year")) {
            int tenant = Integer.parseInt(file.getFirst());
            int month = Integer.parseInt(file.getLast());
            upload(
                    tenant,
                    month + "-first",
                    "WHERE tenant = %d AND month = %d AND (tenant != 1 OR id %% 5 > 0)".formatted(tenant, month),
                    month <= 6);
        }
    }

    /** Files of the {@code early} schema have the author's former name, and no priority. */
    private void upload(int tenant, String name, String rows, boolean early) throws SQLException, IOException {
        Path file = root.resolve("upload");
        copy(
                "SELECT id, epoch_us(created_at) AS created_at, deleted_at, took, %s FROM year %s"
                        .formatted(early ? "author AS user_id" : "author, priority", rows),
                file);
        archive.objects()
                .put(
                        "tenant=" + tenant + "/" + name,
                        ServedObject.of(Files.readAllBytes(file))
                                .withChecksum(DefaultChecksumAlgorithm.SHA256, List.of()));
    }

    /** Writes a month's export as MySQL's text, with a second file of rows outside the range, and returns its job. */
    private Path export(int month) throws SQLException, IOException {
        String rows = """
                SELECT tenant, id, %s AS created_at, coalesce(deleted_at::VARCHAR, '0000-00-00 00:00:00') AS deleted_at,
                       took::VARCHAR AS took, author, priority FROM year WHERE tenant < 99 AND month = %d AND %s
                """;
        Path export = root.resolve("export-" + month);
        copy(rows.formatted("created_at", month, "tenant % 3 = 0"), export.resolve("db1/part"));
        copy(rows.formatted("created_at", month, "tenant % 3 > 0"), export.resolve("db2/part"));
        copy(
                rows.formatted("if(id % 2 = 0, NULL, TIMESTAMP '2030-01-01')", month, "tenant = 0 AND id % 1000 < 2"),
                export.resolve("db1/rest"));
        LocalDate first = LocalDate.of(2026, month, 1);
        return Files.writeString(root.resolve(month + ".yaml"), """
            name: month-%1$d
            columns: {tenant: int, id: int, created_at: timestamp, deleted_at: timestamp, took: interval, author: int, priority: int}
            key: [tenant, id]
            defaults: {priority: 0}
            range: {column: created_at, from: %2$s, before: %3$s}
            shards: {count: 2, column: tenant, rule: map, map: map.csv, names: [db1, db2]}
            offenderCap: 5
            source:
              path: "export-%1$d/{shard}/"
              nulls: {deleted_at: "0000-00-00 00:00:00"}
            archive:
              path: "s3://history/tenant={tenant}/"
              live: true
              unmapped: ignore
              assume: visible-expiry
              units: {created_at: micros}
              names: {author: [user_id, author]}
            """.formatted(month, first, first.plusMonths(1)));
    }

    private void copy(String query, Path file) throws SQLException, IOException {
        Files.createDirectories(file.getParent());
        duck.execute("COPY (" + query + ") TO " + quote(file) + " (FORMAT parquet)");
    }
}
