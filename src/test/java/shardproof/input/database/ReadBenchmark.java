package shardproof.input.database;

import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.Callable;
import org.postgresql.PGConnection;
import shardproof.cli.Result;
import shardproof.format.RowReader;
import shardproof.job.DatabaseUrl;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.scan.RowScanner;

/**
 * Times one connection to PostgreSQL against a bare binary COPY, on rows of about 550 bytes. It takes the number of rows,
 * the primary key and the rows of a slice. The key {@code id} is in the order of the heap, and {@code workspace,id} is not.
 */
final class ReadBenchmark {
    private static final String JOB = """
            name: revisions
            columns: {id: int, workspace: int, document: uuid, created_at: timestamp, amount: decimal, title: string, body: string}
            key: [workspace, id]
            shards: {count: 1, column: workspace, rule: modulo}
            source: {path: "source/shard={shard}/"}
            archive: {path: archive/}
            """;

    private final Sql admin;

    private ReadBenchmark(Sql admin) {
        this.admin = admin;
    }

    public static void main(String[] arguments) throws Exception {
        DatabaseServer server = DatabaseServer.shared(DatabaseServer.Product.POSTGRES);
        try (Connection connection = server.admin("postgres")) {
            new ReadBenchmark(new Sql(connection))
                    .run(server, Long.parseLong(arguments[0]), arguments[1], Integer.parseInt(arguments[2]));
        }
    }

    private void run(DatabaseServer server, long rows, String key, int sliceRows) throws Exception {
        admin.execute("""
                CREATE UNLOGGED TABLE revisions AS SELECT id, id * 7919 %% 1000 AS workspace, md5(id::text)::uuid AS document,
                  timestamptz '2024-01-01' + id * interval '1.5 s' AS created_at, id %% 100000 / 100.0::numeric(9, 2) AS amount,
                  md5('t' || id) AS title, repeat(md5('b' || id), 14) AS body FROM generate_series(1, %d::bigint) id;
                ALTER TABLE revisions ADD PRIMARY KEY (%s)
                """.formatted(rows, key));
        admin.execute("VACUUM ANALYZE revisions");
        Job job = JobFile.load(Files.writeString(server.folder.resolve("job.yaml"), JOB))
                .job();
        var url = DatabaseUrl.parse("postgresql://postgres@127.0.0.1:" + server.port + "/postgres?sslmode=disable");
        try (var database = new Database(url, Map.of(), ReadLimits.DEFAULT);
                Connection bare = server.admin("postgres");
                RowScanner scanner = OnDatabase.scanner(job)) {
            RowSelection selection = RowSelection.of(database.inspect("revisions"), job, 0);
            var slices = database.slices(selection, sliceRows);
            var sums = new ArrayList<SliceSum>();
            for (int round = 0; round < 4; round++) {
                time(
                        "bare COPY",
                        () -> bare.unwrap(PGConnection.class)
                                .getCopyAPI()
                                .copyOut("COPY revisions TO STDOUT (FORMAT binary)", OutputStream.nullOutputStream()));
                time("count", () -> database.count(selection));
                time("bounds", () -> database.slices(selection, sliceRows));
                time("checksums", () -> {
                    for (KeySlice slice : slices) {
                        sums.add(database.checksum(selection, slice));
                    }
                    return sums;
                });
                time("slices", () -> {
                    sums.clear();
                    for (KeySlice slice : slices) {
                        var source = new SliceRows(database, selection, slice);
                        scanner.scan(source, new FileRole.Data(0, 0, Map.of()), RowReader.RowGroups.ALL, null, _ -> {});
                        sums.add(source.sum());
                    }
                    return sums;
                });
            }
            String script = OnDatabase.deleteScript(new TableContent(selection, sums));
            time("plain DELETE", () -> {
                admin.execute("BEGIN; DELETE FROM revisions; ROLLBACK");
                return rows;
            });
            Path file = Files.writeString(server.folder.resolve("delete.sql"), script);
            time("script", () -> Result.of(server.psql("postgres", file)).expect(0));
        }
    }

    /** The server's time is that of the connections which outlast the step. */
    private void time(String step, Callable<?> work) throws Exception {
        long server = serverNanos();
        long client = cpuNanos(ProcessHandle.current().pid());
        long start = System.nanoTime();
        work.call();
        System.out.printf(
                "%-12s wall %6.2f s, client CPU %6.2f s, server CPU %6.2f s, load %5.1f%n",
                step,
                (System.nanoTime() - start) / 1e9,
                (cpuNanos(ProcessHandle.current().pid()) - client) / 1e9,
                (serverNanos() - server) / 1e9,
                ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    }

    private long serverNanos() throws Exception {
        return admin.values("SELECT pid FROM pg_stat_activity WHERE backend_type = 'client backend'").stream()
                .mapToLong(pid -> cpuNanos(Long.parseLong(pid)))
                .sum();
    }

    private static long cpuNanos(long pid) {
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .map(Duration::toNanos)
                .orElse(0L);
    }
}
