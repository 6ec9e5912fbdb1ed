package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.JobStatus;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;

/** A second job moves a released archive, whose files are then deleted. */
class MovedArchiveTest extends OnSite {
    @BeforeEach
    void move() throws IOException {
        site.verifyAndRelease();
        site.delete("source");
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write("cold/part-" + workspace, Row.all(workspace).reversed());
        }
        site.write(
                "job.yaml",
                Site.JOB
                        .replace("notes", "moving")
                        .replace("count: 3", "count: 6")
                        .replace("archive/workspace={workspace}/", "cold/")
                        .replace("source/shard=", "archive/workspace="));
        assertThat(Site.verdicts(site.verifyAndRelease())).containsOnly(VERIFIED);
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.delete(Site.archive(workspace));
        }
        site.write("job.yaml", Site.JOB);
    }

    @Test
    void theFirstJobsAuditFollowsItsRows() throws Exception {
        JobStatus audited = new Auditor(site).audit(null);
        assertThat(Auditor.findings(audited)).containsExactly("0 VERIFIED", "1 VERIFIED", "2 VERIFIED");

        Path bundle = new Auditor(site).bundle();
        assertThat(new Auditor(site).findings(bundle)).isEqualTo(Auditor.findings(audited));

        site.write("cold/part-2", Row.altered(2));
        assertThat(new Auditor(site).findings(bundle))
                .containsExactly("0 VERIFIED", "1 VERIFIED", "2 released-rows-differ");
        site.rot("cold/part-4", Row.file(Row.altered(4).reversed()).bytes());

        assertThat(new Auditor(site).findings())
                .containsExactly("0 VERIFIED", "1 released-rows-differ", "2 released-rows-differ");
    }

    @Test
    void itsVerifyCallsNoRowLost() {
        assertThat(site.verify().shards())
                .hasSize(3)
                .allMatch(shard -> shard.code() == Code.ARCHIVE_ABSENT && !shard.lacksReleasedRows());
    }
}
