package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.format.parquet.ParquetReader;
import shardproof.input.InputException;
import shardproof.input.database.DatabaseServer.Product;
import shardproof.job.DatabaseUrl;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.ShardRule;
import shardproof.oracle.DuckDb;
import shardproof.reconcile.Digest;
import shardproof.row.Encoder;
import shardproof.row.Values;
import shardproof.rules.DatabaseRule;
import shardproof.scan.RowScanner;
import shardproof.task.DatabaseResult;
import shardproof.worker.database.SliceScan;

/** Gives each test an empty database, in which {@code reader} may read every table, and slices of four rows. */
@Tag("slow")
@Tag("tools")
abstract class OnDatabase {
    static final ReadLimits LIMITS = ReadLimits.DEFAULT;
    static final ReadLimits IMPATIENT = new ReadLimits(
            Duration.ofMinutes(1), LIMITS.statementTimeout(), Duration.ofSeconds(3), Duration.ofSeconds(3));

    int sliceRows = 4;

    private static final AtomicInteger DATABASES = new AtomicInteger();

    final String name = "test" + DATABASES.incrementAndGet();

    @TempDir
    Path root;

    DatabaseServer server;
    Sql admin;
    Database database;

    /** A case of the tests of types: a stored type and value, the job's type, and the value in an export by DuckDB. */
    record TypeCase(String stored, String value, String type, String exported) {
        static List<TypeCase> parse(String table) {
            return table.lines()
                    .map(line -> line.split(" +\\| +"))
                    .map(cells -> new TypeCase(cells[0], cells[1], cells[2], cells[3]))
                    .toList();
        }
    }

    abstract Product product();

    DatabaseServer server() throws Exception {
        return DatabaseServer.shared(product());
    }

    @BeforeEach
    void createDatabase() throws Exception {
        server = server();
        boolean postgres = product() == Product.POSTGRES;
        try (Connection first = server.admin(postgres ? "postgres" : "")) {
            new Sql(first).execute("CREATE DATABASE " + name);
        }
        admin = new Sql(server.admin(name));
        admin.execute(
                postgres
                        ? "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO reader; SET TimeZone = UTC"
                        : "GRANT SELECT ON " + name + ".* TO reader@'127.0.0.1';"
                                + " SET sql_mode = '', time_zone = '+00:00', sql_select_limit = 1000000");
        database = open(
                url("reader", "127.0.0.1", "?sslrootcert=" + server.certificate()), DatabaseServer.PASSWORD, LIMITS);
    }

    @AfterEach
    void disconnect() throws SQLException {
        if (database != null) {
            database.close();
            admin.connection().close();
        }
    }

    String url(String user, String host, String query) {
        return (product() == Product.POSTGRES ? "postgresql://" : "mysql://") + user + "@" + host + ":" + server.port
                + "/" + name + query;
    }

    Database open(String url, String password, ReadLimits limits) throws IOException {
        Path file = Files.writeString(
                Files.createTempFile(root, "passwords", ""), "*:*:*:*:" + password.replace(":", "\\:") + "\n");
        DatabaseUrl parsed = DatabaseUrl.parse(url);
        return new Database(parsed, Map.of(parsed.engine().passwordVariable, file.toString()), limits);
    }

    /** A job of one shard, with the key {@code id} and these further columns. */
    Job job(String columns, String... settings) throws IOException {
        return jobWithSource(columns, "", settings);
    }

    Job jobWithSource(String columns, String source, String... settings) throws IOException {
        return JobFile.load(Files.writeString(
                        root.resolve("job.yaml"), """
                        name: notes
                        columns: {id: int, %s}
                        key: [id]
                        shards: {count: 1, column: id, rule: modulo}
                        source: {path: "source/shard={shard}/", %s}
                        archive: {path: archive/}
                        %s
                        """.formatted(columns, source, String.join("\n", settings))))
                .job();
    }

    static RowScanner scanner(Job job) {
        return new RowScanner(job, ShardRule.of(job, null), new byte[RowScanner.HASH_KEY_BYTES]);
    }

    /** The digest that a verdict would keep, if DuckDB had exported this query's rows. */
    Digest certify(Job job, String query) throws Exception {
        Digest[] sum = {Digest.EMPTY};
        try (RowScanner scanner = scanner(job)) {
            scanner.scan(
                    FileContent.of(export(query)),
                    new FileRole.Data(0, 0, Map.of()),
                    RowReader.RowGroups.ALL,
                    null,
                    batch -> {
                        for (int row = 0; row < batch.size(); row++) {
                            sum[0] = sum[0].plus(new Digest(1, batch.hashes()[2 * row + 1], batch.hashes()[2 * row]));
                        }
                    });
        }
        return sum[0];
    }

    /** The steps of a first release, on one connection. */
    TableContent compare(String table, Job job, Digest certified) throws IOException {
        var rule = new DatabaseRule("", certified, null, List.of(), false, List.of());
        RowSelection selection = RowSelection.of(database.inspect(table), job, 0);
        long counted = database.count(selection);
        require(rule.countRefusal(selection.table(), counted));
        List<SliceSum> sums = new ArrayList<>();
        List<Digest> digests = new ArrayList<>();
        try (RowScanner scanner = scanner(job)) {
            for (KeySlice slice : database.slices(selection, sliceRows)) {
                DatabaseResult.SliceRead read = SliceScan.run(database, selection, slice, 0, job.key(), scanner);
                sums.add(new SliceSum(slice, read.rows(), read.sha256()));
                digests.add(read.digest());
            }
        }
        var content = new TableContent(selection, sums);
        require(rule.refusal(counted, content, digests));
        return content;
    }

    String deleteScript(TableContent content, String... allow) throws InputException {
        return GuardScript.write(
                content, new ScriptOptions(ScriptOptions.Action.DELETE, List.of(allow)), targetOf(content));
    }

    String dropScript(TableContent content, String... allow) throws InputException {
        return GuardScript.write(
                content, new ScriptOptions(ScriptOptions.Action.DROP, List.of(allow)), targetOf(content));
    }

    private ScriptTarget targetOf(TableContent content) throws InputException {
        return product() == Product.POSTGRES
                ? database.scriptTarget(content.selection().table(), false)
                : null;
    }

    private static void require(Refusal refusal) throws InputException {
        if (refusal != null) {
            throw new InputException(refusal.code(), refusal.reason());
        }
    }

    /** Every selected row as text, slice by slice. */
    List<List<String>> read(String table, Job job) throws IOException, FileFault {
        RowSelection selection = RowSelection.of(database.inspect(table), job, 0);
        List<List<String>> rows = new ArrayList<>();
        try (RowReader reader = new ParquetReader(job.columns())) {
            for (KeySlice slice : database.slices(selection, sliceRows)) {
                new SliceRows(database, selection, slice)
                        .read(reader, ReadOptions.of(job, 0), RowReader.RowGroups.ALL, null, batch -> {
                            for (int row = 0; row < batch.size(); row++) {
                                List<String> values = new ArrayList<>();
                                for (int column = 0; column < job.columns().size(); column++) {
                                    var encoder = new Encoder();
                                    batch.column(column).encode(row, encoder);
                                    values.add(Values.text(job.columns().get(column), encoder.toByteArray()));
                                }
                                rows.add(values);
                            }
                        });
            }
        }
        return rows;
    }

    /** Makes the table {@code every_type}, with a row of these values and one of NULLs, and holds it to its export. */
    TableContent assertHashesAsExported(List<TypeCase> cases) throws Exception {
        List<Integer> numbers = IntStream.range(0, cases.size()).boxed().toList();
        admin.execute("CREATE TABLE every_type (id int PRIMARY KEY, "
                + Sql.list(numbers, n -> "c" + n + " " + cases.get(n).stored()) + ")");
        admin.execute("INSERT INTO every_type VALUES (1, " + Sql.list(cases, TypeCase::value) + "), (2, "
                + Sql.list(cases, _ -> "NULL") + ")");
        Job job = job(Sql.list(numbers, n -> "c" + n + ": \"" + cases.get(n).type() + "\""));
        String query = "SELECT 1 AS id, " + Sql.list(numbers, n -> cases.get(n).exported() + " AS c" + n)
                + " UNION ALL SELECT 2, " + Sql.list(cases, _ -> "NULL");

        List<String> stored = read("every_type", job).getFirst();
        List<List<byte[]>> exported = new ArrayList<>();
        try (RowReader reader = new ParquetReader(job.columns())) {
            reader.readRows(export(query), ReadOptions.PLAIN, Map.of(), exported::add);
        }
        assertThat(numbers)
                .allSatisfy(n -> assertThat(stored.get(n + 1))
                        .as("%s", cases.get(n))
                        .isEqualTo(Values.text(
                                job.columns().get(n + 1), exported.getFirst().get(n + 1))));
        return compare("every_type", job, certify(job, query));
    }

    /** Holds the slices of a table to its count, and returns them. */
    TableContent assertSlicesCoverEachRowOnce(String table, int rows) throws IOException {
        var selection = new RowSelection(database.inspect(table), null);
        List<SliceSum> sums = new ArrayList<>();
        for (KeySlice slice : database.slices(selection, sliceRows)) {
            sums.add(database.checksum(selection, slice));
        }
        int whole = sliceRows;
        assertThat(sums)
                .as("%s", selection.table().keyColumns())
                .map(sum -> (int) sum.rows())
                .isEqualTo(IntStream.range(0, Math.ceilDiv(rows, whole))
                        .mapToObj(slice -> Math.min(whole, rows - slice * whole))
                        .toList());
        return new TableContent(selection, sums);
    }

    /** Returns the reason. */
    static String assertRefused(Code code, ThrowingCallable call) {
        InputException refusal = catchThrowableOfType(InputException.class, call);
        assertThat(refusal).as("a refusal with %s", code).isNotNull().hasNoCause();
        assertThat(refusal.refusal().code()).as(refusal.getMessage()).isEqualTo(code);
        assertThat(refusal.getMessage()).doesNotContain("s3cret");
        return refusal.getMessage();
    }

    /** A paused process cannot act on the end of its lease. */
    static ConnectionLease outlastingLease() {
        return new ConnectionLease(System.nanoTime(), Duration.ofHours(1));
    }

    static <T> FutureTask<T> inBackground(Callable<T> work) {
        var task = new FutureTask<>(work);
        Thread.ofPlatform().daemon().start(task);
        return task;
    }

    static void await(Sql sql, String query) throws Exception {
        Instant deadline = Instant.now().plus(Duration.ofMinutes(1));
        while (sql.rows(query).isEmpty()) {
            assertThat(Instant.now()).as(query).isBefore(deadline);
            Thread.sleep(10);
        }
    }

    private MemorySegment export(String query) throws Exception {
        Path file = root.resolve("export.parquet");
        try (var duck = new DuckDb(1)) {
            duck.execute("COPY (" + query + ") TO " + DuckDb.quote(file));
        }
        return MemorySegment.ofArray(Files.readAllBytes(file));
    }
}
