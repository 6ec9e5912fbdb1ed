package shardproof.format;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import shardproof.job.TableSettings;

/**
 * How a table finds the job's columns in its data files. Whatever else a file holds is no part of the table.
 *
 * @param otherNames the paths of further values that Iceberg's name mapping knows, in the mapping's own words
 */
public record TableBinding(
        TableSettings.Format format,
        Match match,
        List<TableField> fields,
        @JsonInclude(NON_EMPTY) List<List<String>> otherNames) {
    /** What identifies a field in a file. */
    public enum Match {
        IDS,
        /** Names count only in a file that has no ids, as under Iceberg's name mapping. */
        IDS_OR_NAMES,
        /** Case is ignored, as Spark ignores it. */
        NAMES
    }

    public TableBinding {
        fields = List.copyOf(fields);
        otherNames = List.copyOf(requireNonNullElse(otherNames, List.of()));
    }

    public TableBinding(TableSettings.Format format, Match match, List<TableField> fields) {
        this(format, match, fields, List.of());
    }

    /** The same table, of which other fields are read. */
    public TableBinding with(List<TableField> other) {
        return new TableBinding(format, match, other, match == Match.IDS_OR_NAMES ? mappedNames() : List.of());
    }

    /** The paths of all values that the name mapping is known to have. */
    public List<List<String>> mappedNames() {
        return Stream.concat(otherNames.stream(), pathsOf(fields)).toList();
    }

    private static Stream<List<String>> pathsOf(List<TableField> siblings) {
        return siblings.stream()
                .flatMap(field -> field.storedNames().stream()
                        .flatMap(name -> field.children().isEmpty()
                                ? Stream.of(List.of(name))
                                : pathsOf(field.children())
                                        .map(below -> Stream.concat(Stream.of(name), below.stream())
                                                .toList())));
    }
}
