package shardproof.job;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.job.CsvFile.Field;
import shardproof.job.CsvRecords.Cell;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Values;

/** The CSV file that {@code erase --match} takes. Its header names columns of the job. */
public record MatchFile(List<String> columns, List<List<String>> lines) {
    public static final MatchFile NONE = new MatchFile(List.of(), List.of());

    /** Ends the heading of a column whose values are spelt as reports show them. */
    private static final String ESCAPED = ":escaped";

    private static final Pattern SHOWN_BACKSLASH = Pattern.compile("\\\\x5cx[0-9a-f]{2}");
    private static final Set<String> NULLS = Set.of("NULL", "\\N");

    public static MatchFile read(Path file, Job job) {
        MatchFile match = new MatchFile(new ArrayList<>(), new ArrayList<>());
        CsvFile.read(
                file,
                Selection.MAX_LINES,
                headings -> headings.stream().anyMatch(heading -> Heading.of(0, heading, job) != null),
                "a header that names columns of the job, such as " + job.shardColumn(),
                headings -> new Lines(headings, job, match));
        JobRules.require(!match.lines.isEmpty(), "%s: has no line below its header", file);
        return match;
    }

    /** A column of the job, as the file has it. */
    private record Heading(Field field, ColumnType type, boolean escaped) {
        static @Nullable Heading of(int place, String text, Job job) {
            String column = columnOf(text, job);
            boolean escaped = column == null && text.endsWith(ESCAPED);
            if (escaped) {
                column = columnOf(text.substring(0, text.length() - ESCAPED.length()), job);
            }
            if (column == null) {
                return null;
            }
            ColumnType type = job.typeOf(column);
            return new Heading(new Field(place, column, Values.isText(type)), type, escaped);
        }

        private static @Nullable String columnOf(String text, Job job) {
            List<String> names = Column.names(job.columns());
            List<String> alike = names.stream().filter(text::equalsIgnoreCase).toList();
            return names.contains(text) ? text : alike.size() == 1 ? alike.getFirst() : null;
        }

        String valueOf(List<Cell> cells) {
            Cell cell = cells.get(field.place());
            String text = field.valueOf(cell);
            if (field.text()) {
                JobRules.require(
                        cell.quoted() || !NULLS.contains(text),
                        "has %s for %s, and NULL is never selected; remove the line, or put that text in double quotes",
                        text,
                        field.name());
                return escaped ? SelectedText.of(Values.fromDisplay(type, text)) : literal(text, cells);
            }
            JobRules.require(!text.isEmpty(), "has no value for %s, and NULL is never selected", field.name());
            String plain = type == ColumnType.INT ? TextFile.plainDigits(text) : text;
            var _ = new Selection.Value(field.name(), plain).encoded(type);
            return plain;
        }

        /** Python writes a lone NULL as a quoted empty text, and some spreadsheets write an empty row so. */
        private String literal(String text, List<Cell> cells) {
            JobRules.require(
                    !cells.stream().allMatch(Cell::isEmpty),
                    "could stand for NULL; remove the line, or write the heading %s to select the empty text",
                    field.name() + ESCAPED);
            JobRules.require(
                    !SHOWN_BACKSLASH.matcher(text).find(),
                    "has \\x5c, as a report shows a backslash; write the heading %s, and each value as a report shows it",
                    field.name() + ESCAPED);
            return text;
        }

        boolean fits(List<Cell> cells) {
            try {
                return field.text() || !valueOf(cells).isEmpty();
            } catch (BadInputException e) {
                return false;
            }
        }
    }

    /** Passing over any column, even one without a name, would select more rows than were meant. */
    private static final class Lines implements CsvFile.Table {
        private final List<String> header;
        private final List<Field> fields = new ArrayList<>();
        private final List<Heading> named = new ArrayList<>();
        private final MatchFile match;

        Lines(List<String> header, Job job, MatchFile match) {
            this.header = header;
            this.match = match;
            for (String text : header) {
                Heading heading = Heading.of(fields.size(), text, job);
                if (heading == null) {
                    JobRules.require(text.isEmpty(), "the job has no column '%s'; rename or remove it", text);
                    fields.add(new Field(fields.size(), "", false));
                } else {
                    JobRules.require(!match.columns.contains(heading.field.name()), "the header names a column twice");
                    match.columns.add(heading.field.name());
                    named.add(heading);
                    fields.add(heading.field);
                }
            }
        }

        @Override
        public List<Field> fields() {
            return fields;
        }

        @Override
        public boolean mayBeRow(List<Cell> cells) {
            return named.stream().allMatch(heading -> heading.fits(cells));
        }

        @Override
        public void accept(List<Cell> cells, long line) {
            for (Field field : fields) {
                JobRules.require(
                        !field.name().isEmpty() || cells.get(field.place()).isEmpty(),
                        "has a value in column %d, which has no name; name it, or remove it if it only numbers the lines",
                        field.place() + 1);
            }
            JobRules.require(
                    !IntStream.range(0, cells.size())
                            .allMatch(at -> cells.get(at).equals(new Cell(header.get(at), false))),
                    "repeats the header; remove it, or put its values in double quotes");
            match.lines.add(
                    named.stream().map(heading -> heading.valueOf(cells)).toList());
        }
    }
}
