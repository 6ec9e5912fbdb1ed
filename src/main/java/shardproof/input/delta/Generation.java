package shardproof.input.delta;

import static java.nio.charset.StandardCharsets.UTF_8;
import static shardproof.row.Encoding.HEADER_BYTES;

import com.google.common.base.Ascii;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.Encoding;

/**
 * An expression of a generated partition by which Spark turns a filter on one column into a filter on the partitions.
 *
 * @param column the names that lead to that column, as the expression spells them
 * @param function takes a {@code String} or a {@code ZonedDateTime}
 */
record Generation(List<String> column, Kind kind, Function<Object, Object> function) {
    enum Kind {
        COPY,
        OF_TEXT,
        OF_TIME,
        TO_INSTANT
    }

    private static final String NAME = "(?:[\\p{L}_][\\p{L}\\w]*+|`(?:[^`]|``)++`)";
    private static final String COLUMN = "(?<column>" + NAME + "(?:\\." + NAME + ")*+)";

    /** A column, or its day. */
    private static final String OPERAND =
            "(?:(?:cast|date|to_date) \\( )?" + COLUMN + "(?:(?:\\s++as\\s++date)? \\))??";

    private static final String UNIT =
            "['\"](?<unit>year|yyyy|yy|quarter|month|mon|mm|week|day|dd|hour|minute|second)['\"]";

    /** Spark derives no filter from an expression with one of these in it. */
    private static final Pattern OPAQUE = Pattern.compile(
            "(?i)%|\\|\\||\\s(-|/|div)\\s|\\+|(?<!/)\\*(?!/)|\\bcase\\s|\\bas\\s+(string|int|integer|bigint|long|smallint|tinyint)\\b"
                    + "|\\b(abs|ceil|coalesce|concat|concat_ws|crc32|dayofweek|dayofyear|weekday|floor|from_unixtime|from_utc_timestamp|hash|if|lower|lpad|md5|mod|pmod"
                    + "|quarter|sha1|sha2|timestamp_micros|timestamp_millis|timestamp_seconds|upper|weekofyear|xxhash64)\\s*\\("
                    + "|\\bdate_format\\s*\\([^,]*,\\s*['\"](?!yyyy-MM(-dd(-HH)?)?['\"])");

    private static final List<Form> FORMS = List.of(
            new Form("(?:\\( )*" + COLUMN + "(?: \\))*", Kind.COPY, _ -> value -> value),
            ofTime("(?=\\w+ \\()" + OPERAND, _ -> ZonedDateTime::toLocalDate),
            ofTime("year \\( " + OPERAND + " \\)", _ -> ZonedDateTime::getYear),
            ofTime("month \\( " + OPERAND + " \\)", _ -> ZonedDateTime::getMonthValue),
            ofTime("(?:day|dayofmonth) \\( " + OPERAND + " \\)", _ -> ZonedDateTime::getDayOfMonth),
            ofTime("hour \\( " + COLUMN + " \\)", _ -> ZonedDateTime::getHour),
            ofTime(
                    "date_format \\( " + COLUMN + " , ['\"](?-i:yyyy(?<rest>-MM(?:-dd(?:-HH)?)?))['\"] \\)",
                    match -> DateTimeFormatter.ofPattern("uuuu" + match.group("rest"))::format),
            ofTime(
                    "trunc \\( " + OPERAND + " , " + UNIT + " \\)",
                    match -> truncation(match).andThen(ZonedDateTime::toLocalDate)),
            new Form(
                    "date_trunc \\( " + UNIT + " , " + COLUMN + " \\)",
                    Kind.TO_INSTANT,
                    match -> truncation(match).compose(ZonedDateTime.class::cast)::apply),
            new Form(
                    "substr(?:ing)? \\( " + COLUMN + " , (?<from>\\d{1,9}) , (?<length>\\d{1,9}) \\)",
                    Kind.OF_TEXT,
                    Generation::substring));

    private record Form(Pattern pattern, Kind kind, Function<MatchResult, Function<Object, Object>> function) {
        /** A blank in the pattern stands for any white space, or none. */
        Form(String pattern, Kind kind, Function<MatchResult, Function<Object, Object>> function) {
            this(Pattern.compile(pattern.replace(" ", "\\s*+"), Pattern.CASE_INSENSITIVE), kind, function);
        }
    }

    /** Null for an expression of any other form. */
    static @Nullable Generation parse(String expression) {
        for (Form form : FORMS) {
            Matcher match = form.pattern.matcher(expression.strip());
            if (match.matches()) {
                List<String> names = Pattern.compile(NAME)
                        .matcher(match.group("column"))
                        .results()
                        .map(name -> name.group().replaceAll("^`|`$", "").replace("``", "`"))
                        .toList();
                return new Generation(names, form.kind, form.function.apply(match));
            }
        }
        return null;
    }

    static boolean isOpaque(String expression) {
        return OPAQUE.matcher(expression).find();
    }

    boolean takes(ColumnType type) {
        return switch (kind) {
            case COPY -> !type.isNested();
            case OF_TEXT -> type == ColumnType.STRING;
            case OF_TIME, TO_INSTANT -> type == ColumnType.DATE || type == ColumnType.TIMESTAMP;
        };
    }

    /** From a canonical value of a type that it {@link #takes}. Only an {@code instant} shows another time in each zone. */
    UnaryOperator<byte[]> transform(ColumnType type, boolean instant, ZoneId zone) {
        Encoder out = new Encoder();
        return kind == Kind.COPY
                ? UnaryOperator.identity()
                : encoded -> {
                    out.clear();
                    try {
                        switch (function.apply(decode(encoded, type, instant, zone))) {
                            case Integer number -> out.putInt(number);
                            case LocalDate day -> out.putDate(day.toEpochDay());
                            case ZonedDateTime time -> out.putTimestamp(time.toEpochSecond(), 0);
                            case byte[] text
                            when text.length > 0 -> out.putBytes(ColumnType.STRING, text, 0, text.length);
                            case String ascii ->
                                out.putBytes(ColumnType.STRING, ascii.getBytes(UTF_8), 0, ascii.length());
                            // An empty text's partition is that of NULL.
                            default -> out.putNull();
                        }
                    } catch (DateTimeException e) {
                        out.putNull();
                    }
                    return out.toByteArray();
                };
    }

    private static Object decode(byte[] encoded, ColumnType type, boolean instant, ZoneId zone) {
        if (type == ColumnType.STRING) {
            return new String(encoded, HEADER_BYTES, encoded.length - HEADER_BYTES, UTF_8);
        }
        if (encoded.length < HEADER_BYTES + Long.BYTES) {
            throw new DateTimeException("infinity has no day");
        }
        long number = Encoding.longAt(encoded, HEADER_BYTES);
        return type == ColumnType.DATE
                ? LocalDate.ofEpochDay(number).atStartOfDay(zone)
                : Instant.ofEpochSecond(number)
                        .atZone(instant ? zone : ZoneOffset.UTC)
                        .withZoneSameLocal(zone);
    }

    private static Form ofTime(String pattern, Function<MatchResult, Function<ZonedDateTime, ?>> function) {
        return new Form(
                pattern, Kind.OF_TIME, match -> function.apply(match).compose(ZonedDateTime.class::cast)::apply);
    }

    private static UnaryOperator<ZonedDateTime> truncation(MatchResult match) {
        return switch (Ascii.toLowerCase(match.group("unit"))) {
            case "second" -> time -> time;
            case "minute" -> time -> time.truncatedTo(ChronoUnit.MINUTES);
            case "hour" -> time -> time.truncatedTo(ChronoUnit.HOURS);
            case "day", "dd" -> time -> time.truncatedTo(ChronoUnit.DAYS);
            case "week" -> startOf(day -> day.with(DayOfWeek.MONDAY));
            case "month", "mon", "mm" -> startOf(day -> day.withDayOfMonth(1));
            case "quarter" -> startOf(day -> day.with(IsoFields.DAY_OF_QUARTER, 1));
            default -> startOf(day -> day.withDayOfYear(1));
        };
    }

    private static UnaryOperator<ZonedDateTime> startOf(UnaryOperator<LocalDate> firstDay) {
        return time -> firstDay.apply(time.toLocalDate()).atStartOfDay(time.getZone());
    }

    /** SQL counts characters from 1, and takes 0 for 1. */
    private static Function<Object, Object> substring(MatchResult match) {
        int skipped = Math.max(0, Integer.parseInt(match.group("from")) - 1);
        int length = Integer.parseInt(match.group("length"));
        return text -> {
            int[] part =
                    text.toString().codePoints().skip(skipped).limit(length).toArray();
            return new String(part, 0, part.length).getBytes(UTF_8);
        };
    }
}
