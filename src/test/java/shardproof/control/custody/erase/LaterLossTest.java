package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;

import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.SiteActs;

/** What the gate knew or was told before a loss lets no last copy of the lost rows go. */
class LaterLossTest extends OnErasures {
    @Test
    void aWaiverThatFoundNothingToGiveUpFreesNoSourceThatReturns() throws Exception {
        site.verifyAndRelease();
        site.move("source", "aside");
        passes();
        lose(3);
        assertThat(SiteActs.waiveNothing(site, 0).obligations()).isEmpty();

        site.move("aside", "source");
        site.verify();

        Site.assertRefused(site.release(0, null), Code.RELEASED_ROWS_AT_RISK);
        SiteActs.waive(site, 0);
        assertThat(site.deletable(0)).hasSize(2);
    }

    @Test
    void aCountOfDeletableFilesHoldsOnlyForItsOwnListing() throws Exception {
        site.write("job.yaml", Site.JOB + "range: {column: id, before: 5}");
        site.write(source(0) + "-later", Row.range(0, 9, 9));
        site.write(source(3) + "-later", Row.range(3, 9, 9));
        site.move(source(0), "source/shard=0/early/a");
        site.move(source(3), "source/shard=0/early/b");
        site.verifyAndRelease();
        site.move("source/shard=0/early", "trash");
        passes();
        lose(3);
        assertThat(site.deletable(0)).isEmpty();

        site.delete(source(0) + "-later");
        site.delete(source(3) + "-later");
        site.move("trash", "source/shard=0/early");

        Site.assertRefused(site.fetch(0), Code.RELEASED_ROWS_AT_RISK);
        Site.assertRefused(site.release(0, null), Code.RELEASED_ROWS_AT_RISK);
    }

    private void lose(int workspace) throws Exception {
        site.delete(archive(workspace));
        gone(workspace);
        passes();
        site.verify();
    }
}
