package shardproof.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.format.RowReader.BATCH_ROWS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.parquet.format.Encoding;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.format.ColumnValues;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.FileFormat;
import shardproof.format.RowReader;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.input.RowSource;
import shardproof.input.folder.FileRows;
import shardproof.job.FileRole;
import shardproof.job.JobFile;
import shardproof.job.ShardRule;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Tally;

/** Only the hashes of owed rows have something to be compared with, so they must vouch for the keys' words and fingerprints. */
class KeyErrorTest {
    @TempDir
    Path folder;

    private record Rows(List<Digest> digests, List<String> keys) {}

    /** The bit flips in the second batch, by when the hash has kept the terms of a dictionary's entries. */
    @ParameterizedTest
    @CsvSource({"3, 3", "12, 12", "3, 12", "3, 40", "40, 40", "3, 2100"})
    void aWrongWordOfAKeyChangesAHashOrFailsTheScan(int oneLength, int otherLength) throws Exception {
        Object[] values = IntStream.range(0, BATCH_ROWS + 2)
                .mapToObj(row -> row % 2 == 0 ? "a".repeat(oneLength) : "b".repeat(otherLength))
                .toArray();
        for (Encoding encoding : List.of(Encoding.PLAIN, Encoding.RLE_DICTIONARY)) {
            var file = FileContent.of(new TestFile(
                            TestColumn.text("tenant", values).encoded(encoding),
                            TestColumn.text("id", values).encoded(encoding))
                    .segment());
            Rows sound = scan(file, 0, _ -> {});
            for (int place = 0; place < 8; place++) {
                int row = place & 1;
                boolean first = (place & 2) == 0;
                try {
                    Rows found = scan(file, place >> 2, column -> {
                        long[] words = first
                                ? column.entries().firstWords()
                                : column.entries().secondWords();
                        words[column.indexes()[row]] ^= 1L << 62;
                    });
                    assertThat(found.equals(sound) || !found.digests().equals(sound.digests()))
                            .as("%s, place %d", encoding, place)
                            .isTrue();
                } catch (IllegalStateException e) {
                    assertThat(e).hasMessageContaining("a key");
                }
            }
        }
    }

    private Rows scan(FileContent file, int column, Consumer<ColumnValues> error) throws IOException, FileFault {
        JobFile job = JobFile.load(Files.writeString(folder.resolve("job.yaml"), """
                name: rows
                columns: {tenant: string, id: string}
                key: [tenant, id]
                source: {path: source/}
                archive: {path: archive/}
                """));
        var role = new FileRole.Data(FileRole.ARCHIVE, -1, Map.of());
        var sound = new FileRows(role, FileFormat.PARQUET, () -> file);
        RowSource erring =
                (reader, options, groups, choice, sink) -> sound.read(reader, options, groups, choice, batch -> {
                    if (batch.firstRow() > 0) {
                        error.accept(batch.values(column));
                    }
                    sink.accept(batch);
                });
        var rows = new Rows(new ArrayList<>(), new ArrayList<>());
        try (var scanner = new RowScanner(job.job(), ShardRule.of(job.job(), job.map()), new byte[32])) {
            scanner.scan(erring, role, RowReader.RowGroups.ALL, null, batch -> {
                rows.digests().add(Tally.digestOf(batch, 0, batch.size()));
                for (int row = 0; row < 2; row++) {
                    rows.keys().add(Arrays.toString(batch.keyWords(row)) + batch.keyFingerprints()[row]);
                }
                batch.confirmKeys();
            });
        }
        return rows;
    }
}
