package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.store.S3Server;

/** The manual's page on tables, with pyiceberg, deltalake, a REST catalog and a cluster. */
@Tag("slow")
@Tag("tools")
class TablesPageTest {
    @Test
    void anExportIsReleasedIntoEitherFormatAndALossIsFound(@TempDir Path root) throws Exception {
        Result.of(Result.process(Path.of("."), "scripts/install-tools", "pyiceberg", "deltalake"))
                .expect(0);
        try (S3Server server = S3Server.withCatalog()) {
            Map<String, String> environment = new HashMap<>(server.environment());
            environment.put("AWS_CONFIG_FILE", root + "/absent");
            environment.put("AWS_SHARED_CREDENTIALS_FILE", root + "/absent");
            environment.put("CATALOG", server.catalog().toString());

            Result result = Manual.run("tables.md", root, environment).expect(0);

            for (String job : List.of("iceberg", "delta")) {
                assertThat(result.out())
                        .containsSubsequence(
                                "format: " + job,
                                job + ": 2 VERIFIED.",
                                "\ns3://shardproof/exports/" + job,
                                job + ": 2 VERIFIED; 2 released",
                                job + ": 1 VERIFIED, 1 MISMATCH",
                                job + ": 2 VERIFIED; 2 released");
            }
            assertThat(Manual.bash("aws s3 ls --recursive s3://shardproof/", root, environment)
                            .expect(0)
                            .out())
                    .doesNotContainPattern(" exports/.*parquet");
        } finally {
            Result.run("cluster", "down", "--dir", root.resolve("cluster"));
        }
    }
}
