package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.Code;
import shardproof.job.DatabaseUrl;

/** The pooler has no connection to spare, so the question whether a statement is still running never gets an answer. */
class FullPoolTest extends OnDatabase {
    @Override
    DatabaseServer.Product product() {
        return DatabaseServer.Product.POSTGRES;
    }

    @Test
    void aLongStatementEnds() throws Exception {
        try (Relay pool = poolThatLoses((_, _) -> false)) {
            var connection = new ServerConnection(DatabaseUrl.parse(urlOf(pool)), Map.of(), IMPATIENT);

            List<String> answer =
                    connection.transaction(Duration.ofMinutes(5), sql -> sql.values("SELECT 1 FROM pg_sleep(12)"));
            connection.close();
            assertThat(answer).containsExactly("1");
        }
    }

    @Test
    void aServerThatHangsIsStillGivenUp() throws Exception {
        var hangs = new AtomicBoolean();
        try (Relay pool = poolThatLoses((_, _) -> hangs.get())) {
            var connection = new ServerConnection(DatabaseUrl.parse(urlOf(pool)), Map.of(), IMPATIENT);

            assertThat(assertRefused(
                            Code.STORE_UNAVAILABLE,
                            () -> connection.transaction(Duration.ofDays(1), sql -> {
                                hangs.set(true);
                                return sql.values("SELECT 1");
                            })))
                    .contains("silent");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT", "UPDATE notes SET body = 'other' WHERE id = 1", "DELETE FROM notes WHERE id > 1"})
    void aRepeatedReadGivesTheRowsOfOneSnapshotOnce(String meanwhile) throws Exception {
        admin.execute("CREATE TABLE notes (id int PRIMARY KEY, body text);"
                + " INSERT INTO notes SELECT n, repeat('x', 1000) FROM generate_series(1, 1000) n");
        var selection = new RowSelection(database.inspect("notes"), null);
        var passed = new AtomicInteger();
        var rows = new AtomicInteger();
        Dialect.RecordSink sink = _ -> {
            if (rows.incrementAndGet() == 1) {
                assertThat(inBackground(
                                () -> admin.connection().createStatement().execute(meanwhile)))
                        .succeedsWithin(Duration.ofMinutes(1));
            }
        };
        try (Relay pool = poolThatLoses((number, bytes) -> number == 0 && passed.addAndGet(bytes.length()) > 500_000);
                Database pooled = open(urlOf(pool), "", IMPATIENT)) {
            if (meanwhile.equals("SELECT")) {
                assertThat(pooled.read(selection, KeySlice.ALL, List.of(), sink))
                        .isEqualTo(database.checksum(selection, KeySlice.ALL));
                assertThat(rows).hasValue(1000);
            } else {
                assertThat(assertRefused(
                                Code.STORE_UNAVAILABLE, () -> pooled.read(selection, KeySlice.ALL, List.of(), sink)))
                        .contains("other rows");
            }
        }
    }

    private Relay poolThatLoses(BiPredicate<Integer, String> lost) throws Exception {
        return new Relay(
                server.port,
                (number, bytes) -> bytes.contains("pg_stat_get_activity") || lost.test(number, bytes) ? "" : bytes);
    }

    private String urlOf(Relay pool) {
        return "postgresql://postgres@127.0.0.1:" + pool.port() + "/" + name + "?sslmode=disable";
    }
}
