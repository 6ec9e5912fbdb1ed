package shardproof.format.parquet;

import org.apache.parquet.format.Type;
import shardproof.format.Meanings;
import shardproof.format.parquet.StoredColumn.Meaning;
import shardproof.job.TableSettings;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.InvalidValueException;
import shardproof.row.ValueWriter;

/**
 * Reads one leaf's stored dates, times or timestamps.
 *
 * @param perSecond the stored units in a second, or 0 for INT96
 * @param hasInfinity whether the greatest number and its negative stand for infinity, as DuckDB stores it
 * @param onlyMicros whether an INT96 may hold no part of a microsecond
 */
record Times(int perSecond, DayCount dayCount, boolean hasInfinity, boolean onlyMicros) {
    private static final int SECONDS_PER_DAY = 86_400;
    private static final int MICROS_PER_SECOND = 1_000_000;
    private static final int NANOS_PER_SECOND = 1_000_000_000;

    /** Every calendar agrees on these, and none stands for infinity. */
    private static final Bounds SINCE_EPOCH = new Bounds.Integers(0, Long.MAX_VALUE - 1, 0);

    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

    /**
     * @param lenient whether old values whose calendar is unknown, or that 0.3.0 misread, are taken as they are stored
     */
    static Times of(StoredColumn stored, Writer writer, Meanings meanings, boolean lenient) {
        boolean former = meanings == Meanings.UNTIL_0_3;
        Calendars calendars = meanings == Meanings.TODAY ? writer.calendars() : writer.formerCalendars();
        boolean nanos = stored.parameter() == NANOS_PER_SECOND;
        DayCount count;
        if (stored.meaning() == Meaning.DATE) {
            count = calendars.dates();
        } else if (stored.physical() == Type.INT96) {
            count = calendars.int96();
        } else {
            // Spark shifts only its own kind of instant.
            count = stored.annotation().zoneless() || nanos ? DayCount.ISO : calendars.instants();
        }
        if (count.onceReadAsIso() && (former || count.hybridZone() == null)) {
            count = lenient ? DayCount.ISO : DayCount.unknownDates(true);
        }
        if (count.isInRevisedZone() && !lenient) {
            count = DayCount.unknownZone();
        }
        // The greatest count of nanoseconds is a day in 2262, which other writers mean as it stands.
        return new Times(stored.parameter(), count, !former && (!nanos || writer.isDuckDb()), false);
    }

    /** Iceberg's readers take every day as ISO's, whatever the footer says. Those of both formats cut an INT96 to microseconds. */
    Times inTable(TableSettings.Format format) {
        return new Times(
                perSecond, format == TableSettings.Format.ICEBERG ? DayCount.ISO : dayCount, hasInfinity, true);
    }

    /** The stored days that mean what they say. */
    Bounds unchangedDays() {
        return new Bounds.Integers(
                Math.max(dayCount.agreesFromSecond() / SECONDS_PER_DAY, 1 - Integer.MAX_VALUE),
                Integer.MAX_VALUE - 1,
                0);
    }

    void putDate(long day, ValueWriter out) {
        if (Math.abs(day) == Integer.MAX_VALUE && hasInfinity) {
            out.putInfinity(ColumnType.DATE, day > 0);
        } else {
            out.putDate(dayCount.toIso(day * SECONDS_PER_DAY) / SECONDS_PER_DAY);
        }
    }

    void putTime(long units, ValueWriter out) {
        // Whatever lies outside a day stays outside, and does not overflow.
        out.putTime(Math.clamp(units, -1, 2L * SECONDS_PER_DAY * perSecond) * (NANOS_PER_SECOND / perSecond));
    }

    boolean isWithinDay(long units) {
        return units >= 0 && units <= (long) SECONDS_PER_DAY * perSecond;
    }

    void putDuration(long units, ValueWriter out) {
        out.putInterval(
                0,
                0,
                Math.floorDiv(units, perSecond),
                (long) Math.floorMod(units, perSecond) * (NANOS_PER_SECOND / perSecond));
    }

    /** Parquet's INTERVAL is three unsigned numbers: months, days and milliseconds. */
    static void putInterval(byte[] bytes, int offset, ValueWriter out) {
        out.putInterval(
                Integer.toUnsignedLong(LittleEndian.intAt(bytes, offset)),
                Integer.toUnsignedLong(LittleEndian.intAt(bytes, offset + Integer.BYTES)),
                0,
                Integer.toUnsignedLong(LittleEndian.intAt(bytes, offset + 2 * Integer.BYTES))
                        * (NANOS_PER_SECOND / 1_000));
    }

    void putTimestamp(long units, ValueWriter out) {
        if (perSecond == MICROS_PER_SECOND) {
            putTimestamp(units, MICROS_PER_SECOND, out);
        } else {
            putTimestamp(units, perSecond, out);
        }
    }

    void putTimestamps(StoredValues values, int count, ColumnVector out) {
        long[] units = values.numbers;
        if (perSecond > 1 && SINCE_EPOCH.contains(values, count)) {
            out.putTimestamps(units, count, perSecond);
        } else if (perSecond > 0) {
            for (int i = 0; i < count; i++) {
                putTimestamp(units[i], out);
            }
        } else {
            for (int i = 0; i < count; i++) {
                putInt96(values.data, values.offsets[i], out);
            }
        }
    }

    static long dayOfInt96(byte[] bytes, int offset) {
        return LittleEndian.intAt(bytes, offset + Long.BYTES) - JULIAN_DAY_OF_EPOCH;
    }

    void putInt96(byte[] bytes, int offset, ValueWriter out) {
        long nanos = LittleEndian.longAt(bytes, offset);
        if (onlyMicros && nanos % (NANOS_PER_SECOND / MICROS_PER_SECOND) != 0) {
            throw new InvalidValueException("it is stored as an INT96 with nanoseconds, which the table's engines cut");
        }
        long day = dayOfInt96(bytes, offset);
        long seconds = Math.floorDiv(nanos, NANOS_PER_SECOND);
        out.putTimestamp(dayCount.toIso(day * SECONDS_PER_DAY + seconds), nanos - seconds * NANOS_PER_SECOND);
    }

    private void putTimestamp(long units, int divisor, ValueWriter out) {
        if (Math.abs(units) == Long.MAX_VALUE && hasInfinity) {
            out.putInfinity(ColumnType.TIMESTAMP, units > 0);
        } else {
            long second = Math.floorDiv(units, divisor);
            out.putTimestamp(dayCount.toIso(second), (units - second * divisor) * (NANOS_PER_SECOND / divisor));
        }
    }
}
