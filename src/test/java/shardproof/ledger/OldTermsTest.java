package shardproof.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.ledger.TestLedger.STAMP;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.certificate.BadEvidenceException;
import shardproof.control.custody.export.JobExport;
import shardproof.job.Job;
import shardproof.row.Column;
import shardproof.row.ColumnType;

class OldTermsTest {
    @Test
    void aReleaseOfTheOldestBundlesGetsItsTermsThoughTheJobHasGainedAColumn() throws IOException, BadEvidenceException {
        JobExport export =
                JobExport.parse(Files.readAllBytes(Path.of("src/test/resources/format-2-0.3.0/terms/export.json")));
        Job job = export.job();
        Job wider = job.withColumns(
                Stream.concat(job.columns().stream(), Stream.of(new Column("later", ColumnType.STRING)))
                        .toList(),
                List.of("later"));
        var test = new TestLedger();
        test.apply(new Command.Restore(
                test.context(job), Map.of(0, export.releases().get(0)), false, STAMP));
        test.submit(wider);

        test.apply(new Command.Restore(
                test.context(job), Map.of(1, export.releases().get(1)), false, STAMP));

        JobState state = test.ledger.state(job.name());
        assertThat(state.job()).isEqualTo(wider);
        assertThat(state.shard(1).release().terms())
                .isNotNull()
                .isEqualTo(state.shard(0).release().terms());
    }
}
