package shardproof.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.format.TestColumn.longs;
import static shardproof.format.TestColumn.text;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
                    .isEqualTo(new Scan(new RowScanner.Result(4, 1, Map.of(), 0, null, null), released));
            assertThat(scan(compacted, (_, _) -> true).hashes).isEqualTo(released);
            TestFile inside = new TestFile(ids, longs("year", 2026, 2024, 2024, 2024), widened);
            assertThatThrownBy(() -> scan(inside, null)).hasMessageContaining("'quantity', row 2");
        }
    }

    @Test
    void aFileWithOtherColumnsIsAFaultOnlyIfItHoldsAComparedRow() throws FileFault {
        TestColumn added = text("unit", "kg", "g");
        TestFile later = new TestFile(longs("id", 1, 2), longs("year", 2026, NULL), added);
        Scan nothing = new Scan(new RowScanner.Result(2, 2, Map.of(), 0, null, null), List.of());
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

    /** Each case is the job's type, a compared value under it and under the later schema, and a later value. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            struct<n: int> | {n: i} | {n: i, unit: NULL} | {n: i, unit: 'kg'}
            struct<n: int> | {n: i} | {day: NULL, n: i, w: NULL} | {day: DATE '2026-01-01', n: i, w: i / 3}
            struct<n: int> | {n: i} | {more: NULL, n: i} | {more: [{a: [i, 2], b: 'x'}, NULL], n: i}
            struct<n: int> | {n: i} | {n: i} | {n: i + 0.5}
            list<struct<n: int>> | [{n: i}, NULL] | [{u: NULL, n: i}, NULL] | [{u: [1, 2], n: 1}, {u: [], n: 2}]
            list<int> | [i, NULL, 2] | [i, NULL, 2] | [1, i + 0.5, 3]
            list<list<int>> | [[i], []] | [[i], []] | [[1.5, 2], [3]]
            map<int, int> | MAP {1: i} | MAP {1: i} | MAP {1.5: 2, 2.5: 3.5}
            struct<n: int, a: int> | {n: i, a: NULL::INT} | {n: i, a: NULL} | {n: i, a: [[1, 2], [3]]}
            struct<n: int, a: int> | {n: i, a: NULL::INT} | {n: i, a: NULL} | {n: i, a: {b: 1, c: [2, 3]}}
            """)
    void aNestedValueMustFitOnlyInsideTheRange(
            String type, String released, String widened, String later, @TempDir Path folder) throws Exception {
        scanner.close();
        open(folder, "'" + type + "'");
        String rows = "SELECT i AS id, %s AS year, %s AS quantity FROM range(5000) t(i) WHERE %s ORDER BY i";
        String isLater = "(i % 7 = 3 OR i BETWEEN 2000 AND 3500)";
        String years = "if(" + isLater + ", 2026, 2024)";
        List<Long> hashes = scan(write(folder, rows.formatted(years, released, "NOT " + isLater)), null).hashes;

        String values = "if(%s, %s, %s)".formatted(isLater, later, widened);
        MemorySegment compacted = write(folder, rows.formatted(years, values, "true"));
        assertThat(scan(compacted, null))
                .isEqualTo(new Scan(
                        new RowScanner.Result(5000, 5000 - hashes.size() / 2, Map.of(), 0, null, null), hashes));
        assertThat(scan(compacted, (_, _) -> true).hashes).isEqualTo(hashes);

        MemorySegment inside = write(folder, rows.formatted("if(i = 3000, 2024, " + years + ")", values, "true"));
        assertThatThrownBy(() -> scan(inside, null))
                .isInstanceOf(FileFault.class)
                .hasMessageContaining("'quantity', row 3001");
        assertThatThrownBy(() -> scan(inside, (_, _) -> true)).hasMessageContaining("'quantity', row 3001");
    }

    @Test
    void aLaterFieldMayNotShadowAListedOne(@TempDir Path folder) throws Exception {
        scanner.close();
        open(folder, "'struct<userid: int>'");
        byte[] file = write(folder, "SELECT 1 AS id, 2024 AS year, {userIx: NULL::INT, userid: 5} AS quantity")
                .toArray(ValueLayout.JAVA_BYTE);
        assertThat(scan(MemorySegment.ofArray(file), null).hashes).hasSize(2);

        // DuckDB writes no such twin itself.
        byte[] twin = new String(file, ISO_8859_1).replace("userIx", "userId").getBytes(ISO_8859_1);
        assertThatThrownBy(() -> scan(MemorySegment.ofArray(twin), null))
                .isInstanceOf(FileFault.class)
                .hasMessageContaining("userId");
    }

    private static MemorySegment write(Path folder, String query) throws Exception {
        Path path = Files.createTempFile(folder, "rows", ".parquet");
        try (Connection duckDb = Tables.duckDb();
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (%s) TO '%s'".formatted(query, path));
        }
        return Tables.load(path);
    }

    private Scan scan(TestFile file, RowScanner.RowFilter filter) throws FileFault {
        return scan(file.segment(), filter);
    }

    private Scan scan(MemorySegment file, RowScanner.RowFilter filter) throws FileFault {
        List<Long> hashes = new ArrayList<>();
        RowScanner.Result result =
                scanner.scan(FileContent.of(file), ARCHIVE, RowReader.RowGroups.ALL, filter, batch -> {
                    for (int word = 0; word < 2 * batch.size(); word++) {
                        hashes.add(batch.hashes()[word]);
                    }
                });
        return new Scan(
                new RowScanner.Result(
                        result.rows(),
                        result.outsideRows(),
                        result.unmapped(),
                        result.unmappedRows(),
                        null,
                        result.deferredFault()),
                hashes);
    }
}
