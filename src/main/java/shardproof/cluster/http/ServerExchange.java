package shardproof.cluster.http;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.NetworkChannel;
import java.time.Duration;
import jdk.net.ExtendedSocketOptions;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.io.Content.Sink;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.jspecify.annotations.Nullable;

/** One request to this node and its reply. Reading and sending block, and fail if the caller stalls. */
final class ServerExchange {
    /** For the whole request to arrive. The time to answer it has no limit. */
    private static final Duration ARRIVAL = Duration.ofMinutes(5);

    /** A machine that dies or is cut off sends no end of stream. The kernel's probes find that out within 20 s. */
    private static final int PROBE_GAP_SECONDS = 2;

    private static final int PROBES = 9;

    private final Request request;
    private final Response response;
    private final EndPoint connection;
    private boolean answered;

    ServerExchange(Request request, Response response) {
        this.request = request;
        this.response = response;
        connection = request.getConnectionMetaData().getConnection().getEndPoint();
        // Jetty asks this only while nothing is being read or sent.
        request.addIdleTimeoutListener(_ -> false);
    }

    String method() {
        return request.getMethod();
    }

    /** As it was sent, without decoding. */
    String path() {
        return request.getHttpURI().getPath();
    }

    @Nullable
    String header(String name) {
        return request.getHeaders().get(name);
    }

    /** Negative if the request does not state it. */
    long lengthBytes() {
        return request.getHeaders().getLongField("Content-Length");
    }

    InputStream body() {
        // The buffer also keeps reads of single bytes from reaching the stream below it.
        return new BufferedInputStream(new FilterInputStream(Request.asInputStream(request)) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                if (System.nanoTime() - request.getBeginNanoTime() > ARRIVAL.toNanos()) {
                    throw new IOException("the request takes too long to arrive");
                }
                return in.read(into, offset, length);
            }
        });
    }

    HttpFields.Mutable replyHeaders() {
        return response.getHeaders();
    }

    /** Lets {@link #hasEnded} notice a caller's dead machine too. */
    void probeCaller() throws IOException {
        ((NetworkChannel) ((EndPoint.Wrapper) connection).unwrap().getTransport())
                .setOption(ExtendedSocketOptions.TCP_KEEPIDLE, PROBE_GAP_SECONDS)
                .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, PROBE_GAP_SECONDS)
                .setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, PROBES)
                .setOption(StandardSocketOptions.SO_KEEPALIVE, true);
    }

    /**
     * Whether the caller has hung up, or has had its answer. The body must have been read. It never blocks, and looks at the
     * connection itself, since Jetty does not between a request and its reply.
     */
    synchronized boolean hasEnded() {
        try {
            // With no room to fill, a further request stays in the connection.
            return answered || connection.fill(BufferUtil.EMPTY_BUFFER) < 0;
        } catch (IOException reset) {
            return true;
        }
    }

    void send(int status, byte[] body) throws IOException {
        synchronized (this) {
            answered = true;
        }
        response.setStatus(status);
        Sink.write(response, true, ByteBuffer.wrap(body));
    }
}
