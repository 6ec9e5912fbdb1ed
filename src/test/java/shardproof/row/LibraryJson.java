package shardproof.row;

import com.google.common.base.Utf8;
import java.nio.charset.StandardCharsets;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/** Reads a {@code jsonb} value with Jackson, as release 0.4.0 did. */
final class LibraryJson {
    private static final int MAX_DEPTH = 1000;

    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
            .disable(TokenStreamFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_DEPTH)
                    .maxNumberLength(ValueWriter.MAX_DIGITS)
                    .maxStringLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();

    private LibraryJson() {}

    static void parse(byte[] text, int from, int to, ValueWriter out) {
        // The parser would take an overlong sequence for the character that it spells.
        if (!Utf8.isWellFormed(text, from, to - from)) {
            throw InvalidValueException.of("is not UTF-8");
        }
        try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), text, from, to - from)) {
            Encoder payload = out.begin(ColumnType.JSONB);
            do {
                JsonToken token = parser.nextToken();
                if (token == null) {
                    throw notJson();
                }
                put(token, parser, payload);
            } while (!parser.streamReadContext().inRoot());
            if (parser.nextToken() != null) {
                throw notJson();
            }
            out.end();
        } catch (StreamConstraintsException e) {
            throw InvalidValueException.of("is JSON that nests more than " + MAX_DEPTH
                    + " deep, or has a number of more than " + ValueWriter.MAX_DIGITS + " digits");
        } catch (JacksonException e) {
            // The parser's own message quotes the text.
            throw notJson();
        }
    }

    private static void put(JsonToken token, JsonParser parser, Encoder out) {
        switch (token) {
            case START_OBJECT -> out.begin(ColumnType.MAP);
            case START_ARRAY -> out.begin(ColumnType.LIST);
            case END_OBJECT, END_ARRAY -> out.end();
            case PROPERTY_NAME, VALUE_STRING -> putText(ColumnType.STRING, parser.getString(), out);
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> putText(ColumnType.DECIMAL, parser.getString(), out);
            case VALUE_TRUE, VALUE_FALSE -> out.putBool(token == JsonToken.VALUE_TRUE);
            case VALUE_NULL -> out.putNull();
            default -> throw notJson();
        }
    }

    private static void putText(ColumnType type, String text, Encoder out) {
        try {
            // getBytes would encode a lone surrogate as a question mark, and so make it equal one.
            var _ = Utf8.encodedLength(text);
        } catch (IllegalArgumentException e) {
            throw InvalidValueException.of("holds a lone surrogate");
        }
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        out.putText(type, bytes, 0, bytes.length);
    }

    private static InvalidValueException notJson() {
        return InvalidValueException.of("is not JSON");
    }
}
