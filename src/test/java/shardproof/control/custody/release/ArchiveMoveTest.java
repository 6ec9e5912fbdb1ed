package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Event;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.control.OnNodes;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.custody.export.OnRestores;
import shardproof.ledger.CustodyCommand;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Proofs;
import shardproof.store.Place;

/** A job that owes rows gets another archive only on purpose, or once the former one is empty. */
class ArchiveMoveTest extends OnRestores {
    private static final Place FILER = new Place("/data (nfs filer:/history)");
    private static final Place MIRROR = new Place("/data (nfs mirror:/history)");
    private static final String RESPELT = OnNodes.JOB.replace("archive/workspace=", "archive/{*}=");

    @Test
    void aBackupDoesNotBecomeTheArchiveByItself() throws Exception {
        site.verifyAndRelease();
        writeBackup();

        assertThatThrownBy(() -> verifyIn("backup", false))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("--moved");

        site.write("job.yaml", Site.JOB);
        assertThat(Site.verdicts(site.status())).containsOnly(Verdict.VERIFIED);
        assertThat(history()).doesNotContain("MOVED");
    }

    @Test
    void norByWayOfAnEmptyFolder() throws Exception {
        site.verifyAndRelease();
        writeBackup();
        verifyIn("mistyped", true);

        assertThatThrownBy(() -> verifyIn("backup", false)).isInstanceOf(BadInputException.class);
        assertThat(Site.verdicts(verifyIn("archive", false))).containsOnly(Verdict.VERIFIED);
    }

    @Test
    void itDoesOnRequest() throws Exception {
        site.verifyAndRelease();
        writeBackup();

        assertThat(Site.verdicts(verifyIn("backup", true))).containsOnly(Verdict.VERIFIED);
        assertThat(events())
                .filteredOn(event -> event.what().equals("MOVED"))
                .map(Event::cause)
                .containsExactly("from " + site.path("archive") + "/ to " + site.path("backup") + "/");
    }

    @ParameterizedTest
    @ValueSource(strings = {"elsewhere", "archive/within"})
    void anArchiveThatHasLeftNothingBehindIsFollowed(String folder) throws Exception {
        site.verifyAndRelease();
        site.move("archive", "between");
        site.move("between", folder);

        assertThat(Site.verdicts(verifyIn(folder, false))).containsOnly(Verdict.VERIFIED);
    }

    @Test
    void soIsThatOfAJobWhichOwesNothing() throws Exception {
        site.verify();
        writeBackup();

        assertThat(Site.verdicts(verifyIn("backup", false))).containsOnly(Verdict.VERIFIED);
        assertThat(history()).doesNotContain("MOVED");
    }

    @Test
    void aHomeThatIsNotMountedIsNotTakenForEmpty() throws Exception {
        releaseOnTheFiler();
        writeBackup();
        site.move("archive", "unmounted");
        showArchiveAt(new Place("/ (ext4) on here"));

        assertThatThrownBy(() -> verifyIn("backup", false)).hasMessageContainingAll(FILER.name(), "--moved");
    }

    /** Each edit drops the pin, or replaces it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSamePathInAnotherStoreIsACopyToo(boolean named) throws Exception {
        releaseOnTheFiler();
        showArchiveAt(MIRROR);
        String edited = named ? withArchiveAt(MIRROR) : RESPELT;

        assertThatThrownBy(() -> submit(edited, false)).hasMessageContainingAll(FILER.name(), MIRROR.name(), "--moved");

        assertThat(Site.verdicts(submit(edited, true))).containsOnly(Verdict.VERIFIED);
        assertThat(Site.verdicts(submit(edited, false))).containsOnly(Verdict.VERIFIED);
        assertThat(history().contains("MOVED")).isEqualTo(named);
    }

    @Test
    void anotherPatternOrASecondNameOfTheStoreIsNoMove() throws Exception {
        releaseOnTheFiler();

        assertThat(Site.verdicts(submit(RESPELT, false))).containsOnly(Verdict.VERIFIED);
        showArchiveAt(MIRROR);
        assertThat(Site.verdicts(submit(withArchiveAt(MIRROR, FILER), false))).containsOnly(Verdict.VERIFIED);
        assertThat(history()).doesNotContain("MOVED");
    }

    @Test
    void soIsABackupBesideTheArchivesOwnFolders() throws Exception {
        site.delete("archive");
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            for (String copy : List.of("live", "backup")) {
                site.write(Site.archive(workspace).replace("part", "copy=" + copy + "/part"), Row.all(workspace));
            }
        }
        String job = Site.JOB + "range: {column: id, from: 0, before: 9}\n";
        site.write("job.yaml", job.replace("{workspace}/", "{workspace}/copy=live/"));
        assertThat(Site.verdicts(site.verifyAndRelease())).containsOnly(Verdict.VERIFIED);
        String edited = job.replace("{workspace}/", "{workspace}/copy=backup/");

        assertThatThrownBy(() -> submit(edited, false)).hasMessageContaining("--moved");

        assertThat(Site.verdicts(submit(edited, true))).containsOnly(Verdict.VERIFIED);
        assertThat(history()).contains("MOVED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"_history", "_workspace={workspace}", "{workspace}/_rows"})
    void soIsABackupWhoseJobSkipsTheArchive(String folder) throws Exception {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            String name = "/" + workspace + ".parquet";
            site.write("lake/" + folder.replace("{workspace}", "" + workspace) + name, Row.all(workspace));
        }
        site.write("job.yaml", Site.JOB.replace("archive/workspace={workspace}", "lake/" + folder));
        assertThat(Site.verdicts(site.verifyAndRelease())).containsOnly(Verdict.VERIFIED);
        site.move("archive", "lake/backup");
        String edited = Site.JOB.replace("archive/workspace={workspace}/", "lake/\n  skip: ['_*']");

        assertThatThrownBy(() -> submit(edited, false)).hasMessageContaining("--moved");

        assertThat(Site.verdicts(submit(edited, true))).containsOnly(Verdict.VERIFIED);
    }

    @Test
    void toSkipStrayFilesIsNoMove() throws Exception {
        site.verifyAndRelease();
        site.write("archive/staging/part", "half written");

        assertThat(Site.verdicts(submit(Site.JOB.replace("archive:", "archive:\n  skip: [staging]"), false)))
                .containsOnly(Verdict.VERIFIED);
    }

    /** A client that has no access to the archive sends no place. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredJobKeepsTheStoreOfItsArchive(boolean clientKnows) throws Exception {
        releaseOnTheFiler();
        restoreAt(MIRROR);
        site.store.abstains = !clientKnows;

        assertThatThrownBy(() -> submit(OnNodes.JOB, false)).hasMessageContainingAll(FILER.name(), "--moved");

        showArchiveAt(FILER);
        assertThat(Site.verdicts(submit(OnNodes.JOB, false))).containsOnly(Verdict.VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAuditOfEveryJobReadsNoMirror(boolean restored) throws Exception {
        releaseOnTheFiler();
        if (restored) {
            restoreAt(FILER);
        }
        var request = new Request.Audit(site.job(), null, null, false, Map.of(), null, null, true);

        showArchiveAt(MIRROR);
        Reply.Auditing refused = site.call(request);
        assertThat(refused.run()).isNull();
        assertThat(refused.obstacle()).contains(Code.PLACE_DIFFERS.toString());

        showArchiveAt(FILER);
        assertThat(site.call(request).run()).isNotNull();
    }

    @Test
    void aHomeFromBeforePinsDoesNotFollowANewPlace() throws Exception {
        releaseOnTheFiler();
        site.close();
        Ledger ledger = new Ledger();
        LocalLog.read(site.path("state/ledger"), ledger);
        JobState job = ledger.state("notes");
        Map<String, Home> unplaced = job.custody().open().stream()
                .collect(Collectors.toMap(
                        Obligation::id,
                        owed -> Home.of(job.job(), null, owed.home().node())));
        site.append(new CustodyCommand.Prove("notes", job.revision(), Proofs.ofHomes(unplaced)));
        showArchiveAt(MIRROR);

        assertThatThrownBy(() -> submit(withArchiveAt(MIRROR), false)).hasMessageContainingAll(FILER.name(), "--moved");

        showArchiveAt(FILER);
        assertThat(Site.verdicts(submit(withArchiveAt(FILER), false))).containsOnly(Verdict.VERIFIED);
    }

    private void restoreAt(Place place) throws IOException {
        byte[] export = site.call(new Request.Export("notes")).bytes();
        showArchiveAt(place);
        site.delete("state/ledger");
        site.call(new Request.Import(export));
    }

    private void releaseOnTheFiler() throws IOException {
        showArchiveAt(FILER);
        site.write("job.yaml", OnNodes.JOB);
        site.verifyAndRelease();
    }

    private void showArchiveAt(Place place) throws IOException {
        site.close();
        site.store.places.put(site.path("archive") + "/", place);
    }

    private static String withArchiveAt(Place... places) {
        return OnNodes.JOB.replace("archive:", "archive:\n  at: " + Json.MAPPER.valueToTree(places));
    }

    private void writeBackup() throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(Site.archive(workspace).replace("archive/", "backup/"), Row.all(workspace));
        }
    }

    private JobStatus verifyIn(String folder, boolean moved) throws IOException {
        return submit(Site.JOB.replace("archive/", folder + "/"), moved);
    }

    private JobStatus submit(String job, boolean moved) throws IOException {
        site.write("job.yaml", job);
        var request =
                new Request.Verify(site.job(), site.jobFile().map(), site.job().shards(), false, false);
        return site.finish(site.call(request.withMoved(moved)).run());
    }
}
