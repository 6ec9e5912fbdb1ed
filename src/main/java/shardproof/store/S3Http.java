package shardproof.store;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.Timeout;
import shardproof.store.Retries.Hopeless;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.core.exception.SdkException;

/** Sends single signed requests over pooled connections, each within a time limit. Callers do the retrying. */
final class S3Http implements AutoCloseable {
    private static final int CONNECTIONS = 1024;

    /** Connections left over for probes, which do not wait their turn. */
    private static final int PROBES = 4;

    private static final long SLOWEST_UPLOAD_BYTES_A_SECOND = 1 << 20;
    private static final Map<String, String> PROBE =
            Map.of("list-type", "2", "prefix", "shardproof-probe/", "max-keys", "1");

    private final S3Settings settings;
    private final Patience patience;
    private final S3Signer signer;
    private final CloseableHttpClient client;
    private final Map<String, URI> buckets = new ConcurrentHashMap<>();
    private final Map<String, Availability> availabilities = new ConcurrentHashMap<>();
    private final Throttle throttle = new Throttle(CONNECTIONS - PROBES);
    private final ScheduledThreadPoolExecutor watchdog = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("s3-watchdog").factory());

    /** Until it has once answered, the endpoint may be a slip of the pen, which is not waited for. */
    private volatile boolean known;

    interface Handler<T> {
        T handle(S3Reply reply) throws IOException, Hopeless;
    }

    S3Http(S3Settings settings, Patience patience) {
        this.settings = settings;
        this.patience = patience;
        signer = new S3Signer(settings.region());
        watchdog.setRemoveOnCancelPolicy(true);
        client = HttpClients.custom()
                .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                        .setMaxConnTotal(CONNECTIONS)
                        .setMaxConnPerRoute(CONNECTIONS)
                        .setDefaultConnectionConfig(ConnectionConfig.custom()
                                .setConnectTimeout(Timeout.of(patience.stall()))
                                .setSocketTimeout(Timeout.of(patience.stall()))
                                .build())
                        .build())
                .setUserAgent("shardproof")
                .disableAutomaticRetries()
                .disableRedirectHandling()
                .disableContentCompression()
                .disableCookieManagement()
                .disableAuthCaching()
                .disableConnectionState()
                .build();
    }

    Retries retries(S3Path path) {
        return new Retries(path, patience, known ? availability(path) : null);
    }

    /** Takes the endpoint to be a real store, as when a file is asked for that another process has listed. */
    void trustEndpoint() {
        known = true;
    }

    <T> T exchange(S3Request request, Handler<T> handler) throws IOException, Hopeless {
        long queuedAtNanos = System.nanoTime();
        try (Throttle.Turn turn = throttle.enter(patience.late().plus(uploadTime(request)))) {
            // Each request in a long queue would otherwise wait out a silence of its own.
            Availability availability = availability(request.path());
            var outage = availability.lastingSince(queuedAtNanos);
            if (outage.isPresent()) {
                throw new Hopeless(availability.failure(request.path(), outage.get()));
            }
            return send(request, reply -> {
                turn.answered(reply.status());
                if (!known && reply.status() / 100 == 2) {
                    trustEndpoint();
                }
                return handler.handle(reply);
            });
        }
    }

    private Availability availability(S3Path path) {
        return availabilities.computeIfAbsent(path.bucket(), bucket -> {
            S3Path root = new S3Path(bucket, "");
            S3Request probe = new S3Request("GET", root, PROBE, Map.of(), null);
            return new Availability(
                    () -> send(probe, reply -> {
                        reply.requireSuccess(root);
                        return reply.body().readAllBytes();
                    }),
                    patience);
        });
    }

    private static Duration uploadTime(S3Request request) {
        long bytes = request.body() == null ? 0 : request.body().byteSize();
        return Duration.ofMillis(1000 * bytes / SLOWEST_UPLOAD_BYTES_A_SECOND);
    }

    private <T> T send(S3Request request, Handler<T> handler) throws IOException, Hopeless {
        HttpUriRequestBase message = sign(request);
        if (request.body() != null) {
            message.setEntity(new SegmentEntity(request.body()));
        }
        // A store may take in a whole upload before it sets to work, and giving up then only doubles that work.
        message.setConfig(RequestConfig.custom()
                .setResponseTimeout(Timeout.of(patience.stall().plus(uploadTime(request))))
                .setAuthenticationEnabled(false)
                .setProtocolUpgradeEnabled(false)
                .build());
        long limitMillis = patience.attemptLimit().plus(uploadTime(request)).toMillis();
        // A socket's timeout covers neither a blocked upload nor an answer that trickles.
        Future<?> deadline = watchdog.schedule(message::abort, limitMillis, TimeUnit.MILLISECONDS);
        try (ClassicHttpResponse response = client.executeOpen(null, message, null)) {
            return handle(response, message, handler);
        } catch (IOException | IllegalStateException e) {
            if (deadline.isDone()) {
                throw new SocketTimeoutException();
            }
            if (e instanceof SSLPeerUnverifiedException || e.getCause() instanceof CertificateException) {
                throw new Hopeless(new IOException(
                        request.path() + ": the server's TLS certificate is not accepted: "
                                + Throwables.getRootCause(e).getMessage()
                                + ". Check the endpoint, or add its authority to the JVM's trust store",
                        e));
            }
            throw e;
        } finally {
            deadline.cancel(false);
        }
    }

    boolean exists(S3Path path) throws IOException, Hopeless {
        return exchange(S3Request.of("HEAD", path), reply -> {
            if (reply.status() == 404) {
                return false;
            }
            reply.requireSuccess(path);
            return true;
        });
    }

    @Override
    public void close() {
        watchdog.shutdownNow();
        client.close(CloseMode.IMMEDIATE);
    }

    private static <T> T handle(ClassicHttpResponse response, HttpUriRequestBase message, Handler<T> handler)
            throws IOException, Hopeless {
        HttpEntity entity = response.getEntity();
        InputStream body = entity == null ? InputStream.nullInputStream() : entity.getContent();
        boolean finished = false;
        try {
            T result = handler.handle(new S3Reply(
                    response.getCode(),
                    name -> Optional.ofNullable(response.getFirstHeader(name)).map(Header::getValue),
                    body));
            // Reading past the end hands the connection back for the next request.
            finished = body.read() < 0;
            return result;
        } finally {
            if (!finished) {
                // Closing would first download the rest, however large or slow.
                message.abort();
            }
        }
    }

    private HttpUriRequestBase sign(S3Request request) throws IOException, Hopeless {
        URI bucket;
        AwsCredentials credentials;
        try {
            bucket = buckets.computeIfAbsent(request.path().bucket(), settings::locate);
        } catch (CompletionException | IllegalArgumentException e) {
            throw new Hopeless(new IOException(
                    request.path() + ": " + Throwables.getRootCause(e).getMessage(), e));
        }
        try {
            credentials = settings.credentials().resolveCredentials();
        } catch (SdkException e) {
            throw new IOException("the S3 credentials could not be renewed: " + e.getMessage(), e);
        }
        S3Signer.Signed signed =
                signer.sign(request, bucket.getRawAuthority(), bucket.getRawPath(), credentials, Instant.now());
        HttpUriRequestBase message = new HttpUriRequestBase(request.method(), bucket);
        message.setPath(signed.target());
        signed.headers().forEach(message::addHeader);
        return message;
    }
}
