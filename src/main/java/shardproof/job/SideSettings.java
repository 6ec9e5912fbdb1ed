package shardproof.job;

import static com.fasterxml.jackson.annotation.JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY;
import static com.fasterxml.jackson.annotation.JsonFormat.Feature.WRITE_SINGLE_ELEM_ARRAYS_UNWRAPPED;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings that the archive and each shard's source have for themselves.
 *
 * @param profile the AWS profile through which the files are read
 * @param names for a job's column, the names that it has in this side's files, sorted
 * @param uncompared columns that the files may hold and nobody compares, sorted
 * @param skip globs for the names of files and folders that are passed over, sorted
 * @param at the names of the one store in which the files lie, sorted; empty if its place is pinned by itself
 * @param assume what the operator has checked of that store, sorted
 * @param units for a job's column, what its stored values count where a file does not say
 * @param nulls for a job's column, the text that is read as NULL
 * @param table null for plain folders, as every source is
 * @param unmapped see {@link Job#ignoresUnmapped}
 * @param notReadBy the engines that, as the operator states, neither read nor rewrite the archive, sorted
 * @param csv null for Parquet
 */
public record SideSettings(
        @Nullable String profile,
        // Earlier releases had one name for a column, and the hashes of their jobs must stay.
        @JsonInclude(NON_EMPTY) @JsonFormat(with = {ACCEPT_SINGLE_VALUE_AS_ARRAY, WRITE_SINGLE_ELEM_ARRAYS_UNWRAPPED})
        Map<String, List<String>> names,

        @JsonInclude(NON_EMPTY) List<String> uncompared,
        @JsonInclude(NON_EMPTY) List<String> skip,
        @JsonInclude(NON_EMPTY) List<String> at,
        @JsonInclude(NON_EMPTY) List<Assumption> assume,
        @JsonInclude(NON_EMPTY) Map<String, Unit> units,
        @JsonInclude(NON_EMPTY) Map<String, String> nulls,
        @Nullable TableSettings table,
        @Nullable Unmapped unmapped,
        @JsonInclude(NON_EMPTY) List<QueryEngine> notReadBy,
        @Nullable CsvDialect csv) {
    /** What becomes of an archive row whose value the shard map lacks, if it is not to refuse the job. */
    public enum Unmapped {
        @JsonProperty("ignore")
        IGNORE
    }

    public static final SideSettings NONE = new SideSettings(null, Map.of(), List.of(), List.of());

    public SideSettings {
        names = ImmutableSortedMap.copyOf(Maps.transformValues(sorted(names), JobRules::sortedSet));
        uncompared = JobRules.sortedSet(uncompared);
        skip = JobRules.sortedSet(skip);
        at = JobRules.sortedSet(at);
        assume = JobRules.sortedSet(assume);
        units = sorted(units);
        nulls = sorted(nulls);
        notReadBy = JobRules.sortedSet(notReadBy);
        QueryEngine.checkNotReadBy(notReadBy, table);
        JobRules.require(csv == null || table == null, "a table's files cannot be CSV");
    }

    /** Settings that give each column one name, and say nothing about its values or the store. */
    public SideSettings(
            @Nullable String profile, Map<String, String> names, List<String> uncompared, List<String> skip) {
        this(
                profile,
                Maps.transformValues(names, List::of),
                uncompared,
                skip,
                List.of(),
                List.of(),
                Map.of(),
                Map.of(),
                null,
                null,
                List.of(),
                null);
    }

    public SideSettings withAt(List<String> other) {
        return new SideSettings(
                profile, names, uncompared, skip, other, assume, units, nulls, table, unmapped, notReadBy, csv);
    }

    public SideSettings withAssume(List<Assumption> other) {
        return new SideSettings(
                profile, names, uncompared, skip, at, other, units, nulls, table, unmapped, notReadBy, csv);
    }

    public SideSettings withTable(@Nullable TableSettings other) {
        return new SideSettings(
                profile, names, uncompared, skip, at, assume, units, nulls, other, unmapped, notReadBy, csv);
    }

    public SideSettings withCsv(@Nullable CsvDialect other) {
        return new SideSettings(
                profile, names, uncompared, skip, at, assume, units, nulls, table, unmapped, notReadBy, other);
    }

    public SideSettings withNotReadBy(List<QueryEngine> other) {
        return new SideSettings(
                profile, names, uncompared, skip, at, assume, units, nulls, table, unmapped, other, csv);
    }

    /** Those of some engines that must get the source's rows from the archive. */
    public List<QueryEngine> readersAmong(List<QueryEngine> engines) {
        return engines.stream().filter(engine -> !notReadBy.contains(engine)).toList();
    }

    /** The engines that may read this archive. */
    public List<QueryEngine> readers() {
        return readersAmong(
                table == null ? QueryEngine.OF_FOLDERS : table.format().engines());
    }

    /** Only the settings that say how engines read the archive. */
    public SideSettings ofEngines() {
        return NONE.withTable(table).withNotReadBy(notReadBy);
    }

    public SideSettings withUnmapped(@Nullable Unmapped other) {
        return new SideSettings(
                profile, names, uncompared, skip, at, assume, units, nulls, table, other, notReadBy, csv);
    }

    /** The same with other settings for single columns. */
    public SideSettings withColumns(
            Map<String, List<String>> otherNames, Map<String, Unit> otherUnits, Map<String, String> otherNulls) {
        return new SideSettings(
                profile,
                otherNames,
                uncompared,
                skip,
                at,
                assume,
                otherUnits,
                otherNulls,
                table,
                unmapped,
                notReadBy,
                csv);
    }

    /** The same, where the settings that {@code other} has for single columns count first. */
    public SideSettings plusColumns(SideSettings other) {
        return withColumns(joined(names, other.names), joined(units, other.units), joined(nulls, other.nulls));
    }

    /** The same for a job that has only the columns which are keys of {@code others}, and calls them by its values. */
    public SideSettings renamed(Map<String, String> others) {
        Map<String, List<String>> otherNames = new HashMap<>();
        Map<String, Unit> otherUnits = new HashMap<>();
        Map<String, String> otherNulls = new HashMap<>();
        others.forEach((column, other) -> {
            otherNames.compute(
                    other, (_, _) -> namesInFiles(column).equals(List.of(other)) ? null : namesInFiles(column));
            otherUnits.compute(other, (_, _) -> units.get(column));
            otherNulls.compute(other, (_, _) -> nulls.get(column));
        });
        return withColumns(otherNames, otherUnits, otherNulls);
    }

    /** The same for a job that has only these columns. */
    public SideSettings forColumns(Collection<String> columns) {
        return withColumns(
                Maps.filterKeys(names, columns::contains),
                Maps.filterKeys(units, columns::contains),
                Maps.filterKeys(nulls, columns::contains));
    }

    /** The settings on which the scan of a file depends. An edit of any other has no file read again. */
    public SideSettings ofReading() {
        return withAt(List.of())
                .withAssume(
                        assume.stream().filter(Assumption.TYPED_FOLDERS::equals).toList());
    }

    /** The names that one of the job's columns may have in this side's files. No file may have two of them. */
    public List<String> namesInFiles(String column) {
        return names.getOrDefault(column, List.of(column));
    }

    private static <V> Map<String, V> joined(Map<String, V> one, Map<String, V> other) {
        return ImmutableMap.<String, V>builder().putAll(one).putAll(other).buildKeepingLast();
    }

    private static <V> Map<String, V> sorted(@Nullable Map<String, V> byColumn) {
        return ImmutableSortedMap.copyOf(requireNonNullElse(byColumn, Map.<String, V>of()));
    }

    /** Has Jackson leave out {@link #NONE}, so that a job without these settings keeps its JSON and its hashes. */
    static final class IsNone {
        @Override
        public boolean equals(@Nullable Object value) {
            return NONE.equals(value);
        }

        @Override
        public int hashCode() {
            return NONE.hashCode();
        }
    }
}
