package shardproof.row;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Reads a {@code jsonb} value, by the grammar of RFC 8259. Its payload is one canonical value: a map for an object, a
 * list for an array, a decimal for a number, and a string, a bool or NULL. It is written by hand because a library's
 * parser turns each token into a Java string, which made it several times slower (journal/text-values.md).
 */
final class JsonText {
    private static final int MAX_DEPTH = 1000;
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final int END = 0;
    private static final int HEX_DIGITS = 4;
    private static final String ESCAPES = "\"\\/bfnrt";
    private static final String ESCAPED = "\"\\/\b\f\n\r\t";
    private static final byte[] TRUE = "true".getBytes(US_ASCII);
    private static final byte[] FALSE = "false".getBytes(US_ASCII);
    private static final byte[] NULL = "null".getBytes(US_ASCII);

    private final byte[] text;
    private final int end;
    private final Encoder out;
    private int at;

    private JsonText(byte[] text, int from, int to, Encoder out) {
        this.text = text;
        this.out = out;
        at = from;
        end = to;
    }

    static void parse(byte[] text, int from, int to, ValueWriter out) {
        JsonText reader = new JsonText(text, from, to, out.begin(ColumnType.JSONB));
        reader.value(0);
        reader.skipSpace();
        require(reader.at == to);
        out.end();
    }

    private void value(int depth) {
        switch (skipSpace()) {
            case '"' -> string();
            case '{' -> group(ColumnType.MAP, '}', depth + 1);
            case '[' -> group(ColumnType.LIST, ']', depth + 1);
            case 't' -> {
                word(TRUE);
                out.putBool(true);
            }
            case 'f' -> {
                word(FALSE);
                out.putBool(false);
            }
            case 'n' -> {
                word(NULL);
                out.putNull();
            }
            default -> number();
        }
    }

    private void group(ColumnType type, char closing, int depth) {
        if (depth > MAX_DEPTH) {
            throw InvalidValueException.of("is JSON that nests more than " + MAX_DEPTH + " deep");
        }
        at++;
        out.begin(type);
        if (skipSpace() != closing) {
            do {
                if (type == ColumnType.MAP) {
                    require(skipSpace() == '"');
                    string();
                    skipSpace();
                    require(accept(':'));
                }
                value(depth);
                skipSpace();
            } while (accept(','));
        }
        require(accept(closing));
        out.end();
    }

    private void word(byte[] word) {
        require(Arrays.equals(text, at, Math.min(at + word.length, end), word, 0, word.length));
        at += word.length;
    }

    private void number() {
        int start = at;
        accept('-');
        if (!accept('0')) {
            digits();
        }
        if (accept('.')) {
            digits();
        }
        if (accept('e') || accept('E')) {
            var _ = accept('+') || accept('-');
            digits();
        }
        NumberText.parseDecimal(text, start, at, false, out);
    }

    private void digits() {
        int start = at;
        while (peek() >= '0' && peek() <= '9') {
            at++;
        }
        require(at > start);
    }

    private void string() {
        int start = ++at;
        skipCharacters();
        if (peek() == '"') {
            out.putBytes(ColumnType.STRING, text, start, at++ - start);
            return;
        }
        out.begin(ColumnType.STRING).append(text, start, at - start);
        while (!accept('"')) {
            require(accept('\\'));
            escape();
            start = at;
            skipCharacters();
            out.append(text, start, at - start);
        }
        out.end();
    }

    /** Goes to the next quote, backslash or control character, through valid UTF-8. */
    private void skipCharacters() {
        int start = at;
        int next = start;
        long seen = 0;
        for (long stops = 0; stops == 0 && next < end; ) {
            long word = wordAt(next);
            // A byte's top bit is set if the subtraction borrows. A borrow can only mark bytes after the first stop.
            stops = (((word ^ '"' * EACH_BYTE) - EACH_BYTE)
                            | ((word ^ '\\' * EACH_BYTE) - EACH_BYTE)
                            | (word - ' ' * EACH_BYTE))
                    & ~word
                    & (EACH_BYTE << 7);
            seen |= word & (stops ^ (stops - 1));
            next += Long.numberOfTrailingZeros(stops) / Byte.SIZE;
        }
        at = Math.min(next, end);
        if ((seen & (EACH_BYTE << 7)) != 0 && !Utf8.isWellFormed(text, start, at - start)) {
            throw InvalidValueException.of("is not UTF-8");
        }
    }

    /** Little-endian, with zeros after the array's end. */
    private long wordAt(int offset) {
        return Long.reverseBytes(
                offset <= text.length - Long.BYTES
                        ? Encoding.longAt(text, offset)
                        : Encoding.longAt(Arrays.copyOfRange(text, offset, offset + Long.BYTES), 0));
    }

    private void escape() {
        int character;
        if (accept('u')) {
            char first = hex();
            character = first;
            if (Character.isSurrogate(first)) {
                char second = accept('\\') && accept('u') ? hex() : 0;
                if (!Character.isSurrogatePair(first, second)) {
                    throw InvalidValueException.of("holds a lone surrogate");
                }
                character = Character.toCodePoint(first, second);
            }
        } else {
            int kind = ESCAPES.indexOf(peek());
            require(kind >= 0);
            at++;
            character = ESCAPED.charAt(kind);
        }
        byte[] bytes = Character.toString(character).getBytes(UTF_8);
        out.append(bytes, 0, bytes.length);
    }

    private char hex() {
        int value = 0;
        for (int digit = 0; digit < HEX_DIGITS; digit++, at++) {
            require(HexFormat.isHexDigit(peek()));
            value = value << 4 | HexFormat.fromHexDigit(peek());
        }
        return (char) value;
    }

    /** Returns the character at which it stops. */
    private int skipSpace() {
        int next = peek();
        while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
            at++;
            next = peek();
        }
        return next;
    }

    private int peek() {
        return at < end ? text[at] & 0xff : END;
    }

    private boolean accept(char expected) {
        if (peek() != expected) {
            return false;
        }
        at++;
        return true;
    }

    private static void require(boolean condition) {
        if (!condition) {
            throw InvalidValueException.of("is not JSON");
        }
    }
}
