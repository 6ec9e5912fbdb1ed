package shardproof.format.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Chars;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.FileFormat;
import shardproof.format.codec.GzipStream;
import shardproof.job.CsvDialect;

/** Guesses at a file's dialect, for a draft or a message. Nothing is guessed while verifying. */
public final class CsvSniffer {
    static final String DELIMITERS = ",;\t|\1";

    private static final int HEAD_BYTES = 256 << 10;
    private static final Pattern QUOTED = Pattern.compile("\"[^\"]*+(?:\"|$)");

    /** Matches what is far more likely a value than a name: a number, a date, a UUID, bytes or a list. */
    private static final Pattern VALUE =
            Pattern.compile("[-+]?[0-9][-+0-9:. TZe]*|\\p{XDigit}{8}-[-\\p{XDigit}]{27}|[\\\\{].*");

    private CsvSniffer() {}

    /** Empty for a file that has no text. */
    public static Optional<CsvDialect> dialectOf(FileContent file, FileFormat.Compression compression)
            throws FileFault {
        String head = head(file, compression).replaceFirst("^\ufeff?[\r\n]*", "");
        // Each quoted part becomes one quote.
        List<String> records = QUOTED.matcher(head).replaceAll("\"").lines().toList();
        if (records.isEmpty()) {
            return Optional.empty();
        }
        char delimiter = delimiterOf(records.getFirst());
        Splitter fields = Splitter.on(delimiter);
        int width = Math.min(fields.splitToList(records.getFirst()).size(), CsvDialect.MAX_FIELDS);
        List<String> first =
                fields.splitToList(head.lines().findFirst().orElseThrow().replace("\"", ""));
        boolean header = first.stream().noneMatch(VALUE.asMatchPredicate())
                && Set.copyOf(first).size() == first.size();
        List<String> all = records.stream().flatMap(fields::splitToStream).toList();
        String nullText =
                Stream.of("", "\\N", "NULL").filter(all::contains).findFirst().orElse("");
        return Optional.of(
                header
                        ? new CsvDialect(String.valueOf(delimiter), true, nullText, List.of())
                        : byPlaces(String.valueOf(delimiter), nullText, width));
    }

    /** For files without a header, whose fields are named by their places. */
    public static CsvDialect byPlaces(String delimiter, String nullText, int width) {
        return new CsvDialect(
                delimiter,
                false,
                nullText,
                IntStream.rangeClosed(1, width)
                        .mapToObj(place -> "column" + place)
                        .toList());
    }

    /** The usual delimiter that is the most frequent in a record, or a comma. */
    static char delimiterOf(String record) {
        return Collections.max(
                Chars.asList(DELIMITERS.toCharArray()),
                Comparator.comparingInt(each -> CharMatcher.is(each).countIn(record)));
    }

    private static String head(FileContent file, FileFormat.Compression compression) throws FileFault {
        byte[] head = new byte[HEAD_BYTES];
        try (FileText text =
                new FileText(file, new FileFormat.Csv(CsvDialect.DEFAULT, compression, true), GzipStream::new)) {
            return new String(head, 0, text.read(head, 0, head.length), UTF_8);
        }
    }
}
