package shardproof.survey;

import static java.util.Map.entry;
import static shardproof.row.ColumnType.BYTES;
import static shardproof.row.ColumnType.DATE;
import static shardproof.row.ColumnType.DECIMAL;
import static shardproof.row.ColumnType.INT;
import static shardproof.row.ColumnType.INTERVAL;
import static shardproof.row.ColumnType.JSONB;
import static shardproof.row.ColumnType.STRING;
import static shardproof.row.ColumnType.TIME;
import static shardproof.row.ColumnType.TIMESTAMP;
import static shardproof.row.ColumnType.UUID;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.survey.Excerpt.ColumnSample;

/**
 * A column's type. It is the source's, since the archive's could make different source values equal. Text gets another
 * type only if the database says so, or if the sampled values lose nothing by it. Where the archive's sample cannot be
 * read as the source's type, it is the first other type that both can be read as.
 *
 * @param asText the source's own type, if rows outside the sample could lose digits or offsets by the guess, which is
 *     then only proposed
 * @param inSource the settings that the source needs for the type, or null if it contradicts the type under all
 * @param inArchive the same for the archive
 * @param remark how the sides store the column
 */
record TypeGuess(
        Column column,
        @Nullable Column asText,
        @Nullable SideReading inSource,
        @Nullable SideReading inArchive,
        String remark) {
    /** The types that RDS exports as text, by the names that its reports give them. */
    private static final Map<String, ColumnType> EXPORTED_AS_TEXT = Map.ofEntries(
            entry("jsonb", JSONB),
            entry("uuid", UUID),
            entry("numeric", DECIMAL),
            entry("decimal", DECIMAL),
            entry("date", DATE),
            entry("timestamptz", TIMESTAMP),
            entry("timestamp", TIMESTAMP),
            entry("timestamp with time zone", TIMESTAMP),
            entry("timestamp without time zone", TIMESTAMP),
            entry("time without time zone", TIME),
            entry("interval", INTERVAL),
            // MySQL's TIME may be negative, or longer than a day.
            entry("time", INTERVAL));

    /** The reader takes a text for one of these whatever its zeros, its letter case, its digits to spare or its offset from UTC. */
    private static final Set<ColumnType> DROP_SPELLING = Stream.of(ColumnType.values())
            .filter(type -> !type.isNested() && !TextValues.LOSSLESS.contains(type))
            .collect(Collectors.toUnmodifiableSet());

    private static final Pattern HAS_SCALE = Pattern.compile("DECIMAL\\([0-9]+, ?[1-9]");
    private static final Pattern SCALE = Pattern.compile("DECIMAL\\([0-9]+, ?([0-9]{1,9})\\)");
    private static final Pattern SIXTEEN_BYTES = Pattern.compile("[0-9a-f]{32}");

    /** For each of the source's columns, in the order of its first file. */
    static List<TypeGuess> all(List<Excerpt> source, List<Excerpt> archive, Map<String, String> originalTypes) {
        return Excerpt.names(source).stream()
                .map(name -> {
                    String original = originalTypes.getOrDefault(name, "").toLowerCase(Locale.ROOT);
                    List<ColumnSample> samples = Excerpt.samples(source, name);
                    List<ColumnSample> archived = Excerpt.samples(archive, name);
                    Column type = fittingBoth(type(samples, archived, original), samples, archived)
                            .named(name);
                    return new TypeGuess(
                            type,
                            type.type() == EXPORTED_AS_TEXT.get(original) ? null : textAtRisk(samples, type),
                            SideReading.of(type, samples, archived),
                            SideReading.of(type, archived, samples),
                            "source: " + storedAs(source, name) + "; archive: " + storedAs(archive, name));
                })
                .toList();
    }

    String name() {
        return column.name();
    }

    ColumnType type() {
        return column.type();
    }

    /** The type that the job file gives, which rests on no sample. */
    Column drafted() {
        return asText == null ? column : asText;
    }

    private static @Nullable Column textAtRisk(List<ColumnSample> source, Column guess) {
        return source.stream()
                .map(sample -> sample.declared().named(guess.name()))
                .filter(own -> !own.equals(guess) && holds(own, Set.of(STRING)) && holds(guess, DROP_SPELLING))
                .findFirst()
                .orElse(null);
    }

    private static boolean holds(Column column, Set<ColumnType> types) {
        return types.contains(column.type()) || column.children().stream().anyMatch(child -> holds(child, types));
    }

    private static Column fittingBoth(Column guess, List<ColumnSample> source, List<ColumnSample> archive) {
        Set<String> texts = SideReading.texts(source);
        // The archive's text or float could make different source values equal.
        Stream<Column> others = Stream.concat(
                        declared(archive).stream()
                                .filter(column -> !isUntyped(column) && column.type() != ColumnType.FLOAT),
                        (texts.isEmpty() ? Stream.of(INTERVAL, DECIMAL) : Stream.of(DATE, TIMESTAMP, TIME, INTERVAL))
                                .map(TypeGuess::scalar))
                .filter(type -> source.stream().noneMatch(TypeGuess::isText)
                        || TextValues.surviveRoundTrip(type, scale(archive), texts));
        return Stream.concat(Stream.of(guess), others)
                .filter(type ->
                        SideReading.of(type, source, archive) != null && SideReading.of(type, archive, source) != null)
                .findFirst()
                .orElse(guess);
    }

    private static Column type(List<ColumnSample> source, List<ColumnSample> archive, String original) {
        // Writers give a column of NULLs whatever type they like. But text may follow the sampled NULLs.
        boolean sourceSaysNothing = filled(source).isEmpty()
                && !filled(archive).isEmpty()
                && source.stream().noneMatch(TypeGuess::mayHoldText);
        Column own = declared(sourceSaysNothing ? archive : source).orElseThrow();
        Optional<Column> archived = declared(archive).filter(column -> !isUntyped(column));
        Set<String> values = values(source.stream());
        if (own.type() == DECIMAL) {
            // MySQL's unsigned 64-bit integers are exported as decimals.
            List<ColumnSample> both =
                    Stream.concat(source.stream(), archive.stream()).toList();
            boolean whole = !filled(both).isEmpty()
                    && source.stream()
                            .noneMatch(sample ->
                                    HAS_SCALE.matcher(sample.storedAs()).find())
                    && TextValues.readAs(scalar(INT), values(both.stream()));
            return whole ? scalar(INT) : own;
        }
        if (own.type() == BYTES) {
            boolean uuid = archived.filter(column -> column.type() == UUID).isPresent()
                    && values.stream().allMatch(SIXTEEN_BYTES.asMatchPredicate());
            return uuid
                    ? scalar(UUID)
                    : declared(archive)
                            .filter(column -> column.type() == STRING)
                            .orElse(own);
        }
        if (own.type() != STRING) {
            return own;
        }
        Set<String> texts = SideReading.texts(source);
        Set<String> archivedTexts = SideReading.texts(archive);
        ColumnType reported = EXPORTED_AS_TEXT.get(original);
        if (reported != null && TextValues.readAs(scalar(reported), texts)) {
            return scalar(reported);
        }
        Optional<Column> ofCsv =
                source.stream().allMatch(ColumnSample::isCsv) ? typeOfCsv(source, archive) : Optional.empty();
        if (ofCsv.isPresent()) {
            return ofCsv.get();
        }
        int scale = scale(archive);
        // Numbers that are text on both sides stay text: they are more likely codes than amounts. The reader takes no
        // text column as a float.
        return archived.map(column -> Stream.of(column).filter(_ -> column.type() != ColumnType.FLOAT))
                .orElseGet(() -> texts.isEmpty()
                        ? Stream.empty()
                        : Stream.of(UUID, DATE, TIMESTAMP).map(TypeGuess::scalar))
                .filter(type ->
                        TextValues.surviveRoundTrip(type, scale, texts) && TextValues.readAs(type, archivedTexts))
                .findFirst()
                .orElse(own);
    }

    /** CSV has no types, so the archive's is the best guess. Where that is text too, only an int loses nothing. */
    private static Optional<Column> typeOfCsv(List<ColumnSample> source, List<ColumnSample> archive) {
        return declared(archive)
                .filter(column -> column.type() != STRING)
                .or(() -> Optional.of(scalar(INT)).filter(_ -> !filled(source).isEmpty()))
                .filter(type ->
                        SideReading.of(type, source, archive) != null && SideReading.of(type, archive, source) != null);
    }

    /** Where files disagree, a declared type wins over text, text over bytes, and a decimal over an int. */
    static Optional<Column> declared(List<ColumnSample> samples) {
        return (filled(samples).isEmpty() ? samples : filled(samples))
                .stream()
                        .map(ColumnSample::declared)
                        .min(Comparator.comparing(TypeGuess::isUntyped)
                                .thenComparing(column -> column.type() != DECIMAL)
                                .thenComparing(Column::type));
    }

    private static boolean isUntyped(Column column) {
        return column.type() == STRING || column.type() == BYTES;
    }

    /** The least scale of the samples' decimals. */
    private static int scale(List<ColumnSample> samples) {
        return samples.stream()
                .flatMap(sample -> SCALE.matcher(sample.storedAs()).results())
                .mapToInt(found -> Integer.parseInt(found.group(1)))
                .min()
                .orElse(0);
    }

    private static boolean mayHoldText(ColumnSample sample) {
        return sample.storedAs().contains("BYTE_ARRAY");
    }

    static boolean isText(ColumnSample sample) {
        return sample.declared().type() == STRING;
    }

    private static List<ColumnSample> filled(List<ColumnSample> samples) {
        return samples.stream()
                .filter(sample -> sample.values().findAny().isPresent())
                .toList();
    }

    static Set<String> values(Stream<ColumnSample> samples) {
        return samples.flatMap(ColumnSample::values).collect(Collectors.toSet());
    }

    private static Column scalar(ColumnType type) {
        return new Column("", type);
    }

    private static String storedAs(List<Excerpt> files, String name) {
        List<ColumnSample> samples = Excerpt.samples(files, name);
        if (samples.isEmpty()) {
            return "not in the files";
        }
        String kinds =
                samples.stream().map(ColumnSample::storedAs).distinct().sorted().collect(Collectors.joining(" or "));
        return samples.size() < files.size() ? kinds + ", in some files only" : kinds;
    }
}
