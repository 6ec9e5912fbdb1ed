package shardproof.cluster.http;

import com.google.common.base.Suppliers;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import shardproof.api.Request;
import shardproof.cluster.access.Credential;
import shardproof.cluster.access.Token;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.job.Job;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Single HTTPS exchanges with control nodes, on kept connections. Interrupting a thread ends its exchange. */
public final class ControlTransport {
    /** Short, since the peer's kernel answers however busy its JVM is. Fail-over waits for neither limit. */
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

    /** Long, since giving up on a handshake in a crowd of them only adds another. */
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(15);

    /** For exchanges that may be abandoned. With sockets on virtual threads, the JVM would take 300 ms to exit. */
    public static final Executor THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("https-", 0).factory());

    static {
        // The JDK keeps 5 idle connections to a server, and threads beyond those would pay a handshake a request.
        System.setProperty("http.maxConnections", "256");
        System.setProperty("http.keepAlive.time.server", "20");
    }

    /** Built at its first use, which a worker never makes. */
    private static final Supplier<JsonMapper> COMPACT = Suppliers.memoize(
            () -> Json.MAPPER.rebuild().addModule(Ditto.module()).build());

    private final SSLSocketFactory sockets;
    private final Token token;

    public ControlTransport(Credential credential) {
        this(credential, credential.token());
    }

    /** Trusts whom the credential trusts, but shows another token. */
    public ControlTransport(Credential credential, Token token) {
        this.token = token;
        sockets = new InterruptibleSockets(credential.clientTls().getSocketFactory());
    }

    /** A reply, whatever its status. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    public record Response(int status, long epoch, byte[] body) {
        public <T> T parse(Class<T> type) throws IOException {
            try {
                return Json.parse(body, type);
            } catch (JacksonException e) {
                throw new IOException("unreadable reply with status " + status + ": " + e.getOriginalMessage(), e);
            }
        }
    }

    public Response get(URI server, String path) throws IOException {
        return exchange(server, path, null, Map.of(), new Exchange());
    }

    /** Whether the node says that none is working on the request, or no longer. */
    public boolean hasDropped(URI server, Exchange asked) throws IOException {
        Response response =
                exchange(server, Routes.EXCHANGE, null, Map.of(Routes.EXCHANGE_HEADER, asked.id), new Exchange());
        return response.status() == HttpURLConnection.HTTP_OK
                && !response.parse(Exchange.State.class).held();
    }

    /** Asks a node about itself alone. */
    boolean holdsItself(URI server, String id) throws IOException {
        Map<String, String> headers = Map.of(Routes.EXCHANGE_HEADER, id, Routes.LEADER_ONLY_HEADER, "true");
        Response response = exchange(server, Routes.EXCHANGE, null, headers, new Exchange());
        return response.status() == HttpURLConnection.HTTP_OK
                && response.parse(Exchange.State.class).held();
    }

    /**
     * A request as JSON. A node refuses an oversized body unread and hangs up, which its sender could not tell from a
     * failed node, so it is refused here.
     */
    public byte[] body(Request<?> request) {
        boolean hasJob =
                Arrays.stream(request.getClass().getRecordComponents()).anyMatch(part -> part.getType() == Job.class);
        byte[] json = (hasJob ? COMPACT.get() : Json.MAPPER).writeValueAsBytes(request);
        String excess = RequestReader.excess(json.length, request.getClass(), token.role());
        if (excess != null) {
            throw new BadInputException(excess);
        }
        return json;
    }

    /**
     * Waits for as long as the reply takes. Unless {@code leaderOnly} is set, a follower passes the request on.
     *
     * @param name that of a {@link shardproof.api.Request.Named}
     */
    public Response post(
            URI server, String path, byte[] json, boolean leaderOnly, @Nullable String name, Exchange exchange)
            throws IOException {
        Map<String, String> headers = new HashMap<>();
        headers.put("Content-Type", "application/json");
        headers.put(Routes.EXCHANGE_HEADER, exchange.id);
        if (leaderOnly) {
            headers.put(Routes.LEADER_ONLY_HEADER, "true");
        }
        if (name != null) {
            headers.put(Routes.NAME_HEADER, name);
        }
        return exchange(server, Routes.asOwn(path), json, headers, exchange);
    }

    private Response exchange(
            URI server, String path, byte @Nullable [] json, Map<String, String> headers, Exchange exchange)
            throws IOException {
        var connection = (HttpsURLConnection) server.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
        connection.setSSLSocketFactory(sockets);
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout((int) CONNECT_TIMEOUT.toMillis());
        connection.setRequestProperty("Authorization", "Bearer " + token.secret());
        headers.forEach(connection::setRequestProperty);
        if (json == null) {
            connection.setReadTimeout((int) ANSWER_TIMEOUT.toMillis());
        } else {
            connection.setDoOutput(true);
            try (OutputStream out = connection.getOutputStream()) {
                out.write(json);
            }
        }
        int status = connection.getResponseCode();
        try (InputStream in = status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
            return new Response(
                    status,
                    connection.getHeaderFieldLong(Routes.EPOCH_HEADER, 0),
                    in == null ? new byte[0] : read(in, exchange));
        }
    }

    private static byte[] read(InputStream in, Exchange exchange) throws IOException {
        var body = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                super.write(bytes, offset, length);
                exchange.receivedBytes = size();
            }
        };
        in.transferTo(body);
        return body.toByteArray();
    }
}
