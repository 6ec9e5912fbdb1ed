package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.custody.erase.OnErasures;

/** A second job moves some of an obligation's rows to a colder archive. */
class SplitHomeTest extends OnErasures {
    @Test
    @KnownBug("an obligation has one home, so its audit fails once a release has moved only some of its rows")
    void theAuditFindsTheRowsInBothArchives() throws Exception {
        moveOneWorkspace();

        passes();
    }

    @Test
    void aLossAmongTheMovedRowsFailsTheAudit() throws Exception {
        moveOneWorkspace();
        site.delete("cold/all");

        assertThat(audit().lastAudit().passed()).isFalse();
    }

    @Test
    void onceTheMovedRowsAreAcceptedAsGoneEachJobOwesItsOwn() throws Exception {
        moveOneWorkspace();

        recorded(ask(null, true, false, 0));

        passes();
        assertThat(ledger().state("cold").custody().isReleased(0)).isTrue();
        site.delete(Site.archive(3));
        assertThat(audit().lastAudit().passed()).isFalse();
    }

    private void moveOneWorkspace() throws IOException {
        releaseAll();
        site.write("cold/all", Row.all(0).reversed());
        site.verifyAs("""
                name: cold
                columns: {workspace: int, id: int, title: string, body: string}
                key: [workspace, id]
                shards: {count: 1, column: workspace, rule: modulo}
                source: {path: archive/workspace=0/}
                archive: {path: cold/}
                """);
        assertThat(site.deletable(0)).containsExactly(Site.archive(0));
        site.delete(Site.archive(0));
        site.write("job.yaml", Site.JOB);
    }
}
