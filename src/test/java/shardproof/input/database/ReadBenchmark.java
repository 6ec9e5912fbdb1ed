package shardproof.input.database;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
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
 * Times one connection to PostgreSQL against a bare binary COPY, and against ClickHouse if {@code scripts/benchmark} has
 * installed that, on rows of about 550 bytes. It takes the number of rows,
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
                if (Files.exists(Path.of(".tools/clickhouse"))) {
                    time("ClickHouse", () -> hashWithClickHouse(server));
                }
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
            String script = GuardScript.write(
                    new TableContent(selection, sums),
                    new ScriptOptions(ScriptOptions.Action.DELETE, List.of()),
                    new ScriptTarget(null, null, null));
            time("plain DELETE", () -> {
                admin.execute("BEGIN; DELETE FROM revisions; ROLLBACK");
                return rows;
            });
            Path file = Files.writeString(server.folder.resolve("delete.sql"), script);
            time("script", () -> Result.of(server.psql("postgres", file)).expect(0));
        }
    }

    private static Result hashWithClickHouse(DatabaseServer server) throws Exception {
        String query =
                "SELECT count(), sum(cityHash64(*)) FROM postgresql('127.0.0.1:%s', 'postgres', 'revisions', 'postgres', '')"
                        .formatted(server.port);
        String program = """
                import ctypes as c, sys
                chdb = c.CDLL(".tools/clickhouse/libchdb.so")
                chdb.chdb_connect.restype, chdb.chdb_query.restype = c.POINTER(c.c_void_p), c.c_void_p
                chdb.chdb_result_error.restype = c.c_char_p
                connection = c.c_void_p(chdb.chdb_connect(1, (c.c_char_p * 1)(b"clickhouse"))[0])
                sys.exit(chdb.chdb_result_error(c.c_void_p(chdb.chdb_query(connection, sys.argv[1].encode(), b"TSV"))))
                """;
        return Result.of(Result.process(Path.of("."), "python3", "-c", program, query))
                .expect(0);
    }

    private void time(String step, Callable<?> work) throws Exception {
        long server = serverNanos();
        long client = cpuNanos(ProcessHandle.current().pid());
        long start = System.nanoTime();
        work.call();
        long wallNanos = System.nanoTime() - start;
        // A connection that is ending counts neither as a session nor as an ended child.
        Thread.sleep(500);
        System.out.printf(
                "%-12s wall %6.2f s, client CPU %6.2f s, server CPU %6.2f s, load %5.1f%n",
                step,
                wallNanos / 1e9,
                (cpuNanos(ProcessHandle.current().pid()) - client) / 1e9,
                (serverNanos() - server) / 1e9,
                ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    }

    private long serverNanos() throws Exception {
        long nanos = 0;
        for (String pid : admin.values(
                "SELECT pid::text FROM pg_stat_activity WHERE backend_type IN ('client backend', 'io worker')"
                        + " UNION SELECT split_part(pg_read_file('postmaster.pid'), chr(10), 1)")) {
            nanos += cpuNanos(Long.parseLong(pid));
        }
        return nanos;
    }

    /** It includes the children that have ended. Linux counts in hundredths of a second. */
    private static long cpuNanos(long pid) throws IOException {
        return Splitter.on(' ')
                .splitToStream(Files.readString(Path.of("/proc/" + pid + "/stat")))
                .skip(13)
                .limit(4)
                .mapToLong(ticks -> Long.parseLong(ticks) * 10_000_000)
                .sum();
    }
}
