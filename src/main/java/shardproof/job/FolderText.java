package shardproof.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.InvalidValueException;
import shardproof.row.Values;

/** Reads a column's value from a folder's name. Each method gives the canonical encoding, or null for no such value. */
public final class FolderText {
    /** The name under which Hive, Spark and DuckDB file the rows whose partition column is NULL. */
    public static final String NULL_FOLDER = "__HIVE_DEFAULT_PARTITION__";

    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

    private FolderText() {}

    /** As a placeholder matches it: an int must be padded with zeros to {@code width}, and no further. */
    static byte @Nullable [] asSpelt(ColumnType type, int width, String text) {
        String decoded = percentDecode(text);
        boolean misspelt = decoded == null
                || (type == ColumnType.INT && !decoded.equals(NULL_FOLDER) && !isSpeltInt(decoded, width));
        return misspelt ? null : asEnginesRead(type, text);
    }

    /** As a query engine takes it from a folder {@code name=value}. */
    public static byte @Nullable [] asEnginesRead(ColumnType type, String text) {
        String decoded = percentDecode(text);
        if (decoded == null) {
            return null;
        }
        if (decoded.equals(NULL_FOLDER)) {
            Encoder encoder = new Encoder();
            encoder.putNull();
            return encoder.toByteArray();
        }
        try {
            return type.isNested() ? null : Values.parse(type, decoded);
        } catch (InvalidValueException notOfThisType) {
            return null;
        }
    }

    /** As {@link #asEnginesRead}, under the rules for text in a file: an int has no leading zeros, and nothing is rounded. */
    public static byte @Nullable [] exactly(ColumnType type, String text) {
        String decoded = percentDecode(text);
        boolean exact = decoded != null && (decoded.equals(NULL_FOLDER) || Values.losesNothing(type, decoded));
        return exact ? asEnginesRead(type, text) : null;
    }

    /** Only the spelling that printf gives: the application would never look for a row under another. */
    static boolean isSpeltInt(String text, int width) {
        boolean negative = text.startsWith("-");
        String digits = negative ? text.substring(1) : text;
        if (digits.isEmpty() || !DIGIT.matchesAllOf(digits) || text.length() < width) {
            return false;
        }
        if (negative && CharMatcher.is('0').matchesAllOf(digits)) {
            return false;
        }
        return digits.charAt(0) != '0' || digits.length() == 1 || text.length() == width;
    }

    /** The JDK's decoders turn invalid UTF-8 into U+FFFD, which would give two folders one value. */
    static @Nullable String percentDecode(String text) {
        if (text.indexOf('%') < 0) {
            return text;
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        int from = 0;
        for (int at = text.indexOf('%'); at >= 0; at = text.indexOf('%', from)) {
            if (at + 3 > text.length()
                    || !HexFormat.isHexDigit(text.charAt(at + 1))
                    || !HexFormat.isHexDigit(text.charAt(at + 2))) {
                return null;
            }
            bytes.writeBytes(text.substring(from, at).getBytes(UTF_8));
            bytes.write(HexFormat.fromHexDigits(text, at + 1, at + 3));
            from = at + 3;
        }
        bytes.writeBytes(text.substring(from).getBytes(UTF_8));
        return Utf8.isWellFormed(bytes.toByteArray()) ? bytes.toString(UTF_8) : null;
    }
}
