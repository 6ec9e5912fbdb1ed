package shardproof.row;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the reader of {@code jsonb} equal to Jackson. {@code -Djson.cases=N} makes a longer run. */
class JsonTextTest {
    private static final int CASES = Integer.getInteger("json.cases", 40_000);
    private static final String REFUSED = "refused";
    private static final List<String> CHARACTERS = List.of(
            "a b ! # [ ] \177 é € 😀 created_ \\\" \\\\ \\/ \\b \\f \\n \\r \\t \\u0000 \\u00E9 \\uffff \\ud83d\\ude00"
                    .split(" "));
    private static final List<String> SCALARS = List.of(
            "true false null 0 -0 0.0 10 -12.50 1e3 1E+3 0.5e-7 123456789.0123 12345678901234567890123".split(" "));
    private static final byte[] STRAYS = "\"\\{}[],:-+.eEu019tfnd /\0\t\n\f\37".getBytes(UTF_8);

    private final Random random = new Random(1);

    @Test
    void soundAndDamagedTextsAreReadAsJacksonReadsThem() {
        int refused = 0;
        for (int round = 0; round < CASES; round++) {
            byte[] text = value(3).getBytes(UTF_8);
            for (int left = random.nextInt(3); left > 0; left--) {
                text[random.nextInt(text.length)] =
                        random.nextInt(4) == 0 ? (byte) random.nextInt() : STRAYS[random.nextInt(STRAYS.length)];
            }
            // A text that is cut short leaves the rest behind it in the array.
            int length = random.nextInt(10) == 0 ? random.nextInt(text.length) : text.length;
            refused += compare(Arrays.copyOf(text, text.length + random.nextInt(9)), length) ? 0 : 1;
        }
        assertThat(refused).isBetween(CASES / 4, CASES * 3 / 4);
    }

    /** A list of keys has this text, which a repair joins with the data as JSON. */
    @Test
    void theTextOfAValueIsJsonForThatVeryValue() {
        Stream.concat(
                        Stream.of("{\"C:\\\\xab\": \"\\\\x5c\"}"),
                        Stream.generate(() -> "{" + string() + ": [" + value(0) + "]}")
                                .limit(500))
                .map(text -> Values.parse(ColumnType.JSONB, text))
                .forEach(value -> assertThat(Values.parse(ColumnType.JSONB, Values.text(ColumnType.JSONB, value)))
                        .isEqualTo(value));
    }

    @Test
    void theLimitsAreJacksons() {
        for (int over = 0; over <= 1; over++) {
            for (String text : List.of(
                    "[".repeat(1000 + over) + "]".repeat(1000 + over),
                    "{\"a\":".repeat(1000 + over) + "1" + "}".repeat(1000 + over),
                    "7".repeat(ValueWriter.MAX_DIGITS + over),
                    "[-0." + "7".repeat(ValueWriter.MAX_DIGITS - 3 + over) + "]")) {
                assertThat(compare(text.getBytes(UTF_8), text.length())).isEqualTo(over == 0);
            }
        }
    }

    /** Returns whether both take the text. */
    private static boolean compare(byte[] text, int length) {
        String due = encoding(out -> LibraryJson.parse(text, 0, length, out));
        assertThat(encoding(out -> JsonText.parse(text, 0, length, out)))
                .as(() -> HexFormat.of().formatHex(text, 0, length))
                .isEqualTo(due);
        return !due.equals(REFUSED);
    }

    private static String encoding(Consumer<Encoder> parser) {
        Encoder out = new Encoder();
        try {
            parser.accept(out);
            return HexFormat.of().formatHex(out.toByteArray());
        } catch (InvalidValueException e) {
            return REFUSED;
        }
    }

    private String value(int depth) {
        return spaced(
                switch (random.nextInt(depth == 0 ? 2 : 4)) {
                    case 0 -> oneOf(SCALARS);
                    case 1 -> string();
                    case 2 -> "[" + some(() -> value(depth - 1), ",") + spaced("") + "]";
                    default -> "{" + some(() -> spaced(string()) + ":" + value(depth - 1), ",") + spaced("") + "}";
                });
    }

    private String string() {
        return '"' + some(() -> oneOf(CHARACTERS), "") + '"';
    }

    private String some(Supplier<String> part, String separator) {
        return Stream.generate(part).limit(random.nextInt(6)).collect(joining(separator));
    }

    private String spaced(String text) {
        List<String> spaces = List.of("", "", "", " ", "\r\n\t");
        return oneOf(spaces) + text + oneOf(spaces);
    }

    private String oneOf(List<String> texts) {
        return texts.get(random.nextInt(texts.size()));
    }
}
