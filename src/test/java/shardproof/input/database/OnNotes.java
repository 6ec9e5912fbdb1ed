package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.certificate.Envelope;
import shardproof.certificate.Receipt;
import shardproof.cli.Result;
import shardproof.control.LocalService;
import shardproof.control.custody.erase.UnlistedAdvice;
import shardproof.input.database.DatabaseServer.Product;
import shardproof.job.JobFile;
import shardproof.oracle.DuckDb;
import shardproof.task.Task;
import tools.jackson.databind.JsonNode;

/** An operator's commands, on a table of 250 rows that are exported and archived. A rate of 100 cuts them into three slices. */
abstract class OnNotes extends OnDatabase {

    static final int PSQL_SCRIPT_FAILED = 3;

    Path jobFile;
    Path script;

    @Override
    Product product() {
        return Product.POSTGRES;
    }

    @BeforeEach
    void createNotes() throws Exception {
        admin.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)");
        addRows("first", "generate_series(0, 498, 2)");
        jobFile = root.resolve("job.yaml");
        script = root.resolve("evidence/shard-0.sql");
    }

    /** How many tasks of a kind have been finished. */
    long finished(Class<?> kind) throws IOException {
        return finished(kind, LocalService.read(root.resolve("state")));
    }

    /** Ends the service as a crash would, once one more task of this kind is finished. The rate holds the last slice back. */
    void interruptAfter(Class<?> kind, Request<?> request) throws Exception {
        try (LocalService service = LocalService.open(root.resolve("state"))) {
            long before = finished(kind, service);
            var _ = inBackground(() -> service.call(request));
            awaitFinished(kind, before + 1, service);
        }
    }

    void awaitFinished(Class<?> kind, long count, Api service) throws InterruptedException {
        awaitThat(() -> finished(kind, service) >= count);
    }

    static void awaitThat(BooleanSupplier condition) throws InterruptedException {
        Instant deadline = Instant.now().plus(Duration.ofMinutes(1));
        while (!condition.getAsBoolean()) {
            assertThat(Instant.now()).isBefore(deadline);
            Thread.sleep(10);
        }
    }

    private long finished(Class<?> kind, Api service) {
        return service.call(new Request.Status("notes", JobFile.load(jobFile).job(), List.of(), false))
                .counters()
                .getOrDefault(Task.counterOf(kind), 0L);
    }

    void deleteOnlyTheFirstSlice() throws Exception {
        admin.execute("INSERT INTO notes VALUES (301, 'in the way')");
        runScript(PSQL_SCRIPT_FAILED);
        admin.execute("DELETE FROM notes WHERE id = 301");
        assertThat(rowsLeft()).isEqualTo(150);
    }

    /** Adds rows to the table, and a file of them to the export and to the archive. */
    void addRows(String file, String ids) throws Exception {
        String query = "SELECT n AS id, 'note ' || n AS body FROM " + ids + " AS ids(n)";
        admin.execute("INSERT INTO notes " + query);
        try (var duck = new DuckDb(1)) {
            for (String folder : List.of("source/shard=0", "archive")) {
                Path parquet = Files.createDirectories(root.resolve(folder)).resolve(file + ".parquet");
                duck.execute("COPY (" + query + ") TO " + DuckDb.quote(parquet));
            }
        }
    }

    /** Makes the table a logical replica, of itself. */
    void subscribe() throws SQLException {
        admin.execute("CREATE PUBLICATION upstream FOR TABLE notes WITH (publish = 'insert')");
        admin.execute(
                ("CREATE SUBSCRIPTION stopped CONNECTION 'host=127.0.0.1 port=%d dbname=%s user=postgres' PUBLICATION upstream"
                                + " WITH (enabled = false, create_slot = false, slot_name = NONE, copy_data = false)")
                        .formatted(server.port, name));
    }

    String address() {
        return url("postgres", "127.0.0.1", "?sslrootcert=" + server.certificate());
    }

    /** Without a path among the settings, the table is the source. */
    void describeSource(String settings) throws IOException {
        Files.writeString(jobFile, """
                name: notes
                columns: {id: int, body: string}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {database: '%s', table: notes, %s}
                archive: {path: archive/}
                """.formatted(address(), settings));
    }

    void certify() {
        run("verify", jobFile).expect(0);
        run("certificate", jobFile, "--shards", 0, "--out", script.getParent()).expect(0);
    }

    JsonNode release(int exitCode, Object... options) {
        Path folder = script.getParent();
        Object[] fixed = {"release", folder, "--job", jobFile, "--shards", 0, "--out", folder, "--json"};
        return run(ObjectArrays.concat(fixed, options, Object.class))
                .expect(exitCode)
                .json()
                .at("/shards/0");
    }

    String refusal(Object... options) {
        return release(1, options).path("code").asString();
    }

    Result run(Object... arguments) {
        return Result.run(ObjectArrays.concat(arguments, "--state=" + root.resolve("state")));
    }

    /** Accepts the shard as it is, and lets it take new rows again. */
    void acceptLoss() {
        String warnings = run("erase", jobFile, "--gone", "--shards=0", "--reason=lost", "--json")
                .expect(0)
                .err();
        UnlistedAdvice.idsIn(warnings)
                .forEach(id ->
                        run("retire", "--id", id, "--reason=they may come back").expect(0));
    }

    Receipt receipt() throws Exception {
        return Receipt.parse(Envelope.open(
                Files.readString(root.resolve("evidence/shard-0.receipt.json")),
                run("public-key").out()));
    }

    void runScript(int exitCode) throws Exception {
        Result.of(server.psql(name, script)).expect(exitCode);
    }

    int rowsLeft() throws SQLException {
        return admin.values("SELECT id FROM notes").size();
    }
}
