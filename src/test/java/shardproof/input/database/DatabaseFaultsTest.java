package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.control.ControlService;
import shardproof.job.JobFile;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.store.Stores;
import shardproof.task.DatabaseTask;
import shardproof.worker.Worker;
import tools.jackson.databind.JsonNode;

/** The server fails in the middle of a slice's rows, after it has sent a whole slice before. */
class DatabaseFaultsTest extends OnNotes {
    private static final String ROW_OF_THE_SECOND_SLICE = "note 300";

    private final AtomicInteger connectionsToTurnAway = new AtomicInteger();
    private volatile int servingPort;

    /** The connection that the fault has struck, and whether another came before its client had closed it. */
    private volatile Socket struck;

    private volatile boolean overlapped;

    enum Fault {
        CUT,
        RESTART,
        OUTAGE,
        FAIL_OVER
    }

    @ParameterizedTest
    @CsvSource({"CUT,false", "RESTART,false", "OUTAGE,false", "FAIL_OVER,false", "FAIL_OVER,true"})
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
                connectionsToTurnAway.set(fault == Fault.OUTAGE ? 6 : 0);
                // PostgreSQL answers the crash of one of its processes with a restart of all.
                return fault == Fault.RESTART
                        && ProcessHandle.of(backend).orElseThrow().destroyForcibly();
            };
            FutureTask<?> once = new FutureTask<>(strike);
            var _ = inBackground(() -> relay(address, once));
            describeSourceAt(address, 2);

            JsonNode first = run("verify", jobFile, "--json").json().at("/shards/0");

            assertThat(once).isDone();
            if (successorDiffers) {
                assertThat(first.path("verdict").asString()).isNotEqualTo("VERIFIED");
                run("verify", jobFile, "--shards=0", "--release").expect(1);
                assertThat(run("status", jobFile, "--json").json().at("/shards/0/obligations"))
                        .isEmpty();
            } else {
                assertThat(first.path("verdict").asString()).isEqualTo("VERIFIED");
                run("verify", jobFile, "--shards=0", "--release").expect(0);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"note 2, 0", "only here, 1"})
    void aReleaseComparesAllRowsOnTheServerThatItNames(String onSuccessor, int exitCode) throws Exception {
        try (DatabaseServer other = server.replica();
                Connection promoted = other.admin(name);
                ServerSocket address = new ServerSocket(0, 16, InetAddress.getLoopbackAddress())) {
            new Sql(promoted).execute("SELECT pg_promote()");
            new Sql(promoted).execute("UPDATE notes SET body = '" + onSuccessor + "' WHERE id = 2");
            servingPort = server.port;
            var _ = inBackground(() -> relay(address, new FutureTask<>(() -> servingPort = other.port)));
            describeSourceAt(address, 1);
            Files.writeString(
                    jobFile, Files.readString(jobFile).replace("source: {", "source: {path: 'source/shard=0/', "));
            certify();

            release(exitCode);

            assertThat(servingPort).isEqualTo(other.port);
        }
    }

    @Test
    void aWorkerThatIsCutOffFromTheLeaderHangsUpBeforeAnotherConnects() throws Exception {
        var ledger = new Ledger();
        var store = Stores.open(Map.of());
        var cutOff = new CountDownLatch(1);
        var done = new CountDownLatch(1);
        servingPort = server.port;
        try (ServerSocket address = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
                LocalLog log = LocalLog.open(root.resolve("ledger"), ledger);
                ControlService control =
                        ControlService.start(ledger, log, store, root.resolve("work") + "/", Duration.ZERO);
                var _ = Worker.start("first", until(cutOff, control), store, root.resolve("first"), 2)) {
            var _ = inBackground(() -> relay(address, new FutureTask<>(() -> {
                cutOff.countDown();
                return done.await(2, TimeUnit.MINUTES);
            })));
            describeSourceAt(address, 1);
            Api api = until(done, control);
            api.call(new Request.Verify(JobFile.load(jobFile).job(), null, List.of(0), false, false));
            assertThat(cutOff.await(1, TimeUnit.MINUTES)).isTrue();

            try (var _ = Worker.start("second", api, store, root.resolve("second"), 2)) {
                awaitFinished(DatabaseTask.ReadSlice.class, 3, api);
            }

            assertThat(overlapped).isFalse();
        } finally {
            done.countDown();
        }
    }

    private static Api until(CountDownLatch cutOff, ControlService control) {
        return new Api() {
            @Override
            public <R> R call(Request<R> request) {
                if (cutOff.getCount() == 0) {
                    throw new UnavailableException("cut off");
                }
                return control.handle("test", request).join();
            }
        };
    }

    private void describeSourceAt(ServerSocket address, int connections) throws IOException {
        Files.writeString(jobFile, """
                    name: notes
                    columns: {id: int, body: string}
                    key: [id]
                    shards: {count: 1, column: id, rule: modulo}
                    source: {database: 'postgresql://postgres@127.0.0.1:%d/%s?sslmode=disable', table: notes, rowsPerSecond: 100, connections: %d}
                    archive: {path: archive/}
                    """.formatted(address.getLocalPort(), name, connections));
    }

    private Void relay(ServerSocket address, FutureTask<?> fault) throws IOException {
        while (true) {
            Socket client = address.accept();
            if (struck != null && !struck.isClosed()) {
                overlapped = true;
            }
            if (connectionsToTurnAway.getAndDecrement() > 0) {
                client.close();
                continue;
            }
            Socket serving = new Socket(InetAddress.getLoopbackAddress(), servingPort);
            var _ = inBackground(() -> pass(client, serving, fault));
            var _ = inBackground(() -> pass(serving, client, fault));
        }
    }

    /** Returns whether it has cut the stream. */
    private boolean pass(Socket from, Socket to, FutureTask<?> fault) throws IOException {
        try (from;
                to) {
            byte[] bytes = new byte[1 << 16];
            for (int length; (length = from.getInputStream().read(bytes)) >= 0; ) {
                int row = new String(bytes, 0, length, StandardCharsets.ISO_8859_1).indexOf(ROW_OF_THE_SECOND_SLICE);
                if (row >= 0 && struck == null) {
                    to.getOutputStream().write(bytes, 0, row);
                    struck = to;
                    fault.run();
                    return true;
                }
                to.getOutputStream().write(bytes, 0, length);
            }
            return false;
        }
    }
}
