package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.source;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.control.custody.export.OnRestores;
import shardproof.ledger.Command;
import shardproof.ledger.VerdictCommand;
import shardproof.rules.Decision;
import shardproof.rules.Release;

class ReleasedBatchTest extends OnRestores {
    @Test
    void aMarkerThatTheDeletionHasTakenStopsNoRestoredRelease() throws IOException {
        for (int workspace : new int[] {0, 3}) {
            site.move(source(workspace), "source/shard=0/run-" + workspace + "/part.parquet");
            site.write("source/shard=0/run-" + workspace + "/more.parquet", List.<Row>of());
            site.write("source/shard=0/run-" + workspace + "/_SUCCESS", "");
        }
        site.verifyAndRelease();
        site.delete("source/shard=0/run-0/_SUCCESS");
        site.delete("source/shard=0/run-0/more.parquet");
        Path bundle = bundle();
        loseTheState();
        restore(bundle);

        site.verify();

        assertThat(site.release(0, null).refusal()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false"})
    void aBatchWithoutItsMarkerCountsOnlyIfItIsTheShardsAndTodaysReaderHasNotPassedIt(boolean passed, boolean own)
            throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.move(source(workspace), source(workspace).replace("source/", "source/run-" + workspace / 3 + "/"));
        }
        site.verifyAs(Site.JOB.replace("source/", "source/{*}/"));
        assertThat(site.deletable(1)).hasSize(2);
        site.append(new Command.AdmitWorker("worker"));
        site.append(new Command.Revoke("worker", new Command.Stamp("operator", "2027-01-07T00:00:00Z")));
        if (!passed) {
            var earlier =
                    new Release.Reading(Decision.READER - 1, site.shardState(1).sourceFiles());
            site.append(new VerdictCommand.ReadReleases(
                    site.job().name(),
                    List.of(new VerdictCommand.ReadRelease(1, site.shardState(1).generation(), earlier))));
            // A read that fails is no reading.
            site.store.always(WatchedStore.Moment.BEFORE_READ, "part-1.parquet", () -> {
                throw new IOException("access is denied");
            });
            site.verify();
            site.store.behave();
        }
        site.write("source/run-0/_SUCCESS", "");
        if (!own) {
            site.write("source/run-1/_SUCCESS", "");
            site.write("source/run-2/shard=2/part.parquet", Row.all(8));
        }

        assertThat(Site.code(site.verify(), 1)).isEqualTo(passed || !own ? null : Code.EXPORT_UNFINISHED);
    }
}
