package shardproof.row;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * Reads a list as PostgreSQL prints an array, such as {@code {1,NULL,"a b"}}. It takes only what PostgreSQL prints, and
 * not all that it accepts: white space outside quotes, for one, would have to be dropped, and might be data.
 */
public final class ArrayText {
    private static final byte[] NULL = "NULL".getBytes(US_ASCII);

    private final byte[] text;
    private final int to;
    private final Elements elements;
    private int at;

    /** Reads the text of an element that is not NULL, and not bytes. */
    public interface Elements {
        void put(ValueWriter out, ColumnType type, byte[] text, int from, int to);
    }

    private ArrayText(byte[] text, int from, int to, Elements elements) {
        this.elements = elements;
        this.text = text;
        this.to = to;
        at = from;
    }

    public static void parse(Column list, byte[] text, int from, int to, Elements elements, ValueWriter out) {
        ArrayText reader = new ArrayText(text, from, to, elements);
        if (reader.accept('[')) {
            throw InvalidValueException.of("is an array with bounds of its own, which a list would lose");
        }
        reader.list(list, out);
        require(reader.at == to);
    }

    private void list(Column list, ValueWriter out) {
        require(accept('{'));
        Encoder inner = out.begin(ColumnType.LIST);
        if (!accept('}')) {
            do {
                element(list.children().getFirst(), inner);
            } while (accept(','));
            require(accept('}'));
        }
        out.end();
    }

    private void element(Column element, Encoder out) {
        if (at < to && text[at] == '{') {
            if (element.type() != ColumnType.LIST) {
                throw InvalidValueException.of("is an array with more dimensions than its type has lists");
            }
            list(element, out);
        } else if (accept('"')) {
            quoted(element.type(), out);
        } else {
            unquoted(element.type(), out);
        }
    }

    private void quoted(ColumnType type, Encoder out) {
        int start = at;
        int escapes = 0;
        for (; at < to && text[at] != '"'; at++) {
            escapes += accept('\\') ? 1 : 0;
        }
        require(accept('"'));
        int length = at - 1 - start - escapes;
        if (escapes == 0) {
            put(type, text, start, start + length, out);
            return;
        }
        byte[] plain = new byte[length];
        for (int from = start, done = 0; done < length; from++) {
            from += text[from] == '\\' ? 1 : 0;
            plain[done++] = text[from];
        }
        put(type, plain, 0, length, out);
    }

    private void unquoted(ColumnType type, Encoder out) {
        int start = at;
        while (at < to && !needsQuotes(text[at])) {
            at++;
        }
        require(at > start);
        if (Arrays.equals(text, start, at, NULL, 0, NULL.length)) {
            out.putNull();
            return;
        }
        // PostgreSQL quotes the text 'null', and reads it as NULL where it is not quoted.
        require(at - start != NULL.length || !new String(text, start, NULL.length, US_ASCII).equalsIgnoreCase("null"));
        put(type, text, start, at, out);
    }

    private void put(ColumnType type, byte[] source, int from, int to, Encoder out) {
        if (type == ColumnType.BYTES) {
            putHex(source, from, to, out);
        } else {
            elements.put(out, type, source, from, to);
        }
    }

    private static void putHex(byte[] source, int from, int to, Encoder out) {
        require(to - from >= 2 && source[from] == '\\' && source[from + 1] == 'x');
        try {
            byte[] bytes = HexFormat.of().parseHex(new String(source, from + 2, to - from - 2, US_ASCII));
            out.putBytes(ColumnType.BYTES, bytes, 0, bytes.length);
        } catch (IllegalArgumentException e) {
            throw InvalidValueException.of("holds bytes that are not in hex");
        }
    }

    private static boolean needsQuotes(byte character) {
        return switch (character) {
            case '{', '}', ',', '"', '\\', ' ', '\t', '\n', '\r', '\f', 0x0b -> true;
            default -> false;
        };
    }

    private boolean accept(char expected) {
        boolean found = at < to && text[at] == expected;
        at += found ? 1 : 0;
        return found;
    }

    private static void require(boolean condition) {
        if (!condition) {
            throw InvalidValueException.of("is not an array as PostgreSQL prints it, such as {1,2}");
        }
    }
}
