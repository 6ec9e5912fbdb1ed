package shardproof.control.custody.release;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.KnownBug;
import shardproof.control.Auditor;
import shardproof.control.LocalService;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.control.custody.export.JobExport;
import shardproof.job.JobFile;
import shardproof.ledger.Command;
import shardproof.ledger.HashChain;
import shardproof.ledger.Ledger;
import shardproof.ledger.RemovedJobs;
import shardproof.log.local.LocalLog;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;
import tools.jackson.databind.node.ObjectNode;

/** What an audit of all shards says once a certificate has been followed by an edit, another export or a bundle. */
class CertifiedRowsTest extends OnSite {

    private static final String MAPPED = Site.JOB.replace("rule: modulo", "rule: map, map: map.csv");
    private static final Command.Stamp STAMP = new Command.Stamp("ana", "2026-01-05T10:00:00Z");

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

        assertFindings("0 VERIFIED", "1 VERIFIED", "2 unaccounted");
        assertThat(verdicts(auditor().audit(List.of(0, 1)))).containsExactly(VERIFIED, VERIFIED);
        assertThat(codes(auditor().audit(List.of(2)))).containsExactly(Code.UNACCOUNTED);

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
        assertThat(auditor().findings(auditor().bundle())).containsExactly("0 VERIFIED", "1 VERIFIED", "2 VERIFIED");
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

        assertFindings("0 VERIFIED", "2 VERIFIED");
        site.write(archive(2), List.of(Row.of(2, 1), Row.of(2, 2), new Row(2, 3, "title 3", "another body")));
        assertFindings("0 VERIFIED", "2 unaccounted");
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
        assertFindings("0 VERIFIED", "2 VERIFIED");
    }

    @Test
    void soIsAShardThatHasGivenAllItsValuesToOneThatLacksTheirRows() throws Exception {
        checkAndFoldTheLastShard();
        site.delete(archive(2));
        site.delete(archive(5));
        requireVerified(site.verify());

        assertThat(codes(audit())).containsExactly(null, Code.UNACCOUNTED);
        assertThat(auditor().findings(auditor().bundle())).containsExactly("0 VERIFIED", "2 unaccounted");
    }

    @Test
    void butNotIfThatOneHasThem() throws Exception {
        checkAndFoldTheLastShard();
        site.move("aside", "source/shard=1/moved");
        requireVerified(site.verify());

        assertFindings("0 VERIFIED", "2 VERIFIED");
    }

    @Test
    void aGrownMapHidesNoPartialDeletion() throws Exception {
        String map = "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,2\n";
        site.write("map.csv", map);
        site.write("job.yaml", MAPPED);
        releaseOneAndCheckAnother();
        site.delete(source(2));
        site.delete(archive(2));
        site.write("map.csv", map + "8,2\n");

        requireVerified(site.verifyAndRelease());
        assertFindings("0 VERIFIED", "1 VERIFIED", "2 unaccounted");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andOneThatAnEarlierVersionHadChecked(boolean checked) throws Exception {
        site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,2\n");
        site.write("job.yaml", MAPPED);
        requireVerified(site.verify());
        requirePassed(site.release(0, null));

        for (String gone : List.of("source/shard=2", archive(2), archive(5))) {
            site.delete(gone);
        }
        site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n");
        requireVerified(site.verifyAs(MAPPED.replace("count: 3", "count: 2")));

        assertThat(auditor().findings(exportOfAnEarlierVersion(checked)).getLast())
                .isEqualTo(checked ? "2 unaccounted" : "0 VERIFIED");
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
        Path bundle = auditor().bundle();
        site.delete("archive/workspace=2");
        site.write(archive(2), Row.range(2, 1, 4));

        assertThat(auditor().findings(bundle)).containsExactly("0 VERIFIED", "2 VERIFIED");
        site.write(archive(2), Row.range(2, 2, 4));
        assertThat(auditor().findings(bundle)).containsExactly("0 VERIFIED", "2 unaccounted");
    }

    @Test
    void aJobFileThatHasLeftACertificatesTermsStillAuditsTheBundlesReleases() throws Exception {
        site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,2\n");
        site.write("job.yaml", MAPPED);
        releaseOneAndCheckAnother();
        Path bundle = auditor().bundle();
        site.write("map.csv", "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,1\n");

        assertThat(auditor().findings(bundle)).containsExactly("0 VERIFIED", "2 VERIFIED");
        site.delete(archive(5));
        assertThat(auditor().findings(bundle)).containsExactly("0 VERIFIED", "2 unaccounted");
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

            // Nothing orders the two ledgers' archives, so a job file must choose first.
            assertThatThrownBy(this::audit)
                    .isInstanceOf(UnavailableException.class)
                    .hasMessageContaining("left open");
            site.verifyAs(Site.JOB.replace("path: ", "path: first/"));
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
            assertThat(verdicts(audit())).containsExactly(VERIFIED, VERIFIED, VERIFIED);
            assertThat(auditor().findings(auditor().bundle()))
                    .containsExactly("0 VERIFIED", "1 VERIFIED", "2 VERIFIED");
        }
    }

    @Test
    void aVerdictFromBeforeADoubtAccountsForItsShardOnlyWhileItStands() throws Exception {
        doubtAfterAWave();
        site.delete(archive(2));

        assertThat(codes(audit())).contains(Code.UNACCOUNTED);
        site.write(archive(2), Row.all(2));
        site.verify();
        assertThat(verdicts(audit())).containsExactly(VERIFIED);
    }

    @Test
    void norDoesItInAnAuditElsewhere() throws Exception {
        doubtAfterAWave();
        site.delete(archive(2));
        site.move("archive", "moved");
        site.write("job.yaml", Site.JOB.replace("archive/", "moved/"));

        assertThat(codes(audit())).contains(Code.UNACCOUNTED);
    }

    @Test
    void aVerdictSinceARestoreOutlastsACompaction() throws Exception {
        releaseOneAndCheckAnother();
        site.append(new Command.Recover("an old backup", STAMP));
        requireVerified(site.verify());
        checkState(verdicts(audit()).equals(List.of(VERIFIED, VERIFIED)));
        site.move(archive(2), archive(2) + ".compacted");

        assertThat(verdicts(audit())).containsOnly(VERIFIED);
    }

    @Test
    void whatIsLeftOfACheckedSourceDoesNotAnswerForItsCheck() throws Exception {
        removeAFileFromBothSides(true);
    }

    @Test
    void anUncheckedSourceMayLoseAFile() throws Exception {
        removeAFileFromBothSides(false);
    }

    private void removeAFileFromBothSides(boolean checked) throws Exception {
        requireVerified(site.verify());
        requirePassed(site.release(0, null));
        requirePassed(site.check(checked ? 2 : 1, null));
        site.delete(source(2));
        site.delete(archive(2));

        // It may be a correction, so it verifies, but the check's rows are still owed.
        requireVerified(site.verify());
        assertFindings("0 VERIFIED", checked ? "2 unaccounted" : "1 VERIFIED");
        site.writeBoth(2, Row.all(2));
        assertThat(verdicts(audit())).containsOnly(VERIFIED);
    }

    @Test
    void aLateFileRevivesNoCertificateThatWasNeverUsed() throws Exception {
        requireVerified(site.verify());
        site.certificate(2);
        addLaterRows();
        site.write("job.yaml", Site.JOB + "range: {column: id, before: 9}\n");
        requireVerified(site.verifyAndRelease());
        site.delete("source");

        assertThat(verdicts(audit())).containsExactly(VERIFIED, VERIFIED, VERIFIED);
        assertThat(auditor().findings(auditor().bundle())).containsExactly("0 VERIFIED", "1 VERIFIED", "2 VERIFIED");
    }

    @Test
    void norDoesARowThatIsStillToBeArchived() throws Exception {
        releaseOneAndCheckAnother();
        addLaterRows();
        requireVerified(site.verify());
        site.write(source(2) + ".later", Row.range(2, 5, 5));
        checkState(verdicts(site.verify()).getLast() == MISMATCH);

        assertFindings("0 VERIFIED", "2 VERIFIED");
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
        Path bundle = auditor().bundle();
        assertThat(auditor().findings(bundle)).containsExactly("0 VERIFIED", "2 VERIFIED");

        site.delete(archive(2));
        assertThat(auditor().findings(bundle)).containsExactly("0 VERIFIED", "2 unaccounted");
    }

    @Test
    void aBundleKnowsAVerdictThatAnEarlierVersionMayHaveChecked() throws Exception {
        site.verify(0, 2);
        requirePassed(site.release(0, null));
        byte[] export = exportOfAnEarlierVersion(true);

        assertThat(auditor().findings(export)).containsExactly("0 VERIFIED", "2 VERIFIED");
        site.delete(archive(2));
        assertThat(auditor().findings(export)).containsExactly("0 VERIFIED", "2 unaccounted");
    }

    @Test
    void soDoesTheBundleOfARestoredState() throws Exception {
        releaseOneAndCheckAnother();
        site.delete("source");
        byte[] export = site.call(new Request.Export("notes")).bytes();
        try (var next = LocalService.open(site.path("next"), site.store, 2)) {
            site.use(next);
            site.call(new Request.Import(export));
            Path bundle = auditor().bundle();
            site.delete(archive(2));

            assertThat(auditor().findings(bundle)).contains("2 unaccounted");
        }
    }

    @Test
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

        assertThat(auditor().findings(auditor().bundle())).containsExactly("0 VERIFIED", "2 unaccounted");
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
    void aValueThatMovesAfterItsRowsAreLostHidesNothing() throws Exception {
        moveACheckedValue();

        assertThat(codes(audit())).contains(Code.UNACCOUNTED);
    }

    @Test
    void aRowThatIsStillToBeArchivedDoesNotUndoAMove() throws Exception {
        moveACheckedValue();
        site.write("source/shard=1/moved", Row.all(5));
        site.write(archive(5), Row.all(5));
        requireVerified(site.verify());
        site.write(source(1) + ".late", Row.range(1, 4, 4));
        site.verify();

        assertThat(verdicts(audit())).containsOnly(VERIFIED);
    }

    @Test
    void norDoesAnotherOrderOfColumnsFailABundle() throws Exception {
        requireVerified(site.verify());
        site.certificate(2);
        site.write("job.yaml", Site.JOB.replace("title: string, body: string", "body: string, title: string"));
        site.verify(0);
        requirePassed(site.release(0, null));

        assertThat(auditor().findings(auditor().bundle())).containsExactly("0 VERIFIED", "2 VERIFIED");
    }

    @Test
    void aFileThatCameAndWentIsNoLoss() throws Exception {
        releaseOneAndCheckAnother();
        site.write(source(2) + ".stray", Row.range(2, 4, 4));
        assertThat(verdicts(audit())).containsExactly(VERIFIED, VERIFIED);
        site.delete(source(2) + ".stray");
        assertThat(verdicts(audit())).containsExactly(VERIFIED, VERIFIED);

        site.delete(source(2));
        assertThat(verdicts(audit())).containsExactly(VERIFIED, VERIFIED);
        site.delete(archive(2));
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

        assertThat(auditor().findings()).containsExactly("0 VERIFIED", "2 VERIFIED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCancelledAuditCallsNoLateFileALoss(boolean listed) throws Exception {
        requireVerified(site.verify());
        requirePassed(site.release(0, null));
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesItDecideAnOpenCheck(boolean listed) throws Exception {
        releaseOneAndCheckAnother();
        site.write(source(2) + ".late", Row.range(2, 4, 4));
        site.verify(0);
        var cancelled = new CompletableFuture<Reply.Done>();
        site.store.once(
                listed ? Moment.BEFORE_READ : Moment.BEFORE_LISTING,
                listed ? archive(2) : "source",
                1,
                () -> cancelled.complete(site.call(new Request.Cancel("notes"))));

        List<String> findings = auditor().findings();

        assertThat(cancelled).succeedsWithin(Duration.ofMinutes(1));
        assertThat(findings).containsExactly("0 try-again", "2 try-again");
        assertFindings("0 VERIFIED", "2 VERIFIED");
    }

    @Test
    void anExportThatLacksTheLostRowsTooHidesNothing() throws Exception {
        releaseOneAndCheckAnother();
        site.writeBoth(2, Row.range(2, 11, 20));
        requireVerified(site.verify());

        assertFindings("0 VERIFIED", "2 unaccounted");
        requirePassed(site.release(2, null));
        assertFindings("0 VERIFIED", "2 unaccounted");
        withdraw(2);
        assertFindings("0 VERIFIED", "2 VERIFIED");
    }

    @Test
    @KnownBug("a limit: a bundle knows of nothing that came after it")
    void norDoesABundleFromBeforeTheCheck() throws Exception {
        requireVerified(site.verify());
        requirePassed(site.release(0, null));
        Path bundle = auditor().bundle();
        requirePassed(site.check(2, null));
        site.delete("source");
        site.delete(archive(2));

        assertThat(auditor().findings(bundle)).contains("2 unaccounted");
    }

    @Test
    void norDoesANewStateThatHasCheckedAsManyOtherRows() throws Exception {
        assertThat(lossAfterARestore("next", Row.altered(2))).isEqualTo(Code.UNACCOUNTED);
    }

    @Test
    void norDoesACheckOfLaterRowsByAnEarlierVersion() throws Exception {
        requireVerified(site.verifyAndRelease());
        addLaterRows();
        requireVerified(site.verify());
        byte[] export = exportOfAnEarlierVersion(true);
        site.delete("source");

        assertThat(auditor().findings(export)).containsExactly("0 VERIFIED", "1 VERIFIED", "2 VERIFIED");
        site.delete(archive(2) + ".late");
        assertThat(auditor().findings(export)).containsExactly("0 VERIFIED", "1 VERIFIED", "2 unaccounted");
    }

    @Test
    void laterRowsThatWereDeletedOnACheckPass() throws Exception {
        checkLaterRows();
        site.delete("source");

        assertFindings("0 VERIFIED", "1 VERIFIED", "2 VERIFIED");
        assertThat(site.verify().shards().getLast())
                .extracting(ShardStatus::verdict, ShardStatus::sourceRows, ShardStatus::archiveRows)
                .containsExactly(VERIFIED, 7L, 7L);
        requirePassed(site.release(2, null));
        requireVerified(site.verify());
        assertFindings("0 VERIFIED", "1 VERIFIED", "2 VERIFIED");
    }

    @Test
    void soDoesTheirWithdrawal() throws Exception {
        checkLaterRows();
        site.delete(source(2) + ".late");
        site.delete(archive(2) + ".late");

        // Nothing tells this from their loss, so it takes an act.
        assertThat(Site.code(site.verify(), 2)).isEqualTo(Code.UNACCOUNTED);
        withdraw(2);
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertFindings("0 VERIFIED", "1 VERIFIED", "2 VERIFIED");
    }

    @Test
    void andAnExportThatWasMadeAgainForANarrowerRange() throws Exception {
        requireVerified(site.verify());
        site.certificate(2);
        site.write(source(2), Row.range(2, 1, 2));
        site.write("job.yaml", Site.JOB + "range: {column: id, before: 3}\n");
        requireVerified(site.verifyAndRelease());

        assertThat(verdicts(audit())).containsOnly(VERIFIED);
    }

    @Test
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
            assertFindings("0 VERIFIED", "2 VERIFIED");
            site.delete("source/shard=2");
            if (listed) {
                site.verify();
            }
            Path bundle = auditor().bundle();
            site.delete(archive(2));

            assertThat(auditor().findings(bundle)).contains("2 unaccounted");
        }
    }

    @Test
    void norDoesAGrownMapHideAPartialDeletionAfterARecovery() throws Exception {
        String map = "value,shard\n0,0\n3,0\n1,1\n4,1\n2,2\n5,2\n";
        site.write("map.csv", map);
        site.write("job.yaml", MAPPED);
        releaseOneAndCheckAnother();
        site.delete(source(2));
        site.delete(archive(2));
        site.write("map.csv", map + "8,2\n");
        site.append(new Command.Recover("a copy", STAMP));

        requireVerified(site.verify());
        assertFindings("0 VERIFIED", "2 unaccounted");
        site.writeBoth(2, Row.all(2));
        assertThat(verdicts(audit())).containsOnly(VERIFIED);
    }

    @Test
    void norDoesACompactionOutdateTheCertificateOfAShardThatHadGrown() throws Exception {
        loseAGrownShardAfterACompaction();
        checkState(verdicts(site.verify()).getLast() == MISMATCH);

        assertThat(auditor().findings(auditor().bundle())).containsExactly("0 VERIFIED", "2 unaccounted");
    }

    @Test
    void evenIfAsManyNewRowsHaveComeToBothSides() throws Exception {
        loseAGrownShardAfterACompaction();
        site.writeBoth(5, Row.range(5, 11, 30));
        checkState(verdicts(site.verify()).getLast() == MISMATCH);

        assertThat(auditor().findings(auditor().bundle())).containsExactly("0 VERIFIED", "2 unaccounted");
    }

    @Test
    void aShardThatWasCorrectedToFewerRowsFailsNoBundleWhileItIsMismatch() throws Exception {
        releaseOneAndCheckAnother();
        site.writeBoth(2, Row.range(2, 1, 2));
        requireVerified(site.verify());
        withdraw(2);
        site.write(source(2) + ".late", Row.range(2, 9, 9));
        checkState(verdicts(site.verify()).getLast() == MISMATCH);

        assertFindings("0 VERIFIED");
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

    private static List<@Nullable Code> codes(JobStatus status) {
        return status.shards().stream().<@Nullable Code>map(ShardStatus::code).toList();
    }

    private static void requireVerified(JobStatus status) {
        checkState(verdicts(status).stream().allMatch(VERIFIED::equals), status);
    }

    private static void requirePassed(Reply.Outcome outcome) {
        checkState(outcome.refusal() == null, outcome);
    }

    private Auditor auditor() {
        return new Auditor(site);
    }

    private JobStatus audit() throws InterruptedException {
        return auditor().audit(null);
    }

    /** The service and a new bundle must find the same. */
    private void assertFindings(String... expected) throws Exception {
        assertThat(auditor().findings()).containsExactly(expected);
        assertThat(auditor().findings(auditor().bundle())).containsExactly(expected);
    }

    private void withdraw(int shard) throws IOException {
        auditor().end(Act.Type.WITHDRAW, shard, "unproved");
    }

    /** The job's export, as if 0.5.0 had kept it. That version recorded only whether any shard had passed a check. */
    private byte[] exportOfAnEarlierVersion(boolean checked) throws IOException {
        site.close();
        var ledger = new Ledger();
        LocalLog.read(site.path("state/ledger"), ledger);
        var bytes = new ByteArrayOutputStream();
        ledger.snapshot(bytes);
        ObjectNode snapshot = (ObjectNode) Json.MAPPER.readTree(bytes.toByteArray());
        snapshot.put("version", 3);
        ObjectNode job = snapshot.withObject("/jobs/notes").put("obliged", false);
        job.withObject("/state").put("checked", checked).remove(List.of("custody", "permits", "trails"));
        // Those versions kept the nodes of the last VERIFIED after a release.
        job.requiredAt("/state/shards").forEach(shard -> {
            if (!shard.required("releases").isEmpty()) {
                ((ObjectNode) shard).set("holding", shard.at("/decision/basis"));
            }
        });
        var old = new Ledger();
        old.restore(new ByteArrayInputStream(Json.bytes(snapshot)));
        return Json.bytes(JobExport.of(
                old.state("notes"),
                Custody.NONE,
                HashChain.EMPTY,
                RemovedJobs.NONE,
                JobFile.load(site.path("job.yaml")).map(),
                old.deployment(),
                STAMP.at()));
    }
}
