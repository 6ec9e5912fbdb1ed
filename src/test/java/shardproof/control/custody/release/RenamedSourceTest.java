package shardproof.control.custody.release;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.common.KnownBug;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.custody.export.OnRestores;
import shardproof.evidence.EvidenceFolder;
import shardproof.manifest.Page;
import shardproof.reconcile.Verdict;

/** Both sides have the same names and bytes, so only the files' identities tell a renamed source from a renamed archive. */
class RenamedSourceTest extends OnRestores {
    @ParameterizedTest
    @CsvSource({
        "source, false, released-file-in-archive",
        "source, true, released-file-in-archive",
        "copy, false, VERIFIED",
        "copy, true, VERIFIED"
    })
    void anAuditKnowsARenamedSourceWithoutItsManifest(String folder, boolean changed, String finding) throws Exception {
        writeCopy("copy");
        site.write("job.yaml", withArchive("copy"));
        site.verifyAndRelease();

        wipeAndRename(folder, changed);

        assertThat(findings()).containsExactly("0 " + finding, "1 " + finding, "2 " + finding);
    }

    @ParameterizedTest
    @CsvSource({"source, released-file-in-archive", "later, VERIFIED"})
    void oneThatWasOnlyCheckedIsKnownToo(String folder, String finding) throws Exception {
        site.verify();
        assertThat(site.check(0, null).refusal()).isNull();
        writeCopy("later");

        wipeAndRename(folder, true);

        assertThat(findings()).startsWith("0 " + finding);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-late"})
    void aLaterExportInTheSourcesPlaceDoesNotHideIt(String suffix) throws Exception {
        site.verify();
        assertThat(site.check(0, null).refusal()).isNull();
        wipeAndRename("source", true);
        site.write(Site.source(0) + suffix, Row.range(0, 7, 7));
        site.write("moved/late.parquet", Row.range(0, 7, 7));

        assertThat(findings()).startsWith("0 released-file-in-archive");
        assertThat(Site.code(site.verify(0), 0)).isEqualTo(Code.RELEASED_FILE_IN_ARCHIVE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoOtherNamesForItsFoldersAndARewrittenFile(boolean released) throws Exception {
        site.verify();
        assertThat(site.claim(new Request.Claim(0, null, null), released).refusal())
                .isNull();
        wipeAndRename("source", false);
        site.move("moved/shard=0", "moved/shard=0-first");
        site.write("moved/shard=0-first/part-3.parquet", Row.all(3));
        site.write(Site.source(0), List.<Row>of());

        assertThat(findings()).startsWith("0 released-file-in-archive");
    }

    @Test
    void aRenamedArchiveOfACheckedShardPasses() throws Exception {
        checkAgainstCopy();
        wipeAndRename("copy", true);

        assertThat(findings()).startsWith("0 VERIFIED");
    }

    @Test
    void aSourceInThePlaceOfAMovedArchiveIsRefused() throws Exception {
        writeCopy("copy");
        site.write("job.yaml", withArchive("copy"));
        site.verifyAndRelease();
        site.move("copy", "moved");
        checkState(Site.verdicts(site.verifyAs(withArchive("moved"))).getFirst() == Verdict.VERIFIED);
        site.delete("moved");
        wipeAndRename("source", false);
        for (int shard = 0; shard < Site.SHARDS; shard++) {
            site.write(Site.source(shard).replace("source/", "moved/"), Row.all(shard));
        }

        assertThat(findings()).startsWith("0 released-file-in-archive");
    }

    @Test
    @KnownBug("after a wipe, a source file that is moved into a relocated archive passes as an archive file")
    void soIsOneSourceFileThatIsMovedThere() throws Exception {
        writeCopy("copy");
        site.write("job.yaml", withArchive("copy"));
        site.verifyAndRelease();
        site.move("copy", "moved");
        checkState(Site.verdicts(site.verifyAs(withArchive("moved"))).getFirst() == Verdict.VERIFIED);
        site.close();
        site.delete("state/work");
        String file = Site.source(0).replace("source/", "moved/");
        site.delete(file);
        site.move(Site.source(0), file);

        assertThat(findings()).startsWith("0 released-file-in-archive");
    }

    @Test
    void aMovedArchiveThatIsRewrittenInPartStillPasses() throws Exception {
        writeCopy("copy");
        site.write("job.yaml", withArchive("copy"));
        site.verifyAndRelease();
        site.move("copy", "moved");
        site.verifyAs(withArchive("moved"));
        site.close();
        site.delete("state/work");
        for (int shard = 0; shard < Site.SHARDS; shard++) {
            site.write(Site.source(shard).replace("source/", "moved/"), Row.all(shard));
        }

        assertThat(findings()).containsExactly("0 VERIFIED", "1 VERIFIED", "2 VERIFIED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"moved", "copy", "mistyped"})
    void verifyMakesItTheHomeOfReleasedRowsWhereverItHasLookedBefore(String looked) throws Exception {
        writeCopy("copy");
        site.write("job.yaml", withArchive("copy"));
        site.verifyAndRelease();
        site.delete("source");
        wipeAndRename("copy", false);
        site.write("moved/stray.txt", "no table");
        assertThat(Site.verdicts(site.verifyAs(withArchive(looked)))).containsOnly(Verdict.REFUSED);
        site.close();
        site.delete("moved/stray.txt");
        site.write("job.yaml", withArchive("moved"));

        assertThat(Site.verdicts(site.verify())).containsOnly(Verdict.VERIFIED);

        site.close();
        site.delete("state/work");
        assertThat(findings()).containsExactly("0 VERIFIED", "1 VERIFIED", "2 VERIFIED");
    }

    @ParameterizedTest
    @CsvSource({"copy, VERIFIED", "source, released-file-in-archive"})
    void aBundleWithoutTheManifestOfACheckKnowsItsArchive(String folder, String finding) throws Exception {
        writeCopy("copy");
        site.verifyAs(withArchive("copy"));
        assertThat(site.check(0, null).refusal()).isNull();
        Path bundle = bundle();
        try (FileSystem zip = FileSystems.newFileSystem(bundle)) {
            for (Page page : site.shardState(0).verifiedBasis().source().pages()) {
                Files.delete(new EvidenceFolder(zip.getPath("/")).nodes().resolve(page.sha256()));
            }
        }
        site.move("source", "old-source");
        site.move(folder.replace("source", "old-source"), "moved");
        site.write("moved/shard=0/part-3.parquet", Row.all(3));
        site.write("job.yaml", withArchive("moved"));

        assertThat(new Auditor(site).findings(bundle)).containsExactly("0 " + finding);
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest", "copy", "move"})
    void anOlderBackupIsRefusedUntilSomethingTellsItFromTheSource(String cure) throws Exception {
        writeCopy("backup");
        checkAgainstCopy();
        Path bundle = bundle();
        wipeAndRename("backup", false);
        assertThat(findings()).startsWith("0 released-file-in-archive");

        switch (cure) {
            case "manifest" -> putBackManifests(bundle);
            case "copy" -> writeCopy("moved");
            default -> {
                site.delete("copy");
                site.move("moved", "copy");
                site.write("job.yaml", withArchive("copy"));
            }
        }

        assertThat(findings()).startsWith("0 VERIFIED");
    }

    @Test
    void theSearchOfALiveArchiveGetsOverTheLossOfItsScratch() throws Exception {
        checkAgainstCopy();
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write("live-" + Site.source(workspace), Row.range(workspace, 100, 101));
            site.write("live-" + Site.archive(workspace), Row.range(workspace, 100, 101));
        }
        site.verifyAs(Site.JOB
                .replace("notes", "live")
                .replace("path: ", "path: live-")
                .replace("archive:", "archive:\n  live: true"));
        site.close();
        site.delete("state/work/scratch");

        assertThat(site.check(0, null).refusal()).isNull();
    }

    private void putBackManifests(Path bundle) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(bundle);
                Stream<Path> nodes = Files.list(new EvidenceFolder(zip.getPath("/")).nodes())) {
            for (Path node : nodes.toList()) {
                site.write("state/work/evidence/" + node.getFileName(), Files.readAllBytes(node));
            }
        }
    }

    private void checkAgainstCopy() throws IOException {
        writeCopy("copy");
        site.verifyAs(withArchive("copy"));
        assertThat(site.check(0, null).refusal()).isNull();
        site.delete("source");
    }

    private void writeCopy(String folder) throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(Site.source(workspace).replace("source/", folder + "/"), Row.all(workspace));
        }
    }

    private void wipeAndRename(String folder, boolean changed) throws IOException {
        site.close();
        site.delete("state/work");
        Files.move(site.path(folder), site.path("moved"));
        for (int workspace = 0; changed && workspace < Site.WORKSPACES; workspace++) {
            site.write(Site.source(workspace).replace("source/", "moved/") + "-empty", List.<Row>of());
        }
        site.write("job.yaml", withArchive("moved"));
    }

    private static String withArchive(String folder) {
        return Site.JOB.replace("archive/workspace={workspace}/", folder + "/");
    }
}
