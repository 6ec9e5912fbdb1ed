package shardproof.survey;

import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.common.BadInputException;
import shardproof.job.FolderText;
import shardproof.job.Locations;
import shardproof.row.ColumnType;

/**
 * The archive's path pattern.
 *
 * @param columns those that the pattern names
 */
record ArchiveShape(String pattern, List<String> columns) {
    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

    /** Folders of these names hold a time that is derived from a column, whatever their numbers happen to equal. */
    private static final Pattern PART_OF_A_TIME = Pattern.compile("y|m|d|year|quarter|month|week|day|date|dt|hour");

    private static final String NO_VALUE = "\0none";

    /** Why a level of folders may hold a column's values, the strongest reason first. */
    private enum Evidence {
        SAME_NAME,
        IN_THE_ROWS,
        SIMILAR_NAME,
        IN_THE_SOURCE,
        ABBREVIATED_NAME,
        NONE
    }

    /** A sampled file, and the text that its path has at the depth in question. */
    private record Sighting(Excerpt file, String text) {}

    /** The folders at one depth: most are {@code label} and a value. */
    private record Level(int depth, String label, List<Sighting> values, List<String> names) {
        String word() {
            return CharMatcher.anyOf("=-_.").trimTrailingFrom(label).toLowerCase(Locale.ROOT);
        }
    }

    private record Binding(Level level, TypeGuess column, Evidence evidence) {}

    /** Gives each column to the level that fits it best, and ends the pattern after the last level that has one. */
    static ArchiveShape guess(String top, List<Excerpt> files, List<Excerpt> source, List<TypeGuess> types) {
        List<Level> levels = levels(top, files);
        List<Binding> bindings = new ArrayList<>();
        TreeMap<Integer, String> placeholders = new TreeMap<>();
        for (Level level : levels) {
            types.stream()
                    .filter(type -> !type.type().isNested())
                    .map(type -> new Binding(level, type, evidence(level, type, source)))
                    .filter(binding -> binding.evidence() != Evidence.NONE)
                    .forEach(bindings::add);
            // Query engines take a column of that name from the folder, whatever the shards are.
            boolean namesColumn = bindings.stream()
                    .anyMatch(binding ->
                            binding.level().depth() == level.depth() && binding.evidence() == Evidence.SAME_NAME);
            if (level.word().equals("shard") && !namesColumn) {
                placeholders.put(level.depth(), "{shard}");
            }
        }
        bindings.sort(Comparator.comparing(Binding::evidence)
                .thenComparing(binding ->
                        !lowerCase(binding.column()).startsWith(binding.level().word())));
        List<String> columns = new ArrayList<>();
        for (Binding binding : bindings) {
            String name = binding.column().name();
            if (!placeholders.containsKey(binding.level().depth())
                    && !columns.contains(name)
                    && !name.matches("\\*|.*[{}].*")) {
                placeholders.put(binding.level().depth(), "{" + Locations.placeholder(name) + width(binding) + "}");
                columns.add(name);
            }
        }
        String pattern = levels.stream()
                .limit(placeholders.isEmpty() ? 0 : placeholders.lastKey() + 1)
                .map(level -> placeholders.containsKey(level.depth())
                        ? Locations.literal(level.label()) + placeholders.get(level.depth()) + "/"
                        : unbound(level) + "/")
                .collect(Collectors.joining("", Locations.literal(top), ""));
        return new ArchiveShape(pattern, columns);
    }

    /** A folder {@code name=value} will have siblings one day, even if the sample shows none. */
    private static String unbound(Level level) {
        if (level.label().endsWith("=")) {
            return Locations.literal(level.label()) + "{*}";
        }
        return level.names().stream().distinct().count() == 1
                ? Locations.literal(level.names().getFirst())
                : "{*}";
    }

    private static List<Level> levels(String top, List<Excerpt> files) {
        List<Level> levels = new ArrayList<>();
        for (int depth = 0; ; depth++) {
            List<Sighting> sightings = new ArrayList<>();
            for (Excerpt file : files) {
                List<String> names = Folders.between(top, file.path());
                if (depth < names.size()) {
                    sightings.add(new Sighting(file, names.get(depth)));
                }
            }
            if (!Folders.most(sightings.size(), files.size())) {
                return levels;
            }
            List<String> names = sightings.stream().map(Sighting::text).toList();
            String label = Stream.of(
                            commonest(names.stream().map(name -> name.substring(0, name.indexOf('=') + 1))),
                            commonest(names.stream().map(DIGIT::trimTrailingFrom)))
                    .filter(text -> !text.isEmpty()
                            && Folders.most(values(text, sightings).size(), names.size()))
                    .findFirst()
                    .orElse("");
            levels.add(new Level(depth, label, values(label, sightings), names));
        }
    }

    /** The folder {@code name=} holds the empty string. Any other label by itself is a plain name. */
    private static List<Sighting> values(String label, List<Sighting> sightings) {
        return sightings.stream()
                .filter(each -> each.text().startsWith(label)
                        && (label.endsWith("=") || each.text().length() > label.length()))
                .map(each -> new Sighting(each.file(), each.text().substring(label.length())))
                .toList();
    }

    private static Evidence evidence(Level level, TypeGuess column, List<Excerpt> source) {
        List<Sighting> values = level.values();
        boolean fits =
                Folders.most(values.stream().filter(each -> fits(column, each)).count(), values.size());
        if (level.label().equalsIgnoreCase(column.name() + "=")) {
            if (!fits) {
                throw new BadInputException(
                        ("the archive's folder %s is named after the column '%s', but its rows hold other values. Query engines"
                                        + " take the column from the folder, so no pattern can pass; give these folders another name")
                                .formatted(level.names().getFirst(), column.name()));
            }
            return Evidence.SAME_NAME;
        }
        if (!fits || values.isEmpty()) {
            return Evidence.NONE;
        }
        if (values.stream().anyMatch(each -> !each.file().texts(column.name()).isEmpty())) {
            return Evidence.IN_THE_ROWS;
        }
        // The files lack the column. It may be left to the path, but it may as well have been renamed or dropped.
        String word = level.word();
        if (PART_OF_A_TIME.matcher(word).matches()) {
            return Evidence.NONE;
        }
        if (!word.isEmpty() && (lowerCase(column).contains(word) || word.contains(lowerCase(column)))) {
            return Evidence.SIMILAR_NAME;
        }
        Set<String> known = TypeGuess.values(Excerpt.samples(source, column.name()).stream());
        if (values.stream()
                                .filter(each -> known.contains(valueOf(column, each)))
                                .count()
                        * 2
                > values.size()) {
            return Evidence.IN_THE_SOURCE;
        }
        return abbreviates(word, lowerCase(column)) ? Evidence.ABBREVIATED_NAME : Evidence.NONE;
    }

    private static boolean abbreviates(String word, String name) {
        int at = 0;
        for (int index = 0; index < word.length() && at >= 0; index++) {
            at = name.indexOf(word.charAt(index), index == 0 ? 0 : at + 1);
        }
        return at >= 0 && (word.isEmpty() || name.charAt(0) == word.charAt(0));
    }

    private static String lowerCase(TypeGuess column) {
        return column.name().toLowerCase(Locale.ROOT);
    }

    /** Whether the file's rows hold its folder's value in this column, or the file lacks the column. */
    private static boolean fits(TypeGuess column, Sighting folder) {
        String value = valueOf(column, folder);
        List<String> rows = folder.file().texts(column.name());
        long equal = rows.stream()
                .filter(row -> row.equals(value) || value.equals(TextValues.canonical(column.column(), row)))
                .count();
        return !value.equals(NO_VALUE) && Folders.most(equal, rows.size());
    }

    private static String valueOf(TypeGuess column, Sighting folder) {
        byte[] value = FolderText.asEnginesRead(column.type(), folder.text());
        return value == null ? NO_VALUE : Excerpt.text(column.column(), value);
    }

    private static String width(Binding binding) {
        return binding.level().values().stream()
                .map(Sighting::text)
                .filter(text -> binding.column().type() == ColumnType.INT && text.length() > 1 && text.startsWith("0"))
                .findFirst()
                .map(text -> ":0" + text.length())
                .orElse("");
    }

    private static String commonest(Stream<String> texts) {
        Multiset<String> counts = HashMultiset.create(texts.toList());
        return counts.elementSet().stream()
                .sorted()
                .max(Comparator.comparingInt(counts::count))
                .orElseThrow();
    }
}
