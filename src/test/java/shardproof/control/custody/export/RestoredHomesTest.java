package shardproof.control.custody.export;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.ledger.CustodyCommand;
import shardproof.ledger.JobState;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Proofs;

/** Where owed rows are looked for after a restore or an upgrade. */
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

    /** A verify that only bears a verdict out pins the job's places, but records no home. */
    @Test
    void aHomeFromBeforePinsIsProvedAtThePlaceThatItsJobHasPinnedSince() throws Exception {
        releaseAll();
        JobState job = ledger().state("notes");
        Map<String, Home> unpinned = job.custody().open().stream()
                .collect(Collectors.toMap(
                        Obligation::id,
                        owed -> Home.of(owed.terms(), owed.home().node())));
        site.append(new CustodyCommand.Prove("notes", job.revision(), Proofs.ofHomes(unpinned)));
        site.write("other/" + Site.source(0), Row.range(0, 7, 9));
        site.write("other/" + archive(0), Row.range(0, 7, 9));
        site.verifyAs(Site.JOB
                .replace("name: notes", "name: other")
                .replace("path: ", "path: other/")
                .replace("archive:\n", "archive:\n  keptUntil: 2999-01-01\n"));

        site.move(archive(3), "aside");
        assertThat(site.release(0, null).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        site.move("aside", archive(3));
        assertThat(site.release(0, null).refusal()).isNull();
    }

    private void writeNewArchive() throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write("new/" + archive(workspace), Row.all(workspace).reversed());
        }
    }
}
