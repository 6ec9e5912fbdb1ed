package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.Connection;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The server fails in the middle of a slice's rows, after it has sent a whole slice before. */
class DatabaseFaultsTest extends OnNotes {
    private static final String ROW_OF_THE_SECOND_SLICE = "note 300";

    private volatile int servingPort;

    enum Fault {
        CUT,
        RESTART,
        FAIL_OVER
    }

    @ParameterizedTest
    @CsvSource({"CUT,false", "RESTART,false", "FAIL_OVER,false", "FAIL_OVER,true"})
    void aFaultCostsOnlyTimeAndHidesNoOtherRow(Fault fault, boolean successorDiffers) throws Exception {
        try (DatabaseServer other = server.replica();
                Connection connection = other.admin(name);
                ServerSocket address = new ServerSocket(0, 16, InetAddress.getLoopbackAddress())) {
            Sql promoted = new Sql(connection);
            promoted.execute("SELECT pg_promote()");
            if (successorDiffers) {
                promoted.execute("UPDATE notes SET body = 'only here' WHERE id = 2");
            }
            long backend =
                    Long.parseLong(promoted.values("SELECT pg_backend_pid()").getFirst());
            servingPort = fault == Fault.FAIL_OVER ? server.port : other.port;
            Callable<?> strike = () -> {
                servingPort = other.port;
                // PostgreSQL answers the crash of one of its processes with a restart of all.
                return fault == Fault.RESTART
                        && ProcessHandle.of(backend).orElseThrow().destroyForcibly();
            };
            FutureTask<?> once = new FutureTask<>(strike);
            var _ = inBackground(() -> relay(address, once));
            Files.writeString(jobFile, """
                    name: notes
                    columns: {id: int, body: string}
                    key: [id]
                    shards: {count: 1, column: id, rule: modulo}
                    source: {database: 'postgresql://postgres@127.0.0.1:%d/%s?sslmode=disable', table: notes, rowsPerSecond: 100}
                    archive: {path: archive/}
                    """.formatted(address.getLocalPort(), name));

            JsonNode first = run("verify", jobFile, "--json").json().at("/shards/0");

            assertThat(once).isDone();
            if (successorDiffers) {
                assertThat(first.path("verdict").asString()).isNotEqualTo("VERIFIED");
                run("verify", jobFile, "--shards=0", "--release").expect(1);
                assertThat(run("status", jobFile, "--json").json().at("/shards/0/obligations"))
                        .isEmpty();
            } else {
                // A server that is down refuses the run, and one that is back in time does not.
                assertThat(first.path("code").asString("")).isIn("", fault == Fault.RESTART ? "store-unavailable" : "");
                assertThat(first.path("verdict").asString()).isEqualTo(first.has("code") ? "REFUSED" : "VERIFIED");
                run("verify", jobFile, "--shards=0", "--release").expect(0);
            }
        }
    }

    private Void relay(ServerSocket address, FutureTask<?> fault) throws IOException {
        while (true) {
            Socket client = address.accept();
            Socket serving = new Socket(InetAddress.getLoopbackAddress(), servingPort);
            var _ = inBackground(() -> pass(client, serving, fault));
            var _ = inBackground(() -> pass(serving, client, fault));
        }
    }

    /** Returns whether it has cut the stream. */
    private static boolean pass(Socket from, Socket to, FutureTask<?> fault) throws IOException {
        try (from;
                to) {
            byte[] bytes = new byte[1 << 16];
            for (int length; (length = from.getInputStream().read(bytes)) >= 0; ) {
                int row = new String(bytes, 0, length, StandardCharsets.ISO_8859_1).indexOf(ROW_OF_THE_SECOND_SLICE);
                if (row >= 0 && !fault.isDone()) {
                    to.getOutputStream().write(bytes, 0, row);
                    fault.run();
                    return true;
                }
                to.getOutputStream().write(bytes, 0, length);
            }
            return false;
        }
    }
}
