package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.SiteActs;

class RestoredErasuresTest extends OnErasures {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anErasureWaitsForAnUnrestoredJobUnlessThatWasForgotten(boolean forgotten) throws Exception {
        site.write("job.yaml", Site.JOB.replace("notes", "other").replace("source/", "second/"));
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(Site.source(workspace).replace("source/", "second/"), Row.all(workspace));
        }
        site.verifyAndRelease();
        site.write("job.yaml", Site.JOB);
        releaseAll();
        assertThat(erase(tenants(3)).jobs()).containsExactlyInAnyOrder("notes", "other");
        if (forgotten) {
            SiteActs.retire(site, "other", 0, 1, 2);
            site.call(new Request.Forget("other"));
        }
        restoreAnew(new Auditor(site).bundle());
        site.delete(archive(3));

        assertThat(audit().erasures()).hasSize(forgotten ? 0 : 1);
    }

    @Test
    void theRepeatOfARestoreReportsItsConflictToo() throws Exception {
        releaseAll();
        Path before = new Auditor(site).bundle();
        eraseAndClose(0);
        var restore = new Request.Named<>(
                "ticket",
                new Request.Import(site.call(new Request.Export("notes")).bytes()));
        site.write(archive(0), Row.all(0));
        restoreAnew(before);
        eraseAndClose(3);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> site.call(restore)).isInstanceOf(BadInputException.class);
        }
    }

    private void eraseAndClose(int workspace) throws Exception {
        erase(tenants(workspace));
        site.delete(archive(workspace));
        passes();
    }

    private void restoreAnew(Path bundle) throws IOException {
        site.close();
        site.delete("state");
        new Auditor(site).restore(bundle);
    }
}
