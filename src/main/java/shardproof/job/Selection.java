package shardproof.job;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoding;
import shardproof.row.InvalidValueException;

/**
 * Which rows an operator will delete or redact, with all values as text. A row is selected if it equals one whole line, and
 * lies before the bound.
 *
 * @param columns those for which each of the {@code lines} has a value; empty to go by {@code before} alone
 * @param set what the selected rows will hold instead; empty if they will be deleted
 */
public record Selection(
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> columns,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<List<String>> lines,
        @Nullable Value before,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Value> set) {
    /** Each task of {@code erase} holds all lines. */
    public static final int MAX_LINES = 100_000;

    private static final int MAX_CHARACTERS = 16 << 20;
    private static final Set<ColumnType> ORDERED = Set.of(ColumnType.INT, ColumnType.DATE, ColumnType.TIMESTAMP);

    public Selection {
        columns = List.copyOf(requireNonNullElse(columns, List.of()));
        lines = List.copyOf(requireNonNullElse(lines, List.of()));
        set = List.copyOf(requireNonNullElse(set, List.of()));
    }

    /** A value of a column. Without a text it is NULL. */
    public record Value(String column, @Nullable String text) {
        /** The canonical encoding. It throws a {@link BadInputException} if the text is no value of this type. */
        public byte[] encoded(ColumnType type) {
            if (text == null) {
                return new byte[Encoding.HEADER_BYTES];
            }
            JobRules.require(!type.isNested(), "the column '%s' is nested, so erase can only set it to NULL", column);
            try {
                return SelectedText.parse(type, text);
            } catch (InvalidValueException e) {
                throw new BadInputException(column + ": " + e.getMessage());
            }
        }
    }

    /** The columns whose values decide whether a row is selected. */
    public List<String> selectsBy() {
        return Stream.concat(columns.stream(), Stream.ofNullable(before).map(Value::column))
                .distinct()
                .toList();
    }

    public List<String> redacted() {
        return set.stream().map(Value::column).toList();
    }

    /** Every column that it names. */
    public List<String> named() {
        return Stream.concat(selectsBy().stream(), redacted().stream())
                .distinct()
                .toList();
    }

    /** The values that the lines give one of their columns. */
    public Stream<Value> valuesOf(String column) {
        int index = columns.indexOf(column);
        return lines.stream().map(line -> new Value(column, line.get(index)));
    }

    /** Equal for selections of the same rows, in whatever order they give columns and lines. It tells nothing without the key. */
    public String fingerprint(String key) {
        return Json.sha256(List.of(key, unordered()));
    }

    private List<?> unordered() {
        List<String> names = columns.stream().sorted().toList();
        List<List<String>> rows = lines.stream()
                .map(line -> names.stream()
                        .map(name -> line.get(columns.indexOf(name)))
                        .toList())
                .sorted(Comparators.lexicographical(Comparator.<String>naturalOrder()))
                .distinct()
                .toList();
        return List.of(
                names,
                rows,
                Stream.ofNullable(before).toList(),
                set.stream().sorted(Comparator.comparing(Value::column)).toList());
    }

    /** A row with another value in one of these columns is another row, or lies beyond what is compared. */
    public static List<String> unredactable(List<String> key, Job.@Nullable Range range) {
        return Stream.concat(key.stream(), Stream.ofNullable(range).map(Job.Range::column))
                .toList();
    }

    /** Throws a {@link BadInputException} unless it fits the job. */
    public void check(Job job) {
        JobRules.require(!columns.isEmpty() || before != null, "say which rows to erase, with --match or --before");
        JobRules.require(columns.isEmpty() == lines.isEmpty(), "--match needs a header, and a line below it");
        JobRules.require(
                lines.size() <= MAX_LINES
                        && lines.stream()
                                        .flatMap(List::stream)
                                        .mapToLong(String::length)
                                        .sum()
                                <= MAX_CHARACTERS,
                "--match takes at most %d lines, and 16 MiB of values; split the file",
                MAX_LINES);
        JobRules.require(
                Set.copyOf(columns).size() == columns.size()
                        && lines.stream().allMatch(line -> line.size() == columns.size()),
                "each line of --match needs one value for each column");
        JobRules.require(Set.copyOf(redacted()).size() == set.size(), "--set names a column twice");
        for (String column : named()) {
            JobRules.require(Column.names(job.columns()).contains(column), "the job has no column '%s'", column);
        }
        for (String column : redacted()) {
            JobRules.require(
                    !unredactable(job.key(), job.range()).contains(column),
                    "--set cannot change '%s', since it is part of the key or the range",
                    column);
        }
        JobRules.require(
                before == null || (before.text != null && ORDERED.contains(job.typeOf(before.column))),
                "--before needs COLUMN=VALUE, with a column of type int, date or timestamp");
        Streams.concat(columns.stream().flatMap(this::valuesOf), Stream.ofNullable(before), set.stream())
                .forEach(value -> value.encoded(job.typeOf(value.column)));
    }

    /** Leaves out the values. */
    @Override
    public String toString() {
        return "rows by " + selectsBy();
    }
}
