package shardproof.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.HexFormat;
import java.util.stream.Collectors;
import shardproof.row.ColumnType;
import shardproof.row.Encoding;
import shardproof.row.Values;

/** How a selection spells a value. A byte of a string that is not UTF-8 is the lone surrogate U+DC00 plus that byte, which no text has. */
public final class SelectedText {
    private static final int BYTE_BASE = 0xdc00;

    private SelectedText() {}

    /** The spelling of an encoded string. */
    static String of(byte[] encoded) {
        ByteBuffer bytes = ByteBuffer.wrap(encoded, Encoding.HEADER_BYTES, Encoding.payloadLength(encoded, 0));
        CharBuffer text = CharBuffer.allocate(bytes.remaining());
        CharsetDecoder decoder = UTF_8.newDecoder();
        while (decoder.decode(bytes, text, true).isError()) {
            text.put((char) (BYTE_BASE + Byte.toUnsignedInt(bytes.get())));
        }
        return text.flip().toString();
    }

    /** As {@link Values#parse}. */
    public static byte[] parse(ColumnType type, String text) {
        if (!Values.isText(type) || text.codePoints().noneMatch(SelectedText::isByte)) {
            return Values.parse(type, text);
        }
        return Values.fromDisplay(
                type,
                text.codePoints()
                        .mapToObj(point -> isByte(point) || point == '\\'
                                ? "\\x" + HexFormat.of().toHexDigits((byte) point)
                                : Character.toString(point))
                        .collect(Collectors.joining()));
    }

    private static boolean isByte(int codePoint) {
        return codePoint >= BYTE_BASE + 0x80 && codePoint <= BYTE_BASE + 0xff;
    }
}
