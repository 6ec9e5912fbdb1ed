package shardproof.survey;

import static shardproof.row.ColumnType.BOOL;
import static shardproof.row.ColumnType.BYTES;
import static shardproof.row.ColumnType.FLOAT;
import static shardproof.row.ColumnType.INT;
import static shardproof.row.ColumnType.INTERVAL;
import static shardproof.row.ColumnType.TIME;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.format.csv.CsvReader;
import shardproof.job.Unit;
import shardproof.row.Column;
import shardproof.survey.Excerpt.ColumnSample;

/**
 * The settings with which one side's samples of a column can be read as a type.
 *
 * @param nullText the text that the side seems to hold for NULL
 */
record SideReading(@Nullable Unit unit, @Nullable String nullText) {
    /** What MySQL holds for a date that was never given. */
    private static final Predicate<String> ZERO_DATE =
            Pattern.compile("0000-00-00( 00:00:00(\\.0+)?)?").asMatchPredicate();

    private static final Pattern SINGLE = Pattern.compile("\\bFLOAT\\b");

    /** Null if the samples contradict the type under every setting. The unit is the one that best fits the other side. */
    static @Nullable SideReading of(Column type, List<ColumnSample> own, List<ColumnSample> otherSide) {
        String zero = zeroDate(own);
        boolean kept = zero != null && TextValues.readAs(type, Set.of(zero)) && zero.equals(zeroDate(otherSide));
        String nullText = kept ? null : zero;
        List<ColumnSample> unread =
                own.stream().filter(sample -> !reads(type, sample, nullText)).toList();
        if (unread.isEmpty()) {
            boolean single = own.stream().anyMatch(ColumnSample::isCsv)
                    && type.innermost().type() == FLOAT
                    && otherSide.stream()
                            .anyMatch(
                                    sample -> SINGLE.matcher(sample.storedAs()).find());
            return new SideReading(single ? Unit.FLOAT32 : null, nullText);
        }
        TreeSet<BigDecimal> others = otherSide.stream()
                .flatMap(sample -> Magnitudes.plain(type, sample))
                .collect(Collectors.toCollection(TreeSet::new));
        return Unit.of(type.type()).stream()
                .filter(unit -> unread.stream().allMatch(sample -> Magnitudes.fits(type, unit, sample)))
                .min(Comparator.comparingDouble(unit -> Magnitudes.distance(unit, unread, others)))
                .map(unit -> new SideReading(unit, nullText))
                .orElse(null);
    }

    /** The samples' texts, without a zero date. */
    static Set<String> texts(List<ColumnSample> samples) {
        Set<String> texts = new TreeSet<>(TypeGuess.values(samples.stream().filter(TypeGuess::isText)));
        String zero = zeroDate(samples);
        if (zero != null) {
            texts.remove(zero);
        }
        return texts;
    }

    private static @Nullable String zeroDate(List<ColumnSample> samples) {
        return samples.stream()
                .filter(TypeGuess::isText)
                .flatMap(ColumnSample::values)
                .filter(ZERO_DATE)
                .findFirst()
                .orElse(null);
    }

    /** Whether the reader would take the sampled values as this type, without a unit. */
    private static boolean reads(Column type, ColumnSample sample, @Nullable String nullText) {
        Set<String> values =
                sample.values().filter(text -> !text.equals(nullText)).collect(Collectors.toSet());
        if (values.isEmpty() || sample.declared().type() == type.type()) {
            return true;
        }
        if (sample.isCsv()) {
            return values.stream()
                    .allMatch(text ->
                            text.equals(Excerpt.LONG_VALUE) ? TextValues.mayBeLong(type) : CsvReader.reads(type, text));
        }
        return switch (sample.declared().type()) {
            case STRING, JSON -> type.type() != FLOAT && TextValues.readAs(type, values);
            case BYTES ->
                switch (type.type()) {
                    case STRING, JSON, JSONB, UUID -> true;
                    default -> false;
                };
            case INT, DECIMAL, FLOAT ->
                switch (type.type()) {
                    case DECIMAL, FLOAT -> true;
                    case INT, BOOL -> TextValues.readAs(type, withoutZeroFractions(values));
                    default -> false;
                };
            case UUID -> type.type() == BYTES;
            case TIME -> type.type() == INTERVAL;
            case LIST, MAP -> type.type().isNested();
            default -> false;
        };
    }

    private static Set<String> withoutZeroFractions(Set<String> numbers) {
        return numbers.stream().map(text -> text.replaceFirst("\\.0$", "")).collect(Collectors.toSet());
    }
}
