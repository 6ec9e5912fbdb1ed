package shardproof.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/** Holds the check to a JSON parser that is set to take what DuckDB takes. */
class JsonSyntaxTest {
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

    private static final List<String> SCALARS = Splitter.on('|')
            .splitToList(
                    "0|-0|12|-3.25|1e5|2.0E-17|4e+1|true|false|null|NaN|-nan|inf|-Infinity|INFINITY|\"\"|\"a long text, é and 😀\"|\"\\\"\\\\\\/\\b\\f\\n\\r\\t\"|\"\\u00e9\\uD83D\\ude00\"");
    private static final List<String> PIECES = Splitter.on('|')
            .splitToList(
                    "{|}|[|]|,|:|\"|\\| |\t|\n|\r|\f|\0|\037|\177|-|+|.|e|0|7|u|x|n|N|inf|é|\\ud800|\\udc00|\\u12|/|'");

    @Test
    void soundAndDamagedValuesAreJudgedAsAParserJudgesThem() {
        var random = new Random(1);
        int cases = 200 * Integer.getInteger("reader.cases", 200);
        int sound = 0;
        for (int number = 0; number < cases; number++) {
            var text = new StringBuilder();
            appendValue(random, random.nextInt(4), text);
            for (int edits = random.nextInt(3); edits > 0; edits--) {
                int at = random.nextInt(text.length() + 1);
                text.replace(
                        at,
                        at + random.nextInt(2),
                        random.nextInt(4) == 0 ? "" : PIECES.get(random.nextInt(PIECES.size())));
            }
            String value = new String(text.toString().getBytes(UTF_8), UTF_8);
            boolean due = parses(value) || parses(NOT_FINITE.matcher(value).replaceAll("0"));
            assertThat(passes(value, PIECES.get(number % PIECES.size())))
                    .as("%s", value)
                    .isEqualTo(due);
            sound += due ? 1 : 0;
        }
        assertThat(sound).isBetween(cases / 4, cases * 3 / 4);
    }

    @Test
    void nestingHasALimit() {
        assertThat(passes("[".repeat(100_000) + "]".repeat(100_000), " ")).isTrue();
        assertThat(passes("[".repeat(100_001) + "]".repeat(100_001), " ")).isFalse();
    }

    /** What follows a value in its page must neither count nor change. */
    private static boolean passes(String value, String following) {
        byte[] page = (value + following.repeat(64)).getBytes(UTF_8);
        var values = new StoredValues();
        values.data = page.clone();
        values.lengths[0] = value.getBytes(UTF_8).length;
        boolean valid = JsonSyntax.isValid(values, 1);
        assertThat(values.data).isEqualTo(page);
        return valid;
    }

    private static void appendValue(Random random, int depth, StringBuilder out) {
        out.append(random.nextInt(5) == 0 ? " " : "");
        if (depth == 0) {
            out.append(SCALARS.get(random.nextInt(SCALARS.size())));
            return;
        }
        boolean object = random.nextBoolean();
        out.append(object ? '{' : '[');
        for (int left = random.nextInt(4); left > 0; left--) {
            out.append(object ? "\"key\":" : "");
            appendValue(random, random.nextInt(depth), out);
            out.append(left > 1 || random.nextInt(8) == 0 ? "," : "");
        }
        out.append(object ? '}' : ']');
    }

    private static boolean parses(String text) {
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
