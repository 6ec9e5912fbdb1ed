package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import java.net.URI;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

class SignatureV4Test {
    private static final List<String> PIECES =
            List.of("a", "Z", "0", "/", "//", "../", " ", "  ", "+", "%", "=", "&", "?", "*", "~", "\"", "é", "😀");

    private final Random random = new Random(1);

    @Test
    void everyRequestGetsTheHeadersThatAmazonsSignerGives() {
        Instant now = Instant.parse("2027-12-31T23:58:00Z");
        for (int round = 0; round < 2000; round++) {
            now = now.plusMillis(random.nextInt(300));
            URI origin = URI.create(any(List.of(
                    "https://b.s3.test",
                    "https://s3.test:443",
                    "http://s3.test:80",
                    "http://s3.test:443",
                    "http://[::1]:9000")));
            AwsCredentials keys = any(List.of(
                    AwsBasicCredentials.create("id", "secret"),
                    AwsBasicCredentials.create("id ", " rotated\n"),
                    AwsSessionCredentials.create("id", "secret", "a/token== ")));
            String region = any(List.of("us-east-1", "auto"));
            S3Path path = new S3Path("b", text());
            Map<String, String> headers = Map.of("if-match", text(), "x-amz-checksum-mode", "ENABLED");
            S3Request request = random.nextBoolean()
                    ? S3Request.listing(path, 1000, Map.of("start-after", text()), headers)
                    : new S3Request(
                            any(List.of("GET", "HEAD", "PUT", "DELETE")),
                            path,
                            any(List.of(Map.of(), Map.of("versions", "", "version-id-marker", text()))),
                            headers,
                            null);

            Map<String, String> signed = request.sign(origin, request.encodedKey(), SignatureV4.of(keys, region, now));

            assertThat(signed).containsAllEntriesOf(signedBySdk(request, origin, keys, region, now));
        }
    }

    private static Map<String, String> signedBySdk(
            S3Request request, URI origin, AwsCredentials keys, String region, Instant now) {
        SdkHttpRequest.Builder unsigned = SdkHttpRequest.builder()
                .uri(origin)
                .method(SdkHttpMethod.valueOf(request.method()))
                .encodedPath(request.encodedKey());
        request.query().forEach(unsigned::putRawQueryParameter);
        request.headers().forEach(unsigned::putHeader);
        Map<String, String> signed = new HashMap<>();
        AwsV4HttpSigner.create()
                .sign(call -> call.identity(keys)
                        .request(unsigned.build())
                        .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(now, ZoneOffset.UTC))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false))
                .request()
                .forEachHeader((name, values) -> signed.put(Ascii.toLowerCase(name), values.getFirst()));
        return signed;
    }

    private String text() {
        return Stream.generate(() -> any(PIECES)).limit(1 + random.nextInt(8)).collect(Collectors.joining());
    }

    private <T> T any(List<? extends T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
