package shardproof.job;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.primitives.Floats;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    private static final Pattern BYTE_ESCAPE = Pattern.compile("\\\\x(\\p{XDigit}{2})");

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

    /** The value of a column that a source's file leaves to its folder, unless the name is inexact or ambiguous. */
    public static byte @Nullable [] exactly(ColumnType type, String text) {
        return losesNothing(type, text) && !isDuckDbsNull(text) ? asEnginesRead(type, text) : null;
    }

    /** By the rules for text in a file: an int has no leading zeros, and nothing is rounded. */
    static boolean losesNothing(ColumnType type, String text) {
        String decoded = percentDecode(text);
        return decoded != null && (decoded.equals(NULL_FOLDER) || Values.losesNothing(type, decoded));
    }

    /** DuckDB reads this as NULL, and wrote it for NULL up to version 1.4. Other engines take it for text. */
    private static boolean isDuckDbsNull(String text) {
        return text.equalsIgnoreCase("null");
    }

    /**
     * Each value for which a writer would make this folder, one encoding after another. A float of 32 bits is written in
     * its own shortest form. Bytes are written in hex, as the text that they spell, or with DuckDB's escapes.
     */
    static byte[] meanings(ColumnType type, String text) {
        Encoder values = new Encoder();
        byte[] usual = asEnginesRead(type, text);
        if (usual != null) {
            values.putEncoded(usual, 0);
        }
        if (isDuckDbsNull(text)) {
            values.putNull();
        }
        String decoded = percentDecode(text);
        if (decoded == null || decoded.equals(NULL_FOLDER)) {
            return values.toByteArray();
        }
        if (type == ColumnType.FLOAT && usual != null) {
            Float narrow = Floats.tryParse(decoded);
            if (narrow != null && Arrays.equals(usual, Values.parse(type, Float.toString(narrow)))) {
                values.putFloat(narrow);
            }
        } else if (type == ColumnType.BYTES) {
            byte[] spelt = decoded.getBytes(UTF_8);
            byte[] unescaped = BYTE_ESCAPE
                    .matcher(new String(spelt, ISO_8859_1))
                    .replaceAll(escape ->
                            Matcher.quoteReplacement(Character.toString(HexFormat.fromHexDigits(escape.group(1)))))
                    .getBytes(ISO_8859_1);
            values.putBytes(type, spelt, 0, spelt.length);
            values.putBytes(type, unescaped, 0, unescaped.length);
        }
        return values.toByteArray();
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
