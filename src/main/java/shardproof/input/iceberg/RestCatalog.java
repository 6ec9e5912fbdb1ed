package shardproof.input.iceberg;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.input.InputException;
import shardproof.input.table.TableFaults;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * One table in an Iceberg REST catalog. It is asked only where the metadata lies, and the store is asked for that.
 *
 * @param table the table's own URL
 * @param headers gives each request its authorization
 */
public record RestCatalog(URI table, Authorization headers) {
    private static final int EXPIRED_CREDENTIALS = 419;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    public interface Authorization {
        Map<String, String> get() throws IOException;
    }

    String metadataLocation() throws IOException {
        HttpResponse<byte[]> response = get();
        int status = response.statusCode();
        String answer = table + ": the catalog answers with the status " + status;
        if (status == 401 || status == 403 || status == EXPIRED_CREDENTIALS) {
            throw new InputException(Code.CREDENTIALS, answer + "; check the token and its rights");
        }
        if (status == 404) {
            throw new InputException(Code.ARCHIVE_ABSENT, answer + "; check the table's URL");
        }
        if (status != 200) {
            throw new IOException(answer);
        }
        JsonNode body;
        try {
            body = Json.MAPPER.readTree(response.body());
        } catch (JacksonException e) {
            throw new IOException(table + ": the catalog's answer is not JSON", e);
        }
        if (body.path("read-restrictions")
                .valueStream()
                .anyMatch(rule -> !rule.isNull() && !(rule.isArray() && rule.isEmpty()))) {
            throw TableFaults.unsupported(
                    table.toString(), "the catalog hides rows or columns from this user; give one who may read all");
        }
        if (!body.path("metadata-location").isString()) {
            throw TableFaults.unsupported(
                    table.toString(), "the catalog names no metadata file; check the table's URL");
        }
        return body.path("metadata-location").asString();
    }

    /** Follows no redirect, which would take the token elsewhere. */
    private HttpResponse<byte[]> get() throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(table).header("Cache-Control", "no-cache");
        headers.get().forEach(request::header);
        HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        try {
            return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                    .get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(table + ": interrupted");
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException(table + ": the catalog does not answer: " + Throwables.getRootCause(e), e);
        } finally {
            client.shutdownNow();
        }
    }
}
