package shardproof.format.parquet;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * DuckDB reads no row of a column that is annotated as JSON if one value is none. It takes NaN and a last comma, but
 * neither {@code +Infinity} nor the escape of half a surrogate pair.
 *
 * <p>A parser would make strings and tokens, at ten times the cost. Here a zero byte stands in after the value, so no loop
 * tests for its end. Each method returns the place after what it has passed, or {@link #INVALID}.
 */
final class JsonSyntax {
    private static final int INVALID = -1;
    private static final int MAX_DEPTH = 100_000;
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

    // Four letters each, little-endian.
    private static final int TRUE = 0x6575_7274;
    private static final int NULL = 0x6c6c_756e;
    private static final int FALS = 0x736c_6166;

    /** The bracket that closes each open object or array. */
    private byte[] closers = new byte[64];

    private JsonSyntax() {}

    static boolean isValid(StoredValues values, int count) {
        var syntax = new JsonSyntax();
        byte[] text = values.data;
        boolean valid = true;
        for (int i = 0; valid && i < count; i++) {
            int end = values.offsets[i] + values.lengths[i];
            byte following = text[end];
            text[end] = 0;
            valid = syntax.document(text, values.offsets[i]) == end;
            text[end] = following;
        }
        return valid;
    }

    private int document(byte[] text, int from) {
        int depth = 0;
        int at = space(text, from);
        while (at != INVALID) {
            byte first = text[at];
            boolean mayGoOn = first == '{' || first == '[';
            if (mayGoOn) {
                at = open(depth++, first) ? at + 1 : INVALID;
            } else {
                at = first == '"' ? string(text, at + 1) : scalar(text, at);
            }
            for (; ; depth--, at++, mayGoOn = false) {
                if (at == INVALID) {
                    return INVALID;
                }
                at = space(text, at);
                if (depth == 0) {
                    return at;
                }
                if (!mayGoOn && text[at] == ',') {
                    mayGoOn = true;
                    at = space(text, at + 1);
                }
                if (text[at] != closers[depth - 1]) {
                    break;
                }
            }
            if (!mayGoOn) {
                return INVALID;
            }
            at = closers[depth - 1] == '}' ? key(text, at) : at;
        }
        return INVALID;
    }

    private boolean open(int depth, byte bracket) {
        if (depth == closers.length) {
            closers = Arrays.copyOf(closers, 2 * depth);
        }
        closers[depth] = (byte) (bracket + ']' - '[');
        return depth < MAX_DEPTH;
    }

    private static int key(byte[] text, int from) {
        int at = text[from] == '"' ? string(text, from + 1) : INVALID;
        if (at == INVALID) {
            return INVALID;
        }
        at = space(text, at);
        return text[at] == ':' ? space(text, at + 1) : INVALID;
    }

    private static int space(byte[] text, int from) {
        int at = from;
        while (text[at] <= ' ' && (text[at] == ' ' || text[at] == '\n' || text[at] == '\t' || text[at] == '\r')) {
            at++;
        }
        return at;
    }

    /** Starts after the opening quote. */
    private static int string(byte[] text, int from) {
        int at = plainText(text, from);
        return text[at] == '"' ? at + 1 : escapedString(text, at);
    }

    /** Passes up to a quote, a backslash or a control character. */
    private static int plainText(byte[] text, int from) {
        for (int at = from; ; at += Long.BYTES) {
            long word = LittleEndian.longAt(text, at);
            // Flipping one bit puts the quote just above the control characters.
            long low = (word ^ (2 * EACH_BYTE)) - (' ' + 1) * EACH_BYTE;
            long stops = (low | ((word ^ ('\\' * EACH_BYTE)) - EACH_BYTE)) & ~word & (EACH_BYTE << 7);
            if (stops != 0) {
                return at + (Long.numberOfTrailingZeros(stops) >>> 3);
            }
        }
    }

    private static int escapedString(byte[] text, int from) {
        int at = from;
        while (text[at] == '\\') {
            at = switch (text[at + 1]) {
                case '"', '\\', '/', 'b', 'f', 'n', 'r', 't' -> at + 2;
                case 'u' -> codePoint(text, at);
                default -> INVALID;
            };
            if (at == INVALID) {
                return INVALID;
            }
            at = plainText(text, at);
        }
        return text[at] == '"' ? at + 1 : INVALID;
    }

    private static int codePoint(byte[] text, int at) {
        int unit = codeUnit(text, at);
        if (Character.isHighSurrogate((char) unit)) {
            return Character.isLowSurrogate((char) codeUnit(text, at + 6)) ? at + 12 : INVALID;
        }
        return unit == INVALID || Character.isLowSurrogate((char) unit) ? INVALID : at + 6;
    }

    /** The value of an escape with four hex digits. */
    private static int codeUnit(byte[] text, int from) {
        int unit = text[from] == '\\' && text[from + 1] == 'u' ? 0 : INVALID;
        for (int at = from + 2; at < from + 6 && unit != INVALID; at++) {
            unit = HexFormat.isHexDigit(text[at]) ? unit << 4 | HexFormat.fromHexDigit(text[at]) : INVALID;
        }
        return unit;
    }

    private static int scalar(byte[] text, int from) {
        int letters = LittleEndian.intAt(text, from);
        if (letters == TRUE || letters == NULL) {
            return from + 4;
        }
        if (letters == FALS) {
            return text[from + 4] == 'e' ? from + 5 : INVALID;
        }
        return number(text, text[from] == '-' ? from + 1 : from);
    }

    private static int number(byte[] text, int from) {
        int at = text[from] == '0' ? from + 1 : digits(text, from);
        if (at == INVALID) {
            return Math.max(word(text, from, "infinity"), Math.max(word(text, from, "inf"), word(text, from, "nan")));
        }
        at = text[at] == '.' ? digits(text, at + 1) : at;
        if (at != INVALID && (text[at] | ' ') == 'e') {
            return digits(text, text[at + 1] == '+' || text[at + 1] == '-' ? at + 2 : at + 1);
        }
        return at;
    }

    private static int digits(byte[] text, int from) {
        int at = from;
        while (text[at] >= '0' && text[at] <= '9') {
            at++;
        }
        return at > from ? at : INVALID;
    }

    /** In any case. */
    private static int word(byte[] text, int from, String letters) {
        for (int i = 0; i < letters.length(); i++) {
            if ((text[from + i] | ' ') != letters.charAt(i)) {
                return INVALID;
            }
        }
        return from + letters.length();
    }
}
