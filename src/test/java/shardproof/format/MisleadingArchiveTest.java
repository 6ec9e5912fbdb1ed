package shardproof.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.format.TestColumn.ints;
import static shardproof.format.TestColumn.longs;
import static shardproof.format.TestColumn.text;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.flatbuffers.FlatBufferBuilder;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.ToIntFunction;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SizeStatistics;
import org.apache.parquet.format.SortingColumn;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.row.Column;

/**
 * Files from which this reader gets the right rows, and DuckDB, Polars or pyarrow does not. Each is refused as an
 * archive, still gives its rows to an audit, and is still read as a source.
 */
class MisleadingArchiveTest {
    private static final Object NULL = null;

    @Test
    void aPageHeaderNeedsEveryRequiredField() throws FileFault {
        byte[] file = new TestFile(longs("v", 1, 2)).bytes();
        sound(file);
        // The field of the repetition levels' encoding gets another number.
        file[Bytes.indexOf(file, new byte[] {0x15, 6, 0x15, 6}) + 2] ^= 0x40;
        assertThat(Tables.read(TestFile.segment(file))).hasSize(2);
        assertThatThrownBy(() -> Tables.readAsArchive(TestFile.segment(file)))
                .hasMessageContaining("header")
                .isInstanceOfSatisfying(
                        FileFault.class, fault -> assertThat(fault.code()).isEqualTo(Code.FILE_DAMAGED));
    }

    @Test
    void aPageHeaderHasNoUnknownField() throws FileFault {
        byte[] file = new TestFile(longs("v", 1, 2).paged(2, true))
                .editHeaders(header -> header.data_page_header_v2.setIs_compressed(true))
                .bytes();
        sound(file);
        // The flag that follows the length of the repetition levels gets another number.
        file[Bytes.indexOf(file, new byte[] {0x15, 0, 0x11}) + 2] ^= 0x20;
        refused(file, "header");
    }

    @Test
    void aFooterKeepsTheFormatsRules() throws FileFault {
        byte[] file = new TestFile(longs("v", 1)).bytes();
        file[Bytes.indexOf(file, "build test".getBytes(UTF_8))] |= (byte) 0x80;
        refused(file, "footer");
        refused(edited(longs("v", 1), chunk -> chunk.setTotal_uncompressed_size(-1)), "footer");
        sound(edited(
                longs("v", 1),
                chunk ->
                        chunk.setSize_statistics(new SizeStatistics().setDefinition_level_histogram(List.of(0L, 1L)))));
        refused(
                edited(
                        longs("v", 1),
                        chunk -> chunk.setSize_statistics(
                                new SizeStatistics().setDefinition_level_histogram(List.of(1L)))),
                "footer");
    }

    @Test
    void aPageKeepsTheRulesOfItsEncodingAndCodec() throws FileFault {
        TestColumn indexed = longs("v", 1, 2).encoded(Encoding.RLE_DICTIONARY);
        sound(new TestFile(indexed).editValues(_ -> new byte[] {1, 3, 2}).bytes());
        refused(new TestFile(indexed).editValues(_ -> new byte[] {1, 5, 2}).bytes(), "encoding");
        TestFile zipped = new TestFile(longs("v", 1).compressed(CompressionCodec.GZIP));
        sound(zipped.bytes());
        zipped.editCompressed(page -> {
            page[3] |= 0x40;
            return page;
        });
        refused(zipped.bytes(), "GZIP");
    }

    @Test
    void boundsHaveTheirTypesForm() throws FileFault {
        sound(bounded(ints("v", 1), TestFile.littleEndian(1), TestFile.littleEndian(1)));
        refused(bounded(ints("v", 1), plain(1), plain(1)), "statistics");
        TestColumn cents = TestColumn.fixed("v", 2, (Object) new byte[] {0, 1}).decimal(4, 2);
        sound(bounded(cents, new byte[] {0, 1}, new byte[] {0, 1}));
        refused(bounded(cents, new byte[] {0, 1}, new byte[] {0, 1, 0}), "statistics");
        byte[] letter = "é".getBytes(UTF_8);
        sound(bounded(text("v", "é"), letter, letter));
        refused(bounded(text("v", "é"), Arrays.copyOf(letter, 1), letter), "statistics");
    }

    @Test
    void whatIsAnnotatedAsJsonIsJson() throws FileFault {
        sound(new TestFile(text("v", "{\"a\": [1e999, NaN, nan,-inf]}", "INF", " 1 ", NULL)
                        .as(ConvertedType.JSON))
                .bytes());
        sound(new TestFile(text("v", "{\"\\ud83d\\ude00\": [\"\\\\ud83d\", \"\\u00e9\", 1e+5, -Infinity, {}]}")
                        .as(ConvertedType.JSON))
                .bytes());
        for (String value : List.of(
                "",
                "{",
                "1 2",
                "{\"a\": tru}",
                "\"\\q\"",
                "[\"cut \\ud83d\"]",
                "{\"\\ude00\": 1}",
                "+INF",
                "nano",
                "{nan: 1}",
                "[+Infinity]")) {
            refused(new TestFile(text("v", "{}", value).as(ConvertedType.JSON)).bytes(), "JSON");
        }
    }

    @Test
    void oldAndNewAnnotationsAgree() throws FileFault {
        LogicalType cents = LogicalType.DECIMAL(new DecimalType(2, 9));
        sound(new TestFile(ints("v", 1234).decimal(9, 2).as(cents)).bytes());
        refused(new TestFile(ints("v", 1234).decimal(9, 0).as(cents)).bytes(), "annotations");
        refused(new TestFile(ints("v", 1234).as(cents)).bytes(), "annotations");
        LogicalType unsigned = LogicalType.INTEGER(new IntType((byte) 32, false));
        sound(new TestFile(ints("v", -1).as(ConvertedType.UINT_32).as(unsigned)).bytes());
        refused(new TestFile(ints("v", -1).as(ConvertedType.INT_32).as(unsigned)).bytes(), "annotations");
    }

    @Test
    void arrowsSchemaAgreesWithTheFiles() throws FileFault {
        TestColumn column = ints("v", 1234).decimal(9, 2);
        sound(withArrow(column, decimal("v", 2)));
        refused(withArrow(column, decimal("v", 0)), "ARROW:schema");
        refused(withArrow(column, decimal("w", 2)), "ARROW:schema");
        refused(withArrow(column, decimal("v", 2).substring(0, 40)), "ARROW:schema");
    }

    @Test
    void aZoneInArrowsSchemaIsOneThatItsReadersKnow() throws FileFault {
        var micros = org.apache.parquet.format.TimeUnit.MICROS(new MicroSeconds());
        TestColumn column = longs("v", 5000).as(LogicalType.TIMESTAMP(new TimestampType(true, micros)));
        sound(withArrow(column, instant("Asia/Taipei")));
        sound(withArrow(column, instant("ROC")));
        sound(withArrow(column, instant("America/Not_Yet_Named")));
        for (String zone : List.of("Asia/Taipeh", "Asia/Taip", "Asia/TAIPEI", "Asiq/Taipei", "Mars/Olympus", "UTB")) {
            refused(withArrow(column, instant(zone)), "unknown zone");
        }
    }

    @Test
    void aRepeatedKeyHasOneMeaning() throws FileFault {
        TestColumn column = longs("v", 5000);
        sound(withArrow(column, duration(TimeUnit.MICROSECOND), duration(TimeUnit.MICROSECOND)));
        refused(withArrow(column, duration(TimeUnit.MILLISECOND), duration(TimeUnit.MICROSECOND)), "ARROW:schema");
        String key = "writer.date.proleptic";
        sound(new TestFile(column).metadata(key, "true").metadata(key, "true").bytes());
        refused(
                new TestFile(column)
                        .metadata(key, "false")
                        .metadata(key, "true")
                        .bytes(),
                "calendar");
    }

    @Test
    void deprecatedBoundsCountBesideNewOnes() throws FileFault {
        Statistics statistics =
                new Statistics().setMin_value(plain(1)).setMax_value(plain(10)).setMin(plain(1));
        sound(with(longs("v", 1, 10), statistics.setMax(plain(10))));
        refused(with(longs("v", 1, 10), statistics.setMax(plain(5))), "leaves out");
    }

    @Test
    void aBoundCountsThoughTheOtherIsNaN() throws FileFault {
        TestColumn column = new TestColumn("v", Type.DOUBLE, Double.doubleToLongBits(10));
        byte[] nan = plain(Double.doubleToLongBits(Double.NaN));
        sound(bounded(column, nan, plain(Double.doubleToLongBits(10))));
        refused(bounded(column, nan, plain(Double.doubleToLongBits(1))), "leaves out");
        refused(bounded(column, plain(Double.doubleToLongBits(11)), nan), "leaves out");
    }

    @Test
    void int96BoundsFollowTheOrderOfTime() throws FileFault {
        byte[] early = Bytes.concat(plain(200), TestFile.littleEndian(2_450_000));
        byte[] late = Bytes.concat(plain(100), TestFile.littleEndian(2_450_001));
        TestColumn column = new TestColumn("v", Type.INT96, early, late);
        sound(bounded(column, early, late));
        refused(bounded(column, late, early), "leaves out");
    }

    @Test
    void someRowHoldsAnExactBound() throws FileFault {
        for (Encoding encoding : List.of(Encoding.PLAIN, Encoding.RLE_DICTIONARY)) {
            TestColumn column = longs("v", 2, 1, 3).encoded(encoding).paged(1, false);
            Statistics loose = new Statistics().setMin_value(plain(1)).setMax_value(plain(100));
            sound(with(column, loose.setIs_min_value_exact(true)));
            refused(with(column, loose.setIs_max_value_exact(true)), "exact");
            sound(with(column, loose.setMax_value(plain(3))));
            refused(with(column, loose.setMin_value(plain(0))), "exact");
        }
    }

    @Test
    void alsoInADictionaryOfSeveralBatchesAndForDecimalsOfAnyWidth() throws FileFault {
        for (int width : List.of(3, 8, 9, 16)) {
            LongFunction<byte[]> decimal = value -> {
                byte[] wide = Bytes.concat(Longs.toByteArray(value >> 63), Longs.toByteArray(value));
                return Arrays.copyOfRange(wide, wide.length - width, wide.length);
            };
            Object[] values =
                    LongStream.rangeClosed(-1500, 1500).mapToObj(decimal).toArray();
            TestColumn column =
                    TestColumn.fixed("v", width, values).decimal(5, 2).encoded(Encoding.RLE_DICTIONARY);
            Statistics exact = new Statistics().setIs_min_value_exact(true).setIs_max_value_exact(true);
            sound(with(column, exact.setMin_value(decimal.apply(-1500)).setMax_value(decimal.apply(1500))));
            refused(with(column, exact.setMax_value(decimal.apply(1501))), "exact");
            refused(with(column, exact.setMax_value(decimal.apply(1499))), "leaves out");
        }
    }

    @Test
    void anyEqualEntryOfADictionaryHoldsABoundIfSomeRowUsesIt() throws FileFault {
        Object[] entries =
                DoubleStream.of(0.0, -0.0, 5).mapToObj(Double::doubleToLongBits).toArray();
        Statistics exact = new Statistics().setMin_value(plain(0)).setIs_min_value_exact(true);
        IntFunction<byte[]> allRowsUse =
                entry -> new TestFile(new TestColumn("v", Type.DOUBLE, entries).encoded(Encoding.RLE_DICTIONARY))
                        .editValues(_ -> new byte[] {2, 3 << 1, (byte) entry})
                        .editFooter(footer -> footer.row_groups
                                .getFirst()
                                .columns
                                .getFirst()
                                .meta_data
                                .setStatistics(exact))
                        .bytes();

        sound(allRowsUse.apply(0));
        sound(allRowsUse.apply(1));
        refused(allRowsUse.apply(2), "exact");
    }

    @Test
    void alsoWhereOnlyASecondSchemaGivesTheUnit() throws FileFault {
        byte[] loose =
                with(longs("v", 1), new Statistics().setMax_value(plain(100)).setIs_max_value_exact(true));
        KeyValue arrow = new KeyValue("ARROW:schema").setValue(duration(TimeUnit.MILLISECOND));
        refused(Footers.edit(loose, (footer, _) -> footer.addToKey_value_metadata(arrow)), "exact");
    }

    @Test
    void aLooseExactBoundCountsOnlyWhereDuckDbAnswersWithIt() throws FileFault {
        Statistics loose = new Statistics().setMax_value("c".getBytes(UTF_8)).setIs_max_value_exact(true);
        refused(with(text("v", "b"), loose), "exact");
        sound(with(new TestColumn("v", Type.BYTE_ARRAY, "b"), loose));

        Statistics floats =
                new Statistics().setMin_value(plain(Double.doubleToLongBits(1))).setIs_min_value_exact(true);
        TestColumn two = new TestColumn("v", Type.DOUBLE, Double.doubleToLongBits(2));
        refused(with(two, floats.setMax_value(plain(Double.doubleToLongBits(2)))), "exact");
        sound(with(two, floats.setMax_value(plain(Double.doubleToLongBits(Double.POSITIVE_INFINITY)))));
    }

    @Test
    void theDictionarysOffsetIsWhereThePagesStart() throws FileFault {
        sound(edited(longs("v", 1), chunk -> chunk.setDictionary_page_offset(0)));
        refused(
                edited(longs("v", 1), chunk -> chunk.setDictionary_page_offset(chunk.data_page_offset + 9)),
                "dictionary");
    }

    @Test
    void aVersion2PageDoesNotDenyItsNulls() throws FileFault {
        TestFile file = new TestFile(text("v", "a", NULL, "b").paged(3, true));
        sound(file.bytes());
        sound(file.editHeaders(header -> header.data_page_header_v2.setNum_nulls(-1))
                .bytes());
        refused(
                file.editHeaders(header -> header.data_page_header_v2.setNum_nulls(0))
                        .bytes(),
                "NULLs");
    }

    @Test
    void aDeclaredOrderHolds() throws FileFault {
        for (int pageRows : new int[] {1, 2, 9}) {
            for (Encoding encoding : List.of(Encoding.PLAIN, Encoding.RLE_DICTIONARY)) {
                TestColumn rising = longs("v", -1, 2, 2, NULL).encoded(encoding).paged(pageRows, false);
                sound(sorted(rising, false, false));
                refused(sorted(rising, true, false), "sorted");
                refused(sorted(rising, false, true), "sorted");
                TestColumn falling =
                        text("v", NULL, "é", "b", "a").encoded(encoding).paged(pageRows, false);
                sound(sorted(falling, true, true));
                refused(sorted(falling, false, true), "sorted");
                refused(sorted(falling, true, false), "sorted");
            }
        }
        sound(sorted(longs("v", 1, -1).as(ConvertedType.UINT_64), false, false));
    }

    @Test
    void anUncomparedColumnDoesNotShadowAComparedOne() throws FileFault {
        ReadOptions options = new ReadOptions(Map.of(), Set.of("BODY"), Set.of(), true);
        List<Column> columns = List.of(Column.parse("body", "string"));
        TestFile after = new TestFile(text("body", "a"), text("BODY", "b"));
        TestFile before = new TestFile(text("BODY", "b"), text("body", "a"));
        assertThat(Tables.read(after.segment(), columns, options, PathValues.NONE)
                        .deferred())
                .isNull();
        assertThat(Tables.read(before.segment(), columns, options, PathValues.NONE)
                        .deferred())
                .hasMessageContaining("'BODY'");
    }

    private static byte[] sorted(TestColumn column, boolean descending, boolean nullsFirst) {
        return new TestFile(column)
                .editFooter(footer ->
                        footer.row_groups.getFirst().addToSorting_columns(new SortingColumn(0, descending, nullsFirst)))
                .bytes();
    }

    private static String decimal(String name, int scale) {
        return arrow(name, org.apache.arrow.flatbuf.Type.Decimal, out -> Decimal.createDecimal(out, 9, scale, 128));
    }

    private static String duration(short unit) {
        return arrow("v", org.apache.arrow.flatbuf.Type.Duration, out -> Duration.createDuration(out, unit));
    }

    private static String instant(String zone) {
        return arrow(
                "v",
                org.apache.arrow.flatbuf.Type.Timestamp,
                out -> Timestamp.createTimestamp(out, TimeUnit.MICROSECOND, out.createString(zone)));
    }

    private static String arrow(String name, byte kind, ToIntFunction<FlatBufferBuilder> type) {
        FlatBufferBuilder out = new FlatBufferBuilder();
        int field = Field.createField(out, out.createString(name), true, kind, type.applyAsInt(out), 0, 0, 0);
        int schema = Schema.createSchema(out, (short) 0, Schema.createFieldsVector(out, new int[] {field}), 0, 0);
        out.finish(Message.createMessage(out, MetadataVersion.V5, MessageHeader.Schema, schema, 0, 0));
        byte[] message = out.sizedByteArray();
        return Base64.getEncoder()
                .encodeToString(
                        Bytes.concat(TestFile.littleEndian(-1), TestFile.littleEndian(message.length), message));
    }

    private static byte[] withArrow(TestColumn column, String... schemas) {
        TestFile file = new TestFile(column);
        Arrays.stream(schemas).forEach(schema -> file.metadata("ARROW:schema", schema));
        return file.bytes();
    }

    private static byte[] plain(long value) {
        return Longs.toByteArray(Long.reverseBytes(value));
    }

    private static byte[] bounded(TestColumn column, byte[] min, byte[] max) {
        return with(column, new Statistics().setMin_value(min).setMax_value(max));
    }

    private static byte[] with(TestColumn column, Statistics statistics) {
        return edited(column, chunk -> chunk.setStatistics(statistics));
    }

    private static byte[] edited(TestColumn column, Consumer<ColumnMetaData> edit) {
        return new TestFile(column)
                .editFooter(footer ->
                        edit.accept(footer.row_groups.getFirst().columns.getFirst().meta_data))
                .bytes();
    }

    private static void sound(byte[] file) throws FileFault {
        assertThat(Tables.readAsArchive(TestFile.segment(file)).deferred()).isNull();
    }

    private static void refused(byte[] file, String cause) throws FileFault {
        Tables.Read read = Tables.readAsArchive(TestFile.segment(file));
        assertThat(read.deferred()).hasMessageContaining(cause);
        assertThat(read.deferred().code()).isEqualTo(Code.READ_BACK);
        assertThat(read.rows()).isNotEmpty().isEqualTo(Tables.read(TestFile.segment(file)));
    }
}
