package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;

class DroppedDecisionTest extends OnSite {
    @Test
    void aRefusalDoesNotOutlastItsFileBecauseALiveArchiveChangesDuringTheNextRun() throws IOException {
        String halfWritten = "archive/workspace=0/half.parquet";
        site.write(halfWritten, "PAR1");
        assertThat(verdicts(site.verifyAs(Site.JOB.replace("source:", "  live: true\nsource:"))))
                .containsOnly(REFUSED);
        site.delete(halfWritten);

        // The second listing is the one that comes before the verdicts.
        site.store.once(WatchedStore.Moment.BEFORE_LISTING, "/archive/", 2, () -> site.write(archive(1), Row.all(1)));

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }
}
