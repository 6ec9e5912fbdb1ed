package shardproof.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.format.TestColumn.ints;
import static shardproof.format.TestColumn.longs;
import static shardproof.format.TestColumn.text;

import com.google.common.primitives.Bytes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.GeometryType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.VariantType;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.format.parquet.ParquetReader;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/** What a footer says of the columns besides the file's own schema, and what engines make of it. */
class SecondSchemaTest {
    private static final String SPARK = "org.apache.spark.sql.parquet.row.metadata";
    private static final String AVRO = "parquet.avro.schema";
    private static final Column V = new Column("v", ColumnType.INT);
    private static final Column ID = new Column("id", ColumnType.INT);

    private static final Map<String, TestColumn> STORED = Map.of(
            "int32", ints("v", 1),
            "int64", longs("v", 1),
            "unsigned", ints("v", 1).as(ConvertedType.UINT_32),
            "double", new TestColumn("v", Type.DOUBLE, 1),
            "cents", longs("v", 1).decimal(12, 2),
            "text", text("v", "a"),
            "date", ints("v", 1).as(ConvertedType.DATE),
            "micros", longs("v", 1).as(ConvertedType.TIMESTAMP_MICROS));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int64 | v | long | true
            int64 | V | long | true
            int64 | body | long | false
            int64 | v | integer | false
            int64 | v | timestamp | false
            int64 | v | void | false
            int64 | v | a type of the future | true
            int32 | v | long | true
            int32 | v | byte | false
            int32 | v | date | false
            unsigned | v | long | true
            unsigned | v | integer | false
            double | v | double | true
            double | v | float | false
            cents | v | decimal(12,2) | true
            cents | v | decimal(12,3) | false
            cents | v | long | false
            text | v | string | true
            text | v | varchar(10) | true
            text | v | long | false
            date | v | date | true
            micros | v | timestamp_ntz | true
            micros | v | long | false
            """)
    void sparksSchemaMustKeepEachComparedColumn(String stored, String name, String type, boolean sound)
            throws FileFault {
        String schema = sparkStruct(name, "'" + type + "'", "left_to_the_path", "'long'");
        expect(sound, SPARK, noted(STORED.get(stored), SPARK, schema));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            int64 | 'name': 'v', 'type': ['null', 'long'] | true
            int64 | 'name': 'w', 'aliases': ['v'], 'type': 'long' | true
            int64 | 'name': 'V', 'type': 'long' | false
            int64 | 'name': 'v', 'type': ['null', 'int'] | false
            int64 | 'name': 'v', 'type': {'type': 'array', 'items': 'long'} | false
            int64 | 'name': 'v', 'type': {'type': 'long', 'connect.name': 'io.debezium.time.MicroTime'} | true
            text | 'name': 'v', 'type': {'type': 'enum', 'name': 'e', 'symbols': ['a']} | true
            micros | 'name': 'v', 'type': {'type': 'long', 'logicalType': 'timestamp-micros'} | true
            micros | 'name': 'v', 'type': {'type': 'long', 'logicalType': 'timestamp-millis'} | false
            cents | 'name': 'v', 'type': {'type': 'long', 'logicalType': 'decimal', 'scale': 3} | false
            int64 | 'name': | false
            """)
    void avrosSchemaMustKeepEachComparedColumn(String stored, String field, boolean sound) throws FileFault {
        expect(
                sound,
                AVRO,
                noted(STORED.get(stored), AVRO, "{'type': 'record', 'name': 'r', 'fields': [{" + field + "}]}"));
    }

    @ParameterizedTest
    @CsvSource({"a, long, true", "b, long, false", "a, integer, false"})
    void aSecondSchemaIsHeldToNestedFields(String name, String type, boolean sound) throws FileFault {
        MessageType schema = MessageTypeParser.parseMessageType(
                "message m { optional group v (LIST) { repeated group list { optional group element { optional int64 a; } } } }");
        Group row = new SimpleGroup(schema);
        row.addGroup("v").addGroup("list").addGroup("element").add("a", 1L);
        String spark =
                sparkStruct("v", "{'type': 'array', 'elementType': " + sparkStruct(name, "'" + type + "'") + "}");
        String avro = ("{'type': 'record', 'name': 'r', 'fields': [{'name': 'v', 'type': ['null', {'type': 'array',"
                        + " 'items': {'type': 'record', 'name': 'e', 'fields': [{'name': '%s', 'type': '%s'}]}}]}]}")
                .formatted(name, type.equals("long") ? type : "int");
        expect(sound, SPARK, written(schema, row, SPARK, spark));
        expect(sound, AVRO, written(schema, row, AVRO, avro));
    }

    @Test
    void avrosOtherUnionsAreGroups() throws FileFault {
        MessageType schema =
                MessageTypeParser.parseMessageType("message m { required group v { optional int64 member0; } }");
        Group row = new SimpleGroup(schema);
        row.addGroup("v").add("member0", 1L);
        expect(
                true,
                AVRO,
                written(schema, row, AVRO, "{'type': 'record', 'fields': [{'name': 'v', 'type': ['long']}]}"));
    }

    @Test
    void aTextThatSparkCannotParseEitherDoesNoHarm() throws FileFault {
        expect(true, SPARK, noted(longs("v", 1), SPARK, "{'type': 'struct', 'fields': ["));
    }

    @ParameterizedTest
    @CsvSource({"v, true", "body, false"})
    void pandasMayNotShowAColumnUnderAnotherName(String name, boolean sound) throws FileFault {
        expect(sound, "pandas", noted(longs("v", 1), "pandas", pandasNote(name, "int64")));
    }

    @ParameterizedTest
    @CsvSource({
        "double, 1, Float64, true",
        "double, 1, float32, true",
        "double, 1, Float32, false",
        "double, 1, float[pyarrow], false",
        "double, 0, Float32, true",
        "int32, 1, Int64, true",
        "int64, 127, Int8, true",
        "int64, 128, Int8, false",
        "unsigned, -1, UInt32, true",
        "unsigned, -1, Int32, false",
        "int64, 9007199254740992, Float64, true",
        "int64, 9007199254740993, Float64, false",
        "micros, 2000000, timestamp[s][pyarrow], true",
        "micros, 1500000, timestamp[s][pyarrow], false",
        "int64, 1, str, false"
    })
    void norCastItToATypeThatAValueDoesNotFit(String stored, long bits, String type, boolean sound) throws FileFault {
        TestColumn column = switch (stored) {
            case "double" -> new TestColumn("v", Type.DOUBLE, bits);
            case "int32" -> ints("v", (int) bits);
            case "unsigned" -> ints("v", (int) bits).as(ConvertedType.UINT_32);
            case "micros" -> longs("v", bits).as(ConvertedType.TIMESTAMP_MICROS);
            default -> longs("v", bits);
        };
        expect(sound, "pandas", noted(column, "pandas", pandasNote("v", type)));
    }

    @Test
    void aTypeThatPandasCannotParseOnlyGetsAWarning() throws FileFault {
        byte[] file = noted(longs("v", 1L), "pandas", pandasNote("v", "dbdate"));
        assertThat(Tables.readAsArchive(TestFile.segment(file)))
                .returns(null, Tables.Read::deferred)
                .returns(Set.of(new Flaw("", Misreading.TYPE_THAT_PANDAS_LACKS)), Tables.Read::warnings);
    }

    private static String pandasNote(String name, String type) {
        return "{'index_columns': [], 'columns': [{'name': '%s', 'field_name': 'v', 'pandas_type': '', 'numpy_type': '%s'}]}"
                .formatted(name, type);
    }

    @Test
    void aSchemaTooLongToParseIsRefused() throws FileFault {
        byte[] file = noted(longs("v", 1), "pandas", " ".repeat(5 << 20));
        assertThat(fault(file, List.of(V), ReadOptions.PLAIN).code()).isEqualTo(Code.FILE_OVER_LIMIT);
        assertThat(read(file, List.of(V), Tables.ARCHIVE).rows()).hasSize(1);
    }

    @Test
    void aNamedRangeIndexIsAColumnOfASource() throws FileFault {
        byte[] file = indexed("'id'", 9000, 1500, -3, 2500);
        assertThat(fault(file, List.of(V), ReadOptions.PLAIN))
                .hasMessageContaining("'id'")
                .returns(Code.COLUMNS_DIFFER, FileFault::code);
        assertThat(read(file, List.of(V), new ReadOptions(Map.of(), Set.of("id"), Set.of(), false))
                        .rows())
                .hasSize(2500);

        assertThat(Tables.columns(TestFile.segment(file))).containsExactly(V, ID);
        assertThat(read(file, List.of(V, ID), ReadOptions.PLAIN).rows())
                .extracting(row -> Long.parseLong(Tables.text(ColumnType.INT, row.getLast())))
                .isEqualTo(LongStream.range(0, 2500)
                        .map(row -> 9000 - 3 * row)
                        .boxed()
                        .toList());
    }

    @Test
    void anIndexWithoutANameIsAColumnUnlessItCountsTheRows() throws FileFault {
        assertThat(read(indexed("null", 0, 3, 1, 3), List.of(V), ReadOptions.PLAIN)
                        .rows())
                .hasSize(3);
        byte[] slice = indexed("null", 100, 103, 1, 3);
        assertThat(fault(slice, List.of(V), ReadOptions.PLAIN))
                .hasMessageContaining("__index_level_0__")
                .returns(Code.COLUMNS_DIFFER, FileFault::code);
        assertThat(read(slice, List.of(V), new ReadOptions(Map.of(), Set.of("__index_level_0__"), Set.of(), false))
                        .rows())
                .hasSize(3);
        assertThat(read(slice, List.of(V), Tables.ARCHIVE).deferred()).isNull();

        var asId = new ReadOptions(Map.of("id", "__index_level_0__"), Set.of(), Set.of(), false);
        for (int start : List.of(0, 100)) {
            assertThat(read(indexed("null", start, start + 1, 1, 1), List.of(V, ID), asId)
                            .rows())
                    .extracting(row -> Tables.text(ColumnType.INT, row.getLast()))
                    .containsExactly("" + start);
        }
    }

    @Test
    void anIndexThatDoesNotFitTheRowsHasNoValues() {
        byte[] file = indexed("'id'", 1, 100, 1, 3);
        assertThat(fault(file, List.of(V), ReadOptions.PLAIN).code()).isEqualTo(Code.COLUMNS_DIFFER);
        assertThat(fault(file, List.of(V, ID), ReadOptions.PLAIN).code()).isEqualTo(Code.VALUE_INVALID);
    }

    @Test
    void anIndexWithAStoredColumnsNameIsAnotherColumnUnlessItRepeatsThatOne() throws FileFault {
        for (byte[] file :
                List.of(indexed("'v'", 1, 4, 1, 3), indexed("'v'", 0, 6, 2, 3), indexed("'v'", 0, 9, 1, 3))) {
            assertThat(fault(file, List.of(V), ReadOptions.PLAIN))
                    .hasMessageContaining("__index_level_0__")
                    .returns(Code.COLUMNS_DIFFER, FileFault::code);
        }
        byte[] repeats = indexed("'v'", 0, 5000, 1, 5000);
        assertThat(Tables.columns(TestFile.segment(repeats))).containsExactly(V);
        assertThat(read(repeats, List.of(V), ReadOptions.PLAIN).rows()).hasSize(5000);
        assertThat(read(repeats, List.of(V, new Column("__index_level_0__", ColumnType.INT)), ReadOptions.PLAIN)
                        .rows())
                .hasSize(5000)
                .allMatch(row -> row.getFirst().equals(row.getLast()));
    }

    @Test
    void anArchiveKeepsNoColumnInAnIndex() throws FileFault {
        byte[] file = indexed("'id'", 1, 4, 1, 3);
        assertThat(read(file, List.of(V), Tables.ARCHIVE).deferred()).isNull();
        assertThat(fault(file, List.of(V, ID), Tables.ARCHIVE).code()).isEqualTo(Code.COLUMNS_DIFFER);
        var optional = new ReadOptions(Map.of(), Set.of(), Set.of("id"), true);
        assertThat(read(file, List.of(V, ID), optional).deferred().code()).isEqualTo(Code.READ_BACK);
    }

    @ParameterizedTest
    @CsvSource({"int64, interval day to second, P0M0DT0.000001S", "int32, interval year to month, P1M0DT0S"})
    void sparksIntervalIsNoInt(String stored, String type, String meant) throws FileFault {
        byte[] file = noted(STORED.get(stored), SPARK, sparkStruct("v", "'" + type + "'"));
        Tables.Read interval = read(file, List.of(new Column("v", ColumnType.INTERVAL)), Tables.ARCHIVE);
        assertThat(interval.deferred()).isNull();
        assertThat(Tables.text(ColumnType.INTERVAL, interval.rows().getFirst().getFirst()))
                .isEqualTo(meant);
        refusedButAudited(file, V, "Spark");
    }

    @Test
    void aVariantIsRefusedByNameUnderAnyType() throws FileFault {
        MessageType schema = MessageTypeParser.parseMessageType(
                "message m { optional group v { required binary metadata; required binary value; } }");
        Group row = new SimpleGroup(schema);
        row.addGroup("v").append("metadata", "\1\0\0").append("value", "\4");
        byte[] bare = written(schema, row, "other", "");
        Column parts = Column.parse("v", "struct<metadata: bytes, value: bytes>");
        assertThat(read(bare, List.of(parts), ReadOptions.PLAIN).rows()).hasSize(1);

        for (byte[] file : List.of(
                written(schema, row, SPARK, sparkStruct("v", "'variant'")),
                Footers.edit(
                        bare,
                        (footer, _) -> footer.schema.get(1).setLogicalType(LogicalType.VARIANT(new VariantType()))))) {
            refusedButAudited(file, parts, "VARIANT");
            for (String type : List.of("jsonb", "struct<a: int>")) {
                assertThat(fault(file, List.of(Column.parse("v", type)), Tables.ARCHIVE))
                        .hasMessageContaining("VARIANT");
            }
            assertThat(ParquetReader.describe(TestFile.segment(file))
                            .columns()
                            .getFirst()
                            .column())
                    .isNull();
        }
    }

    @Test
    void aGeometryIsRefusedByName() throws FileFault {
        Column bytes = new Column("v", ColumnType.BYTES);
        TestColumn wkb = new TestColumn("v", Type.BYTE_ARRAY, "point");
        refusedButAudited(noted(wkb, "geo", "{'columns': {'v': {'encoding': 'WKB'}}}"), bytes, "GEOMETRY");
        expect(true, "geo", noted(wkb, "geo", "{'columns': {'dropped': {'encoding': 'WKB'}}}"));
        byte[] annotated = new TestFile(wkb.as(LogicalType.GEOMETRY(new GeometryType()))).bytes();
        assertThat(fault(annotated, List.of(bytes), Tables.ARCHIVE)).hasMessageContaining("GEOMETRY");
    }

    @ParameterizedTest
    @CsvSource({"required, true", "optional, false"})
    void aMapsKeyIsRequiredEvenInAnUncomparedColumn(String repetition, boolean sound) throws FileFault {
        MessageType schema = MessageTypeParser.parseMessageType("""
                message m { optional int64 v; optional group tags (MAP) {
                  repeated group key_value { %s binary key (STRING); optional binary value (STRING); } } }
                """.formatted(repetition));
        Group row = new SimpleGroup(schema).append("v", 1L);
        row.addGroup("tags").addGroup("key_value").append("key", "a").append("value", "b");
        byte[] file = written(schema, row, "other", "");
        expect(sound, "key", file);
        var uncompared = new ReadOptions(Map.of(), Set.of("tags"), Set.of(), true);
        assertThat(read(file, List.of(V), uncompared).deferred() == null).isEqualTo(sound);
    }

    @ParameterizedTest
    @CsvSource({"INT96, 3, true", "INT96, 2, false", "INT96, 4, false", "INT64, 3, false"})
    void onlyInt96HasTheOrderOfTime(Type type, int order, boolean sound) throws FileFault {
        byte[] file = new TestFile(new TestColumn("v", type, type == Type.INT96 ? new byte[12] : (Object) 1))
                .editFooter(footer -> footer.addToColumn_orders(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())))
                .bytes();
        // The generated classes do not know this choice.
        file[Bytes.indexOf(file, new byte[] {0x1c, 0x1c, 0, 0, 0}) + 1] = (byte) (order << 4 | 0xc);
        expect(sound, "footer", file);
    }

    private static String sparkStruct(String... namesAndTypes) {
        StringBuilder fields = new StringBuilder();
        for (int i = 0; i < namesAndTypes.length; i += 2) {
            fields.append(i == 0 ? "" : ", ")
                    .append("{'name': '%s', 'type': %s}".formatted(namesAndTypes[i], namesAndTypes[i + 1]));
        }
        return "{'type': 'struct', 'fields': [" + fields + "]}";
    }

    /** The JSON has single quotes. */
    private static byte[] noted(TestColumn column, String key, String json) {
        return new TestFile(column).metadata(key, json.replace('\'', '"')).bytes();
    }

    private static byte[] written(MessageType schema, Group row, String key, String json) {
        return LibraryWriter.write(
                schema, List.of(row), builder -> builder.withExtraMetaData(Map.of(key, json.replace('\'', '"'))));
    }

    private static byte[] indexed(String name, long start, long stop, long step, int rows) {
        String note =
                "{'columns': [], 'index_columns': [{'kind': 'range', 'name': %s, 'start': %d, 'stop': %d, 'step': %d}]}"
                        .formatted(name, start, stop, step);
        return new TestFile(longs("v", LongStream.range(0, rows).boxed().toArray()))
                .rowGroups(rows / 2, rows - rows / 2)
                .metadata("pandas", note.replace('\'', '"'))
                .bytes();
    }

    private static Tables.Read read(byte[] file, List<Column> columns, ReadOptions options) throws FileFault {
        return Tables.read(TestFile.segment(file), columns, options, PathValues.NONE);
    }

    private static FileFault fault(byte[] file, List<Column> columns, ReadOptions options) {
        return (FileFault) assertThatThrownBy(() -> read(file, columns, options))
                .isInstanceOf(FileFault.class)
                .actual();
    }

    /** As a source the file is always read, and as an archive it gives an audit the same rows. */
    private static void expect(boolean sound, String cause, byte[] file) throws FileFault {
        Tables.Read archived = Tables.readAsArchive(TestFile.segment(file));
        assertThat(archived.rows()).isNotEmpty().isEqualTo(Tables.read(TestFile.segment(file)));
        if (sound) {
            assertThat(archived.deferred()).isNull();
        } else {
            assertThat(archived.deferred()).hasMessageContaining(cause).returns(Code.READ_BACK, FileFault::code);
        }
    }

    private static void refusedButAudited(byte[] file, Column column, String cause) throws FileFault {
        assertThat(fault(file, List.of(column), ReadOptions.PLAIN))
                .hasMessageContaining(cause)
                .returns(Code.VALUE_INVALID, FileFault::code);
        Tables.Read archived = read(file, List.of(column), Tables.ARCHIVE);
        assertThat(archived.rows()).hasSize(1);
        assertThat(archived.deferred()).hasMessageContaining(cause);
    }
}
