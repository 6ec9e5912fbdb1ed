package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExplainLaterRowsTest {
    @Test
    void aRowIsShownBesideLaterRowsThatDoNotFitTheJob(@TempDir Path temporary) throws IOException, SQLException {
        var site = new SqlSite(temporary.toRealPath());
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id, 2024 AS year, 4711 AS n, {a: 1} AS s");
        site.write("arc/a.parquet", """
                FROM (VALUES (0, 2026, 0.5, {a: 1, b: 'x'}), (1, 2024, 4712, {a: 1, b: NULL}),
                (2, 2026, 1.5, {a: 1, b: 'y'})) t(id, year, n, s)""");
        site.describe(
                "year: int, n: int, s: 'struct<a: int>'",
                "path: 'src/shard={shard}/'",
                "path: arc/",
                "range: {column: year, before: 2025}");
        assertThat(site.outcome()).isEqualTo("MISMATCH");

        assertThat(site.run("explain", site.job(), "id=1", "--values").expect(0).out())
                .contains("4711", "4712")
                .containsPattern("archive +2 ");
    }
}
