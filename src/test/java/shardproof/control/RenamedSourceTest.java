package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.common.KnownBug;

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
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(Site.source(workspace).replace("source/", "copy/"), Row.all(workspace));
        }
        site.write("job.yaml", withArchive("copy"));
        site.verifyAndRelease();

        wipeAndRename(folder, changed);

        assertThat(findings()).containsExactly("0 " + finding, "1 " + finding, "2 " + finding);
    }

    @ParameterizedTest
    @CsvSource({"source, released-file-in-archive", "later, VERIFIED"})
    void oneThatWasOnlyCheckedIsKnownByItsNamesAndItsAge(String folder, String finding) throws Exception {
        site.verify();
        assertThat(site.check(0, null).refusal()).isNull();
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(Site.source(workspace).replace("source/", "later/"), Row.all(workspace));
        }

        wipeAndRename(folder, true);

        assertThat(findings()).startsWith("0 " + finding);
    }

    @Test
    void aLaterExportInTheSourcesPlaceDoesNotHideIt() throws Exception {
        site.verify();
        assertThat(site.check(0, null).refusal()).isNull();
        wipeAndRename("source", true);
        site.write(Site.source(0) + "-late", Row.range(0, 7, 7));
        site.write("moved/late.parquet", Row.range(0, 7, 7));

        assertThat(Site.code(site.verify(0), 0)).isEqualTo(Code.RELEASED_FILE_IN_ARCHIVE);
    }

    @Test
    @KnownBug("after a wipe, a checked shard's renamed archive is taken for its source if their files have like names")
    void aRenamedArchiveOfACheckedShardPasses() throws Exception {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(Site.source(workspace).replace("source/", "copy/"), Row.all(workspace));
        }
        site.verifyAs(withArchive("copy"));
        site.check(0, null);
        site.delete("source");
        wipeAndRename("copy", false);

        assertThat(findings()).startsWith("0 VERIFIED");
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
