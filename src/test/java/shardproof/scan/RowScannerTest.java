package shardproof.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.format.TestColumn.fixed;
import static shardproof.format.TestColumn.ints;
import static shardproof.format.TestColumn.longs;
import static shardproof.format.TestColumn.text;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.format.parquet.ParquetReader;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.ShardRule;
import shardproof.row.ColumnType;
import shardproof.row.Values;

class RowScannerTest {
    private static final String ID = "0b6e7c1a-52f3-4d08-9a41-ffe0c3b2a197";
    private static final FileRole.Data ARCHIVE = new FileRole.Data(FileRole.ARCHIVE, -1, Map.of());
    private static final Object NULL = null;

    @TempDir
    Path folder;

    private RowScanner scanner;

    private record Row(int cell, BigInteger hash, long fingerprint, boolean misplaced, String key) {
        int shard() {
            return cell / RowBatch.BUCKETS;
        }

        int bucket() {
            return cell % RowBatch.BUCKETS;
        }
    }

    @BeforeEach
    void open() throws IOException {
        scanner = scanner("rule: modulo", 0);
    }

    @AfterEach
    void close() {
        scanner.close();
    }

    @Test
    void howAFileIsWrittenMakesNoDifference() throws FileFault {
        TestFile other = new TestFile(
                text("body", "b").required().encoded(Encoding.DELTA_BYTE_ARRAY),
                fixed("document", 16, HexFormat.of().parseHex(ID.replace("-", "")))
                        .compressed(CompressionCodec.ZSTD),
                text("title", "a").encoded(Encoding.RLE_DICTIONARY).paged(1, true),
                ints("workspace", 13));
        assertThat(scan(other, ARCHIVE)).isEqualTo(scan(row(13, "a", "b"), ARCHIVE));
    }

    @Test
    void contentChangesTheHashAndNothingElse() throws FileFault {
        List<Row> rows = new ArrayList<>();
        for (Object[] content : new Object[][] {
            {"ab", "c"},
            {"a", "bc"},
            {"c", "ab"},
            {"abc", ""},
            {"abc", null},
            {null, "abc"},
            {"abc\0", ""},
            {null, null},
            {"", ""}
        }) {
            rows.addAll(scan(row(13, content[0], content[1]), ARCHIVE));
        }
        assertThat(rows).extracting(Row::hash).doesNotHaveDuplicates();
        assertThat(rows.stream()
                        .map(row -> List.of(row.cell, row.fingerprint, row.key))
                        .distinct())
                .hasSize(1);
    }

    @Test
    void rowsOutsideTheRangeAreCountedButNeitherPlacedNorHandedOver() throws Exception {
        Files.writeString(folder.resolve("map.csv"), "value,shard\n1,0\n");
        JobFile file = JobFile.load(Files.writeString(folder.resolve("range.yaml"), """
                name: range
                columns: {tenant: int, id: int, year: int}
                key: [tenant, id]
                shards: {count: 1, column: tenant, rule: map, map: map.csv}
                source: {path: "source/{shard}/"}
                archive: {path: archive/}
                range: {column: year, from: 2020, before: 2024}
                """));
        scanner.close();
        scanner = new RowScanner(file.job(), ShardRule.of(file.job(), file.map()), new byte[32]);
        List<Row> inside =
                scan(new TestFile(longs("tenant", 1, 1), longs("id", 2, 4), longs("year", 2020, 2023)), ARCHIVE);
        List<Row> rows = new ArrayList<>();
        TestFile mixed = new TestFile(
                longs("tenant", 9, 1, 1, 1, 9),
                longs("id", 1, 2, 3, 4, 5),
                longs("year", 2019, 2020, null, 2023, 2024));

        assertThat(scan(mixed, ARCHIVE, 0, 1, null, rows))
                .usingRecursiveComparison()
                .ignoringFields("extent")
                .isEqualTo(new RowScanner.Result(5, 3, Map.of(), 0, null, null));

        assertThat(rows).hasSize(2).isEqualTo(inside);
        TestFile unmapped = new TestFile(longs("tenant", 9, 9), longs("id", 1, 2), longs("year", 2019, 2020));
        assertThat(scan(unmapped, ARCHIVE, 0, 1, null, rows).unmapped()).isEqualTo(Map.of("9", 1L));
        TestFile nullKey = new TestFile(longs("tenant", 1), longs("id", NULL), longs("year", 2019));
        assertThatThrownBy(() -> scan(nullKey, ARCHIVE, 0, 1, null, rows)).isInstanceOf(FileFault.class);
    }

    @Test
    void valuesSwappedBetweenRowsChangeTheSum() throws FileFault {
        BigInteger before = only(row(1, "a", "x"), ARCHIVE).hash.add(only(row(2, "b", "x"), ARCHIVE).hash);
        BigInteger after = only(row(1, "b", "x"), ARCHIVE).hash.add(only(row(2, "a", "x"), ARCHIVE).hash);
        assertThat(before.subtract(after).longValue()).isNotZero();
    }

    @Test
    void everyByteOfAValueOfManyMegabytesCounts() throws FileFault {
        byte[] value = new byte[5 << 20];
        List<BigInteger> hashes = new ArrayList<>();
        for (int at : new int[] {0, 4095, 4096, 1 << 20, value.length - 1}) {
            value[at] = 1;
            hashes.add(only(row(1, "a", value), ARCHIVE).hash);
            value[at] = 0;
        }
        assertThat(hashes).doesNotHaveDuplicates();
    }

    @Test
    void theSecretChangesHashesAndFingerprintsButNotCells() throws Exception {
        Row first = only(row(13, "a", "b"), ARCHIVE);
        scanner.close();
        scanner = scanner("rule: modulo", 1);
        Row second = only(row(13, "a", "b"), ARCHIVE);
        assertThat(second.hash).isNotEqualTo(first.hash);
        assertThat(second.fingerprint).isNotEqualTo(first.fingerprint);
        assertThat(second.cell).isEqualTo(first.cell);
    }

    @Test
    void theKeyIsItsColumnsInTheKeysOrder() throws FileFault {
        assertThat(only(row(13, "a", "b"), ARCHIVE).key)
                .isEqualTo("0200000008000000000000000d0700000010" + ID.replace("-", ""));
    }

    @Test
    void aSourceRowStaysInItsFoldersShard() throws FileFault {
        Row home = only(row(-7, "a", "b"), new FileRole.Data(3, 3, Map.of()));
        Row astray = only(row(-7, "a", "b"), new FileRole.Data(4, 4, Map.of()));
        assertThat(home).isEqualTo(only(row(-7, "a", "b"), ARCHIVE));
        assertThat(List.of(home.shard(), astray.shard())).containsExactly(3, 4);
        assertThat(List.of(home.misplaced, astray.misplaced)).containsExactly(false, true);
        assertThat(astray.bucket()).isEqualTo(home.bucket());
    }

    @Test
    void anArchiveRowGoesToTheRulesShardWhereverItLies() throws FileFault {
        assertThat(only(row(13, "a", "b"), directory(13)).misplaced).isFalse();
        assertThat(only(row(13, "a", "b"), new FileRole.Data(FileRole.ARCHIVE, 3, Map.of())).misplaced)
                .isFalse();
        for (FileRole.Data role :
                List.of(directory(23), directory(14), new FileRole.Data(FileRole.ARCHIVE, 0, Map.of()))) {
            Row row = only(row(13, "a", "b"), role);
            assertThat(row.misplaced).isTrue();
            assertThat(row.shard()).isEqualTo(3);
        }
    }

    @Test
    void anyColumnOfThePathIsChecked() throws FileFault {
        FileRole.Data role =
                new FileRole.Data(FileRole.ARCHIVE, -1, Map.of("title", Values.parse(ColumnType.STRING, "a")));
        assertThat(only(row(13, "a", "b"), role).misplaced).isFalse();
        assertThat(only(row(13, "A", "b"), role).misplaced).isTrue();
        assertThat(only(row(13, NULL, "b"), role).misplaced).isTrue();
        String start = "a title of more than sixteen bytes, ";
        role = new FileRole.Data(FileRole.ARCHIVE, -1, Map.of("title", Values.parse(ColumnType.STRING, start + 1)));
        assertThat(only(row(13, start + 1, "b"), role).misplaced).isFalse();
        assertThat(only(row(13, start + 2, "b"), role).misplaced).isTrue();
    }

    @Test
    void aColumnMayBeLeftToThePath() throws FileFault {
        TestFile file = new TestFile(text("document", ID), text("title", "a"), text("body", "b"));
        assertThat(only(file, directory(13))).isEqualTo(only(row(13, "a", "b"), ARCHIVE));
        assertThat(only(file, directory(14))).isEqualTo(only(row(14, "a", "b"), ARCHIVE));
        assertThatThrownBy(() -> scan(file, ARCHIVE)).hasMessageStartingWith("the file lacks the column 'workspace'");
    }

    @Test
    void aNullKeyIsAFaultAndLeavesNothingBehind() throws FileFault {
        List<Row> expected = scan(row(13, "a", "b"), ARCHIVE);
        TestFile file = new TestFile(
                longs("workspace", 1, 1), text("document", ID, null), text("title", "a", "a"), text("body", "b", "b"));
        assertThatThrownBy(() -> scan(file, ARCHIVE))
                .isInstanceOf(FileFault.class)
                .hasMessage("the key column 'document' holds a NULL");
        assertThatThrownBy(() -> scan(row(NULL, "a", "b"), directory(1)))
                .hasMessage("the key column 'workspace' holds a NULL");
        assertThat(scan(row(13, "a", "b"), ARCHIVE)).isEqualTo(expected);
    }

    @Test
    void aRowThatTheMapLacksIsCountedAndNotHandedOver() throws Exception {
        Files.writeString(folder.resolve("map.csv"), "value,shard\n13,7\n");
        scanner.close();
        scanner = scanner("rule: map, map: map.csv", 0);
        assertThat(only(row(13, "a", "b"), ARCHIVE).shard()).isEqualTo(7);
        List<Row> rows = new ArrayList<>();
        assertThat(scan(row(14, "a", "b"), ARCHIVE, 0, 1, null, rows).unmapped())
                .isEqualTo(Map.of("14", 1L));
        assertThat(rows).isEmpty();
    }

    @Test
    void aFilesHashesAreThoseOfTheReference() throws Exception {
        TestFile file = many(3000, row -> row / 7);
        ReferenceHash reference = new ReferenceHash(new byte[32], 4);
        List<List<byte[]>> values = new ArrayList<>();
        try (RowReader reader =
                new ParquetReader(JobFile.load(folder.resolve("job.yaml")).job().columns())) {
            reader.readRows(file.segment(), ReadOptions.PLAIN, Map.of(), values::add);
        }
        List<Row> rows = scan(file, ARCHIVE);
        for (int row = 0; row < 3000; row++) {
            assertThat(rows.get(row).hash).isEqualTo(reference.hash(values.get(row)));
        }
    }

    /**
     * The numbers are the first release's. Stored results hold them, and a duplicate key whose copies had different
     * fingerprints would go unseen.
     */
    @ParameterizedTest
    @CsvSource({
        "uuid, 0b6e7c1a-52f3-4d08-9a41-ffe0c3b2a197, 1, 736, -7755772842506668619",
        "uuid, fb6e7c1a-52f3-4d08-9a41-ffe0c3b2a197, 1, 751, 2044499893554543772",
        "int, -7, 1, 740, -8634857246264149674",
        "string, sixteen bytes it, 1, 738, -3407099984144527216",
        "string, a name that is longer than two pairs of words, 1, 749, 2788866875273059629",
        "string, long, 600, 744, 4420396411065957025"
    })
    void bucketsAndFingerprintsNeverChange(String type, String name, int times, int bucket, long fingerprint)
            throws Exception {
        useNames(type, "tenant, name");
        Row row = only(new TestFile(longs("tenant", 13), text("name", name.repeat(times))), ARCHIVE);
        assertThat(row.bucket()).isEqualTo(bucket);
        assertThat(row.fingerprint).isEqualTo(fingerprint);
    }

    @Test
    void keysOfAnyLengthSpreadOverBucketsAndFingerprints() throws Exception {
        useNames("string", "name, tenant");
        int count = 60_000;
        List<Row> rows = scan(
                new TestFile(
                        longs("tenant", values(count, _ -> 1)),
                        text(
                                "name",
                                values(count, row -> "x".repeat(row % 50) + row / 100 + "\0".repeat(row / 50 % 2)))),
                ARCHIVE);
        assertThat(rows.stream().map(Row::fingerprint).distinct().count()).isEqualTo(count);
        assertThat(rows.stream().map(Row::bucket).distinct().count()).isEqualTo(RowBatch.BUCKETS);
        assertThat(rows.stream().map(row -> row.fingerprint >>> 54).distinct().count())
                .isEqualTo(1024);
    }

    @Test
    void partsHoldEveryRowOnce() throws FileFault {
        TestFile file = many(5000, row -> row / 7).rowGroups(1500, 0, 1, 2499, 1000);
        List<Row> whole = scan(file, ARCHIVE);
        assertThat(whole).hasSize(5000).extracting(Row::fingerprint).doesNotHaveDuplicates();
        for (int parts : new int[] {2, 3, 5, 9}) {
            List<Row> rows = new ArrayList<>();
            long counted = 0;
            for (int part = 0; part < parts; part++) {
                counted += scan(file, ARCHIVE, part, parts, null, rows).rows();
            }
            assertThat(rows).isEqualTo(whole);
            assertThat(counted).isEqualTo(5000);
        }
    }

    @Test
    void wantedCellsKeepAllTheirRows() throws FileFault {
        TestFile file = many(5000, row -> row / 7);
        List<Row> whole = scan(file, directory(1));
        for (IntPredicate wanted :
                List.<IntPredicate>of(cell -> cell % 3 == 0, cell -> cell == whole.get(4000).cell, _ -> false)) {
            List<Row> rows = new ArrayList<>();
            assertThat(scan(file, directory(1), 0, 1, wanted, rows).rows()).isEqualTo(5000);
            assertThat(rows)
                    .isEqualTo(
                            whole.stream().filter(row -> wanted.test(row.cell)).toList());
        }
    }

    @Test
    void aDirectoryTouchesSixteenBucketsInKeyOrderAndAShardTouchesAll() throws FileFault {
        List<Integer> buckets =
                scan(many(4096, _ -> 13), ARCHIVE).stream().map(Row::bucket).toList();
        assertThat(buckets).isSorted();
        assertThat(buckets.stream().distinct()).hasSize(16);
        assertThat(scan(many(4096, row -> row * 150), ARCHIVE).stream()
                        .map(row -> row.bucket() >> 4)
                        .distinct())
                .hasSize(256);
    }

    private RowScanner scanner(String rule, int secret) throws IOException {
        Path path = Files.writeString(folder.resolve("job.yaml"), """
                name: rows
                columns: {title: string, document: uuid, workspace: int, body: string}
                key: [workspace, document]
                shards: {count: 10, column: workspace, %s}
                source: {path: "source/{shard}/"}
                archive: {path: archive/}
                """.formatted(rule));
        JobFile file = JobFile.load(path);
        byte[] hashKey = new byte[32];
        Arrays.fill(hashKey, (byte) secret);
        return new RowScanner(file.job(), ShardRule.of(file.job(), file.map()), hashKey);
    }

    private void useNames(String nameType, String key) throws IOException {
        Path path = Files.writeString(folder.resolve("names.yaml"), """
                name: names
                columns: {tenant: int, name: %s}
                key: [%s]
                shards: {count: 1, column: tenant, rule: modulo}
                source: {path: "source/{shard}/"}
                archive: {path: archive/}
                """.formatted(nameType, key));
        Job job = JobFile.load(path).job();
        scanner.close();
        scanner = new RowScanner(job, ShardRule.of(job, null), new byte[32]);
    }

    private static FileRole.Data directory(int workspace) {
        return new FileRole.Data(
                FileRole.ARCHIVE, -1, Map.of("workspace", Values.parse(ColumnType.INT, "" + workspace)));
    }

    private static TestFile row(Object workspace, Object title, Object body) {
        return new TestFile(
                longs("workspace", workspace), text("document", ID), text("title", title), text("body", body));
    }

    /** Rows in the order of their documents, with pages that end at other rows in each column. */
    private static TestFile many(int rows, IntFunction<Object> workspace) {
        IntFunction<Object> document = row -> "%08x".formatted(((long) row << 32) / rows) + ID.substring(8);
        TestColumn title = text("title", values(rows, row -> row % 5 == 0 ? null : "title " + row % 9));
        return new TestFile(
                longs("workspace", values(rows, workspace))
                        .encoded(Encoding.RLE_DICTIONARY, Encoding.PLAIN)
                        .paged(1700, false),
                text("document", values(rows, document)).paged(900, true),
                title.encoded(Encoding.RLE_DICTIONARY).paged(333, false),
                text("body", values(rows, row -> "x".repeat(row % 70)))
                        .encoded(Encoding.DELTA_BYTE_ARRAY)
                        .paged(2100, true));
    }

    private static Object[] values(int rows, IntFunction<Object> value) {
        return IntStream.range(0, rows).mapToObj(value).toArray();
    }

    private Row only(TestFile file, FileRole.Data role) throws FileFault {
        List<Row> rows = scan(file, role);
        assertThat(rows).hasSize(1);
        return rows.getFirst();
    }

    private List<Row> scan(TestFile file, FileRole.Data role) throws FileFault {
        List<Row> rows = new ArrayList<>();
        assertThat(scan(file, role, 0, 1, null, rows).rows()).isEqualTo(rows.size());
        return rows;
    }

    private RowScanner.Result scan(
            TestFile file, FileRole.Data role, int part, int parts, IntPredicate wanted, List<Row> rows)
            throws FileFault {
        RowScanner.RowFilter filter = wanted == null ? null : (cell, _) -> wanted.test(cell);
        return scanner.scan(
                FileContent.of(file.segment()), role, RowReader.RowGroups.part(part, parts), filter, batch -> {
                    assertThat(batch.anyMisplaced())
                            .isEqualTo(IntStream.range(0, batch.size()).anyMatch(batch::misplaced));
                    long[] fingerprints = batch.keyFingerprints();
                    for (int row = 0; row < batch.size(); row++) {
                        BigInteger hash = RowHashTest.number(batch.hashes()[2 * row], batch.hashes()[2 * row + 1]);
                        String key = HexFormat.of().formatHex(batch.key(row));
                        rows.add(new Row(batch.cells()[row], hash, fingerprints[row], batch.misplaced(row), key));
                    }
                });
    }
}
