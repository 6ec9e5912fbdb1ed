package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.JobStatus;
import shardproof.common.Jvm;
import shardproof.control.Site;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.reconcile.Verdict;

/** An archive file whose rows span many shards, in a JVM whose heap is smaller than the digests of all their buckets. */
@Tag("slow")
@Timeout(900)
class ManyShardsTest {
    private static final int SHARDS = 2000;
    private static final int ROWS = 1_000_000;

    @TempDir
    Path folder;

    @Test
    void itsShardsGetTheirVerdicts() throws Exception {
        write("all/part.parquet", LongStream.range(0, ROWS));
        write("shards/0/part.parquet", LongStream.iterate(0, id -> id < ROWS, id -> id + SHARDS));
        write("shards/1999/part.parquet", LongStream.iterate(1999, id -> id < ROWS + SHARDS, id -> id + SHARDS));
        Jvm.runOnSmallHeap(256, ManyShardsTest.class, folder).assertSucceeded();
    }

    static void main(String[] arguments) throws IOException {
        try (var site = new Site(Path.of(arguments[0]))) {
            site.write("job.yaml", """
                    name: notes
                    columns: {id: int}
                    key: [id]
                    shards: {count: %d, column: id, rule: modulo}
                    archive: {path: all/}
                    source: {path: 'shards/{shard}/'}
                    """.formatted(SHARDS));

            JobStatus status = site.verify(0, 1999);

            assertThat(status.shards().getFirst().verdict()).isEqualTo(Verdict.VERIFIED);
            assertThat(status.shards().getLast().offenders())
                    .singleElement()
                    .satisfies(missing -> assertThat(missing.key().get("id")).hasToString("1001999"));
        }
    }

    private void write(String name, LongStream ids) throws IOException {
        MoreFiles.createParentDirectories(folder.resolve(name));
        Files.write(
                folder.resolve(name),
                new TestFile(TestColumn.longs("id", ids.boxed().toArray())).bytes());
    }
}
