package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.common.Given.given;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.KnownBug;

/** Open bugs of single commands, on a job of a few rows. */
class OpenCommandsTest {
    private SqlSite site;

    @BeforeEach
    void create(@TempDir Path root) throws IOException {
        site = new SqlSite(root.toRealPath());
    }

    @Test
    @KnownBug("with the count 0, a mistyped path leaves a released shard VERIFIED beside a late file")
    void aMistypedPathHidesNoLateFile() throws Exception {
        Files.delete(given(this::releaseTwoFiles));
        Files.delete(site.root().resolve("src/b.parquet"));
        site.write("src/late.parquet", row(3));
        site.describe("v: string", "path: scr/, rows: 0", "path: arc/", "");

        assertThat(site.outcome()).isNotEqualTo("VERIFIED");
    }

    @Test
    @KnownBug("a chmod of a half-deleted source gets its shard refused")
    void aHalfDeletedSourceMayChangeItsMode() throws Exception {
        given(() -> {
            Files.delete(releaseTwoFiles());
            assertThat(site.outcome()).isEqualTo("VERIFIED");
        });

        Files.setPosixFilePermissions(
                site.root().resolve("src/b.parquet"), PosixFilePermissions.fromString("r--------"));

        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    /** Returns the first file of the source. */
    private Path releaseTwoFiles() throws Exception {
        Path first = writeTwoFiles();
        site.run("verify", site.job(), "--release", "--shards", 0).expect(0);
        return first;
    }

    private Path writeTwoFiles() throws Exception {
        site.describe("v: string", "path: src/, rows: 2", "path: arc/", "");
        site.write("arc/a.parquet", row(1) + " UNION ALL " + row(2));
        site.write("src/b.parquet", row(2));
        return site.write("src/a.parquet", row(1));
    }

    private static String row(int id) {
        return "SELECT " + id + " AS id, 'text' AS v";
    }
}
