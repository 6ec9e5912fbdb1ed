package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.store.PathRange;
import shardproof.store.server.LoopbackS3;

/** A listing that is not understood is no empty one. Each case replaces one text of a sound reply. */
class UnknownRepliesTest {
    private static final String FIELDS = "<EncodingType>url</EncodingType><IsTruncated>false</IsTruncated>";

    @ParameterizedTest
    @CsvSource({"Contents, Object", "<Contents>, <Link><Key>b</Key></Link><Contents>", "url, base64"})
    void ofObjects(String known, String unknown) throws IOException {
        String xml = "<ListBucketResult>" + FIELDS + "<Contents><Key>a</Key><ETag>1</ETag><Size>1</Size>"
                + "<LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents></ListBucketResult>";

        assertThat(objects(xml)).hasSize(1);
        assertThatIOException().isThrownBy(() -> objects(xml.replace(known, unknown)));
    }

    @ParameterizedTest
    @CsvSource({"Version>, Object>", "IsTruncated, More", "IsLatest, Current", "true, yes", "Key, Name", "url, base64"})
    void ofVersions(String known, String unknown) throws IOException {
        String xml = "<ListVersionsResult>" + FIELDS
                + "<Version><Key>a</Key><IsLatest>true</IsLatest></Version></ListVersionsResult>";

        assertThat(versions(xml)).hasSize(1);
        assertThatIOException().isThrownBy(() -> versions(xml.replace(known, unknown)));
    }

    private static List<S3Page.Entry> objects(String xml) throws IOException {
        return S3Page.parse(xml.getBytes(StandardCharsets.UTF_8), S3Path.parse("s3://data/"))
                .entries();
    }

    private static List<S3Versions.Latest> versions(String xml) throws IOException {
        List<S3Versions.Latest> found = new ArrayList<>();
        try (var server = new LoopbackS3(ServerSocketFactory.getDefault(), 1, _ -> LoopbackS3.Answer.text(200, xml));
                var client = new S3Client(
                        S3Settings.fromVariables(server.environment("http://127.0.0.1"))
                                .resolve(),
                        new RetryPolicy(3, Duration.ofMillis(2), Duration.ofSeconds(15)),
                        Addresses.Resolver.system())) {
            new S3Versions(client).visit(S3Path.parse("s3://data/"), PathRange.ALL, found::add);
        }
        return found;
    }
}
