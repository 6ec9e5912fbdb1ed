package shardproof.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpMessage;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.impl.io.DefaultBHttpServerConnection;
import org.apache.hc.core5.http.impl.io.HttpRequestExecutor;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.http.protocol.HttpCoreContext;

/** Stands between a client and an S3 server on loopback: counts, delays, and breaks what a {@link Rule} tells it to. */
public final class FaultyProxy implements AutoCloseable {
    /** Header names are in lower case. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Request(String method, String target, Map<String, String> headers, byte[] body) {
        public boolean isListing() {
            return target.contains("list-type=2");
        }

        public boolean isDownload() {
            return method.equals("GET") && !isListing() && !target.contains("?versioning");
        }
    }

    public enum Delivery {
        WHOLE,
        RESET,
        SILENCE,
        HALF_THEN_CLOSE,
        HALF_THEN_SILENCE,
        TRICKLE
    }

    /** Header names are in lower case. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Answer(int status, Map<String, String> headers, byte[] body, Delivery delivery) {
        public static Answer error(int status, String code) {
            return new Answer(status, Map.of(), new byte[0], Delivery.WHOLE)
                    .withText("<Error><Code>" + code + "</Code></Error>");
        }

        public Answer delivered(Delivery how) {
            return new Answer(status, headers, body, how);
        }

        public String text() {
            return new String(body, ISO_8859_1);
        }

        public Answer withText(String text) {
            return new Answer(status, headers, text.getBytes(ISO_8859_1), delivery);
        }
    }

    public interface Server {
        Answer ask(Request request) throws IOException;
    }

    /** Called by many threads at once. */
    public interface Rule {
        Rule PASS = (request, server) -> server.ask(request);

        Answer answer(Request request, Server server) throws IOException, InterruptedException;
    }

    private final Map<String, String> environment;
    private final int serverPort;
    private final ServerSocket listener = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicLong requests = new AtomicLong();
    private final AtomicLong listings = new AtomicLong();
    private final AtomicLong downloads = new AtomicLong();
    private final AtomicLong downloadedBytes = new AtomicLong();
    private volatile Rule rule = Rule.PASS;
    private volatile Duration delay = Duration.ZERO;

    /** @param serverEnvironment as {@link S3Server#environment()} gives it */
    public FaultyProxy(Map<String, String> serverEnvironment) throws IOException {
        environment = new HashMap<>(serverEnvironment);
        serverPort = URI.create(environment.put("AWS_ENDPOINT_URL", "http://127.0.0.1:" + listener.getLocalPort()))
                .getPort();
        threads.execute(this::accept);
    }

    /** Breaks one request in {@code oneIn}, by each fault that a client should get over at once, in turn. */
    public static Rule passingFaults(int oneIn) {
        AtomicInteger count = new AtomicInteger();
        return (request, server) -> {
            int number = count.incrementAndGet();
            return switch (number % oneIn == 0 ? number / oneIn % 4 : -1) {
                case 0 -> Answer.error(500, "InternalError");
                case 1 -> Answer.error(503, "SlowDown");
                case 2 -> server.ask(request).delivered(Delivery.RESET);
                case 3 -> server.ask(request).delivered(Delivery.HALF_THEN_CLOSE);
                default -> server.ask(request);
            };
        };
    }

    /** The server's variables, with this proxy as the endpoint. */
    public Map<String, String> environment() {
        return Map.copyOf(environment);
    }

    public void apply(Rule next) {
        rule = next;
    }

    /** Holds each request for this long. */
    public void delay(Duration next) {
        delay = next;
    }

    public long requests() {
        return requests.get();
    }

    public long listings() {
        return listings.get();
    }

    public long downloads() {
        return downloads.get();
    }

    /** The body bytes sent for downloads. */
    public long downloadedBytes() {
        return downloadedBytes.get();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
        threads.close();
    }

    private void accept() {
        try {
            while (true) {
                Socket client = listener.accept();
                threads.execute(() -> serve(client));
            }
        } catch (IOException | RejectedExecutionException e) {
            // The proxy was closed.
        }
    }

    private void serve(Socket client) {
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
                DefaultBHttpServerConnection incoming = new DefaultBHttpServerConnection("http", Http1Config.DEFAULT);
                DefaultBHttpClientConnection outgoing = new DefaultBHttpClientConnection(Http1Config.DEFAULT)) {
            client.setTcpNoDelay(true);
            server.setTcpNoDelay(true);
            incoming.bind(client);
            outgoing.bind(server);
            for (ClassicHttpRequest head; (head = incoming.receiveRequestHeader()) != null; ) {
                incoming.receiveRequestEntity(head);
                Request request =
                        new Request(head.getMethod(), head.getPath(), headersOf(head), bytesOf(head.getEntity()));
                requests.incrementAndGet();
                listings.addAndGet(request.isListing() ? 1 : 0);
                downloads.addAndGet(request.isDownload() ? 1 : 0);
                Thread.sleep(delay);
                if (!deliver(request, rule.answer(request, asked -> forward(asked, outgoing)), client)) {
                    return;
                }
            }
        } catch (IOException | HttpException | InterruptedException e) {
            // One side hung up, or the proxy was closed; the other side sees its connection end.
        }
    }

    private static Answer forward(Request request, DefaultBHttpClientConnection server) throws IOException {
        ClassicHttpRequest message = new BasicClassicHttpRequest(request.method(), null, null, request.target());
        request.headers().forEach(message::addHeader);
        if (request.body().length > 0) {
            message.setEntity(new ByteArrayEntity(request.body(), null));
        }
        try {
            ClassicHttpResponse response = new HttpRequestExecutor().execute(message, server, HttpCoreContext.create());
            return new Answer(response.getCode(), headersOf(response), bytesOf(response.getEntity()), Delivery.WHOLE);
        } catch (HttpException e) {
            throw new IOException(e);
        }
    }

    /** Returns whether the connection lives on. */
    private boolean deliver(Request request, Answer answer, Socket client) throws IOException, InterruptedException {
        Delivery delivery = answer.delivery();
        OutputStream out = client.getOutputStream();
        int length = request.method().equals("HEAD") ? 0 : answer.body().length;
        if (delivery == Delivery.RESET) {
            client.setSoLinger(true, 0);
            client.close();
            return false;
        }
        if (delivery != Delivery.SILENCE) {
            int sent = delivery == Delivery.WHOLE ? length : length / 2;
            downloadedBytes.addAndGet(request.isDownload() ? sent : 0);
            out.write(headOf(request, answer));
            out.write(answer.body(), 0, sent);
        }
        for (int index = length / 2; delivery == Delivery.TRICKLE && index < length; index++) {
            Thread.sleep(10);
            out.write(answer.body()[index]);
        }
        if (delivery == Delivery.SILENCE || delivery == Delivery.HALF_THEN_SILENCE) {
            client.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
        return delivery == Delivery.WHOLE;
    }

    private static byte[] headOf(Request request, Answer answer) {
        Map<String, String> headers = new TreeMap<>(answer.headers());
        headers.remove("transfer-encoding");
        if (!request.method().equals("HEAD")) {
            headers.put("content-length", Integer.toString(answer.body().length));
        }
        StringBuilder head = new StringBuilder("HTTP/1.1 " + answer.status() + " \r\n");
        headers.forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
        return head.append("\r\n").toString().getBytes(ISO_8859_1);
    }

    private static Map<String, String> headersOf(HttpMessage message) {
        Map<String, String> headers = new HashMap<>();
        message.headerIterator()
                .forEachRemaining(header -> headers.put(header.getName().toLowerCase(Locale.ROOT), header.getValue()));
        return headers;
    }

    private static byte[] bytesOf(HttpEntity entity) throws IOException {
        return entity == null ? new byte[0] : EntityUtils.toByteArray(entity);
    }
}
