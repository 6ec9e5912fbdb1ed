package shardproof.control.custody.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.evidence.Bundle;
import shardproof.rules.custody.Act;

/** The source of shard 1 is deleted on a check, so no release brings its evidence into the bundle. */
class CompleteBundleTest extends OnRestores {
    @BeforeEach
    void check() throws IOException {
        for (int workspace = 0; workspace < Site.SHARDS; workspace++) {
            site.write("other/" + Site.source(workspace), Row.range(workspace, 7, 9));
            site.write("other/" + Site.archive(workspace), Row.range(workspace, 7, 9));
        }
        site.verify();
        assertThat(site.check(1, null).refusal()).isNull();
        site.delete("source/shard=1");
    }

    @Test
    void aRestoredLedgerTellsTheCheckedFilesFromAnotherJobsArchive() throws IOException {
        Path bundle = bundle();
        loseTheState();
        restore(bundle);

        site.verifyAs(Site.JOB.replace("name: notes", "name: other").replace("path: ", "path: other/"));

        assertThat(site.release(1, null).refusal()).isNull();
    }

    @Test
    void checkedRowsAreFoundAmongLaterOnes() throws Exception {
        site.write(Site.archive(1), Row.range(1, 1, 5));
        Path bundle = bundle();
        assertThat(new Auditor(site).findings(bundle)).containsExactly("1 VERIFIED");

        loseTheState();
        restore(bundle);
        new Auditor(site).end(Act.Type.WITHDRAW, 1, "blank");
        assertThat(findings()).contains("1 VERIFIED");
        assertThat(new Auditor(site).findings(bundle())).contains("1 VERIFIED");

        site.write(Site.archive(1), Row.range(1, 2, 5));
        assertThat(findings()).contains("1 unaccounted");
    }

    @ParameterizedTest
    @CsvSource({"scratch, the keys", "evidence, the manifests of the shards 1"})
    void aBundleSaysWhatTheWorkStoreHasLost(String folder, String lacking) throws IOException {
        List<String> warnings = new ArrayList<>();
        Bundle.write(site.path("whole.zip"), new Auditor(site), "notes", null, "some words", warnings::add);
        assertThat(warnings).isEmpty();

        site.delete("state/work/" + folder);
        Bundle.write(site.path("lacking.zip"), new Auditor(site), "notes", null, "some words", warnings::add);

        assertThat(warnings).singleElement().asString().contains(lacking);
    }
}
