package shardproof.row;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static shardproof.row.Encoding.longAt;

import java.time.LocalDate;
import java.util.stream.IntStream;

/**
 * The short way through the one form of timestamp that exports hold in every row: {@code 2027-01-31 23:59:59.123456},
 * in UTC, read eight characters at a time. It declines all else, faults included, which {@link TimeText} then reads.
 */
final class UtcText {
    private static final int SECONDS_END = "2027-01-31 23:59:59".length();
    private static final long DATE = template("0000-00-");
    private static final long TIME = template("00:00:00");
    private static final long ZEROS = template("00000000");
    private static final long SHORT_OFFSET = template("+00\0\0\0\0\0");
    private static final long LONG_OFFSET = template("+00:00\0\0");
    private static final long TOP_BITS = 0x8080_8080_8080_8080L;

    // Added to a character's distance from its template, these reach the top bit after 9 for a digit, and else after 0.
    private static final long DATE_ROOM = 0x7676_7676_7f76_767fL;
    private static final long TIME_ROOM = 0x7676_7f76_767f_7676L;
    private static final long DIGITS_ROOM = 0x7676_7676_7676_7676L;

    private static final int FIRST_YEAR = 1970;
    private static final int YEARS = 130;

    /** The day on which each month starts, from January of the first year. */
    private static final int[] MONTH_STARTS = IntStream.rangeClosed(0, 12 * YEARS)
            .map(month -> (int)
                    LocalDate.of(FIRST_YEAR + month / 12, month % 12 + 1, 1).toEpochDay())
            .toArray();

    /** The nanoseconds that the last digit counts, by the number of digits. */
    private static final int[] NANOS = {0, 100_000_000, 10_000_000, 1_000_000, 100_000, 10_000, 1_000, 100, 10};

    private UtcText() {}

    static boolean parse(byte[] text, int from, int to, ValueWriter out) {
        if (to - from < SECONDS_END) {
            return false;
        }
        int end = to - zoneLength(longAt(text, to - Long.BYTES));
        int nanos = end == from + SECONDS_END ? 0 : nanos(text, from + SECONDS_END, end);
        long date = longAt(text, from) ^ DATE;
        long time = longAt(text, from + 11) ^ TIME;
        int dayTens = text[from + 8] - '0';
        int dayOnes = text[from + 9] - '0';
        if (!fits(date, DATE_ROOM) || !fits(time, TIME_ROOM) || (text[from + 10] != ' ' && text[from + 10] != 'T')) {
            return false;
        }
        int year = pair(date, 0) * 100 + pair(date, 2) - FIRST_YEAR;
        int month = pair(date, 5) - 1;
        int day = dayTens * 10 + dayOnes - 1;
        int hour = pair(time, 0);
        int minute = pair(time, 3);
        int second = pair(time, 6);
        int dateSigns = year | (YEARS - 1 - year) | month | (11 - month) | dayOnes | (9 - dayOnes) | day;
        if ((dateSigns | (23 - hour) | (59 - minute) | (59 - second) | nanos) < 0) {
            return false;
        }
        int epochDay = MONTH_STARTS[12 * year + month] + day;
        if (epochDay >= MONTH_STARTS[12 * year + month + 1]) {
            return false;
        }
        out.putTimestamp(((epochDay * 24L + hour) * 60 + minute) * 60 + second, nanos);
        return true;
    }

    /** Takes a text's last eight characters, and returns how many of them spell UTC. */
    private static int zoneLength(long last) {
        if (last << 40 == SHORT_OFFSET) {
            return "+00".length();
        }
        return last << 16 == LONG_OFFSET ? "+00:00".length() : (byte) last == 'Z' ? 1 : 0;
    }

    /** A point and one to eight digits, or else -1. */
    private static int nanos(byte[] text, int point, int end) {
        int count = end - point - 1;
        if (count < 1 || count > Long.BYTES || text[point] != '.') {
            return -1;
        }
        long digits = (longAt(text, end - Long.BYTES) ^ ZEROS) & (-1L >>> (Long.SIZE - count * Byte.SIZE));
        if (!fits(digits, DIGITS_ROOM)) {
            return -1;
        }
        return (((pair(digits, 0) * 100 + pair(digits, 2)) * 100 + pair(digits, 4)) * 100 + pair(digits, 6))
                * NANOS[count];
    }

    private static boolean fits(long distances, long room) {
        return ((distances | (distances + room)) & TOP_BITS) == 0;
    }

    /** The number that the digit at {@code index} and the next one make. */
    private static int pair(long digits, int index) {
        return (int) ((digits * 10 + (digits << Byte.SIZE)) >>> (Long.SIZE - Byte.SIZE * (index + 1))) & 0xff;
    }

    private static long template(String text) {
        return longAt(text.getBytes(US_ASCII), 0);
    }
}
