package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;

/** The audit of a backup leaves a temporary job with the same obligations. The backup is not their job's next home. */
class AuditedBackupTest extends OnSite {
    /** Its name sorts before those of temporary jobs. */
    private static final String JOB = Site.JOB.replace("notes", "accounts");

    @BeforeEach
    void releaseAShard() throws IOException {
        site.verifyAs(JOB);
        assertThat(site.release(0, null).code()).isNull();
    }

    @Test
    void theBackupMayBeReleasedIntoAnArchiveThatExpiresSooner() throws IOException {
        auditABackup();

        assertThat(releaseIntoAFleetingArchive("backup/").code()).isNull();
    }

    @Test
    void theArchiveToWhichTheJobHasMovedMayNot() throws IOException {
        copyTo("moved/");
        site.verify(1);
        auditABackup();

        Site.assertRefused(releaseIntoAFleetingArchive("moved/"), Code.RELEASED_ROWS_AT_RISK, "accounts", "moved/");
    }

    private void auditABackup() throws IOException {
        copyTo("backup/");
        Reply.Auditing audit = site.call(new Request.Audit(site.job(), null, null, false));
        var status = new Request.Status(audit.job().name(), audit.job(), List.of(0), true);
        Site.await(() -> site.call(status).finishedRun() >= audit.run());
        assertThat(verdicts(site.call(status))).containsExactly(VERIFIED);
    }

    /** The job file then names the copy. */
    private void copyTo(String folder) throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(Site.archive(workspace).replace("archive/", folder), Row.all(workspace));
        }
        site.write("job.yaml", JOB.replace("archive/", folder));
    }

    private Reply.Outcome releaseIntoAFleetingArchive(String source) throws IOException {
        site.write(
                "cold/all",
                IntStream.range(0, Site.WORKSPACES)
                        .mapToObj(Row::all)
                        .flatMap(List::stream)
                        .toList());
        assertThat(verdicts(site.verifyAs("""
                name: second
                columns: {workspace: int, id: int, title: string, body: string}
                key: [workspace, id]
                shards: {count: 1, column: workspace, rule: modulo}
                source: {path: %s}
                archive: {path: cold/, keptUntil: 2091-01-01}
                """.formatted(source)))).containsExactly(VERIFIED);
        return site.release(0, null);
    }
}
