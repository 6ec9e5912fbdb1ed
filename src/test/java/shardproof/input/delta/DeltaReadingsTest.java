package shardproof.input.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.input.delta.DeltaFolder.COLUMNS;
import static shardproof.input.delta.DeltaFolder.json;
import static shardproof.input.delta.DeltaFolder.metadata;
import static shardproof.input.delta.DeltaFolder.protocol;
import static shardproof.input.delta.DeltaFolder.remove;
import static shardproof.input.delta.DeltaFolder.with;
import static shardproof.input.delta.DeltaFolder.withStatistics;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.cli.Result;
import shardproof.common.Code;
import shardproof.common.KnownBug;
import shardproof.format.Misreading;
import shardproof.input.Inputs;
import shardproof.job.Job;
import shardproof.job.QueryEngine;
import shardproof.job.SideSettings;
import shardproof.job.TableSettings;
import shardproof.store.StoredFile;
import tools.jackson.databind.node.ObjectNode;

/** Logs that Spark and delta-rs read in different ways, or that declare more of the rows than their types. */
class DeltaReadingsTest {
    private DeltaFolder delta;
    private Job job;

    @BeforeEach
    void create(@TempDir Path folder) {
        delta = new DeltaFolder(folder);
        job = Inputs.job(folder, "id int", "body string");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'ab' AS body          | 'nullable': false                                         |
            NULL::VARCHAR AS body | 'nullable': false                                         | NOT NULL
            'ab' AS other         | 'nullable': false                                         | NOT NULL
            'éé' AS body          | 'metadata': {'__CHAR_VARCHAR_TYPE_STRING': 'char(2)'}     |
            'é' AS body           | 'metadata': {'__CHAR_VARCHAR_TYPE_STRING': 'char(2)'}     | padded
            'a' AS body           | 'metadata': {'__CHAR_VARCHAR_TYPE_STRING': 'varchar(2)'}  |
            'a' AS body           | 'metadata': {'EXISTS_DEFAULT': '5'}                       |
            'a' AS other          | 'metadata': {'EXISTS_DEFAULT': '5'}                       | EXISTS_DEFAULT
            'a' AS other          | 'metadata': {'CURRENT_DEFAULT': '5', 'comment': 'a note'} |
            'a' AS body           | 'metadata': {'__COLLATIONS': {}}                          | __COLLATIONS
            'a' AS Body           | 'metadata': {}                                            | delta-rs
            """)
    void aFieldsDeclarationIsHeldToItsRows(String column, String declaration, String fault) throws Exception {
        commit("'string', " + declaration, delta.write("SELECT 1 AS id, " + column));
        assertReadsBack(fault);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            NULL::STRUCT(b VARCHAR, a VARCHAR)[] |
            [{b: 'x', a: 'xy'}]                  |
            [{b: 'xy', a: 'x'}]                  | padded
            [{b: 'x', a: 'xy'}, NULL]            | 'element' NOT NULL
            [{b: NULL::VARCHAR, a: 'xy'}]        | 'b' NOT NULL
            """)
    void soIsOneAtAnyDepth(String value, String fault) throws Exception {
        job = Inputs.job(delta.folder, "id int", "body list<struct<a: string, b: string>>");
        commit("""
                {'type': 'array', 'containsNull': false, 'elementType': {'type': 'struct', 'fields': [
                  {'name': 'b', 'type': 'string', 'nullable': false}, {'name': 'a', 'type': 'string'}]}},
                'metadata': {'__CHAR_VARCHAR_TYPE_STRING': 'array<struct<b:string,a:char(2)>>'}""", delta.write("SELECT 1 AS id, " + value + " AS body"));
        assertReadsBack(fault);
    }

    @ParameterizedTest
    @CsvSource({"NULL, 1,,", "1, 0,, BOUND_IS_NO_NUMBER", "1, 1, only NULLs,"})
    void aFloatsBoundMayBeNullOnlyWhereItHasNoValue(String value, int nulls, String fault, Misreading warning)
            throws Exception {
        job = Inputs.job(delta.folder, "id int", "body float");
        String statistics = "{'numRecords': 1, 'maxValues': {'body': null}, 'nullCount': {'body': " + nulls + "}}";
        commit("'double'", withStatistics(delta.write("SELECT 1 AS id, " + value + "::DOUBLE AS body"), statistics));
        if (fault == null) {
            assertWarns(warning);
        } else {
            assertReadsBack(fault);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "date, minValues, 0001-01-01,",
        "date, minValues, 0000-12-31, outside the years",
        "date, minValues, -0001-12-31, outside the years",
        "date, maxValues, 9999-12-31,",
        "date, maxValues, +10000-01-01, outside the years",
        "timestamp, minValues, 0000-12-31T16:00:00.000-08:00,",
        "timestamp, minValues, 1880-01-01T00:00:00.000+09:18:59, standard time",
        "timestamp, maxValues, 9999-12-31T23:59:59.999-08:00,",
        "timestamp, maxValues, +10000-01-01T00:00:00.000Z, outside the years"
    })
    void aBoundMustHaveAYearThatDeltaRsParses(String type, String side, String bound, String fault) throws Exception {
        job = Inputs.job(delta.folder, "id int", "body " + type);
        ObjectNode add = delta.write("SELECT 1 AS id, '2024-01-01'::" + type.replace("stamp", "stamptz") + " AS body");
        commit("'" + type + "'", withStatistics(add, "{'" + side + "': {'id': 1, 'body': '" + bound + "'}}"));
        assertReadsBack(fault);
        job = Inputs.inTable(job, TableSettings.Format.DELTA, List.of(QueryEngine.DELTA_RS));
        assertReadsBack(null);
    }

    @ParameterizedTest
    @CsvSource({"float,", "double, bounds"})
    void aWidenedFloatsBoundIsReadAsADouble(String type, String fault) throws Exception {
        job = Inputs.job(delta.folder, "id int", "body float");
        commit(
                "'" + type + "'",
                withStatistics(delta.write("SELECT 1 AS id, 0.1::FLOAT AS body"), "{'maxValues': {'body': 0.1}}"));
        assertReadsBack(fault);
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {"null,", "'', empty"})
    void anEmptyPartitionValueIsNotNullToSpark(String value, String fault) throws Exception {
        commitPartition("'string'", "'body': " + value);
        assertReadsBack(fault);
    }

    @ParameterizedTest
    @CsvSource({"%20, ' ', none", "%20, ' ', after", "^, file:, none", "^, file:, before", "^, file:, after"})
    void aRemovalSpellsItsPathAsTheAdditionDoes(String pattern, String replacement, String checkpoint)
            throws Exception {
        ObjectNode relative = delta.write("SELECT 1 AS id");
        String path = delta.folder + "/" + relative.at("/add/path").asString();
        ObjectNode add = with(relative, "'path': '" + path + "'");
        ObjectNode removal = remove(with(add, "'path': '" + path.replaceFirst(pattern, replacement) + "'"));
        commit("'string'", add);
        if (checkpoint.equals("before")) {
            delta.checkpoint(".checkpoint.parquet", List.of(protocol(), metadata(COLUMNS, "", ""), add));
        }
        Path last = delta.commit(removal);
        if (checkpoint.equals("after")) {
            delta.checkpoint(".checkpoint.parquet", List.of(protocol(), metadata(COLUMNS, "", ""), add, removal));
        }
        assertThat(refusal()).isEqualTo(Code.TABLE_DAMAGED);

        DeltaFolder.writeLines(last, List.of(remove(add)));
        Files.deleteIfExists(delta.inLog(".checkpoint.parquet"));
        assertThat(rows()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriterFeatureThatMayKeepCommitsElsewhereIsRefused(boolean checkpointed) throws Exception {
        String needing = "{'protocol': {'minReaderVersion': 1, 'writerFeatures': ['%s']}}";
        delta.commit(json(needing.formatted("rowTracking")), metadata(COLUMNS, "", ""));
        assertThat(rows()).isEmpty();
        ObjectNode coordinated = json(needing.formatted("coordinatedCommits-preview"));
        delta.commit(coordinated);
        if (checkpointed) {
            delta.checkpoint(".checkpoint.parquet", List.of(coordinated, metadata(COLUMNS, "", "")));
        }
        assertThat(refusal()).isEqualTo(Code.TABLE_UNSUPPORTED);
    }

    @Test
    void aStructsNewFieldCanBeLeftUncompared() throws Exception {
        job = Inputs.job(delta.folder, "id int", "body struct<a: int>");
        commit(
                "{'type': 'struct', 'fields': [{'name': 'a', 'type': 'long'}, {'name': 'b', 'type': 'long'}]}",
                delta.write("SELECT 1 AS id, {a: 2} AS body"));
        assertThatThrownBy(this::rows).hasMessageContaining("'body.b'");
        job = Inputs.withArchive(job, leavingOut("body.b"));
        assertThat(rows()).hasSize(1);
    }

    @Test
    void aNewColumnMayTakeARenamedOnesNameUnlessDeltaRsConfusesThem() throws Exception {
        String columns = """
                {'name': 'id', 'type': 'long', 'metadata': {'delta.columnMapping.id': 1, 'delta.columnMapping.physicalName': 'id'}},
                {'name': 'old', 'type': 'string', 'metadata': {'delta.columnMapping.id': 2, 'delta.columnMapping.physicalName': 'body'}},
                {'name': 'body', 'type': 'string', 'metadata': {'delta.columnMapping.id': 3, 'delta.columnMapping.physicalName': 'c3'}}""";
        delta.commit(
                protocol("columnMapping"),
                metadata(columns, "", "'delta.columnMapping.mode': 'name'"),
                delta.write("SELECT 1 AS id, 'first' AS body, 'second' AS c3"));
        job = Inputs.withArchive(
                job,
                new SideSettings(null, Map.of("body", "old"), List.of("body"), List.of())
                        .withTable(new TableSettings(TableSettings.Format.DELTA, null, null, null)));
        assertWarns(Misreading.REUSED_NAME);
        job = Inputs.withArchive(job, job.archiveSettings().withNotReadBy(List.of(QueryEngine.DELTA_RS)));
        assertThat(rows()).singleElement().asString().contains("first");
    }

    @Test
    @KnownBug("no setting follows a struct's renamed field, so audits stop until it gets its name back")
    void aStructsRenamedFieldCanBeNamed() {
        assertThatCode(() -> Inputs.withArchive(
                        Inputs.job(delta.folder, "id int", "body struct<a: int>"),
                        new SideSettings(null, Map.of("body.a", "b"), List.of(), List.of())))
                .doesNotThrowAnyException();
    }

    @Test
    void anUncomparedColumnNeedsBoundsToo() throws Exception {
        job = Inputs.withArchive(Inputs.job(delta.folder, "id int"), leavingOut("body"));
        ObjectNode add = delta.write("SELECT 1 AS id");
        delta.commit(protocol(), metadata(COLUMNS, "", ""), withStatistics(add, "{'minValues': {'id': 1}}"));
        assertWarns(Misreading.MISSING_BOUNDS);
        job = Inputs.inTable(job, TableSettings.Format.DELTA, List.of(QueryEngine.DELTA_RS));
        assertWarns(null);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'decimal(9,2)'            | 'body': '70.50'                       |
            'decimal(2,2)'            | 'body': '0.00'                        |
            'decimal(12,10)'          | 'body': '1.0E-9'                      |
            'decimal(9,2)'            | 'body': '-70.50'                      | negative
            'decimal(9,2)'            | 'body': '70.5'                        | decimal places
            'decimal(4,2)'            | 'body': '1.234'                       | not one of its type
            'decimal(4,2)'            | 'body': '123.40'                      | not one of its type
            'byte'                    | 'body': '-128'                        |
            'byte'                    | 'body': '128'                         | not one of its type
            'long'                    | 'body': '5.0'                         | not one of its type
            'long'                    | 'Body': '5'                           | not one of its type
            'long'                    | 'body': null                          |
            'long', 'nullable': false | 'body': null                          | not one of its type
            'long'                    | 'body': ''                            | empty
            'string'                  | 'body': ''                            |
            'boolean'                 | 'body': 'true'                        |
            'boolean'                 | 'body': '1'                           | not one of its type
            'double'                  | 'body': 'inf'                         |
            'double'                  | 'body': 'one'                         | not one of its type
            'date'                    | 'body': '9999-12-31'                  |
            'date'                    | 'body': '+10000-01-01'                | outside the years
            'date'                    | 'body': '2024-13-45'                  | not one of its type
            'timestamp'               | 'body': '2024-01-31 23:00:00'         |
            'timestamp'               | 'body': '2024-01-31T23:00:00.000000Z' |
            'timestamp'               | 'body': '2024-01-31'                  | time of day, so delta-rs may
            'timestamp'               | 'body': '2024-1-5'                    | time of day, so delta-rs may
            'timestamp'               | 'body': 'noon'                        | not one of its type
            'date'                    | 'body': '2024-1-5'                    |
            'date'                    | 'body': '2024-01-005'                 | not one of its type
            'timestamp'               | 'body': '+300000-01-05'               | not one of its type
            'date'                    | 'body': '2024-2-30'                   | not one of its type
            """)
    void anUncomparedPartitionMustBeReadable(String type, String value, String fault) throws Exception {
        job = Inputs.withArchive(Inputs.job(delta.folder, "id int"), leavingOut("body"));
        commitPartition(type, value);
        assertReadsBack(fault);
    }

    @ParameterizedTest
    @CsvSource({"decimal, 'decimal(4,2)', 1.5, decimal places", "bool, boolean, 1, not one of its type"})
    void soMustAComparedOneThatOnlyThisReaderParses(String compared, String type, String value, String fault)
            throws Exception {
        job = Inputs.job(delta.folder, "id int", "body " + compared);
        commitPartition("'" + type + "'", "'body': '" + value + "'");
        assertReadsBack(fault);
    }

    @ParameterizedTest
    @CsvSource({
        "7, false, false,",
        "a, false, false, removed file",
        "a, true, true, removed file",
        "a, true, false, removed file",
        "7, true, false,"
    })
    void andThatOfARemovedFileUntilACheckpoint(String value, boolean checkpointed, boolean repeated, String fault)
            throws Exception {
        job = Inputs.job(delta.folder, "id int", "body int");
        String partition = "'partitionValues': {'body': '" + value + "'}";
        ObjectNode old = with(delta.write("SELECT 1 AS id"), partition);
        delta.commit(protocol(), metadata(COLUMNS, "'body'", ""), old);
        ObjectNode removal = remove(old);
        if (checkpointed) {
            delta.checkpoint(".checkpoint.parquet", List.of(protocol(), metadata(COLUMNS, "'body'", ""), old));
        }
        if (repeated) {
            removal.withObject("/remove/partitionValues").put("body", value);
        }
        ObjectNode retyped = metadata(COLUMNS.replace("string", "long"), "'body'", "");
        ObjectNode add = with(delta.write("SELECT 1 AS id"), "'partitionValues': {'body': '5'}");
        delta.commit(retyped, removal, add);
        assertReadsBack(fault);
        delta.checkpoint(".checkpoint.parquet", List.of(protocol(), retyped, add));
        assertReadsBack(null);
    }

    @Test
    void commitsThatWouldExhaustTheHeapAreRefusedUntilACheckpoint() throws Exception {
        ObjectNode add = delta.write("SELECT 1 AS id");
        commit("'string'", add);
        for (int commits = 0; commits < 8; commits++) {
            try (var sparse = new RandomAccessFile(delta.commit(add).toFile(), "rw")) {
                sparse.setLength(Runtime.getRuntime().maxMemory() / 64);
            }
        }
        assertThat(refusal()).isEqualTo(Code.FILE_OVER_LIMIT);
        delta.checkpoint(".checkpoint.parquet", List.of(protocol(), metadata(COLUMNS, "", ""), add));
        assertThat(rows()).hasSize(1);
    }

    @Test
    void aCheckpointThatDropsTheBoundsOfABooleanChangesNoFile() throws Exception {
        assertOutlastsACheckpointWithout("{'minValues': {'body': true}, 'maxValues': {'body': true}}");
    }

    @Test
    @KnownBug("a checkpoint that keeps no statistics voids its files' verdicts")
    void aCheckpointThatDropsAnyOtherBoundChangesNoFile() throws Exception {
        assertOutlastsACheckpointWithout("{'minValues': {'id': 1}, 'maxValues': {'id': 1}}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'a'  | 'maxValues': {'id': 1, 'body': 'a'}               | ``                                      |
            'a'  | 'nullCount': {}                                   | ``                                      |
            NULL | 'maxValues': {'id': 1}, 'nullCount': {'body': 1}  | ``                                      |
            NULL | 'maxValues': {'id': 1}                            | ``                                      | MISSING_BOUNDS
            'a'  | 'minValues': {'id': 1}                            | ``                                      | MISSING_BOUNDS
            'a'  | 'minValues': {'id': 1}                            | 'delta.dataSkippingNumIndexedCols': '2' | MISSING_BOUNDS
            'a'  | 'minValues': {'id': 1}                            | 'delta.dataSkippingNumIndexedCols': '1' |
            'a'  | 'minValues': {'id': 1}                            | 'delta.dataSkippingStatsColumns': 'id'  |
            """)
    void aFileWithBoundsNeedsThemForEachIndexedColumn(
            String value, String statistics, String property, Misreading warning) throws Exception {
        ObjectNode add = delta.write("SELECT 1 AS id, " + value + "::VARCHAR AS body");
        delta.commit(
                protocol(),
                metadata(COLUMNS, "", property),
                withStatistics(add, "{'numRecords': 1, " + statistics + "}"));
        assertWarns(warning);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [{b: 1, a: 2}]       |
            [{a: 2}]             | other fields
            [{a: 2, c: 3}]       | other fields
            [{a: 2, b: 1, c: 3}] | other fields
            """)
    void aStructInAListHasTheTablesFields(String value, String fault) throws Exception {
        job = Inputs.job(delta.folder, "id int", "body list<struct<a: int, b: int>>");
        commit("""
                {'type': 'array', 'elementType': {'type': 'struct', 'fields': [
                  {'name': 'a', 'type': 'long'}, {'name': 'b', 'type': 'long'}]}}""", delta.write("SELECT 1 AS id, " + value + " AS body"));
        assertReadsBack(fault);
        job = Inputs.inTable(job, TableSettings.Format.DELTA, List.of(QueryEngine.DELTA_RS));
        assertReadsBack(null);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CAST(body AS DATE)                 | 2024-01-01 | America/Lima |
            CAST(body AS DATE)                 | 2024-01-02 | UTC          |
            CAST(body AS DATE)                 | 2024-01-01 | UTC          | outside its file
            CAST(body AS DATE)                 | 2024-01-02 |              | timeZone
            body::DATE                         | 2024-01-02 | UTC          | cannot be checked
            DATE(from_utc_timestamp(body, id)) | 2024-01-01 |              |
            """)
    void aGeneratedPartitionIsHeldToItsExpression(String expression, String day, String zone, String fault)
            throws Exception {
        String columns = COLUMNS.replace("string", "timestamp")
                + ", {'name': 'day', 'type': 'date', 'metadata': {'delta.generationExpression': '" + expression + "'}}";
        ObjectNode add = delta.write("SELECT 1 AS id, TIMESTAMPTZ '2024-01-02 03:00:00Z' AS body");
        delta.commit(
                protocol(), metadata(columns, "'day'", ""), with(add, "'partitionValues': {'day': '" + day + "'}"));

        for (String compared : List.of("body timestamp", "day date")) {
            job = Inputs.withArchive(
                    Inputs.job(delta.folder, "id int", compared),
                    leavingOut(compared.startsWith("day") ? "body" : "day")
                            .withTable(new TableSettings(TableSettings.Format.DELTA, null, null, zone)));
            assertReadsBack(fault);
            job = Inputs.inTable(job, TableSettings.Format.DELTA, List.of(QueryEngine.SPARK));
            assertReadsBack(null);
        }
    }

    @ParameterizedTest
    @CsvSource({"b,", "a, bounds"})
    void theStatisticsOfAnUncomparedColumnAreHeldToItsRows(String most, String fault) throws Exception {
        job = Inputs.withArchive(Inputs.job(delta.folder, "id int"), leavingOut("body"));
        commit(
                "'string'",
                withStatistics(delta.write("SELECT 1 AS id, 'b' AS body"), "{'maxValues': {'body': '" + most + "'}}"));
        assertReadsBack(fault);
    }

    @ParameterizedTest
    @CsvSource({"3,", "2, bounds"})
    void soAreThoseOfAnUncomparedField(int most, String fault) throws Exception {
        job = Inputs.withArchive(Inputs.job(delta.folder, "id int", "body struct<a: int>"), leavingOut("body.b"));
        commit(
                "{'type': 'struct', 'fields': [{'name': 'a', 'type': 'long'}, {'name': 'b', 'type': 'long'}]}",
                withStatistics(
                        delta.write("SELECT 1 AS id, {a: 2, b: 3} AS body"),
                        "{'maxValues': {'body': {'a': 2, 'b': " + most + "}}}"));
        assertReadsBack(fault);
    }

    @ParameterizedTest
    @CsvSource({
        "2024-01-31 23:00:00, '', 3",
        "2024-03-01 01:00:00, '', 3",
        "2024-01-30 23:00:00, '', 0",
        "2024-01-31T23:00:00Z, '', 0",
        "2024-01-31 23:00:00, 'timeZone: UTC', 0",
        "2024-01-31 23:00:00, 'timeZone: America/Lima', 3",
        "2024-01-31 23:00:00, 'notReadBy: spark', 0"
    })
    void aZonelessPartitionMustMissTheRangeInEveryZone(
            String partition, String setting, int exitCode, @TempDir Path root) throws Exception {
        delta.commit(
                protocol(),
                metadata(COLUMNS.replace("string", "timestamp"), "'body'", ""),
                with(delta.write("SELECT 1 AS id"), "'partitionValues': {'body': '2024-02-09T00:00:00Z'}"),
                with(delta.write("SELECT 2 AS id"), "'partitionValues': {'body': '" + partition + "'}"));
        Inputs.writeParquet(root.resolve("source/part"), "SELECT 1 AS id, TIMESTAMP '2024-02-09' AS body", "");
        Path file = Files.writeString(root.resolve("job.yaml"), """
                name: february
                columns: {id: int, body: timestamp}
                key: [id]
                range: {column: body, from: 2024-02-01, before: 2024-03-01}
                shards: {count: 1, column: id, rule: modulo}
                source: {path: source/}
                archive: {path: '%s', format: delta, %s}
                """.formatted(delta.folder, setting));

        Result.run("verify", file, "--state", root.resolve("state")).expect(exitCode);
    }

    @ParameterizedTest
    @CsvSource({"2,", "1, bounds"})
    void soAreThoseOfAFieldBesideAVariant(int most, String fault) throws Exception {
        job = Inputs.withArchive(Inputs.job(delta.folder, "id int"), leavingOut("body"));
        commit(
                "{'type': 'struct', 'fields': [{'name': 'a', 'type': 'long'}, {'name': 'v', 'type': 'variant'}]}",
                withStatistics(
                        delta.write("SELECT 1 AS id, {a: 2} AS body"), "{'maxValues': {'body': {'a': " + most + "}}}"));
        assertReadsBack(fault);
    }

    @ParameterizedTest
    @CsvSource({"8192, 10240,", "8193, 10240, deletion vector", "3000, 2048, deletion vector"})
    void deltaRsAppliesAVectorRightlyToOneBatchOnly(int rows, int groupRows, String fault) throws Exception {
        commitWithVector(delta.write(
                "SELECT i AS id, 'a' AS body FROM range(" + rows + ") t(i)", "ROW_GROUP_SIZE " + groupRows));
        if (fault != null) {
            assertReadsBack(fault);
            job = Inputs.inTable(job, TableSettings.Format.DELTA, List.of(QueryEngine.DELTA_RS));
        }
        assertThat(rows()).hasSize(rows - 1);
    }

    @ParameterizedTest
    @CsvSource({
        "deletionVectors, __delta_internal_is_row_deleted, reserved",
        "deletionVectors, _metadata, reserved",
        "deletionVectors, _tmp_metadata_row_index, reserved",
        "typeWidening, _metadata,"
    })
    void sparkReservesANameWhereRowsCanBeMasked(String feature, String name, String fault) throws Exception {
        job = Inputs.job(delta.folder, "id int", name + " string");
        delta.commit(
                protocol(feature),
                metadata(COLUMNS.replace("body", name), "", ""),
                delta.write("SELECT 1 AS id, 'a' AS " + name));
        assertReadsBack(fault);
    }

    @Test
    void aFileOfVectorsMustBeginWithItsVersion() throws Exception {
        ObjectNode add = commitWithVector(delta.write("SELECT i AS id, 'a' AS body FROM range(2) t(i)"));
        assertThat(rows()).hasSize(1);
        Path file = Path.of(URI.create(add.findValue("pathOrInlineDv").asString()));
        byte[] bytes = Files.readAllBytes(file);
        bytes[0] ^= 2;
        Files.write(file, bytes);

        assertThat(refusal()).isEqualTo(Code.TABLE_DAMAGED);
    }

    private ObjectNode commitWithVector(ObjectNode add) throws IOException {
        ObjectNode masked = delta.withVector(add, List.of(0L));
        delta.commit(protocol("deletionVectors"), metadata(COLUMNS, "", ""), masked);
        return masked;
    }

    private static SideSettings leavingOut(String column) {
        return new SideSettings(null, Map.of(), List.of(column), List.of());
    }

    private void assertOutlastsACheckpointWithout(String statistics) throws IOException {
        job = Inputs.job(delta.folder, "id int", "body bool");
        ObjectNode add = delta.write("SELECT 1 AS id, true AS body");
        commit("'boolean'", withStatistics(add, statistics));
        StoredFile before = Inputs.splits(DeltaFolder.input(job)).getFirst().identity();
        delta.checkpoint(
                ".checkpoint.parquet",
                List.of(protocol(), metadata(COLUMNS.replace("string", "boolean"), "", ""), add));
        assertThat(Inputs.splits(DeltaFolder.input(job)).getFirst().identity()).isEqualTo(before);
    }

    private void commitPartition(String type, String value) throws IOException {
        delta.commit(
                protocol(),
                metadata(COLUMNS.replace("'string'", type), "'body'", ""),
                with(delta.write("SELECT 1 AS id"), "'partitionValues': {" + value + "}"));
    }

    private void commit(String type, ObjectNode add) throws IOException {
        delta.commit(protocol("typeWidening"), metadata(COLUMNS.replace("'string'", type), "", ""), add);
    }

    /** The table passes, with just this warning or with none. */
    private void assertWarns(Misreading warning) throws Exception {
        assertThat(rows()).hasSize(1);
        assertThat(new Inputs(job, Inputs.LOCAL).warnings(DeltaFolder.input(job)))
                .isEqualTo(warning == null ? Set.of() : Set.of(warning));
    }

    /** Takes some words of the fault, or null for a sound table. */
    private void assertReadsBack(String fault) throws Exception {
        if (fault == null) {
            assertWarns(null);
        } else {
            assertThatThrownBy(this::rows).hasMessageContaining(fault);
            assertThat(refusal()).isEqualTo(Code.READ_BACK);
        }
    }

    private List<String> rows() throws Exception {
        return new Inputs(job, Inputs.LOCAL).rows(DeltaFolder.input(job));
    }

    private Code refusal() {
        return new Inputs(job, Inputs.LOCAL).refusal(DeltaFolder.input(job));
    }
}
