package shardproof.format.parquet;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Set;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;
import shardproof.row.InvalidValueException;

/**
 * How a writer counts the days to an old date. ISO 8601 runs the Gregorian calendar backwards for ever. The hybrid
 * calendar of {@link GregorianCalendar} is Julian before October 1582, and has other zone offsets before 1900.
 *
 * @param agreesFromSecond from this second on, the count is ISO's
 * @param hybridZone the zone in which the writer applied the hybrid calendar, or null if the file does not say enough
 * @param onceReadAsIso whether 0.3.0 took such a file's values as they are stored
 */
record DayCount(long agreesFromSecond, @Nullable ZoneId hybridZone, boolean onceReadAsIso) {
    static final DayCount ISO = new DayCount(Long.MIN_VALUE, null, false);

    private static final long GREGORIAN_SECOND = startOf(LocalDate.of(1582, 10, 15));
    private static final long ZONES_AGREE_SECOND = startOf(LocalDate.of(1900, 1, 1));

    /** Spark shifts by frozen tables. These zones have been revised since, so the JDK cannot undo that shift. */
    private static final Set<String> REVISED_ZONES =
            Set.copyOf(Splitter.on(CharMatcher.whitespace()).splitToList("""
            Africa/Blantyre Africa/Bujumbura Africa/Gaborone Africa/Harare Africa/Kigali Africa/Lubumbashi
            Africa/Lusaka Africa/Maputo Africa/Windhoek America/Asuncion America/Chihuahua America/Godthab
            America/Matamoros America/Nipigon America/Nuuk America/Ojinaga America/Rainy_River
            America/Scoresbysund America/Thunder_Bay America/Yellowknife Antarctica/Casey Antarctica/Vostok
            Asia/Almaty Asia/Amman Asia/Choibalsan Asia/Damascus Asia/Manila Asia/Qostanay Europe/Uzhgorod
            Europe/Zaporozhye CET CST6CDT EET EST5EDT MET MST7MDT PST8PDT WET"""));

    static DayCount hybrid(ZoneId zone, boolean onceReadAsIso) {
        return new DayCount(zone.equals(ZoneOffset.UTC) ? GREGORIAN_SECOND : ZONES_AGREE_SECOND, zone, onceReadAsIso);
    }

    static DayCount unknownDates(boolean onceReadAsIso) {
        return new DayCount(GREGORIAN_SECOND, null, onceReadAsIso);
    }

    static DayCount unknownZone() {
        return new DayCount(ZONES_AGREE_SECOND, null, false);
    }

    boolean isInRevisedZone() {
        return hybridZone != null && REVISED_ZONES.contains(hybridZone.getId());
    }

    /** The instant that has, by ISO's count, the date and time of day that the writer meant. */
    long toIso(long epochSecond) {
        return epochSecond >= agreesFromSecond ? epochSecond : rebase(epochSecond);
    }

    private long rebase(long epochSecond) {
        if (hybridZone == null) {
            throw new InvalidValueException(
                    "the value is so old that the legacy calendar of Spark or Hive may have"
                            + " shifted it, and the file does not say by how much. Have Spark write it anew, with its rebase modes for writing set to CORRECTED");
        }
        try {
            Calendar hybrid = new GregorianCalendar(TimeZone.getTimeZone(hybridZone));
            hybrid.setTimeInMillis(Math.multiplyExact(epochSecond, 1000));
            int year = hybrid.get(Calendar.YEAR);
            LocalDateTime local = LocalDateTime.of(
                    hybrid.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
                    hybrid.get(Calendar.MONTH) + 1,
                    hybrid.get(Calendar.DAY_OF_MONTH),
                    hybrid.get(Calendar.HOUR_OF_DAY),
                    hybrid.get(Calendar.MINUTE),
                    hybrid.get(Calendar.SECOND));
            List<ZoneOffset> offsets = hybridZone.getRules().getValidOffsets(local);
            if (offsets.size() == 1) {
                return local.toEpochSecond(offsets.getFirst());
            }
        } catch (DateTimeException | ArithmeticException _) {
            // Such as 29 February 1000, which only the Julian calendar has.
        }
        throw new InvalidValueException(
                "the value is in the legacy calendar of Spark or Hive, and has no single equal in ISO's");
    }

    private static long startOf(LocalDate day) {
        return day.atStartOfDay().toEpochSecond(ZoneOffset.UTC);
    }
}
