package shardproof.cluster.http;

import java.lang.reflect.RecordComponent;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.exc.MismatchedInputException;

/**
 * Refuses a blank value in a field whose absence makes a request do more. A program that sends {@code null}, {@code ""} or
 * {@code []} there has most likely lost the value that it meant, and Jackson would read each as if the field were left out.
 */
final class LimitingFields extends JsonParserDelegate {
    /** As paths without the indexes of lists. Every flag of a request counts too. */
    private static final Set<String> PATHS = Set.of(
            "/keptUntil",
            "/selection/columns",
            "/selection/lines",
            "/selection/before",
            "/selection/set",
            "/claims/liveRows");

    private final Set<String> paths;

    LimitingFields(JsonParser body, Class<?> request) {
        super(body);
        Stream<String> flags = Stream.of(request.getRecordComponents())
                .filter(field -> field.getType() == boolean.class)
                .map(RecordComponent::getName)
                .map("/"::concat);
        paths = Stream.concat(PATHS.stream(), flags).collect(Collectors.toSet());
    }

    @Override
    public @Nullable JsonToken nextToken() {
        JsonToken previous = currentToken();
        JsonToken token = super.nextToken();
        boolean blank =
                token == JsonToken.VALUE_NULL || (token == JsonToken.END_ARRAY && previous == JsonToken.START_ARRAY);
        // Asking a string for its length reads it whole, which a map in Base64 must be spared.
        if ((blank || token == JsonToken.VALUE_STRING)
                && streamReadContext().inObject()
                && paths.contains(pathOf(streamReadContext()))
                && (blank || getString().isBlank())) {
            throw MismatchedInputException.from(
                    this, Object.class, "give " + streamReadContext().currentName() + " a value, or leave it out");
        }
        return token;
    }

    private static String pathOf(TokenStreamContext context) {
        return context.inRoot()
                ? ""
                : pathOf(context.getParent()) + (context.inObject() ? "/" + context.currentName() : "");
    }
}
