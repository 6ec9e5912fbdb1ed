package shardproof.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import java.lang.foreign.MemorySegment;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.format.parquet.LibraryReader;
import shardproof.format.parquet.ParquetReader;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/** Files that DuckDB writes now, and the Apache project's samples from many writers. */
@Tag("slow")
class OtherWritersTest {
    private static final Path SAMPLES = Path.of("../shared/parquet-samples");

    private static final String EVERY_TYPE = """
            SELECT i::BIGINT AS id, i % 3 = 0 AS flag, (i % 200 - 100)::TINYINT AS tiny, (i % 256)::UTINYINT AS byte,
              hash(i) AS unsigned, (hash(i) % 4294967296)::UINTEGER AS word, CASE WHEN i % 7 > 0 THEN i % 11 END AS sparse,
              (i / 8)::DECIMAL(9, 3) AS small, (-i * 1001)::DECIMAL(18, 4) AS medium, hash(i)::DECIMAL(38, 10) AS large,
              (i / 3)::FLOAT AS single, sqrt(i) AS root, md5(i::VARCHAR)::UUID AS uuid, DATE '0001-01-01' + (i * 997)::INT AS day,
              TIMESTAMP '1960-01-01' + to_microseconds(i * 987654321987) AS micros, make_timestamp_ns(i * 123456789123) AS nanos,
              repeat('é', i % 50) || i AS text, 'kind ' || i % 5 AS kind, unhex(md5(i::VARCHAR)) AS blob, NULL AS nothing
            FROM range(3000) AS rows(i)
            """;

    @ParameterizedTest
    @CsvSource({"uncompressed,V1", "snappy,V2", "gzip,V1", "zstd,V2", "brotli,V1", "brotli,V2", "lz4_raw,V1"})
    void readsWhatDuckDbWrites(String codec, String version, @TempDir Path folder) throws Exception {
        Path path = folder.resolve("table.parquet");
        try (Connection duckDb = Tables.duckDb();
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (%s) TO '%s' (COMPRESSION %s, PARQUET_VERSION %s, ROW_GROUP_SIZE 2048)"
                    .formatted(EVERY_TYPE, path, codec, version));
            MemorySegment file = Tables.load(path);
            ReadOptions withoutWord = new ReadOptions(Map.of(), Set.of("word"), Set.of(), true);
            List<Column> others = Tables.columns(file).stream()
                    .filter(column -> !column.name().equals("word"))
                    .toList();
            assertThat(Tables.read(file, others, withoutWord, PathValues.NONE).deferred())
                    .isNull();
            if (version.equals("V1")) {
                assertThat(Tables.readAsArchive(file).deferred()).isNull();
            } else {
                // DuckDB packs the deltas of these 32-bit numbers in 33 bits. The format forbids that, and pyarrow
                // fails.
                assertThat(Tables.readAsArchive(file).deferred()).hasMessageContainingAll("'word'", "encoding");
            }
            assertThat(Tables.read(file))
                    .hasSize(3000)
                    .isEqualTo(DuckDbReader.read(duckDb, path, Tables.columns(file)));
            statement.execute("COPY (%s LIMIT 0) TO '%s'".formatted(EVERY_TYPE, path));
            assertThat(Tables.read(Tables.load(path))).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "alltypes_plain",
                "alltypes_tiny_pages",
                "concatenated_gzip_members",
                "datapage_v1-uncompressed-checksum",
                "delta_length_byte_array",
                "fixed_length_decimal",
                "int32_decimal",
                "lz4_raw_compressed",
                "rle-dict-snappy-checksum"
            })
    void readsSamplesAsDuckDbDoes(String name) throws Exception {
        Path path = sample(name + ".parquet");
        MemorySegment file = Tables.load(path);
        try (Connection duckDb = Tables.duckDb()) {
            assertThat(Tables.read(file)).isNotEmpty().isEqualTo(DuckDbReader.read(duckDb, path, Tables.columns(file)));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"delta_binary_packed", "delta_byte_array"})
    void readsSamplesAsTheirPublishedRows(String name) throws Exception {
        MemorySegment file = Tables.load(sample(name + ".parquet"));
        List<Column> columns = Tables.columns(file);
        List<List<String>> rows = Tables.read(file);
        List<String> lines = Files.readAllLines(sample(name + "_expect.csv"));
        assertThat(rows).hasSize(lines.size() - 1);
        Splitter fields = Splitter.onPattern(",(?=([^\"]*\"[^\"]*\")*[^\"]*$)");
        for (int row = 0; row < rows.size(); row++) {
            List<String> actual = new ArrayList<>();
            for (Column column : columns) {
                actual.add(Tables.text(column.type(), rows.get(row).get(actual.size())));
            }
            assertThat(actual)
                    .isEqualTo(fields.splitToStream(lines.get(row + 1))
                            .map(field -> field.isEmpty() ? "NULL" : field.replace("\"", ""))
                            .toList());
        }
    }

    @Test
    void readsThreeFramingsOfLz4Alike() throws Exception {
        List<List<String>> raw = Tables.read(Tables.load(sample("lz4_raw_compressed.parquet")));
        assertThat(Tables.read(Tables.load(sample("hadoop_lz4_compressed.parquet"))))
                .isEqualTo(raw);
        assertThat(Tables.read(Tables.load(sample("non_hadoop_lz4_compressed.parquet"))))
                .isEqualTo(raw);
    }

    @Test
    void readsSplitStreamsAsTheirPlainTwins() throws Exception {
        List<List<String>> rows = Tables.read(Tables.load(sample("byte_stream_split_extended.gzip.parquet")));
        assertThat(rows).hasSize(200).allSatisfy(row -> {
            for (int column = 0; column < row.size(); column += 2) {
                assertThat(row.get(column + 1)).isEqualTo(row.get(column));
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"datapage_v2.snappy", "nested_maps.snappy"})
    void readsNestedSamplesAsParquetJavaDoes(String name) throws Exception {
        Path path = sample(name + ".parquet");
        MemorySegment file = Tables.load(path);
        assertThat(Tables.read(file))
                .isNotEmpty()
                .isEqualTo(LibraryReader.read(Files.readAllBytes(path), Tables.columns(file)));
    }

    /** One has a deprecated minimum of 2.00, by which DuckDB finds no row for its 1.00. DuckDB and Spark fail on the other. */
    @Test
    void samplesReadBackUnlessAQueryMissesARow() throws Exception {
        List<String> refused = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(sample(""), "*.parquet")) {
            for (Path path : paths) {
                String name = path.getFileName().toString();
                if (!name.contains("corrupt")
                        && Tables.readAsArchive(Tables.load(path)).deferred() != null) {
                    refused.add(name);
                }
            }
        }
        assertThat(refused)
                .containsExactlyInAnyOrder("fixed_length_decimal.parquet", "non_hadoop_lz4_compressed.parquet");
        try (Connection duckDb = Tables.duckDb();
                Statement statement = duckDb.createStatement();
                ResultSet found = statement.executeQuery(
                        "FROM '%s' WHERE value = 1.00".formatted(sample("fixed_length_decimal.parquet")))) {
            assertThat(found.next()).isFalse();
        }
    }

    @Test
    void describesAFile() throws Exception {
        FileDescription description = ParquetReader.describe(Tables.load(sample("int32_decimal.parquet")));
        assertThat(description.rows()).isEqualTo(24);
        assertThat(description.columns())
                .containsExactly(new FileDescription.FileColumn(
                        "value", new Column("value", ColumnType.DECIMAL), "INT32 DECIMAL(4,2)"));
    }

    @ParameterizedTest
    @CsvSource({"datapage_v1-corrupt-checksum.parquet,CRC", "uniform_encryption.parquet.encrypted,encrypted"})
    void refusesSamplesByName(String name, String cause) throws Exception {
        MemorySegment file = Tables.load(sample(name));
        assertThatThrownBy(() -> Tables.read(file))
                .isInstanceOf(FileFault.class)
                .hasMessageContaining(cause);
    }

    private static Path sample(String name) {
        assumeTrue(Files.isDirectory(SAMPLES), "the samples are absent");
        return SAMPLES.resolve(name);
    }
}
