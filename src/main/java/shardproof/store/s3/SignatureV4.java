package shardproof.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/**
 * Amazon's Signature Version 4 for S3, with an unsigned payload. An instance holds what all requests of one second share.
 * The SDK's signer took a hundredth of a job (journal/transport-floor.md), and {@code SignatureV4Test} holds this one to it.
 */
final class SignatureV4 {
    private static final String ALGORITHM = "AWS4-HMAC-SHA256";
    private static final String PAYLOAD = "UNSIGNED-PAYLOAD";
    private static final CharMatcher SPACE = CharMatcher.anyOf(" \t\n\r\f\013").precomputed();
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

    private static volatile @Nullable SignatureV4 latest;

    private final AwsCredentials keys;
    private final String region;
    private final long epochSecond;
    private final String time;
    private final String scope;
    private final HashFunction mac;

    private SignatureV4(AwsCredentials keys, String region, Instant now) {
        this.keys = keys;
        this.region = region;
        epochSecond = now.getEpochSecond();
        time = TIME.format(now);
        List<String> parts = List.of(time.substring(0, time.indexOf('T')), region, "s3", "aws4_request");
        scope = String.join("/", parts);
        HashFunction derived =
                Hashing.hmacSha256(("AWS4" + keys.secretAccessKey().trim()).getBytes(UTF_8));
        for (String part : parts) {
            derived = Hashing.hmacSha256(derived.hashString(part, UTF_8).asBytes());
        }
        mac = derived;
    }

    static SignatureV4 of(AwsCredentials keys, String region, Instant now) {
        SignatureV4 known = latest;
        if (known == null
                || known.epochSecond != now.getEpochSecond()
                || !known.region.equals(region)
                || !known.keys.equals(keys)) {
            known = new SignatureV4(keys, region, now);
            latest = known;
        }
        return known;
    }

    /**
     * Adds the signature's own headers to the others, whose names are in lower case.
     *
     * @param query encoded, and sorted by name
     */
    void sign(String method, String encodedPath, String query, NavigableMap<String, String> headers) {
        headers.put("x-amz-content-sha256", PAYLOAD);
        headers.put("x-amz-date", time);
        if (keys instanceof AwsSessionCredentials session) {
            headers.put("x-amz-security-token", session.sessionToken().trim());
        }
        String names = String.join(";", headers.keySet());
        StringBuilder canonical = new StringBuilder(512);
        canonical
                .append(method)
                .append('\n')
                .append(encodedPath)
                .append('\n')
                .append(query)
                .append('\n');
        headers.forEach((name, value) -> canonical
                .append(name)
                .append(':')
                .append(SPACE.trimAndCollapseFrom(value, ' '))
                .append('\n'));
        canonical.append('\n').append(names).append('\n').append(PAYLOAD);
        String signed = String.join("\n", ALGORITHM, time, scope, Sha256.hex(canonical.toString()));
        headers.put(
                "authorization",
                ALGORITHM + " Credential=" + keys.accessKeyId().trim() + "/" + scope + ", SignedHeaders=" + names
                        + ", Signature=" + mac.hashString(signed, UTF_8));
    }
}
