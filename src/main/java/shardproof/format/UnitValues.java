package shardproof.format;

import java.math.BigInteger;
import java.time.LocalDate;
import shardproof.job.Unit;
import shardproof.row.ColumnType;
import shardproof.row.Encoding;
import shardproof.row.InvalidValueException;
import shardproof.row.ValueWriter;

/** Gives stored values the meaning of a job's {@link Unit}, alike for files and for a database's tables. */
public record UnitValues(Unit unit, ColumnType type) {
    private static final int NANOS_PER_SECOND = 1_000_000_000;

    /** For a plain integer. */
    public void putCount(long number, ValueWriter out) {
        if (unit == Unit.DAYS) {
            require(number == (int) number, "is too many days for a date");
            out.putDate(number);
            return;
        }
        int perSecond = unit.perSecond();
        putSeconds(
                Math.floorDiv(number, perSecond),
                (long) Math.floorMod(number, perSecond) * (NANOS_PER_SECOND / perSecond),
                out);
    }

    /** For an encoded date or timestamp. */
    public void putMeant(byte[] encoded, ValueWriter out) {
        boolean finite = Encoding.payloadLength(encoded, 0) > 1;
        int at = Encoding.HEADER_BYTES;
        if (unit == Unit.SINCE_1970) {
            require(finite, "is no time since 1970");
            putSeconds(Encoding.longAt(encoded, at), Encoding.intAt(encoded, at + Long.BYTES), out);
            return;
        }
        require(finite, "is no day of a year");
        LocalDate day = LocalDate.ofEpochDay(Encoding.longAt(encoded, at));
        require(day.getDayOfYear() == 1, "is a date other than 1 January");
        out.putInt(day.getYear());
    }

    /** For the bytes of an unsigned number. */
    public void putDigits(byte[] bytes, int offset, int length, ValueWriter out) {
        require(length > 0 && length <= Long.BYTES, "is not a number of 1 to 8 bytes");
        byte[] digits = new byte[length];
        for (int i = 0; i < length; i++) {
            digits[i] = bytes[offset + (unit == Unit.BIG_ENDIAN ? i : length - 1 - i)];
        }
        BigInteger number = new BigInteger(1, digits);
        if (type == ColumnType.BOOL) {
            require(number.bitLength() <= 1, "cannot be read exactly as bool");
            out.putBool(number.signum() != 0);
        } else {
            out.putInt(number);
        }
    }

    private void putSeconds(long seconds, long nanos, ValueWriter out) {
        switch (type) {
            case TIMESTAMP -> out.putTimestamp(seconds, nanos);
            case INTERVAL -> out.putInterval(0, 0, seconds, nanos);
            // Whatever lies outside a day stays outside, and does not overflow.
            default -> out.putTime(Math.clamp(seconds, -1, Integer.MAX_VALUE) * (long) NANOS_PER_SECOND + nanos);
        }
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new InvalidValueException("the value " + otherwise);
        }
    }
}
