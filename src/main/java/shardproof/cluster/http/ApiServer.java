package shardproof.cluster.http;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import shardproof.cluster.access.Authenticator;
import shardproof.cluster.access.Credential;
import shardproof.common.BadInputException;

/** A control node's HTTPS port: Jetty, with a virtual thread for each exchange. */
public final class ApiServer implements Closeable {
    /** After a fail-over every worker connects at once. */
    private static final int BACKLOG = 4096;

    private static final int MAX_CONNECTIONS = 16_384;
    private static final int MIN_THREADS = 8;
    private static final int MAX_THREADS = 200;
    private static final int MAX_HEADER_BYTES = 16_384;

    /** Longer than {@link ControlTransport} keeps a connection, so that no request meets one that is being closed. */
    private static final Duration IDLE = Duration.ofSeconds(30);

    /** A paused machine keeps its connections open, and its exchanges would hold permits that others need. */
    private static final Duration STALL = Duration.ofSeconds(8);

    private final ExecutorService exchanges = Executors.newVirtualThreadPerTaskExecutor();
    private final Server server;
    private final ServerConnector connector;

    private ApiServer(InetSocketAddress address, Credential control, ApiHandler handler) {
        // Jetty's own queue would start JMX, only to learn the size of a reference.
        var threads = new QueuedThreadPool(MAX_THREADS, MIN_THREADS, new LinkedBlockingQueue<>());
        threads.setName("https-server");
        threads.setVirtualThreadsExecutor(exchanges);
        threads.setReservedThreads(0);
        server = new Server(threads);
        connector = new ServerConnector(server, 1, -1, tls(control), http());
        connector.setHost(address.getAddress().getHostAddress());
        connector.setPort(address.getPort());
        connector.setAcceptQueueSize(BACKLOG);
        connector.setIdleTimeout(IDLE.toMillis());
        server.addConnector(connector);
        server.addBean(new NetworkConnectionLimit(MAX_CONNECTIONS, server));
        server.setErrorHandler(ApiServer::rejected);
        server.setHandler(new Handler.Abstract() {
            @Override
            public boolean handle(Request request, Response response, Callback done) {
                var exchange = new ServerExchange(request, response);
                try {
                    handler.handle(exchange);
                    done.succeeded();
                } catch (IOException e) {
                    // A client tries again after a broken connection, but not after the status 500.
                    done.failed(new Request.Handler.AbortException(e));
                }
                return true;
            }
        });
    }

    /** Answers a request that Jetty itself has rejected. */
    private static boolean rejected(Request request, Response response, Callback done) {
        // The message of a failure could quote the ledger's state.
        Object cause = HttpStatus.isClientError(response.getStatus())
                ? request.getAttribute(ErrorHandler.ERROR_MESSAGE)
                : null;
        Content problem =
                Content.json(new Problem(Objects.toString(cause, HttpStatus.getMessage(response.getStatus())), null));
        response.getHeaders().put("Content-Type", problem.mediaType());
        response.write(true, ByteBuffer.wrap(problem.bytes()), done);
        return true;
    }

    /** Large bodies pass through {@code spoolFolder}. */
    public static ApiServer start(
            InetSocketAddress address,
            Credential control,
            Authenticator authenticator,
            Backend backend,
            Path spoolFolder)
            throws IOException {
        var started = new ApiServer(address, control, new ApiHandler(backend, authenticator, control, spoolFolder));
        try {
            started.connector.open();
        } catch (IOException e) {
            if (e.getCause() instanceof BindException cause) {
                throw cannotListen(address, cause);
            }
            throw e;
        }
        LifeCycle.start(started.server);
        return started;
    }

    /** Refuses an address that {@link #start} would refuse, at once. */
    public static void requireFree(InetSocketAddress address) throws IOException {
        try (var socket = new ServerSocket()) {
            socket.bind(address);
        } catch (BindException e) {
            throw cannotListen(address, e);
        }
    }

    private static BadInputException cannotListen(InetSocketAddress address, BindException cause) {
        return new BadInputException(
                "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": " + cause.getMessage());
    }

    public int port() {
        return connector.getLocalPort();
    }

    @Override
    public void close() {
        LifeCycle.stop(server);
        exchanges.shutdownNow();
    }

    private static SslConnectionFactory tls(Credential control) {
        var context = new SslContextFactory.Server();
        context.setSslContext(control.serverTls());
        context.setIncludeProtocols("TLSv1.3");
        var tls = new SslConnectionFactory(context, "http/1.1");
        // That would refuse a Host header which the certificate does not name, as a load balancer's may be.
        tls.setEnsureSecureRequestCustomizer(false);
        return tls;
    }

    private static HttpConnectionFactory http() {
        var http = new HttpConfiguration();
        http.setIdleTimeout(STALL.toMillis());
        http.setRequestHeaderSize(MAX_HEADER_BYTES);
        http.setSendServerVersion(false);
        // Each of thousands of connections would have one, and it would match tokens without regard to case.
        http.setHeaderCacheSize(0);
        return new HttpConnectionFactory(http);
    }
}
