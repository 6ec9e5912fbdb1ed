package shardproof.row;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.stream.DoubleStream;
import tools.jackson.core.io.NumberInput;

/**
 * Reads a float of a known width from the text that a program has printed for it. The nearest float must round back to the
 * digits given, or have them as its shortest decimal. Any other text holds digits that the float would lose.
 */
public enum FloatText {
    DOUBLE(15),
    SINGLE(6);

    /** These and all numbers of up to 15 digits are doubles, so their quotient is the nearest double. */
    private static final double[] POWERS_OF_TEN =
            DoubleStream.iterate(1, power -> power * 10).limit(23).toArray();

    private static final int LONGEST_WORD = "-infinity".length();

    /** A float of the normal range rounds back to any number whose digits are less than this. */
    private final long safeDigits;

    FloatText(int safeLength) {
        safeDigits = Math.powExact(10L, safeLength);
    }

    public double parse(byte[] text, int from, int to) {
        int start = from < to && text[from] == '-' ? from + 1 : from;
        long digits = 0;
        int point = -1;
        int at = start;
        for (; at < to && digits < Long.MAX_VALUE / 100; at++) {
            if (text[at] >= '0' && text[at] <= '9') {
                digits = digits * 10 + text[at] - '0';
            } else if (text[at] == '.' && point < 0) {
                point = at;
            } else {
                break;
            }
        }
        int scale = point < 0 ? 0 : to - 1 - point;
        if (at < to || to - start == (point < 0 ? 0 : 1) || scale >= POWERS_OF_TEN.length) {
            return parseAny(text, from, to);
        }
        if (this == DOUBLE && digits < safeDigits) {
            double value = digits / POWERS_OF_TEN[scale];
            return start > from ? -value : value;
        }
        String plain = new String(text, from, to - from, US_ASCII);
        double nearest = nearest(plain);
        return digits < safeDigits || shortest(nearest).equals(plain) ? nearest : checked(plain, nearest);
    }

    private double parseAny(byte[] text, int from, int to) {
        String word = to - from > LONGEST_WORD ? "" : new String(text, from, to - from, US_ASCII);
        return switch (word.toLowerCase(Locale.ROOT)) {
            case "nan" -> Double.NaN;
            case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> {
                String digits = NumberText.digits(text, from, to);
                yield checked(digits, nearest(digits));
            }
        };
    }

    private double nearest(String digits) {
        return this == DOUBLE ? NumberInput.parseDouble(digits, true) : NumberInput.parseFloat(digits, true);
    }

    private String shortest(double value) {
        return this == DOUBLE ? Double.toString(value) : Float.toString((float) value);
    }

    private double checked(String digits, double nearest) {
        if (Double.isInfinite(nearest)) {
            throw InvalidValueException.of("is too large for a float");
        }
        BigDecimal written = new BigDecimal(digits);
        if (nearest == 0 ? written.signum() == 0 : givesBack(written, nearest)) {
            return nearest;
        }
        throw InvalidValueException.of(
                this == DOUBLE
                        ? "has digits that a float would lose; use the type decimal"
                        : "has digits that a 32-bit float would lose; leave out the unit float32");
    }

    private boolean givesBack(BigDecimal written, double nearest) {
        if (written.compareTo(new BigDecimal(shortest(nearest))) == 0) {
            return true;
        }
        BigDecimal gap = written.subtract(new BigDecimal(nearest)).abs();
        return gap.add(gap).compareTo(written.ulp()) <= 0;
    }
}
