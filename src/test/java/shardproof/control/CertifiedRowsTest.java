package shardproof.control;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.cli.client.AuditRun;
import shardproof.cli.client.BundleAudit;
import shardproof.cli.client.Connection;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.KnownBug;
import shardproof.control.WatchedStore.Moment;
import shardproof.evidence.Bundle;
import shardproof.job.JobFile;
import shardproof.ledger.Command;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.rules.Decision;

/** What an audit of all shards says once a certificate has been followed by an edit, another export or a bundle. */
class CertifiedRowsTest extends OnSite {
    private static final String WORDS = "seven tall ledgers";
    private static final String MAPPED = Site.JOB.replace("rule: modulo", "rule: map, map: map.csv");
    private static final Command.Stamp STAMP = new Command.Stamp("ana", "2026-01-05T10:00:00Z");
    private static final PrintWriter NOWHERE = new PrintWriter(Writer.nullWriter());

    private final Api api = new Api() {
        @Override
        public <R> R call(Request<R> request) {
            return site.call(request);
        }
    };

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNextRangeDoesNotStandForTheCertifiedOne(boolean lateFile) throws Exception {
        requireVerified(site.verifyAs(Site.JOB + "range: {column: id, before: 10}\n"));
        requirePassed(site.check(2, null));
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.writeBoth(workspace, Row.range(workspace, 11, 12));
        }
        site.write("job.yaml", Site.JOB + "range: {column: id, from: 10}\n");
        requireVerified(site.verifyAndRelease());
        if (lateFile) {
            site.write(source(2) + ".late", Row.range(2, 13, 13));
        }

        assertThat(codes(audit())).containsExactly(null, null, Code.UNACCOUNTED);
        assertThat(codes(auditBundle(bundle()))).containsExactly(null, null, Code.UNACCOUNTED);
        assertThat(verdicts(audit(List.of(0, 1, 2)))).containsOnly(VERIFIED);

        site.delete(archive(2));
        assertThat(verdicts(audit())).endsWith(MISMATCH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWiderRangeOrTheSameExportDoes(boolean wider) throws Exception {
        requireVerified(site.verifyAs(Site.JOB + "range: {column: id, before: 3}\n"));
        requirePassed(site.check(2, null));
        if (wider) {
            site.writeBoth(2, Row.range(2, 1, 5));
        }
        site.write("job.yaml", Site.JOB + "range: {column: id, before: %d}\n".formatted(wider ? 9 : 2));
        requireVerified(site.verifyAndRelease());
        site.delete("source");

        assertThat(verdicts(audit())).containsExactly(VERIFIED, VERIFIED, VERIFIED);
        assertThat(verdicts(auditBundle(bundle()))).containsExactly(VERIFIED, VERIFIED, VERIFIED);
    }

    @Test
    void norDoFewerColumnsOfAnotherExport() throws Exception {
        requireVerified(site.verify());
        requirePassed(site.check(2, null));
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(source(workspace), Row.range(workspace, 1, 4));
            site.write(archive(workspace) + ".late", Row.range(workspace, 4, 4));
        }
        requireVerified(
                site.verifyAs(Site.JOB.replace(", body: string", "").replace("/\n", "/\n  uncompared: [body]\n")));
        requirePassed(site.release(0, null));

        assertThat(codes(audit())).containsExactly(null, Code.UNACCOUNTED);
    }

    @Test
    void aValueThatHasMovedIsUnaccountedUntilItsNewShardIsVerified() throws Exception {
        site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,2\n");
        requireVerified(site.verifyAs(MAPPED));
        requirePassed(site.release(0, null));
        requirePassed(site.check(2, null));
        site.delete(source(5));
        site.delete(archive(5));
        site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,1\n");
        site.verify(2);

        assertThat(codes(audit())).containsExactly(null, Code.UNACCOUNTED);

        site.write("source/shard=1/moved", Row.all(5));
        site.write(archive(5), Row.all(5));
        requireVerified(site.verify());
        assertThat(verdicts(audit())).containsExactly(VERIFIED);
    }

    @Test
    void soIsAShardThatHasGivenAllItsValuesToOneThatLacksTheirRows() throws Exception {
        checkAndFoldTheLastShard();
        site.delete(archive(2));
        site.delete(archive(5));
        requireVerified(site.verify());

        assertThat(codes(audit())).containsExactly(null, Code.UNACCOUNTED);
        assertThat(codes(auditBundle(bundle()))).containsExactly(null, Code.UNACCOUNTED);
    }

    @Test
    @KnownBug("a certified shard that leaves a job with a map stays unaccounted, even if another has got its rows")
    void butNotIfThatOneHasThem() throws Exception {
        checkAndFoldTheLastShard();
        site.move("aside", "source/shard=1/moved");
        requireVerified(site.verify());

        assertThat(verdicts(audit())).containsExactly(VERIFIED);
    }

    @Test
    @KnownBug("the rest of a checked source passes against an archive that has lost the same rows")
    void aGrownMapHidesNoPartialDeletion() throws Exception {
        String map = "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,2\n";
        site.write("map.csv", map);
        site.write("job.yaml", MAPPED);
        releaseOneAndCheckAnother();
        site.delete(source(2));
        site.delete(archive(2));
        site.write("map.csv", map + "8,2\n");

        assertThat(Site.code(site.verify(), 2)).isEqualTo(Code.UNACCOUNTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andOneThatAnEarlierVersionHadChecked(boolean checked) throws Exception {
        site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,2\n");
        site.write("job.yaml", MAPPED);
        site.verify(0, 1);
        requirePassed(site.release(0, null));
        Decision other = site.shardState(1).decision();
        var old = new Decision(
                2, site.shardState(2).generation(), VERIFIED, null, null, other.basis(), null, other.statement(), 2);
        site.append(new Command.Decide("notes", List.of(old), STAMP), 3);
        if (checked) {
            site.append(new Command.Pass("notes"), 3);
        }
        for (String gone : List.of("source/shard=2", archive(2), archive(5))) {
            site.delete(gone);
        }
        site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n");
        requireVerified(site.verifyAs(MAPPED.replace("count: 3", "count: 2")));

        assertThat(codes(audit()).getLast()).isEqualTo(checked ? Code.UNACCOUNTED : null);
        assertThat(codes(auditBundle(bundle())).getLast()).isEqualTo(checked ? Code.UNACCOUNTED : null);
    }

    @Test
    void aMapThatHasOnlyGrownIsNotNeededAgain() throws Exception {
        String map = "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,2\n";
        site.write("map.csv", map);
        requireVerified(site.verifyAs(MAPPED));
        requirePassed(site.check(2, null));
        site.write("map.csv", map + "8,2\n");
        site.writeBoth(8, Row.all(8));
        requireVerified(site.verifyAndRelease());
        site.delete("state/work/evidence");

        assertThat(verdicts(audit())).containsExactly(VERIFIED, VERIFIED, VERIFIED);
    }

    @Test
    void aBundleFollowsACertifiedShardToItsLastVerdict() throws Exception {
        releaseOneAndCheckAnother();
        addLaterRows();
        requireVerified(site.verify());
        site.write(archive(1), Row.all(1));
        site.verify(0);
        Path bundle = bundle();
        assertThat(verdicts(auditBundle(bundle))).containsExactly(VERIFIED);

        site.delete(archive(2) + ".late");
        assertThat(codes(auditBundle(bundle))).containsExactly(null, Code.UNACCOUNTED);
    }

    @Test
    void aJobFileThatHasLeftACertificatesTermsStillAuditsTheBundlesReleases() throws Exception {
        site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,2\n");
        site.write("job.yaml", MAPPED);
        releaseOneAndCheckAnother();
        Path bundle = bundle();
        site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,1\n");

        assertThat(codes(auditBundle(bundle))).containsExactly(null, Code.UNACCOUNTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackupThatHasCheckedAsManyOtherRowsShowsTheirLoss(boolean other) throws Exception {
        requireVerified(site.verify());
        site.close();
        Path ledger = site.path("state/ledger");
        for (Path file : site.filesBelow("state/ledger")) {
            site.write("backup/ledger/" + ledger.relativize(file), Files.readAllBytes(file));
        }

        assertThat(lossAfterARestore("backup", other ? Row.altered(2) : Row.all(2)))
                .isEqualTo(other ? Code.UNACCOUNTED : null);
    }

    @Test
    void soDoesAStateThatChecksAnOlderVerdictAfterAnothersRelease() throws Exception {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write("first/" + source(workspace), Row.all(workspace));
            site.write("first/" + archive(workspace), Row.all(workspace));
        }
        addLaterRows();
        try (var state = LocalService.open(site.path("state"), site.store, 2);
                var first = LocalService.open(site.path("first/state"), site.store, 2)) {
            site.use(state);
            requireVerified(site.verify());
            site.use(first);
            site.write("job.yaml", Site.JOB.replace("path: ", "path: first/"));
            requireVerified(site.verifyAndRelease());
            byte[] export = site.call(new Request.Export("notes")).bytes();
            site.use(state);
            site.write("job.yaml", Site.JOB);
            requirePassed(site.check(2, null));
            site.delete("source");
            site.call(new Request.Import(export));
            site.delete(archive(2) + ".late");

            assertThat(codes(audit())).containsExactly(null, null, Code.UNACCOUNTED);
        }
    }

    @Test
    void aCertificateForAnotherRangeOfTheSameFilesIsNoLaterWave() throws Exception {
        String first = Site.JOB + "range: {column: id, before: 2}\n";
        site.write("job.yaml", first);
        requireVerified(site.verifyAndRelease());
        byte[] export = site.call(new Request.Export("notes")).bytes();
        try (var next = LocalService.open(site.path("next"), site.store, 2)) {
            site.use(next);
            requireVerified(site.verifyAs(Site.JOB + "range: {column: id, from: 2}\n"));
            site.certificate(2);
            site.call(new Request.Import(export));

            assertThat(verdicts(site.verifyAs(first))).containsOnly(VERIFIED);
            assertThat(verdicts(audit())).containsOnly(VERIFIED);
            assertThat(verdicts(auditBundle(bundle()))).containsOnly(VERIFIED);
        }
    }

    @Test
    void aVerdictFromBeforeADoubtAccountsForItsShardOnlyWhileItStands() throws Exception {
        doubtAfterAWave();
        assertThat(verdicts(audit())).containsExactly(VERIFIED);

        site.delete(archive(2));

        assertThat(codes(audit())).contains(Code.UNACCOUNTED);
        site.write(archive(2), Row.all(2));
        site.verify();
        assertThat(verdicts(audit())).containsExactly(VERIFIED);
    }

    @Test
    @KnownBug(
            "an audit of another place relies on a verdict from before a doubt, until the job's own archive is listed")
    void norDoesItInAnAuditElsewhere() throws Exception {
        doubtAfterAWave();
        site.delete(archive(2));
        site.move("archive", "moved");
        site.write("job.yaml", Site.JOB.replace("archive/", "moved/"));

        assertThat(codes(audit())).contains(Code.UNACCOUNTED);
    }

    @Test
    @KnownBug("a restored ledger cannot tell a verdict since the restore from one that a doubt has outdated")
    void aVerdictSinceARestoreOutlastsACompaction() throws Exception {
        releaseOneAndCheckAnother();
        site.append(new Command.Recover("an old backup", STAMP));
        requireVerified(site.verify());
        checkState(verdicts(audit()).equals(List.of(VERIFIED)));
        site.move(archive(2), archive(2) + ".compacted");

        assertThat(verdicts(audit())).containsOnly(VERIFIED);
    }

    @Test
    @KnownBug("the rest of a checked source passes against an archive that has lost the same rows")
    void whatIsLeftOfACheckedSourceIsNoNewExport() throws Exception {
        removeAFileFromBothSides(true);
    }

    @Test
    void whatIsLeftOfAnUncheckedOneIs() throws Exception {
        removeAFileFromBothSides(false);
    }

    private void removeAFileFromBothSides(boolean checked) throws Exception {
        requireVerified(site.verify());
        requirePassed(site.release(0, null));
        requirePassed(site.check(checked ? 2 : 1, null));
        site.delete(source(2));
        site.delete(archive(2));

        assertThat(Site.code(site.verify(), 2)).isEqualTo(checked ? Code.UNACCOUNTED : null);
        assertThat(codes(audit()).getLast()).isEqualTo(checked ? Code.UNACCOUNTED : null);

        site.write(source(5), Row.all(5));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void aLateFileRevivesNoCertificateThatWasNeverUsed() throws Exception {
        requireVerified(site.verify());
        site.certificate(2);
        addLaterRows();
        site.write("job.yaml", Site.JOB + "range: {column: id, before: 9}\n");
        requireVerified(site.verifyAndRelease());
        site.delete("source");

        assertThat(verdicts(audit())).containsOnly(VERIFIED);
        assertThat(verdicts(auditBundle(bundle()))).containsOnly(VERIFIED);
    }

    @Test
    void norDoesARowThatIsStillToBeArchived() throws Exception {
        releaseOneAndCheckAnother();
        addLaterRows();
        requireVerified(site.verify());
        site.write(source(2) + ".later", Row.range(2, 5, 5));
        checkState(verdicts(site.verify()).getLast() == MISMATCH);

        assertThat(verdicts(auditBundle(bundle()))).containsExactly(VERIFIED);
    }

    @Test
    void anExportThatIsCertifiedAgainIsTheLastOne() throws Exception {
        releaseOneAndCheckAnother();
        site.write("other/part", Row.all(5));
        site.move("archive/workspace=2", "aside");
        requireVerified(site.verifyAs(Site.JOB + "  shards: {2: {path: other/}}\n"));
        site.certificate(2);
        site.move("aside", "archive/workspace=2");
        requireVerified(site.verifyAs(Site.JOB));
        requirePassed(site.check(2, null));
        site.delete("source/shard=2");
        site.verify();
        Path bundle = bundle();
        assertThat(verdicts(auditBundle(bundle))).containsExactly(VERIFIED);

        site.delete(archive(2));
        assertThat(codes(auditBundle(bundle))).containsExactly(null, Code.UNACCOUNTED);
    }

    @Test
    void aBundleKnowsAVerdictThatAnEarlierVersionMayHaveChecked() throws Exception {
        site.verify(0, 1);
        requirePassed(site.release(0, null));
        site.close();
        Path ledger = site.path("state/ledger");
        for (Path file : site.filesBelow("state/ledger")) {
            site.write("twin/ledger/" + ledger.relativize(file), Files.readAllBytes(file));
        }
        try (var twin = LocalService.open(site.path("twin"), site.store, 2)) {
            site.use(twin);
            site.verify(2);
        }
        site.use(null);
        var read = new Ledger();
        LocalLog.read(site.path("twin/ledger"), read);
        Decision made = read.state("notes").shard(2).decision();
        var old = new Decision(
                2, site.shardState(2).generation(), VERIFIED, null, null, made.basis(), null, made.statement(), 2);
        site.append(new Command.Decide("notes", List.of(old), STAMP), 3);
        site.append(new Command.Pass("notes"), 3);
        Path bundle = bundle();
        assertThat(verdicts(auditBundle(bundle))).containsExactly(VERIFIED);

        site.delete(archive(2));
        assertThat(codes(auditBundle(bundle))).containsExactly(null, Code.UNACCOUNTED);
    }

    @Test
    void soDoesTheBundleOfARestoredState() throws Exception {
        releaseOneAndCheckAnother();
        site.delete("source");
        byte[] export = site.call(new Request.Export("notes")).bytes();
        try (var next = LocalService.open(site.path("next"), site.store, 2)) {
            site.use(next);
            site.call(new Request.Import(export));
            Path bundle = bundle();
            site.delete(archive(2));

            assertThat(codes(auditBundle(bundle))).contains(Code.UNACCOUNTED);
        }
    }

    @Test
    @KnownBug("a restore takes over no certificate, so one for a released shard's former range is forgotten")
    void andARestoredStateKnowsAFormerRange() throws Exception {
        requireVerified(site.verifyAs(Site.JOB + "range: {column: id, before: 10}\n"));
        requirePassed(site.check(2, null));
        site.writeBoth(2, Row.range(2, 11, 12));
        site.write("job.yaml", Site.JOB + "range: {column: id, from: 3}\n");
        requireVerified(site.verifyAndRelease());
        checkState(codes(audit()).contains(Code.UNACCOUNTED));
        byte[] export = site.call(new Request.Export("notes")).bytes();
        try (var next = LocalService.open(site.path("next"), site.store, 2)) {
            site.use(next);
            site.call(new Request.Import(export));

            assertThat(codes(audit())).contains(Code.UNACCOUNTED);
        }
    }

    @Test
    void aCompactionOutdatesNoCertificate() throws Exception {
        releaseOneAndCheckAnother();
        site.write(archive(2), Row.all(2));
        requireVerified(site.verify());
        site.delete("source/shard=2");
        site.delete(archive(2));
        site.delete(archive(5));
        site.write(source(2), Row.range(2, 9, 9));
        checkState(verdicts(site.verify()).getLast() == MISMATCH);

        assertThat(codes(auditBundle(bundle()))).containsExactly(null, Code.UNACCOUNTED);
    }

    @Test
    void anExportWithoutAReleaseReplacesNoCheckedJob() {
        requireVerified(site.verify());
        byte[] export = site.call(new Request.Export("notes")).bytes();
        requirePassed(site.check(2, null));

        assertThatThrownBy(() -> site.call(new Request.Import(export))).isInstanceOf(BadInputException.class);
        assertThatThrownBy(() -> site.call(new Request.Forget("notes"))).isInstanceOf(BadInputException.class);
    }

    @Test
    @KnownBug("a certificate gives way once the shards that got its values are VERIFIED, even without their rows")
    void aValueThatMovesAfterItsRowsAreLostHidesNothing() throws Exception {
        moveACheckedValue();

        assertThat(codes(audit())).contains(Code.UNACCOUNTED);
    }

    @Test
    @KnownBug("a shard that has received values counts as verified with them only until its next MISMATCH")
    void aRowThatIsStillToBeArchivedDoesNotUndoAMove() throws Exception {
        moveACheckedValue();
        site.write(source(1) + ".late", Row.range(1, 4, 4));
        site.verify();

        assertThat(verdicts(audit())).containsOnly(VERIFIED);
    }

    @Test
    @KnownBug("a bundle cannot use a certificate's digest once the job hashes rows otherwise")
    void norDoesAnotherOrderOfColumnsFailABundle() throws Exception {
        requireVerified(site.verify());
        site.certificate(2);
        site.write("job.yaml", Site.JOB.replace("title: string, body: string", "body: string, title: string"));
        site.verify(0);
        requirePassed(site.release(0, null));

        assertThat(verdicts(auditBundle(bundle()))).containsOnly(VERIFIED);
    }

    @Test
    void aFileThatCameAndWentIsNoLoss() throws Exception {
        releaseOneAndCheckAnother();
        site.write(source(2) + ".stray", Row.range(2, 4, 4));
        assertThat(verdicts(audit())).containsExactly(VERIFIED);
        site.delete(source(2) + ".stray");
        assertThat(verdicts(audit())).containsExactly(VERIFIED);

        site.delete(source(2));
        assertThat(codes(audit())).containsExactly(null, Code.UNACCOUNTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsOneThatComesDuringTheAudit(boolean inPlaceOfAnother) throws Exception {
        releaseOneAndCheckAnother();
        site.write(archive(0), Row.all(0));
        site.store.once(
                Moment.BEFORE_READ,
                archive(0),
                1,
                () -> site.write(source(2) + (inPlaceOfAnother ? "" : ".late"), Row.range(2, 4, 4)));

        assertThat(codes(audit()).getLast()).isEqualTo(inPlaceOfAnother ? Code.UNACCOUNTED : null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCancelledAuditCallsNoLateFileALoss(boolean listed) throws Exception {
        releaseOneAndCheckAnother();
        site.write(source(2) + ".late", Row.range(2, 4, 4));
        site.verify(0);
        String manifest = site.status().shards().get(2).manifest().replace("sha256:", "");
        var cancelled = new CompletableFuture<Reply.Done>();
        site.store.once(
                listed ? Moment.BEFORE_EVIDENCE_READ : Moment.BEFORE_LISTING,
                listed ? manifest : "source",
                1,
                () -> cancelled.complete(site.call(new Request.Cancel("notes"))));

        JobStatus result = audit();

        assertThat(cancelled).succeedsWithin(Duration.ofMinutes(1));
        assertThat(codes(result)).containsOnly(Code.TRY_AGAIN);
    }

    @Test
    @KnownBug(
            "a certificate gives way to a later VERIFIED on another export, since rows may be corrected until a release")
    void anExportThatLacksTheLostRowsTooHidesNothing() throws Exception {
        releaseOneAndCheckAnother();
        site.writeBoth(2, Row.range(2, 11, 20));
        requireVerified(site.verify());

        assertThat(codes(audit())).contains(Code.UNACCOUNTED);
    }

    @Test
    @KnownBug("a bundle knows of no check that was made after it")
    void norDoesABundleFromBeforeTheCheck() throws Exception {
        requireVerified(site.verify());
        requirePassed(site.release(0, null));
        Path bundle = bundle();
        requirePassed(site.check(2, null));
        site.delete("source");
        site.delete(archive(2));

        assertThat(codes(auditBundle(bundle))).contains(Code.UNACCOUNTED);
    }

    @Test
    @KnownBug("a new state's checks from before a restore show a loss only if they had more rows than the release")
    void norDoesANewStateThatHasCheckedAsManyOtherRows() throws Exception {
        assertThat(lossAfterARestore("next", Row.altered(2))).isEqualTo(Code.UNACCOUNTED);
    }

    @Test
    @KnownBug("up to 0.5.0, a check did not record which rows it had passed")
    void norDoesACheckOfLaterRowsByAnEarlierVersion() throws Exception {
        requireVerified(site.verifyAndRelease());
        addLaterRows();
        requireVerified(site.verify());
        site.append(new Command.Pass("notes"), 3);
        site.delete("source");
        site.delete(archive(2) + ".late");

        assertThat(codes(audit())).contains(Code.UNACCOUNTED);
    }

    @Test
    @KnownBug("an archive is held against its last release, even if it has exactly the rows that were checked since")
    void laterRowsThatWereDeletedOnACheckPass() throws Exception {
        checkLaterRows();
        site.delete("source");

        assertThat(verdicts(audit())).containsOnly(VERIFIED);
    }

    @Test
    @KnownBug("certified rows that are taken out of both sides on purpose look just like their loss")
    void soDoesTheirWithdrawal() throws Exception {
        checkLaterRows();
        site.delete(source(2) + ".late");
        site.delete(archive(2) + ".late");

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    @KnownBug("a certificate that was never used counts once its export and its range are gone")
    void andAnExportThatWasMadeAgainForANarrowerRange() throws Exception {
        requireVerified(site.verify());
        site.certificate(2);
        site.write(source(2), Row.range(2, 1, 2));
        site.write("job.yaml", Site.JOB + "range: {column: id, before: 3}\n");
        requireVerified(site.verifyAndRelease());

        assertThat(verdicts(audit())).containsOnly(VERIFIED);
    }

    @Test
    @KnownBug("a restore drops what a bundle says of a certified shard that has left the job")
    void aRestoredStateKnowsACheckedShardThatHasLeftTheMap() throws Exception {
        checkAndFoldTheLastShard();
        site.delete(archive(2));
        site.delete(archive(5));
        requireVerified(site.verifyAndRelease());
        checkState(codes(audit()).contains(Code.UNACCOUNTED));
        try (var _ = restoreElsewhere()) {
            assertThat(codes(audit())).contains(Code.UNACCOUNTED);
        }
    }

    @Test
    @KnownBug("a restored ledger asks for a forgotten release only of the shards that its job still has")
    void andAShardThatLeavesTheMapAfterTheRestore() throws Exception {
        site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,2\n");
        requireVerified(site.verifyAs(MAPPED));
        requirePassed(site.release(0, null));
        requirePassed(site.release(1, null));
        byte[] older = site.call(new Request.Export("notes")).bytes();
        requirePassed(site.release(2, null));
        try (var next = LocalService.open(site.path("next"), site.store, 2)) {
            site.use(next);
            site.call(new Request.Import(older));
            for (String gone : List.of("source/shard=2", archive(2), archive(5))) {
                site.delete(gone);
            }
            checkState(codes(audit()).contains(Code.UNACCOUNTED));
            site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n");
            requireVerified(site.verifyAs(MAPPED.replace("count: 3", "count: 2")));

            assertThat(codes(audit())).contains(Code.UNACCOUNTED);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andItsBundleKnowsACheckedShardThatWasVerifiedAgain(boolean listed) throws Exception {
        releaseOneAndCheckAnother();
        try (var _ = restoreElsewhere()) {
            requireVerified(site.verify());
            assertThat(verdicts(auditBundle(bundle()))).containsExactly(VERIFIED);
            site.delete("bundle.zip");
            site.delete("source/shard=2");
            if (listed) {
                site.verify();
            }
            Path bundle = bundle();
            site.delete(archive(2));

            assertThat(codes(auditBundle(bundle))).contains(Code.UNACCOUNTED);
        }
    }

    @Test
    @KnownBug("the rest of a checked source passes against an archive that has lost the same rows")
    void norDoesAGrownMapHideAPartialDeletionAfterARecovery() throws Exception {
        String map = "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,2\n";
        site.write("map.csv", map);
        site.write("job.yaml", MAPPED);
        releaseOneAndCheckAnother();
        site.delete(source(2));
        site.delete(archive(2));
        site.write("map.csv", map + "8,2\n");
        site.append(new Command.Recover("a copy", STAMP));

        assertThat(Site.code(site.verify(), 2)).isEqualTo(Code.UNACCOUNTED);

        site.write(source(5), Row.all(5));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void norDoesACompactionOutdateTheCertificateOfAShardThatHadGrown() throws Exception {
        loseAGrownShardAfterACompaction();
        checkState(verdicts(site.verify()).getLast() == MISMATCH);

        assertThat(codes(auditBundle(bundle()))).containsExactly(null, Code.UNACCOUNTED);
    }

    @Test
    @KnownBug("once a shard was VERIFIED on other rows, only a count tells a compaction from a verdict on new ones")
    void evenIfAsManyNewRowsHaveComeToBothSides() throws Exception {
        loseAGrownShardAfterACompaction();
        site.writeBoth(5, Row.range(5, 11, 30));
        checkState(verdicts(site.verify()).getLast() == MISMATCH);

        assertThat(codes(auditBundle(bundle()))).containsExactly(null, Code.UNACCOUNTED);
    }

    @Test
    @KnownBug("an archive with fewer rows than an unused certificate looks as if it had lost them")
    void aShardThatWasCorrectedToFewerRowsFailsNoBundleWhileItIsMismatch() throws Exception {
        releaseOneAndCheckAnother();
        site.writeBoth(2, Row.range(2, 1, 2));
        requireVerified(site.verify());
        site.write(source(2) + ".late", Row.range(2, 9, 9));
        checkState(verdicts(site.verify()).getLast() == MISMATCH);

        assertThat(verdicts(auditBundle(bundle()))).containsExactly(VERIFIED);
    }

    private void loseAGrownShardAfterACompaction() throws IOException {
        requireVerified(site.verify());
        addLaterRows();
        releaseOneAndCheckAnother();
        site.write(archive(2), Row.all(2));
        requireVerified(site.verify());
        for (String gone : List.of("source/shard=2", archive(2), archive(2) + ".late", archive(5))) {
            site.delete(gone);
        }
        site.write(source(2), Row.range(2, 9, 9));
    }

    /** Moves the site to a new state, which has restored its bundle. */
    private LocalService restoreElsewhere() throws IOException {
        byte[] export = site.call(new Request.Export("notes")).bytes();
        var next = LocalService.open(site.path("next"), site.store, 2);
        site.use(next);
        site.call(new Request.Import(export));
        return next;
    }

    /** Another state checks {@code rows} and restores the site's bundle, and the archive then has the released rows. */
    private @Nullable Code lossAfterARestore(String state, List<Row> rows) throws Exception {
        requireVerified(site.verifyAndRelease());
        byte[] export = site.call(new Request.Export("notes")).bytes();
        site.writeBoth(2, rows);
        try (var other = LocalService.open(site.path(state), site.store, 2)) {
            site.use(other);
            requireVerified(site.verify());
            requirePassed(site.check(2, null));
            site.delete("source");
            site.call(new Request.Import(export));
            site.write(archive(2), Row.all(2));
            return codes(audit()).getLast();
        }
    }

    private void releaseOneAndCheckAnother() {
        requireVerified(site.verify());
        requirePassed(site.release(0, null));
        requirePassed(site.check(2, null));
    }

    private void checkAndFoldTheLastShard() throws IOException {
        site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,2\n");
        site.write("job.yaml", MAPPED);
        releaseOneAndCheckAnother();
        site.move("source/shard=2", "aside");
        site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n2,1\n5,1\n");
        site.write("job.yaml", MAPPED.replace("count: 3", "count: 2"));
    }

    private void moveACheckedValue() throws IOException {
        site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,2\n");
        site.write("job.yaml", MAPPED);
        releaseOneAndCheckAnother();
        site.delete(source(5));
        site.delete(archive(5));
        site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,1\n");
        requireVerified(site.verify());
    }

    private void doubtAfterAWave() throws IOException {
        requireVerified(site.verify());
        requirePassed(site.release(0, null));
        site.append(new Command.DoubtHistory("no mark was found", STAMP));
    }

    private void checkLaterRows() throws IOException {
        requireVerified(site.verifyAndRelease());
        addLaterRows();
        requireVerified(site.verify());
        requirePassed(site.check(2, null));
    }

    private void addLaterRows() throws IOException {
        site.write(source(2) + ".late", Row.range(2, 4, 4));
        site.write(archive(2) + ".late", Row.range(2, 4, 4));
    }

    private JobStatus audit() throws InterruptedException {
        return audit(null);
    }

    private JobStatus audit(@Nullable List<Integer> shards) throws InterruptedException {
        return AuditRun.complete(new Connection(api, () -> {}), jobFile(), shards, false, NOWHERE)
                .ended()
                .status();
    }

    private Path bundle() throws IOException {
        Path file = site.path("bundle.zip");
        Bundle.write(file, api, "notes", jobFile().map(), WORDS, _ -> {});
        return file;
    }

    private JobStatus auditBundle(Path file) throws IOException, InterruptedException {
        try (Bundle bundle = Bundle.open(file);
                Connection service = Connection.local(Files.createTempDirectory(site.path(""), "audit"))) {
            return new BundleAudit(bundle, bundle.export(WORDS, null), service, NOWHERE)
                    .complete(jobFile(), null)
                    .ended()
                    .status();
        }
    }

    private JobFile jobFile() {
        return JobFile.load(site.path("job.yaml"));
    }

    private static List<@Nullable Code> codes(JobStatus status) {
        return status.shards().stream().<@Nullable Code>map(ShardStatus::code).toList();
    }

    private static void requireVerified(JobStatus status) {
        checkState(verdicts(status).stream().allMatch(VERIFIED::equals), status);
    }

    private static void requirePassed(Reply.Outcome outcome) {
        checkState(outcome.refusal() == null, outcome);
    }
}
