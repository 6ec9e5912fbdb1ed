package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.PENDING;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import com.google.common.collect.ObjectArrays;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Event;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.manifest.Changes;

/** Shards whose source may go, or has gone. */
@Tag("slow")
class ReleasedShardTest extends OnSite {
    private static final String LATE = "source/shard=1/late";

    private String certificate;

    @BeforeEach
    void releaseAll() {
        assertThat(site.verifyAndRelease().shards()).map(ShardStatus::released).containsOnly(true);
        certificate = site.certificate(1);
        site.takeReads();
    }

    @Test
    void coveredFilesMayDisappearOneByOne() throws IOException {
        for (String name : List.of(source(1), "source/shard=1", "source")) {
            site.delete(name);

            assertThat(site.release(1, certificate).refusal()).isNull();
            assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        }
        assertThat(site.takeReads()).containsExactly(source(4));
        assertThat(site.history(1)).map(Event::what).containsExactly("VERIFIED", "RELEASED");
    }

    @Test
    void aSweepDuringAListingVoidsNoHalfDeletedShard() throws IOException {
        site.delete(source(1));
        site.store.once(WatchedStore.Moment.AFTER_WRITE, "/scratch/", 1, () -> {
            for (Path object : site.filesBelow("state/work/scratch")) {
                Files.delete(object);
            }
        });

        assertThat(site.check(1, certificate).refusal()).isNull();
        assertThat(site.history(1)).map(Event::what).containsExactly("VERIFIED", "RELEASED");
    }

    @Test
    void aLateSourceFileStillVoids() throws IOException {
        site.write(LATE, List.of(Row.of(1, 4)));

        Site.assertRefused(site.check(1, certificate), Code.CERTIFICATE_VOID, LATE + " was added");
        JobStatus status = site.verify();
        assertThat(verdicts(status)).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertThat(offenders(status, 1)).containsExactly("missing 1/4");
        assertThat(status.shards().get(1)).returns(null, ShardStatus::released).returns(1, ShardStatus::releases);
    }

    @ParameterizedTest
    @ValueSource(strings = {"source/shard=1/part-4.parquet", "source"})
    void aLateFileAmongDeletedOnesIsRefusedUntilItGoes(String deleted) throws IOException {
        site.delete(deleted);
        site.write(LATE, List.of(Row.of(1, 4)));

        Site.assertRefused(site.check(1, certificate), Code.CERTIFICATE_VOID, LATE + " was added");
        assertRefused("the 6 rows released", LATE + " was added");

        site.delete(LATE);
        assertThat(site.verify().shards())
                .extracting(ShardStatus::verdict, ShardStatus::sourceRows)
                .containsOnly(tuple(VERIFIED, 6L));
        Site.assertRefused(site.check(1, certificate), Code.CERTIFICATE_VOID);
    }

    @Test
    void anArchiveCutDownToWhatIsLeftOfTheSourceIsNotVerified() throws IOException {
        site.delete(source(4));
        site.write(LATE, List.of(Row.of(1, 4)));
        site.write("archive/workspace=1/late", List.of(Row.of(1, 4)));
        site.delete(archive(4));

        assertRefused("holds 4 rows in all, fewer than the 6");
    }

    @Test
    void releasedRowsAreNotCalledExtraHoweverManyRowsCameLate() throws IOException {
        site.delete(source(4));
        // More names than a comparison of manifests gives, so that they could crowd out the removal.
        for (int id = 4; id < 4 + 2 * Changes.MAX_NAMES; id++) {
            site.write(LATE + id, List.of(Row.of(1, id)));
        }

        assertRefused("the archive has keys that its source now lacks", LATE + "10 was added");
    }

    @Test
    void moreOffendersThanAreListedCouldHideReleasedRows() throws IOException {
        site.delete("source/shard=1");
        site.write(LATE, Row.range(1, 1, 5000));
        site.write(archive(4), List.of());

        assertRefused("more keys than can be listed");
    }

    @Test
    void aChangedSourceFileStillVoidsAmongDeletedOnes() throws IOException {
        site.delete(source(4));
        site.write(source(1), Row.altered(1));

        Site.assertRefused(site.check(1, certificate), Code.CERTIFICATE_VOID, source(1) + " was changed");
        assertRefused(source(1) + " was changed");
    }

    @Test
    void withEveryReleasedFileUnchangedAnExtraKeyIsAMismatch() throws IOException {
        site.write(LATE, List.of(Row.of(1, 4)));
        site.write("archive/workspace=1/late", Row.range(1, 4, 5));

        JobStatus status = site.verify();

        assertThat(offenders(status, 1)).containsExactly("extra 1/5");
        assertThat(reason(status, 1))
                .as("the released rows are all in the source")
                .isNull();
    }

    @Test
    void aFileOverwrittenWithFewerRowsIsRefusedUntilTheyAreBack() throws IOException {
        site.write(source(1), Row.range(1, 1, 2));
        assertRefused("holds 5 rows in all, fewer than the 6", "were overwritten", source(1) + " was changed");

        site.write(archive(1), Row.range(1, 1, 2));
        assertRefused("holds 5 rows in all, fewer than the 6");

        site.write(source(1), Row.all(1));
        site.write(archive(1), Row.all(1));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void rowsLostFromAnOverwrittenFileAreNotCalledExtraHoweverManyCameLate() throws IOException {
        site.write(source(1), Row.range(1, 1, 2));
        for (int id = 4; id < 4 + 2 * Changes.MAX_NAMES; id++) {
            site.write(LATE + id, List.of(Row.of(1, id)));
        }

        assertRefused("the archive has keys that its source now lacks", "were overwritten");
    }

    @Test
    void anOverwrittenFileThatLostNoKeyIsAMismatch() throws IOException {
        site.write(source(1), Row.altered(1));
        assertThat(offenders(site.verify(), 1)).containsExactly("altered 1/2");

        site.write(source(1), List.of(Row.of(1, 1), Row.of(1, 2), Row.of(1, 3), Row.of(1, 3)));
        assertThat(offenders(site.verify(), 1)).containsExactly("duplicate 1/3");

        site.write(source(1), Row.range(1, 1, 5000));
        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @Test
    void aWholeNewExportIsJudgedLikeAnyOther() throws IOException {
        site.delete("source/shard=1");
        site.write("source/shard=1/again-1", Row.altered(1));
        site.write("source/shard=1/again-4", Row.all(4));
        assertThat(offenders(site.verify(), 1)).containsExactly("altered 1/2");

        site.write("source/shard=1/again-1", Row.all(1));

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void aNewExportThatSwapsReleasedRowsForOthersIsRefusedThoughTheArchiveMatches() throws IOException {
        site.delete("source/shard=1");
        site.write("source/shard=1/again", rows(Row.all(1), Row.range(4, 2, 5)));
        site.write(archive(4), Row.range(4, 2, 5));
        assertUnproved();

        site.write(archive(4), Row.all(4));
        site.write("archive/workspace=4/late", Row.range(4, 4, 5));
        assertRefused("the archive has keys that its source now lacks");

        site.write("source/shard=1/again", rows(Row.all(1), Row.range(4, 1, 5)));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void aReleasedRowThatIsAlteredOnBothSidesIsRefused() throws IOException {
        site.writeBoth(1, Row.altered(1));

        assertUnproved();
        assertThat(verdicts(site.verifyAndRelease())).containsExactly(VERIFIED, REFUSED, VERIFIED);
    }

    @Test
    void aNewExportWithLateRowsPassesWhileTheArchiveKeepsItsFilesOfThisShard() throws IOException {
        site.delete("source/shard=1");
        site.write("source/shard=1/again", rows(Row.all(1), Row.range(4, 1, 4)));
        site.write("archive/workspace=4/late", List.of(Row.of(4, 4)));
        site.write(archive(1), Row.all(1));
        compact(2);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void aNewExportOfTheReleasedRowsNeedsNoFileOfTheirTime() throws IOException {
        site.delete("source/shard=1");
        site.write("source/shard=1/again", rows(Row.all(4), Row.all(1)));
        compact(1);

        wipeAndVerify();
    }

    @Test
    void aCompactionAndLateRowsPassOneAfterTheOther() throws IOException {
        site.delete("source/shard=1");
        // This run drops the index of the released keys.
        site.verify();
        compact(4);
        site.write("source/shard=1/again", rows(Row.all(1), Row.range(4, 1, 4)));
        site.write("archive/workspace=4/late", List.of(Row.of(4, 4)));
        assertUnproved();

        site.move("source/shard=1/again", "aside/again");
        site.move("archive/workspace=4/late", "aside/late");
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        site.move("aside/again", "source/shard=1/again");
        assertThat(offenders(site.verify(), 1)).containsExactly("missing 4/4");
        site.move("aside/late", "archive/workspace=4/late");
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        // From here on, the new export's files vouch for the released rows.
        site.delete("archive/workspace=4");
        site.write(archive(4), Row.range(4, 1, 4));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void aLostManifestProvesNoRowsKept() throws IOException {
        site.delete("source/shard=1");
        site.write("source/shard=1/again", rows(Row.all(1), Row.range(4, 2, 5)));
        site.write(archive(4), Row.range(4, 2, 5));
        wipe();

        assertUnproved();
    }

    @Test
    void aWholeSourceTakesLateRowsAfterAWipe() throws IOException {
        site.write(LATE, List.of(Row.of(1, 4)));
        site.write(archive(1), Row.range(1, 1, 4));

        wipeAndVerify();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHalfDeletedSourceKeepsItsVerdictThroughAWipe(boolean deletionFirst) throws IOException {
        if (deletionFirst) {
            site.delete(source(4));
            wipe();
        } else {
            wipe();
            site.delete(source(4));
        }

        Site.assertRefused(site.check(1, certificate), Code.MANIFEST_LOST);
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        site.delete(source(1));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.history(1)).map(Event::what).containsExactly("VERIFIED", "RELEASED");
    }

    @Test
    void soDoesOneThatWasReleasedAtTheGate() throws IOException {
        site.write(LATE, List.of(Row.of(1, 4)));
        site.write("archive/workspace=1/late", List.of(Row.of(1, 4)));
        site.verify();
        assertThat(site.release(1, site.certificate(1)).refusal()).isNull();
        site.delete(source(4));

        wipeAndVerify();

        assertThat(site.history(1).getLast().what()).isEqualTo("RELEASED");
    }

    @ParameterizedTest
    @ValueSource(strings = {LATE, "source/shard=1/part-2.parquet", "source/shard=1/part-1.parquet"})
    void aLateOrRewrittenFileStillVoidsAfterSuchAWipe(String name) throws IOException {
        site.delete(source(4));
        wipeAndVerify();

        site.write(name, Row.all(1));

        Site.assertRefused(site.check(1, certificate), Code.CERTIFICATE_VOID, name + " was added or changed");
        assertRefused(name + " was added or changed");
    }

    @Test
    void aSourceOfManyChunksKeepsItsVerdictThroughAWipe() throws IOException {
        // Each new file lies between two known chunks, and so makes a chunk of its own with its twin.
        for (int pair = 10; pair < 30; pair++) {
            site.write(LATE + pair + "a", List.of());
            site.write(LATE + pair + "b", List.of());
            site.verify(1);
        }
        site.verifyAndRelease();
        assertThat(rosterParts()).isGreaterThan(Site.SHARDS);
        for (int pair = 10; pair < 30; pair++) {
            site.delete(LATE + pair + (pair % 2 == 0 ? "a" : "b"));
        }

        wipeAndVerify();
        assertThat(site.history(1).getLast().what()).isEqualTo("RELEASED");

        site.write(LATE + "28a", List.of());
        assertThat(site.check(1, null).refusal()).contains("VOID", LATE + "28a").doesNotContain("28b");
    }

    @Test
    void theRosterGoesWithTheLastDataFile() throws IOException {
        site.write("source/shard=1/_SUCCESS", "a summary");
        site.delete("source/shard=0");
        site.delete(source(1));
        site.verify();
        assertThat(rosterParts()).isEqualTo(2);

        site.delete(source(4));
        site.verifyAndRelease();

        assertThat(rosterParts()).isEqualTo(1);
    }

    @Test
    void aReleaseWithoutARosterGetsOneFromTheNextVerify() throws IOException {
        importWithoutRosters();
        site.delete(source(4));
        site.verify();

        wipeAndVerify();

        assertThat(site.history(1)).map(Event::what).containsExactly("RELEASED", "VERIFIED");
    }

    @Test
    void withNeitherRosterNorManifestAHalfDeletedSourceIsRefusedUntilTheDeletionIsFinished() throws IOException {
        importWithoutRosters();
        site.delete(source(4));
        wipe();

        JobStatus status = site.verify();
        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, VERIFIED);
        assertThat(reason(status, 1))
                .contains(
                        "holds 3 rows in all, fewer than the 6",
                        "manifest is lost",
                        "until a release prints them again");
        assertThat(status.shards().get(1).offenders()).isNullOrEmpty();

        site.delete(source(1));
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aVerifyAfterAWipeLetsAWholeSourceBeDeletedFileByFile(boolean archiveChanged) throws IOException {
        if (archiveChanged) {
            compact(2);
            site.verify();
        }
        wipeAndVerify();
        String current = site.certificate(1);

        site.delete(source(4));

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.check(1, current).refusal()).isNull();
        assertThat(site.release(1, current).refusal()).isNull();
        assertThat(site.history(1).getLast().what()).isEqualTo("RELEASED");
    }

    private void importWithoutRosters() throws IOException {
        byte[] export = site.call(new Request.Export("notes")).bytes();
        site.close();
        site.delete("state/ledger");
        site.call(new Request.Import(export));
    }

    private int rosterParts() throws IOException {
        site.close();
        Ledger ledger = new Ledger();
        LocalLog.read(site.path("state/ledger"), ledger);
        var snapshot = new ByteArrayOutputStream();
        ledger.snapshot(snapshot);
        return Json.MAPPER
                .readTree(snapshot.toByteArray())
                .requiredAt("/jobs/notes/rosters")
                .size();
    }

    private static List<Row> rows(List<Row> first, List<Row> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private void wipe() throws IOException {
        site.close();
        site.delete("state/work");
    }

    private void wipeAndVerify() throws IOException {
        wipe();
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    private void assertUnproved() {
        assertRefusedWith(
                "nothing shows that the archive still holds the released rows", "put back", "top-up", "retire --id");
    }

    private void assertRefused(String... causes) {
        assertRefusedWith(ObjectArrays.concat(
                causes, new String[] {"delete no more source files", "export the whole shard again"}, String.class));
    }

    private void assertRefusedWith(String... words) {
        JobStatus status = site.verify();
        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, VERIFIED);
        assertThat(reason(status, 1)).contains(words);
        assertThat(status.shards().get(1).offenders()).isNullOrEmpty();
        assertThat(status.shards().get(1)).returns(null, ShardStatus::released).returns(1, ShardStatus::releases);
        assertThat(site.check(1, null).refusal()).contains("REFUSED");
        Site.assertRefused(site.release(1, certificate), Code.CERTIFICATE_VOID);
    }

    @Test
    void aShardThatCaughtUpIsReleasedAnewWithItsLateRows() throws IOException {
        site.write("source/shard=1/late", List.of(Row.of(1, 4)));
        site.write("archive/workspace=1/late", List.of(Row.of(1, 4)));
        assertThat(verdicts(site.verifyAndRelease())).containsOnly(VERIFIED);
        site.delete("source");

        site.delete("archive/workspace=1/late");

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @Test
    void compactionKeepsTheVerdictUnderANewCertificate() throws IOException {
        site.delete("source");
        compact(1);

        Site.assertRefused(site.check(1, certificate), Code.CERTIFICATE_VOID);
        assertThat(site.verify().shards())
                .extracting(ShardStatus::verdict, ShardStatus::released, ShardStatus::sourceRows)
                .containsOnly(tuple(VERIFIED, true, 6L));
        assertThat(site.certificate(1)).isNotEqualTo(certificate);
        assertThat(site.call(new Request.Documents("notes", 1)).certificate()).isEqualTo(certificate);
    }

    enum Damage {
        ALTERED,
        REMOVED,
        DUPLICATED,
        MISPLACED
    }

    @ParameterizedTest
    @EnumSource
    void archiveDamageNamesTheChangedFilesOfItsShard(Damage damage) throws IOException {
        site.delete("source");
        compact(2);
        switch (damage) {
            case ALTERED -> site.write(archive(1), Row.altered(1));
            case REMOVED -> site.delete(archive(1));
            case DUPLICATED -> site.write(archive(1) + ".copy", Row.all(1));
            case MISPLACED -> site.move(archive(1), "archive/workspace=4/moved");
        }

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertThat(reason(status, 1)).contains(archive(1), "keep").doesNotContain("workspace=2");
        assertThat(site.check(1, null).refusal()).contains("MISMATCH");
    }

    @Test
    void damageAfterACompactionIsNotLostAmongTheCompactedFiles() throws IOException {
        site.delete("source");
        for (int part = 0; part < 2 * Changes.MAX_NAMES; part++) {
            site.write("archive/workspace=1/empty-" + part, List.of());
        }
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        site.write(archive(4), Row.altered(4));

        assertThat(reason(site.verify(), 1))
                .contains(archive(4) + " was changed")
                .doesNotContain("empty-");
    }

    @Test
    void anAuditReadsTheWholeArchiveAndLeavesSoundVerdictsAlone() throws IOException {
        site.delete("source");

        assertThat(verdicts(site.audit())).containsOnly(VERIFIED);

        assertThat(site.takeReads()).hasSize(Site.WORKSPACES).doesNotHaveDuplicates();
        assertThat(site.check(1, certificate).refusal()).isNull();
    }

    @Test
    void anAuditFindsOtherRowsUnderAnUnchangedVersion() throws IOException {
        site.delete("source");
        site.rot(archive(1), Row.file(Row.altered(1)).bytes());
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        JobStatus status = site.audit();

        assertThat(verdicts(status)).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertThat(reason(status, 1)).contains(archive(1) + " was changed");
        Site.assertRefused(site.check(1, certificate), Code.CERTIFICATE_VOID);
    }

    @Test
    void anAuditOfOneShardThatFindsAnUnreadableFileLeavesNoShardVerified() throws IOException {
        site.rot(archive(1), new byte[(int) Files.size(site.path(archive(1)))]);

        JobStatus status = site.finish(site.start(List.of(0), true, false));

        assertThat(verdicts(status)).containsExactly(REFUSED, VOID, VOID);
        assertThat(reason(status, 0)).contains(archive(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"path: typo/", "snapshot: later", "rows: 7"})
    void theReleasedRowsDoNotStandInForAnotherExport(String setting) throws IOException {
        site.delete("source");
        site.write("job.yaml", Site.JOB + "  shards:\n    1: {" + setting + "}");

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, VERIFIED);
        assertThat(Site.code(status, 1)).isEqualTo(Code.RELEASED_TERMS_DIFFER);

        // An audit asks only about the release.
        Reply.Auditing audit = site.call(new Request.Audit(site.job(), null, null, false));
        assertThat(verdicts(site.finish(audit.run()))).containsExactly(VERIFIED, REFUSED, VERIFIED);
        assertThat(verdicts(site.call(new Request.Status(audit.job().name(), null, null, false))))
                .containsOnly(VERIFIED);
        assertThat(site.check(1, null).code()).isEqualTo(Code.RELEASED_TERMS_DIFFER);
        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, REFUSED, VERIFIED);
        site.write(archive(1), Row.altered(1));
        assertThat(Site.code(site.audit(), 1)).isEqualTo(Code.RELEASED_ROWS_DIFFER);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            nothing                       | rows: 0
            source/shard=1/part-1.parquet | rows: 0
            source                        | rows: 0
            nothing                       | rows: 0, path: late/
            source                        | rows: 0, path: late/, snapshot: later
            """)
    void theCountZeroSaysThatAReleasedShardHasNoLateRows(String deleted, String settings) throws IOException {
        if (Files.exists(site.path(deleted))) {
            site.delete(deleted);
        }
        site.write("job.yaml", Site.JOB + "  shards:\n    1: {" + settings + "}");

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(VERIFIED);
        assertThat(Site.code(status, 1)).isNull();
        assertThat(site.deletable(1)).allMatch(file -> !settings.contains("path") && Files.exists(site.path(file)));
        assertThat(verdicts(site.audit())).containsOnly(VERIFIED);

        site.write(archive(1), Row.altered(1));
        assertThat(Site.code(site.verify(), 1)).isEqualTo(Code.RELEASED_ROWS_DIFFER);
    }

    @Test
    void theCountZeroCoversNoLateRow() throws IOException {
        site.delete("source");
        site.write(LATE + ".parquet", Row.range(1, 100, 100));
        site.write("archive/workspace=1/late.parquet", Row.range(1, 100, 100));

        assertThat(Site.code(site.verifyAs(Site.JOB + "  shards: {1: {rows: 0}}"), 1))
                .isEqualTo(Code.ROW_COUNT);
        assertThat(verdicts(site.verifyAs(Site.JOB + "  shards: {1: {rows: 1}}")))
                .containsOnly(VERIFIED);
    }

    @Test
    void filesThatAreAllStillThereAreJudgedUnderAnEditedJob() throws IOException {
        site.write("job.yaml", Site.JOB + "  shards:\n    1: {rows: 7}\n    2: {snapshot: later}");

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, VERIFIED);
        assertThat(reason(status, 1)).contains("source.rows gives 7");
    }

    @Test
    void aDeletedWaveMayLeaveTheJobFile() throws IOException {
        site.delete("source/shard=1");
        site.write(
                "job.yaml",
                Site.JOB.replace(
                        "  path: source/shard={shard}/", "  shards:\n    '0,2': {path: 'source/shard={shard}/'}"));

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void otherColumnsCannotBeHeldAgainstTheReleasedDigest() throws IOException {
        site.delete("source");
        site.write("job.yaml", Site.JOB.replace("body: string", "body: bytes"));
        assertThatThrownBy(site::verify).isInstanceOf(BadInputException.class).hasMessageContaining("the column body");

        site.write("job.yaml", Site.JOB);
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void theLedgerAloneSufficesAfterTheDeletion() throws IOException {
        site.delete("source");
        site.close();
        site.delete("state/work");
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.history(1)).map(Event::what).containsExactly("VERIFIED", "RELEASED");

        site.write(archive(1), Row.altered(1));

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @Test
    void anExportLetsAnotherDeploymentAudit() throws IOException {
        byte[] export = site.call(new Request.Export("notes")).bytes();

        site.close();
        site.delete("source");
        site.delete("state");
        compact(0);
        site.write(archive(1), Row.altered(1));

        assertThat(site.call(new Request.Import(export)).shards()).containsExactly(0, 1, 2);

        assertThat(verdicts(site.status())).containsOnly(PENDING);
        assertThat(verdicts(site.audit())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    private void compact(int workspace) throws IOException {
        site.delete(archive(workspace));
        site.write("archive/workspace=" + workspace + "/compacted-0", List.of(Row.of(workspace, 3)));
        site.write(
                "archive/workspace=" + workspace + "/compacted-1",
                Row.range(workspace, 1, 2).reversed());
    }
}
