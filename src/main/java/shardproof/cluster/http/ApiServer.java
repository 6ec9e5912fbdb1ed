package shardproof.cluster.http;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLParameters;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.cluster.access.Authenticator;
import shardproof.cluster.access.Credential;
import shardproof.common.BadInputException;

/** A control node's HTTPS port: the JDK's server, with a virtual thread for each exchange. */
public final class ApiServer implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);

    /** After a fail-over every worker connects at once. */
    private static final int BACKLOG = 4096;

    private static final int MAX_CONNECTIONS = 16_384;

    static {
        // The JDK's server has no other way to be configured.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("jdk.httpserver.maxConnections", String.valueOf(MAX_CONNECTIONS));
        System.setProperty("sun.net.httpserver.maxIdleConnections", String.valueOf(MAX_CONNECTIONS));
        System.setProperty("sun.net.httpserver.maxReqHeaderSize", "16384");
        // Seconds to send a request. The time to answer it has no limit.
        System.setProperty("sun.net.httpserver.maxReqTime", "300");
    }

    private final HttpsConfigurator tls;
    private final ApiHandler handler;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final DispatcherWatchdog watchdog = new DispatcherWatchdog();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("https-watchdog").daemon().factory());
    private final InetSocketAddress address;
    private HttpsServer server;

    private ApiServer(HttpsServer bound, HttpsConfigurator tls, ApiHandler handler) {
        this.tls = tls;
        this.handler = handler;
        address = bound.getAddress();
        server = bound;
    }

    /** Large bodies pass through {@code spoolFolder}. */
    public static ApiServer start(
            InetSocketAddress address,
            Credential control,
            Authenticator authenticator,
            Backend backend,
            Path spoolFolder)
            throws IOException {
        var tls = new HttpsConfigurator(control.serverTls()) {
            @Override
            public void configure(HttpsParameters connection) {
                SSLParameters parameters = getSSLContext().getDefaultSSLParameters();
                parameters.setProtocols(new String[] {"TLSv1.3"});
                connection.setSSLParameters(parameters);
            }
        };
        var handler = new ApiHandler(backend, authenticator, control, spoolFolder);
        HttpsServer server;
        try {
            server = HttpsServer.create(address, BACKLOG, "/", handler);
        } catch (BindException e) {
            throw new BadInputException(
                    "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": " + e.getMessage());
        }
        var started = new ApiServer(server, tls, handler);
        started.serve();
        var _ = started.timer.scheduleWithFixedDelay(started::watch, 1, 1, TimeUnit.SECONDS);
        return started;
    }

    public int port() {
        return address.getPort();
    }

    @Override
    public synchronized void close() {
        timer.shutdownNow();
        server.stop(0);
        threads.shutdownNow();
    }

    private synchronized void serve() {
        server.setHttpsConfigurator(tls);
        server.setExecutor(exchange -> {
            watchdog.dispatched();
            threads.execute(exchange);
        });
        server.start();
    }

    private void watch() {
        if (watchdog.tick(address)) {
            reopen();
        }
    }

    /** After a failure the port stays closed, which the watchdog notices in turn. */
    private synchronized void reopen() {
        if (timer.isShutdown()) {
            return;
        }
        LOG.warn(
                "The HTTPS port has stopped answering, as it may after a shortage of file descriptors, and is opened anew");
        try {
            server.stop(0);
            server = HttpsServer.create(address, BACKLOG, "/", handler);
            serve();
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot open the HTTPS port: {}", e.toString());
        }
    }
}
