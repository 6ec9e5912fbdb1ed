package shardproof.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.format.TestColumn.fixed;
import static shardproof.format.TestColumn.ints;
import static shardproof.format.TestColumn.longs;
import static shardproof.format.TestColumn.text;
import static shardproof.row.ColumnType.BOOL;
import static shardproof.row.ColumnType.BYTES;
import static shardproof.row.ColumnType.DATE;
import static shardproof.row.ColumnType.DECIMAL;
import static shardproof.row.ColumnType.FLOAT;
import static shardproof.row.ColumnType.INT;
import static shardproof.row.ColumnType.JSON;
import static shardproof.row.ColumnType.STRING;
import static shardproof.row.ColumnType.TIME;
import static shardproof.row.ColumnType.TIMESTAMP;
import static shardproof.row.ColumnType.UUID;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Float16Type;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.NullType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;
import org.junit.jupiter.api.Test;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Values;

/** What makes no difference, what is a difference, and what is a fault, one stored value at a time. */
class EqualValuesTest {
    private static final String ID = "0b6e7c1a-52f3-4d08-9a41-ffe0c3b2a197";
    private static final Object NULL = null;

    @Test
    void integerWidthMakesNoDifference() throws FileFault {
        allRead(
                INT,
                "-7",
                ints("v", -7),
                ints("v", -7).required(),
                ints("v", -7).as(ConvertedType.INT_8),
                ints("v", -7).as(ConvertedType.INT_16),
                ints("v", -7).as(LogicalType.INTEGER(new IntType((byte) 32, true))),
                longs("v", -7).as(ConvertedType.INT_64),
                longs("v", -700).decimal(10, 2),
                fixed("v", 9, bytes("fffffffffffffffff9")).decimal(20, 0),
                doubles(-7),
                text("v", "-7"));
    }

    /** A batch whose decimals all have one length is converted at once. */
    @Test
    void theLengthOfADecimalsNeighboursMakesNoDifference() throws FileFault {
        List<List<String>> expected =
                Tables.read(new TestFile(longs("v", -7, 256, 0, -25_600).decimal(9, 2)).segment());
        for (String stored : List.of("f9 0100 00 9c00", "fff9 0100 0000 9c00", "fff9 0100 0000 ffffffffffffffff9c00")) {
            Object[] values =
                    Arrays.stream(stored.split(" ")).map(EqualValuesTest::bytes).toArray();
            TestColumn column = new TestColumn("v", Type.BYTE_ARRAY, values).decimal(9, 2);

            assertThat(Tables.read(new TestFile(column).segment())).as(stored).isEqualTo(expected);
        }
    }

    @Test
    void unsignedIntegersAreNeverNegative() throws FileFault {
        allRead(
                INT,
                "18446744073709551615",
                longs("v", -1).as(ConvertedType.UINT_64),
                longs("v", -1).as(LogicalType.INTEGER(new IntType((byte) 64, false))),
                fixed("v", 9, bytes("00ffffffffffffffff")).decimal(20, 0),
                text("v", "18446744073709551615"));
        allRead(INT, "4294967295", ints("v", -1).as(ConvertedType.UINT_32));
        allRead(INT, "255", ints("v", 255).as(ConvertedType.UINT_8));
        allRead(INT, "65535", ints("v", 65535).as(ConvertedType.UINT_16));
        allRead(
                INT,
                "9223372036854775807",
                longs("v", Long.MAX_VALUE),
                longs("v", Long.MAX_VALUE).as(ConvertedType.UINT_64));
        allDiffer(
                INT,
                longs("v", -1),
                longs("v", -1).as(ConvertedType.UINT_64),
                ints("v", -1).as(ConvertedType.UINT_32));
    }

    @Test
    void integersOutsideTheirDeclaredWidthAreFaults() {
        refused(INT, ints("v", 128).as(ConvertedType.INT_8), "does not fit the 8 bits");
        refused(INT, ints("v", -32769).as(ConvertedType.INT_16), "does not fit the 16 bits");
        refused(INT, ints("v", 256).as(ConvertedType.UINT_8), "does not fit the 8 bits");
        refused(INT, ints("v", -1).as(ConvertedType.UINT_16), "does not fit the 16 bits");
    }

    @Test
    void decimalLayoutAndScaleMakeNoDifference() throws FileFault {
        allRead(
                DECIMAL,
                "-12.5",
                ints("v", -125).decimal(9, 1),
                longs("v", -12_500).as(LogicalType.DECIMAL(new DecimalType(3, 18))),
                fixed("v", 2, bytes("fb1e")).decimal(4, 2),
                fixed("v", 16, bytes("ffffffffffffffbc3cc3e6c8a9b80000")).decimal(38, 20),
                binary(bytes("83")).decimal(3, 1),
                doubles(-12.5),
                text("v", "-12.500"),
                text("v", "-1.25E+1"));
        allRead(DECIMAL, "0", longs("v", 0).decimal(18, 5), longs("v", 0), text("v", "-0.00"));
        allRead(DECIMAL, "1200", longs("v", 1200), ints("v", 120_000).decimal(9, 2), text("v", "1200"));
    }

    @Test
    void aRoundedDigitIsADifference() throws FileFault {
        allDiffer(DECIMAL, text("v", "0.1"), text("v", "0.10000000000000000000000000000000000000001"), doubles(0.1));
        allDiffer(INT, longs("v", (1L << 53) + 1), doubles((double) (1L << 53)));
    }

    @Test
    void aValueThatIsNotExactlyOfItsTypeIsAFault() {
        refused(INT, longs("v", 15).decimal(5, 1), "cannot be read exactly as int");
        refused(INT, doubles(0.5), "cannot be read exactly as int");
        refused(INT, doubles(-0.0), "cannot be read exactly as int");
        refused(DECIMAL, doubles(Double.NaN), "cannot be read exactly as decimal");
        refused(FLOAT, longs("v", (1L << 53) + 1), "cannot be read exactly as float");
        refused(FLOAT, longs("v", 1).decimal(5, 1), "cannot be read exactly as float");
        refused(BOOL, ints("v", 2), "cannot be read exactly as bool");
        refused(DECIMAL, binary(new byte[0]).decimal(5, 0), "a decimal has 0 bytes");
        refused(DECIMAL, binary(new byte[62_001]).decimal(5, 0), "a decimal has 62001 bytes");
    }

    @Test
    void nothingIsGuessed() {
        refused(
                TIMESTAMP,
                longs("v", 1),
                "column 'v', row 1: it is stored as INT64, which cannot be read as timestamp");
        refused(DATE, ints("v", 1), "cannot be read as date");
        refused(INT, ints("v", 1).as(ConvertedType.DATE), "stored as INT32 DATE");
        refused(INT, longs("v", 1).as(ConvertedType.TIMESTAMP_MILLIS), "cannot be read as int");
        refused(INT, longs("v", 1).as(ConvertedType.TIME_MICROS), "TIME in microseconds");
        refused(INT, binary("1"), "cannot be read as int");
        refused(BOOL, binary("1"), "cannot be read as bool");
        refused(INT, new TestColumn("v", Type.BOOLEAN, 1), "cannot be read as int");
        refused(STRING, longs("v", 1), "cannot be read as string");
        refused(STRING, uuid(), "cannot be read as string");
        refused(BYTES, binary(bytes("01")).decimal(2, 0), "cannot be read as bytes");
        refused(BYTES, fixed("v", 12, new byte[12]).as(ConvertedType.INTERVAL), "INTERVAL");
        refused(FLOAT, text("v", "0.1"), "cannot be read as float");
        refused(DATE, int96("2027-01-05T00:00:00Z"), "cannot be read as date");
    }

    @Test
    void aWidenedFloatMakesNoDifference() throws FileFault {
        LogicalType half = LogicalType.FLOAT16(new Float16Type());
        allRead(
                FLOAT,
                "1.5",
                doubles(1.5),
                floats(1.5f),
                fixed("v", 2, bytes("003e")).as(half),
                longs("v", 15).decimal(3, 1));
        allRead(
                FLOAT,
                "-0.0",
                doubles(-0.0),
                floats(-0.0f),
                fixed("v", 2, bytes("0080")).as(half));
        allRead(
                FLOAT,
                "NaN",
                doubles(Double.NaN),
                new TestColumn("v", Type.DOUBLE, -1L),
                new TestColumn("v", Type.FLOAT, 0x7f80_0001),
                fixed("v", 2, bytes("81fe")).as(half));
        allDiffer(FLOAT, doubles(0.0), doubles(-0.0), doubles(0.1), floats(0.1f), doubles(Double.NaN));
    }

    @Test
    void timestampUnitMakesNoDifference() throws FileFault {
        allRead(
                TIMESTAMP,
                "1969-12-31T23:59:58.750Z",
                longs("v", -1_250).as(ConvertedType.TIMESTAMP_MILLIS),
                longs("v", -1_250_000).as(ConvertedType.TIMESTAMP_MICROS),
                nanos(-1_250_000_000, true),
                nanos(-1_250_000_000, false),
                int96("1969-12-31T23:59:58.750Z"),
                text("v", "1969-12-31 23:59:58.75"),
                binary("1970-01-01 05:29:58.75+05:30"));
    }

    @Test
    void timestampsKeepEveryNanosecondFromYear1To9999() throws FileFault {
        for (String instant : List.of("0001-01-01T00:00:00.000000001Z", "9999-12-31T23:59:59.999999999Z")) {
            allRead(TIMESTAMP, instant, int96(instant), text("v", instant));
        }
        allRead(
                TIMESTAMP,
                "9999-12-31T23:59:59Z",
                longs("v", 253_402_300_799_000_000L).as(ConvertedType.TIMESTAMP_MICROS));
        allDiffer(TIMESTAMP, nanos(1_000, true), nanos(1_001, true));
        // These two are 2^64 nanoseconds apart.
        allDiffer(TIMESTAMP, int96("1970-01-01T00:00:00Z"), int96("2554-07-21T23:34:33.709551616Z"));
    }

    @Test
    void uuidsDatesAndBoolsMayBeStoredInSeveralWays() throws FileFault {
        byte[] raw = bytes(ID.replace("-", ""));
        allRead(
                UUID,
                ID,
                uuid(),
                fixed("v", 16, raw),
                binary(raw),
                binary(ID),
                text("v", ID),
                text("v", "0B6E7C1A-52F3-4D08-9A41-FFE0C3B2A197"));
        allRead(BYTES, ID.replace("-", ""), uuid(), binary(raw));
        allRead(DATE, "1969-12-31", ints("v", -1).as(ConvertedType.DATE), text("v", "1969-12-31"));
        allRead(BOOL, "true", new TestColumn("v", Type.BOOLEAN, 1), ints("v", 1), text("v", "t"));
        allRead(BOOL, "false", new TestColumn("v", Type.BOOLEAN, 0), ints("v", 0), text("v", "false"));
        refused(UUID, text("v", "sixteen letters."), "is not a UUID");
        refused(UUID, text("v", "1-2-3-4-5"), "column 'v', row 1: the value is not a UUID");
    }

    @Test
    void nullIsLikeNothingElse() throws FileFault {
        allDiffer(STRING, text("v", NULL), text("v", ""), text("v", "null"), text("v", "NULL"), text("v", "\0"));
        allDiffer(INT, longs("v", NULL), longs("v", 0));
        allDiffer(JSON, text("v", NULL), text("v", "null"));
    }

    @Test
    void aColumnOfNullsMayHaveAnyType() throws FileFault {
        for (ColumnType type : ColumnType.SCALARS) {
            assertThat(read(type, new TestFile(ints("v", NULL)))).isEqualTo("0000000000");
            assertThat(read(type, new TestFile(ints("v", NULL).as(LogicalType.UNKNOWN(new NullType())))))
                    .isEqualTo("0000000000");
        }
    }

    @Test
    void anyByteOfAStringIsADifference() throws FileFault {
        allRead(
                STRING,
                "é",
                text("v", "é"),
                binary("é"),
                fixed("v", 2, "é"),
                binary("é").as(ConvertedType.ENUM));
        allRead(JSON, "{}", text("v", "{}"), binary("{}").as(ConvertedType.JSON));
        allDiffer(STRING, text("v", "é"), text("v", "é "), text("v", "e\u0301"), text("v", "É"));
        allDiffer(STRING, text("v", bytes("ff")), text("v", bytes("fe")), text("v", "\ufffd"), text("v", "?"));
        allDiffer(
                JSON, text("v", "{\"a\":1,\"b\":2}"), text("v", "{\"b\":2,\"a\":1}"), text("v", "{\"a\": 1,\"b\":2}"));
    }

    @Test
    void aTimeMayHaveAnyUnit() throws FileFault {
        allRead(
                TIME,
                "23:59:59.25",
                ints("v", 86_399_250).as(ConvertedType.TIME_MILLIS),
                longs("v", 86_399_250_000L).as(ConvertedType.TIME_MICROS),
                longs("v", 86_399_250_000_000L)
                        .as(LogicalType.TIME(new TimeType(false, TimeUnit.NANOS(new NanoSeconds())))),
                text("v", "23:59:59.250"));
        for (long micros : new long[] {-1, 86_400_000_001L, (1L << 61) + 5}) {
            refused(TIME, longs("v", micros).as(ConvertedType.TIME_MICROS), "not a time of day");
        }
        refused(TIME, longs("v", 1), "cannot be read as time");
    }

    @Test
    void jsonbIsReadFromAnyText() throws FileFault {
        allRead(
                ColumnType.JSONB,
                "{\"a\":1.5,\"b\":[]}",
                text("v", "{ \"b\": [], \"a\": 1.50 }"),
                binary("{\"a\":15e-1,\"b\":[]}").as(ConvertedType.JSON));
    }

    @Test
    void infinityIsTheSameAsTextAndAsDuckDbStoresIt() throws FileFault {
        for (int sign : new int[] {1, -1}) {
            String text = sign > 0 ? "infinity" : "-infinity";
            allRead(DATE, text, ints("v", sign * Integer.MAX_VALUE).as(ConvertedType.DATE));
            allRead(
                    TIMESTAMP,
                    text,
                    longs("v", sign * Long.MAX_VALUE).as(ConvertedType.TIMESTAMP_MICROS),
                    longs("v", sign * Long.MAX_VALUE).as(ConvertedType.TIMESTAMP_MILLIS));
            TestFile fromDuckDb = new TestFile(nanos(sign * Long.MAX_VALUE, false))
                    .editFooter(footer -> footer.setCreated_by("DuckDB version v1.5.1"));
            assertThat(read(TIMESTAMP, fromDuckDb)).isEqualTo(read(TIMESTAMP, new TestFile(text("v", text))));
        }
        allRead(TIMESTAMP, "2262-04-11T23:47:16.854775807Z", nanos(Long.MAX_VALUE, false));
    }

    @Test
    void aFaultNamesTheRowAndNotTheValue() {
        Object[] values = new Object[3000];
        Arrays.setAll(values, row -> row == 2500 ? "secret" : row % 3 == 0 ? null : "1");
        for (Encoding encoding : List.of(Encoding.PLAIN, Encoding.RLE_DICTIONARY)) {
            TestFile file = new TestFile(text("v", values).encoded(encoding).paged(700, false)).rowGroups(1000, 2000);
            assertThatThrownBy(() -> read(INT, file))
                    .hasMessageStartingWith("column 'v', row 2501: ")
                    .hasMessageNotContaining("secret");
        }
        assertThatThrownBy(() -> read(INT, new TestFile(doubles(1234.5)))).hasMessageNotContaining("1234");
    }

    private static void allRead(ColumnType type, String expected, TestColumn... columns) throws FileFault {
        for (TestColumn column : columns) {
            assertThat(read(type, new TestFile(column)))
                    .as("%s", column.element)
                    .isEqualTo(HexFormat.of().formatHex(Values.parse(type, expected)));
        }
    }

    private static void allDiffer(ColumnType type, TestColumn... columns) throws FileFault {
        List<String> encodings = new ArrayList<>();
        for (TestColumn column : columns) {
            encodings.add(read(type, new TestFile(column)));
        }
        assertThat(encodings).doesNotHaveDuplicates();
    }

    private static void refused(ColumnType type, TestColumn column, String cause) {
        refused(type, new TestFile(column), cause);
    }

    private static void refused(ColumnType type, TestFile file, String cause) {
        assertThatThrownBy(() -> read(type, file)).isInstanceOf(FileFault.class).hasMessageContaining(cause);
    }

    private static String read(ColumnType type, TestFile file) throws FileFault {
        return Tables.read(file.segment(), List.of(new Column("v", type)))
                .getFirst()
                .getFirst();
    }

    private static byte[] bytes(String hex) {
        return HexFormat.of().parseHex(hex);
    }

    private static TestColumn binary(Object value) {
        return new TestColumn("v", Type.BYTE_ARRAY, value);
    }

    private static TestColumn uuid() {
        return fixed("v", 16, bytes(ID.replace("-", ""))).as(LogicalType.UUID(new UUIDType()));
    }

    private static TestColumn doubles(double value) {
        return new TestColumn("v", Type.DOUBLE, Double.doubleToRawLongBits(value));
    }

    private static TestColumn floats(float value) {
        return new TestColumn("v", Type.FLOAT, Float.floatToRawIntBits(value));
    }

    static TestColumn date(String text) {
        return ints("v", LocalDate.parse(text).toEpochDay()).as(ConvertedType.DATE);
    }

    private static TestColumn nanos(long value, boolean utc) {
        return longs("v", value).as(LogicalType.TIMESTAMP(new TimestampType(utc, TimeUnit.NANOS(new NanoSeconds()))));
    }

    static TestColumn int96(String text) {
        Instant instant = Instant.parse(text);
        ByteBuffer bytes = ByteBuffer.allocate(12).order(ByteOrder.LITTLE_ENDIAN);
        bytes.putLong(Math.floorMod(instant.getEpochSecond(), 86_400) * 1_000_000_000L + instant.getNano());
        bytes.putInt((int) Math.floorDiv(instant.getEpochSecond(), 86_400) + 2_440_588);
        return new TestColumn("v", Type.INT96, bytes.array());
    }
}
