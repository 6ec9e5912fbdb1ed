package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The table has a column named {@code shard}, which is not the job's shard and lies only in the archive's folders. */
class ColumnNamedShardTest {
    private SqlSite site;

    @BeforeEach
    void writeBothSides(@TempDir Path temporary) throws IOException, SQLException {
        site = new SqlSite(temporary.toRealPath());
        site.write("src/a.parquet", "FROM (VALUES (1, 7), (2, 8)) t(id, shard)");
        site.write("arc/shard=7/a.parquet", "SELECT 1 AS id");
        site.write("arc/shard=8/a.parquet", "SELECT 2 AS id");
    }

    @Test
    void initDescribesItAndItsValuesAreCompared() throws IOException {
        site.init().expect(0);
        assertThat(site.job()).content().contains("shard={column.shard}/");
        assertThat(site.outcome()).isEqualTo("VERIFIED");

        Files.move(site.root().resolve("arc/shard=8"), site.root().resolve("arc/shard=9"));
        assertThat(site.outcome()).isEqualTo("MISMATCH");
    }

    @Test
    void shardAloneIsStillTheShardsNumber() throws IOException, SQLException {
        site.write("other/part-0/a.parquet", "FROM (VALUES (1, 7), (2, 8)) t(id, shard)");
        site.describe("shard: int", "path: src/", "path: 'other/part-{shard}/'", "");

        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{column.shard}", "{column.shard:01}"})
    void noEditLeavesTheReleasedFoldersUncompared(String placeholder) throws IOException {
        site.describe("shard: int", "path: src/", "path: 'arc/shard=" + placeholder + "/'", "");
        site.run("verify", site.job(), "--shard", 0, "--release").expect(0);
        site.describe("shard: int", "path: src/", "path: 'arc/{*}/'", "optional: [shard]");

        assertThat(site.run("verify", site.job()).expect(2).err()).contains("read as NULL");
    }
}
