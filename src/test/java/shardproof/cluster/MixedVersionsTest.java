package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.cluster.http.NodeHealth;
import shardproof.cluster.http.Problem;
import shardproof.common.BadInputException;
import shardproof.common.Json;

/** An upgrade that has missed the nodes, or a client. */
class MixedVersionsTest {
    private FakeControls controls;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        controls = new FakeControls(folder);
    }

    @AfterEach
    void stop() throws IOException {
        controls.close();
    }

    @Test
    void aNodeOfAnEarlierVersionIsAskedNothingThatItWouldAnswer() throws IOException {
        var old = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        old.setHttpsConfigurator(
                new HttpsConfigurator(controls.credential(Role.CONTROL).serverTls()));
        String url = "https://127.0.0.1:" + old.getAddress().getPort();
        old.createContext("/", exchange -> {
            switch (exchange.getRequestURI().getPath()) {
                case "/v1/node" ->
                    send(exchange, 200, new NodeHealth("a", NodeHealth.State.LEADER, "", List.of(url), null));
                case "/v1/overview" -> send(exchange, 200, FakeControls.DEPLOYMENT);
                default -> send(exchange, 404, new Problem("no such path", null));
            }
        });
        old.start();
        try {
            ClusterClient client = ClusterClient.connect(url, controls.credential(Role.OPERATOR));

            assertThatThrownBy(() -> client.call(new Request.Overview()))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("another version");
        } finally {
            old.stop(0);
        }
    }

    @Test
    void aClientOfAnEarlierVersionIsRefusedAndAScriptIsNot() throws Exception {
        HttpResponse<String> old = overview("Shardproof-Exchange", "7f", "User-Agent", "Java/25");

        assertThat(old.statusCode()).isEqualTo(400);
        assertThat(old.body()).contains("earlier version");
        assertThat(controls.calls).isEmpty();

        assertThat(overview("Shardproof-Exchange", "7f", "User-Agent", "curl/8").statusCode())
                .isEqualTo(200);
        assertThat(overview("User-Agent", "Java/25").statusCode()).isEqualTo(200);
        assertThat(controls.client(Role.READER).call(new Request.Overview())).isEqualTo(FakeControls.DEPLOYMENT);
    }

    private HttpResponse<String> overview(String... headers) throws Exception {
        return controls.send(0, "/v1/overview", controls.token(Role.OPERATOR), "{}", headers);
    }

    private static void send(HttpExchange exchange, int status, Object reply) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            byte[] body = Json.bytes(reply);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
