package shardproof.store.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.store.s3.HttpTransport.Response;

/** Each test plays the server by hand, byte for byte. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NettyTransportTest {
    private static final Duration LONG = Duration.ofMinutes(5);
    private static final String HELLO = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello";

    private final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    private final HttpTransport transport = new NettyTransport(LONG);
    private final ExecutorService caller = Executors.newSingleThreadExecutor();

    NettyTransportTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        caller.shutdownNow();
        transport.close();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                HELLO,
                "HTTP/1.1 100 Continue\r\n\r\n" + HELLO,
                "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhe\r\n3\r\nllo\r\n0\r\n\r\n",
                "HTTP/1.0 200 OK\r\n\r\nhello"
            })
    void everyFramingGivesTheBody(String answer) throws Exception {
        Future<Response> response = send(null, null);
        answer(server.accept(), answer).close();

        assertThat(response.get().body()).asString(ISO_8859_1).isEqualTo("hello");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "HTTP/1.1 200 OK\r\nContent-Le",
                "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\nhello",
                "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhe\r\n",
                "SSH-2.0-OpenSSH\r\n"
            })
    void anAnswerThatIsCutShortOrNoHttpIsNoAnswer(String answer) throws Exception {
        Future<Response> response = send(null, null);
        answer(server.accept(), answer).close();

        assertThatThrownBy(response::get).hasCauseInstanceOf(RetryableException.class);
    }

    @Test
    void aConnectionIsUsedAgainUntilTheServerSaysOtherwise() throws Exception {
        Future<Response> first = send(null, null);
        try (Socket connection = answer(server.accept(), HELLO)) {
            assertThat(first.get().status()).isEqualTo(200);
            Future<Response> second = send(null, null);
            answer(connection, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n");

            assertThat(second.get().status()).isEqualTo(204);
            assertThat(connection.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void anUploadThatIsRefusedEarlyGivesTheRefusalAndEndsItsConnection() throws Exception {
        byte[] upload = new byte[64 << 20];
        Future<Response> response = send(MemorySegment.ofArray(upload), null);
        try (Socket connection = answer(server.accept(), "HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")) {
            assertThat(response.get().status()).isEqualTo(403);
            assertThat(connection.getInputStream().readAllBytes().length).isLessThan(upload.length);
        }
    }

    @Test
    void anInterruptEndsTheExchangeAndItsConnection() throws Exception {
        Future<Response> response = send(null, null);
        try (Socket connection = answer(server.accept(), "")) {
            caller.shutdownNow();

            assertThatThrownBy(response::get).hasCauseInstanceOf(InterruptedIOException.class);
            assertThat(connection.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void aLackOfMemoryIsNotTakenForTheStoresFault() throws Exception {
        Future<Response> response = send(null, new HttpTransport.Sink() {
            @Override
            public void begin(Response head) {
                throw new OutOfMemoryError("only a test");
            }

            @Override
            public void accept(MemorySegment piece) {}
        });
        answer(server.accept(), HELLO).close();

        assertThatThrownBy(response::get).hasCauseInstanceOf(OutOfMemoryError.class);
    }

    private Future<Response> send(@Nullable MemorySegment body, HttpTransport.@Nullable Sink sink) {
        var call = new HttpTransport.Call(
                server.getInetAddress(),
                URI.create("http://s3.test:" + server.getLocalPort()),
                body == null ? "GET" : "PUT",
                "/key",
                body == null ? Map.of() : Map.of("content-length", "" + body.byteSize()),
                body,
                new HttpTransport.Deadlines(LONG, LONG, LONG));
        return caller.submit(() -> transport.send(call, sink));
    }

    /** Reads a request's head, and sends the text. */
    private static Socket answer(Socket connection, String text) throws IOException {
        for (int last = 0; last != 0x0d0a0d0a; ) {
            int next = connection.getInputStream().read();
            assertThat(next).isNotNegative();
            last = last << 8 | next;
        }
        connection.getOutputStream().write(text.getBytes(ISO_8859_1));
        return connection;
    }
}
