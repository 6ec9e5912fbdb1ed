package shardproof.cluster.http;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import jdk.net.ExtendedSocketOptions;

/**
 * Tells whether a caller still waits for its answer. The JDK's server does not look at a connection between a request and
 * its reply, so this reads the channel itself.
 */
final class CallerConnection implements AutoCloseable {
    /** A machine that dies or is cut off sends no end of stream. The kernel's probes find that out within 20 s. */
    private static final int PROBE_GAP_SECONDS = 2;

    private static final int PROBES = 9;

    private final HttpExchange exchange;
    private final SocketChannel channel;
    private final ByteBuffer unasked = ByteBuffer.allocate(1024);
    private boolean readAhead;
    private boolean ended;

    /** The request's body must have been read, and no reply may be begun before {@link #close}. */
    CallerConnection(HttpExchange exchange, SocketChannel channel) throws IOException {
        this.exchange = exchange;
        this.channel = channel.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, PROBE_GAP_SECONDS)
                .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, PROBE_GAP_SECONDS)
                .setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, PROBES)
                .setOption(StandardSocketOptions.SO_KEEPALIVE, true);
        channel.configureBlocking(false);
    }

    /** Never blocks. It is also true once the exchange has had its answer, as after a refusal for lack of time. */
    synchronized boolean hasEnded() {
        try {
            // TLS says farewell before the stream ends, in far fewer bytes than one read takes.
            for (int read = 0; read < 2 && !ended; read++) {
                int bytes = channel.read(unasked.clear());
                readAhead |= bytes > 0;
                ended = bytes < 0;
            }
        } catch (IOException reset) {
            ended = true;
        }
        return ended;
    }

    @Override
    public synchronized void close() throws IOException {
        if (readAhead || ended) {
            // TLS has missed those bytes, so it could read no further request.
            exchange.getResponseHeaders().set("Connection", "close");
        }
        ended = true;
        channel.setOption(StandardSocketOptions.SO_KEEPALIVE, false).configureBlocking(true);
    }
}
