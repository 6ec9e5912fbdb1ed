package shardproof.row;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/** Gives each value its canonical payload. Equal meanings give equal bytes, whichever method is called. */
public abstract sealed class ValueWriter permits Encoder, ColumnVector {
    /** Four times the greatest precision that PostgreSQL lets a column declare. The bound keeps arithmetic short. */
    public static final int MAX_DIGITS = 4_000;

    static final int NANOS_PER_SECOND = 1_000_000_000;
    static final long NANOS_PER_DAY = 86_400L * NANOS_PER_SECOND;

    public abstract void putNull();

    /**
     * Starts a value whose payload is all that the returned encoder takes until this writer's {@link #end}: a list's
     * elements, a map's keys and values in turn, or a struct's fields in the order of {@link Column#children}.
     */
    public abstract Encoder begin(ColumnType type);

    /** Ends the value that was begun last. It sorts a map's entries, and refuses a repeated or NULL key. */
    public abstract void end();

    /** Appends a payload as it is: that of a string, of bytes or of json. */
    public abstract void putBytes(ColumnType type, byte[] source, int offset, int length);

    /** Appends a payload of at most 16 bytes, given as two big-endian words whose other bytes are zero. */
    abstract void putWords(ColumnType type, int length, long first, long second);

    public final void putBool(boolean value) {
        putByte(ColumnType.BOOL, value ? 1 : 0);
    }

    public final void putInt(long value) {
        putWords(ColumnType.INT, Long.BYTES, value, 0);
    }

    public final void putInt(BigInteger value) {
        if (value.bitLength() < Long.SIZE) {
            putInt(value.longValue());
        } else {
            byte[] payload = value.toByteArray();
            putBytes(ColumnType.INT, payload, 0, payload.length);
        }
    }

    public final void putDecimal(long unscaled, int scale) {
        while (unscaled != 0 && unscaled % 10 == 0) {
            unscaled /= 10;
            scale--;
        }
        long head = unscaled == 0 ? 0 : (long) scale << Integer.SIZE;
        putWords(
                ColumnType.DECIMAL,
                Integer.BYTES + Long.BYTES,
                head | unscaled >>> Integer.SIZE,
                unscaled << Integer.SIZE);
    }

    public final void putDecimal(BigDecimal value) {
        BigDecimal shortest = value.stripTrailingZeros();
        BigInteger unscaled = shortest.unscaledValue();
        if (unscaled.bitLength() < Long.SIZE) {
            putDecimal(unscaled.longValue(), shortest.scale());
            return;
        }
        byte[] digits = unscaled.toByteArray();
        byte[] payload = ByteBuffer.allocate(Integer.BYTES + digits.length)
                .putInt(shortest.scale())
                .put(digits)
                .array();
        putBytes(ColumnType.DECIMAL, payload, 0, payload.length);
    }

    /** Every NaN becomes the same one, and the sign of a zero is kept. */
    public final void putFloat(double value) {
        putWords(ColumnType.FLOAT, Long.BYTES, Double.doubleToLongBits(value), 0);
    }

    public final void putUuid(long high, long low) {
        putWords(ColumnType.UUID, Encoding.UUID_BYTES, high, low);
    }

    public final void putDate(long epochDay) {
        putWords(ColumnType.DATE, Long.BYTES, epochDay, 0);
    }

    /** The day's end is a time too, which PostgreSQL prints as 24:00:00. */
    public final void putTime(long nanoOfDay) {
        if (nanoOfDay < 0 || nanoOfDay > NANOS_PER_DAY) {
            throw InvalidValueException.of("is not a time of day");
        }
        putWords(ColumnType.TIME, Long.BYTES, nanoOfDay, 0);
    }

    /** Appends PostgreSQL's {@code infinity} or {@code -infinity} as a date, a timestamp, an interval or a decimal. */
    public final void putInfinity(ColumnType type, boolean positive) {
        putNonFinite(type, positive ? NonFinite.INFINITY : NonFinite.NEGATIVE_INFINITY);
    }

    /** The nanoseconds may have any sign and size. */
    public final void putTimestamp(long epochSecond, long nanos) {
        if (nanos < 0 || nanos >= NANOS_PER_SECOND) {
            epochSecond = Math.addExact(epochSecond, Math.floorDiv(nanos, NANOS_PER_SECOND));
            nanos = Math.floorMod(nanos, NANOS_PER_SECOND);
        }
        putWords(ColumnType.TIMESTAMP, Encoding.TIMESTAMP_BYTES, epochSecond, nanos << Integer.SIZE);
    }

    /** No part carries into another, but the nanoseconds may have any sign and size. */
    public final void putInterval(long months, long days, long seconds, long nanos) {
        byte[] payload = ByteBuffer.allocate(Encoding.INTERVAL_BYTES)
                .putLong(months)
                .putLong(days)
                .putLong(Math.addExact(seconds, Math.floorDiv(nanos, NANOS_PER_SECOND)))
                .putInt(Math.floorMod(nanos, NANOS_PER_SECOND))
                .array();
        putBytes(ColumnType.INTERVAL, payload, 0, payload.length);
    }

    /** As {@link #putText(ColumnType, byte[], int, int)}, and reads a list as PostgreSQL prints an array. */
    public final void putText(Column column, byte[] text, int from, int to) {
        if (column.type() == ColumnType.LIST) {
            ArrayText.parse(column, text, from, to, ValueWriter::putText, this);
        } else {
            putText(column.type(), text, from, to);
        }
    }

    /** As {@link #putTextLeniently(ColumnType, byte[], int, int)}, for a list too. */
    public final void putTextLeniently(Column column, byte[] text, int from, int to) {
        if (column.type() == ColumnType.LIST) {
            ArrayText.parse(column, text, from, to, ValueWriter::putTextLeniently, this);
        } else {
            putTextLeniently(column.type(), text, from, to);
        }
    }

    /** Also takes what only earlier releases took, so that the shards which they released can still be audited. */
    public final void putTextLeniently(ColumnType type, byte[] text, int from, int to) {
        switch (type) {
            case INT -> NumberText.parseInt(text, from, to, true, this);
            case DECIMAL -> NumberText.parseDecimal(text, from, to, true, this);
            case FLOAT -> putFloat(NumberText.parseFloat(text, from, to, true));
            default -> putText(type, text, from, to);
        }
    }

    /** Appends the value that a text stands for, or throws {@link InvalidValueException}. */
    public final void putText(ColumnType type, byte[] text, int from, int to) {
        switch (type) {
            case STRING, BYTES, JSON -> putBytes(type, text, from, to - from);
            case UUID -> UuidText.parse(text, from, to, this);
            case DATE -> TimeText.parseDate(text, from, to, this);
            case TIMESTAMP -> TimeText.parseTimestamp(text, from, to, this);
            case BOOL -> putBool(NumberText.parseBool(text, from, to));
            case INT -> NumberText.parseInt(text, from, to, false, this);
            case DECIMAL -> NumberText.parseDecimal(text, from, to, false, this);
            case FLOAT -> putFloat(NumberText.parseFloat(text, from, to, false));
            case TIME -> TimeText.parseTime(text, from, to, this);
            case INTERVAL -> IntervalText.parse(text, from, to, this);
            case JSONB -> JsonText.parse(text, from, to, this);
            case LIST, MAP, STRUCT ->
                throw InvalidValueException.of("is text, which cannot be read as a " + type.text());
        }
    }

    final void putNonFinite(ColumnType type, NonFinite value) {
        putByte(type, value.payload);
    }

    private void putByte(ColumnType type, long value) {
        putWords(type, 1, value << (Long.SIZE - Byte.SIZE), 0);
    }
}
