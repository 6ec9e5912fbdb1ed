package shardproof.input.delta;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.format.Misreading;
import shardproof.format.TableField;
import shardproof.row.ColumnType;
import tools.jackson.databind.JsonNode;

/** The texts that both engines parse as a partition's value. Any other fails a query, even if the job does not compare its column. */
final class PartitionSpelling {
    private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]+");
    private static final Pattern NUMBER = Pattern.compile("[+-]?[0-9]+(\\.[0-9]+)?([eE][+-]?[0-9]+)?");
    private static final Pattern NO_NUMBER = Pattern.compile("NaN|-?(inf|Infinity)");
    private static final Pattern INSTANT =
            Pattern.compile("[-+0-9]+( [0-9:]{8}(\\.[0-9]{1,6})?|T[0-9:]{8}(\\.[0-9]{1,6})?(Z|[+-][0-9:]{5}))");

    /** Spark's CONVERT TO DELTA keeps a folder's 2024-1-5. */
    private static final DateTimeFormatter DAY =
            DateTimeFormatter.ofPattern("uuuu-M-d", Locale.ROOT).withResolverStyle(ResolverStyle.STRICT);

    /** That format alone would take any number of digits. */
    private static final Pattern DAY_DIGITS = Pattern.compile("[+-]?[0-9]{4,7}-[0-9]{1,2}-[0-9]{1,2}");

    private static final int LAST_YEAR = 9999;

    private PartitionSpelling() {}

    /** Null if engines read what a file's {@code partitionValues} give for this column. */
    static @Nullable Misreading flawOf(TableField column, JsonNode values) {
        String name = column.storedNames().getFirst();
        JsonNode stated = values.path(name);
        if (stated.isMissingNode() && values.propertyNames().stream().anyMatch(name::equalsIgnoreCase)) {
            return Misreading.INVALID_PARTITION;
        }
        String text = stated.isNull() ? "" : stated.asString("");
        TableField.Declared declared = column.declared();
        if (text.isEmpty() && declared != null && declared.required()) {
            return Misreading.INVALID_PARTITION;
        }
        if (text.isEmpty()) {
            boolean isText = column.type() == ColumnType.STRING || column.type() == ColumnType.BYTES;
            return stated.isString() && !isText ? Misreading.EMPTY_PARTITION : null;
        }
        return flawOf(column, text);
    }

    /** delta-rs parses the values of a removed file too, until a checkpoint has dropped it. */
    static boolean failsOnceRemoved(TableField column, JsonNode values) {
        JsonNode stated = values.path(column.storedNames().getFirst());
        Misreading flaw = stated.isString() && !stated.asString().isEmpty() ? flawOf(column, stated.asString()) : null;
        return flaw == Misreading.INVALID_PARTITION || flaw == Misreading.SHORT_PARTITION;
    }

    private static @Nullable Misreading flawOf(TableField column, String text) {
        try {
            return parse(column, text);
        } catch (NumberFormatException | DateTimeException e) {
            return Misreading.INVALID_PARTITION;
        }
    }

    private static @Nullable Misreading parse(TableField column, String text) {
        return switch (column.type()) {
            case BOOL -> invalidUnless(text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"));
            case INT -> invalidUnless(matches(INTEGER, text) && new BigInteger(text).bitLength() < column.width());
            case FLOAT -> invalidUnless(matches(NUMBER, text) || matches(NO_NUMBER, text));
            case DECIMAL -> matches(NUMBER, text) ? flawOf(column, new BigDecimal(text)) : Misreading.INVALID_PARTITION;
            case DATE -> flawOfDay(text);
            case TIMESTAMP -> matches(INSTANT, text) ? flawOfYear(yearOf(text)) : flawOfBareDay(text);
            default -> null;
        };
    }

    private static @Nullable Misreading flawOf(TableField column, BigDecimal value) {
        int scale = column.width();
        if (value.scale() > scale
                || (value.signum() != 0 && (long) value.precision() - value.scale() > column.precision() - scale)) {
            return Misreading.INVALID_PARTITION;
        }
        if (value.scale() < scale) {
            return Misreading.SHORT_PARTITION;
        }
        return scale > 0 && value.signum() < 0 ? Misreading.NEGATIVE_PARTITION : null;
    }

    /** Spark leaves one where it widens a date. */
    private static Misreading flawOfBareDay(String text) {
        return flawOfDay(text) == null ? Misreading.SHORT_PARTITION : Misreading.INVALID_PARTITION;
    }

    private static @Nullable Misreading flawOfDay(String text) {
        return matches(DAY_DIGITS, text)
                ? flawOfYear(LocalDate.parse(text, DAY).getYear())
                : Misreading.INVALID_PARTITION;
    }

    private static int yearOf(String instant) {
        return instant.contains("T")
                ? OffsetDateTime.parse(instant).getYear()
                : LocalDateTime.parse(instant.replace(' ', 'T')).getYear();
    }

    private static @Nullable Misreading flawOfYear(int year) {
        return year < 1 || year > LAST_YEAR ? Misreading.FAR_PARTITION : null;
    }

    private static boolean matches(Pattern pattern, String text) {
        return pattern.matcher(text).matches();
    }

    private static @Nullable Misreading invalidUnless(boolean valid) {
        return valid ? null : Misreading.INVALID_PARTITION;
    }
}
