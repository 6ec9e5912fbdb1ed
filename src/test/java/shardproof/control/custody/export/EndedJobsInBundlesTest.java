package shardproof.control.custody.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.evidence.Bundle;
import shardproof.reconcile.Verdict;

/** A bundle keeps what is left of retired releases and of forgotten jobs. */
class EndedJobsInBundlesTest extends OnRestores {
    @Test
    void aRetiredReleaseKeepsItsSignedReceiptThroughRestores() throws Exception {
        releaseAll();
        String receipt = site.call(new Request.Documents("notes", 1)).receipt();
        recorded(site.call(new Request.Retire("notes", List.of(1), List.of(), "its time is up", false)));
        Path first = bundle();
        loseTheState();

        restore(first);

        for (Path file : List.of(first, bundle())) {
            try (Bundle bundle = Bundle.open(file)) {
                List<String> documents = new ArrayList<>();
                for (Path document : bundle.folder().documents()) {
                    documents.add(Files.readString(document));
                }
                assertThat(documents).hasSize(6).contains(receipt);
            }
        }
    }

    @Test
    void theFilesOfAForgottenJobAreNoArchiveAfterARestore() throws Exception {
        releaseBesideAForgottenJob();
        Path latest = bundle();
        loseTheState();

        restore(latest);

        assertThat(Site.verdicts(site.verify())).containsOnly(Verdict.VERIFIED);
        String next =
                Site.JOB.replace("name: notes", "name: next").replace("archive/workspace={workspace}/", "export/");
        assertThat(Site.code(site.verifyAs(next), 0)).isEqualTo(Code.RELEASED_FILE_IN_ARCHIVE);
    }

    @Test
    void aBundleSaysIfItLacksTheirManifest() throws Exception {
        releaseBesideAForgottenJob();
        List<String> warnings = new ArrayList<>();
        Bundle.write(site.path("whole.zip"), new Auditor(site), "notes", null, "seven tall ledgers", warnings::add);
        assertThat(warnings).isEmpty();
        site.close();
        site.delete("state/work");

        Bundle.write(site.path("wiped.zip"), new Auditor(site), "notes", null, "seven tall ledgers", warnings::add);

        assertThat(warnings).anyMatch(warning -> warning.contains("forgotten jobs old"));
    }

    private void releaseBesideAForgottenJob() throws Exception {
        String old = Site.JOB.replace("name: notes", "name: old").replace("path: source/", "path: export/");
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(Site.source(workspace).replace("source/", "export/"), Row.all(workspace));
        }
        site.write("job.yaml", old);
        site.verifyAndRelease();
        recorded(site.call(new Request.Retire("old", List.of(0, 1, 2), List.of(), "its time is up", false)));
        site.call(new Request.Forget("old"));
        site.write("job.yaml", Site.JOB);
        site.verifyAndRelease();
    }
}
