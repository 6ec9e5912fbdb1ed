package shardproof.store.s3;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Carries single HTTP/1.1 exchanges over pooled connections. It neither retries nor follows redirects. */
interface HttpTransport extends AutoCloseable {
    /** A page of 1,000 longest keys, encoded, is under 4 MB. */
    int LARGEST_KEPT_BODY_BYTES = 16 << 20;

    /**
     * One request, ready to be sent.
     *
     * @param origin gives the scheme, the port, and the name that the server's certificate must bear
     * @param target the encoded path and query
     */
    record Call(
            InetAddress address,
            URI origin,
            String method,
            String target,
            Map<String, String> headers,
            @Nullable MemorySegment body,
            Deadlines deadlines) {}

    /**
     * How long an exchange may take.
     *
     * @param answer until the answer begins
     * @param silence between two pieces of the answer
     * @param total for the whole exchange
     */
    record Deadlines(Duration answer, Duration silence, Duration total) {}

    /**
     * An answer of any status.
     *
     * @param headers by lower-case name
     * @param body empty if a sink took it
     * @param waited until the answer began
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Response(int status, Map<String, String> headers, byte[] body, Duration waited) {
        boolean isSuccess() {
            return status / 100 == 2;
        }

        Optional<String> header(String name) {
            return Optional.ofNullable(headers.get(name));
        }
    }

    /** Takes a successful answer as it arrives, perhaps on another thread, but never after its exchange has ended. */
    interface Sink {
        void begin(Response head) throws IOException;

        /** The piece is valid only during the call. */
        void accept(MemorySegment piece) throws IOException;
    }

    /** A request under way. One thread uses it. */
    interface Exchange extends AutoCloseable {
        /** Completes normally, however it ends. */
        CompletableFuture<Void> ended();

        /** Since the last byte was sent or received. */
        Duration silence();

        /** Known once it has ended. */
        Duration longestSilence();

        /** The silence before the answer began. Known once it has ended with one. */
        Duration answerWait();

        /** Waits for the whole answer, and throws as {@link #send} does. */
        Response finish() throws IOException;

        /** Ends it unless it has ended, and returns once nothing touches the caller's memory. */
        @Override
        void close();
    }

    /**
     * Sends the request, and waits for the whole answer.
     *
     * @param sink null to keep the body in the response
     * @throws RetryableException if the connection fails or a deadline passes
     * @throws shardproof.store.WorkerFaultException if this machine does not accept the server's certificate
     */
    default Response send(Call call, @Nullable Sink sink) throws IOException {
        return start(call, sink).finish();
    }

    /** The same without the wait. */
    Exchange start(Call call, @Nullable Sink sink) throws IOException;

    @Override
    void close();
}
