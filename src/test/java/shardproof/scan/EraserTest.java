package shardproof.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.FileFormat;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.format.TestFile;
import shardproof.input.RowSource;
import shardproof.input.folder.FileRows;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.Selection;
import shardproof.job.Selector;
import shardproof.oracle.DuckDb;
import shardproof.row.ColumnType;
import shardproof.row.Values;

/** Selects from a file by DuckDB, whose ten row groups are in the order of every column. */
class EraserTest {
    private static final int ROWS = 10 * 2048;

    @TempDir
    static Path folder;

    private static Job job;
    private static byte[] file;

    @BeforeAll
    static void write() throws IOException, SQLException {
        try (var duck = new DuckDb(1)) {
            duck.execute("""
                    COPY (SELECT n - 9000 AS id, (n + 18446744073709500000)::UBIGINT AS wide, DATE '1960-01-01' + n::INT AS day,
                            TIMESTAMPTZ '1969-12-31 00:00:00Z' + n * INTERVAL 1 MINUTE AS moment, n AS seconds, n::VARCHAR AS digits,
                            printf('%%05d', n) AS title, printf('%%08x-0000-0000-0000-000000000000', n * 200000)::UUID AS token
                        FROM range(%d) numbers(n)) TO %s (ROW_GROUP_SIZE 2048)
                    """.formatted(ROWS, DuckDb.quote(folder.resolve("part.parquet"))));
        }
        file = Files.readAllBytes(folder.resolve("part.parquet"));
        job = JobFile.load(Files.writeString(folder.resolve("job.yaml"), """
                name: notes
                columns: {id: int, wide: int, day: date, moment: timestamp, seconds: timestamp, digits: int, title: string, token: uuid}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: source/}
                archive: {path: archive/, units: {seconds: seconds}}
                """)).job();
    }

    @ParameterizedTest
    @CsvSource({
        "id, -9000, 1",
        "id, 11479, 1",
        "wide, 18446744073709502047, 1",
        "day, 1970-01-01, 1",
        "moment, 1969-12-31T00:01:00Z, 1",
        "seconds, 1970-01-01T01:00:00Z, 1",
        "title, 02048, 1",
        "token, ee6b2800-0000-0000-0000-000000000000, 1",
        // The order of a number's text says nothing of the number.
        "digits, 10000, 10"
    })
    void aLineIsSoughtOnlyInTheRowGroupsWhoseStatisticsAdmitIt(String column, String value, int groups)
            throws FileFault {
        assertThat(count(new Selection(List.of(column), List.of(List.of(value)), null, List.of())))
                .isEqualTo(new Count(1, groups));
    }

    @ParameterizedTest
    @CsvSource({
        "id, -9000, 0, 0",
        "id, -6952, 2048, 1",
        "id, -6951, 2049, 2",
        "day, 1960-01-03, 2, 1",
        "moment, 1970-01-01T00:00:00.000000001Z, 1441, 1",
        "digits, 3, 3, 10"
    })
    void soIsABound(String column, String value, int rows, int groups) throws FileFault {
        assertThat(count(new Selection(List.of(), List.of(), new Selection.Value(column, value), List.of())))
                .isEqualTo(new Count(rows, groups));
    }

    @Test
    void aPathAdmitsOnlyItsOwnValue() {
        try (Eraser eraser =
                eraser(new Selection(List.of("id"), List.of(List.of("3"), List.of("5")), null, List.of()))) {
            assertThat(Stream.of("2", "3", "4", "5", "6")
                            .filter(id -> eraser.admits(
                                    new FileRole.Data(
                                            FileRole.ARCHIVE, -1, Map.of("id", Values.parse(ColumnType.INT, id))),
                                    0)))
                    .containsExactly("3", "5");
        }
    }

    private record Count(int rows, int groupsRead) {}

    private static Eraser eraser(Selection selection) {
        return new Eraser(
                List.of(new Eraser.Rule(Selector.of(selection, job, ""), null)),
                List.of(),
                ReadOptions.of(job, FileRole.ARCHIVE),
                job);
    }

    private static Count count(Selection selection) throws FileFault {
        var rows = new FileRows(
                new FileRole.Data(FileRole.ARCHIVE, -1, Map.of()),
                FileFormat.PARQUET,
                () -> FileContent.of(TestFile.segment(file)));
        Set<Integer> groups = new HashSet<>();
        RowSource watched = (reader, options, all, choice, sink) ->
                rows.read(reader, options, all, new Watched(choice, groups), sink);
        try (Eraser eraser = eraser(selection)) {
            return new Count(
                    eraser.count(watched, ReadOptions.of(job, FileRole.ARCHIVE), 0)
                            .size(),
                    groups.size());
        }
    }

    private record Watched(RowReader.RowChoice choice, Set<Integer> groups) implements RowReader.RowChoice {
        @Override
        public boolean needs(int column) {
            return choice.needs(column);
        }

        @Override
        public boolean admits(RowReader.Statistics group) {
            return choice.admits(group);
        }

        @Override
        public int choose(RowReader.Batch batch, int[] wanted) throws FileFault {
            groups.add(batch.rowGroup());
            return choice.choose(batch, wanted);
        }
    }
}
