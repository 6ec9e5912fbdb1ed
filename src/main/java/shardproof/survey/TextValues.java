package shardproof.survey;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.InvalidValueException;
import shardproof.row.Values;

/** Whether sampled texts could be read as another type, and whether that would lose anything. */
final class TextValues {
    private static final Pattern UTC_TIMESTAMP = Pattern.compile(
            "[0-9]{4,}-[0-9]{2}-[0-9]{2}([T ])[0-9]{2}:[0-9]{2}:[0-9]{2}(?:\\.[0-9]+)?(Z|\\+00|\\+00:?00|)(?: BC)?");
    private static final Pattern DATE = Pattern.compile("[0-9]{4,}-[0-9]{2}-[0-9]{2}(?: BC)?");
    private static final Pattern TIME = Pattern.compile("[0-9]{2}:[0-9]{2}:[0-9]{2}(?:\\.[0-9]+)?");
    private static final Pattern PLAIN_NUMBER = Pattern.compile("(?!-[0.]*$)-?(?:0|[1-9][0-9]*)(?:\\.[0-9]+)?");
    private static final Pattern SHORTEST_NUMBER =
            Pattern.compile("-?(?:0|[1-9][0-9]*)(?:\\.[0-9]*[1-9])?(?:e[+-][0-9]+)?");

    /** The reader takes text as one of these only if nothing of it is lost. */
    static final Set<ColumnType> LOSSLESS =
            Set.of(ColumnType.INT, ColumnType.STRING, ColumnType.JSON, ColumnType.BYTES);

    private static final Set<String> NOT_FINITE = Set.of("infinity", "-infinity", "Infinity", "-Infinity", "NaN");

    private TextValues() {}

    /** The value that the reader would take the text for, in its one spelling, or null if it would refuse it. */
    static @Nullable String canonical(Column type, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        Encoder encoder = new Encoder();
        try {
            encoder.putText(type, bytes, 0, bytes.length);
            return Values.text(type, encoder.toByteArray());
        } catch (InvalidValueException e) {
            return null;
        }
    }

    static boolean mayBeLong(Column type) {
        return switch (type.type()) {
            case JSON, JSONB, LIST, STRING, BYTES -> true;
            default -> false;
        };
    }

    static boolean readAs(Column type, Set<String> texts) {
        return texts.stream()
                .allMatch(text -> text.equals(Excerpt.LONG_VALUE) ? mayBeLong(type) : canonical(type, text) != null);
    }

    /**
     * Whether each text could be written again from its value: all are spelt in one style that holds nothing beyond the
     * value, such as a leading zero or an offset from UTC, and no two are the same value. No text at all shows nothing.
     *
     * @param scale the digits after the point to which the archive pads a decimal
     */
    static boolean surviveRoundTrip(Column type, int scale, Set<String> texts) {
        Set<String> known =
                texts.stream().filter(text -> !text.equals(Excerpt.LONG_VALUE)).collect(Collectors.toSet());
        if (!readAs(type, texts)) {
            return false;
        }
        if (type.type() == ColumnType.LIST) {
            Set<String> elements = new HashSet<>();
            known.forEach(text -> addElements(asLists(type), text, elements));
            return surviveRoundTrip(type.innermost(), scale, elements);
        }
        if (known.isEmpty()) {
            return LOSSLESS.contains(type.type());
        }
        Set<String> values = new HashSet<>();
        Set<String> styles = new HashSet<>();
        for (String text : known) {
            String value = Objects.requireNonNull(canonical(type, text));
            if (!values.add(value)) {
                return false;
            }
            if (!NOT_FINITE.contains(text)) {
                String style = style(type, scale, text, value);
                if (style == null || (styles.add(style) && styles.size() > 1)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Lists as deep as the type's, of strings. */
    private static Column asLists(Column type) {
        return type.type() == ColumnType.LIST
                ? Column.listOf("", asLists(type.children().getFirst()))
                : new Column("", ColumnType.STRING);
    }

    /** Adds the texts of an array's elements, at any depth, that are not NULL. */
    private static void addElements(Column lists, String text, Set<String> elements) {
        byte[] bytes = text.getBytes(UTF_8);
        Encoder encoder = new Encoder();
        encoder.putText(lists, bytes, 0, bytes.length);
        byte[] encoded = encoder.toByteArray();
        for (int at = 0; at < encoded.length; ) {
            boolean string = encoded[at] == Encoding.tag(ColumnType.STRING);
            if (string) {
                elements.add(
                        new String(encoded, at + Encoding.HEADER_BYTES, Encoding.payloadLength(encoded, at), UTF_8));
            }
            at += encoded[at] == Encoding.tag(ColumnType.LIST) ? Encoding.HEADER_BYTES : Encoding.length(encoded, at);
        }
    }

    private static @Nullable String style(Column type, int scale, String text, String value) {
        return switch (type.type()) {
            case TIMESTAMP -> {
                Matcher parts = UTC_TIMESTAMP.matcher(text);
                yield parts.matches() ? parts.group(1) + parts.group(2) : null;
            }
            case DATE -> DATE.matcher(text).matches() ? "" : null;
            case TIME -> TIME.matcher(text).matches() ? "" : null;
            // Where the archive has room for more digits, the sample's 1.1 says nothing of a later 1.10.
            case DECIMAL -> {
                int digits = text.contains(".") ? text.length() - 1 - text.indexOf('.') : 0;
                yield PLAIN_NUMBER.matcher(text).matches() && digits >= scale ? Integer.toString(digits) : null;
            }
            case FLOAT -> SHORTEST_NUMBER.matcher(text).matches() ? "" : null;
            case BOOL -> text.equals(value) ? "word" : text.equals(value.substring(0, 1)) ? "letter" : null;
            case UUID -> text.equals(value) ? "lower" : text.equals(value.toUpperCase(Locale.ROOT)) ? "upper" : null;
            case BYTES, INTERVAL -> "";
            default -> text.equals(value) ? "" : null;
        };
    }
}
