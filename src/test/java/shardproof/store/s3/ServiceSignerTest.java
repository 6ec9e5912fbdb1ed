package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.store.WorkerFaultException;

/** Signing sends no request. */
class ServiceSignerTest {
    private static final Map<String, String> KEYS =
            Map.of("AWS_REGION", "us-east-1", "AWS_ACCESS_KEY_ID", "id", "AWS_SECRET_ACCESS_KEY", "secret");

    @ParameterizedTest
    @CsvSource({"glue.eu-west-1.amazonaws.com,glue", "vpce-1-a.s3tables.eu-west-1.vpce.amazonaws.com,s3tables"})
    void signsForTheRegionOfAmazonsService(String host, String service) throws IOException {
        assertThat(sign(host, service).get("Authorization")).contains("/eu-west-1/" + service + "/aws4_request");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"catalog.invalid", "glue.eu-west-1.amazonaws.com.invalid", "glue.eu-west-1.elb.amazonaws.com"})
    void signsForNoOtherHost(String host) {
        assertThatThrownBy(() -> sign(host, "glue")).isInstanceOf(WorkerFaultException.class);
    }

    private static Map<String, String> sign(String host, String service) throws IOException {
        S3Settings.Resolved settings = S3Settings.fromVariables(KEYS).resolve();
        try (Credentials keys = new Credentials(settings.credentials(), RetryPolicy.STANDARD)) {
            return new ServiceSigner(settings, keys).sign(URI.create("https://" + host + "/v1/t"), service);
        }
    }
}
