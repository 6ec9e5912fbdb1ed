package shardproof.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.format.TestColumn.longs;
import static shardproof.format.TestColumn.text;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.parquet.format.AesGcmV1;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.EncryptionAlgorithm;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.common.Code;
import shardproof.format.parquet.ParquetReader;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/** Files that lie, break off or pass a limit are refused with the cause. */
class DamagedFileTest {
    private static final List<Column> COLUMNS = List.of(new Column("id", ColumnType.INT));

    @Test
    void columnsMustBeThoseOfTheJob() {
        refused(
                new TestFile(longs("id", 1), text("note", "x")),
                "the file has a column 'note' that the job does not list");
        refused(new TestFile(longs("ID", 1)), "'ID' that the job does not list");
        refused(new TestFile(longs("id", 1), longs("id", 2)), "column 'id' is present twice");
        refused(new TestFile(longs("id", 1), text("\033[2J", "x")), "'?[2J'");
        List<Column> two = List.of(COLUMNS.getFirst(), new Column("note", ColumnType.STRING));
        assertThatThrownBy(() -> Tables.read(ids().segment(), two))
                .hasMessageStartingWith("the file lacks the column 'note'");
        assertThatThrownBy(() -> Tables.read(ids().rowGroups().segment(), two)).hasMessageContaining("lacks");
    }

    @Test
    void whatIsNotSupportedIsNamed() {
        refused(
                ids().editFooter(footer ->
                        footer.setEncryption_algorithm(EncryptionAlgorithm.AES_GCM_V1(new AesGcmV1()))),
                "encrypted");
        refused(
                ids().editFooter(footer ->
                        footer.row_groups.getFirst().columns.getFirst().setFile_path("b")),
                "another file");
        refused(ids().editFooter(footer -> chunk(footer).setCodec(CompressionCodec.LZO)), "LZO");
        refused(new TestFile(longs("id", 1).as(ConvertedType.UTF8)), "invalid type, INT64 UTF8");
        refused(new TestFile(longs("id", 1).as(ConvertedType.DATE)), "invalid type");
        refused(new TestFile(longs("id", 1).decimal(5, Integer.MIN_VALUE)), "invalid type");
    }

    @Test
    void otherFilesAreNamed() {
        refused(TestFile.segment(new byte[0]), "empty");
        refused(TestFile.segment("id\n1\n".getBytes(US_ASCII)), "not a Parquet file");
        refused(TestFile.segment("PAR1\u0001\0\0\0PAR1".getBytes(US_ASCII)), "longer than the file");
        refused(TestFile.segment("PAR1\0\u0001\0\0\0PAR1".getBytes(US_ASCII)), "the footer is damaged");
    }

    @Test
    void textFormatsAreRefusedByName() throws IOException {
        refused(TestFile.segment("id,note\r\n1,é\r\n".getBytes(UTF_8)), "CSV");
        refused(TestFile.segment("\ufeff{\"id\": 1}\n".getBytes(UTF_8)), "JSON Lines");
        refused(TestFile.segment(TestFile.compress(CompressionCodec.GZIP, new byte[9])), "has compressed");
        refused(TestFile.segment("Obj\1\4".getBytes(UTF_8)), "Avro");
    }

    @Test
    void filesEndToEndAreRefusedWhateverTheirSizes() throws FileFault {
        byte[] few = ids().bytes();
        byte[] many = new TestFile(longs("id", IntStream.range(0, 9000).boxed().toArray())).bytes();
        byte[] none = ids().rowGroups().bytes();
        for (byte[] first : List.of(few, many, none)) {
            for (byte[] second : List.of(few, many)) {
                refused(TestFile.segment(Bytes.concat(first, second)), "end to end");
            }
        }
        refused(TestFile.segment(Bytes.concat(few, none)), "does not list");
        refused(TestFile.segment(Bytes.concat(Arrays.copyOf(few, few.length - 20), few)), "end to end");
        Tables.Read archived = Tables.readAsArchive(TestFile.segment(Bytes.concat(few, few)));
        assertThat(archived.rows()).hasSize(4);
        assertThat(archived.deferred().code()).isEqualTo(Code.FILE_DAMAGED);
    }

    @Test
    void aRowGroupThatTheFooterLeavesOutIsRefused() {
        for (int lost = 0; lost < 3; lost++) {
            int index = lost;
            refused(
                    ids().rowGroups(1, 2, 1)
                            .editFooter(footer -> footer.num_rows -= footer.row_groups.remove(index).num_rows),
                    "pages that its footer does not list");
        }
    }

    @Test
    void anEarlierFooterOrPaddingBeforeTheFooterIsHarmless() throws FileFault {
        byte[] file = ids().bytes();
        int footerStart = file.length
                - 8
                - Integer.reverseBytes(Ints.fromByteArray(Arrays.copyOfRange(file, file.length - 8, file.length)));
        byte[] tail = Arrays.copyOfRange(file, footerStart, file.length);
        assertThat(Tables.read(TestFile.segment(Bytes.concat(file, new byte[100], tail))))
                .hasSize(4);
    }

    @Test
    void aRefusalNamesEveryColumnAndTheSettingsThatHelp() throws FileFault {
        MemorySegment file =
                new TestFile(longs("key", 1), longs("loaded", 2).as(ConvertedType.UTF8), longs("batch", 3)).segment();
        List<Column> columns = List.of(COLUMNS.getFirst(), new Column("later", ColumnType.STRING));
        assertThatThrownBy(() -> Tables.read(file, columns))
                .hasMessageContainingAll(
                        "'key', 'loaded', 'batch'", "'id', 'later'", "`uncompared`", "`optional`", "`names`")
                .isInstanceOfSatisfying(
                        FileFault.class, fault -> assertThat(fault.code()).isEqualTo(Code.COLUMNS_DIFFER));
        ReadOptions options =
                new ReadOptions(Map.of("id", "key"), Set.of("loaded", "batch", "other"), Set.of("later"), false);
        assertThat(Tables.read(file, columns, options, PathValues.NONE).rows())
                .isEqualTo(Tables.read(new TestFile(longs("id", 1), text("later", (Object) null)).segment()));
        // A renamed column's own name is then a stranger.
        assertThatThrownBy(() -> Tables.read(
                        new TestFile(longs("key", 1), longs("id", 2)).segment(), columns, options, PathValues.NONE))
                .hasMessageContaining("'id' that the job does not list");
    }

    @Test
    void aChosenRowGroupIsReadThoughTheOthersAreDamaged() throws FileFault {
        byte[] bytes = ids().rowGroups(1, 2, 1).bytes();
        // The first page's header follows the magic number.
        Arrays.fill(bytes, 4, 12, (byte) 0xff);
        FileContent file = FileContent.of(MemorySegment.ofArray(bytes));
        List<Long> seen = new ArrayList<>();
        RowReader.BatchSink sink = batch -> seen.addAll(List.of(
                (long) batch.rowGroup(),
                batch.column(0).firstWords()[0],
                batch.column(0).firstWords()[1]));
        try (RowReader reader = new ParquetReader(COLUMNS)) {
            assertThat(reader.read(file, ReadOptions.PLAIN, PathValues.NONE, (group, _) -> group == 1, sink)
                            .rows())
                    .isEqualTo(2);
            assertThat(seen).containsExactly(1L, 2L, 3L);
            assertThatThrownBy(
                            () -> reader.read(file, ReadOptions.PLAIN, PathValues.NONE, RowReader.RowGroups.ALL, sink))
                    .isInstanceOf(FileFault.class);
        }
    }

    @Test
    void aFileCutShortAnywhereIsRefused() {
        byte[] bytes = ids().bytes();
        for (int length = 4; length < bytes.length; length++) {
            refused(TestFile.segment(Arrays.copyOf(bytes, length)), "the footer is cut short");
        }
    }

    @Test
    void countsMustAgree() {
        refused(ids().editFooter(footer -> footer.setNum_rows(3)), "the footer says 3 rows and its row groups hold 4");
        refused(ids().editFooter(footer -> chunk(footer).setNum_values(3)), "counts disagree");
        refused(ids().editFooter(footer -> footer.schema.getFirst().setNum_children(0)), "counts disagree");
        refused(ids().editFooter(footer -> footer.row_groups.getFirst().columns.clear()), "counts disagree");
        refused(
                ids().editFooter(footer -> chunk(footer).setPath_in_schema(List.of("other"))),
                "does not match the schema");
    }

    @Test
    void aFooterThatAgreesWithItselfCannotHideOrInventRows() {
        for (int rows : new int[] {0, 2, 3, 5}) {
            refused(
                    ids().editFooter(footer -> {
                        footer.setNum_rows(rows).row_groups.getFirst().setNum_rows(rows);
                        chunk(footer).setNum_values(rows);
                    }),
                    "counts disagree");
        }
    }

    @Test
    void statisticsAreNotBelieved() throws FileFault {
        TestFile lying = ids().editFooter(footer -> chunk(footer).setStatistics(new Statistics().setNull_count(4)));
        assertThat(Tables.read(lying.segment())).hasSize(4).isEqualTo(Tables.read(ids().segment()));
    }

    @Test
    void everyKindOfPageHasItsCrcChecked() {
        for (boolean version2 : new boolean[] {false, true}) {
            refused(new TestFile(longs("id", 1).paged(1, version2)).editHeaders(header -> header.crc++), "CRC");
        }
        refused(
                new TestFile(longs("id", 1).encoded(Encoding.RLE_DICTIONARY))
                        .editHeaders(header -> header.crc += header.isSetDictionary_page_header() ? 1 : 0),
                "CRC");
    }

    @ParameterizedTest
    @EnumSource(names = {"SNAPPY", "GZIP", "ZSTD", "LZ4", "LZ4_RAW"})
    void aPageMustDecompressToItsSize(CompressionCodec codec) {
        for (int error : new int[] {-1, 1}) {
            refused(
                    new TestFile(longs("id", 1, 2).compressed(codec))
                            .editHeaders(header -> header.uncompressed_page_size += error),
                    "page");
        }
        refused(
                new TestFile(longs("id", 1, 2).compressed(codec))
                        .editCompressed(page -> Arrays.copyOf(page, page.length - 1)),
                "page");
    }

    @Test
    void aPageWithTooFewValuesIsRefused() {
        refused(ids().editValues(values -> Arrays.copyOf(values, values.length - 1)), "page");
    }

    @Test
    void limitsAreNamed() {
        refused(ids().editHeaders(header -> header.setUncompressed_page_size((256 << 20) + 1)), "the limit is 256 MiB");
        byte[] magic = "PAR1".getBytes(US_ASCII);
        refused(
                TestFile.segment(Bytes.concat(magic, TestFile.littleEndian((64 << 20) + 1), magic)),
                "the limit is 64 MiB");
        refused(
                new TestFile(IntStream.rangeClosed(0, 4096)
                        .mapToObj(i -> longs("c" + i, 1))
                        .toArray(TestColumn[]::new)),
                "4097 columns, and the limit is 4096");
    }

    private static TestFile ids() {
        return new TestFile(longs("id", 1, 2, 3, 4).paged(2, false));
    }

    private static ColumnMetaData chunk(FileMetaData footer) {
        return footer.row_groups.getFirst().columns.getFirst().meta_data;
    }

    private static void refused(TestFile file, String cause) {
        refused(file.segment(), cause);
    }

    private static void refused(MemorySegment file, String cause) {
        assertThatThrownBy(() -> Tables.read(file, COLUMNS))
                .isInstanceOf(FileFault.class)
                .hasMessageContaining(cause);
    }
}
