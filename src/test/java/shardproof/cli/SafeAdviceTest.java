package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** An operator who does as the messages and lists say loses no row. */
class SafeAdviceTest {
    private static final String SOURCE = "path: 'src/shard={shard}/'";
    private static final String ALL_EQUAL = "The copies are equal in every column.";

    private SqlSite site;

    @BeforeEach
    void makeSite(@TempDir Path temporary) throws IOException {
        site = new SqlSite(temporary.toRealPath());
        site.describe("body: string");
    }

    @ParameterizedTest
    @CsvSource({"8, true", "9, false", "20, false"})
    void explainCallsCopiesEqualOnlyIfItHasReadEveryFile(int files, boolean whole) throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", row(1));
        Path first = site.write("arc/0.parquet", row(1));
        for (int file = 1; file < files; file++) {
            Files.copy(first, first.resolveSibling(file + ".parquet"));
        }
        String said = explain();
        assertThat(said.contains(ALL_EQUAL)).isEqualTo(whole);
        assertThat(said.contains("NOT compared")).isEqualTo(!whole);
    }

    @ParameterizedTest
    @CsvSource({"a, " + ALL_EQUAL, "new, Columns that differ: body"})
    void explainComparesEveryCopyInAFile(String last, String finding) throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", row(1));
        site.write("arc/a.parquet", "SELECT 1 AS id, IF(i < 39, 'a', '" + last + "') AS body FROM range(40) t(i)");
        assertThat(explain()).contains(finding, "more copies");
    }

    @Test
    void explainDoesNotSpeakForUncomparedColumns() throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", row(1));
        site.write("arc/a.parquet", "SELECT 1 AS id, 'a' AS body, i AS note FROM range(2) t(i)");
        site.describe("body: string", SOURCE, "path: arc/, uncompared: [note]", "");
        assertThat(explain()).contains("leaves uncompared").doesNotContain(ALL_EQUAL);
    }

    @Test
    void oneSidesFilesDoNotCrowdOutTheOthers() throws IOException, SQLException {
        Path first = site.write("src/shard=0/0.parquet", row(1));
        for (int file = 1; file < 20; file++) {
            Files.copy(first, first.resolveSibling(file + ".parquet"));
        }
        for (int file = 0; file < 3; file++) {
            site.write("arc/" + file + ".parquet", row(1));
        }
        JsonNode offender = site.verify().path("offenders").path(0);
        assertThat(offender.path("sourceFiles")).hasSize(8);
        assertThat(offender.path("archiveFiles")).hasSize(3);
        assertThat(offender.path("allFiles").asBoolean()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHalfDeletedShardIsNeverToldToGoOnWithoutARelease(boolean archiveLosesRows) throws IOException, SQLException {
        for (int id = 1; id <= 3; id++) {
            site.write("src/shard=0/" + id + ".parquet", row(id));
            site.write("arc/" + id + ".parquet", row(id));
        }
        site.run("verify", site.job(), "--release", "--shard", 0).expect(0);
        Files.delete(site.root().resolve("src/shard=0/1.parquet"));
        Files.delete(site.root().resolve("src/shard=0/2.parquet"));
        site.write("src/shard=0/late.parquet", row(9));
        if (archiveLosesRows) {
            Files.delete(site.root().resolve("arc/3.parquet"));
        }
        JsonNode shard = site.verify();
        assertThat(shard.path("code").asString()).isEqualTo("released-rows-at-risk");
        assertThat(shard.path("reason").asString())
                .containsIgnoringCase("delete no more")
                .contains(
                        archiveLosesRows
                                ? "holds only 2 rows in all, but owes 3"
                                : "until a release prints them again");
        site.run("audit", site.job()).expect(archiveLosesRows ? 1 : 0);
    }

    @Test
    void aMissingKeysCopyOutsideTheRangeIsToBeKept() throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id, 2025 AS year");
        site.write("arc/a.parquet", "SELECT 1 AS id, 2024 AS year");
        site.describe("year: int", SOURCE, "path: arc/", "range: {column: year, from: 2025}");
        assertThat(site.verify().path("reason").asString()).contains("outside the range", "so keep it");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void underARangeNeitherCheckNorManifestPassesForAListToDelete(boolean ranged) throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", ranged ? row(1) + " UNION ALL " + row(20) : row(1));
        site.write("arc/a.parquet", row(1));
        site.describe("body: string", SOURCE, "path: arc/", ranged ? "range: {column: id, before: 10}" : "");
        site.run("verify", site.job()).expect(0);
        Path saved = site.root().resolve("saved");
        site.run("certificate", site.job(), "--shard", 0, "--out", saved).expect(0);

        for (Result result : List.of(site.run("check", saved, "--shard", 0), site.run("manifest", site.job()))) {
            assertThat(result.expect(0).err().contains("only the files that `release` prints"))
                    .isEqualTo(ranged);
        }
    }

    @Test
    void aJobsOwnCountsLicenseNoDelete() throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id, 1 AS inserted, 20 AS ts");
        site.write("arc/a.parquet", "SELECT 1 AS id, 1 AS ts, 20 AS event");
        site.describe(
                "ts: int, event: int",
                SOURCE + ", rows: 1, names: {ts: inserted, event: ts}",
                "path: arc/",
                "range: {column: ts, before: 10}");
        Path saved = site.root().resolve("saved");
        assertThat(site.run("verify", site.job(), "--release", "--shard", 0, "--out", saved)
                        .expect(0)
                        .err())
                .contains("no DELETE")
                .doesNotContain("< 10");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusedShardKeepsNoEarlierList(boolean byVerify) throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", row(1));
        site.write("arc/a.parquet", row(1));
        Path saved = site.root().resolve("saved");
        Object[] verify = {"verify", site.job(), "--release", "--shard", 0, "--out", saved};
        site.run(verify).expect(0);
        Object[] again = byVerify ? verify : new Object[] {"release", saved, "--shard", 0, "--out", saved};
        site.run(again).expect(0);
        assertThat(saved.resolve("shard-0.files0")).content().contains("a.parquet");

        site.write("src/shard=0/a.parquet", row(1) + " UNION ALL " + row(2));
        site.run(again).expect(1);
        assertThat(saved.resolve("shard-0.files0")).doesNotExist();
        assertThat(saved.resolve("shard-0.receipt.json")).exists();
    }

    @ParameterizedTest
    @CsvSource({
        "release FOLDER --shard 0 --jbo job.yaml --out FOLDER, true",
        "release FOLDER --sql dorp --shard 0 --out FOLDER, true",
        "release FOLDER --shard 0 --shard 0 --out FOLDER, true",
        "release --shard 0 --out=FOLDER, true",
        "release FOLDER --shrad 0 --out FOLDER, true",
        "release FOLDER --shard zero --out FOLDER, true",
        "verify JOB --relaese --shard 0 --out FOLDER, true",
        "verify JOB --release --out FOLDER, true",
        "verify JOB --shard 0 --out FOLDER, true",
        "release FOLDER --shard --out FOLDER, true",
        "--shard 0 release FOLDER --out FOLDER, true",
        "release FOLDER --shard 1 --jbo job.yaml --out FOLDER, true",
        "relaese FOLDER --shard 0 --out FOLDER, true",
        "release FOLDER --shard 1 --sql-allow slot --out FOLDER, false"
    })
    void aMistypedReleaseKeepsNoEarlierListOfTheShardsThatItMayMean(String call, boolean meant)
            throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", row(1));
        site.write("arc/a.parquet", row(1));
        Path saved = site.root().resolve("saved");
        Object[] release = {"verify", site.job(), "--release", "--shard", 0, "--out", saved};
        site.run(release).expect(0);
        Files.writeString(saved.resolve("shard-0.sql"), "DELETE");

        site.run(Arrays.stream(call.split(" "))
                        .map(word -> word.replace("FOLDER", saved.toString())
                                .replace("JOB", site.job().toString()))
                        .toArray())
                .expect(2);
        assertThat(saved.resolve("released.files.jsonl")).doesNotExist();
        assertThat(Files.notExists(saved.resolve("shard-0.files0"))).isEqualTo(meant);
        assertThat(Files.notExists(saved.resolve("shard-0.sql"))).isEqualTo(meant);
        assertThat(saved.resolve("shard-0.receipt.json")).exists();

        site.run(release).expect(0);
        assertThat(saved.resolve("released.files.jsonl")).content().contains("a.parquet");
    }

    private String explain() {
        assertThat(site.outcome()).isEqualTo("MISMATCH");
        return site.run("explain", site.job(), "id=1").expect(0).out();
    }

    private static String row(int id) {
        return "SELECT " + id + " AS id, 'a' AS body";
    }
}
