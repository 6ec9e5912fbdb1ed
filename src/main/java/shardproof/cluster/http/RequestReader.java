package shardproof.cluster.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_LENGTH_REQUIRED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.io.ByteStreams;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Turns a body into a request, within a bound on each body and on all that are being read. It is stricter than the
 * stored formats: a misspelt {@code liveRows} would switch a guard off, and an absent {@code shard} would mean shard 0.
 */
final class RequestReader {
    /** Room for the largest shard map, of 1 GiB, in Base64, beside the largest job. */
    private static final int MAX_FILE_BODY_BYTES = 1536 << 20;

    /** An export costs most: it holds a map in Base64, and its reply holds that in Base64 again, twice over. */
    private static final int HEAP_PER_BODY_BYTE = 6;

    /** Room for the certificates of ten thousand shards. */
    private static final int MAX_CHANGE_BODY_BYTES = 64 << 20;

    /** Room for a job and a list of its shards. */
    private static final int MAX_READ_BODY_BYTES = 4 << 20;

    /** Parsed values take many times the memory of their JSON, so their number has its own bound. */
    private static final int MAX_JSON_TOKENS = 500_000;

    /** An erasure has a token for each value of its lines, and two more a line. A short value takes under a quarter of this room. */
    private static final int HEAP_PER_ERASURE_TOKEN = 256;

    private static final JsonMapper STRICT = strict(MAX_JSON_TOKENS);
    private static final Supplier<JsonMapper> STRICT_FOR_ERASURES = Suppliers.memoize(
            () -> strict(Math.max(MAX_JSON_TOKENS, Runtime.getRuntime().maxMemory() / HEAP_PER_ERASURE_TOKEN)));

    /** Apart, so that no upload of an operator holds up the jobs of all. */
    private final BodyBudget ofWorkers = new BodyBudget();

    private final BodyBudget ofOthers = new BodyBudget();

    /** For bodies that exceed a budget. They take turns until they are answered, since their bytes stay on the heap. */
    private final BodyBudget ofGiants = new BodyBudget();

    private final Bulkhead bulkhead;
    private final BodySpool spool;

    /** A request, which keeps its room on the heap until it is closed. */
    record Received(Request<?> request, Runnable giveBack) implements AutoCloseable {
        @Override
        public void close() {
            giveBack.run();
        }
    }

    RequestReader(Bulkhead bulkhead, Path spoolFolder) {
        this.bulkhead = bulkhead;
        spool = new BodySpool(spoolFolder);
    }

    private static JsonMapper strict(long maxTokens) {
        return JsonMapper.builder(JsonFactory.builder()
                        .streamReadConstraints(StreamReadConstraints.builder()
                                .maxStringLength(MAX_FILE_BODY_BYTES)
                                .maxTokenCount(maxTokens)
                                .build())
                        .build())
                .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
                .addModule(Ditto.module())
                .annotationIntrospector(new RequiredFields())
                .build();
    }

    /** Reads a body only to free the connection for the next request. */
    static void skip(ServerExchange exchange, Class<?> type, Role caller) throws IOException {
        requireAllowedLength(exchange, type, caller);
        ByteStreams.exhaust(exchange.body());
    }

    private static void requireAllowedLength(ServerExchange exchange, Class<?> type, Role caller) {
        long length = exchange.lengthBytes();
        if (length < 0) {
            throw new HttpFailure(HTTP_LENGTH_REQUIRED, "the request needs a Content-Length");
        }
        String excess = excess(length, type, caller);
        if (excess != null) {
            throw new HttpFailure(HTTP_ENTITY_TOO_LARGE, excess);
        }
    }

    Received read(ServerExchange exchange, Class<?> type, Role caller) throws IOException {
        requireAllowedLength(exchange, type, caller);
        long length = exchange.lengthBytes();
        InputStream in = exchange.body();
        String shortage = heapShortage(length, Runtime.getRuntime().maxMemory());
        if (shortage != null) {
            ByteStreams.exhaust(in);
            throw new HttpFailure(HTTP_ENTITY_TOO_LARGE, shortage);
        }
        if (caller == Role.WORKER) {
            return read(in, (int) length, type, caller, ofWorkers);
        }
        try (InputStream spooled = spool.receive(in, length)) {
            InputStream body = Objects.requireNonNullElse(spooled, in);
            return read(body, (int) length, type, caller, length > BodyBudget.BYTES ? ofGiants : ofOthers);
        }
    }

    private Received read(InputStream body, int lengthBytes, Class<?> type, Role caller, BodyBudget budget)
            throws IOException {
        if (!budget.take(lengthBytes)) {
            ByteStreams.exhaust(body);
            throw new HttpFailure(HTTP_UNAVAILABLE, "this node is still busy with other large requests; try again");
        }
        int keptBytes = 0;
        try {
            Request<?> request = parse(body, lengthBytes, type, caller);
            keptBytes = budget == ofGiants ? lengthBytes : 0;
            int kept = keptBytes;
            return new Received(request, () -> budget.giveBack(kept));
        } finally {
            budget.giveBack(lengthBytes - keptBytes);
        }
    }

    /** Why a node with this heap takes no body of this length; null if it does. */
    static @Nullable String heapShortage(long lengthBytes, long heapBytes) {
        long neededBytes = HEAP_PER_BODY_BYTE * lengthBytes;
        if (lengthBytes <= BodyBudget.BYTES || neededBytes <= heapBytes) {
            return null;
        }
        return ("there is no memory for a request of %d MiB: it needs a heap of %d MiB, and this node has %d MiB."
                        + " Raise -Xmx in SHARDPROOF_JAVA_OPTS on every control node")
                .formatted(lengthBytes >> 20, Math.ceilDiv(neededBytes, 1 << 20), heapBytes >> 20);
    }

    /** Why a body of this length is refused; null if it is not. */
    static @Nullable String excess(long lengthBytes, Class<?> type, Role caller) {
        int limit = limitBytes(type, caller);
        return lengthBytes > limit ? "the request has " + lengthBytes + " bytes, and the limit is " + limit : null;
    }

    private static int limitBytes(Class<?> type, Role caller) {
        if (caller == Role.READER || Request.Read.class.isAssignableFrom(type)) {
            return MAX_READ_BODY_BYTES;
        }
        if (caller == Role.WORKER) {
            return BodyBudget.BYTES;
        }
        boolean carriesFile =
                Arrays.stream(type.getRecordComponents()).anyMatch(part -> part.getType() == byte[].class);
        return carriesFile ? MAX_FILE_BODY_BYTES : MAX_CHANGE_BODY_BYTES;
    }

    private Request<?> parse(InputStream in, int lengthBytes, Class<?> type, Role caller) throws IOException {
        if (caller != Role.WORKER && caller != Role.READER) {
            try {
                return parse(type == Request.Erase.class ? STRICT_FOR_ERASURES.get() : STRICT, in, type);
            } catch (HttpFailure | BadInputException refusal) {
                // A sender that is still writing would take the refusal for a broken connection, and try again for
                // ever.
                ByteStreams.exhaust(in);
                throw refusal;
            }
        }
        byte[] body = new byte[lengthBytes];
        ByteStreams.readFully(in, body);
        // Workers run this very code, and a result has no field that a person could misspell.
        JsonMapper mapper = caller == Role.WORKER ? Json.MAPPER : STRICT;
        return bulkhead.compute(caller, () -> parse(mapper, new ByteArrayInputStream(body), type));
    }

    private static Request<?> parse(JsonMapper mapper, InputStream body, Class<?> type) throws IOException {
        try (JsonParser tokens = mapper.createParser(body)) {
            JsonParser checked = mapper.equals(Json.MAPPER) ? tokens : new LimitingFields(tokens, type);
            if (mapper.readValue(checked, type) instanceof Request<?> request) {
                return request;
            }
            throw new HttpFailure(HTTP_BAD_REQUEST, "the request's body is not a JSON object");
        } catch (JacksonIOException e) {
            throw new IOException(e);
        } catch (JacksonException e) {
            if (Throwables.getRootCause(e) instanceof BadInputException invalid) {
                throw invalid;
            }
            if (type == Request.Erase.class && e instanceof StreamConstraintsException) {
                throw new HttpFailure(
                        HTTP_ENTITY_TOO_LARGE,
                        "the erasure is too large for this node (" + e.getOriginalMessage()
                                + "). Split the --match file, or raise -Xmx in SHARDPROOF_JAVA_OPTS on every control node");
            }
            String place = e.getPath().stream()
                    .map(step -> step.getPropertyName() == null ? "/" + step.getIndex() : "/" + step.getPropertyName())
                    .collect(Collectors.joining());
            String cause = e instanceof UnrecognizedPropertyException ? "no such field" : e.getOriginalMessage();
            throw new HttpFailure(
                    HTTP_BAD_REQUEST, "the request's body" + (place.isEmpty() ? "" : " at " + place) + ": " + cause);
        }
    }
}
