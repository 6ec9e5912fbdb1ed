package shardproof.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.format.EqualValuesTest.date;
import static shardproof.format.EqualValuesTest.int96;
import static shardproof.format.TestColumn.longs;
import static shardproof.format.TestColumn.text;
import static shardproof.row.ColumnType.DATE;
import static shardproof.row.ColumnType.INT;
import static shardproof.row.ColumnType.TIME;
import static shardproof.row.ColumnType.TIMESTAMP;

import com.google.common.primitives.Bytes;
import com.google.flatbuffers.FlatBufferBuilder;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.format.parquet.ParquetReader;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/** What a footer's notes change: calendars, units and table formats. And what earlier releases read must still audit. */
class WriterNotesTest {
    private static final String VERSION = "org.apache.spark.version";
    private static final String LEGACY = "org.apache.spark.legacyDateTime";
    private static final String LEGACY_INT96 = "org.apache.spark.legacyINT96";
    private static final String ZONE = "org.apache.spark.timeZone";
    private static final String PROLEPTIC = "writer.date.proleptic";
    private static final String HIVE_ZONE = "writer.time.zone";

    /** The first column is the day that the stored number is by ISO's count. */
    @ParameterizedTest
    @CsvSource({"0000-12-30,0001-01-01", "1000-01-06,1000-01-01", "1582-10-14,1582-10-04", "1582-10-15,1582-10-15"})
    void datesInTheHybridCalendarAreReadAsTheirWritersMeantThem(String stored, String meant) throws FileFault {
        assertThat(List.of(
                        shown(DATE, file(date(stored), VERSION, "2.4.8")),
                        shown(DATE, file(date(stored), VERSION, "3.5.1", LEGACY, "")),
                        shown(DATE, file(date(stored), PROLEPTIC, "false"))))
                .containsOnly(meant);
        assertThat(List.of(
                        shown(DATE, file(date(stored), VERSION, "3.0.0")),
                        shown(DATE, file(date(stored), VERSION, "10.0.0")),
                        shown(DATE, file(date(stored), PROLEPTIC, "true")),
                        shown(DATE, file(date(stored), "writer", "2.0"))))
                .containsOnly(stored);
    }

    @ParameterizedTest
    @CsvSource({
        "UTC,0000-12-30T12:00:00.500Z,0001-01-01T12:00:00.500Z",
        "UTC,1899-12-31T23:59:59Z,1899-12-31T23:59:59Z",
        // Midnight there, at the standard offset and at the local mean time's.
        "America/Los_Angeles,1000-01-06T08:00:00Z,1000-01-01T07:52:58Z",
        "America/Los_Angeles,1850-01-01T08:00:00Z,1850-01-01T07:52:58Z",
        "America/Los_Angeles,1900-01-01T08:00:00Z,1900-01-01T08:00:00Z"
    })
    void sparksOldInstantsAreReadInTheZoneThatTheFileNames(String zone, String stored, String meant) throws FileFault {
        assertThat(shown(TIMESTAMP, file(micros(stored, true), VERSION, "3.5.1", LEGACY, "", ZONE, zone)))
                .isEqualTo(meant);
        assertThat(shown(TIMESTAMP, file(int96(stored), VERSION, "3.5.1", LEGACY_INT96, "", ZONE, zone)))
                .isEqualTo(meant);
        assertThat(shown(TIMESTAMP, file(int96(stored), VERSION, "3.5.1", LEGACY, "", ZONE, zone)))
                .isEqualTo(stored);
        assertThat(shown(TIMESTAMP, file(micros(stored, false), VERSION, "4.1.2", LEGACY, "", ZONE, zone)))
                .isEqualTo(stored);
    }

    @Test
    void anOldInstantInARevisedZoneIsRefusedAndStillAuditedAsItWasRead() throws FileFault {
        TestFile old = file(micros("1850-01-01T11:07:48Z", true), VERSION, "4.1.2", LEGACY, "", ZONE, "Asia/Almaty");
        refused(TIMESTAMP, old, "CORRECTED");
        deferred(TIMESTAMP, old, Tables.ARCHIVE, "1850-01-01T11:00:00Z");
        String later = "1900-01-01T00:00:00Z";
        assertThat(shown(TIMESTAMP, file(micros(later, true), VERSION, "4.1.2", LEGACY, "", ZONE, "Asia/Almaty")))
                .isEqualTo(later);
    }

    @Test
    void anOldValueIsRefusedOnlyIfTheFileDoesNotSayEnough() throws FileFault {
        String old = "1899-12-31T23:59:59Z";
        refused(TIMESTAMP, file(micros(old, true), VERSION, "2.4.8"), "does not say");
        refused(TIMESTAMP, file(int96(old), VERSION, "3.0.3"), "does not say");
        refused(TIMESTAMP, file(int96(old), VERSION, "3.5.1", LEGACY_INT96, "", ZONE, "Nowhere"), "does not say");
        refused(DATE, file(date("1000-01-01"), "org.apache.spark.sql.parquet.row.metadata", "{}"), "does not say");
        refused(DATE, file(date("1000-01-01"), HIVE_ZONE, "UTC"), "does not say");
        refused(TIMESTAMP, file(int96("1000-01-06T00:00:00Z"), HIVE_ZONE, "Asia/Tokyo"), "does not say");
        // 29 February 1000, which ISO's calendar lacks.
        refused(DATE, file(date("1000-03-06"), PROLEPTIC, "false"), "no single equal");
        assertThat(shown(TIMESTAMP, file(micros(old, true), VERSION, "3.0.3"))).isEqualTo(old);
        assertThat(shown(TIMESTAMP, file(int96(old), VERSION, "3.1.0"))).isEqualTo(old);
        assertThat(shown(TIMESTAMP, file(int96("1000-01-06T00:00:00Z"), HIVE_ZONE, "Etc/UTC")))
                .isEqualTo("1000-01-01T00:00:00Z");
    }

    @Test
    void hivesKeyForTheZoneGivesHivesCalendarOnlyToHivesFiles() throws FileFault {
        String stored = "0000-12-30T00:00:00Z";
        String inHive = "0001-01-01T00:00:00Z";
        TestFile trino = by("parquet-mr-trino version 476 (build n/a)", file(int96(stored), HIVE_ZONE, "UTC"));
        assertThat(shown(TIMESTAMP, trino)).isEqualTo(stored);
        assertThat(shown(DATE, by("parquet-mr-trino version 476", file(date("1000-01-01"), HIVE_ZONE, "Asia/Tokyo"))))
                .isEqualTo("1000-01-01");
        assertThat(shown(TIMESTAMP, file(int96(stored), HIVE_ZONE, "UTC", "writer.model.name", "3.1.2")))
                .isEqualTo(inHive);
        TestFile example = file(int96(stored), HIVE_ZONE, "UTC", "writer.model.name", "example");
        TestFile rewritten = by("parquet-cpp-arrow version 25.0.0", file(int96(stored), HIVE_ZONE, "UTC"));
        refused(TIMESTAMP, example, "does not say");
        refused(TIMESTAMP, rewritten, "does not say");

        for (TestFile released : List.of(trino, example, rewritten)) {
            Tables.Read former = read(TIMESTAMP, released, Tables.ARCHIVE.with(Meanings.UNTIL_0_6));
            assertThat(Tables.text(TIMESTAMP, former.rows().getFirst().getFirst()))
                    .isEqualTo(inHive);
        }
    }

    @Test
    void aNumberWithAUnitIsNoInt() throws FileFault {
        refused(INT, inArrow(Type.Duration, 0, 5000), "is seconds");
        refused(INT, inArrow(Type.Duration, 1, 5000), "is milliseconds");
        refused(INT, inArrow(Type.Int, 0, 5000), "a period");
        refused(INT, inArrow(Type.Timestamp, 0, 5000), "ARROW:schema");
        assertThat(shown(TIME, inArrow(Type.Duration, 0, 5)))
                .isEqualTo(shown(TIME, inArrow(Type.Duration, 1, 5000)))
                .isNotEqualTo(shown(TIME, inArrow(Type.Duration, 0, 5000)));
        assertThat(shown(TIMESTAMP, inArrow(Type.Timestamp, 0, 5))).isEqualTo("1970-01-01T00:00:05Z");
        assertThat(shown(INT, file(longs("v", 5), "ARROW:schema", "not a schema")))
                .isEqualTo("5");
    }

    @Test
    void whatEarlierReleasesReadIsStillHandedOverFromTheArchive() throws FileFault {
        deferred(INT, inArrow(Type.Duration, 1, 5000), Tables.ARCHIVE, "5000");
        deferred(INT, new TestFile(text("v", "007")), Tables.ARCHIVE, "7");
        deferred(DATE, file(date("1000-01-06"), HIVE_ZONE, "UTC"), Tables.ARCHIVE, "1000-01-06");
        assertThatThrownBy(() -> read(INT, new TestFile(text("v", "seven")), Tables.ARCHIVE))
                .isInstanceOf(FileFault.class);
    }

    @Test
    void aJobWithAnEarlierReleaseKeepsTheMeaningsThatItsDigestsRestOn() throws FileFault {
        TestFile infinity = new TestFile(longs("v", Long.MAX_VALUE).as(ConvertedType.TIMESTAMP_MICROS));
        Tables.Read former = read(TIMESTAMP, infinity, Tables.ARCHIVE.with(Meanings.UNTIL_0_3));
        assertThat(former.rows()).containsExactly(List.of("090000000c000008637bd05af62e3de018"));
        assertThat(former.deferred()).isNull();
        TestFile hive = file(date("1000-01-06"), PROLEPTIC, "false");
        deferred(DATE, hive, Tables.ARCHIVE.with(Meanings.UNTIL_0_3), "1000-01-06");
        assertThatThrownBy(() -> read(DATE, hive, ReadOptions.PLAIN.with(Meanings.UNTIL_0_3)))
                .isInstanceOf(FileFault.class);
    }

    @ParameterizedTest
    @CsvSource({
        "iceberg.schema,{},Iceberg",
        "hoodie_min_record_key,a,Hudi",
        "org.apache.hudi.bloomfilter,a,Hudi",
        "org.apache.spark.sql.parquet.row.metadata,{\"delta.columnMapping.id\":1},Delta",
        ",,Delta"
    })
    void aTableFormatsFileIsRefusedByName(String key, String value, String name) throws FileFault {
        TestFile file = key != null
                ? file(longs("v", 1), key, value)
                : file(longs("v", 1)).editFooter(footer -> footer.setCreated_by("delta-rs version py-1.1.4"));
        Tables.Read archived = read(INT, file, Tables.ARCHIVE);
        assertThat(archived.rows()).hasSize(1);
        assertThat(archived.deferred().code()).isEqualTo(Code.TABLE_FORMAT);
        assertThatThrownBy(() ->
                        Tables.read(file.segment(), List.of(new Column("other", INT)), Tables.ARCHIVE, PathValues.NONE))
                .hasMessageContaining(name);
        assertThatThrownBy(() -> read(INT, file, ReadOptions.PLAIN))
                .hasMessageContaining(name)
                .isInstanceOfSatisfying(
                        FileFault.class, fault -> assertThat(fault.code()).isEqualTo(Code.TABLE_FORMAT));
        assertThatThrownBy(() -> ParquetReader.describe(file.segment())).hasMessageContaining(name);
    }

    private static TestFile file(TestColumn column, String... keysAndValues) {
        TestFile file = new TestFile(column);
        for (int i = 0; i < keysAndValues.length; i += 2) {
            file.metadata(keysAndValues[i], keysAndValues[i + 1]);
        }
        return file;
    }

    private static TestFile by(String program, TestFile file) {
        return file.editFooter(footer -> footer.setCreated_by(program));
    }

    private static TestColumn micros(String text, boolean instant) {
        return longs("v", Instant.parse(text).toEpochMilli() * 1000)
                .as(LogicalType.TIMESTAMP(new TimestampType(instant, TimeUnit.MICROS(new MicroSeconds()))));
    }

    /** A bare integer, with a type and Arrow's number for a unit in Arrow's schema. An int is a period of pandas. */
    private static TestFile inArrow(byte kind, int unit, long value) {
        FlatBufferBuilder out = new FlatBufferBuilder();
        int type = switch (kind) {
            case Type.Duration -> Duration.createDuration(out, (short) unit);
            case Type.Timestamp -> Timestamp.createTimestamp(out, (short) unit, 0);
            default -> Int.createInt(out, Long.SIZE, true);
        };
        int extension = KeyValue.createKeyValue(
                out,
                out.createString("ARROW:extension:name"),
                out.createString(kind == Type.Int ? "pandas.period" : ""));
        int notes = Field.createCustomMetadataVector(out, new int[] {extension});
        int field = Field.createField(out, out.createString("v"), true, kind, type, 0, 0, notes);
        int schema = Schema.createSchema(out, (short) 0, Schema.createFieldsVector(out, new int[] {field}), 0, 0);
        out.finish(Message.createMessage(out, (short) 4, MessageHeader.Schema, schema, 0, 0));
        byte[] message = out.sizedByteArray();
        byte[] framed = Bytes.concat(TestFile.littleEndian(-1), TestFile.littleEndian(message.length), message);
        return file(longs("v", value), "ARROW:schema", Base64.getEncoder().encodeToString(framed));
    }

    private static Tables.Read read(ColumnType type, TestFile file, ReadOptions options) throws FileFault {
        return Tables.read(file.segment(), List.of(new Column("v", type)), options, PathValues.NONE);
    }

    private static String shown(ColumnType type, TestFile file) throws FileFault {
        return Tables.text(
                type, read(type, file, ReadOptions.PLAIN).rows().getFirst().getFirst());
    }

    private static void refused(ColumnType type, TestFile file, String cause) {
        assertThatThrownBy(() -> shown(type, file))
                .hasMessageContaining(cause)
                .isInstanceOfSatisfying(
                        FileFault.class, fault -> assertThat(fault.code()).isEqualTo(Code.VALUE_INVALID));
    }

    private static void deferred(ColumnType type, TestFile file, ReadOptions options, String value) throws FileFault {
        Tables.Read read = read(type, file, options);
        assertThat(Tables.text(type, read.rows().getFirst().getFirst())).isEqualTo(value);
        assertThat(read.deferred().code()).isEqualTo(Code.VALUE_INVALID);
    }
}
