package shardproof.job;

import com.google.common.collect.Streams;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/** The CSV file that {@code erase --match} takes. Its header names columns of the job. */
public record MatchFile(List<String> columns, List<List<String>> lines) {
    public static final MatchFile NONE = new MatchFile(List.of(), List.of());

    public static MatchFile read(Path file, Job job) {
        List<String> names = Column.names(job.columns());
        List<List<String>> lines = new ArrayList<>();
        CsvFile.Header header = CsvFile.header(
                file,
                Selection.MAX_LINES,
                fields -> fields.stream().anyMatch(field -> columnOf(field, names) != null),
                "a header that names columns of the job, such as " + job.shardColumn());
        List<String> columns = new ArrayList<>();
        List<Integer> places = new ArrayList<>();
        for (int place = 0; place < header.names().size(); place++) {
            String field = header.names().get(place);
            String column = columnOf(field, names);
            // Passing over a misspelt column would select more rows than were meant. A data frame's index has no name.
            if (column == null ? !field.isEmpty() : columns.contains(column)) {
                throw TextFile.fault(
                        file,
                        header.line(),
                        column == null
                                ? "the job has no column '" + field + "'; rename or remove it"
                                : "the header names a column twice");
            }
            if (column != null) {
                columns.add(column);
                places.add(place);
            }
        }
        CsvFile.read(
                file,
                header,
                places,
                (fields, _) -> lines.add(Streams.zip(
                                columns.stream(),
                                fields.stream(),
                                (column, text) -> checked(column, job.typeOf(column), text))
                        .toList()));
        JobRules.require(!lines.isEmpty(), "%s: has no line below its header", file);
        return new MatchFile(columns, lines);
    }

    private static @Nullable String columnOf(String field, List<String> names) {
        List<String> alike = names.stream().filter(field::equalsIgnoreCase).toList();
        return names.contains(field) ? field : alike.size() == 1 ? alike.getFirst() : null;
    }

    private static String checked(String column, ColumnType type, String text) {
        JobRules.require(
                !text.isEmpty() || type == ColumnType.STRING,
                "has no value for %s, and NULL is never selected",
                column);
        String plain = type == ColumnType.INT ? TextFile.plainDigits(text) : text;
        var _ = new Selection.Value(column, plain).encoded(type);
        return plain;
    }
}
