package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.api.ShardStatus;

/** The archive has moved between a backup of the ledger and a bundle. */
class RestoredHomesTest extends OnRestores {
    @Test
    void theKeptJobFollowsTheLatestBundleAndNoOlderOne() throws Exception {
        releaseAll();
        var backup = new Backup("state");
        Path older = bundle();
        writeNewArchive();
        site.verifyAs(Site.JOB.replace("path: archive/", "path: new/archive/"));
        Path latest = bundle();
        backup.putBack();

        restore(latest, older);

        assertThat(site.call(new Request.KeptJob("notes")).job()).isEqualTo(site.job());
        assertThat(site.status().shards())
                .flatMap(ShardStatus::obligations)
                .map(ShardStatus.Owed::home)
                .containsOnly(site.job().archivePath());
        passes();
    }

    @Test
    void theAuditOfAMigratedJobReadsTheNewArchive() throws Exception {
        releaseAll();
        var backup = new Backup("state");
        writeNewArchive();
        site.write(
                "job.yaml",
                Site.JOB
                        .replace("name: notes", "name: migration")
                        .replace("count: 3", "count: 1")
                        .replace("path: archive/", "path: new/archive/")
                        .replace("source/shard={shard}/", "archive/"));
        site.verify();
        site.deletable(0);
        site.write("job.yaml", Site.JOB);
        Path latest = bundle();
        backup.putBack();

        restore(latest);

        assertThat(findings()).isEqualTo(PASSED);
        site.delete("new/" + archive(3));
        assertThat(findings()).contains("0 released-rows-differ");
    }

    private void writeNewArchive() throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write("new/" + archive(workspace), Row.all(workspace).reversed());
        }
    }
}
