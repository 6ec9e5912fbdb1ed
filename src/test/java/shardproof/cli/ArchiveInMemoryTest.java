package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restart empties a tmpfs, however often it was synced. */
class ArchiveInMemoryTest {
    private static final Path MEMORY = Path.of("/dev/shm");
    private static final String ROWS = "SELECT 1 AS id, 'a' AS title";

    @Test
    void onlyTheArchiveMustLieOnADisk(@TempDir Path root) throws Exception {
        assumeTrue(Files.isWritable(MEMORY) && Files.getFileStore(MEMORY).type().equals("tmpfs"));
        Path memory = Files.createTempDirectory(MEMORY, "shardproof");
        try {
            Path disk = root.resolve("disk");
            assertThat(release(new SqlSite(root.resolve("first")), disk.resolve("src"), memory.resolve("arc")))
                    .satisfies(refused -> assertThat(refused.err()).contains("archive-not-durable"))
                    .satisfies(refused -> assertThat(refused.out()).isEmpty());
            assertThat(release(new SqlSite(root.resolve("second")), memory.resolve("src"), disk.resolve("arc"))
                            .out())
                    .contains(memory.resolve("src/f.parquet").toString());
        } finally {
            MoreFiles.deleteRecursively(memory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static Result release(SqlSite site, Path source, Path archive) throws Exception {
        Files.createDirectories(site.root());
        site.write(source + "/f.parquet", ROWS);
        site.write(archive + "/f.parquet", ROWS);
        site.describe("title: string", "shards: {0: {path: '" + source + "/'}}", "path: '" + archive + "/'", "");
        assertThat(site.outcome()).isEqualTo("VERIFIED");
        Path certificate = Files.writeString(
                site.root().resolve("0.json"),
                site.run("certificate", site.job(), "--shard", 0).out());
        return site.run("release", certificate, "--shard", 0);
    }
}
