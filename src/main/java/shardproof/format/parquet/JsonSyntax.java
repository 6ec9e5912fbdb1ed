package shardproof.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/**
 * DuckDB reads no row of a column that is annotated as JSON if one value is none. It takes NaN and a last comma, but
 * neither {@code +Infinity} nor the escape of half a surrogate pair.
 */
final class JsonSyntax {
    private static final JsonFactory PARSERS = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_TRAILING_COMMA)
            .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(100_000)
                    .maxNumberLength(Limits.PAGE_BYTES)
                    .maxNameLength(Limits.PAGE_BYTES)
                    .maxStringLength(Limits.PAGE_BYTES)
                    .build())
            .build();

    /** Only where a value could stand. Inside a string, a digit in its place changes nothing. */
    private static final Pattern NOT_FINITE =
            Pattern.compile("(?i)(?<![^\\s\\[:,])-?(?:nan|inf|infinity)(?![^\\s\\]},])");

    private JsonSyntax() {}

    static boolean isValid(StoredValues values, int count) {
        for (int i = 0; i < count; i++) {
            String text = new String(values.data, values.offsets[i], values.lengths[i], UTF_8);
            if (!isValid(text) && !isValid(NOT_FINITE.matcher(text).replaceAll("0"))) {
                return false;
            }
        }
        return true;
    }

    private static boolean isValid(String text) {
        try (JsonParser parser = PARSERS.createParser(ObjectReadContext.empty(), text)) {
            boolean escapes = text.contains("\\u");
            do {
                JsonToken token = parser.nextToken();
                if (token == null || (escapes && holdsHalfASurrogatePair(parser.getString()))) {
                    return false;
                }
            } while (!parser.streamReadContext().inRoot());
            return parser.nextToken() == null;
        } catch (JacksonException e) {
            return false;
        }
    }

    private static boolean holdsHalfASurrogatePair(String text) {
        return text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE);
    }
}
