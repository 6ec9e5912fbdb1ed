package shardproof.survey;

import static shardproof.row.ColumnType.BOOL;
import static shardproof.row.ColumnType.BYTES;
import static shardproof.row.ColumnType.DATE;
import static shardproof.row.ColumnType.INT;
import static shardproof.row.ColumnType.TIME;
import static shardproof.row.ColumnType.TIMESTAMP;

import com.google.common.primitives.Bytes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.job.Unit;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.survey.Excerpt.ColumnSample;

/** Sampled values as numbers, by which a unit is chosen: a date's days, the seconds of any time, or an int itself. */
final class Magnitudes {
    private static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);

    private Magnitudes() {}

    /** Those of a sample's values that need no unit to be read as this type. */
    static Stream<BigDecimal> plain(Column type, ColumnSample sample) {
        return sample.values()
                .map(text -> TextValues.canonical(type, text))
                .map(text -> text == null ? null : of(type.type(), text))
                .filter(Objects::nonNull);
    }

    /** Whether the unit makes each of the sample's values one of this type. */
    static boolean fits(Column type, Unit unit, ColumnSample sample) {
        return sample.values()
                .map(text -> inUnit(unit, storedType(sample, text), text))
                .allMatch(number -> number != null
                        && (type.type() != TIME || (number.signum() >= 0 && number.compareTo(SECONDS_PER_DAY) <= 0))
                        && (type.type() != BOOL || number.compareTo(BigDecimal.ONE) <= 0));
    }

    /** How far the samples lie from the nearest of the other side's values under a unit, in orders of magnitude. */
    static double distance(Unit unit, List<ColumnSample> samples, NavigableSet<BigDecimal> others) {
        return samples.stream()
                .flatMap(sample -> sample.values().map(text -> inUnit(unit, storedType(sample, text), text)))
                .filter(Objects::nonNull)
                .mapToDouble(
                        number -> Math.min(ratio(number, others.floor(number)), ratio(number, others.ceiling(number))))
                .sum();
    }

    private static ColumnType storedType(ColumnSample sample, String text) {
        return sample.isCsv() && text.matches("-?[0-9]{1,19}")
                ? INT
                : sample.declared().type();
    }

    private static double ratio(BigDecimal own, @Nullable BigDecimal other) {
        return other == null ? Float.MAX_VALUE : Math.abs(logarithm(own) - logarithm(other));
    }

    private static double logarithm(BigDecimal number) {
        return number.signum() * Math.log1p(Math.abs(number.doubleValue()));
    }

    private static @Nullable BigDecimal inUnit(Unit unit, ColumnType stored, String text) {
        return switch (unit) {
            case FLOAT32 -> null;
            case DAYS -> stored == INT ? of(INT, text) : null;
            case SECONDS, MILLIS, MICROS, NANOS ->
                stored == INT ? new BigDecimal(text).divide(BigDecimal.valueOf(unit.perSecond())) : null;
            // Any timestamp is some time since 1970, but only one of the first weeks is likely to be meant so.
            case SINCE_1970 -> stored == TIMESTAMP && text.matches("(1969-1|1970-0[12]).*") ? of(stored, text) : null;
            case YEAR -> stored == DATE && text.matches("[0-9]{4}-01-01") ? new BigDecimal(text.substring(0, 4)) : null;
            case BIG_ENDIAN, LITTLE_ENDIAN -> {
                if (stored != BYTES || !text.matches("([0-9a-f]{2}){1,8}")) {
                    yield null;
                }
                byte[] bytes = HexFormat.of().parseHex(text);
                if (unit == Unit.LITTLE_ENDIAN) {
                    Bytes.reverse(bytes);
                }
                yield new BigDecimal(new BigInteger(1, bytes));
            }
        };
    }

    /** Takes a value's one spelling. Infinity has no number. */
    private static @Nullable BigDecimal of(ColumnType type, String text) {
        try {
            return switch (type) {
                case INT -> new BigDecimal(text);
                case DATE -> BigDecimal.valueOf(LocalDate.parse(text).toEpochDay());
                case TIME -> BigDecimal.valueOf(LocalTime.parse(text).toNanoOfDay(), 9);
                case TIMESTAMP -> {
                    Instant time = Instant.parse(text);
                    yield BigDecimal.valueOf(time.getEpochSecond()).add(BigDecimal.valueOf(time.getNano(), 9));
                }
                case INTERVAL -> new BigDecimal(text.substring(text.indexOf('T') + 1, text.length() - 1));
                default -> null;
            };
        } catch (DateTimeException | NumberFormatException e) {
            return null;
        }
    }
}
