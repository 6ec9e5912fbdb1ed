package shardproof.job;

import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a query engine may make of a folder's value when it guesses the column's type from the name. */
public final class GuessedValue {
    private static final int MAX_LENGTH = 100;
    private static final Pattern NUMBER =
            Pattern.compile("[+-]?([0-9]+(_[0-9]+)*\\.?[0-9]*|\\.[0-9]+)(e[+-]?[0-9]{1,3})?");
    private static final Pattern OTHER_BASE = Pattern.compile("0x[0-9a-f]+|0b[01]+");
    private static final Pattern TIME = Pattern.compile("([0-9]{4})[-/]([0-9]{1,2})[-/]([0-9]{1,2})"
            + "(?:[ t]([0-9]{1,2}):([0-9]{1,2})(?::([0-9]{1,2})(?:\\.([0-9]{1,9}))?)? ?(z|[+-][0-9:]{2,5})?)?");

    /** Spark takes the suffixes of Java's literals, and DuckDB takes these words for dates. */
    private static final Pattern ODD_LITERAL = Pattern.compile("(?i)" + NUMBER + "[df]|-?inf(inity)?|epoch");

    /** Spark reads any other number as a double. */
    private static final Pattern EXACT_NUMBER = Pattern.compile("-?[0-9]{1,38}");

    private GuessedValue() {}

    /** Whether an engine may give back another text than the folder holds. */
    public static boolean mayChange(String text) {
        return !of(text).equals(text)
                || (text.length() <= MAX_LENGTH && (ODD_LITERAL.matcher(text).matches() || isRounded(text)));
    }

    private static boolean isRounded(String text) {
        return NUMBER.matcher(text).matches()
                && !EXACT_NUMBER.matcher(text).matches()
                && BigDecimal.valueOf(Double.parseDouble(text)).compareTo(new BigDecimal(text)) != 0;
    }

    /** One text for all spellings of a number, a time or a truth value. Any other text stays as it is. */
    public static String of(String text) {
        String bare = Ascii.toLowerCase(text.strip());
        if (bare.length() > MAX_LENGTH) {
            return text;
        }
        if (NUMBER.matcher(bare).matches()) {
            return new BigDecimal(bare.replace("_", "")).stripTrailingZeros().toPlainString();
        }
        if (OTHER_BASE.matcher(bare).matches()) {
            return new BigInteger(bare.substring(2), bare.startsWith("0x") ? 16 : 2).toString();
        }
        Matcher time = TIME.matcher(bare);
        try {
            return time.matches() ? timeOf(time) : bare.equals("true") || bare.equals("false") ? bare : text;
        } catch (DateTimeException noSuchTime) {
            return text;
        }
    }

    private static String timeOf(Matcher parts) {
        int nanos = new BigDecimal("0." + Objects.toString(parts.group(7), "0"))
                .movePointRight(9)
                .intValue();
        ZoneOffset offset = ZoneOffset.of(Ascii.toUpperCase(Objects.toString(parts.group(8), "Z")));
        LocalDateTime time = LocalDate.of(number(parts, 1), number(parts, 2), number(parts, 3))
                .atTime(number(parts, 4), number(parts, 5), number(parts, 6), nanos)
                .minusSeconds(offset.getTotalSeconds());
        return time.toLocalTime().equals(LocalTime.MIDNIGHT)
                ? time.toLocalDate().toString()
                : ISO_LOCAL_DATE_TIME.format(time).replace('T', ' ');
    }

    private static int number(Matcher parts, int group) {
        return Integer.parseInt(Objects.toString(parts.group(group), "0"));
    }
}
