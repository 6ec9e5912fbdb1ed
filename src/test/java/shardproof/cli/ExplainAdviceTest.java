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

    @Test
    void aRepairedFileIsNotExplainedByItsOldVerdict() throws IOException, SQLException {
        site.write("arc/a.parquet", "FROM (VALUES (1, 'old'), (1, 'old')) t(id, body)");
        assertThat(site.outcome()).isEqualTo("MISMATCH");
        assertThat(site.run("explain", site.job(), "id=1").expect(0).out()).contains("duplicate", "are equal");

        site.write("arc/a.parquet", "SELECT 1 AS id, 'old' AS body");

        Result told = site.run("explain", site.job(), "id=1").expect(3);
        assertThat(told.err()).contains("arc/a.parquet: has changed since the verdict; run verify");
        assertThat(told.out()).isEmpty();
    }

    @Test
    void keysPastTheCapAreSearchedFor() throws IOException, SQLException {
        String rows = "SELECT range::int AS id, 'old' AS body FROM range(4)";
        site.write("src/shard=0/a.parquet", rows);
        site.write("arc/a.parquet", rows);
        site.write("arc/retry.parquet", "FROM (VALUES (0, 'old'), (1, 'old'), (2, 'new'), (3, 'new')) t(id, body)");
        site.describe("body: string", "path: 'src/shard={shard}/'", "path: arc/", "offenderCap: 1");
        assertThat(site.outcome()).isEqualTo("MISMATCH");

        for (int id = 0; id < 4; id++) {
            assertThat(site.run("explain", site.job(), "id=" + id).expect(0).out())
                    .contains("arc/a.parquet", "arc/retry.parquet")
                    .contains(id < 2 ? "equal in every column" : "Columns that differ: body");
        }
        site.run("explain", site.job(), "id=4").expect(2);
    }

    @Test
    void aKeyPastTheCapThatLiesOnOneSideGetsTheSameCautionAsAListedOne() throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", "SELECT range::int AS id, 'old' AS body FROM range(0, 3)");
        site.write("arc/a.parquet", "SELECT range::int AS id, 'old' AS body FROM range(2, 5)");
        site.describe("body: string", "path: 'src/shard={shard}/'", "path: arc/", "offenderCap: 1");
        assertThat(site.outcome()).isEqualTo("MISMATCH");

        for (int id : new int[] {0, 1, 3, 4}) {
            assertThat(site.run("explain", site.job(), "id=" + id).expect(0).out())
                    .contains(id < 2 ? "not erased on purpose" : "may be the only copy");
        }
    }

    @Test
    void aShardThatIsTooLargeToSearchIsRefusedBeforeAnyFileIsRead() throws IOException, SQLException {
        String rows = "SELECT range::int AS id, 'old' AS body FROM range(2)";
        site.write("src/shard=0/a.parquet", rows);
        site.write("arc/a.parquet", rows);
        for (int retry = 0; retry < 2_000; retry++) {
            Files.copy(site.root().resolve("arc/a.parquet"), site.root().resolve("arc/retry-" + retry + ".parquet"));
        }
        site.describe("body: string", "path: 'src/shard={shard}/'", "path: arc/", "offenderCap: 1");
        assertThat(site.outcome()).isEqualTo("MISMATCH");
        assertThat(site.run("explain", site.job(), "id=0").expect(0).out()).contains("duplicate");

        Files.delete(site.root().resolve("src/shard=0/a.parquet"));

        assertThat(site.run("explain", site.job(), "id=1").expect(2).err()).contains("more than 2,000 files");
    }

    private String explainAfterANewExport() throws IOException, SQLException {
        Files.delete(site.root().resolve("src/shard=0/a.parquet"));
        site.write("src/shard=0/b.parquet", "SELECT 1 AS id, 'new' AS body");
        assertThat(site.outcome()).isEqualTo("MISMATCH");
        return site.run("explain", site.job(), "id=1").expect(0).out();
    }
}
