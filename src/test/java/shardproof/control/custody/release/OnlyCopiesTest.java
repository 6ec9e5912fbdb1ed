package shardproof.control.custody.release;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.code;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.SiteActs;
import shardproof.control.WatchedStore;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.job.Job;
import shardproof.store.Place;

/** The gate knows a file that may be deleted, and an archive that may be the only copy, under any name. */
class OnlyCopiesTest extends OnSite {
    private static final String COLUMNS = "workspace: int, id: int, title: string";
    private static final String FAITHFUL = COLUMNS + ", body: string";

    /** The ways in which a source comes to be deleted. */
    enum Way {
        RELEASE,
        CHECK,
        CERTIFICATE
    }

    @ParameterizedTest
    @EnumSource(Way.class)
    void aMovedArchiveGoesOnlyWithAllItsColumns(Way way) throws IOException {
        clear(way);
        site.delete("source");
        site.move("archive", "old");
        site.write("cold/all", allRows());

        assertThat(release(lossy("old/"))).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(site.fetch(0).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(release(job("faithful", FAITHFUL, "path: old/", "path: cold/")))
                .isNull();
    }

    @Test
    void soDoesACompactedOneThatLeftASkippedFileBehind() throws IOException {
        site.write("archive/_committed_17", "{}");
        site.verifyAs(
                job("notes", FAITHFUL, "path: source/, uncompared: [shard]", "path: archive/, skip: ['_committed_*']"));
        assertThat(site.release(0, null).refusal()).isNull();
        site.delete("source");
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.delete(archive(workspace));
        }
        site.write("compact/all", allRows());
        site.write("cold/all", allRows());

        assertThat(release(lossy("compact/"))).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @EnumSource(Way.class)
    void orWhoseOldFolderHasBeenGivenALateFile(Way way) throws IOException {
        clear(way);
        compact();
        site.write("archive/workspace=0/late", List.of(Row.of(0, 9)));

        assertThat(release(lossy("compact/"))).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orWhoseOldFileHasRottedOrLiesInTheTrash(boolean rotted) throws IOException {
        site.verifyAndRelease();
        site.delete("source");
        if (rotted) {
            site.rot(archive(4), Row.file(Row.altered(4)).bytes());
            site.audit();
        } else {
            site.move(archive(4), "archive/.Trash-0/part.parquet");
        }
        site.write("compact/all", allRows());
        site.write("cold/all", allRows());

        assertThat(release(lossy("compact/"))).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orWhoseCheckedRowsHaveFailedSince(boolean damaged) throws IOException {
        clear(Way.CHECK);
        if (damaged) {
            FileTime written = Files.getLastModifiedTime(site.path(archive(4)));
            site.write(archive(4), Row.altered(4));
            Files.setLastModifiedTime(site.path(archive(4)), written);
        } else {
            site.delete("source");
        }
        site.verify();
        site.write("compact/all", allRows());
        site.write("cold/all", allRows());

        assertThat(release(lossy("compact/"))).isEqualTo(damaged ? Code.RELEASED_ROWS_AT_RISK : null);
    }

    @Test
    void orOfWhichOnlyAPartWasMoved() throws IOException {
        site.verifyAndRelease();
        site.delete("source");
        site.delete(archive(4));
        site.write("compact/all", Row.all(4).reversed());
        site.write("cold/all", Row.all(4));

        assertThat(release(lossy("compact/"))).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void orWhoseJobHasBeenEditedSince() throws IOException {
        site.verifyAs(job("notes", FAITHFUL, "path: source/, uncompared: [shard]", "path: archive/"));
        site.certificate(0);
        compact();
        site.write("elsewhere/all", withoutBody(1));
        site.write("later/all", withoutBody(1));
        assertThat(verdicts(site.verifyAs(job("notes", COLUMNS, "path: later/", "path: elsewhere/"))))
                .containsOnly(VERIFIED);

        assertThat(release(lossy("compact/"))).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(release(lossy("compact/").replace("lossy", "notes"))).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJobMayStillDropAColumnAndWriteBothSidesAnew(boolean certified) throws IOException {
        String source = "path: source/, uncompared: [shard]";
        site.verifyAs(job("notes", FAITHFUL, source, "path: archive/"));
        if (certified) {
            site.certificate(0);
        }
        site.delete("source");
        site.delete("archive");
        site.write("source/all", List.of(Row.of(0, 1)));
        site.write("archive/all", withoutBody(1));

        String narrower = job("notes", COLUMNS, source.replace("shard", "body"), "path: archive/");
        if (certified) {
            assertThat(release(narrower)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
            SiteActs.withdraw(site, "notes", 0);
        }
        assertThat(release(narrower)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJobIsNotForgottenOnceACertifiedFileHasGone(boolean manifestLost) throws IOException {
        clear(Way.CERTIFICATE);
        site.delete(source(4));
        if (manifestLost) {
            wipe();
        }

        assertThatThrownBy(() -> site.call(new Request.Forget("notes"))).isInstanceOf(BadInputException.class);

        compact();
        assertThat(release(lossy("compact/"))).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        SiteActs.withdraw(site, "notes", 0, 1, 2);
        site.call(new Request.Forget("notes"));
        assertThat(site.release(0, null).code()).isNull();
    }

    @Test
    void orWhoseNameIsGivenToAnotherExport() throws IOException {
        clear(Way.CERTIFICATE);
        compact();
        site.write("next/all", List.of(Row.of(0, 7)));
        site.write("kept/all", List.of(Row.of(0, 7)));
        site.verifyAs(job("notes", FAITHFUL, "path: next/", "path: kept/"));

        assertThat(release(lossy("compact/"))).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aColumnInFoldersIsKeptThoughAnotherWasAdded() throws IOException {
        site.verifyAndRelease();
        site.delete("source");
        site.delete("archive");
        byte[] file = new TestFile(
                        TestColumn.longs("workspace", 0L),
                        TestColumn.longs("id", 1L),
                        TestColumn.text("title", "title 1"),
                        TestColumn.longs("added", 1L))
                .bytes();
        site.write("parted/text/all", file);
        site.write("cold/all", file);

        assertThat(release(job("wider", COLUMNS + ", added: int", "path: 'parted/{*}/'", "path: cold/")))
                .isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void butAForgottenTrialDoesNotStopTheOtherDirection() throws IOException {
        clear(Way.CERTIFICATE);
        site.call(new Request.Forget("notes"));
        site.write("job.yaml", job("swapped", FAITHFUL, "path: archive/", "path: source/"));
        site.verify();
        assertThat(site.fetch(0).code()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norTheRealJobOnOneOfItsFolders(boolean sameSource) throws IOException {
        site.verifyAs(job("notes", FAITHFUL, "path: source/, uncompared: [shard]", "path: archive/"));
        assertThat(site.fetch(0).code()).isNull();
        site.call(new Request.Forget("notes"));
        site.delete("source");
        site.delete("archive");
        String source = sameSource ? "source/" : "export/";
        String archive = sameSource ? "cold/" : "archive/";
        site.write(source + "all", allRows());
        site.write(archive + "all", allRows());

        assertThat(release(lossy(source).replace("cold/", archive))).isNull();
    }

    @Test
    void aCertificateOfAForgottenTrialPassesNoCheck() throws IOException {
        site.verify();
        String certificate = site.certificate(0);
        site.call(new Request.Forget("notes"));
        site.verify();

        assertThat(site.check(0, certificate).code()).isEqualTo(Code.CERTIFICATE_VOID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSourceThatWasCopiedIntoItsArchiveIsNoArchive(boolean allVerified) throws IOException {
        site.write("slim/all", allRows());
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(archive(workspace), Files.readAllBytes(site.path(source(workspace))));
        }
        if (allVerified) {
            site.verify();
        }
        site.verify(0);
        assertThat(site.release(0, null).code()).isNull();

        site.verifyAs(Site.JOB
                .replace("notes", "slim")
                .replace(", body: string", "")
                .replace("archive/workspace={workspace}/", "slim/\n  uncompared: [body]")
                .replace("{shard}/", "{shard}/\n  uncompared: [body]"));

        for (int shard = 0; shard < Site.SHARDS; shard++) {
            assertThat(site.release(shard, null).refusal()).isNull();
        }
    }

    @Test
    void aJobWhoseArchiveWasRenamedGoesOnAfterAWipe() throws IOException {
        site.verify();
        for (String file : site.deletable(0)) {
            site.delete(file);
        }
        site.move("archive", "history");
        site.verifyAs(Site.JOB.replace("archive/", "history/"));
        wipe();
        site.verify();

        assertThat(site.release(1, null).refusal()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMigratedArchiveMayTakeItsOldPathThoughNoOtherFileMay(boolean migrated) throws IOException {
        site.verify();
        assertThat(site.release(0, null).code()).isNull();
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(archive(workspace).replace("archive/", "new/"), Row.all(workspace));
            site.write(
                    archive(workspace).replace("archive/", "other/"),
                    Row.all(workspace).reversed());
        }
        assertThat(release(job("move", FAITHFUL, "path: archive/", "path: new/")))
                .isNull();
        site.delete("archive");
        site.move(migrated ? "new" : "other", "archive");
        site.verifyAs(Site.JOB);

        assertThat(site.release(1, null).code()).isEqualTo(migrated ? null : Code.RELEASED_FILE_IN_ARCHIVE);
    }

    @Test
    void releasedKeysAreNotExtraInAnArchiveThatWasCompactedElsewhere() throws IOException {
        site.verifyAndRelease();
        compact();
        site.write("archive/workspace=0/late", List.of(Row.of(0, 9)));
        site.write("export/all", Row.all(0));

        assertThat(code(site.verifyAs(job("next", FAITHFUL, "path: export/", "path: compact/")), 0))
                .isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void noCertificateLeavesTheServiceWithoutAnObligation() {
        site.verify();
        var documents = new Request.Documents("notes", 0, null, true);
        assertThat(site.call(documents).certificate()).isNull();

        String certificate = site.certificate(0);
        assertThat(site.call(documents).certificate()).isEqualTo(certificate);
        assertThat(site.call(new Request.Documents("notes", 1)).certificate()).isNull();

        SiteActs.withdraw(site, "notes", 0);
        assertThat(site.call(documents).certificate()).isNull();
    }

    @Test
    void aRepeatOfTheSameGateAddsNoObligationWhileTheFirstIsOpen() {
        var open = new Request.Retire("notes", List.of(0), List.of(), "count them", true);
        for (Way way : Way.values()) {
            clear(way);
            clear(way);
        }
        assertThat(site.call(open).act().obligations()).hasSize(3);

        SiteActs.withdraw(site, "notes", 0);
        clear(Way.CHECK);

        assertThat(site.call(open).act().obligations()).hasSize(2);
    }

    @Test
    void aRepeatOfAnActEndsNoLaterObligation() {
        clear(Way.CHECK);
        var withdrawal =
                new Request.Named<>("once", new Request.Withdraw("notes", List.of(0), List.of(), "a trial", false));
        Reply.Acted first = site.call(withdrawal);
        clear(Way.CHECK);

        assertThat(site.call(withdrawal)).isEqualTo(first);
        assertThat(site.status().shards().getFirst().obligations())
                .map(ShardStatus.Owed::state)
                .containsExactly("withdrawn", "proved");
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false"})
    void aHomeIsNotProvedByFilesThatAMountMayServeAsTheSource(boolean sameBytes, boolean compacted) throws IOException {
        clear(Way.RELEASE);
        if (compacted) {
            site.write(archive(4), Row.all(4).reversed());
        }
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            boolean served = sameBytes && (workspace == 4 || !compacted);
            site.write(
                    "mount/" + workspace,
                    served
                            ? Files.readAllBytes(site.path(archive(workspace)))
                            : Row.file(Row.range(workspace, 7, 8)).bytes());
            site.write(
                    "cold/" + workspace,
                    served
                            ? List.of(Row.of(workspace, 2), Row.of(workspace, 1), Row.of(workspace, 3))
                            : Row.range(workspace, 7, 8).reversed());
        }
        site.store.places.put(site.path("mount") + "/", new Place("/ (nfs nas:/exports)"));

        assertThat(release(lossy("mount/, assume: [complete-listing]")))
                .isEqualTo(sameBytes ? Code.RELEASED_ROWS_AT_RISK : null);
    }

    @Test
    void filesThatACheckCoversAreNoHome() throws IOException {
        clear(Way.RELEASE);
        site.delete("source");
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(
                    archive(workspace).replace("archive/", "copy/"),
                    Row.all(workspace).reversed());
        }
        site.write("cold/all", allRows());
        site.verifyAs(lossy("copy/"));
        assertThat(site.check(0, null).code()).isNull();
        String moved = Site.JOB.replace("archive/", "copy/");

        assertThat(code(site.verifyAs(moved), 0)).isEqualTo(Code.RELEASED_FILE_IN_ARCHIVE);

        SiteActs.withdraw(site, "lossy", 0);
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void aJobIsNotForgottenOnTheFilesOfAnotherStore() throws IOException {
        clear(Way.CERTIFICATE);
        Place replica = new Place("https://replica.example");
        site.store.places.put(site.path("source") + "/", replica);
        site.verifyAs(Site.JOB + "  at: ['" + replica + "']\n  assume: [complete-listing]");

        assertThatThrownBy(() -> site.call(new Request.Forget("notes")))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("withdraw");
    }

    @Test
    void obligationsFollowTheirArchiveWhenItIsReleasedAsASource() throws IOException {
        clear(Way.RELEASE);
        site.delete("source");
        site.write("new/all", allRows());
        String renamed = job(
                "move",
                COLUMNS + ", text: string",
                "path: archive/, names: {text: body}",
                "path: new/, names: {text: body}");
        assertThat(release(renamed)).isNull();
        site.delete("archive");

        site.write("other/all", List.of(Row.of(1, 7)));
        site.write("cold/all", List.of(Row.of(1, 7)));

        assertThat(release(lossy("other/"))).isNull();
    }

    @Test
    void anObligationThatArrivesDuringACheckIsTestedToo() throws IOException {
        site.verify();
        Job notes = site.job();
        site.write("cold/all", allRows());
        site.verifyAs(lossy("archive/"));
        site.store.once(
                WatchedStore.Moment.AFTER_LISTING,
                "/cold/",
                1,
                () -> assertThat(site.call(new Request.Check(notes, List.of(new Request.Claim(0, null, null)), false))
                                .outcomes())
                        .allMatch(outcome -> outcome.refusal() == null));

        assertThat(site.release(0, null).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAWithdrawalUncoversFiles(boolean withdrawn) throws IOException {
        clear(Way.CHECK);
        if (withdrawn) {
            SiteActs.withdraw(site, "notes", 0, 1, 2);
        } else {
            SiteActs.retire(site, "notes", 0, 1, 2);
        }
        site.call(new Request.Forget("notes"));

        assertThat(release(job("swapped", FAITHFUL, "path: archive/", "path: source/")))
                .isEqualTo(withdrawn ? null : Code.RELEASED_FILE_IN_ARCHIVE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"moved", "mounted", "wiped"})
    void andOneThatWasRewrittenSinceItsLastVerdict(String fate) throws IOException {
        site.verifyAndRelease();
        site.delete("source");
        site.write("old/all", allRows());
        site.write("cold/all", allRows());
        switch (fate) {
            case "moved" -> site.delete("archive");
            case "mounted" -> site.store.mounts.put(site.path("old") + "/", site.path("archive") + "/");
            default -> {
                wipe();
                site.delete(archive(4));
            }
        }

        assertThat(release(lossy("old/"))).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void anotherTableOfTheSameColumnsMayLeaveOneOut() throws IOException {
        site.verifyAndRelease();
        site.delete("source");
        site.write("export/all", Row.range(1, 11, 13));
        site.write("cold/all", Row.range(1, 11, 13));

        assertThat(release(lossy("export/"))).isNull();
    }

    @Test
    void aColumnThatLivesInFolderNamesMustBeRead() throws IOException {
        site.delete("archive");
        site.delete("source");
        site.write("source/all", List.of(Row.of(0, 1).withBody("text")));
        site.write("archive/text/all", withoutBody(1));
        site.write("cold/all", withoutBody(1));
        assertThat(release(job("notes", FAITHFUL, "path: source/", "path: 'archive/{body}/'")))
                .isNull();

        assertThat(release(job("lacking", COLUMNS, "path: archive/", "path: cold/")))
                .isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(release(job("optional", FAITHFUL, "path: archive/", "path: cold/") + "optional: [body]"))
                .isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @ValueSource(strings = {"archive", "parted"})
    void alsoIfItWasMovedThereAfterTheRelease(String folder) throws IOException {
        site.write("export/all", List.of(Row.of(0, 1).withBody("text")));
        site.delete("archive");
        site.write("archive/all", List.of(Row.of(0, 1).withBody("text")));
        assertThat(release(job("notes", FAITHFUL, "path: export/", "path: archive/")))
                .isNull();
        site.write("titles/all", withoutBody(7));
        site.write("kept/all", withoutBody(7));
        assertThat(release(job("titles", COLUMNS, "path: titles/", "path: kept/")))
                .isNull();
        site.delete("archive");
        site.write(folder + "/text/all", withoutBody(1));
        site.write("cold/all", withoutBody(1));
        String source = "path: '" + folder + "/{*}/'";

        assertThat(release(job("lacking", COLUMNS, source, "path: cold/"))).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(release(job("optional", FAITHFUL, source, "path: cold/") + "optional: [body]"))
                .isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void certifiedRowsGoWithALaterReleaseThatStillHadTheirFiles(boolean hadThem) throws IOException {
        String job = job("notes", FAITHFUL, "path: export/", "path: kept/");
        site.write("export/all", List.of(Row.of(0, 1)));
        site.write("kept/first", List.of(Row.of(0, 1)));
        site.verifyAs(job);
        assertThat(site.fetch(0).code()).isNull();
        List<Row> later = hadThem ? Row.range(0, 1, 2) : Row.range(0, 2, 3);
        site.write("export/all", later);
        site.write("kept/late", hadThem ? List.of(Row.of(0, 2)) : later);
        if (!hadThem) {
            site.delete("kept/first");
        }
        assertThat(release(job)).isNull();
        site.delete("export");
        site.delete("kept");
        site.write("kept/compacted", later.reversed());
        assertThat(Site.code(site.verifyAs(job), 0)).isEqualTo(hadThem ? null : Code.UNACCOUNTED);
        site.write("other/all", List.of(Row.of(1, 7)));
        site.write("cold/all", List.of(Row.of(1, 7)));

        assertThat(release(lossy("other/"))).isEqualTo(hadThem ? null : Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thoseThatWereCompactedWithLaterOnesNeedTheirKeysOrAWithdrawal(boolean keysLost) throws IOException {
        String job = job("notes", FAITHFUL, "path: export/", "path: kept/");
        site.write("export/all", List.of(Row.of(0, 1)));
        site.write("kept/first", List.of(Row.of(0, 1)));
        site.verifyAs(job);
        checkState(site.fetch(0).code() == null);
        site.write("export/all", Row.range(0, 1, 2));
        site.delete("kept");
        site.write("kept/compacted", Row.range(0, 1, 2).reversed());
        if (keysLost) {
            site.delete("state/work/scratch");
        }
        checkState(release(job) == null);
        site.write("other/all", List.of(Row.of(1, 7)));
        site.write("cold/all", List.of(Row.of(1, 7)));
        assertThat(release(lossy("other/"))).isEqualTo(keysLost ? Code.RELEASED_ROWS_AT_RISK : null);

        SiteActs.withdraw(site, "notes", 0);

        assertThat(site.release(0, null).code()).isNull();
    }

    @ParameterizedTest
    @EnumSource(Way.class)
    void theOtherCopyOfASourceThatMayGoStays(Way way) throws IOException {
        clear(way);
        Files.setPosixFilePermissions(site.path(source(0)), PosixFilePermissions.fromString("rw-rw----"));

        assertThat(release(job("swapped", FAITHFUL, "path: archive/", "path: source/")))
                .isNotNull();
        assertThat(site.fetch(0).code()).isNotNull();
    }

    @ParameterizedTest
    @EnumSource(Way.class)
    void evenIfItsFilesAreMovedAndTouchedAndTheKeyIsAnother(Way way) throws IOException {
        clear(way);
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.move(source(workspace), "bin/" + workspace);
            Files.setLastModifiedTime(site.path("bin/" + workspace), FileTime.fromMillis(0));
        }
        String swapped = job("swapped", FAITHFUL, "path: archive/", "path: bin/");

        assertThat(release(swapped.replace("key: [workspace, id]", "key: [workspace, body]")))
                .isEqualTo(Code.RELEASED_FILE_IN_ARCHIVE);
    }

    @Test
    void orIfTheSameJobIsTurnedRoundAfterACheck() throws IOException {
        String job = job("notes", FAITHFUL, "path: source/, uncompared: [shard]", "path: archive/");
        site.verifyAs(job);
        assertThat(site.check(0, null).code()).isNull();

        assertThat(release(job("notes", FAITHFUL, "path: archive/", "path: source/")))
                .isEqualTo(Code.RELEASED_FILE_IN_ARCHIVE);
        assertThat(release(job)).isNull();
    }

    @Test
    void aVerdictAloneDoesNotDecideWhichCopyGoes() throws IOException {
        site.verify();

        assertThat(release(job("swapped", FAITHFUL, "path: archive/", "path: source/")))
                .isNull();
    }

    /** File systems hand a deleted file's inode to the next new file. */
    @Test
    void aCopyThatWasMadeAfterTheDeletionIsAnArchive() throws IOException {
        site.verifyAndRelease();
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.delete(source(workspace));
            Files.copy(
                    site.path(archive(workspace)),
                    site.path(source(workspace) + ".copy"),
                    StandardCopyOption.COPY_ATTRIBUTES);
        }
        site.move("source", "cold");

        assertThat(release(job("move", FAITHFUL, "path: archive/", "path: cold/")))
                .isNull();
    }

    @Test
    void withoutTheManifestOnlyANewerCopyIsOne() throws IOException {
        site.verifyAndRelease();
        site.move("source", "bin");
        wipe();

        assertThat(release(job("swapped", FAITHFUL, "path: archive/", "path: bin/")))
                .isEqualTo(Code.RELEASED_FILE_IN_ARCHIVE);

        site.write("cold/all", allRows());
        assertThat(release(job("move", FAITHFUL, "path: archive/", "path: cold/")))
                .isNull();
    }

    @Test
    void anArchiveThatHasExpiredStopsANarrowerTableUntilItIsRetired() throws IOException {
        site.verifyAndRelease();
        site.delete("source");
        site.delete("archive");
        site.write("export/all", withoutBody(7));
        site.write("cold/all", withoutBody(7));

        assertThat(release(job("titles", COLUMNS, "path: export/", "path: cold/")))
                .isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        SiteActs.retire(site, "notes", 0, 1, 2);
        assertThat(site.release(0, null).code()).isNull();
    }

    @Test
    void oneThatLacksOnlyTheColumnOfItsFoldersGoesOnceItIsRetired() throws IOException {
        site.write("export/all", List.of(Row.of(0, 1).withBody("text")));
        site.write("kept/text/all", withoutBody(1));
        checkState(release(job("notes", FAITHFUL, "path: export/", "path: 'kept/{body}/'")) == null);
        site.delete("kept");
        site.write("titles/all", withoutBody(7));
        site.write("cold/all", withoutBody(7));
        assertThat(release(job("titles", COLUMNS, "path: titles/", "path: cold/")))
                .isEqualTo(Code.RELEASED_ROWS_AT_RISK);

        SiteActs.retire(site, "notes", 0);

        assertThat(site.release(0, null).code()).isNull();
    }

    @Test
    void andALostManifestStopsNoOtherTable() throws IOException {
        site.write("export/all", withoutBody(7));
        site.write("cold/all", withoutBody(7));
        site.verifyAndRelease();
        site.delete("source");
        wipe();

        assertThat(release(job("titles", COLUMNS, "path: export/", "path: cold/")))
                .isNull();
    }

    @Test
    void releasedKeysAreNotExtraUnderAnotherKey() throws IOException {
        site.verifyAndRelease();
        for (Path file : site.filesBelow("archive")) {
            site.write("copy/" + file.getParent().getFileName().toString().replace('=', '-'), Files.readAllBytes(file));
        }
        site.write("export/all", Row.all(0));
        String next = job("next", FAITHFUL, "path: export/", "path: copy/")
                .replace("key: [workspace, id]", "key: [workspace, body]");

        assertThat(code(site.verifyAs(next), 0)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void aWithdrawalEndsTheWaiverOfItsCertificate() throws IOException {
        site.write("cold/all", allRows());
        site.verifyAs(lossy("archive/"));
        SiteActs.waiveNothing(site, 0);
        SiteActs.withdraw(site, "lossy", 0);
        site.write("job.yaml", Site.JOB);
        clear(Way.RELEASE);

        assertThat(release(lossy("archive/"))).isEqualTo(Code.RELEASED_ROWS_AT_RISK);

        assertThat(SiteActs.waive(site, 0).columns()).containsExactly("body");
        assertThat(site.release(0, null).code()).isNull();
    }

    @Test
    void aReleaseUnderARangeCoversOnlyTheFilesThatItPrints() throws IOException {
        List<Row> early = Row.range(0, 1, 3);
        List<Row> late = Row.range(0, 11, 13);
        site.write("hot/early", early);
        site.write("hot/late", late);
        site.write("hot/both", Row.range(0, 9, 10));
        site.write("cold/last", Row.range(0, 9, 9));
        site.write("export/first", Row.range(0, 10, 10));
        site.write("cold/early", early.reversed());
        site.write("export/late", late.reversed());
        site.write("again/early", early.reversed());
        String before = "range: {column: id, before: 10}\n";
        assertThat(release(job("tier", FAITHFUL, "path: hot/", "path: cold/") + before))
                .isNull();

        assertThat(release(job("early", FAITHFUL, "path: again/", "path: hot/") + before))
                .isEqualTo(Code.RELEASED_FILE_IN_ARCHIVE);
        site.delete("hot/early");
        assertThat(release(job("late", FAITHFUL, "path: export/", "path: hot/") + "range: {column: id, from: 10}\n"))
                .isNull();
    }

    @Test
    void aCheckWithoutACertificateIsAWholeCheck() {
        site.verify();
        site.store.fuseMount = "/mnt/bucket";

        assertThat(site.check(0, null).code()).isEqualTo(Code.ARCHIVE_NOT_DURABLE);
        assertThat(site.fetch(0).code()).isNull();
    }

    private void clear(Way way) {
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        for (int shard = 0; shard < Site.SHARDS; shard++) {
            var outcome = switch (way) {
                case RELEASE -> site.release(shard, null);
                case CHECK -> site.check(shard, null);
                case CERTIFICATE -> site.fetch(shard);
            };
            assertThat(outcome.refusal()).isNull();
        }
    }

    /** Deletes the source, and rewrites the archive into another folder. */
    private void compact() throws IOException {
        site.delete("source");
        site.delete("archive");
        site.write("compact/all", allRows());
        site.write("cold/all", allRows());
    }

    private void wipe() throws IOException {
        site.close();
        site.delete("state/work");
    }

    /** Verifies a job of one shard, and returns the code with which the verdict or the release is refused. */
    private @Nullable Code release(String job) throws IOException {
        Code verdict = code(site.verifyAs(job), 0);
        assertThat(verdict != null || verdicts(site.status()).equals(List.of(VERIFIED)))
                .as("%s", site.status())
                .isTrue();
        assertThat(verdict).isIn(null, Code.RELEASED_FILE_IN_ARCHIVE);
        return verdict != null ? verdict : site.release(0, null).code();
    }

    private static String lossy(String source) {
        return job("lossy", COLUMNS, "path: " + source + ", uncompared: [body]", "path: cold/, uncompared: [body]");
    }

    private static String job(String name, String columns, String source, String archive) {
        return """
                name: %s
                columns: {%s}
                key: [workspace, id]
                shards: {count: 1, column: workspace, rule: modulo}
                source: {%s}
                archive: {%s}
                """.formatted(name, columns, source, archive);
    }

    private static List<Row> allRows() {
        return IntStream.range(0, Site.WORKSPACES)
                .boxed()
                .flatMap(workspace -> Row.all(workspace).stream())
                .toList();
    }

    private static byte[] withoutBody(long id) {
        return new TestFile(
                        TestColumn.longs("workspace", 0L),
                        TestColumn.longs("id", id),
                        TestColumn.text("title", "title " + id))
                .bytes();
    }
}
