package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExplainAdviceTest {
    private SqlSite site;

    @BeforeEach
    void writeBothSides(@TempDir Path temporary) throws IOException, SQLException {
        site = new SqlSite(temporary.toRealPath());
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id, 'old' AS body");
        site.write("arc/a.parquet", "SELECT 1 AS id, 'old' AS body");
        site.describe("body: string");
    }

    @Test
    void anAlteredKeyOfAReleasedShardIsToBeKept() throws IOException, SQLException {
        site.run("verify", site.job(), "--shard", 0, "--release").expect(0);

        assertThat(explainAfterANewExport()).contains("altered", "so keep it");
    }

    @Test
    void soIsOneOfASourceThatWasOnlyChecked() throws IOException, SQLException {
        site.run("verify", site.job()).expect(0);
        Path certificate = Files.writeString(
                site.root().resolve("0.json"),
                site.run("certificate", site.job(), "--shard", 0).expect(0).out());
        site.run("check", certificate, "--shard", 0).expect(0);

        assertThat(explainAfterANewExport()).contains("altered", "so keep it");
    }

    @Test
    void anyOtherMayBeRepaired() throws IOException, SQLException {
        assertThat(explainAfterANewExport()).contains("altered").doesNotContain("keep");
    }

    @Test
    void aCopyOutsideTheRangeIsToBeKeptAndIsNotCompared() throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id, 2024 AS year, 5 AS n");
        site.write("arc/a.parquet", "FROM (VALUES (1, 2024, 5), (1, 2023, 0.5), (1, 2024, 5)) t(id, year, n)");
        site.describe(
                "year: int, n: int", "path: 'src/shard={shard}/'", "path: arc/", "range: {column: year, from: 2024}");
        assertThat(site.outcome()).isEqualTo("MISMATCH");

        assertThat(site.run("explain", site.job(), "id=1").expect(0).out())
                .containsPattern("archive +1 (?s:.*)archive +3 ")
                .doesNotContainPattern("archive +2 ")
                .containsPattern("Keep row 2 of .*arc/a.parquet: .*outside the job's range")
                .contains("equal in every column");
    }

    private String explainAfterANewExport() throws IOException, SQLException {
        Files.delete(site.root().resolve("src/shard=0/a.parquet"));
        site.write("src/shard=0/b.parquet", "SELECT 1 AS id, 'new' AS body");
        assertThat(site.outcome()).isEqualTo("MISMATCH");
        return site.run("explain", site.job(), "id=1").expect(0).out();
    }
}
