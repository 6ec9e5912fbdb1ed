package shardproof.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.format.TestColumn.text;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import shardproof.common.Code;
import shardproof.format.parquet.LibraryReader;
import shardproof.format.parquet.ParquetReader;
import shardproof.row.Column;

/** Lists, maps and structs. {@code -Dreader.cases=N} runs more random files. */
@Execution(ExecutionMode.SAME_THREAD) // The tests share their connection.
class NestedColumnsTest {
    private static final int CASES = Integer.getInteger("reader.cases", 100);
    private static Connection duckDb;

    @TempDir
    Path folder;

    @BeforeAll
    static void connect() throws SQLException {
        duckDb = Tables.duckDb();
    }

    @AfterAll
    static void disconnect() throws SQLException {
        duckDb.close();
    }

    @Test
    void everyLayoutGivesWhatWasWrittenAndWhatParquetJavaReads() throws Exception {
        for (int seed = 0; seed < CASES; seed++) {
            RandomNestedFiles.Written written =
                    new RandomNestedFiles(seed, true).next(seed % 10 == 0 ? 2500 : 40, 1 + seed % 4);
            MemorySegment file = TestFile.segment(written.file());
            assertThat(Tables.columns(file)).as("seed %d", seed).isEqualTo(written.columns());
            assertThat(Tables.readAsArchive(file))
                    .as("seed %d", seed)
                    .returns(written.rows(), Tables.Read::rows)
                    .returns(null, Tables.Read::deferred);
            assertThat(LibraryReader.read(written.file(), written.columns()))
                    .as("seed %d", seed)
                    .isEqualTo(written.rows());
        }
    }

    @Test
    void duckDbsCopyOfAFileHasTheSameRows() throws Exception {
        for (int seed = 0; seed < CASES / 2; seed++) {
            RandomNestedFiles.Written written =
                    new RandomNestedFiles(~seed, false).next(seed % 10 == 0 ? 2500 : 40, 1 + seed % 4);
            Path original = Files.write(folder.resolve(seed + ".parquet"), written.file());
            assertThat(Tables.readAsArchive(written("SELECT * FROM '" + original + "'")))
                    .as("seed %d", seed)
                    .returns(written.rows(), Tables.Read::rows)
                    .returns(null, Tables.Read::deferred);
        }
    }

    @Test
    void theLayoutAndTheOrderOfFieldsAndEntriesMakeNoDifference() throws Exception {
        assertThat(read("list<string>", "['a b', NULL, '']"))
                .isEqualTo(Tables.read(new TestFile(text("v", "{\"a b\",NULL,\"\"}")).segment(), type("list<string>")));
        assertThat(read("struct<a: int, b: uuid>", "{b: '0b6e7c1a-52f3-4d08-9a41-ffe0c3b2a197', a: 1::UTINYINT}"))
                .isEqualTo(
                        read("struct<b: uuid, a: int>", "{a: 1.0, b: '0b6e7c1a-52f3-4d08-9a41-ffe0c3b2a197'::UUID}"));
        assertThat(read("map<int, int>", "MAP {1: 2, 3: 4}"))
                .isEqualTo(read("map<int, int>", "MAP {3: 4, 1: 2}"))
                .isEqualTo(read("map<int, int>", "[{value: 4, key: 3}, {value: 2, key: 1}]"));
        assertThat(read("int", "NULL::INT[]")).isEqualTo(read("list<int>", "NULL::INT"));
    }

    @Test
    void aNullAnOrderOrABoundaryIsADifference() throws Exception {
        List<Object> values = new ArrayList<>();
        for (String list : List.of(
                "NULL",
                "[]",
                "[NULL]",
                "[[]]",
                "[[NULL]]",
                "[[],[]]",
                "[[1,2]]",
                "[[2,1]]",
                "[[1],[2]]",
                "[[1,2],[]]")) {
            values.add(read("list<list<int>>", list + "::INT[][]"));
        }
        values.add(read("struct<a: int>", "{a: NULL::INT}"));
        assertThat(values).doesNotHaveDuplicates();
    }

    @Test
    void whatDoesNotFitTheTypeIsAFault() {
        refused("struct<a: int, b: int>", "{a: 1, c: 2, d: 3}", Code.COLUMNS_DIFFER, "has 'c', 'd'", "lacks 'b'");
        refused("list<struct<a: int>>", "[{a: 1, c: NULL}]", Code.COLUMNS_DIFFER, "in the column 'v' has 'c'");
        refused("map<int, int>", "[{key: 1, value: 2}, {key: 1, value: 2}]", Code.VALUE_INVALID, "repeats a key");
        refused("map<int, int>", "[{key: 1, value: 2}, NULL]", Code.VALUE_INVALID, "NULL key");
        refused("int", "[1]", Code.VALUE_INVALID, "row 1: it is stored as a LIST");
        refused("list<int>", "1", Code.VALUE_INVALID, "cannot be read as list<int>");
        refused("list<int>", "[1.5]", Code.VALUE_INVALID, "cannot be read exactly");
        refused("struct<a: int>", "'(1)'", Code.VALUE_INVALID, "cannot be read as struct");
    }

    @Test
    void levelsCannotHideARowOrDisagreeBetweenLeaves() {
        byte[] file = pairs(1, 2);
        assertThatThrownBy(() -> Tables.read(TestFile.segment(Footers.edit(
                        file,
                        (footer, _) ->
                                footer.setNum_rows(1).row_groups.getFirst().setNum_rows(1)))))
                .hasMessageContaining("more rows than the footer");
        assertThatThrownBy(() -> Tables.read(TestFile.segment(Footers.edit(
                        file,
                        (footer, _) ->
                                footer.setNum_rows(3).row_groups.getFirst().setNum_rows(3)))))
                .hasMessageContaining("another number of rows");
        // One leaf comes from a file whose lists end elsewhere.
        byte[] other = pairs(2, 1);
        var second = Footers.read(file).row_groups.getFirst().columns.getLast().meta_data;
        int start = (int) second.data_page_offset;
        System.arraycopy(other, start, file, start, (int) second.total_compressed_size);
        assertThatThrownBy(() -> Tables.read(TestFile.segment(file))).hasMessageContaining("levels disagree");
    }

    @Test
    void longValuesAreAssembledInShortBatches() throws Exception {
        MemorySegment file = written("SELECT i, [repeat('x', 400000), i::VARCHAR] AS v FROM range(20) AS rows(i)");
        List<Integer> sizes = new ArrayList<>();
        try (RowReader reader = new ParquetReader(Tables.columns(file))) {
            Tables.batches(reader, file, batch -> sizes.add(batch.column(1).size()));
        }
        assertThat(sizes).containsExactly(3, 3, 3, 3, 3, 3, 2);
    }

    @Test
    void depthHasALimitThatAnUncomparedColumnMayPass() throws Exception {
        String deepest = "list<".repeat(Column.MAX_DEPTH) + "int" + ">".repeat(Column.MAX_DEPTH);
        assertThat(read(deepest, lists(Column.MAX_DEPTH))).hasSize(1);
        MemorySegment deeper = written("SELECT 1 AS v, " + lists(Column.MAX_DEPTH + 1) + " AS deep");
        assertThat(ParquetReader.describe(deeper).columns().getLast().column()).isNull();
        ReadOptions uncompared = new ReadOptions(Map.of(), Set.of("deep"), Set.of(), true);
        assertThat(Tables.read(deeper, type("int"), uncompared, PathValues.NONE).rows())
                .hasSize(1);
        refused("int", lists(65), Code.FILE_OVER_LIMIT, "nests more than 128");
    }

    private static String lists(int depth) {
        return "[".repeat(depth) + "1" + "]".repeat(depth);
    }

    /** Rows that are lists of the given lengths, with two leaves. */
    private static byte[] pairs(int... lengths) {
        MessageType schema = MessageTypeParser.parseMessageType(
                "message m { repeated group v { required int32 a; required int32 b; } }");
        List<Group> records = new ArrayList<>();
        for (int length : lengths) {
            Group record = new SimpleGroup(schema);
            for (int i = 0; i < length; i++) {
                record.addGroup("v").append("a", 1).append("b", 2);
            }
            records.add(record);
        }
        return LibraryWriter.write(schema, records, settings -> settings.withDictionaryEncoding(false));
    }

    private MemorySegment written(String query) throws SQLException, IOException {
        Path path = folder.resolve("written.parquet");
        try (Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (%s) TO '%s' (ROW_GROUP_SIZE 2048)".formatted(query, path));
        }
        return Tables.load(path);
    }

    private static List<Column> type(String type) {
        return List.of(Column.parse("v", type));
    }

    private List<List<String>> read(String type, String value) throws Exception {
        return Tables.read(written("SELECT " + value + " AS v"), type(type));
    }

    private void refused(String type, String value, Code code, String... causes) {
        assertThatThrownBy(() -> read(type, value))
                .hasMessageContainingAll(causes)
                .isInstanceOfSatisfying(
                        FileFault.class, fault -> assertThat(fault.code()).isEqualTo(code));
    }
}
