package shardproof.job;

import com.google.common.base.CharMatcher;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import shardproof.common.BadInputException;

/** Reads two named columns of a CSV file, as a database exports it or a spreadsheet saves it. */
final class PairFile {
    private static final String DELIMITERS = ",;\t|";
    private static final int MAX_HEADER_LINE = 20;

    /** Room for titles, the header, and the rows of bare delimiters that a spreadsheet leaves below a table. */
    private static final int SPARE_LINES = 1 << 20;

    private PairFile() {}

    /** Takes one row. A {@link BadInputException} gets the file and the line added. */
    interface Rows {
        void accept(String first, String second, long line);
    }

    private record Header(long line, CSVFormat format, int width, int first, int second) {}

    static void read(Path file, String first, String second, int maxRows, Rows rows) {
        try (BufferedReader reader = TextFile.open(file)) {
            TextFile.checkSize(file, maxRows + SPARE_LINES);
            Header header = header(file, first, second);
            for (long line = 0; line < header.line(); line++) {
                var _ = reader.readLine();
            }
            CSVParser parser = header.format().parse(reader);
            for (CSVRecord record : parser) {
                long line = header.line() + parser.getCurrentLineNumber();
                try {
                    accept(record.values(), header, line, rows);
                } catch (BadInputException e) {
                    throw TextFile.fault(file, line, String.valueOf(e.getMessage()));
                }
            }
        } catch (IOException e) {
            throw BadInputException.unreadable(file, e);
        } catch (UncheckedIOException e) {
            throw BadInputException.unreadable(file, Objects.requireNonNull(e.getCause()));
        }
    }

    private static void accept(String[] fields, Header header, long line, Rows rows) {
        int used = used(Arrays.asList(fields));
        if (used == 0) {
            return;
        }
        // A surplus field is most often a thousands separator, and dropping it would change the number.
        if (used > header.width() || fields.length <= Math.max(header.first(), header.second())) {
            throw new BadInputException("has " + used + " fields, but the header has " + header.width());
        }
        rows.accept(fields[header.first()], fields[header.second()], line);
    }

    /** The first record that names both columns is the header, and shows the delimiter. */
    private static Header header(Path file, String first, String second) throws IOException {
        String head;
        try (BufferedReader reader = TextFile.open(file)) {
            head = reader.lines().limit(MAX_HEADER_LINE).collect(Collectors.joining("\n"));
        }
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
            CSVParser parser = CSVParser.parse(head, lenient);
            for (CSVRecord record : parser) {
                List<String> names = record.stream()
                        .map(name -> CharMatcher.whitespace().trimFrom(name).toLowerCase(Locale.ROOT))
                        .toList();
                long line = parser.getCurrentLineNumber();
                if (names.contains(first) && names.contains(second) && (earliest == null || line < earliest.line())) {
                    if (Collections.frequency(names, first) + Collections.frequency(names, second) > 2) {
                        throw TextFile.fault(file, line, "the header names a column twice");
                    }
                    earliest = new Header(line, format, used(names), names.indexOf(first), names.indexOf(second));
                }
            }
        }
        if (earliest == null) {
            throw TextFile.fault(file, 1, "expected the header " + first + "," + second);
        }
        return earliest;
    }

    /** How many fields there are without the empty ones at the end. */
    private static int used(List<String> fields) {
        int used = fields.size();
        while (used > 0 && fields.get(used - 1).isEmpty()) {
            used--;
        }
        return used;
    }
}
