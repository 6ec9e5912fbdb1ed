package shardproof.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/** DuckDB reads no row of a column that is annotated as JSON if one value is none. It takes NaN and a last comma. */
final class JsonSyntax {
    private static final JsonFactory PARSERS = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS, JsonReadFeature.ALLOW_TRAILING_COMMA)
            .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(100_000)
                    .maxNumberLength(Limits.PAGE_BYTES)
                    .maxNameLength(Limits.PAGE_BYTES)
                    .maxStringLength(Limits.PAGE_BYTES)
                    .build())
            .build();

    private JsonSyntax() {}

    static boolean isValid(StoredValues values, int count) {
        for (int i = 0; i < count; i++) {
            if (!isValid(new String(values.data, values.offsets[i], values.lengths[i], UTF_8))) {
                return false;
            }
        }
        return true;
    }

    private static boolean isValid(String text) {
        try (JsonParser parser = PARSERS.createParser(ObjectReadContext.empty(), text)) {
            return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
        } catch (JacksonException e) {
            return false;
        }
    }
}
