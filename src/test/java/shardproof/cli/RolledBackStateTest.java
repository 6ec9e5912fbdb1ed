package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.cli.client.SavedCheckpoints;
import shardproof.common.Backups;
import shardproof.common.FileTrees;

/** The backup and the first bundle lack the release of the last shard, which a verify would not bring to light. */
class RolledBackStateTest {
    private static final String LACKS = "The ledger lacks";
    private static final String OUTDATED = "that the bundle lacks";

    @TempDir
    Path root;

    private Site site;

    @BeforeEach
    void releaseAfterABackup() throws IOException {
        site = Site.clean(root);
        Files.writeString(root.resolve("passphrase"), "seven tall ledgers");
        site.onJob("verify", "--shards", "0-2", "--release").expect(0);
        site.onJob("verify").expect(0);
        site.saveCertificate(3);
        bundle("first.zip");
        Backups.copy(site.state(), root.resolve("backup"));
        site.onJob("verify", "--shards", "3", "--release").expect(0);
        bundle("latest.zip");
    }

    @Test
    void nothingPassesUntilABundleHasBroughtTheReleaseBack() throws IOException {
        Backups.copy(root.resolve("backup"), site.state());

        assertThat(site.onJob("verify").expect(0).err()).contains(LACKS);
        assertNothingPasses();
        restore("first.zip");
        assertNothingPasses();

        restore("latest.zip");
        assertThat(site.onJob("verify", "--shards", "0-3", "--release")
                        .expect(0)
                        .err())
                .doesNotContain(LACKS);
        site.onJob("audit").expect(0);
    }

    @Test
    void theOperatorCanGiveTheLostReleaseUp() throws IOException {
        Path checkpoint = checkpoint();
        Backups.copy(root.resolve("backup"), site.state());
        site.onJob("verify").expect(0);
        assertThat(site.onJob("audit").expect(3).err()).contains("delete " + checkpoint);

        Files.delete(checkpoint);

        site.onJob("audit").expect(0);
    }

    @Test
    void aNewLedgerNeedsTheLatestBundleToo() throws IOException {
        FileTrees.deleteIfExists(site.state());
        restore("first.zip");
        assertNothingPasses();

        restore("latest.zip");
        site.onJob("audit").expect(0);
        assertThat(auditBundle("latest.zip").err()).doesNotContain(OUTDATED);
    }

    @Test
    void aLostReleaseStillCountsOnceItIsRestoredBesideOneOfOtherRows() throws IOException {
        FileTrees.deleteIfExists(site.state());
        FileTrees.deleteIfExists(checkpoint().getParent());
        restore("first.zip");
        site.onJob("verify").expect(0);
        site.onJob("withdraw", "--shards", 3, "--reason", "its certificate was not used")
                .expect(0);
        Site.generateInto(root.resolve("other"), "--damage", "none", "--seed", 99);
        for (String folder :
                List.of("source/shard=003", "archive/workspace=3", "archive/workspace=7", "archive/workspace=11")) {
            Backups.copy(root.resolve("other").resolve(folder), site.data().resolve(folder));
        }
        site.onJob("verify", "--shards", "3", "--release").expect(0);

        site.run("restore", "--bundle", root.resolve("latest.zip"), "--passphrase-file", root.resolve("passphrase"))
                .expect(2);

        site.onJob("audit").expect(1);
    }

    @Test
    void startingOverIsNoRollback() throws IOException {
        FileTrees.deleteIfExists(site.state());

        assertThat(site.onJob("verify", "--shards", "0", "--release").expect(0).err())
                .doesNotContain(LACKS);
        site.onJob("audit").expect(0);
    }

    @Test
    void theAuditOfAnOutdatedBundleSaysSo() {
        site.onJob("verify", "--shards", "3", "--release").expect(0);
        site.onJob("audit").expect(0);

        assertThat(auditBundle("first.zip").err()).contains(OUTDATED);
        assertThat(auditBundle("latest.zip").err()).doesNotContain(OUTDATED);
    }

    @Test
    void aDamagedCheckpointIsReportedOnceAndVoidsNothing() throws IOException {
        Path checkpoint = checkpoint();
        Files.writeString(checkpoint, Files.readString(checkpoint).replace("\"entries\":", "\"entries\":9"));

        assertThat(site.onJob("audit").expect(0).err()).contains(checkpoint + " is damaged");
        assertThat(site.onJob("audit").expect(0).err()).doesNotContain("is damaged");
        assertThat(site.onJob("status", "--json").expect(0).json().has("restored"))
                .isFalse();
    }

    @Test
    void aCommandThatCannotSaveItsCheckpointSaysSo() throws IOException {
        Path folder = checkpoint().getParent();
        FileTrees.deleteIfExists(folder);
        Files.createFile(folder);

        assertThat(site.onJob("certificate", "--shard", 0).expect(0).err()).contains(folder + " cannot be written");
    }

    private void assertNothingPasses() {
        site.onJob("verify").expect(0);
        assertThat(site.onJob("audit").expect(3).err()).contains(LACKS, "restore the latest bundle");
        assertThat(site.run("audit", "--all").expect(3).err()).contains(LACKS);
        assertThat(site.onJob("certificate", "--shard", 3).expect(3).out()).isEmpty();
        site.onJob("verify", "--shards", "3", "--release").expect(3);
    }

    private Path checkpoint() throws IOException {
        try (Stream<Path> files =
                Files.list(SavedCheckpoints.ofState(site.state()).folder())) {
            return files.collect(MoreCollectors.onlyElement());
        }
    }

    private void bundle(String name) {
        site.onJob("bundle", "--out", root.resolve(name), "--passphrase-file", root.resolve("passphrase"))
                .expect(0);
    }

    private void restore(String name) {
        site.run("restore", "--bundle", root.resolve(name), "--passphrase-file", root.resolve("passphrase"))
                .expect(0);
    }

    private Result auditBundle(String name) {
        return Result.run("audit", "--bundle", root.resolve(name), "--passphrase-file", root.resolve("passphrase"))
                .expect(0);
    }
}
