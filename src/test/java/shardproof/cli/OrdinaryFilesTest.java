package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.common.ReadWarning;
import shardproof.input.table.Engines;
import tools.jackson.databind.JsonNode;

/** The archives of {@code ordinary_files.py}, which four writers make with their defaults. */
@Tag("slow")
@Tag("tools")
class OrdinaryFilesTest {
    private static final String COLUMNS = "month: string, score: float, day: date, until: timestamp";

    @TempDir
    private static Path folder;

    @BeforeAll
    static void write() throws Exception {
        for (String tool : List.of("writers", "spark")) {
            Engines.run(
                    folder,
                    tool,
                    "ordinary_files.py",
                    Map.of("TZ", "UTC", "PYTHONDONTWRITEBYTECODE", "1"),
                    folder,
                    tool);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "pyarrow, skipped-day bounded-nan guessed-folder",
        "duckdb, skipped-day guessed-folder",
        "spark, far-int96 skipped-day guessed-folder"
    })
    void anEqualArchiveIsReleasedWithItsWarnings(String writer, String kinds, @TempDir Path root) throws Exception {
        SqlSite site = site(root, "equal", writer);

        assertThat(Result.run("plan", site.job()).expect(0).out()).contains("Warning: column 'month'");
        Path evidence = root.resolve("evidence");
        assertThat(site.run("verify", site.job(), "--release", "--shards", "0", "--out", evidence)
                        .expect(0)
                        .out())
                .contains("Warning: column 'month'", ReadWarning.ADVICE);

        assertThat(site.verify().path("warnings").findValuesAsString("kind")).containsExactly(kinds.split(" "));
        String statement = Envelope.claimed(Files.readString(evidence.resolve("shard-0.certificate.json")));
        assertThat(Certificate.warningsIn(statement))
                .extracting(ReadWarning::kind)
                .containsExactly(kinds.split(" "));
        assertThat(Certificate.parse(statement).terms().at("/columns/month").asString())
                .isEqualTo("string");
        site.run("audit", site.job()).expect(0);
    }

    @Test
    void polarsWrongPageIndexIsStillRefused(@TempDir Path root) throws IOException {
        assertThat(site(root, "equal", "polars").outcome()).isEqualTo("read-back");
    }

    @ParameterizedTest
    @CsvSource({"pyarrow, false", "duckdb, false", "spark, false", "polars, true"})
    void aLostRowIsNamed(String writer, boolean unsound, @TempDir Path root) throws IOException {
        SqlSite site = site(root, "longer", writer);

        JsonNode shard = site.verify();

        assertThat(shard.path("verdict").asString()).isEqualTo("MISMATCH");
        assertThat(shard.path("offenders")).hasSize(1);
        assertThat(shard.at("/offenders/0/key/id").asString()).isEqualTo("100");
        assertThat(shard.path("reason").asString("").contains("page index")).isEqualTo(unsound);
        assertThat(site.run("offenders", site.job(), "--all", "--out", root.resolve("keys"))
                        .err())
                .contains("1 missing");
    }

    @Test
    void aClusterWarnsOnlyTheOriginsThatHaveTheValue(@TempDir Path root) throws Exception {
        var site = new SqlSite(root.toRealPath());
        for (String side : List.of("src/shard=", "arc/db=")) {
            site.write(side + "0/a.parquet", "SELECT 1 AS id, DATE '2024-01-05' AS day");
            site.write(side + "1/a.parquet", "SELECT 1 AS id, DATE '1582-10-10' AS day");
        }
        site.init().expect(0);
        try {
            Result result = Manual.bash("""
                    shardproof cluster up --dir cluster --controls 1 --workers 1
                    export SHARDPROOF_CREDENTIAL=$PWD/cluster/credentials/operator
                    shardproof verify job.yaml --release --shards 0-1 --server=$(jq -r .servers cluster/cluster.json)
                    """, site.root(), Map.of());
            assertThat(site.job()).content().contains("rule: origin");
            assertThat(result.expect(0).out())
                    .containsSubsequence("October 1582", ": shard 1.", "2 VERIFIED; 2 released");
        } finally {
            Result.run("cluster", "down", "--dir", site.root().resolve("cluster"));
        }
    }

    @Test
    void anExportWithoutColumnsIsCalledSo(@TempDir Path root) throws IOException {
        assertThat(site(root, "bare", "pyarrow").verify().path("reason").asString())
                .contains("has no columns");
    }

    private static SqlSite site(Path root, String source, String writer) throws IOException {
        var site = new SqlSite(root.toRealPath());
        site.describe(
                COLUMNS,
                "path: '%s/shard={shard}/'".formatted(folder.toRealPath().resolve(source)),
                "path: '%s/month={month}/'".formatted(folder.toRealPath().resolve(writer)),
                "");
        return site;
    }
}
