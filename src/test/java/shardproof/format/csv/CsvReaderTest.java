package shardproof.format.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Arrays.asList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.FileFormat.Compression;
import shardproof.format.MemoryBudget;
import shardproof.job.CsvDialect;
import shardproof.row.Column;

class CsvReaderTest {
    private static final List<Column> COLUMNS = List.of(Column.parse("id", "int"), Column.parse("body", "string"));
    private static final CsvDialect BARE = new CsvDialect(",", false, "", List.of("id", "body"));

    @Test
    void onlyAnUnquotedFieldIsNull() throws FileFault {
        assertThat(read("id,body\n1,\n2,\"\"\n3,\\N\n"))
                .containsExactly(asList("1", null), List.of("2", ""), List.of("3", "\\N"));
        assertThat(read(
                        utf8("id,body\n1,\n2,\\N\n3,\"\\N\"\n"),
                        new CsvDialect(",", true, "\\N", List.of()),
                        Compression.NONE))
                .containsExactly(List.of("1", ""), asList("2", null), List.of("3", "\\N"));
    }

    @Test
    void aMarkBlankLinesAndEitherLineEndMakeNoDifference() throws FileFault {
        assertThat(read("\ufeff\r\n\"body\",id\r\n\n\" a\r\n\"\"b\\\",1\n\r\n"))
                .containsExactly(List.of("1", " a\r\n\"b\\"));
        assertThat(read("")).isEmpty();
        assertThat(read("id,body\n")).isEmpty();
    }

    @Test
    void aBlankLineIsARowOfAFileWithOneColumn() throws FileFault {
        assertThat(CsvFiles.read(
                        new CsvReader(COLUMNS.subList(1, 2)),
                        utf8("body\n\na\n\r\n"),
                        CsvFiles.options(CsvDialect.DEFAULT, Compression.NONE)))
                .containsExactly(asList((String) null), List.of("a"), asList((String) null));
    }

    static Stream<Arguments> faults() {
        return Stream.of(
                arguments("id,body\n1,\"a\nb\"\n2,secret", "line 4: the last record has no line break"),
                arguments("id,body", "line 1: the last record has no line break"),
                arguments("id,body\n1,secret\r", "line 2: the last record has no line break"),
                arguments("id,body\n1,\"secret\n", "line 2: a quote in this record is never closed"),
                arguments("id,body\n1,secret\r2,b\n", "line 2: a carriage return outside quotes"),
                arguments("id,body\n\n1,secret\"s\n", "line 3: an unquoted field holds a quote"),
                arguments("id,body\n1, \"secret\"\n", "with no space around it"),
                arguments(
                        "id,body\n1,\"secret\n2,b\n3,\"c\"\n",
                        "line 4: in the record that begins on line 2, text follows"),
                arguments("id,body\n1,\"a \\\"secret\\\"\"\n", "backslashes"),
                arguments("id,body\n1,secret\\,b\n", "backslashes"),
                arguments("id,body\n1,secret,b\n", "line 2: the record has more fields than the 2"),
                arguments("id,body\n1,a\nsecret\n", "line 3: the record has fewer fields than the 2"),
                arguments("id;body\n1;secret\n", "delimiter: \";\""),
                arguments("\"id\"\t\"body\"\n", "delimiter: \"\\t\""),
                arguments(
                        "The secret report\nid,body\n",
                        "line 1: the header lacks 'id', 'body'. If the line is a title"),
                arguments("1,secret\n", "header: false"),
                arguments("id,secret\n", "the header lacks 'body'"),
                arguments("id,body,more\n", "a column 'more' that the job does not list"),
                arguments("ID, body\n", "another letter case or with spaces"),
                arguments(",id,body\n0,1,secret\n", "field 1 has no name"),
                arguments("id,body,id\n", "fields 1 and 3 have the same name"),
                arguments(
                        "id,body\n1,a\nid,body\n",
                        "line 3: column 'id': the value is not an integer. The line repeats"),
                arguments("id,body\n\\N,secret\n", "csv.nullText"),
                arguments("id,body\n\"\",secret\n", "never NULL"),
                arguments("id,body\n007,secret\n", "leading zero"),
                arguments("id,body\n7 ,secret\n", "never trimmed"),
                arguments("{\"id\": 1, \"body\": \"secret\"}\n", "JSON Lines"),
                arguments("Obj\1secret\n", "Avro"),
                arguments("ORC\nsecret\n", "ORC"),
                arguments("PAR1\25secret\n", "Parquet"));
    }

    @ParameterizedTest
    @MethodSource("faults")
    void aFaultNamesItsLineAndCauseAndNoValue(String file, String cause) {
        assertThatThrownBy(() -> read(file))
                .isInstanceOf(FileFault.class)
                .hasMessageContaining(cause)
                .hasMessageNotContaining("secret");
    }

    @Test
    void otherEncodingsAndUnnamedCompressionAreRefusedByName() {
        String text = "id,body\n1,a\n2,café\n";
        assertThat(fault(text.getBytes(ISO_8859_1), Compression.NONE))
                .hasMessageContaining("line 3: the text is not UTF-8");
        assertThat(fault(text.getBytes(UTF_16LE), Compression.NONE)).hasMessageContaining("UTF-16");
        assertThat(fault(CsvFiles.gzip(utf8(text)), Compression.NONE)).hasMessageContaining("must end in .gz");
        assertThat(fault(CsvFiles.zstd(utf8(text)), Compression.GZIP)).hasMessageContaining("must end in .zst");
        assertThat(fault(utf8(text), Compression.GZIP)).hasMessageContaining("not compressed so");
        assertThatThrownBy(() -> read(utf8("\ufeff1,a\n"), BARE, Compression.NONE))
                .hasMessageContaining("byte order mark");
    }

    @ParameterizedTest
    @EnumSource(names = {"GZIP", "ZSTD"})
    void everyMemberIsReadAndNoneMayBeCutOrFollowed(Compression compression) throws FileFault {
        byte[] first = CsvFiles.compress(compression, utf8("id,body\n1,a\n"));
        byte[] file = Bytes.concat(
                first, CsvFiles.compress(compression, new byte[0]), CsvFiles.compress(compression, utf8("2,b\n")));
        int afterEmpty = first.length + CsvFiles.compress(compression, new byte[0]).length;
        List<List<String>> rows = read(file, CsvDialect.DEFAULT, compression);

        assertThat(rows).hasSize(2);
        for (int length = 1; length < file.length; length++) {
            if (length != first.length && length != afterEmpty) {
                assertThat(fault(Arrays.copyOf(file, length), compression))
                        .as("%d bytes", length)
                        .isNotNull();
            }
        }
        for (int more = 1; more < 20; more++) {
            assertThat(fault(Arrays.copyOf(file, file.length + more), compression))
                    .as("%d zeros", more)
                    .isNotNull();
        }
        for (int bit = 0; bit < file.length * Byte.SIZE; bit++) {
            byte[] flipped = file.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            if (fault(flipped, compression) == null) {
                assertThat(read(flipped, CsvDialect.DEFAULT, compression))
                        .as("bit %d", bit)
                        .isEqualTo(rows);
            }
        }
    }

    @Test
    void anUnusualMemberIsReadAfterOrdinaryOnes() throws Exception {
        var parameters = new GzipParameters();
        parameters.setComment("nightly");
        var file = new ByteArrayOutputStream();
        file.write(CsvFiles.gzip(utf8("id,body\n1,")));
        try (var gzip = new GzipCompressorOutputStream(file, parameters)) {
            gzip.write(utf8("a\n"));
        }

        assertThat(read(file.toByteArray(), CsvDialect.DEFAULT, Compression.GZIP))
                .containsExactly(List.of("1", "a"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void theChecksumOfEachGzipHeaderIsTested(int damaged) throws Exception {
        var parameters = new GzipParameters();
        parameters.setHeaderCRC(true);
        var file = new ByteArrayOutputStream();
        List<Integer> starts = new ArrayList<>();
        for (String text : List.of("id,body\n", "1,a\n", "2,b\n")) {
            starts.add(file.size());
            try (var gzip = new GzipCompressorOutputStream(file, parameters)) {
                gzip.write(utf8(text));
            }
        }
        byte[] bytes = file.toByteArray();
        assertThat(read(bytes, CsvDialect.DEFAULT, Compression.GZIP)).hasSize(2);

        // A bit of the member's time.
        bytes[starts.get(damaged) + 4] ^= 1;

        assertThat(fault(bytes, Compression.GZIP).code()).isEqualTo(Code.FILE_DAMAGED);
    }

    /** A tilde stands for a tab, and a semicolon for a line feed. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1~two\\nlines;2~\\N; | true
            1~C:\\\\in;           | true
            1~a\\nb;2~"title";    | true
            1~"C:\\temp";         | false
            1~plain;2~\\N;       | false
            1~a\\nb;2~C:\\in;    | false
            1~a\\nb;2~"c~d";     | false
            1~a\\nb;2~c\\;       | false
            """)
    void theTextFormatOfCopyIsNotTakenForCsv(String text, boolean refused) {
        var dialect = new CsvDialect("\t", false, "\\N", List.of("id", "body"));
        byte[] file = utf8(text.replace('~', '\t').replace(';', '\n'));

        FileFault fault = catchThrowableOfType(FileFault.class, () -> read(file, dialect, Compression.NONE));

        assertThat(fault == null ? null : fault.code()).isEqualTo(refused ? Code.FILE_UNSUPPORTED : null);
    }

    @Test
    void skippableFramesArePassedOver() throws FileFault {
        byte[] skippable = HexFormat.of().parseHex("502a4d18020000000a0a");
        byte[] file = Bytes.concat(skippable, CsvFiles.zstd(utf8("id,body\n1,a\n")), skippable);

        assertThat(read(file, CsvDialect.DEFAULT, Compression.ZSTD)).containsExactly(List.of("1", "a"));
        assertThat(fault(Arrays.copyOf(file, file.length - 1), Compression.ZSTD))
                .isNotNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bytes | \\x00ff | 00ff
            bytes | \\x00FF |
            bytes | \\x0 |
            bytes | 00ff |
            bytes | \\000 |
            float | 0.10000000000000001 | 0.1
            float | 0.10000000000000002 | 0.10000000000000002
            float | 0.10000000000000003 | 0.10000000000000003
            float | 0.100000000000000011 |
            float | 9007199254740993 |
            float | 1e+23 | 100000000000000000000000
            float | 1e-400 |
            float | 1e400 |
            float | -0 | -0.0
            float | -INF | -Infinity
            float | nan | NaN
            float | 0x1p3 |
            float | 1d |
            float | . |
            """)
    void aValueIsExactOrAFault(String type, String text, String value) throws FileFault {
        var reader = new CsvReader(List.of(Column.parse("v", type)));
        var options = CsvFiles.options(CsvDialect.DEFAULT, Compression.NONE);
        byte[] file = utf8("v\n" + text + "\n");
        if (value == null) {
            assertThat(catchThrowableOfType(FileFault.class, () -> CsvFiles.read(reader, file, options))
                            .code())
                    .isEqualTo(Code.VALUE_INVALID);
        } else {
            assertThat(CsvFiles.read(reader, file, options)).containsExactly(List.of(value));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {Punctuation.BLOCK_BYTES, RecordBuffer.USUAL_BYTES})
    void anEdgeMayLieBeforeAnyByte(int edge) throws FileFault {
        String sound = "1,\"é\"\"\r\n😀\"\r\n\n2,\n3,\"\"\n";
        for (int shift = 0; shift <= utf8(sound).length; shift++) {
            String filler = "x".repeat(edge - shift - "0,\n".length());
            String start = "0," + filler + "\n";

            List<List<String>> rows = read(utf8(start + sound), BARE, Compression.NONE);
            assertThat(rows.subList(1, rows.size()))
                    .as("shift %d", shift)
                    .containsExactly(List.of("1", "é\"\r\n😀"), asList("2", null), List.of("3", ""));
            for (String damaged : List.of("1,a\rb\n", "1,\"a\"b\n", "1,a\"b\"\n", "1,a\n2,b", "1,\"a\n")) {
                assertThatThrownBy(() -> read(utf8(start + damaged), BARE, Compression.NONE), "shift %d", shift)
                        .isInstanceOf(FileFault.class);
            }
        }
    }

    @Test
    void aLongRecordIsChargedToTheBudgetAndThenGivenBack() throws FileFault {
        var options = CsvFiles.options(BARE, Compression.NONE);
        var budget = new MemoryBudget(32 << 20);
        String body = "a\n".repeat(5 << 20);

        assertThatThrownBy(() ->
                        CsvFiles.read(new CsvReader(COLUMNS, budget), utf8("1,\"" + body + body + "\"\n"), options))
                .hasMessageContaining("give the worker more memory");
        assertThat(CsvFiles.read(new CsvReader(COLUMNS, budget), utf8("1,\"" + body + "\"\n2,b\n"), options)
                        .equals(List.of(List.of("1", body), List.of("2", "b"))))
                .isTrue();
    }

    private static FileFault fault(byte[] file, Compression compression) {
        try {
            read(file, CsvDialect.DEFAULT, compression);
            return null;
        } catch (FileFault fault) {
            return fault;
        }
    }

    private static List<List<String>> read(String text) throws FileFault {
        return read(utf8(text), CsvDialect.DEFAULT, Compression.NONE);
    }

    private static List<List<String>> read(byte[] file, CsvDialect dialect, Compression compression) throws FileFault {
        return CsvFiles.read(new CsvReader(COLUMNS), file, CsvFiles.options(dialect, compression));
    }

    private static byte[] utf8(String text) {
        return text.getBytes(UTF_8);
    }
}
