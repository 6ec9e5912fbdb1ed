import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.RateLimiter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.net.URIBuilder;
import org.apache.hc.core5.pool.PoolConcurrencyPolicy;
import org.apache.hc.core5.util.Timeout;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;

/**
 * Shows many independent SeaweedFS servers as one S3 endpoint on loopback, since a single server's directory of names
 * would be the limit of every large run. An object lives on the server that its path hashes to, and a listing merges
 * all of theirs. It serves the generator's plain ASCII names, and is no part of the product.
 *
 * <p>Usage: {@code java -cp lib/shardproof.jar S3Router.java PORT BYTES_A_SECOND HOST:PORT...}, where the rate
 * limits the objects that this machine receives, and may be {@code Infinity}.
 */
final class S3Router {
    private static final int CONNECTIONS_PER_STORE = 256;
    private static final String WORK_BUCKET = "/scale-work";
    private static final int COPY_BYTES = 128 << 10;
    private static final Set<String> NOT_FORWARDED =
            Set.of("connection", "content-length", "transfer-encoding", "expect", "date");
    private static final Pattern CONTENTS = Pattern.compile("<Contents>.*?<Key>(.*?)</Key>.*?</Contents>");
    /** SeaweedFS orders names folder by folder. */
    private static final Comparator<Entry> ORDER = Comparator.comparing(Entry::sortKey);

    private final List<HttpHost> stores;
    private final RateLimiter link;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
    private final AwsCredentialsIdentity identity =
            AwsCredentialsIdentity.create(System.getenv("AWS_ACCESS_KEY_ID"), System.getenv("AWS_SECRET_ACCESS_KEY"));
    private final CloseableHttpClient client = HttpClients.custom()
            .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                    .setPoolConcurrencyPolicy(PoolConcurrencyPolicy.LAX)
                    .setMaxConnPerRoute(CONNECTIONS_PER_STORE)
                    .build())
            .setDefaultRequestConfig(RequestConfig.custom()
                    .setResponseTimeout(Timeout.ofMinutes(1))
                    .setAuthenticationEnabled(false)
                    .setProtocolUpgradeEnabled(false)
                    .build())
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .disableContentCompression()
            .disableCookieManagement()
            .disableConnectionState()
            .build();

    private record Entry(String key, String sortKey, String xml) {}

    private record Page(List<Entry> entries, boolean truncated) {}

    private S3Router(double bytesPerSecond, List<HttpHost> stores) {
        this.link = RateLimiter.create(bytesPerSecond);
        this.stores = stores;
    }

    public static void main(String[] arguments) throws IOException {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxIdleConnections", "4096");
        System.setProperty("sun.net.httpserver.idleInterval", "3600");
        List<HttpHost> stores = Arrays.stream(arguments)
                .skip(2)
                .map(address -> HttpHost.create(URI.create("http://" + address)))
                .toList();
        S3Router router = new S3Router(Double.parseDouble(arguments[1]), stores);
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0])), 4096);
        server.createContext("/", router::serve);
        server.setExecutor(router.threads);
        server.start();
    }

    private void serve(HttpExchange exchange) throws IOException {
        String query = exchange.getRequestURI().getRawQuery();
        boolean lists = query != null && query.contains("list-type=2");
        long beganMillis = System.currentTimeMillis();
        long beganNanos = System.nanoTime();
        try (exchange) {
            try {
                if (lists) {
                    list(exchange);
                } else {
                    forward(exchange);
                }
            } catch (IOException | ExecutionException | InterruptedException e) {
                System.err.println(exchange.getRequestMethod() + " " + exchange.getRequestURI() + ": " + e);
                // This throws if the answer has begun, which drops the connection.
                exchange.sendResponseHeaders(503, -1);
            }
        }
        if (exchange.getRequestURI().getPath().startsWith(WORK_BUCKET)) {
            System.out.println("request " + (lists ? "LIST" : exchange.getRequestMethod()) + " " + beganMillis + " "
                    + (System.nanoTime() - beganNanos) / 1000);
        }
    }

    /** Passes a request on with its own Host header and signature, which the store checks. */
    private void forward(HttpExchange exchange) throws IOException {
        URI target = exchange.getRequestURI();
        int store = Math.floorMod(
                Hashing.murmur3_32_fixed().hashString(target.getPath(), UTF_8).asInt(), stores.size());
        var request = new BasicClassicHttpRequest(exchange.getRequestMethod(), stores.get(store), target.toString());
        exchange.getRequestHeaders().forEach((name, values) -> {
            if (isForwarded(name)) {
                request.addHeader(name, values.getFirst());
            }
        });
        if (exchange.getRequestMethod().equals("PUT")) {
            long length = Long.parseLong(exchange.getRequestHeaders().getFirst("Content-Length"));
            request.setEntity(new EntityTemplate(
                    length, null, null, out -> copy(exchange.getRequestBody(), out, length, _ -> {})));
        }
        try (ClassicHttpResponse response = client.executeOpen(stores.get(store), request, null)) {
            for (Header header : response.getHeaders()) {
                if (isForwarded(header.getName())) {
                    exchange.getResponseHeaders().add(header.getName(), header.getValue());
                }
            }
            long length = response.getEntity() == null ? 0 : response.getEntity().getContentLength();
            // The JDK's server takes -1 for no body, and 0 for a body of unknown length.
            exchange.sendResponseHeaders(response.getCode(), length == 0 ? -1 : Math.max(0, length));
            if (length != 0) {
                copy(response.getEntity().getContent(), exchange.getResponseBody(), length, link::acquire);
            }
        }
    }

    /** Asks each store for a little over its share, and answers with the keys up to where the first of them stopped. */
    private void list(HttpExchange exchange) throws IOException, ExecutionException, InterruptedException {
        Map<String, String> query = new HashMap<>();
        new URIBuilder(exchange.getRequestURI()).getQueryParams().forEach(p -> query.put(p.getName(), p.getValue()));
        int wanted = Integer.parseInt(query.getOrDefault("max-keys", "1000"));
        String token = query.get("continuation-token");
        String after = token != null ? new String(HexFormat.of().parseHex(token), UTF_8) : query.get("start-after");
        SdkHttpRequest signed = sign(
                exchange.getRequestURI().getPath(),
                query.getOrDefault("prefix", ""),
                after,
                Math.min(wanted, wanted / stores.size() + 12));

        List<Future<Page>> pages = stores.stream()
                .map(store -> threads.submit(() -> fetch(store, signed)))
                .toList();
        List<Entry> entries = new ArrayList<>();
        List<Entry> stops = new ArrayList<>();
        for (Future<Page> page : pages) {
            entries.addAll(page.get().entries());
            if (page.get().truncated()) {
                stops.add(page.get().entries().getLast());
            }
        }
        entries.sort(ORDER);
        int sure = stops.stream().min(ORDER).map(stop -> entries.indexOf(stop) + 1).orElse(entries.size());
        List<Entry> sent = entries.subList(0, Math.min(sure, wanted));
        boolean truncated = !stops.isEmpty() || sent.size() < entries.size();

        StringBuilder xml = new StringBuilder("<ListBucketResult><IsTruncated>" + truncated + "</IsTruncated>");
        if (truncated) {
            String next = HexFormat.of().formatHex(sent.getLast().key().getBytes(UTF_8));
            xml.append("<NextContinuationToken>").append(next).append("</NextContinuationToken>");
        }
        sent.forEach(entry -> xml.append(entry.xml()));
        byte[] body = xml.append("</ListBucketResult>").toString().getBytes(UTF_8);
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
    }

    /** One signature serves every store, as all are sent the same Host header. */
    private SdkHttpRequest sign(String path, String prefix, String after, int keys) {
        SdkHttpRequest.Builder request = SdkHttpRequest.builder()
                .method(SdkHttpMethod.GET)
                .protocol("http")
                .host("localhost")
                .encodedPath(path)
                .putRawQueryParameter("list-type", "2")
                .putRawQueryParameter("prefix", prefix)
                .putRawQueryParameter("max-keys", Integer.toString(keys));
        if (after != null) {
            request.putRawQueryParameter("start-after", after);
        }
        return signer.sign(signing -> signing.identity(identity)
                        .request(request.build())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, System.getenv("AWS_REGION")))
                .request();
    }

    private Page fetch(HttpHost store, SdkHttpRequest signed) throws IOException {
        var request = new BasicClassicHttpRequest(
                "GET", store, signed.encodedPath() + "?" + signed.encodedQueryParameters().orElseThrow());
        signed.forEachHeader((name, values) -> request.addHeader(name, values.getFirst()));
        return client.execute(store, request, response -> {
            String xml = EntityUtils.toString(response.getEntity(), UTF_8);
            List<Entry> entries = CONTENTS.matcher(xml)
                    .results()
                    .map(match -> new Entry(match.group(1), match.group(1).replace('/', '\0'), match.group()))
                    .toList();
            boolean truncated = !xml.contains("<IsTruncated>false</IsTruncated>");
            if (response.getCode() != 200 || (truncated && entries.isEmpty())) {
                throw new IOException(store + " answered " + response.getCode() + ": " + xml);
            }
            return new Page(entries, truncated);
        });
    }

    private static boolean isForwarded(String header) {
        return !NOT_FORWARDED.contains(header.toLowerCase(Locale.ROOT));
    }

    private static void copy(InputStream in, OutputStream out, long length, IntConsumer pace) throws IOException {
        byte[] buffer = new byte[length < 0 ? COPY_BYTES : Math.clamp(length, 1, COPY_BYTES)];
        for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
            pace.accept(count);
            out.write(buffer, 0, count);
        }
    }
}
