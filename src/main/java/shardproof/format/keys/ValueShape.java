package shardproof.format.keys;

import static shardproof.row.Encoding.HEADER_BYTES;
import static shardproof.row.Encoding.intAt;
import static shardproof.row.Encoding.longAt;

import com.google.common.base.Utf8;
import java.math.BigDecimal;
import java.math.BigInteger;
import shardproof.row.ColumnType;
import shardproof.row.Encoding;
import shardproof.row.Values;

/**
 * What some values of one key column ask of a Parquet type. A job's types have no width, and all files of a list must have
 * one schema, so the type is chosen only once every key has been seen.
 *
 * @param digits the most before the point, of decimals and of ints beyond 64 bits
 * @param scale the most after it. It is 9 for times that need nanoseconds.
 * @param distant whether a timestamp lies beyond the years that nanoseconds can count
 * @param irregular whether a value fits no Parquet type of its kind, as an infinite date or a string that is not UTF-8
 */
public record ValueShape(int digits, int scale, boolean distant, boolean irregular) {
    public static final ValueShape PLAIN = new ValueShape(0, 0, false, false);

    static final int MAX_DIGITS = 38;
    static final int NANOS_SCALE = 9;

    private static final ValueShape IRREGULAR = new ValueShape(0, 0, false, true);
    private static final long MOST_SECONDS_IN_NANOS = Long.MAX_VALUE / 1_000_000_000 - 1;
    private static final long MOST_SECONDS_IN_MICROS = Long.MAX_VALUE / 1_000_000 - 1;

    /** Of the canonical value that starts at {@code offset}. */
    public static ValueShape of(ColumnType type, byte[] key, int offset) {
        int at = offset + HEADER_BYTES;
        int length = Encoding.payloadLength(key, offset);
        boolean finite = length > 1;
        return switch (type) {
            case INT -> length == Long.BYTES ? PLAIN : ofNumber(new BigDecimal(new BigInteger(key, at, length)));
            case DECIMAL -> finite ? ofNumber(Values.decimalAt(key, offset)) : IRREGULAR;
            case STRING, JSON -> Utf8.isWellFormed(key, at, length) ? PLAIN : IRREGULAR;
            case DATE -> finite && longAt(key, at) == (int) longAt(key, at) ? PLAIN : IRREGULAR;
            case TIME -> ofTime(0, longAt(key, at));
            case TIMESTAMP -> finite ? ofTime(longAt(key, at), intAt(key, at + Long.BYTES)) : IRREGULAR;
            default -> PLAIN;
        };
    }

    public ValueShape plus(ValueShape other) {
        return equals(other)
                ? this
                : new ValueShape(
                        Math.max(digits, other.digits),
                        Math.max(scale, other.scale),
                        distant || other.distant,
                        irregular || other.irregular);
    }

    /** Whether one Parquet type of the column's kind holds every value exactly. */
    boolean fits() {
        return !irregular && (long) digits + scale <= MAX_DIGITS && !(distant && scale == NANOS_SCALE);
    }

    private static ValueShape ofNumber(BigDecimal number) {
        return new ValueShape(
                Math.clamp((long) number.precision() - number.scale(), 0, Integer.MAX_VALUE),
                Math.max(0, number.scale()),
                false,
                false);
    }

    private static ValueShape ofTime(long seconds, long nanos) {
        long distance = seconds < 0 ? ~seconds : seconds;
        return new ValueShape(
                0,
                nanos % 1000 == 0 ? 0 : NANOS_SCALE,
                distance >= MOST_SECONDS_IN_NANOS,
                distance >= MOST_SECONDS_IN_MICROS);
    }
}
