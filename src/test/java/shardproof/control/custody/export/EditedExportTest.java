package shardproof.control.custody.export;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.code;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;

/** An edit of a job's paths or of its {@code skip} neither hides nor stretches what was released. */
class EditedExportTest extends OnSite {
    private static final String SKIPPING = Site.JOB + "  skip: [part-3.parquet]\n";

    @Test
    void aReleasedFileWithRowsCannotBeSkipped() throws IOException {
        site.verifyAndRelease();

        assertThat(code(site.verifyAs(SKIPPING), 0)).isEqualTo(Code.SKIP_HOLDS_ROWS);
    }

    @Test
    void norIsItPrintedInTheMiddleOfADeletion() throws IOException {
        site.verifyAndRelease();
        site.delete(source(0));
        site.delete(source(1));

        assertThat(verdicts(site.verifyAs(SKIPPING))).containsExactly(REFUSED, VERIFIED, VERIFIED);
        assertThat(site.release(0, null).code()).isEqualTo(Code.NOT_VERIFIED);
        assertThat(site.deletable(1)).containsExactly(source(4));
    }

    @Test
    void aSkipDoesNotHideThatReleasedRowsAreGone() throws IOException {
        site.move("archive", "backfill");
        site.move("backfill", "archive/_backfill");
        site.verifyAs(Site.JOB.replace("archive/", "archive/_backfill/"));
        site.verifyAndRelease();
        site.delete("archive");
        site.delete("source");
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.writeBoth(workspace, Row.range(workspace, 11, 14));
        }

        assertThat(verdicts(site.verifyAs(Site.JOB.replace("source:", "  skip: ['_*']\nsource:"))))
                .containsOnly(REFUSED);
    }

    @Test
    void anEmptyReleaseDoesNotStandInForAnExportThatIsAbsent() throws IOException {
        site.delete("source/shard=1");
        site.delete(archive(1));
        site.delete(archive(4));
        site.verifyAs(Site.JOB + "  shards:\n    1: {rows: 0}");
        site.verifyAndRelease();
        assertThat(verdicts(site.verifyAs(Site.JOB))).containsOnly(VERIFIED);

        assertThat(verdicts(site.verifyAs(Site.JOB + "  shards:\n    1: {path: later/}")))
                .containsExactly(VERIFIED, REFUSED, VERIFIED);
    }
}
