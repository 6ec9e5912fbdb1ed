package shardproof.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.format.TestColumn.fixed;
import static shardproof.format.TestColumn.ints;
import static shardproof.format.TestColumn.longs;
import static shardproof.format.TestColumn.text;

import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.IEEE754TotalOrder;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.job.QueryEngine;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Values;

/** The edges of each read-back check. {@link ReadBackPropertyTest} holds them to real engines. */
class ReadBackTest {
    private static final List<Encoding> ENCODINGS = List.of(
            Encoding.PLAIN, Encoding.RLE_DICTIONARY, Encoding.DELTA_LENGTH_BYTE_ARRAY, Encoding.DELTA_BYTE_ARRAY);

    @Test
    void aFaultNamesTheColumnAndTheCureAndTheSourceIsNotHeldToIt() throws FileFault {
        TestFile file = bounded(longs("v", 1, 2), plain(2), plain(3));
        Tables.Read read = Tables.readAsArchive(file.segment());
        assertThat(read.deferred()).hasMessageContainingAll("column 'v'", "statistics", "anew", "keep the original");
        assertThat(Tables.read(file.segment(), Tables.columns(file.segment()), ReadOptions.PLAIN, PathValues.NONE))
                .returns(read.rows(), Tables.Read::rows)
                .returns(null, Tables.Read::deferred);
    }

    @Test
    void integerBoundsFollowTheTypesOrder() throws FileFault {
        long[] edges = {Long.MIN_VALUE, -1, 0, 1, Long.MAX_VALUE};
        for (long min : edges) {
            for (long max : edges) {
                for (long value : edges) {
                    expect(min <= value && value <= max, bounded(longs("v", value), plain(min), plain(max)));
                    expect(
                            Long.compareUnsigned(min, value) <= 0 && Long.compareUnsigned(value, max) <= 0,
                            bounded(longs("v", value).as(ConvertedType.UINT_64), plain(min), plain(max)));
                }
            }
        }
        expect(
                true,
                bounded(
                        ints("v", 1, -1).as(ConvertedType.UINT_32),
                        TestFile.littleEndian(1),
                        TestFile.littleEndian(-1)));
        expect(false, bounded(new TestColumn("v", Type.BOOLEAN, 0, 1), new byte[] {1}, new byte[] {1}));
        expect(false, bounded(longs("v", 1), new byte[1], plain(1)));
        expect(false, bounded(longs("v", 1), null, plain(0)));
    }

    @Test
    void arrayBoundsAreThoseOfUnsignedBytesOrOfDecimals() throws FileFault {
        Random random = new Random(1);
        for (int i = 0; i < 3000; i++) {
            byte[] start = new byte[random.nextInt(20)];
            byte[][] three = new byte[3][];
            Arrays.setAll(three, _ -> {
                byte[] end = new byte[random.nextInt(1, 12)];
                for (int at = 0; at < end.length; at++) {
                    end[at] = (byte) (random.nextInt(4) > 0 ? 0 : random.nextInt(-1, 2));
                }
                return Bytes.concat(random.nextInt(8) > 0 ? start : new byte[0], end);
            });
            TestColumn column = new TestColumn("v", Type.BYTE_ARRAY, (Object) three[1]);
            expect(
                    Arrays.compareUnsigned(three[0], three[1]) <= 0 && Arrays.compareUnsigned(three[1], three[2]) <= 0,
                    bounded(column, three[0], three[2]));
            BigInteger value = new BigInteger(three[1]);
            expect(
                    new BigInteger(three[0]).compareTo(value) <= 0 && value.compareTo(new BigInteger(three[2])) <= 0,
                    bounded(column.decimal(90, 0), three[0], three[2]));
        }
    }

    @Test
    void floatBoundsSayNothingOfNaNOrOfAZerosSignUnlessTheirOrderIsTotal() throws FileFault {
        expect(true, floats(-0.0, 0.0, 1));
        expect(true, floats(0.0, -1, -0.0));
        assertThat(warnings(floats(Double.NaN, 1, 2), List.of())).containsExactly(Misreading.BOUNDED_NAN);
        assertThat(warnings(floats(Double.NaN, 1, 2), List.of(QueryEngine.SPARK, QueryEngine.DUCKDB)))
                .isEmpty();
        assertThat(warnings(floats(Double.NaN, 1, Double.NaN), List.of())).isEmpty();
        expect(true, floats(Double.NaN, 1, Double.NaN));
        expect(true, floats(5, 1, Double.NaN));
        expect(true, floats(5, Double.NaN, Double.NaN));
        expect(false, floats(-3, -2, 2));
        for (TestFile file : List.of(floats(-0.0, 0.0, 1), floats(5, Double.NaN, Double.NaN))) {
            expect(
                    false,
                    file.editFooter(footer ->
                            footer.addToColumn_orders(ColumnOrder.IEEE_754_TOTAL_ORDER(new IEEE754TotalOrder()))));
        }
        expect(false, with(doubles(Double.NaN), new Statistics().setNan_count(0)));
    }

    @Test
    void whatParquetJavaWritesOfSpecialValuesIsSoundButForSpark() throws FileFault {
        MessageType schema = MessageTypeParser.parseMessageType(
                "message m { optional double d; optional float f; optional boolean b; repeated binary s (STRING); }");
        double[] special = {Double.NaN, -Double.NaN, 0.0, -0.0, Double.NEGATIVE_INFINITY, -1, 1};
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            int first = random.nextInt(special.length);
            List<Group> records = new ArrayList<>();
            for (int row = 0; row < 12; row++) {
                double value = special[(first + random.nextInt(1 + seed % 4)) % special.length];
                Group record = new SimpleGroup(schema);
                if (random.nextInt(4) > 0) {
                    record.append("d", value).append("f", (float) value).append("b", value > 0);
                    record.append("s", "\udbff\udfff".repeat(random.nextInt(3)) + "é".repeat(random.nextInt(40)));
                }
                records.add(record);
            }
            byte[] file = LibraryWriter.write(
                    schema,
                    records,
                    settings -> settings.withDictionaryEncoding(random.nextBoolean())
                            .withPageRowCountLimit(2)
                            .withStatisticsTruncateLength(random.nextInt(1, 9))
                            .withBloomFilterEnabled(true)
                            .withMaxBloomFilterBytes(64));
            assertThat(Tables.readAsArchive(TestFile.segment(file)).deferred())
                    .as("seed %d", seed)
                    .isNull();
        }
    }

    @Test
    void aDictionaryEntryThatNoRowUsesIsNotChecked() throws FileFault {
        TestColumn column = text("v", "a", new byte[] {-1}).encoded(Encoding.RLE_DICTIONARY);
        byte[] a = "a".getBytes(UTF_8);
        expect(false, bounded(column, a, a));
        // Both rows then have the index 0.
        expect(true, bounded(column, a, a).editValues(_ -> new byte[] {1, 4, 0}));
    }

    @Test
    void textMustBeUtf8ValueByValue() throws FileFault {
        refused(new TestFile(text("v", (Object) "café".getBytes(ISO_8859_1))), "UTF-8");
        expect(true, new TestFile(new TestColumn("v", Type.BYTE_ARRAY, (Object) new byte[] {-1})));
        Random random = new Random(2);
        int[] edges = {
            0, 0x7f, 0x80, 0x8f, 0x90, 0x9f, 0xa0, 0xbf, 0xc0, 0xc1, 0xc2, 0xdf, 0xe0, 0xed, 0xef, 0xf0, 0xf4, 0xf5
        };
        int valid = 0;
        for (int i = 0; i < 4000; i++) {
            StringBuilder text = new StringBuilder();
            for (int left = random.nextInt(1, 5); left > 0; left--) {
                text.repeat('x', random.nextInt(3) == 0 ? random.nextInt(150) : 0)
                        .appendCodePoint(List.of(0x80, 0x7ff, 0x800, 0xd7ff, 0xe000, 0x10000, 0x10ffff)
                                .get(random.nextInt(7)));
            }
            byte[] bytes = text.toString().getBytes(UTF_8);
            if (random.nextBoolean()) {
                bytes[bytes.length - 1 - random.nextInt(Math.min(bytes.length, 6))] =
                        (byte) edges[random.nextInt(edges.length)];
            }
            int cut = random.nextInt(bytes.length + 1);
            byte[][] values = {
                Arrays.copyOf(bytes, cut), new byte[0], Arrays.copyOfRange(bytes, cut, bytes.length), bytes
            };
            boolean sound = Stream.of(values).allMatch(Utf8::isWellFormed);
            valid += sound ? 1 : 0;
            expect(sound, new TestFile(text("v", (Object[]) values).encoded(ENCODINGS.get(i % ENCODINGS.size()))));
        }
        assertThat(valid).isBetween(1000, 3000);
    }

    @Test
    void aDecimalMustFitItsPrecision() throws FileFault {
        expect(true, new TestFile(ints("v", 999, -999).decimal(3, 1)));
        refused(new TestFile(ints("v", -1000).decimal(3, 1)), "precision");
        BigInteger tooWide = BigInteger.TEN.pow(20);
        expect(
                true,
                new TestFile(
                        fixed("v", 9, (Object) tooWide.subtract(BigInteger.ONE).toByteArray())
                                .decimal(20, 2)));
        refused(new TestFile(fixed("v", 9, (Object) tooWide.toByteArray()).decimal(20, 2)), "precision");
    }

    @Test
    void aFolderNamedAfterAColumnMustHoldEveryRowsValue() throws FileFault {
        byte[] one = Values.parse(ColumnType.INT, "1");
        assertThat(inFolder(longs("v", 1, 1), one)).isNull();
        assertThat(inFolder(longs("v", (Object) null), new byte[5])).isNull();
        assertThat(inFolder(longs("v", 1, 2), one)).hasMessageContaining("folder");
        assertThat(inFolder(longs("v", 1, null), one)).hasMessageContaining("folder");
        assertThat(inFolder(longs("v", 1), new byte[0])).hasMessageContaining("folder");
    }

    @Test
    void nothingMayFollowAGzipPagesLastMember() throws FileFault, IOException {
        byte[] emptyMember = TestFile.compress(CompressionCodec.GZIP, new byte[0]);
        byte[] namedMember = Bytes.concat(
                Arrays.copyOf(emptyMember, 10),
                new byte[] {'n', 0},
                Arrays.copyOfRange(emptyMember, 10, emptyMember.length));
        namedMember[3] = 8;
        for (byte[] tail : List.of(emptyMember, namedMember, new byte[1], new byte[8], new byte[30])) {
            expect(
                    Arrays.equals(tail, emptyMember),
                    new TestFile(text("v", "a", "b").compressed(CompressionCodec.GZIP))
                            .editCompressed(page -> Bytes.concat(page, tail)));
        }
    }

    @Test
    void aDayThatSparksCalendarLacksGetsAWarning() throws FileFault {
        assertThat(warnings(october1582(10), List.of())).containsExactly(Misreading.SKIPPED_DAY);
        assertThat(warnings(october1582(10), List.of(QueryEngine.SPARK))).isEmpty();
        assertThat(warnings(october1582(4), List.of())).isEmpty();
        assertThat(warnings(october1582(15), List.of())).isEmpty();
    }

    private static TestFile october1582(int day) {
        return new TestFile(
                ints("v", (int) LocalDate.of(1582, 10, day).toEpochDay()).as(ConvertedType.DATE));
    }

    @Test
    void aWarningHidesNoFaultThatComesAfterIt() throws FileFault {
        var nanAndFive =
                new TestColumn("v", Type.DOUBLE, Double.doubleToLongBits(Double.NaN), Double.doubleToLongBits(5));
        refused(
                bounded(nanAndFive, plain(Double.doubleToLongBits(1)), plain(Double.doubleToLongBits(2))),
                "statistics");
    }

    @Test
    void theStatisticsOfAnUncomparedColumnAreChecked() throws FileFault {
        assertThat(uncompared(floats(-3, -2, 2))).hasMessageContainingAll("column 'v'", "statistics");
        assertThat(readUncompared(floats(Double.NaN, 1, 2).segment()))
                .returns(null, Tables.Read::deferred)
                .returns(Set.of(new Flaw("v", Misreading.BOUNDED_NAN)), Tables.Read::warnings);
        assertThat(uncompared(with(longs("v", 1, null), new Statistics().setNull_count(0))))
                .hasMessageContaining("NULL");
        assertThat(uncompared(floats(1, -2, 2))).isNull();
    }

    @Test
    void soAreThoseOfEachLeafOfANestedOne() throws FileFault {
        MessageType schema = MessageTypeParser.parseMessageType(
                "message m { optional group v { repeated binary tags; optional int64 typed_value; } }");
        List<Group> records = new ArrayList<>();
        for (long row = 0; row < 3000; row++) {
            records.add(new SimpleGroup(schema));
            if (row % 3 > 0) {
                records.getLast()
                        .addGroup("v")
                        .append("tags", "a")
                        .append("tags", "b" + row)
                        .append("typed_value", row);
            }
        }
        byte[] file = LibraryWriter.write(schema, records, settings -> settings.withPageRowCountLimit(700));
        assertThat(uncompared(TestFile.segment(file))).isNull();
        byte[] lying = Footers.edit(
                file,
                (footer, _) -> footer.row_groups
                        .getFirst()
                        .columns
                        .getLast()
                        .meta_data
                        .statistics
                        .setMax_value(plain(2998)));
        assertThat(uncompared(TestFile.segment(lying))).hasMessageContainingAll("v.typed_value", "statistics");
    }

    @Test
    void anUncomparedColumnMustBeReadableButMayHoldAnyValue() throws FileFault {
        assertThat(uncompared(new TestFile(longs("v", 1, 2)).editValues(_ -> new byte[9]))
                        .code())
                .isEqualTo(Code.READ_BACK);
        assertThat(uncompared(new TestFile(ints("v", 86_400_000).as(ConvertedType.TIME_MILLIS))))
                .isNull();
        assertThat(uncompared(new TestFile(ints("v", -1000).decimal(3, 1)))).isNull();
        assertThat(uncompared(new TestFile(text("v", (Object) new byte[] {-1}))))
                .isNull();
    }

    @Test
    void theEndOfTheDayGetsAWarning() throws FileFault {
        List<QueryEngine> spark = List.of(QueryEngine.SPARK);
        assertThat(warnings(new TestFile(ints("v", 0, 86_399_999).as(ConvertedType.TIME_MILLIS)), spark))
                .isEmpty();
        assertThat(warnings(new TestFile(ints("v", 0, 86_400_000).as(ConvertedType.TIME_MILLIS)), spark))
                .containsExactly(Misreading.END_OF_DAY);
        var indexed = new TestFile(
                longs("v", 86_400_000_000L).as(ConvertedType.TIME_MICROS).encoded(Encoding.RLE_DICTIONARY));
        assertThat(warnings(indexed, List.of()))
                .containsExactlyInAnyOrder(Misreading.END_OF_DAY, Misreading.TYPE_THAT_SPARK_LACKS);
    }

    @Test
    void aDictionaryThatNoRowUsesMustBeSound() throws FileFault {
        TestColumn nulls = text("v", null, null).encoded(Encoding.RLE_DICTIONARY);
        expect(true, new TestFile(nulls));
        expect(false, new TestFile(nulls).editHeaders(header -> {
                    if (header.dictionary_page_header != null) {
                        header.dictionary_page_header.num_values ^= 1;
                    }
                }));
    }

    @Test
    void aStricterRulesFaultOutranksAReadBackFault() throws FileFault {
        TestFile file = new TestFile(ints("a", 1000).decimal(3, 0), text("b", "007"));
        var columns = List.of(Column.parse("a", "decimal"), Column.parse("b", "int"));
        assertThat(Tables.read(file.segment(), columns, Tables.ARCHIVE, PathValues.NONE)
                        .deferred()
                        .code())
                .isEqualTo(Code.VALUE_INVALID);
    }

    private static FileFault inFolder(TestColumn column, byte[] value) throws FileFault {
        var file = new TestFile(column).segment();
        return Tables.read(file, Tables.columns(file), Tables.ARCHIVE, new PathValues(Map.of(), Map.of("v", value)))
                .deferred();
    }

    private static FileFault uncompared(TestFile file) throws FileFault {
        return uncompared(file.segment());
    }

    private static FileFault uncompared(MemorySegment file) throws FileFault {
        return readUncompared(file).deferred();
    }

    private static Tables.Read readUncompared(MemorySegment file) throws FileFault {
        var options = new ReadOptions(Map.of(), Set.of("v"), Set.of("id"), true);
        return Tables.read(file, List.of(new Column("id", ColumnType.INT)), options, PathValues.NONE);
    }

    private static TestColumn doubles(double value) {
        return new TestColumn("v", Type.DOUBLE, Double.doubleToLongBits(value));
    }

    private static TestFile floats(double value, double min, double max) {
        return bounded(doubles(value), plain(Double.doubleToLongBits(min)), plain(Double.doubleToLongBits(max)));
    }

    private static byte[] plain(long value) {
        return Longs.toByteArray(Long.reverseBytes(value));
    }

    private static TestFile bounded(TestColumn column, byte[] min, byte[] max) {
        return with(column, new Statistics().setMin_value(min).setMax_value(max));
    }

    private static TestFile with(TestColumn column, Statistics statistics) {
        return new TestFile(column)
                .editFooter(footer -> footer.row_groups
                        .getFirst()
                        .columns
                        .getFirst()
                        .meta_data
                        .setStatistics(statistics));
    }

    private static void expect(boolean sound, TestFile file) throws FileFault {
        FileFault fault = Tables.readAsArchive(file.segment()).deferred();
        assertThat(fault == null ? null : fault.code()).isEqualTo(sound ? null : Code.READ_BACK);
    }

    /** Those of a file that passes. */
    private static List<Misreading> warnings(TestFile file, List<QueryEngine> notReadBy) throws FileFault {
        var options = new ReadOptions(SideSettings.NONE.withNotReadBy(notReadBy), Set.of(), true);
        Tables.Read read = Tables.read(file.segment(), Tables.columns(file.segment()), options, PathValues.NONE);
        assertThat(read.deferred()).isNull();
        return read.warnings().stream().map(Flaw::misreading).toList();
    }

    private static void refused(TestFile file, String cause) throws FileFault {
        expect(false, file);
        assertThat(Tables.readAsArchive(file.segment()).deferred()).hasMessageContaining(cause);
    }
}
