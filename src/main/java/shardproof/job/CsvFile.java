package shardproof.job;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import shardproof.common.BadInputException;

/** Reads named columns of a CSV file, as a database exports it or a spreadsheet saves it. */
final class CsvFile {
    private static final String DELIMITERS = ",;\t|";
    private static final int MAX_HEADER_LINE = 20;

    /** Room for titles, the header, and the rows of bare delimiters that a spreadsheet leaves below a table. */
    private static final int SPARE_LINES = 1 << 20;

    private CsvFile() {}

    /** Takes one row. A {@link BadInputException} gets the file and the line added. */
    interface Rows {
        void accept(List<String> fields, long line);
    }

    /** The same for a row of two fields. */
    interface Pairs {
        void accept(String first, String second, long line);
    }

    record Header(long line, CSVFormat format, List<String> names) {}

    /** Reads two columns, whose names are given in lower case. */
    static void readPairs(Path file, String first, String second, int maxRows, Pairs rows) {
        List<String> wanted = List.of(first, second);
        Header header = header(
                file, maxRows, names -> lowerCase(names).containsAll(wanted), "the header " + first + "," + second);
        List<String> names = lowerCase(header.names());
        if (names.stream().filter(wanted::contains).count() > wanted.size()) {
            throw TextFile.fault(file, header.line(), "the header names a column twice");
        }
        read(
                file,
                header,
                wanted.stream().map(names::indexOf).toList(),
                (fields, line) -> rows.accept(fields.getFirst(), fields.getLast(), line));
    }

    /** Hands over the fields at these places of each row below the header. */
    static void read(Path file, Header header, List<Integer> places, Rows rows) {
        int last = Collections.max(places);
        try (BufferedReader reader = TextFile.open(file)) {

            for (long line = 0; line < header.line(); line++) {
                var _ = reader.readLine();
            }
            CSVParser parser = header.format().parse(reader);
            for (CSVRecord record : parser) {
                long line = header.line() + parser.getCurrentLineNumber();
                int used = used(Arrays.asList(record.values()));
                int width = header.names().size();
                // A surplus field is most often a thousands separator, and dropping it would change the number.
                if (used > width || (used > 0 && record.size() <= last)) {
                    throw TextFile.fault(file, line, "has " + used + " fields, but the header has " + width);
                }
                try {
                    if (used > 0) {
                        rows.accept(Lists.transform(places, place -> record.get(place)), line);
                    }
                } catch (BadInputException e) {
                    throw TextFile.fault(file, line, String.valueOf(e.getMessage()));
                }
            }
        } catch (IOException e) {
            throw BadInputException.unreadable(file, e);
        } catch (UncheckedIOException e) {
            throw BadInputException.unreadable(file, requireNonNull(e.getCause()));
        }
    }

    /** The first record that {@code isHeader} accepts is the header, and shows the delimiter. */
    static Header header(Path file, int maxRows, Predicate<List<String>> isHeader, String expected) {
        String head = head(file, maxRows);
        Header earliest = null;
        for (int index = 0; index < DELIMITERS.length(); index++) {
            CSVFormat format = CSVFormat.DEFAULT
                    .builder()
                    .setDelimiter(DELIMITERS.charAt(index))
                    .setIgnoreSurroundingSpaces(true)
                    .get();
            // A title's quotes need not follow the rules.
            CSVFormat lenient =
                    format.builder().setTrailingData(true).setLenientEof(true).get();
            try (CSVParser parser = CSVParser.parse(head, lenient)) {
                for (CSVRecord record : parser) {
                    List<String> names = record.stream()
                            .map(CharMatcher.whitespace()::trimFrom)
                            .toList();
                    long line = parser.getCurrentLineNumber();
                    if (isHeader.test(names) && (earliest == null || line < earliest.line())) {
                        earliest = new Header(line, format, names.subList(0, used(names)));
                    }
                }
            } catch (IOException e) {
                throw BadInputException.unreadable(file, e);
            }
        }
        if (earliest == null) {
            throw TextFile.fault(file, 1, "expected " + expected);
        }
        return earliest;
    }

    private static String head(Path file, int maxRows) {
        try (BufferedReader reader = TextFile.open(file)) {
            TextFile.checkSize(file, maxRows + SPARE_LINES);
            return reader.lines().limit(MAX_HEADER_LINE).collect(Collectors.joining("\n"));
        } catch (UncheckedIOException e) {
            throw BadInputException.unreadable(file, requireNonNull(e.getCause()));
        } catch (IOException e) {
            throw BadInputException.unreadable(file, e);
        }
    }

    /** How many fields there are without the empty ones at the end. */
    private static int used(List<String> fields) {
        int used = fields.size();
        while (used > 0 && fields.get(used - 1).isEmpty()) {
            used--;
        }
        return used;
    }

    private static List<String> lowerCase(List<String> names) {
        return Lists.transform(names, name -> name.toLowerCase(Locale.ROOT));
    }
}
