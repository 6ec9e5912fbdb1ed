package shardproof.cluster.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.cluster.Samples;
import shardproof.cluster.access.Token;
import shardproof.common.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The description's prose is written by hand, and all the rest is derived from the code. */
class OpenApiTest {
    private static final Path FILE = Path.of("docs/openapi.json");

    @Test
    void describesExactlyTheRequestsOfOperatorsAndReaders() throws IOException {
        JsonNode written = Json.MAPPER.readTree(FILE);
        ObjectNode derived = derive(written);
        if (Boolean.getBoolean("openapi.update")) {
            Files.writeString(FILE, derived.toPrettyString() + "\n");
            written = derived;
        }
        assertThat(written.toPrettyString())
                .as("%s; bring it up to date with: scripts/test -Dtest=OpenApiTest -Dopenapi.update", FILE)
                .isEqualTo(derived.toPrettyString());
        assertThat(derived.get("paths").findValuesAsString("summary"))
                .as("each path's summary in %s", FILE)
                .hasSize(derived.get("paths").size())
                .doesNotContain("");
    }

    private static ObjectNode derive(JsonNode written) {
        var schemas = new Schemas();
        ObjectNode document = (ObjectNode) written.deepCopy();
        ObjectNode paths = document.putObject("paths");
        for (Request<?> request : Samples.requests()) {
            if (request.role() == Role.WORKER) {
                continue;
            }
            String path = Routes.path(request.getClass());
            ObjectNode operation = paths.putObject(path)
                    .putObject("post")
                    .put("operationId", request.getClass().getSimpleName())
                    .put(
                            "summary",
                            written.path("paths")
                                    .path(path)
                                    .path("post")
                                    .path("summary")
                                    .asString(""));
            operation.putArray("tags").add(Token.label(request.role()));
            json(operation.putObject("requestBody").put("required", true), schemas.schema(request.getClass()));
            ObjectNode responses = operation.putObject("responses");
            json(responses.putObject("200").put("description", "The reply."), schemas.schema(request.replyType()));
            responses.putObject("default").put("$ref", "#/components/responses/Problem");
        }
        for (String path : new String[] {Routes.HEALTH, Routes.NODE, Routes.EXCHANGE, Routes.METRICS}) {
            paths.set(path, written.get("paths").get(path));
        }
        schemas.schema(NodeHealth.class);
        schemas.schema(Exchange.State.class);
        schemas.schema(Problem.class);
        document.withObjectProperty("components").set("schemas", schemas.byName);
        return document;
    }

    private static void json(ObjectNode body, ObjectNode schema) {
        body.putObject("content").putObject("application/json").set("schema", schema);
    }
}
