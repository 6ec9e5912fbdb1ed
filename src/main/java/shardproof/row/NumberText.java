package shardproof.row;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import tools.jackson.core.io.NumberInput;

/** Reads numbers and truth values from ASCII text. The JDK's parsers alone would take any script's digits. */
final class NumberText {
    private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]++");
    private static final Pattern DECIMAL =
            Pattern.compile("[+-]?([0-9]++(\\.[0-9]*+)?|\\.[0-9]++)([eE][+-]?[0-9]{1,6})?");
    private static final CharMatcher EXPONENT = CharMatcher.anyOf("eE");
    private static final MathContext DOUBLE_DIGITS = new MathContext(17);
    private static final byte[] TRUE = "true".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] FALSE = "false".getBytes(StandardCharsets.US_ASCII);
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final int DIGITS_THAT_FIT_A_LONG = 18;
    private static final int[] POWERS_OF_TEN = {1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000};
    private static final int MAX_LENIENT_DIGITS = 150_000;
    private static final String TOO_LONG = "has more than " + ValueWriter.MAX_DIGITS + " digits";

    private NumberText() {}

    static boolean parseBool(byte[] text, int from, int to) {
        // The usual spellings need no string.
        byte[] word = from < to && text[from] == 't' ? TRUE : FALSE;
        if ((to - from == 1 || to - from == word.length) && Arrays.equals(text, from, to, word, 0, to - from)) {
            return word[0] == 't';
        }
        return switch (ascii(text, from, to).toLowerCase(Locale.ROOT)) {
            case "true", "t", "1" -> true;
            case "false", "f", "0" -> false;
            default -> throw InvalidValueException.of("is not true or false");
        };
    }

    /** An int has one spelling, since an archive that holds 501 for the text 00501 has lost something. */
    static void parseInt(byte[] text, int from, int to, boolean lenient, ValueWriter out) {
        if (!lenient && !isPlain(text, from, to)) {
            matching(INTEGER, text, from, to, "is not an integer");
            throw InvalidValueException.of(
                    "has a plus sign, a leading zero or a minus zero, which an int would lose; use the type string");
        }
        if (!parseShort(text, from, to, ColumnType.INT, out)) {
            String digits = matching(INTEGER, text, from, to, "is not an integer");
            requireShort(digits.length(), lenient);
            out.putInt(NumberInput.parseBigInteger(digits, true));
        }
    }

    static void parseDecimal(byte[] text, int from, int to, boolean lenient, ValueWriter out) {
        if (parseShort(text, from, to, ColumnType.DECIMAL, out)) {
            return;
        }
        NonFinite nonFinite = NonFinite.parse(text, from, to);
        if (nonFinite != null) {
            out.putNonFinite(ColumnType.DECIMAL, nonFinite);
            return;
        }
        String digits = matching(DECIMAL, text, from, to, "is not a decimal number");
        requireShort(digits.length(), lenient);
        BigDecimal value = NumberInput.parseBigDecimal(digits, true);
        if (Math.abs(value.scale()) > MAX_LENIENT_DIGITS) {
            throw InvalidValueException.of(TOO_LONG);
        }
        requireShort(Math.abs(value.scale()), lenient);
        out.putDecimal(value);
    }

    /** Takes only text that its double gives back, since two texts that round to one double would lose a difference. */
    static double parseFloat(byte[] text, int from, int to, boolean lenient) {
        NonFinite nonFinite = NonFinite.parse(text, from, to);
        if (nonFinite != null) {
            return Double.parseDouble(nonFinite.text);
        }
        String digits = matching(DECIMAL, text, from, to, "is not a number");
        double value = Double.parseDouble(digits);
        if (Double.isInfinite(value)) {
            throw InvalidValueException.of("is too large for a float");
        }
        if (!lenient && !spells(digits, value)) {
            throw InvalidValueException.of("has digits that a float would lose; use the type decimal");
        }
        return value;
    }

    /** Whether the text is the exact value of its nearest double, or a form of it with no digit to spare. */
    private static boolean spells(String digits, double nearest) {
        BigDecimal written = NumberInput.parseBigDecimal(digits, true);
        BigDecimal exact = new BigDecimal(nearest);
        if (written.compareTo(exact) == 0) {
            return true;
        }
        // A double this large is printed with an exponent, so zeros that are written out are an integer's own.
        if (nearest == 0 || (Math.ulp(nearest) > 1 && EXPONENT.matchesNoneOf(digits))) {
            return false;
        }
        if (written.compareTo(BigDecimal.valueOf(nearest)) == 0) {
            return true;
        }
        // PostgreSQL prints one digit more than Java where the shorter form lies halfway between two doubles.
        int precision = written.round(DOUBLE_DIGITS).stripTrailingZeros().precision();
        BigDecimal shorter = precision == 1 ? BigDecimal.ZERO : exact.round(new MathContext(precision - 1));
        BigDecimal gap = shorter.subtract(exact).abs();
        return written.compareTo(exact.round(new MathContext(precision))) == 0
                && gap.add(gap).compareTo(new BigDecimal(Math.ulp(nearest))) >= 0;
    }

    /**
     * Reads the common form, up to 18 digits with perhaps a sign and a point. It takes eight characters at once, since
     * the end of a loop over them is mostly mispredicted, and so needs a word of room after the text.
     */
    private static boolean parseShort(byte[] text, int from, int to, ColumnType type, ValueWriter out) {
        if (from == to || to > text.length - Long.BYTES) {
            return false;
        }
        int sign = (((text[from] & 0xff) ^ '-') - 1) >> 31;
        int start = from - sign;
        if (start == to || to - start > DIGITS_THAT_FIT_A_LONG) {
            return false;
        }
        long unscaled = 0;
        int scale = 0;
        do {
            int count = Math.min(to - start, Long.BYTES);
            long digits = (Encoding.longAt(text, start) ^ ('0' * EACH_BYTE)) >>> (Long.SIZE - Byte.SIZE * count);
            long others = (digits | (digits + (0x80 - 10) * EACH_BYTE)) & (EACH_BYTE << 7);
            start += count;
            if (others != 0) {
                int after = Long.numberOfTrailingZeros(others) / Byte.SIZE;
                boolean onePoint = scale == 0 && Long.bitCount(others) == 1 && text[start - 1 - after] == '.';
                scale = to - start + after;
                if (!onePoint || scale == 0 || type != ColumnType.DECIMAL) {
                    return false;
                }
                long fraction = (1L << (Byte.SIZE * after)) - 1;
                digits = ((digits >>> Byte.SIZE) & ~fraction) | (digits & fraction);
                count--;
            }
            unscaled = unscaled * POWERS_OF_TEN[count] + valueOf(digits);
        } while (start < to);
        if (type == ColumnType.DECIMAL) {
            out.putDecimal((unscaled ^ sign) - sign, scale);
        } else {
            out.putInt((unscaled ^ sign) - sign);
        }
        return true;
    }

    /** Takes eight digits, one in each byte. */
    static long valueOf(long digits) {
        long pairs = (digits + (digits >>> 8) * 10) & 0x00ff_00ff_00ff_00ffL;
        long fours = (pairs + (pairs >>> 16) * 100) & 0x0000_ffff_0000_ffffL;
        return (fours + (fours >>> 32) * 10_000) & 0xffff_ffffL;
    }

    /** The text, if it is a decimal number of a bounded length. */
    static String digits(byte[] text, int from, int to) {
        requireShort(to - from, false);
        return matching(DECIMAL, text, from, to, "is not a number");
    }

    private static String matching(Pattern pattern, byte[] text, int from, int to, String cause) {
        String string = ascii(text, from, to);
        if (!pattern.matcher(string).matches()) {
            throw InvalidValueException.of(cause);
        }
        return string;
    }

    private static boolean isPlain(byte[] text, int from, int to) {
        int first = from < to && text[from] == '-' ? from + 1 : from;
        return first < to && text[first] != '+' && (text[first] != '0' || to - from == 1);
    }

    private static void requireShort(int digits, boolean lenient) {
        if (digits > ValueWriter.MAX_DIGITS && !lenient) {
            throw InvalidValueException.of(TOO_LONG);
        }
    }

    private static String ascii(byte[] text, int from, int to) {
        if (to - from > MAX_LENIENT_DIGITS) {
            throw InvalidValueException.of(TOO_LONG);
        }
        return new String(text, from, to - from, StandardCharsets.US_ASCII);
    }
}
