package shardproof.input.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.cli.Main;
import shardproof.cli.Result;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Jvm;
import shardproof.input.InputException;
import shardproof.input.Inputs;
import shardproof.input.table.TableProjection;
import shardproof.job.TableSettings;

class RestCatalogTest {
    private final List<String> requests = new CopyOnWriteArrayList<>();
    private HttpServer server;
    private Inputs reader;
    private IcebergInput input;
    private Path committed;
    private Path folder;
    private URI table;
    private volatile int status = 200;
    private volatile String body = "";

    @BeforeEach
    void serve(@TempDir Path temporary) throws IOException {
        folder = temporary;
        IcebergFolder iceberg = new IcebergFolder(folder, 2);
        iceberg.append(iceberg.write("SELECT 1::BIGINT AS id, 'committed' AS body", IcebergFolder.IDS, 1));
        committed = iceberg.metadataFile();
        iceberg.append(iceberg.write("SELECT 2::BIGINT AS id, 'failed' AS body", IcebergFolder.IDS, 1));
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                requests.add(exchange.getRequestURI() + " "
                        + exchange.getRequestHeaders().getFirst("Authorization"));
                exchange.getResponseHeaders().add("Location", "/elsewhere");
                boolean known =
                        "Bearer token".equals(exchange.getRequestHeaders().getFirst("Authorization"));
                exchange.sendResponseHeaders(known ? status : 401, 0);
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        });
        server.start();
        table = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/v1/namespaces/n/tables/t");
        reader = new Inputs(Inputs.job(folder, "id int", "body string"), Inputs.LOCAL);
        RestCatalog catalog = new RestCatalog(table, () -> Map.of("Authorization", "Bearer token"));
        input = new IcebergInput(TableProjection.of(reader.job()), Inputs.LOCAL, catalog, IcebergInput.PART_BYTES);
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void theCatalogDecidesAndNotTheNewestFile() throws Exception {
        body = "{\"metadata-location\": \"file://%s\", \"read-restrictions\": {}}".formatted(committed);
        assertThat(reader.rows(input)).containsExactly("1|committed");
        assertThat(requests).containsExactly("/v1/namespaces/n/tables/t Bearer token");
    }

    @Test
    @Tag("slow")
    void aWorkerSendsTheTokenOfItsFileAndKeepsItNowhere(@TempDir Path work) throws Exception {
        body = "{\"metadata-location\": \"%s\"}".formatted(committed);
        Inputs.writeParquet(work.resolve("source/rows.parquet"), "SELECT 1 AS id, 'committed' AS body", "");
        Path job = Files.writeString(work.resolve("job.yaml"), """
                name: notes
                columns: {id: int, body: string}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: source/}
                archive: {path: '%s', format: iceberg, catalog: '%s'}
                """.formatted(folder, table));
        Path tokens = work.resolve("tokens");
        ProcessBuilder verify = Jvm.process(
                List.of(), Main.class, List.of("verify", job.toString(), "--state=" + work.resolve("state")));
        verify.environment().put("SHARDPROOF_CATALOG_TOKENS", tokens.toString());

        Files.writeString(tokens, "\uFEFFother.invalid s3cret\r\n" + table.getAuthority() + " token\r\n");
        Result.of(verify).expect(0);
        assertThat(requests).isNotEmpty().allMatch(request -> request.endsWith("Bearer token"));

        Files.writeString(tokens, table.getAuthority() + " s3cret");
        assertThat(Result.of(verify).expect(3).toString()).doesNotContain("s3cret");
        assertThat(Result.run("status", job, "--state", work.resolve("state"), "--json")
                        .json()
                        .at("/shards/0/verdict")
                        .asString())
                .as("an expired token voids nothing")
                .isEqualTo("VERIFIED");
        Result.of(Result.process(work, "grep", "-r", "s3cret", "state")).expect(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            401 | {}                                                                                  | CREDENTIALS
            419 | {}                                                                                  | CREDENTIALS
            404 | {}                                                                                  | ARCHIVE_ABSENT
            200 | {}                                                                                  | TABLE_UNSUPPORTED
            200 | {"metadata-location": "/other/v1.metadata.json"}                                    | TABLE_UNSUPPORTED
            200 | {"metadata-location": "FILE", "read-restrictions": {"required-row-filter": false}}  | TABLE_UNSUPPORTED
            200 | {"metadata-location": "FILE.gone"}                                                  | TABLE_DAMAGED
            """)
    void refusesByName(int answer, String json, Code code) {
        status = answer;
        body = json.replace("FILE", committed.toString());
        assertThat(reader.refusal(input)).isEqualTo(code);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 307, 503})
    void anOutageOrARedirectSaysNothingOfTheTable(int answer) {
        status = answer;
        body = "<html>";
        assertThatThrownBy(input::snapshot).isInstanceOf(IOException.class).isNotInstanceOf(InputException.class);
        assertThat(requests).hasSize(1);
    }

    /** These are refused before any request is made. */
    @ParameterizedTest
    @ValueSource(strings = {"http://catalog.invalid/v1", "https://user:secret@catalog.invalid/v1", "file:/v1"})
    void aTokenNeverTravelsInTheClear(String url) {
        assertThatThrownBy(() -> new TableSettings(TableSettings.Format.ICEBERG, url, null))
                .isInstanceOf(BadInputException.class);
    }
}
