package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both sides have the same names and bytes, so only the files' identities tell a renamed source from a renamed archive. */
class RenamedSourceTest extends OnRestores {
    @ParameterizedTest
    @CsvSource({"source, released-file-in-archive", "copy, VERIFIED"})
    void anAuditKnowsARenamedSourceWithoutItsManifest(String folder, String finding) throws Exception {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(Site.source(workspace).replace("source/", "copy/"), Row.all(workspace));
        }
        site.write("job.yaml", withArchive("copy"));
        site.verifyAndRelease();
        site.close();
        site.delete("state/work");

        Files.move(site.path(folder), site.path("moved"));
        site.write("job.yaml", withArchive("moved"));

        assertThat(findings()).containsExactly("0 " + finding, "1 " + finding, "2 " + finding);
    }

    private static String withArchive(String folder) {
        return Site.JOB.replace("archive/workspace={workspace}/", folder + "/");
    }
}
