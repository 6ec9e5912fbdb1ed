package shardproof.input.iceberg;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.common.Code.COLUMNS_DIFFER;
import static shardproof.common.Code.READ_BACK;
import static shardproof.common.Code.TABLE_DAMAGED;
import static shardproof.common.Code.TABLE_UNSUPPORTED;
import static shardproof.input.iceberg.IcebergFolder.IDS;
import static shardproof.input.iceberg.IcebergFolder.SCHEMA;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.Code;
import shardproof.common.KnownBug;
import shardproof.format.FileFault;
import shardproof.format.LibraryWriter;
import shardproof.format.Misreading;
import shardproof.input.Inputs;
import shardproof.input.Split;
import shardproof.job.Job;
import shardproof.job.QueryEngine;
import shardproof.job.SideSettings;
import shardproof.job.TableSettings;
import shardproof.store.StoredFile;

/** Tables whose data files are sound, and whose metadata would make an engine show other rows. */
class IcebergTrapsTest {
    private static final String UUID_TAIL = "0000000-0000-4000-8000-000000000000";
    private static final String ROWS =
            "SELECT i AS id, CASE WHEN i < 3 THEN 'b' || i END AS body FROM range(1, 4) t(i)";
    private static final List<String> ALL = List.of("1|b1", "2|b2", "3|NULL");

    @TempDir
    private Path folder;

    private Job job;
    private IcebergFolder iceberg;

    @BeforeEach
    void describe() {
        job = Inputs.job(folder, "id int", "body string");
    }

    @Test
    void aTableWithoutASnapshotHasNoRows() throws Exception {
        iceberg = new IcebergFolder(folder, 2);
        assertThat(rows()).isEmpty();
    }

    @Test
    void aCutDeleteManifestBringsNoRowBack() throws Exception {
        DataFile data = create(2);
        iceberg.delete(iceberg.positions(data, List.of(0L)));
        assertThat(rows()).containsExactly("2|b2", "3|NULL");
        ManifestFile manifest =
                iceberg.table.currentSnapshot().deleteManifests(iceberg.io()).getFirst();
        long length = cut(Path.of(manifest.path()), 20);
        assertThat(ManifestFiles.readDeleteManifest(manifest, iceberg.io(), iceberg.table.specs())
                        .iterator())
                .as("what the library makes of it")
                .isExhausted();
        assertThat(refusal()).isEqualTo(TABLE_DAMAGED);

        editList(manifests -> manifests.getLast().put("manifest_length", length));
        assertThat(refusal()).as("by its counts alone").isEqualTo(TABLE_DAMAGED);
    }

    @Test
    void aManifestListIsHeldToTheSnapshotsTotals() throws Exception {
        createWithoutTheFirstRow();
        editList(_ -> {});
        assertThat(rows()).hasSize(2);
        editList(List::removeLast);
        assertThat(refusal()).isEqualTo(TABLE_DAMAGED);
    }

    @Test
    void totalsThatAreTooLowShowNoCut() throws Exception {
        create(2);
        iceberg.editMetadata("(\"total-(records|data-files)\" *: *)\"[0-9]+\"", "$1\"0\"");
        assertThat(rows()).isEqualTo(ALL);
    }

    @ParameterizedTest
    @CsvSource({"'a', true", "NULL, false"})
    void aRequiredFieldHoldsNoNull(String value, boolean sound) throws Exception {
        iceberg = new IcebergFolder(folder, 2);
        iceberg.table
                .updateSchema()
                .allowIncompatibleChanges()
                .requireColumn("body")
                .commit();
        iceberg.append(iceberg.write("SELECT 1::BIGINT AS id, nullif('" + value + "', 'NULL') AS body", IDS, 1));
        if (!sound) {
            assertThat(refusal()).isEqualTo(READ_BACK);
            iceberg.table.updateSchema().makeColumnOptional("body").commit();
        }
        assertThat(rows()).containsExactly("1|" + value);
    }

    @Test
    void aManifestListWithoutTotalsMustEndWithAWholeBlock() throws Exception {
        createWithoutTheFirstRow();
        iceberg.editMetadata("\"total-", "\"other-");
        editList(_ -> {});
        assertThat(rows()).hasSize(2);
        cut(list(), 20);
        assertThat(refusal()).isEqualTo(TABLE_DAMAGED);
    }

    @Test
    void aSummaryMustCoverEveryFilesPartition() throws Exception {
        iceberg = new IcebergFolder(
                folder,
                2,
                SCHEMA,
                PartitionSpec.builderFor(SCHEMA).truncate("id", 10).build());
        iceberg.append(iceberg.write(ROWS, IDS, 3).withPartitionPath("id_trunc=0"));
        assertThat(rows()).isEqualTo(ALL);
        editList(manifests -> ((GenericRecord) ((List<?>) manifests.getFirst().get("partitions")).getFirst())
                .put("upper_bound", bound(-10)));
        assertThat(refusal()).isEqualTo(READ_BACK);
    }

    @ParameterizedTest
    @CsvSource({
        "3, 1, 3, 1, true",
        "3, 0, 9, 1, true",
        "3, 2, 3, 1, false",
        "3, 1, 2, 1, false",
        "3, 1, 3, 0, false",
        "3, 1, 3, 2, false",
        "3, 1, 3, 3, false",
        "2, 1, 3, 1, false",
        "4, 1, 3, 1, false"
    })
    void statisticsAreHeldToTheRows(long records, long least, long most, long nulls, boolean sound) throws Exception {
        Metrics metrics = new Metrics(
                records,
                null,
                Map.of(2, records),
                Map.of(2, nulls),
                null,
                Map.of(1, bound(least)),
                Map.of(1, bound(most)));
        iceberg(2).append(iceberg.write(ROWS, IDS, 3).withMetrics(metrics));
        for (Job each : List.of(job, Inputs.job(folder, "id int", "body bytes"))) {
            job = each;
            if (sound) {
                assertThat(rows()).hasSize(3);
            } else {
                assertThat(refusal()).isEqualTo(READ_BACK);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"10, 9, true", "9, 10, false"})
    void boundsFollowTheTablesTypeAndNotTheJobs(String least, String most, boolean sound) throws Exception {
        Map<Integer, ByteBuffer> lower = Map.of(2, Conversions.toByteBuffer(Types.StringType.get(), least));
        Map<Integer, ByteBuffer> upper = Map.of(2, Conversions.toByteBuffer(Types.StringType.get(), most));
        iceberg(2)
                .append(iceberg.write("SELECT i AS id, i::VARCHAR AS body FROM range(9, 11) t(i)", IDS, 2)
                        .withMetrics(new Metrics(2L, null, null, null, null, lower, upper)));
        job = Inputs.job(folder, "id int", "body int");
        if (sound) {
            assertThat(rows()).containsExactly("9|9", "10|10");
        } else {
            assertThat(refusal()).isEqualTo(READ_BACK);
        }
    }

    @ParameterizedTest
    @CsvSource({"b, true", "a, false"})
    void theBoundsOfAnUncomparedColumnAreHeldToItsRows(String most, boolean sound) throws Exception {
        Map<Integer, ByteBuffer> upper = Map.of(2, Conversions.toByteBuffer(Types.StringType.get(), most));
        iceberg(2)
                .append(iceberg.write("SELECT 1 AS id, 'b' AS body", IDS, 1)
                        .withMetrics(new Metrics(1L, null, null, null, null, null, upper)));
        job = Inputs.withArchive(
                Inputs.job(folder, "id int"), new SideSettings(null, Map.of(), List.of("body"), List.of()));
        if (sound) {
            assertThat(rows()).containsExactly("1");
        } else {
            assertThat(refusal()).isEqualTo(READ_BACK);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1, true", "0, 1, false", "2, 1, false", "1, 0, false"})
    void soAreTheNullsOfAVariantAndTheBoundsBesideIt(long nulls, long most, boolean sound) throws Exception {
        var body =
                Types.StructType.of(optional(3, "a", Types.LongType.get()), optional(4, "v", Types.VariantType.get()));
        var schema = new Schema(optional(1, "id", Types.LongType.get()), optional(2, "body", body));
        iceberg = new IcebergFolder(folder, 3, schema, PartitionSpec.unpartitioned());
        MessageType stored = MessageTypeParser.parseMessageType("""
                message m { optional int64 id = 1; optional group body = 2 { optional int64 a = 3;
                  optional group v (VARIANT(1)) = 4 { required binary metadata; required binary value; } } }""");
        List<Group> records =
                List.of(new SimpleGroup(stored).append("id", 1L), new SimpleGroup(stored).append("id", 2L));
        records.getFirst()
                .addGroup("body")
                .append("a", 1L)
                .addGroup("v")
                .append("metadata", "\1\0\0")
                .append("value", "\4");
        records.getLast().addGroup("body").append("a", 0L);
        byte[] bytes = LibraryWriter.write(stored, records, _ -> {});
        iceberg.append(DataFiles.builder(iceberg.table.spec())
                .withPath(Files.write(folder.resolve("part.parquet"), bytes).toString())
                .withFileSizeInBytes(bytes.length)
                .withMetrics(
                        new Metrics(2L, null, Map.of(4, 2L), Map.of(4, nulls), null, null, Map.of(3, bound(most)))));
        job = Inputs.withArchive(
                Inputs.job(folder, "id int"), new SideSettings(null, Map.of(), List.of("body"), List.of()));
        if (sound) {
            assertThat(rows()).containsExactly("1", "2");
        } else {
            assertThatThrownBy(this::rows).hasMessageContaining(most == 0 ? "bounds" : "NULL");
            assertThat(refusal()).isEqualTo(READ_BACK);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "int, int, 0, 10",
        "boolean, bool, false, true",
        "double, float, 0.0, 0.5",
        "'decimal(9,2)', decimal, 0.00, 0.01",
        "date, date, 1970-01-01, 1970-01-10",
        "string, string, '', 0"
    })
    void aZeroMayNotBeLeftToThePartition(String type, String jobType, String zero, String other) throws Exception {
        var schema = new Schema(
                optional(1, "id", Types.LongType.get()), optional(2, "body", Types.fromPrimitiveString(type)));
        iceberg = new IcebergFolder(
                folder,
                2,
                schema,
                PartitionSpec.builderFor(schema).identity("body").build());
        job = Inputs.job(folder, "id int", "body " + jobType);
        iceberg.append(iceberg.write("SELECT 1 AS id", "FIELD_IDS {id: 1}", 1).withPartitionPath("body=" + other));
        iceberg.append(iceberg.write("SELECT 2 AS id, '" + zero + "'::" + type + " AS body", IDS, 1)
                .withPartitionPath("body=" + zero));
        assertThat(rows()).hasSize(2);
        iceberg.append(iceberg.write("SELECT 3 AS id", "FIELD_IDS {id: 1}", 1).withPartitionPath("body=" + zero));
        assertMisleadsOnlyPyiceberg("zero, false or empty");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListOrMapOfStructsMayBeEmptyOrAbsentButNotNull(boolean map) throws Exception {
        var struct = Types.StructType.of(optional(5, "a", Types.LongType.get()));
        var body = map
                ? Types.MapType.ofOptional(3, 4, Types.LongType.get(), struct)
                : Types.ListType.ofOptional(3, struct);
        iceberg = new IcebergFolder(
                folder,
                2,
                new Schema(optional(1, "id", Types.LongType.get()), optional(2, "body", body)),
                PartitionSpec.unpartitioned());
        iceberg.table
                .updateProperties()
                .set(
                        TableProperties.DEFAULT_NAME_MAPPING,
                        NameMappingParser.toJson(MappingUtil.create(iceberg.table.schema())))
                .commit();
        job = Inputs.job(folder, "id int", map ? "body map<int, struct<a: int>>" : "body list<struct<a: int>>");
        String query = "FROM (VALUES (1, %s), (2, %%s)) t(id, body)"
                .formatted(map ? "MAP {1: {a: 1}, 2: NULL}" : "[{a: 1}, NULL]");
        iceberg.append(iceberg.write(query.formatted(map ? "MAP {}" : "[]"), "", 2));
        iceberg.append(iceberg.write("SELECT 3 AS id", "", 1));
        assertThat(rows()).hasSize(3);
        iceberg.append(iceberg.write(query.formatted("NULL"), "", 2));
        assertMisleadsOnlyPyiceberg("an empty one");
    }

    @ParameterizedTest
    @CsvSource({"day date, a default that is", "'nest struct<old: int, young: string>', its struct is NULL"})
    void someDefaultsMisleadFilters(String column, String cause) throws Exception {
        createWithNest("NULL");
        iceberg.table
                .updateSchema()
                .addColumn("day", Types.DateType.get(), Literal.of(5))
                .addColumn("nest", "young", Types.StringType.get(), null, Literal.of("y"))
                .commit();
        job = leavingOut(Inputs.job(folder, "id int", column), column.startsWith("day") ? "nest" : "day");
        assertMisleadsOnlyPyiceberg(cause);
    }

    @Test
    void soDoesThatOfAnUncomparedDate() throws Exception {
        create(3);
        job = leavingOut(job, "day", "count");
        List<StoredFile> before = identities();
        iceberg.table
                .updateSchema()
                .addColumn("count", Types.IntegerType.get(), Literal.of(5))
                .commit();
        assertThat(identities()).isEqualTo(before);
        iceberg.table
                .updateSchema()
                .addColumn("day", Types.DateType.get(), Literal.of(5))
                .commit();
        assertMisleadsOnlyPyiceberg("a default that is");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {old: 6} | true  | a default that is
            NULL     | false | its struct is NULL
            {old: 6} | false |
            """)
    void andThatOfAnUncomparedField(String second, boolean date, String cause) throws Exception {
        createWithNest(second);
        Type type = date ? Types.DateType.get() : Types.IntegerType.get();
        iceberg.table
                .updateSchema()
                .addColumn("nest", "young", type, null, Literal.of(5))
                .commit();
        for (Job each : List.of(
                leavingOut(Inputs.job(folder, "id int"), "nest"),
                leavingOut(Inputs.job(folder, "id int", "nest struct<old: int>"), "nest.young"))) {
            job = each;
            if (cause == null) {
                assertThat(rows()).hasSize(2);
            } else {
                assertMisleadsOnlyPyiceberg(cause);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStructThatTheFileLacksIsNullToo(boolean compared) throws Exception {
        createWithNest("{old: 6}");
        iceberg.table
                .updateSchema()
                .deleteColumn("nest")
                .addColumn("later", Types.StructType.of(optional(9, "old", Types.LongType.get())))
                .commit();
        Job without = leavingOut(Inputs.job(folder, "id int"), "later");
        job = without;
        assertThat(rows()).hasSize(2);
        iceberg.table
                .updateSchema()
                .addColumn("later", "young", Types.IntegerType.get(), null, Literal.of(5))
                .commit();
        job = compared ? Inputs.job(folder, "id int", "later struct<old: int, young: int>") : without;
        assertMisleadsOnlyPyiceberg("its struct is NULL");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id", "id_trunc", "id_bucket"})
    void aWidenedPartitionsNarrowSummaryGetsAWarning(String partition) throws Exception {
        var schema =
                new Schema(optional(1, "id", Types.IntegerType.get()), optional(2, "body", Types.StringType.get()));
        PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
        switch (partition) {
            case "id" -> spec.identity("id");
            case "id_trunc" -> spec.truncate("id", 2);
            default -> spec.bucket("id", 1);
        }
        iceberg = new IcebergFolder(folder, 2, schema, spec.build());
        iceberg.append(iceberg.write("SELECT 0 AS id, 'b' AS body", IDS, 1).withPartitionPath(partition + "=0"));
        job = Inputs.job(folder, "id int", "body string");
        assertThat(rows()).hasSize(1);
        iceberg.table.updateSchema().updateColumn("id", Types.LongType.get()).commit();
        if (partition.equals("id_bucket")) {
            assertThat(rows()).hasSize(1);
        } else {
            assertMisleadsOnlyPyicebergsFilters(Misreading.NARROW_SUMMARY);
        }
    }

    @Test
    void aPartitionThatADeletionWouldRoundIsRefused() throws Exception {
        var schema = new Schema(optional(1, "id", Types.LongType.get()), optional(2, "body", Types.DoubleType.get()));
        iceberg = new IcebergFolder(
                folder,
                2,
                schema,
                PartitionSpec.builderFor(schema).identity("body").build());
        job = Inputs.job(folder, "id int", "body float");
        iceberg.append(
                iceberg.write("SELECT 1 AS id, 0.1::DOUBLE AS body", IDS, 1).withPartitionPath("body=0.1"));
        assertMisleadsOnlyPyiceberg("no float equals");
    }

    @ParameterizedTest
    @CsvSource({"true, 7", "false, 7", "true, 8", "false, 8", "true, 1"})
    void uuidBoundsByWhichADeletionWouldDropTheFileAreRefused(boolean compared, int firstDigit) throws Exception {
        var schema = new Schema(optional(1, "id", Types.LongType.get()), optional(2, "body", Types.UUIDType.get()));
        iceberg = new IcebergFolder(folder, 2, schema, PartitionSpec.unpartitioned());
        job = compared
                ? Inputs.job(folder, "id int", "body uuid")
                : Inputs.withArchive(
                        Inputs.job(folder, "id int"), new SideSettings(null, Map.of(), List.of("body"), List.of()));
        iceberg.append(iceberg.write(twoUuids(firstDigit), IDS, 2).withMetrics(boundsOfTwoUuids(firstDigit)));

        assertThatThrownBy(this::rows).hasMessageContaining("as signed numbers");
        assertThat(refusal()).isEqualTo(READ_BACK);
        job = Inputs.inTable(job, TableSettings.Format.ICEBERG, List.of(QueryEngine.SPARK));
        assertThat(rows()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 8})
    void uuidsWhoseBoundsAreOnlyInTheFooterPassAndAtMostWarn(int firstDigit) throws Exception {
        var schema = new Schema(optional(1, "id", Types.LongType.get()), optional(2, "body", Types.UUIDType.get()));
        iceberg = new IcebergFolder(folder, 2, schema, PartitionSpec.unpartitioned());
        job = Inputs.job(folder, "id int", "body uuid");
        iceberg.append(iceberg.write(twoUuids(firstDigit), IDS, 2));

        assertThat(rows()).hasSize(2);
        assertThat(new Inputs(job, Inputs.LOCAL).warnings(IcebergFolder.input(job)))
                .isEqualTo(firstDigit == 7 ? Set.of(Misreading.SIGNED_UUID) : Set.of());
    }

    @Test
    void aPartitionOfOneUuidIsRefused() throws Exception {
        var schema = new Schema(optional(1, "id", Types.LongType.get()), optional(2, "body", Types.UUIDType.get()));
        iceberg = new IcebergFolder(
                folder,
                2,
                schema,
                PartitionSpec.builderFor(schema).identity("body").build());
        job = Inputs.job(folder, "id int", "body uuid");
        iceberg.append(iceberg.write(twoUuids(9) + " LIMIT 1", IDS, 1).withPartitionPath("body=9" + UUID_TAIL));

        assertThatThrownBy(this::rows).hasMessageContaining("as signed numbers");
    }

    private static String twoUuids(int firstDigit) {
        return "SELECT n AS id, (printf('%%x', n) || '%s')::UUID AS body FROM range(%d, %d) t(n)"
                .formatted(UUID_TAIL, firstDigit, firstDigit + 2);
    }

    private static Metrics boundsOfTwoUuids(int firstDigit) {
        IntFunction<Map<Integer, ByteBuffer>> bound =
                digit -> Map.of(2, Conversions.toByteBuffer(Types.UUIDType.get(), UUID.fromString(digit + UUID_TAIL)));
        return new Metrics(2L, null, null, null, null, bound.apply(firstDigit), bound.apply(firstDigit + 1));
    }

    @Test
    void aWidenedColumnsNarrowBoundsGetAWarning() throws Exception {
        Map<Integer, ByteBuffer> narrow = Map.of(1, Conversions.toByteBuffer(Types.IntegerType.get(), 1));
        iceberg(2)
                .append(iceberg.write("SELECT 1 AS id, 'b' AS body", IDS, 1)
                        .withMetrics(new Metrics(1L, null, null, null, null, narrow, narrow)));
        assertMisleadsOnlyPyicebergsFilters(Misreading.NARROW_BOUNDS);
    }

    @ParameterizedTest
    @CsvSource({"5000, 2499", "4999, 2500"})
    void countsAreHeldToAFileThatThreadsShare(long records, long nulls) throws Exception {
        String query = "SELECT i AS id, CASE WHEN i % 2 = 0 THEN 'b' END AS body FROM range(5000) t(i)";
        iceberg(2)
                .append(iceberg.write(query, IDS, 0)
                        .withMetrics(new Metrics(records, null, null, Map.of(2, nulls), null)));
        IcebergInput input = IcebergFolder.input(job);
        Split split = Inputs.splits(input).getFirst();
        assertThatThrownBy(() -> new Inputs(job, Inputs.LOCAL).rows(input, split, 3))
                .isInstanceOfSatisfying(
                        FileFault.class, fault -> assertThat(fault.code()).isEqualTo(READ_BACK));
    }

    @ParameterizedTest
    @CsvSource({"identity, body=b1", "bucket, id_bucket=0", "truncate, id_trunc=2"})
    void everyRowMustLieInItsFilesPartition(String transform, String partition) throws Exception {
        PartitionSpec.Builder spec = PartitionSpec.builderFor(SCHEMA);
        switch (transform) {
            case "identity" -> spec.identity("body");
            case "bucket" -> spec.bucket("id", 1000);
            default -> spec.truncate("id", 2);
        }
        iceberg = new IcebergFolder(folder, 2, SCHEMA, spec.build());
        iceberg.append(iceberg.write(ROWS, IDS, 3).withPartitionPath(partition));
        assertThat(refusal()).isEqualTo(READ_BACK);
    }

    @Test
    void anAbsentColumnTakesItsPartitionThenItsDefaultThenNull() throws Exception {
        Schema schema = new Schema(
                optional(1, "id", Types.LongType.get()),
                optional(2, "part", Types.StringType.get()),
                optional(3, "nest", Types.StructType.of(optional(4, "old", Types.LongType.get()))));
        iceberg = new IcebergFolder(
                folder,
                3,
                schema,
                PartitionSpec.builderFor(schema).identity("part").build());
        String ids = "FIELD_IDS {id: 1, nest: {__duckdb_field_id: 3, old: 4}}";
        iceberg.append(iceberg.write("SELECT 1::BIGINT AS id, {old: 5::BIGINT} AS nest", ids, 1)
                .withPartitionPath("part=7"));
        iceberg.table
                .updateSchema()
                .addColumn("given", Types.IntegerType.get(), Literal.of(4))
                .addColumn("bare", Types.IntegerType.get())
                .addColumn("nest", "young", Types.StringType.get(), null, Literal.of("y"))
                .commit();
        job = Inputs.job(
                folder, "id int", "part int", "nest struct<old: int, young: string>", "given decimal", "bare int");
        job = job.withColumns(
                job.columns().stream()
                        .map(column -> column.name().equals("bare") ? column.withDefault("9") : column)
                        .toList(),
                List.of());
        assertThat(rows())
                .as("the job's default is not the table's")
                .containsExactly("1|7|{old: 5, young: \"y\"}|4|NULL");
    }

    @Test
    void aFileWithoutIdsNeedsANameMapping() throws Exception {
        iceberg(2).append(iceberg.write(ROWS, "", 3));
        assertThat(refusal()).isEqualTo(TABLE_UNSUPPORTED);
        String mapping = "[{\"field-id\": 1, \"names\": [\"id\"]}, {\"field-id\": 2, \"names\": [\"%s\"]}]";
        iceberg.table
                .updateProperties()
                .set("schema.name-mapping.default", mapping.formatted("body"))
                .commit();
        List<StoredFile> before = identities();
        assertThat(rows()).isEqualTo(ALL);
        iceberg.table
                .updateProperties()
                .set("schema.name-mapping.default", mapping.formatted("other"))
                .commit();
        assertThat(identities()).doesNotContainAnyElementsOf(before);
        assertMisleadsOnlyPyiceberg("lacks 'body'");
        assertThat(rows()).containsExactly("1|NULL", "2|NULL", "3|NULL");
    }

    @Test
    void splitOffsetsMustStartWithTheFile() throws Exception {
        iceberg(2).append(iceberg.write(ROWS, IDS, 3).withSplitOffsets(List.of(4L)));
        assertThat(rows()).isEqualTo(ALL);
        iceberg.append(iceberg.write(ROWS, IDS, 3).withSplitOffsets(List.of(200L)));
        assertThat(refusal()).isEqualTo(READ_BACK);
    }

    @Test
    void aStructThatKeepsNoneOfItsFieldsIsRefused() throws Exception {
        Schema schema = new Schema(
                optional(1, "id", Types.LongType.get()),
                optional(2, "nest", Types.StructType.of(optional(3, "old", Types.LongType.get()))));
        iceberg = new IcebergFolder(folder, 2, schema, PartitionSpec.unpartitioned());
        String ids = "FIELD_IDS {id: 1, nest: {__duckdb_field_id: 2, old: 3}}";
        iceberg.append(iceberg.write("SELECT 1::BIGINT AS id, {old: 5::BIGINT} AS nest", ids, 1));
        iceberg.table
                .updateSchema()
                .addColumn("nest", "young", Types.LongType.get())
                .deleteColumn("nest.old")
                .commit();
        job = Inputs.job(folder, "id int", "nest struct<young: int>");
        assertThat(refusal()).isEqualTo(TABLE_UNSUPPORTED);
    }

    @Test
    void aLaterColumnStopsNoJobWithARange() throws Exception {
        create(2);
        job = job.withRange(new Job.Range("id", "0", "9"));
        List<StoredFile> before = identities();
        iceberg.table.updateSchema().addColumn("later", Types.LongType.get()).commit();
        assertThat(identities()).isEqualTo(before);
    }

    /** Spark has no uuid and no time, so its tables do not show these. */
    @Test
    void partitionsOfTypesThatSparkLacksAreChecked() throws Exception {
        Schema schema = new Schema(
                optional(1, "id", Types.UUIDType.get()),
                optional(2, "clock", Types.TimeType.get()),
                optional(3, "moment", Types.TimestampNanoType.withoutZone()));
        PartitionSpec spec = PartitionSpec.builderFor(schema)
                .identity("id")
                .bucket("id", 1000)
                .bucket("clock", 1000)
                .hour("moment")
                .build();
        iceberg = new IcebergFolder(folder, 3, schema, spec);
        job = Inputs.inTable(
                Inputs.job(folder, "id uuid", "clock time", "moment timestamp"),
                TableSettings.Format.ICEBERG,
                List.of(QueryEngine.SPARK));
        // The specification gives the hashes of these two values: 1488055340 and -662762989.
        String id = "f79c3e09-677c-4bbd-a479-3f349cb785e7";
        String query =
                "SELECT '%s'::UUID AS id, TIME '22:31:08' AS clock, '1969-12-31 23:59:59.999999999'::TIMESTAMP_NS AS moment"
                        .formatted(id);
        String ids = "FIELD_IDS {id: 1, clock: 2, moment: 3}";
        PartitionData partition = new PartitionData(spec.partitionType());
        List<Object> values = List.of(UUID.fromString(id), 340, 659, -1);
        IntStream.range(0, values.size()).forEach(index -> partition.set(index, values.get(index)));
        iceberg.append(iceberg.write(query, ids, 1).withPartition(partition));
        assertThat(rows()).containsExactly(id + "|22:31:08|1969-12-31T23:59:59.999999999Z");
        partition.set(3, 0);
        iceberg.append(iceberg.write(query, ids, 1).withPartition(partition));
        assertThat(refusal()).isEqualTo(READ_BACK);
    }

    @Test
    void aFileMustStoreTheTablesTypes() throws Exception {
        iceberg(2).append(iceberg.write("SELECT '1' AS id, 'b' AS body", IDS, 1));
        assertThat(refusal()).isEqualTo(READ_BACK);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        DECIMAL(9,2)  | decimal(12,2) | decimal | true
        DECIMAL(9,2)  | decimal(12,4) | decimal | false
        DECIMAL(20,2) | decimal(5,2)  | decimal | false
        BIGINT        | decimal(30,2) | decimal | false
        INTEGER       | double        | float   | false
        SMALLINT      | int           | int     | true
        USMALLINT     | int           | int     | false
        UINTEGER      | long          | int     | false
        """)
    void onlyIcebergsOwnPromotionsAreRead(String stored, String inTable, String inJob, boolean sound) throws Exception {
        Schema schema = new Schema(
                optional(1, "id", Types.LongType.get()), optional(2, "body", Types.fromPrimitiveString(inTable)));
        iceberg = new IcebergFolder(folder, 2, schema, PartitionSpec.unpartitioned());
        iceberg.append(iceberg.write("SELECT 1::BIGINT AS id, 125::" + stored + " AS body", IDS, 1));
        job = Inputs.job(folder, "id int", "body " + inJob);
        if (sound) {
            assertThat(rows()).containsExactly("1|125");
        } else {
            assertThat(refusal()).isEqualTo(READ_BACK);
        }
    }

    @Test
    void anImportedFilesLegacyCalendarIsIgnoredAsEnginesIgnoreIt() throws Exception {
        Schema schema = new Schema(optional(1, "id", Types.LongType.get()), optional(2, "body", Types.DateType.get()));
        iceberg = new IcebergFolder(folder, 2, schema, PartitionSpec.unpartitioned());
        String options = IDS + ", KV_METADATA {'org.apache.spark.version': '2.4.8'}";
        iceberg.append(iceberg.write("SELECT 1::BIGINT AS id, DATE '1000-01-06' AS body", options, 1));
        job = Inputs.job(folder, "id int", "body date");
        assertThat(rows()).containsExactly("1|1000-01-06");
    }

    /** The partition is day 1 of the epoch. The bounds alone settle it only if both lie in it. */
    @ParameterizedTest
    @CsvSource({"1, 1, true", "1, 2, true", "2, 1, false", "2, 2, false"})
    void trueOrFalseBoundsHideNoRowOutsideItsPartition(int lastDay, int claimedDay, boolean sound) throws Exception {
        Schema schema = new Schema(optional(1, "id", Types.LongType.get()), optional(2, "body", Types.DateType.get()));
        PartitionSpec spec = PartitionSpec.builderFor(schema).day("body").build();
        iceberg = new IcebergFolder(folder, 2, schema, spec);
        PartitionData partition = new PartitionData(spec.partitionType());
        partition.set(0, 1);
        Map<Integer, ByteBuffer> lower = Map.of(2, Conversions.toByteBuffer(Types.DateType.get(), 1));
        Map<Integer, ByteBuffer> upper = Map.of(2, Conversions.toByteBuffer(Types.DateType.get(), claimedDay));
        String query = "SELECT i AS id, DATE '1970-01-01' + if(i = 4500, %d, 1) AS body FROM range(5000) t(i)"
                .formatted(lastDay);
        iceberg.append(iceberg.write(query, IDS, 5000)
                .withPartition(partition)
                .withMetrics(new Metrics(5000L, null, null, null, null, lower, upper)));
        job = Inputs.job(folder, "id int", "body date");
        if (sound) {
            assertThat(rows()).hasSize(5000);
        } else {
            assertThat(refusal()).isEqualTo(READ_BACK);
        }
    }

    @Test
    void aColumnThatIsAddedAgainChangesEveryIdentity() throws Exception {
        create(2);
        List<StoredFile> before = identities();
        iceberg.table.updateSchema().deleteColumn("body").commit();
        assertThat(refusal()).isEqualTo(COLUMNS_DIFFER);
        iceberg.table.updateSchema().addColumn("body", Types.StringType.get()).commit();
        assertThat(rows()).containsExactly("1|NULL", "2|NULL", "3|NULL");
        assertThat(identities()).doesNotContainAnyElementsOf(before);
    }

    @Test
    void anotherTableInTheSamePlaceHasOtherIdentities() throws Exception {
        create(2);
        List<StoredFile> before = identities();
        iceberg.editMetadata(iceberg.current().uuid(), "00000000-0000-0000-0000-000000000001");
        assertThat(identities()).hasSize(1).doesNotContainAnyElementsOf(before);
    }

    @Test
    void upkeepChangesNoIdentity() throws Exception {
        DataFile data = create(2);
        iceberg.append(iceberg.write(ROWS, IDS, 3));
        DeleteFile first = iceberg.delete(iceberg.positions(data, List.of(0L)));
        DeleteFile second = iceberg.delete(iceberg.positions(data, List.of(1L)));
        List<StoredFile> before = identities();

        iceberg.table.rewriteManifests().clusterBy(_ -> "all").commit();
        iceberg.table.updateProperties().set("format-version", "3").commit();
        iceberg.table
                .newRewrite()
                .deleteFile(first)
                .deleteFile(second)
                .addFile(iceberg.vector(data, List.of(0L, 1L)).build())
                .commit();
        iceberg.table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        iceberg.table
                .newAppend()
                .appendFile(iceberg.write(ROWS, IDS, 3).build())
                .toBranch("other")
                .commit();
        iceberg.table.updateSchema().addColumn("later", Types.VariantType.get()).commit();
        assertThat(refusal()).isEqualTo(COLUMNS_DIFFER);
        job = job.withArchive(
                job.archivePath(), false, null, new SideSettings(null, Map.of(), List.of("later"), List.of()));
        Files.deleteIfExists(Path.of(first.location()));
        Files.deleteIfExists(Path.of(second.location()));
        assertThat(identities()).isEqualTo(before);
    }

    @Test
    void aSnapshotNamesEveryFileOnWhichItsRowsDepend() throws Exception {
        DeleteFile deletes = createWithoutTheFirstRow();
        IcebergInput input = IcebergFolder.input(job);
        var snapshot = input.snapshot();
        Set<StoredFile> read = input.supportingFiles(snapshot);
        List<String> expected =
                new ArrayList<>(List.of(iceberg.metadataFile().toString(), list().toString(), deletes.location()));
        iceberg.table.currentSnapshot().allManifests(iceberg.io()).forEach(manifest -> expected.add(manifest.path()));
        assertThat(read).extracting(StoredFile::path).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void equalityDeletesAreRefusedOnlyWhereTheyApply() throws Exception {
        DataFile data = create(2);
        iceberg.delete(FileMetadata.deleteFileBuilder(iceberg.table.spec())
                .ofEqualityDeletes(1)
                .withPath(folder + "/data/values.parquet")
                .withFileSizeInBytes(100)
                .withRecordCount(1));
        assertThat(refusal()).isEqualTo(TABLE_UNSUPPORTED);
        iceberg.table
                .newOverwrite()
                .deleteFile(data)
                .addFile(iceberg.write(ROWS, IDS, 3).build())
                .commit();
        assertThat(rows()).isEqualTo(ALL);
    }

    @Test
    void positionsDeleteNothingFromALaterFileOfTheSameName() throws Exception {
        DataFiles.Builder data = iceberg(2).write(ROWS, IDS, 3);
        iceberg.delete(iceberg.positions(data.build(), List.of(0L)));
        iceberg.append(data);
        assertMisleadsOnlyPyiceberg("from before it was added");
        assertThat(rows()).isEqualTo(ALL);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"missing", "longer", "twice", "flipped vector", "miscounted vector", "miscounted positions"})
    void damageIsRefused(String damage) throws Exception {
        DataFile data = create(damage.endsWith("vector") ? 3 : 2);
        switch (damage) {
            case "missing" -> Files.delete(Path.of(data.location()));
            case "longer" -> Inputs.writeParquet(Path.of(data.location()), ROWS + " UNION ALL " + ROWS, IDS);
            case "twice" -> iceberg.table.newFastAppend().appendFile(data).commit();
            case "flipped vector" -> {
                DeleteFile entry = iceberg.delete(iceberg.vector(data, List.of(0L)));
                Path vector = Path.of(entry.location());
                byte[] bytes = Files.readAllBytes(vector);
                bytes[Math.toIntExact(entry.contentOffset() + entry.contentSizeInBytes() - 6)] ^= 1;
                Files.write(vector, bytes);
            }
            case "miscounted vector" ->
                iceberg.delete(iceberg.vector(data, List.of(0L)).withRecordCount(2));
            default -> iceberg.delete(iceberg.positions(data, List.of(0L)).withRecordCount(2));
        }
        assertThat(refusal()).isEqualTo(TABLE_DAMAGED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"version 4", "ORC", "outside", "dots", "encrypted", "transform", "variant", "promoted date"})
    void whatIsNotReadIsRefused(String feature, @TempDir Path elsewhere) throws Exception {
        iceberg = new IcebergFolder(
                folder,
                3,
                SCHEMA,
                PartitionSpec.builderFor(SCHEMA).alwaysNull("id").build());
        DataFiles.Builder data = iceberg.write(ROWS, IDS, 3);
        Path file = Path.of(data.build().location());
        switch (feature) {
            case "ORC" -> data.withFormat(FileFormat.ORC);
            case "outside" ->
                data.withPath(Files.copy(file, elsewhere.resolve("a.parquet")).toString());
            case "dots" -> data.withPath(folder + "/data/../data/" + file.getFileName());
            case "encrypted" -> data.withEncryptionKeyMetadata(ByteBuffer.allocate(4));
            case "promoted date" -> data = iceberg.write("SELECT 1::BIGINT AS id, DATE '2020-01-01' AS body", IDS, 1);
            default -> {}
        }
        iceberg.append(data);
        switch (feature) {
            case "version 4" -> iceberg.editMetadata("\"format-version\" *: *3", "\"format-version\":4");
            case "transform" -> iceberg.editMetadata("\"void\"", "\"zorder\"");
            case "variant" -> iceberg.editMetadata("\"string\"", "\"variant\"");
            case "promoted date" -> iceberg.editMetadata("\"string\"", "\"timestamp\"");
            default -> {}
        }
        assertThat(refusal()).isEqualTo(TABLE_UNSUPPORTED);
    }

    @Test
    void aHintThatLagsHidesNoCommit() throws Exception {
        createWithoutTheFirstRow();
        Files.writeString(folder.resolve("metadata/version-hint.text"), "1\r\n");
        assertThat(rows()).hasSize(2);
        Files.writeString(folder.resolve("metadata/version-hint.text"), "9");
        assertThat(refusal()).isEqualTo(TABLE_DAMAGED);
    }

    @Test
    void aCatalogsMetadataIsNeverChosenByName() throws Exception {
        create(2);
        Files.copy(iceberg.metadataFile(), folder.resolve("metadata/00002-a1.metadata.json"));
        assertThat(refusal()).as("beside a hint").isEqualTo(TABLE_UNSUPPORTED);
        Files.delete(folder.resolve("metadata/version-hint.text"));
        assertThat(refusal()).as("alone").isEqualTo(TABLE_UNSUPPORTED);
    }

    private IcebergFolder iceberg(int version) {
        iceberg = new IcebergFolder(folder, version);
        return iceberg;
    }

    private DataFile create(int version) throws IOException {
        return iceberg(version).append(iceberg.write(ROWS, IDS, 3));
    }

    private DeleteFile createWithoutTheFirstRow() throws IOException {
        DataFile data = create(2);
        return iceberg.delete(iceberg.positions(data, List.of(0L)));
    }

    /** Two rows, of which the second has this struct. */
    private void createWithNest(String second) throws IOException {
        var nest = Types.StructType.of(optional(3, "old", Types.LongType.get()));
        iceberg = new IcebergFolder(
                folder,
                3,
                new Schema(optional(1, "id", Types.LongType.get()), optional(2, "nest", nest)),
                PartitionSpec.unpartitioned());
        iceberg.append(iceberg.write(
                "FROM (VALUES (1, {old: 5}), (2, " + second + ")) t(id, nest)",
                "FIELD_IDS {id: 1, nest: {__duckdb_field_id: 2, old: 3}}",
                2));
    }

    private static Job leavingOut(Job job, String... columns) {
        return Inputs.withArchive(job, new SideSettings(null, Map.of(), List.of(columns), List.of()));
    }

    /** Flips a bit in the first or last occurrence of some text. */
    @ParameterizedTest
    @CsvSource({"PFA1, true", "PFA1, false", ".parquet, false", "deletion-vector, false", "offset, false"})
    void aPuffinFileMustBeReadableByItsFooter(String text, boolean first) throws Exception {
        DataFile data = create(3);
        Path puffin = Path.of(iceberg.delete(iceberg.vector(data, List.of(0L))).location());
        assertThat(rows()).containsExactly("2|b2", "3|NULL");
        byte[] bytes = Files.readAllBytes(puffin);
        String content = new String(bytes, StandardCharsets.ISO_8859_1);
        bytes[(first ? content.indexOf(text) : content.lastIndexOf(text)) + 1] ^= 1;
        Files.write(puffin, bytes);

        assertMisleadsOnlyPyiceberg("Puffin");
    }

    @ParameterizedTest
    @CsvSource({"_deleted, true", "_pos, true", "Body, true", "_removed, false"})
    void sparkCannotScanATableWithSomeNames(String name, boolean refused) throws Exception {
        job = Inputs.job(folder, "id int", "body string", name + " string");
        create(2);
        iceberg.table.updateSchema().addColumn("later", Types.StringType.get()).commit();
        iceberg.editMetadata("\"later\"", '"' + name + '"');
        if (refused) {
            assertThat(refusal()).isEqualTo(READ_BACK);
            job = Inputs.inTable(job, TableSettings.Format.ICEBERG, List.of(QueryEngine.SPARK));
        }
        assertThat(rows()).hasSize(3);
    }

    @Test
    void aColumnThatJoinsTheNameMappingChangesNoImportedFile() throws Exception {
        assertANewColumnChangesNoFile("counts");
    }

    @Test
    @KnownBug("a new column without statistics voids a table that has a name mapping")
    void norDoesOneWithoutStatistics() throws Exception {
        assertANewColumnChangesNoFile("none");
    }

    @Test
    void aDroppedColumnWithoutStatisticsIsStillMapped() throws Exception {
        importWithMapping(Map.of(1, 9L));
        job = Inputs.job(folder, "id int");

        iceberg.table.updateSchema().deleteColumn("body").commit();

        assertThat(rows()).containsExactly("1", "2", "3");
    }

    private void assertANewColumnChangesNoFile(String metrics) throws Exception {
        job = Inputs.withArchive(job, new SideSettings(null, Map.of(), List.of("later"), List.of()));
        importWithMapping(Map.of(1, 9L, 2, 9L));
        iceberg.table
                .updateProperties()
                .set(TableProperties.DEFAULT_WRITE_METRICS_MODE, metrics)
                .commit();
        List<StoredFile> before = identities();

        iceberg.table.updateSchema().addColumn("later", Types.LongType.get()).commit();

        assertThat(identities()).isEqualTo(before);
        assertThat(rows()).isEqualTo(ALL);
    }

    private void importWithMapping(Map<Integer, Long> columnSizes) throws IOException {
        iceberg = new IcebergFolder(folder, 2);
        iceberg.table
                .updateProperties()
                .set(
                        TableProperties.DEFAULT_NAME_MAPPING,
                        NameMappingParser.toJson(MappingUtil.create(IcebergFolder.SCHEMA)))
                .commit();
        iceberg.append(iceberg.write(ROWS, "", 3).withMetrics(new Metrics(3L, columnSizes, null, null, null)));
    }

    private void assertMisleadsOnlyPyicebergsFilters(Misreading warning) throws Exception {
        assertThat(rows()).hasSize(1);
        assertThat(new Inputs(job, Inputs.LOCAL).warnings(IcebergFolder.input(job)))
                .containsExactly(warning);
        job = Inputs.inTable(job, TableSettings.Format.ICEBERG, List.of(QueryEngine.PYICEBERG));
        assertThat(new Inputs(job, Inputs.LOCAL).warnings(IcebergFolder.input(job)))
                .isEmpty();
    }

    private void assertMisleadsOnlyPyiceberg(String cause) throws Exception {
        assertThatThrownBy(this::rows).hasMessageContaining(cause);
        assertThat(refusal()).isEqualTo(READ_BACK);
        job = Inputs.inTable(job, TableSettings.Format.ICEBERG, List.of(QueryEngine.PYICEBERG));
        assertThat(rows()).isNotEmpty();
    }

    private List<String> rows() throws Exception {
        return new Inputs(job, Inputs.LOCAL).rows(IcebergFolder.input(job));
    }

    private Code refusal() {
        return new Inputs(job, Inputs.LOCAL).refusal(IcebergFolder.input(job));
    }

    private List<StoredFile> identities() throws IOException {
        return Inputs.splits(IcebergFolder.input(job)).stream()
                .map(Split::identity)
                .toList();
    }

    private Path list() {
        return Path.of(iceberg.table.currentSnapshot().manifestListLocation());
    }

    /** Writes the manifest list anew, with a block for each manifest. */
    private void editList(Consumer<List<GenericRecord>> edit) throws IOException {
        List<GenericRecord> manifests = new ArrayList<>();
        try (var reader = new DataFileReader<GenericRecord>(list().toFile(), new GenericDatumReader<>());
                var writer = new DataFileWriter<GenericRecord>(new GenericDatumWriter<>())) {
            reader.forEach(manifests::add);
            edit.accept(manifests);
            writer.create(reader.getSchema(), list().toFile());
            for (GenericRecord manifest : manifests) {
                writer.append(manifest);
                writer.sync();
            }
        }
    }

    private static long cut(Path file, int bytes) throws IOException {
        byte[] whole = Files.readAllBytes(file);
        return Files.size(Files.write(file, Arrays.copyOf(whole, whole.length - bytes)));
    }

    private static ByteBuffer bound(long value) {
        return Conversions.toByteBuffer(Types.LongType.get(), value);
    }
}
