package shardproof.store.s3;

import com.google.common.base.Suppliers;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.crt.http.HttpClientConnection;
import software.amazon.awssdk.crt.http.HttpClientConnectionManager;
import software.amazon.awssdk.crt.http.HttpClientConnectionManagerOptions;
import software.amazon.awssdk.crt.io.ClientBootstrap;
import software.amazon.awssdk.crt.io.EventLoopGroup;
import software.amazon.awssdk.crt.io.HostResolver;
import software.amazon.awssdk.crt.io.SocketOptions;
import software.amazon.awssdk.crt.io.TlsConnectionOptions;
import software.amazon.awssdk.crt.io.TlsContext;

/** HTTP and TLS by the AWS Common Runtime, with one pool of connections for each address. */
final class CrtTransport implements HttpTransport {
    /** More than the limiters of several buckets allow, so that no request waits here. */
    private static final int CONNECTIONS_A_POOL = 8192;

    /** S3 closes a connection after 20 idle seconds. */
    private static final Duration IDLE_LIMIT = Duration.ofSeconds(15);

    private static final Duration USUAL_HANDSHAKE = Duration.ofSeconds(2);

    /** The event loops and the trusted certificates serve the whole process. */
    private static final Supplier<ClientBootstrap> BOOTSTRAP = Suppliers.memoize(CrtTransport::newBootstrap);

    private static final Supplier<TlsContext> TLS = Suppliers.memoize(CrtTrust::newContext);

    private final Duration connectLimit;
    private final Map<Route, Pool> pools = new HashMap<>();

    private record Route(InetAddress address, String scheme, String host, int port) {}

    private static final class Pool {
        final HttpClientConnectionManager manager;
        volatile boolean hasConnected;
        int users;
        long usedAtNanos;

        Pool(HttpClientConnectionManager manager) {
            this.manager = manager;
        }
    }

    CrtTransport(Duration connectLimit) {
        this.connectLimit = connectLimit;
    }

    @Override
    public Response send(Call call, @Nullable Sink sink) throws IOException {
        URI origin = call.origin();
        Pool pool;
        try {
            pool = acquire(new Route(call.address(), origin.getScheme(), origin.getHost(), origin.getPort()));
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        try {
            if (!pool.hasConnected && origin.getScheme().equals("https")) {
                connectFirst(pool, call);
            }
            return new CrtExchange(call, sink).run(pool.manager);
        } finally {
            release(pool);
        }
    }

    @Override
    public synchronized void close() {
        closeUnusedFor(Duration.ZERO);
    }

    private static void connectFirst(Pool pool, Call call) throws IOException {
        try {
            pool.manager
                    .acquireConnection()
                    .thenAccept(HttpClientConnection::close)
                    .get(USUAL_HANDSHAKE.toMillis(), TimeUnit.MILLISECONDS);
            pool.hasConnected = true;
        } catch (ExecutionException | TimeoutException e) {
            CrtTrust.requireAccepted(call.address(), call.origin(), USUAL_HANDSHAKE);
        } catch (InterruptedException e) {
            throw Retries.interrupted();
        }
    }

    private synchronized Pool acquire(Route route) {
        Pool pool = pools.get(route);
        if (pool == null) {
            closeUnusedFor(IDLE_LIMIT);
            pool = new Pool(newManager(route));
            pools.put(route, pool);
        }
        pool.users++;
        return pool;
    }

    private synchronized void release(Pool pool) {
        pool.users--;
        pool.usedAtNanos = System.nanoTime();
    }

    private void closeUnusedFor(Duration time) {
        for (Iterator<Pool> each = pools.values().iterator(); each.hasNext(); ) {
            Pool pool = each.next();
            if (pool.users == 0 && System.nanoTime() - pool.usedAtNanos >= time.toNanos()) {
                pool.manager.close();
                each.remove();
            }
        }
    }

    private HttpClientConnectionManager newManager(Route route) {
        try (SocketOptions socket = new SocketOptions();
                TlsConnectionOptions tls = route.scheme.equals("https") ? new TlsConnectionOptions(TLS.get()) : null) {
            socket.connectTimeoutMs = (int) connectLimit.toMillis();
            HttpClientConnectionManagerOptions options = new HttpClientConnectionManagerOptions()
                    .withClientBootstrap(BOOTSTRAP.get())
                    .withSocketOptions(socket)
                    .withUri(URI.create(route.scheme + "://" + InetAddresses.toUriString(route.address)))
                    .withPort(route.port)
                    .withMaxConnections(CONNECTIONS_A_POOL)
                    .withMaxConnectionIdleInMilliseconds(IDLE_LIMIT.toMillis());
            if (tls != null) {
                options.withTlsConnectionOptions(tls.withServerName(route.host).withTimeoutMs(socket.connectTimeoutMs));
            }
            return HttpClientConnectionManager.create(options);
        }
    }

    private static ClientBootstrap newBootstrap() {
        EventLoopGroup loops = new EventLoopGroup(Runtime.getRuntime().availableProcessors());
        return new ClientBootstrap(loops, new HostResolver(loops));
    }
}
