package shardproof.store.s3;

import com.google.common.net.PercentEscaper;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One request, not yet signed or encoded.
 *
 * @param path the object, or for a listing the prefix
 * @param headers by lower-case name
 */
record S3Request(
        String method,
        S3Path path,
        Map<String, String> query,
        Map<String, String> headers,
        @Nullable MemorySegment body) {

    private static final PercentEscaper PATH = new PercentEscaper("-._~/", false);
    private static final PercentEscaper VALUE = new PercentEscaper("-._~", false);

    static S3Request of(String method, S3Path path, Map<String, String> headers) {
        return new S3Request(method, path, Map.of(), headers, null);
    }

    static S3Request listing(S3Path prefix, int keys, Map<String, String> query, Map<String, String> headers) {
        Map<String, String> all = new HashMap<>(query);
        all.putAll(Map.of("list-type", "2", "encoding-type", "url", "prefix", prefix.key(), "max-keys", "" + keys));
        return new S3Request("GET", prefix, all, headers, null);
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
    Map<String, String> sign(URI origin, String encodedPath, SignatureV4 signature) {
        NavigableMap<String, String> signed = new TreeMap<>(headers);
        int port = origin.getPort();
        boolean usualPort = port < 0 || port == (origin.getScheme().equals("https") ? 443 : 80);
        signed.put("host", usualPort ? origin.getHost() : origin.getHost() + ":" + port);
        signature.sign(
                method, encodedPath, query.isEmpty() ? "" : encodedQuery().substring(1), signed);
        signed.put("user-agent", "shardproof");
        if (body != null) {
            signed.put("content-length", Long.toString(body.byteSize()));
        }
        return signed;
    }
}
