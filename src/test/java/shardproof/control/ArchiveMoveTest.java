package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Event;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.reconcile.Verdict;

/** A job that owes rows gets another archive only on purpose, or once the former one is empty. */
class ArchiveMoveTest extends OnRestores {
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

    private void writeBackup() throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(Site.archive(workspace).replace("archive/", "backup/"), Row.all(workspace));
        }
    }

    private JobStatus verifyIn(String folder, boolean moved) throws IOException {
        site.write("job.yaml", Site.JOB.replace("archive/", folder + "/"));
        var request =
                new Request.Verify(site.job(), site.jobFile().map(), site.job().shards(), false, false);
        return site.finish(site.call(request.withMoved(moved)).run());
    }
}
