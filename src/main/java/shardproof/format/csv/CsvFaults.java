package shardproof.format.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import shardproof.common.Code;
import shardproof.format.ColumnMatch;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.FileFormat;
import shardproof.format.Signature;
import shardproof.job.CsvDialect;
import shardproof.row.ColumnType;

/** Words what is wrong with a CSV file, and its likely cause. No message quotes a field. */
final class CsvFaults {
    /** So much of a record is searched for a cause. */
    private static final int EXCERPT_BYTES = 64 << 10;

    private static final Pattern NULL_WORD = Pattern.compile("\\\\N|NULL|null|None|NA|N/A");
    private static final Pattern DECIMAL_COMMA = Pattern.compile("-?[0-9][0-9. ']*,[0-9.,]+");
    private static final String ESCAPES =
            "The writer seems to escape with backslashes, as MySQL and Spark do, and that dialect is not read."
                    + " Export the table again with doubled quotes (in Spark, with escape='\"')";

    private static final String FURTHER_FIELDS =
            ", or `csv.fields` must name further columns. A source's folder `name=value` stands in for that field,"
                    + " unless `uncompared` lists `name=`";
    private static final String ALL_ALIKE =
            " If only the first of several parts has one, as from aws_s3, export them without a header";

    private CsvFaults() {}

    /** A file of another kind, whose own fault as CSV would only mislead. */
    static Optional<FileFault> otherKind(FileContent file, FileFormat.Csv format) {
        return Signature.of(file)
                .filter(kind -> kind != Signature.TEXT
                        && kind != Signature.JSON
                        && !(kind == Signature.GZIP && format.compression() == FileFormat.Compression.GZIP)
                        && !(kind == Signature.ZSTD && format.compression() == FileFormat.Compression.ZSTD))
                .map(kind -> new FileFault(
                        Code.FILE_UNSUPPORTED,
                        "not a CSV file: it looks like " + kind
                                + switch (kind) {
                                    case GZIP -> ", so its name must end in .gz";
                                    case ZSTD -> ", so its name must end in .zst";
                                    case UTF_16 -> ", and only UTF-8 is read";
                                    case PARQUET -> ", and all files of a side or a wave have one format";
                                    default -> ", which is not read";
                                }));
    }

    static FileFault markWithoutHeader() {
        return FileFault.damaged(
                        "it begins with a byte order mark, which without a header could be a part of the first value."
                                + " Export it without the mark, or with a header")
                .onLine(1);
    }

    static FileFault unfinished(byte[] text, int from, int to) {
        int quotes = 0;
        for (int at = from; at < to; at++) {
            quotes += text[at] == '"' ? 1 : 0;
        }
        return FileFault.damaged(
                "%s, so the file may be cut off. Copy or export it again",
                quotes % 2 == 0
                        ? "the last record has no line break after it"
                        : "a quote in this record is never closed");
    }

    static FileFault tooLong() {
        return FileFault.of(
                Code.FILE_OVER_LIMIT,
                "a record has more than the limit of %d MiB, or a quote in it is never closed",
                RecordBuffer.MAX_RECORD_BYTES >> 20);
    }

    static FileFault loneReturn() {
        return FileFault.damaged("a carriage return outside quotes has no line feed after it. Each record must end with"
                + " LF or CRLF, and a field with a line break needs quotes");
    }

    static FileFault otherEncoding() {
        return new FileFault(
                Code.FILE_UNSUPPORTED,
                "the text is not UTF-8. It may be Latin-1 or Windows-1252; export it again with ENCODING 'UTF8'");
    }

    /** For the byte {@code at} in the record that starts at {@code from}. */
    static FileFault misplacedQuote(byte[] text, int from, int at, boolean opens, CsvDialect dialect) {
        String record = excerpt(text, from, at + 1);
        if (record.matches("(?s)\\s*[{\\[]\\s*[{\"].*")) {
            return new FileFault(
                    Code.FILE_UNSUPPORTED, "not a CSV file: it looks like " + Signature.JSON + ", which is not read");
        }
        int beside = text[opens ? at - 1 : at];
        String cause;
        if (record.contains("\\\"")) {
            cause = ESCAPES;
        } else if (beside != dialect.delimiter().charAt(0) && CsvSniffer.DELIMITERS.indexOf(beside) >= 0) {
            cause = delimiterAdvice((char) beside);
        } else if (beside == ' ') {
            cause = "A field that holds a quote must be quoted as a whole, with no space around it";
        } else {
            cause = "A field that holds a quote must be quoted, with each quote in it doubled";
        }
        return FileFault.damaged(
                "%s. %s", opens ? "an unquoted field holds a quote" : "text follows a closing quote", cause);
    }

    /** A stray quote shows only at the next one, which may be many lines later. */
    static FileFault within(FileFault fault, long recordLine, long line) {
        return line == recordLine
                ? fault.onLine(line)
                : FileFault.of(
                                fault.code(),
                                "in the record that begins on line %d, %s",
                                recordLine,
                                String.valueOf(fault.getMessage()))
                        .onLine(line);
    }

    /** A {@code width} of 0 stands for a header's. */
    static FileFault otherWidth(byte[] text, int from, int to, int fields, int width, CsvDialect dialect) {
        if (width == 0) {
            return FileFault.of(
                    Code.FILE_OVER_LIMIT, "the header has more than the limit of %d fields", CsvDialect.MAX_FIELDS);
        }
        String record = excerpt(text, from, to);
        String cause = otherDelimiter(record, fields, dialect).orElseGet(() -> {
            if (record.endsWith("\\") || record.contains("\\" + dialect.delimiter())) {
                return ESCAPES;
            }
            if (fields > width) {
                return "A field with the delimiter in it may lack its quotes"
                        + (dialect.header() ? "" : FURTHER_FIELDS);
            }
            return "It may be a title, a total, or a field with a line break and no quotes";
        });
        return FileFault.damaged(
                "the record has %s fields than the %d %s. %s",
                fields > width ? "more" : "fewer",
                width,
                dialect.header() ? "of the header" : "that the job gives",
                cause);
    }

    /** For a first record that has few of the job's names. It may hold values, so none of it is quoted. */
    static FileFault noHeader(List<String> names, List<String> lacking, CsvDialect dialect) {
        boolean speltOtherwise =
                names.stream().anyMatch(name -> lacking.stream().anyMatch(name.strip()::equalsIgnoreCase));
        String cause = speltOtherwise
                ? "It has them in another letter case or with spaces, so give its names in this side's `names`"
                : otherDelimiter(String.join(dialect.delimiter(), names), names.size(), dialect)
                        .orElse(
                                "If the line is a title, remove it. If the files have no header, give `csv: {header: false}`."
                                        + ALL_ALIKE
                                        + ". If the line has other names for the columns, give them in this side's `names`");
        return FileFault.of(Code.COLUMNS_DIFFER, "the header lacks %s. %s", ColumnMatch.quote(lacking), cause);
    }

    static FileFault unnamedField(int field) {
        return FileFault.of(
                Code.COLUMNS_DIFFER,
                "the header's field %d has no name. It may follow a spare delimiter, or be pandas' index, which index=False leaves out",
                field + 1);
    }

    /** What to add to the reason why a field is no value of its type. */
    static String valueAdvice(byte[] text, int from, int to, ColumnType type, String nameInFile, CsvDialect dialect) {
        String field = excerpt(text, from, to);
        if (field.equals(nameInFile) || field.equals("\ufeff" + nameInFile)) {
            return dialect.header()
                    ? ". The line repeats the header, as when files are joined"
                    : ". The line looks like a header, so leave out `header: false`." + ALL_ALIKE;
        }
        if (field.equals(dialect.nullText())) {
            return ". A field in quotes is never NULL, so export the file without quotes around NULL";
        }
        if (field.isEmpty() || NULL_WORD.matcher(field).matches()) {
            return ". If the writer means NULL by it, give that text as `csv.nullText`";
        }
        if (!field.equals(field.strip())) {
            return ". It has white space around it, which is never trimmed";
        }
        return (type == ColumnType.DECIMAL || type == ColumnType.FLOAT || type == ColumnType.INT)
                        && DECIMAL_COMMA.matcher(field).matches()
                ? ". It holds a comma, as a spreadsheet writes it; use the database's own export"
                : "";
    }

    private static Optional<String> otherDelimiter(String record, int fields, CsvDialect dialect) {
        char likely = CsvSniffer.delimiterOf(record);
        return likely != dialect.delimiter().charAt(0) && CharMatcher.is(likely).countIn(record) >= fields
                ? Optional.of(delimiterAdvice(likely))
                : Optional.empty();
    }

    private static String delimiterAdvice(char likely) {
        return "The file seems to have another delimiter, so give `csv: {delimiter: \"%s\"}`"
                .formatted(likely == '\t' ? "\\t" : likely);
    }

    private static String excerpt(byte[] text, int from, int to) {
        return new String(text, from, Math.min(to - from, EXCERPT_BYTES), UTF_8);
    }
}
