package shardproof.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.cluster.http.ControlTransport;
import shardproof.cluster.http.Exchange;

/** Exchanges with a healthy leader that stall, and the other callers meanwhile. */
@Tag("slow")
@Timeout(280)
class StalledExchangesTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final int READS = 8;
    private static final int UPLOAD_BYTES = 128 << 20;

    /** More than the kernel buffers on the way, so that a write of it ends only once the node reads the body. */
    private static final int SENT_BYTES = 48 << 20;

    @Test
    @Execution(CONCURRENT)
    void aWorkerReportsBesideStalledUploads(@TempDir Path folder) throws Exception {
        try (var controls = new FakeControls(folder);
                Closer sockets = Closer.create()) {
            controls.answer = _ -> new Reply.Done();
            String report = "{\"worker\":\"w\",\"reports\":[]" + " ".repeat(100_000) + "}";
            Callable<Integer> finish = () -> controls.send(0, "/v1/finish", controls.token(Role.WORKER), report)
                    .statusCode();
            checkState(finish.call() == 200);

            for (int upload = 0; upload < 2; upload++) {
                begin(controls, sockets, "/v1/import-node", UPLOAD_BYTES, " ".repeat(SENT_BYTES));
            }

            assertThat(inBackground(finish)).succeedsWithin(PATIENCE).isEqualTo(200);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aReadIsAnsweredBesideAbandonedReadsOfManifests(@TempDir Path folder) throws Exception {
        var hanging = new CompletableFuture<Reply.Content>();
        try (var controls = new FakeControls(folder)) {
            var begun = new Semaphore(0);
            controls.answer = request -> {
                begun.release();
                return request instanceof Request.ManifestNode ? hanging : FakeControls.DEPLOYMENT;
            };
            try (Closer sockets = Closer.create()) {
                String body = "{\"sha256\":\"" + "0".repeat(64) + "\"}";
                for (int read = 0; read < READS; read++) {
                    begin(controls, sockets, "/v1/manifest-node", body.length(), body);
                }
                begun.acquire(READS);
            }

            var reply = controls.send(0, "/v1/overview", controls.token(Role.OPERATOR), "{}");

            checkState(reply.statusCode() == 200 || reply.body().contains("too many reads"), reply.body());
            assertThat(reply.statusCode()).isEqualTo(200);
        } finally {
            hanging.cancel(false);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aRequestIsRepeatedOnceItsConnectionIsSilent(@TempDir Path folder) throws Exception {
        try (var controls = new FakeControls(folder)) {
            controls.cables.getFirst().silenceEachConnectionAfter(1 << 20);
            var tooLarge = new Reply.Deployment("x".repeat(2 << 20), "key", List.of(), List.of());
            var asked = new AtomicBoolean();
            controls.answer = _ -> asked.getAndSet(true) ? FakeControls.DEPLOYMENT : tooLarge;
            ClusterClient client = controls.client(Role.OPERATOR);

            var reply = inBackground(() -> client.call(new Request.Overview()));

            try {
                assertThat(reply).succeedsWithin(PATIENCE).isEqualTo(FakeControls.DEPLOYMENT);
            } finally {
                reply.cancel(true);
            }
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anUploadThatStallsMakesRoomForItsRepeat(@TempDir Path folder) throws Exception {
        try (var controls = new FakeControls(folder);
                Closer sockets = Closer.create()) {
            controls.answer = _ -> new Reply.Done();
            begin(controls, sockets, "/v1/import-node", 2 * UPLOAD_BYTES, " ".repeat(SENT_BYTES));

            var reply =
                    inBackground(() -> controls.client(Role.OPERATOR).call(new Request.ImportNode(new byte[1 << 20])));

            assertThat(reply).succeedsWithin(PATIENCE).isEqualTo(new Reply.Done());
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anUploadThatTricklesKeepsNoOtherOut(@TempDir Path folder) throws Exception {
        try (var controls = new FakeControls(folder);
                Closer sockets = Closer.create()) {
            assumeTrue(folder.toFile().getUsableSpace() > 2L << 30, "uploads wait on the disk only if it has room");
            controls.answer = _ -> new Reply.Done();
            Socket slow = begin(controls, sockets, "/v1/import-node", 2 * UPLOAD_BYTES, " ".repeat(SENT_BYTES));
            var other = new Request.ImportNode(new byte[8 << 20]);

            var reply = inBackground(() -> controls.client(Role.OPERATOR).call(other));
            while (!reply.isDone()) {
                slow.getOutputStream().write(' ');
                Thread.sleep(100);
            }

            assertThat(reply.get()).isEqualTo(new Reply.Done());
            assertThat(((Request.ImportNode) controls.calls.getFirst().request()).bytes())
                    .hasSameSizeAs(other.bytes());
            // A body's file has a name only for the moment between its creation and its opening. The slow upload
            // goes on meanwhile, since its end would remove a named file too.
            var waited = Stopwatch.createStarted();
            while (MoreFiles.listFiles(folder).stream()
                    .anyMatch(file -> file.getFileName().toString().startsWith("upload"))) {
                assertThat(waited.elapsed()).isLessThan(PATIENCE);
                slow.getOutputStream().write(' ');
                Thread.sleep(10);
            }
        }
    }

    /** Node 0 leads, and node 1 passes the request on. */
    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(ints = {0, 1})
    @SuppressWarnings("FutureReturnValueIgnored") // The fake answers with the future.
    void theLeaderLearnsThatACallerHasHungUp(int node, @TempDir Path folder) throws Exception {
        try (var controls = new FakeControls(folder)) {
            var begun = new Semaphore(0);
            controls.answer = _ -> {
                begun.release();
                return new CompletableFuture<>();
            };
            try (Closer sockets = Closer.create()) {
                String body = "{\"claims\":[]}";
                begin(controls, node, sockets, "/v1/check", body.length(), body);
                begun.acquire();
                assertThat(controls.lastCaller.left().getAsBoolean()).isFalse();
            }

            while (!controls.lastCaller.left().getAsBoolean()) {
                Thread.sleep(10);
            }
        }
    }

    @Test
    @Execution(CONCURRENT)
    @SuppressWarnings("FutureReturnValueIgnored") // The fake answers with the future.
    void aNodeHoldsASlowRequestUntilItHasAnswered(@TempDir Path folder) throws Exception {
        try (var controls = new FakeControls(folder)) {
            var begun = new Semaphore(0);
            var slow = new CompletableFuture<Reply.Deployment>();
            controls.answer = _ -> {
                begun.release();
                return slow;
            };
            var transport = new ControlTransport(controls.credential(Role.OPERATOR));
            URI server = URI.create(controls.url(0));
            var exchange = new Exchange();
            var reply = inBackground(
                    () -> transport.post(server, "/v1/overview", "{}".getBytes(UTF_8), true, null, exchange));
            begun.acquire();

            assertThat(transport.hasDropped(server, exchange)).isFalse();
            assertThat(transport.hasDropped(server, new Exchange())).isTrue();
            // A load balancer may deal the question to another node. That waits only briefly for its peers.
            while (transport.hasDropped(URI.create(controls.url(1)), exchange)) {
                assertThat(reply).isNotDone();
            }

            slow.complete(FakeControls.DEPLOYMENT);
            assertThat(reply.get().status()).isEqualTo(200);
        }
    }

    /** Sends an operator's request as far as {@code sent} goes, and reads no reply. */
    private static Socket begin(FakeControls controls, Closer sockets, String path, int lengthBytes, String sent)
            throws IOException {
        return begin(controls, 0, sockets, path, lengthBytes, sent);
    }

    private static Socket begin(
            FakeControls controls, int node, Closer sockets, String path, int lengthBytes, String sent)
            throws IOException {
        URI url = URI.create(controls.url(node));
        Socket plain = sockets.register(new Socket(url.getHost(), url.getPort()));
        Socket socket = controls.credential(Role.OPERATOR)
                .clientTls()
                .getSocketFactory()
                .createSocket(plain, url.getHost(), url.getPort(), false);
        String head = "POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(path, controls.token(Role.OPERATOR), lengthBytes);
        socket.getOutputStream().write((head + sent).getBytes(UTF_8));
        return socket;
    }

    private static <T> Future<T> inBackground(Callable<T> call) {
        var task = new FutureTask<>(call);
        Thread.ofPlatform().daemon().start(task);
        return task;
    }
}
