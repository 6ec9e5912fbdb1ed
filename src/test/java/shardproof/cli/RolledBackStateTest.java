package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.cli.client.Connection;
import shardproof.cli.client.JobSummary;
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
        auditBundle("latest.zip").expect(0);
    }

    @Test
    void aLostReleaseStillCountsOnceItIsRestoredBesideOneOfOtherRows() throws IOException {
        FileTrees.deleteIfExists(site.state());
        Path checkpoint = checkpoint();
        Path aside = Files.move(checkpoint, root.resolve("aside"));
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
        // The refused restore has added the lost obligation, so the account that saw it has nothing left to restore.
        Files.move(aside, checkpoint);
        assertThat(site.onJob("audit").expect(1).err()).doesNotContain(LACKS);
    }

    @Test
    void aLostReleaseJoinsALaterOneOfTheSameRows() throws IOException {
        FileTrees.deleteIfExists(site.state());
        Path checkpoint = checkpoint();
        Path aside = Files.move(checkpoint, root.resolve("aside"));
        restore("first.zip");
        site.onJob("verify", "--shards", "3", "--release").expect(0);
        Files.move(aside, checkpoint);

        restore("latest.zip");

        site.onJob("verify").expect(0);
        site.onJob("audit").expect(0);
    }

    @Test
    void aBundleFromBeforeTheUpgradeLacksWhatTheAccountHasSeenSince() throws IOException {
        Path old = root.resolve("old");
        KeptStatesTest.unpack("launcher-format-11.zip", old);
        Path state = old.resolve("state");
        Files.delete(state.resolve("ledger/witnesses"));
        Object[] audit = {"audit", old.resolve("job.yaml"), "--shards", "0-1", "--state", state};
        Result.run("retire", old.resolve("job.yaml"), "--shards", 2, "--reason", "expired", "--state", state)
                .expect(0);
        Path latest = old.resolve("latest.zip");
        run(state, "bundle", old.resolve("job.yaml"), "--out", latest);
        FileTrees.deleteIfExists(state);

        run(state, "restore", "--bundle", old.resolve("bundle.zip"));
        assertThat(Result.run(audit).expect(3).err()).contains(LACKS);

        run(state, "restore", "--bundle", latest);
        Result.run(audit).expect(0);

        FileTrees.deleteIfExists(state);
        run(state, "restore", "--bundle", latest);
        Result.run(audit).expect(0);
        Path words = root.resolve("passphrase");
        for (Path bundle : List.of(old.resolve("bundle.zip"), latest)) {
            Result.run(
                            "audit",
                            old.resolve("job.yaml"),
                            "--shards",
                            "0-1",
                            "--bundle",
                            bundle,
                            "--passphrase-file",
                            words)
                    .expect(bundle.equals(latest) ? 0 : 3);
        }
    }

    @Test
    void theRestoreOfAnOutdatedBundleSaysSoWhereverTheLedgerLies() {
        Path elsewhere = root.resolve("elsewhere");

        assertThat(run(elsewhere, "restore", "--bundle", root.resolve("first.zip"))
                        .err())
                .contains(OUTDATED);
        assertThat(run(elsewhere, "restore", "--bundle", root.resolve("latest.zip"))
                        .err())
                .doesNotContain(OUTDATED);
    }

    @Test
    void aBackupAtAnotherPathPassesNoAuditEither() throws IOException {
        Path backup = root.resolve("backup");
        FileTrees.deleteIfExists(site.state());

        assertNothingPassesUntilTheLatestBundleIsIn(backup);
    }

    @Test
    void norDoesAnOutdatedBundleThatIsRestoredThere() {
        Path elsewhere = root.resolve("elsewhere");
        run(elsewhere, "restore", "--bundle", root.resolve("first.zip"));

        assertNothingPassesUntilTheLatestBundleIsIn(elsewhere);
    }

    @Test
    void aTrialOnACopyLeavesTheOriginalAlone() throws IOException {
        Path trial = root.resolve("trial");
        Backups.copy(site.state(), trial);
        Result.run("verify", site.job(), "--state", trial).expect(0);
        Result.run("audit", site.job(), "--state", trial).expect(0);

        assertThat(site.onJob("audit").expect(0).err()).doesNotContain(LACKS);
        assertThat(site.onJob("status", "--json").expect(0).json().has("restored"))
                .isFalse();
    }

    @Test
    void anActInACopyCountsUntilTheOperatorCallsItATrial() throws IOException {
        Path trial = root.resolve("trial");
        Backups.copy(site.state(), trial);
        Result.run("retire", site.job(), "--shards", 3, "--reason", "a trial", "--state", trial)
                .expect(0);
        Path checkpoint = checkpointOf(trial);

        assertThat(site.onJob("audit").expect(3).err())
                .contains("seen at " + trial.toRealPath(), "delete " + checkpoint);
        Files.delete(checkpoint);

        site.onJob("audit").expect(0);
        assertThat(site.onJob("status", "--json").expect(0).json().has("restored"))
                .isFalse();
    }

    /** An operator who knows that the drill deleted nothing would delete the only witness of the lost release. */
    @Test
    void aRollbackIsNotBlamedOnAnEarlierDrill() throws IOException {
        run(root.resolve("drill"), "restore", "--bundle", root.resolve("latest.zip"));
        Backups.copy(root.resolve("backup"), site.state());

        assertThat(site.onJob("audit").expect(3).err()).contains(LACKS).doesNotContain("a trial", "seen at");
    }

    @Test
    void aJobThatWasHandedOverOwesItsFormerLedgerNothing() {
        Path successor = root.resolve("successor");
        run(successor, "restore", "--bundle", root.resolve("latest.zip"));
        site.onJob("retire", "--shards", "0-3", "--reason", "handed over").expect(0);
        site.onJob("forget").expect(0);

        Result.run("audit", site.job(), "--state", successor).expect(0);
    }

    @Test
    void aNewLedgerInItsPlacePassesNothingUntilTheOperatorGivesUpTheLostJob() throws IOException {
        Path checkpoint = checkpoint();
        FileTrees.deleteIfExists(site.state());

        site.onJob("verify").expect(0);
        assertThat(site.onJob("verify", "--shards", "0", "--release").expect(3).err())
                .contains("delete " + checkpoint);
        Files.delete(checkpoint);

        assertThat(site.onJob("verify", "--shards", "0", "--release").expect(0).err())
                .doesNotContain(LACKS);
        site.onJob("audit").expect(0);
    }

    @Test
    void aNewLedgerInItsPlaceKnowsThatItLacksReleases() throws IOException {
        FileTrees.deleteIfExists(site.state());

        assertThat(site.onJob("verify", "--json").expect(0).json().has("restored"))
                .isTrue();
    }

    @Test
    void aLongerLifetimeIsMissedUntilTheJobFileHasPromisedItAgain() throws IOException {
        String job = Files.readString(site.job());
        Files.writeString(site.job(), job.replace("archive:\n", "archive:\n  keptUntil: 2090-01-01\n"));
        Path other = root.resolve("other");
        Result.run("verify", site.job(), "--shards", "0-3", "--release", "--state", other)
                .expect(0);
        run(other, "bundle", site.job(), "--out", root.resolve("short.zip"));
        Files.writeString(site.job(), job);
        assertThat(Result.run("verify", site.job(), "--state", other).expect(0).err())
                .contains("new bundle");
        FileTrees.deleteIfExists(other);

        run(other, "restore", "--bundle", root.resolve("short.zip"));

        Result.run("audit", "--all", "--state", other).expect(3);
        Result.run("verify", site.job(), "--state", other).expect(0);
        Result.run("audit", "--all", "--state", other).expect(0);
    }

    @Test
    void aStolenKeyIsMissedUntilItIsDeclaredAgain() throws IOException {
        FileTrees.deleteIfExists(site.state());
        run(site.state(), "restore", "--bundle", root.resolve("latest.zip"), "--key-stolen");
        FileTrees.deleteIfExists(site.state());

        restore("latest.zip");

        site.onJob("audit").expect(3);
        run(site.state(), "restore", "--bundle", root.resolve("latest.zip"), "--key-stolen");
        site.onJob("audit").expect(0);
    }

    @Test
    void aJobThatIsNotRestoredStopsTheGatesOfTheOthers() throws IOException {
        Path other = root.resolve("other/job.yaml");
        Site.generateInto(root.resolve("other"), "--damage", "none", "--seed", 99);
        Files.writeString(other, Files.readString(other).replaceFirst("(?m)^name: .*", "name: other"));
        FileTrees.deleteIfExists(site.state());
        site.run("verify", other).expect(0);

        assertThat(site.run("certificate", other, "--shard", 0).expect(3).out()).isEmpty();

        restore("latest.zip");
        site.run("verify", other).expect(0);
        site.run("certificate", other, "--shard", 0).expect(0);
    }

    @Test
    void startingOverAfterAForgottenJobIsNoLoss() throws IOException {
        site.onJob("retire", "--shards", "0-3", "--reason", "expired").expect(0);
        site.onJob("forget").expect(0);
        FileTrees.deleteIfExists(site.state());

        assertThat(site.onJob("verify", "--shards", "0", "--release").expect(0).err())
                .doesNotContain(LACKS);
        site.onJob("audit").expect(0);
    }

    @Test
    void aGateBeforeTheRestoreLeavesOlderBundlesRecognisable() throws IOException {
        Path elsewhere = root.resolve("elsewhere");
        Result.run("verify", site.job(), "--state", elsewhere).expect(0);
        Result.run("certificate", site.job(), "--shard", 0, "--state", elsewhere)
                .expect(0);
        run(elsewhere, "restore", "--bundle", root.resolve("latest.zip"));
        Files.delete(checkpoint());

        auditBundle("first.zip").expect(3);
    }

    @Test
    void aBundleFromBeforeAMovePassesNoAuditOfTheAbandonedCopy() throws IOException {
        Backups.copy(site.data().resolve("archive"), site.data().resolve("moved"));
        Files.writeString(site.job(), Files.readString(site.job()).replace("archive/", "moved/"));
        assertThat(site.onJob("verify", "--moved").expect(0).err()).contains("new bundle");
        assertThat(site.onJob("verify").expect(0).err()).doesNotContain("new bundle");

        auditBundle("latest.zip").expect(3);

        bundle("moved.zip");
        auditBundle("moved.zip").expect(0);
        FileTrees.deleteIfExists(site.data().resolve("moved/workspace=1"));
        auditBundle("moved.zip").expect(1);
    }

    @Test
    void anOutdatedBundlePassesNoAudit() {
        site.onJob("verify", "--shards", "3", "--release").expect(0);
        site.onJob("audit").expect(0);

        assertThat(auditBundle("first.zip").expect(3).err()).contains("The bundle lacks");
        auditBundle("latest.zip").expect(0);
    }

    @Test
    void theListOfJobsShowsItsCheckpointsOnlyOnce() throws IOException {
        List<Request<?>> sent = new ArrayList<>();
        try (Connection local = Connection.local(site.state())) {
            Api recording = new Api() {
                @Override
                public <R> R call(Request<R> request) {
                    sent.add(request);
                    return local.call(request);
                }
            };
            assertThat(JobSummary.all(new Connection(recording, () -> {})
                            .guardedBy(Result.checkpoints(site.state()).ofState(site.state()))))
                    .hasSize(1);
        }

        assertThat(sent).filteredOn(Request.Checkpoints.class::isInstance).hasSize(1);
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
    void oneThatCannotBeReadStaysAndStopsAudits() throws IOException {
        Path unreadable = Files.createDirectory(checkpoint().resolveSibling("0".repeat(64)));

        site.onJob("verify").expect(0);
        assertThat(site.onJob("audit").expect(3).err()).contains(unreadable.toString());

        Files.delete(unreadable);
        site.onJob("audit").expect(0);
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

    private void assertNothingPassesUntilTheLatestBundleIsIn(Path state) {
        assertThat(Result.run("verify", site.job(), "--state", state).expect(0).err())
                .contains(LACKS);
        assertThat(Result.run("audit", site.job(), "--state", state).expect(3).err())
                .contains(LACKS, "restore the latest bundle");
        Result.run("certificate", site.job(), "--shard", 3, "--state", state).expect(3);

        run(state, "restore", "--bundle", root.resolve("latest.zip"));
        Result.run("audit", site.job(), "--state", state).expect(0);
    }

    private Path checkpoint() throws IOException {
        return checkpointOf(site.state());
    }

    private static Path checkpointOf(Path state) throws IOException {
        try (Stream<Path> files =
                Files.list(Result.checkpoints(state).ofState(state).folder())) {
            return files.filter(file -> !file.endsWith("place")).collect(MoreCollectors.onlyElement());
        }
    }

    private void bundle(String name) {
        run(site.state(), "bundle", site.job(), "--out", root.resolve(name));
    }

    private void restore(String name) {
        run(site.state(), "restore", "--bundle", root.resolve(name));
    }

    /** Runs a command that needs the passphrase, and must succeed. */
    private Result run(Path state, Object... command) {
        Object[] options = {"--passphrase-file", root.resolve("passphrase"), "--state", state};
        return Result.run(ObjectArrays.concat(command, options, Object.class)).expect(0);
    }

    private Result auditBundle(String name) {
        return Result.run("audit", "--bundle", root.resolve(name), "--passphrase-file", root.resolve("passphrase"));
    }
}
