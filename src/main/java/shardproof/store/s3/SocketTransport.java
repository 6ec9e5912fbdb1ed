package shardproof.store.s3;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Blocking sockets, on which the caller's own thread sends, reads and decrypts. */
final class SocketTransport implements HttpTransport {
    private static final Duration IDLE_LIMIT = Duration.ofSeconds(15);

    private final ListMultimap<Route, Idle> idle = ArrayListMultimap.create();

    private record Route(InetSocketAddress address, String host, boolean secure) {}

    private record Idle(SocketConnection connection, long sinceNanos) {}

    SocketTransport(Duration connectLimit) {}

    @Override
    public Response send(Call call, @Nullable Sink sink) throws IOException {
        URI origin = call.origin();
        boolean secure = origin.getScheme().equals("https");
        int port = origin.getPort() >= 0 ? origin.getPort() : secure ? 443 : 80;
        Route route = new Route(new InetSocketAddress(call.address(), port), origin.getHost(), secure);
        SocketConnection pooled = takeIdle(route);
        SocketConnection connection = pooled != null ? pooled : new SocketConnection(route.address, route.host);
        Response response = connection.exchange(call, sink);
        synchronized (this) {
            idle.put(route, new Idle(connection, System.nanoTime()));
        }
        return response;
    }

    @Override
    public void close() {}

    private synchronized @Nullable SocketConnection takeIdle(Route route) throws IOException {
        List<Idle> pool = idle.get(route);
        while (!pool.isEmpty() && System.nanoTime() - pool.getFirst().sinceNanos > IDLE_LIMIT.toNanos()) {
            pool.removeFirst().connection.close();
        }
        return pool.isEmpty() ? null : pool.removeLast().connection;
    }
}
