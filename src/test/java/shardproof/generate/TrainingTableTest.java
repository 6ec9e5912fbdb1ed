package shardproof.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.cli.Main;
import shardproof.common.Json;

@Tag("slow")
class TrainingTableTest {
    /** The build ignores the training's verdicts, so a table that is refused would only make every run slower. */
    @Test
    void everyFileIsReadAndOnlyTheDamagedRowsOffend(@TempDir Path root) throws IOException {
        for (TrainingTable table : TrainingTable.ALL) {
            Path folder = root.resolve(table.name());
            table.write(folder);
            var out = new StringWriter();
            String[] call = {"verify", folder + "/job.yaml", "--state", folder + "/state", "--json"};
            Main.run(new PrintWriter(out), new PrintWriter(Writer.nullWriter()), call);

            int each = table.damagedRows() / table.shards();
            assertThat(Json.MAPPER.readTree(out.toString()).path("shards"))
                    .hasSize(table.shards())
                    .allMatch(shard -> shard.path("verdict").asString().equals("MISMATCH"))
                    .allSatisfy(shard -> assertThat(shard.path("totals"))
                            .as("%s: %s", table.name(), shard.path("reason"))
                            .hasToString("{\"missing\":%s,\"altered\":%s}".formatted(each, each)));
        }
    }
}
