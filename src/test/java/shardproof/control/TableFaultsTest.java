package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import shardproof.api.UnavailableException;
import shardproof.common.Json;
import shardproof.input.Inputs;
import shardproof.input.delta.EditableDelta;
import shardproof.input.iceberg.EditableIceberg;
import shardproof.input.table.EditableTable;
import shardproof.task.Task;

/** A table that changes in the middle of a run, and a catalog that is down. */
class TableFaultsTest extends OnNodes {
    static Stream<Arguments> moments() {
        return Stream.of("iceberg", "delta")
                .flatMap(format -> Stream.of("plan-table", "scan", "seal")
                        .flatMap(task -> Stream.of(false, true).map(live -> Arguments.of(format, task, live))));
    }

    @ParameterizedTest
    @MethodSource("moments")
    void aCompactionCostsOnlyTime(String format, String task, boolean live) throws IOException {
        EditableTable table = table(format, "live: " + live);
        AtomicBoolean changed = before(task, table::compact);

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED);

        assertThat(changed).isTrue();
        assertThat(site.release(0, null).refusal()).isNull();
    }

    @ParameterizedTest
    @MethodSource("moments")
    void aRollbackIsSeenAlthoughItsFilesStay(String format, String task, boolean live) throws IOException {
        EditableTable table = table(format, "live: " + live);
        var _ = before(task, table::rollBack);

        assertThat(verdicts(site.verify())).containsExactly(MISMATCH);

        table.append(List.of(3L));
        assertThat(verdicts(site.verify())).containsExactly(VERIFIED);
    }

    @Test
    @Tag("slow")
    void aCatalogThatIsDownDelaysARunStopsTheGateAndVoidsNothing() throws IOException {
        AtomicInteger failures = new AtomicInteger(2);
        String metadata = site.path("table/metadata/v3.metadata.json").toString();
        HttpServer catalog = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        catalog.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(failures.getAndDecrement() > 0 ? 503 : 200, 0);
                exchange.getResponseBody().write(Json.bytes(Map.of("metadata-location", metadata)));
            }
        });
        catalog.start();
        try {
            var _ = table(
                    "iceberg",
                    "catalog: 'http://127.0.0.1:" + catalog.getAddress().getPort() + "/v1/namespaces/n/tables/t'");
            assertThat(verdicts(site.verify())).containsExactly(VERIFIED);
            String certificate = site.certificate(0);

            failures.set(Integer.MAX_VALUE);
            assertThatThrownBy(() -> site.release(0, certificate)).isInstanceOf(UnavailableException.class);

            failures.set(0);
            assertThat(site.status().shards().getFirst().released()).isNull();
            assertThat(verdicts(site.verify())).containsExactly(VERIFIED);
            assertThat(site.release(0, certificate).refusal()).isNull();
        } finally {
            catalog.stop(0);
        }
    }

    /** Returns whether the change has been made. */
    private AtomicBoolean before(String kind, WatchedStore.Step change) {
        AtomicBoolean changed = new AtomicBoolean();
        beforeTask = (_, task) -> {
            if (Task.nameOf(task.getClass()).equals(kind) && !changed.getAndSet(true)) {
                assertThatCode(change::run).doesNotThrowAnyException();
            }
        };
        return changed;
    }

    private EditableTable table(String format, String setting) throws IOException {
        EditableTable table = format.equals("iceberg")
                ? new EditableIceberg(site.path("table"))
                : new EditableDelta(site.path("table"));
        table.append(List.of(1L, 2L));
        table.append(List.of(3L));
        Inputs.writeParquet(site.path("export/part.parquet"), EditableTable.query(List.of(3L, 2L, 1L)), "");
        site.write("job.yaml", """
                name: notes
                columns: {id: int, body: string}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: export/}
                archive: {path: table/, format: %s, %s}
                """.formatted(format, setting));
        joinMany("worker", 2, sound);
        return table;
    }
}
