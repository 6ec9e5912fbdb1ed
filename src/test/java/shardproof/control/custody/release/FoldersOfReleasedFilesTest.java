package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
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

/** A half-deleted shard, whose release did not compare the column that a folder of its files holds. */
class FoldersOfReleasedFilesTest extends OnSite {
    private static final String LEFT_OUT = Site.JOB + "  uncompared: ['region=']\n";

    private void releaseAndDeleteHalf(String folder, String job) throws IOException {
        site.move(source(1), "source/shard=1/" + folder + "/part.parquet");
        site.verifyAs(job);
        assertThat(site.deletable(1)).hasSize(2);
        site.delete(source(4));
    }

    @Test
    void theColumnDoesNotPassForNullOnceItIsAdded() throws IOException {
        releaseAndDeleteHalf("region=eu", LEFT_OUT);
        assertThat(verdicts(site.verifyAs(withOptional(Site.JOB, "region"))))
                .containsExactly(VERIFIED, REFUSED, VERIFIED);
        assertThat(site.release(1, null).code()).isEqualTo(Code.NOT_VERIFIED);
    }

    @Test
    void anotherColumnMayBeAdded() throws IOException {
        releaseAndDeleteHalf("region=eu", LEFT_OUT);
        assertThat(verdicts(site.verifyAs(withOptional(LEFT_OUT, "mood")))).containsOnly(VERIFIED);
        assertThat(site.deletable(1)).hasSize(1);
    }

    @Test
    void filesThatEditedSettingsCannotReadWaitForTheFormerOnes() throws IOException {
        releaseAndDeleteHalf("region=eu", LEFT_OUT);
        assertThat(verdicts(site.verifyAs(Site.JOB))).containsOnly(VERIFIED);
        assertThat(site.release(1, null).refusal()).contains("former settings", "region");

        site.verifyAs(LEFT_OUT);
        assertThat(site.deletable(1)).hasSize(1);
    }

    @Test
    void aFolderThatTheReleaseHasComparedStopsNothing() throws IOException {
        releaseAndDeleteHalf("mood=__HIVE_DEFAULT_PARTITION__", withOptional(Site.JOB, "mood"));
        site.write(Site.archive(0), Row.all(0));

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.deletable(1)).hasSize(1);
    }

    private static String withOptional(String job, String column) {
        return job.replace("body: string}", "body: string, %s: string}\noptional: [%s]".formatted(column, column));
    }
}
