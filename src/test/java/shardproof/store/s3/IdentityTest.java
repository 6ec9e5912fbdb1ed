package shardproof.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The SDK reads the process's own variables, so each case starts a JVM. One mock plays STS, the pod's agent and the machine. */
@Tag("slow")
class IdentityTest {
    private static final String JSON_KEYS = """
            {"AccessKeyId": "%s", "SecretAccessKey": "s", "Token": "t", "Expiration": "2099-01-01T00:00:00Z"}""";
    private static final String STS_KEYS = """
            <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
            <AccessKeyId>role</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken>
            <Expiration>2099-01-01T00:00:00Z</Expiration>
            </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>""";

    /** How many more requests for a pod's keys fail. */
    private final AtomicInteger failures = new AtomicInteger(2);

    /** Prints the id of the keys that requests would be signed with. */
    static final class Signer {
        private Signer() {}

        static void main() throws IOException {
            try (var keys =
                    new Credentials(S3Settings.fromEnvironment().resolve().credentials(), RetryPolicy.STANDARD)) {
                System.out.println("signs as " + keys.current().accessKeyId());
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "AWS_WEB_IDENTITY_TOKEN_FILE, region = eu-west-1, role",
        "AWS_CONTAINER_CREDENTIALS_FULL_URI, region = eu-west-1, pod",
        "UNUSED, region = eu-west-1, machine",
        "UNUSED, aws_access_key_id = user, user"
    })
    void aSourceThatFailsAtFirstIsWaitedFor(String variable, String setting, String identity, @TempDir Path folder)
            throws Exception {
        assertThat(sign(variable, setting, folder)).contains("signs as " + identity);
    }

    @Test
    void aKeyWithoutItsSecretDoesNotGiveWayToTheMachinesRole(@TempDir Path folder) throws Exception {
        assertThat(sign("AWS_ACCESS_KEY_ID", "region = eu-west-1", folder))
                .contains("AWS_SECRET_ACCESS_KEY")
                .doesNotContain("signs as");
    }

    /** What a process prints that has this variable, and this setting in its profile. */
    private String sign(String variable, String setting, Path folder) throws IOException {
        HttpServer mock = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        mock.createContext("/", this::answer);
        mock.start();
        String url = "http://127.0.0.1:" + mock.getAddress().getPort();
        Path token = Files.writeString(folder.resolve("token"), "a.b.c");
        Path config = Files.writeString(folder.resolve("config"), "[default]\naws_secret_access_key = s\n" + setting);
        var command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Signer.class.getName())
                .redirectErrorStream(true);
        Map<String, String> variables = command.environment();
        variables.clear();
        variables.putAll(Map.of(
                "AWS_REGION",
                "us-east-1",
                "AWS_ENDPOINT_URL",
                url,
                "AWS_ENDPOINT_URL_STS",
                url,
                "AWS_EC2_METADATA_SERVICE_ENDPOINT",
                url,
                "AWS_ROLE_ARN",
                "arn:aws:iam::123456789012:role/pod",
                "AWS_CONFIG_FILE",
                config.toString(),
                "AWS_SHARED_CREDENTIALS_FILE",
                folder.resolve("absent").toString()));
        variables.put(variable, variable.endsWith("URI") ? url + "/pod" : token.toString());
        Process process = command.start();
        try {
            return new String(process.getInputStream().readAllBytes(), UTF_8);
        } finally {
            process.destroy();
            mock.stop(0);
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        exchange.getRequestBody().readAllBytes();
        String path = exchange.getRequestURI().getPath();
        boolean fails = !path.startsWith("/latest/") && failures.getAndDecrement() > 0;
        String body = switch (path) {
            case "/" -> STS_KEYS;
            case "/pod" -> JSON_KEYS.formatted("pod");
            case "/latest/api/token", "/latest/meta-data/iam/security-credentials/" -> "name";
            default -> JSON_KEYS.formatted("machine");
        };
        byte[] bytes = (fails ? "<ErrorResponse/>" : body).getBytes(UTF_8);
        exchange.sendResponseHeaders(fails ? 400 : 200, bytes.length);
        try (var out = exchange.getResponseBody()) {
            out.write(bytes);
        }
    }
}
