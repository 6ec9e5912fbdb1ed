package shardproof.input.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.Code;
import shardproof.format.Tables;
import shardproof.input.Inputs;
import shardproof.input.folder.FolderInput;
import shardproof.input.table.Engines;
import shardproof.input.table.TableProjection;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.job.QueryEngine;
import shardproof.job.TableSettings;
import shardproof.store.S3Server;
import shardproof.store.Store;
import shardproof.store.Stores;

/** A table that pyiceberg writes to S3 through a real REST catalog, held to pyiceberg's own reading of it. */
@Tag("slow")
@Tag("tools")
class SeaweedCatalogTest {
    @Test
    void readsAsPyicebergDoes(@TempDir Path folder) throws Exception {
        Path answerFile = Files.createDirectory(folder.resolve("answer")).resolve("rows.parquet");
        try (S3Server server = S3Server.withCatalog();
                Store store = Stores.open(server.environment())) {
            Map<String, String> variables = server.environment();
            String location =
                    Engines.run(folder, "pyiceberg", "pyiceberg_table.py", variables, server.catalog(), answerFile);
            Job answer = Inputs.job(answerFile.getParent().toString(), Tables.columns(Tables.load(answerFile)));
            List<String> expected = new Inputs(answer, store).rows(new FolderInput(new Layout(answer), store::listing));

            Inputs reader = new Inputs(Inputs.job(location, answer.columns()), store);
            URI url = server.catalog().resolve("/v1/lake/namespaces/history/tables/revisions");
            RestCatalog catalog = new RestCatalog(url, () -> store.sign(location + "/", url, "s3"));
            IcebergInput input = new IcebergInput(TableProjection.of(reader.job()), store, catalog, 1);
            assertThat(reader.refusal(input)).as("Spark misses these UUIDs").isEqualTo(Code.READ_BACK);
            reader = new Inputs(
                    Inputs.inTable(reader.job(), TableSettings.Format.ICEBERG, List.of(QueryEngine.SPARK)), store);
            assertThat(reader.rows(input)).hasSize(58).containsExactlyInAnyOrderElementsOf(expected);

            assertThat(reader.refusal(new IcebergInput(TableProjection.of(reader.job()), store, null, 1)))
                    .isEqualTo(Code.TABLE_UNSUPPORTED);
            store.delete(Inputs.splits(input).getFirst().file().path());
            assertThat(reader.refusal(input)).isEqualTo(Code.TABLE_DAMAGED);
        }
    }
}
