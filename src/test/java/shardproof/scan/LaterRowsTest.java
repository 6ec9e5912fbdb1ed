package shardproof.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.format.TestColumn.longs;
import static shardproof.format.TestColumn.text;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.Encoding;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.KnownBug;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.RowReader;
import shardproof.format.Tables;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.job.FileRole;
import shardproof.job.JobFile;
import shardproof.job.ShardRule;

/** What an archive holds outside the job's range may follow a later schema. Nothing inside the range is excused. */
class LaterRowsTest {
    private static final FileRole.Data ARCHIVE = new FileRole.Data(FileRole.ARCHIVE, -1, Map.of());
    private static final Object NULL = null;

    private RowScanner scanner;

    private record Scan(RowScanner.Result result, List<Long> hashes) {}

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        open(folder, "int");
    }

    private void open(Path folder, String quantity) throws IOException {
        JobFile file = JobFile.load(Files.writeString(folder.resolve("job.yaml"), """
                name: later
                columns: {id: int, year: int, quantity: %s}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: "source/{shard}/"}
                archive: {path: archive/}
                range: {column: year, before: 2025}
                """.formatted(quantity)));
        scanner = new RowScanner(file.job(), ShardRule.of(file.job(), file.map()), new byte[32]);
    }

    @AfterEach
    void close() {
        scanner.close();
    }

    @Test
    void aValueThatDoesNotFitIsAFaultOnlyInsideTheRange() throws FileFault {
        List<Long> released = scan(
                        new TestFile(
                                longs("id", 1, 3, 4), longs("year", 2024, 2024, 2024), longs("quantity", 3, NULL, 7)),
                        null)
                .hashes;
        for (Encoding encoding : List.of(Encoding.PLAIN, Encoding.RLE_DICTIONARY)) {
            TestColumn ids = longs("id", 1, 2, 3, 4);
            TestColumn widened =
                    longs("quantity", 30, 15, NULL, 70).decimal(9, 1).encoded(encoding);
            TestFile compacted = new TestFile(ids, longs("year", 2024, 2026, 2024, 2024), widened);
            assertThat(scan(compacted, null))
                    .isEqualTo(new Scan(new RowScanner.Result(4, 1, Map.of(), null), released));
            assertThat(scan(compacted, (_, _) -> true).hashes).isEqualTo(released);
            TestFile inside = new TestFile(ids, longs("year", 2026, 2024, 2024, 2024), widened);
            assertThatThrownBy(() -> scan(inside, null)).hasMessageContaining("'quantity', row 2");
        }
    }

    @Test
    void aFileWithOtherColumnsIsAFaultOnlyIfItHoldsAComparedRow() throws FileFault {
        TestColumn added = text("unit", "kg", "g");
        TestFile later = new TestFile(longs("id", 1, 2), longs("year", 2026, NULL), added);
        Scan nothing = new Scan(new RowScanner.Result(2, 2, Map.of(), null), List.of());
        assertThat(scan(later, null)).isEqualTo(nothing);
        assertThat(scan(later, (_, _) -> true)).isEqualTo(nothing);
        for (TestFile file : List.of(
                new TestFile(longs("id", 1, 2), longs("year", 2026, 2024), added),
                new TestFile(longs("id", 1, NULL), longs("year", 2026, 2026), added),
                new TestFile(longs("id", 1, 2), text("year", "2026", "soon"), added),
                new TestFile(longs("id", 1, 2), added))) {
            assertThatThrownBy(() -> scan(file, null))
                    .isInstanceOf(FileFault.class)
                    .hasMessageContaining("'unit'");
        }
    }

    @Test
    @KnownBug("a struct's later field stops a file that also holds compared rows")
    void aStructMayGainAFieldThatIsNullInsideTheRange(@TempDir Path folder) throws Exception {
        scanner.close();
        open(folder, "'struct<amount: int>'");
        Path path = folder.resolve("compacted.parquet");
        try (Connection duckDb = Tables.duckDb();
                Statement statement = duckDb.createStatement()) {
            statement.execute("""
                    COPY (FROM (VALUES (1, 2024, {amount: 3, unit: NULL}), (2, 2026, {amount: 4, unit: 'kg'}))
                    rows(id, year, quantity)) TO '%s'
                    """.formatted(path));
        }
        FileContent file = FileContent.of(Tables.load(path));
        assertThatCode(() -> scanner.scan(file, ARCHIVE, RowReader.RowGroups.ALL, null, _ -> {}))
                .doesNotThrowAnyException();
    }

    private Scan scan(TestFile file, RowScanner.RowFilter filter) throws FileFault {
        List<Long> hashes = new ArrayList<>();
        RowScanner.Result result =
                scanner.scan(FileContent.of(file.segment()), ARCHIVE, RowReader.RowGroups.ALL, filter, batch -> {
                    for (int word = 0; word < 2 * batch.size(); word++) {
                        hashes.add(batch.hashes()[word]);
                    }
                });
        return new Scan(result, hashes);
    }
}
