package shardproof.job;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.job.CsvRecords.Cell;
import shardproof.job.CsvRecords.Row;

/**
 * Reads named columns of a CSV file, as a database exports it or a spreadsheet saves it. What could mean two things is
 * refused by its line. The file may be a pipe.
 */
final class CsvFile {
    private static final String DELIMITERS = ",;\t|";
    private static final int MAX_HEADER_LINE = 20;
    private static final int MAX_HEAD_CHARACTERS = 1 << 17;

    /** Room for titles, the header, and the rows of bare delimiters that a spreadsheet leaves below a table. */
    private static final int SPARE_LINES = 1 << 20;

    private CsvFile() {}

    /** What a caller makes of the rows. A {@link BadInputException} gets the file and the line added. */
    interface Table {
        List<Field> fields();

        /** Whether a line above the header could be a row, as after {@code sort}. If not, it is a title. */
        boolean mayBeRow(List<Cell> cells);

        void accept(List<Cell> cells, long line);
    }

    /** A wanted column. In one of {@code text}, blanks and the empty text are values. */
    record Field(int place, String name, boolean text) {
        String valueOf(Cell cell) {
            if (cell.quoted()) {
                return cell.text();
            }
            String bare = cell.text().strip();
            JobRules.require(
                    !text || !bare.isEmpty(),
                    "has an empty %s, which stands for NULL; remove the line, or write \"\" for the empty text",
                    name);
            JobRules.require(
                    !text || bare.equals(cell.text()),
                    "has a blank before or after its %s; remove the blank, or put the value in double quotes to keep it",
                    name);
            return bare;
        }
    }

    /** Takes a row of two fields. */
    interface Pairs {
        void accept(String first, String second, long line);
    }

    private record Header(Row row, char delimiter) {}

    /** Reads two columns, whose names are given in lower case. The second holds numbers. */
    static void readPairs(Path file, String first, boolean isText, String second, int maxRows, Pairs rows) {
        List<String> wanted = List.of(first, second);
        read(
                file,
                maxRows,
                names -> lowerCase(names).containsAll(wanted),
                "the header " + first + "," + second,
                header -> {
                    List<String> names = lowerCase(header);
                    JobRules.require(
                            names.stream().filter(wanted::contains).count() == wanted.size(),
                            "the header names a column twice");
                    return new PairTable(
                            List.of(
                                    new Field(names.indexOf(first), first, isText),
                                    new Field(names.indexOf(second), second, false)),
                            rows);
                });
    }

    private record PairTable(List<Field> fields, Pairs rows) implements Table {
        @Override
        public boolean mayBeRow(List<Cell> cells) {
            return cells.getLast().text().strip().matches("[0-9][0-9,.' ]*")
                    && (fields.getFirst().text || cells.getFirst().text().matches(".*[0-9].*"));
        }

        @Override
        public void accept(List<Cell> cells, long line) {
            rows.accept(
                    fields.getFirst().valueOf(cells.getFirst()),
                    fields.getLast().valueOf(cells.getLast()),
                    line);
        }
    }

    /** The first record that {@code isHeader} accepts is the header, and shows the delimiter. */
    static void read(
            Path file,
            int maxRows,
            Predicate<List<String>> isHeader,
            String expected,
            Function<List<String>, Table> tables) {
        try (BufferedReader reader = TextFile.open(file, maxRows + SPARE_LINES)) {
            Header header = header(TextFile.peek(reader, MAX_HEAD_CHARACTERS), isHeader);
            if (header == null) {
                throw TextFile.fault(file, 1, "expected " + expected);
            }
            List<String> names = names(header.row);
            long line = header.row.line();
            try {
                Table table = tables.apply(names);
                CsvRecords records = new CsvRecords(reader, header.delimiter);
                for (Row row = records.next(); row != null; row = records.next()) {
                    line = row.line();
                    if (line < header.row.line()) {
                        requireTitle(row, table);
                    } else if (line > header.row.line() && !isBlank(row, table)) {
                        requireShape(row, header.row, table);
                        table.accept(cells(row, table), line);
                    }
                }
            } catch (BadInputException e) {
                throw TextFile.fault(file, line, String.valueOf(e.getMessage()));
            }
        } catch (IOException e) {
            throw BadInputException.unreadable(file, e);
        }
    }

    private static void requireTitle(Row row, Table table) {
        JobRules.require(
                row.used() == 0 || !hasFields(row, table) || !table.mayBeRow(cells(row, table)),
                "could be a row, but lies above the header; move it below, or remove it");
    }

    /** A line of quoted empty texts says something. */
    private static boolean isBlank(Row row, Table table) {
        return row.used() == 0
                && !(hasFields(row, table)
                        && table.fields().stream()
                                .allMatch(field -> field.text
                                        && row.cells().get(field.place).quoted()));
    }

    /** A surplus field is most often a thousands separator or the end of a text, and dropping it would change the value. */
    private static void requireShape(Row row, Row header, Table table) {
        if (row.fault() != null) {
            throw new BadInputException(row.fault());
        }
        int size = row.cells().size();
        if (size == header.cells().size() && row.used() <= header.used()) {
            return;
        }
        boolean cutsText =
                size > header.cells().size() && table.fields().stream().anyMatch(Field::text);
        JobRules.require(
                row.used() <= header.used() && hasFields(row, table) && !cutsText,
                "has %d fields, but the header has %d",
                cutsText ? size : row.used(),
                header.used());
    }

    private static boolean hasFields(Row row, Table table) {
        return table.fields().stream()
                .allMatch(field -> field.place < row.cells().size());
    }

    private static List<Cell> cells(Row row, Table table) {
        return Lists.transform(table.fields(), field -> row.cells().get(field.place));
    }

    private static @Nullable Header header(String head, Predicate<List<String>> isHeader) throws IOException {
        Header earliest = null;
        for (char delimiter : Lists.charactersOf(DELIMITERS)) {
            CsvRecords records = new CsvRecords(new StringReader(head), delimiter);
            for (Row row = records.next(); row != null && row.line() <= MAX_HEADER_LINE; row = records.next()) {
                if (row.fault() == null
                        && isHeader.test(names(row))
                        && (earliest == null || row.line() < earliest.row.line())) {
                    earliest = new Header(row, delimiter);
                }
            }
        }
        return earliest;
    }

    private static List<String> names(Row header) {
        return header.cells().stream()
                .limit(header.used())
                .map(cell -> CharMatcher.whitespace().trimFrom(cell.text()))
                .toList();
    }

    private static List<String> lowerCase(List<String> names) {
        return Lists.transform(names, name -> name.toLowerCase(Locale.ROOT));
    }
}
