package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.job.JobFile;

/** pyarrow and DuckDB file the rows whose partition column is the empty string under {@code name=}. */
class InitEmptyValuesTest {
    /** The folders hold the source's column {@code region}, or a column that the source lacks. */
    @ParameterizedTest
    @CsvSource({
        "region, eu, region={region}/ws={ws}/",
        "region, '', region={region}/ws={ws}/",
        "origin, eu, origin={*}/ws={ws}/"
    })
    void anEmptyValueKeepsItsFoldersLabel(String label, String first, String pattern, @TempDir Path temporary)
            throws IOException, SQLException {
        var site = new SqlSite(temporary.toRealPath());
        String region = label.equals("region") ? ", region" : "";
        site.write(
                "src/shard=0/a.parquet",
                "SELECT id, ws%s FROM (VALUES (1, 7, '%s'), (2, 8, '')) t(id, ws, region)".formatted(region, first));
        site.write("arc/%s=%s/ws=7/a.parquet".formatted(label, first), "SELECT 1 AS id");
        site.write("arc/%s=/ws=8/a.parquet".formatted(label), "SELECT 2 AS id");

        site.init().expect(0);

        assertThat(JobFile.load(site.job()).job().archivePath()).endsWith("/arc/" + pattern);
        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }
}
