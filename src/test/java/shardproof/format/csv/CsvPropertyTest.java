package shardproof.format.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.QuoteMode;
import org.junit.jupiter.api.Test;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.FileFormat.Compression;
import shardproof.format.PathValues;
import shardproof.format.RowReader;
import shardproof.job.CsvDialect;
import shardproof.row.Column;
import shardproof.row.FloatText;
import shardproof.row.InvalidValueException;

/** Holds the reader to Commons CSV on sound files, and to a regular expression of the grammar on damaged ones. */
class CsvPropertyTest {
    private static final int CASES = Integer.getInteger("csv.cases", 300);
    private static final List<String> PIECES = List.of(
            "a",
            "bcdefghij",
            "\"",
            "\"\"",
            ",",
            ";",
            "\t",
            "\n",
            "\r",
            "\r\n",
            "\\",
            "\\N",
            " ",
            "é",
            "\u00a2",
            "😀",
            "\0",
            "\ufeff");

    @SuppressWarnings("ArrayRecordComponent")
    private record Table(CsvDialect dialect, List<Column> columns, List<List<String>> rows, byte[] text) {
        static Table of(Random random, int mostRows) {
            List<String> names = IntStream.range(0, random.nextInt(1, 6))
                    .mapToObj(at -> "c" + at)
                    .toList();
            var dialect = new CsvDialect(
                    pick(random, List.of(",", ";", "\t")), false, pick(random, List.of("", "\\N")), names);
            List<List<String>> rows = new ArrayList<>();
            var text = new StringBuilder();
            int mostPieces = pick(random, List.of(2, 6, 60));
            for (int row = random.nextInt(mostRows); row > 0; row--) {
                rows.add(names.stream().map(_ -> value(random, mostPieces)).toList());
                text.append(String.join(
                                dialect.delimiter(),
                                rows.getLast().stream()
                                        .map(value -> field(value, dialect, random))
                                        .toList()))
                        .append(random.nextInt(4) == 0 ? "\r\n" : "\n");
            }
            return new Table(
                    dialect,
                    names.stream().map(name -> Column.parse(name, "string")).toList(),
                    rows,
                    text.toString().getBytes(UTF_8));
        }

        private static String value(Random random, int mostPieces) {
            return random.nextInt(6) == 0
                    ? null
                    : String.join(
                            "",
                            Stream.generate(() -> pick(random, PIECES))
                                    .limit(random.nextInt(mostPieces))
                                    .toList());
        }

        private static String field(String value, CsvDialect dialect, Random random) {
            if (value == null) {
                return dialect.nullText();
            }
            boolean bare =
                    !value.equals(dialect.nullText()) && value.matches("[^\"\r\n\ufeff" + dialect.delimiter() + "]*");
            return bare && random.nextInt(5) > 0 ? value : '"' + value.replace("\"", "\"\"") + '"';
        }
    }

    @Test
    void soundFilesGiveTheirRowsAsAnotherReaderDoes() throws Exception {
        for (int seed = 0; seed < CASES; seed++) {
            Random random = new Random(seed);
            Table table = Table.of(random, seed % 20 == 0 ? 5000 : 30);
            Compression compression = pick(random, List.of(Compression.values()));
            int cut = random.nextInt(table.text.length + 1);
            byte[] file = Bytes.concat(
                    CsvFiles.compress(compression, Arrays.copyOf(table.text, cut)),
                    CsvFiles.compress(compression, Arrays.copyOfRange(table.text, cut, table.text.length)));
            var reader = new CsvReader(table.columns);

            assertThat(CsvFiles.read(reader, file, CsvFiles.options(table.dialect, compression)))
                    .as("seed %d", seed)
                    .isEqualTo(table.rows)
                    .isEqualTo(byCommons(table));
            int step = random.nextInt(1, 9);
            assertThat(everyNth(reader, file, table, compression, step))
                    .as("seed %d", seed)
                    .isEqualTo(IntStream.range(0, table.rows.size())
                            .filter(row -> row % step == 0)
                            .mapToObj(table.rows::get)
                            .toList());
        }
    }

    @Test
    void damagedFilesAreRefusedExactlyWhereTheyLeaveTheGrammar() {
        int refused = 0;
        for (int seed = 0; seed < CASES; seed++) {
            Random random = new Random(seed);
            Table table = Table.of(random, seed % 100 == 0 ? 3000 : 12);
            var reader = new CsvReader(table.columns);
            for (int trial = 0; trial < 20; trial++) {
                int from = random.nextInt(table.text.length + 1);
                int to = random.nextInt(5) == 0
                        ? table.text.length
                        : Math.min(table.text.length, from + random.nextInt(3));
                byte[] file = Bytes.concat(
                        Arrays.copyOf(table.text, from),
                        random.nextBoolean() ? pick(random, PIECES).getBytes(UTF_8) : new byte[0],
                        Arrays.copyOfRange(table.text, to, table.text.length));
                List<List<String>> rows = null;
                try {
                    rows = CsvFiles.read(reader, file, CsvFiles.options(table.dialect, Compression.NONE));
                } catch (FileFault e) {
                    refused++;
                }
                assertThat(rows).as("seed %d, trial %d", seed, trial).isEqualTo(byGrammar(file, table.dialect));
            }
        }
        assertThat(refused).isBetween(4 * CASES, 16 * CASES);
    }

    @Test
    void aFloatIsReadExactlyWhenItGivesItsDigitsBack() {
        Random random = new Random(1);
        for (int trial = 0; trial < 100 * CASES; trial++) {
            boolean single = random.nextBoolean();
            var written = BigDecimal.valueOf(
                    random.nextLong() / Math.powExact(10L, random.nextInt(18)), random.nextInt(-5, 30));
            String text = random.nextBoolean() ? written.toPlainString() : written.toString();
            written = new BigDecimal(text);
            double nearest = single ? Float.parseFloat(text) : Double.parseDouble(text);
            List<BigDecimal> given = new ArrayList<>(
                    List.of(new BigDecimal(single ? Float.toString((float) nearest) : Double.toString(nearest))));
            for (RoundingMode mode : List.of(RoundingMode.HALF_UP, RoundingMode.HALF_DOWN)) {
                given.add(new BigDecimal(nearest).round(new MathContext(written.precision(), mode)));
            }
            Double read = null;
            try {
                read = (single ? FloatText.SINGLE : FloatText.DOUBLE).parse(text.getBytes(UTF_8), 0, text.length());
            } catch (InvalidValueException _) {
                // It stays null.
            }
            assertThat(read)
                    .as("%s, single: %s", text, single)
                    .isEqualTo(
                            given.stream().map(written::compareTo).toList().contains(0)
                                    ? Double.valueOf(nearest)
                                    : null);
        }
    }

    private static List<List<String>> everyNth(
            RowReader reader, byte[] file, Table table, Compression compression, int step) throws FileFault {
        var choice = new RowReader.RowChoice() {
            @Override
            public boolean needs(int column) {
                return column == 0;
            }

            @Override
            public int choose(RowReader.Batch batch, int[] wanted) throws FileFault {
                int count = 0;
                for (int row = 0; row < batch.column(0).size(); row++) {
                    if ((batch.firstRow() + row) % step == 0) {
                        wanted[count++] = row;
                    }
                }
                return count;
            }
        };
        List<List<String>> rows = new ArrayList<>();
        reader.readAgain(
                FileContent.of(MemorySegment.ofArray(file)),
                CsvFiles.options(table.dialect, compression),
                PathValues.NONE,
                RowReader.RowGroups.ALL,
                choice,
                reader.rowByRow(values -> rows.add(CsvFiles.texts(table.columns, values))));
        return rows;
    }

    private static List<List<String>> byCommons(Table table) throws IOException {
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(table.dialect.delimiter())
                .setNullString(table.dialect.nullText())
                .setQuoteMode(QuoteMode.ALL_NON_NULL)
                .get();
        try (CSVParser parser = CSVParser.parse(new String(table.text, UTF_8), format)) {
            return parser.stream().map(record -> record.stream().toList()).toList();
        }
    }

    /** Null for a file that must be refused. */
    private static List<List<String>> byGrammar(byte[] file, CsvDialect dialect) {
        String text;
        try {
            text = UTF_8.newDecoder().decode(ByteBuffer.wrap(file)).toString();
        } catch (CharacterCodingException e) {
            return null;
        }
        Matcher field = Pattern.compile(
                        "\\G(?:\"((?:[^\"]++|\"\")*+)\"|([^\"\r\n%1$s]*+))(%1$s|\r?\n)".formatted(dialect.delimiter()))
                .matcher(text);
        List<List<String>> rows = new ArrayList<>();
        List<String> row = new ArrayList<>();
        int recordStart = 0;
        while (field.find()) {
            row.add(
                    field.group(1) != null
                            ? field.group(1).replace("\"\"", "\"")
                            : field.group(2).equals(dialect.nullText()) ? null : field.group(2));
            if (field.group(3).endsWith("\n")) {
                if (row.size() == dialect.fields().size()) {
                    rows.add(row);
                } else if (field.start(3) > recordStart) {
                    return null;
                }
                row = new ArrayList<>();
                recordStart = field.end();
            }
        }
        return recordStart == text.length() && !text.startsWith("\ufeff") ? rows : null;
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
