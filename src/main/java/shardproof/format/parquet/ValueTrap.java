package shardproof.format.parquet;

import com.google.common.math.LongMath;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import shardproof.format.Meanings;
import shardproof.format.Misreading;
import shardproof.format.SignedUuids;
import shardproof.job.TableSettings;
import shardproof.row.ColumnType;

/** Some values of a sound file that some engine misreads. */
record ValueTrap(Misreading misreading, Test test) {
    private static final long SECONDS_PER_DAY = 86_400;

    /** Arrow's readers take an INT96 as nanoseconds in 64 bits, which hold these days whole. */
    private static final long FIRST_NANO_DAY = LocalDate.of(1677, 9, 22).toEpochDay();

    private static final long LAST_NANO_DAY = LocalDate.of(2262, 4, 10).toEpochDay();

    /** Spark passes a filter's day through the hybrid calendar, which lacks these. */
    private static final long FIRST_SKIPPED_DAY = LocalDate.of(1582, 10, 5).toEpochDay();

    private static final long LAST_SKIPPED_DAY = LocalDate.of(1582, 10, 14).toEpochDay();

    interface Test {
        /** Takes the statistics of the values' chunk. */
        boolean passes(@Nullable Claims statistics, StoredValues values, int count);
    }

    /** Those of a filter on a leaf in plain folders. Spark skips no rows by what is in a list or a map. */
    static List<ValueTrap> ofFolderFilters(StoredColumn leaf, Writer writer) {
        if (leaf.repetition() > 0) {
            return List.of();
        }
        if (leaf.physical() == Type.FLOAT || leaf.physical() == Type.DOUBLE) {
            return List.of(ofNaN(leaf));
        }
        return countsDays(leaf)
                        && leaf.physical() != Type.INT96
                        && calendarOf(leaf, writer).equals(DayCount.ISO)
                ? List.of(ofSkippedDays(leaf))
                : List.of();
    }

    /** Those that change a leaf's values, or make an engine fail on them. */
    static List<ValueTrap> ofFullReads(StoredColumn leaf, Writer writer) {
        List<ValueTrap> traps = new ArrayList<>();
        if (leaf.physical() == Type.INT96) {
            traps.add(new ValueTrap(Misreading.FAR_INT96, (_, values, count) -> fitNanoseconds(values, count)));
        }
        if (leaf.meaning() == StoredColumn.Meaning.TIME) {
            long endOfDay = SECONDS_PER_DAY * leaf.parameter();
            traps.add(new ValueTrap(
                    Misreading.END_OF_DAY,
                    (_, values, count) ->
                            Arrays.stream(values.numbers, 0, count).noneMatch(time -> time == endOfDay)));
        }
        DayCount calendar = countsDays(leaf) ? calendarOf(leaf, writer) : DayCount.ISO;
        if (!calendar.equals(DayCount.ISO)) {
            long firstSharedDay = calendar.agreesFromSecond() / SECONDS_PER_DAY;
            traps.add(ofDays(Misreading.LEGACY_CALENDAR, leaf, Long.MIN_VALUE, firstSharedDay - 1));
        }
        return traps;
    }

    /** Those of a leaf that the table reads as this type. */
    static List<ValueTrap> inTable(TableSettings.Format format, ColumnType type, StoredColumn leaf, Writer writer) {
        List<ValueTrap> traps = new ArrayList<>(ofFullReads(leaf, writer));
        if (type == ColumnType.UUID && leaf.length() == 2 * Long.BYTES) {
            traps.add(new ValueTrap(Misreading.SIGNED_UUID, ValueTrap::holdAsSigned));
        }
        if (format == TableSettings.Format.DELTA && leaf.meaning() == StoredColumn.Meaning.FLOAT) {
            traps.add(ofNaN(leaf));
        }
        if (format == TableSettings.Format.DELTA && countsDays(leaf) && leaf.physical() != Type.INT96) {
            traps.add(ofSkippedDays(leaf));
        }
        return traps;
    }

    /** Those of a table's uncompared leaf, whose values may be misread as long as no filter on it misses a row. */
    static List<ValueTrap> ofFilters(TableSettings.Format format, StoredColumn leaf, Writer writer) {
        ColumnType type = leaf.meaning().natural;
        return type == null || leaf.repetition() > 0
                ? List.of()
                : inTable(format, type, leaf, writer).stream()
                        .filter(trap -> !trap.misreading.spoilsFullReads())
                        .toList();
    }

    private static boolean fitNanoseconds(StoredValues values, int count) {
        boolean fit = true;
        for (int i = 0; i < count; i++) {
            long day = Times.dayOfInt96(values.data, values.offsets[i]);
            fit &= FIRST_NANO_DAY <= day && day <= LAST_NANO_DAY;
        }
        return fit;
    }

    private static boolean countsDays(StoredColumn leaf) {
        return leaf.meaning() == StoredColumn.Meaning.DATE || leaf.meaning() == StoredColumn.Meaning.TIMESTAMP;
    }

    private static DayCount calendarOf(StoredColumn leaf, Writer writer) {
        return Times.of(leaf, writer, Meanings.TODAY, false).dayCount();
    }

    private static ValueTrap ofNaN(StoredColumn leaf) {
        return new ValueTrap(
                Misreading.BOUNDED_NAN,
                (statistics, values, count) ->
                        statistics == null || !statistics.endsBelowNaN() || !hasNaN(leaf, values, count));
    }

    private static ValueTrap ofSkippedDays(StoredColumn leaf) {
        return ofDays(Misreading.SKIPPED_DAY, leaf, FIRST_SKIPPED_DAY, LAST_SKIPPED_DAY);
    }

    /** Catches the dates and timestamps from one day to another, both included. */
    private static ValueTrap ofDays(Misreading misreading, StoredColumn leaf, long first, long last) {
        boolean int96 = leaf.physical() == Type.INT96;
        long perDay = Math.max(1, SECONDS_PER_DAY * leaf.parameter());
        long from = LongMath.saturatedMultiply(first, perDay);
        long to = LongMath.saturatedAdd(LongMath.saturatedMultiply(last, perDay), perDay - 1);
        Bounds later = new Bounds.Integers(LongMath.saturatedAdd(to, 1), Long.MAX_VALUE, 0);
        return new ValueTrap(misreading, (statistics, values, count) -> {
            // The values are held to these bounds anyway.
            if (!int96
                    && statistics != null
                    && !statistics.bounds().isEmpty()
                    && later.covers(statistics.bounds().getFirst())) {
                return true;
            }
            boolean caught = false;
            for (int i = 0; i < count; i++) {
                long stored = int96 ? Times.dayOfInt96(values.data, values.offsets[i]) : values.numbers[i];
                caught |= from <= stored && stored <= to;
            }
            return !caught;
        });
    }

    private static boolean hasNaN(StoredColumn leaf, StoredValues values, int count) {
        return !new Claims(leaf, null, count, -1, 0).holdFor(values, count);
    }

    private static boolean holdAsSigned(@Nullable Claims statistics, StoredValues values, int count) {
        for (Bounds each : statistics == null ? List.<Bounds>of() : statistics.bounds()) {
            if (each instanceof Bounds.Bytes(Cursor min, Cursor max)) {
                if (Stream.of(min, max).anyMatch(bound -> bound != null && bound.remaining() != 2 * Long.BYTES)) {
                    return false;
                }
                for (int i = 0; i < count; i++) {
                    if ((min != null && !SignedUuids.inOrder(min.bytes, min.position, values.data, values.offsets[i]))
                            || (max != null
                                    && !SignedUuids.inOrder(values.data, values.offsets[i], max.bytes, max.position))) {
                        return false;
                    }
                }
            }
        }
        return true;
    }
}
