package shardproof.format;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a file looks like by its first bytes. It explains a refusal or guides {@code init}, and never decides how a file is read. */
public enum Signature {
    PARQUET("Parquet", "PAR[1E][\\x00-\\x1f]"),
    AVRO("Avro", "Obj\\x01"),
    ORC("ORC", "ORC[^\\w ,;|\t]"),
    ARROW("an Arrow file", "ARROW1"),
    GZIP("text that gzip has compressed", "\\x1f\\x8b"),
    ZSTD("text that zstd has compressed", "\\x28\\xb5\\x2f\\xfd|[\\x50-\\x5f]\\x2a\\x4d\\x18"),
    OTHER_CODEC(
            "a file that bzip2, xz, LZ4 or Snappy has compressed",
            "BZh.1AY|\\xfd7zXZ|\\x04\\x22\\x4d\\x18|\\xff\\x06\\x00\\x00sNaPpY"),
    ZIP("a ZIP file or an Excel workbook", "PK\\x03\\x04"),
    BINARY_COPY("the binary format of COPY", "PGCOPY\n"),
    UTF_16("text in UTF-16", "\\xff\\xfe|\\xfe\\xff|([^\\x00]\\x00){4}|(\\x00[^\\x00]){4}"),
    JSON("JSON or JSON Lines", "(\\xef\\xbb\\xbf)?\\s*[{\\[]"),
    TEXT("CSV or other text", "[^\\x00-\\x08]*$");

    private static final int HEAD_BYTES = 256;

    private final String words;
    private final Pattern start;

    Signature(String words, String start) {
        this.words = words;
        this.start = Pattern.compile(start);
    }

    public static Optional<Signature> of(FileContent file) {
        String head =
                new String(file.slice(0, Math.min(file.size(), HEAD_BYTES)).toArray(JAVA_BYTE), ISO_8859_1);
        return Stream.of(values())
                .filter(each -> each.start.matcher(head).lookingAt())
                .findFirst();
    }

    /** Whether {@code format: csv} may read such a file. */
    public boolean mayBeCsv() {
        return this == TEXT || this == GZIP || this == ZSTD;
    }

    @Override
    public String toString() {
        return words;
    }
}
