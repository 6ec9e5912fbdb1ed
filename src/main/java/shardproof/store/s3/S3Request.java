package shardproof.store.s3;

import com.google.common.net.PercentEscaper;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import shardproof.store.Latency;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

/**
 * One request, not yet signed or encoded.
 *
 * @param path the object, or for a listing the prefix
 * @param headers by lower-case name
 * @param mayBeHedged whether no harm is done if a second copy lands, even after later requests
 */
record S3Request(
        String method,
        S3Path path,
        Map<String, String> query,
        Map<String, String> headers,
        @Nullable MemorySegment body,
        boolean mayBeHedged) {
    private static final AwsV4HttpSigner SIGNER = AwsV4HttpSigner.create();
    private static final PercentEscaper PATH = new PercentEscaper("-._~/", false);
    private static final PercentEscaper VALUE = new PercentEscaper("-._~", false);

    S3Request(
            String method,
            S3Path path,
            Map<String, String> query,
            Map<String, String> headers,
            @Nullable MemorySegment body) {
        this(method, path, query, headers, body, isRead(method));
    }

    static S3Request of(String method, S3Path path, Map<String, String> headers) {
        return new S3Request(method, path, Map.of(), headers, null);
    }

    static S3Request listing(S3Path prefix, int keys, Map<String, String> query, Map<String, String> headers) {
        Map<String, String> all = new HashMap<>(query);
        all.putAll(Map.of("list-type", "2", "encoding-type", "url", "prefix", prefix.key(), "max-keys", "" + keys));
        return new S3Request("GET", prefix, all, headers, null);
    }

    Latency.Kind kind() {
        return !isRead(method)
                ? Latency.Kind.WRITE
                : query.containsKey("max-keys") ? Latency.Kind.LIST : Latency.Kind.READ;
    }

    private static boolean isRead(String method) {
        return method.equals("GET") || method.equals("HEAD");
    }

    /** What follows the bucket's own URL. */
    String encodedKey() {
        return query.containsKey("list-type") ? "/" : "/" + PATH.escape(path.key());
    }

    String encodedQuery() {
        StringJoiner text = new StringJoiner("&", "?", "").setEmptyValue("");
        new TreeMap<>(query).forEach((name, value) -> text.add(name + "=" + VALUE.escape(value)));
        return text.toString();
    }

    /** All headers to send. An upload is covered by its checksum, and not by the signature. */
    Map<String, String> sign(URI origin, String encodedPath, String region, AwsCredentials keys) {
        SdkHttpRequest.Builder unsigned = SdkHttpRequest.builder()
                .protocol(origin.getScheme())
                .host(origin.getHost())
                .port(origin.getPort())
                .method(SdkHttpMethod.valueOf(method))
                .encodedPath(encodedPath);
        query.forEach(unsigned::putRawQueryParameter);
        headers.forEach(unsigned::putHeader);
        Map<String, String> signed = new HashMap<>();
        SIGNER.sign(request -> request.identity(keys)
                        .request(unsigned.build())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false))
                .request()
                .forEachHeader((name, values) -> signed.put(name, values.getFirst()));
        signed.put("user-agent", "shardproof");
        if (body != null) {
            signed.put("content-length", Long.toString(body.byteSize()));
        }
        return signed;
    }
}
