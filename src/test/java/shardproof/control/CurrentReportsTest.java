package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.source;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.common.Code;
import shardproof.control.custody.erase.OnErasures;
import shardproof.reconcile.Verdict;

/** What a report says stays true after acts and top-ups. */
class CurrentReportsTest extends OnErasures {
    private static final String OTHER =
            Site.JOB.replace("name: notes", "name: other").replace("source/", "export/");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void retiredRowsAreToBeKeptIfTheirVerdictOutlastsTheActOrFollowsIt(boolean released) throws Exception {
        site.verify();
        assertThat((released ? site.release(0, null) : site.check(0, null)).code())
                .isNull();
        SiteActs.retire(site, "notes", 0);
        site.verify();
        site.write("export/shard=0/part", Row.all(0));

        JobStatus listed = site.verifyAs(OTHER);

        assertThat(Site.offenders(listed, 0)).contains("extra 3/1");
        assertThat(reason(listed, 0)).contains("keep it");
    }

    @Test
    void aListIsMadeAnewOnceTheObligationThatItNamesHasEnded() throws Exception {
        site.verify();
        site.check(0, null);
        site.write(source(0), Row.altered(0));
        String id = site.verify().shards().getFirst().obligations().getFirst().id();
        String before = reason(site.verify(), 0);
        assertThat(before).contains(id);

        SiteActs.withdraw(site, "notes", 0);

        assertThat(reason(site.status(), 0)).startsWith(before).contains("has ended");
        assertThat(reason(site.verify(), 0)).isNull();
        long generation = site.shardState(0).generation();
        assertThat(site.verify().shards().getFirst().verdict()).isEqualTo(Verdict.MISMATCH);
        assertThat(site.shardState(0).generation()).isEqualTo(generation);
    }

    @Test
    void aWithdrawnErasureLeavesNoWarning() throws Exception {
        site.verifyAndRelease();
        recorded(withdraw(erase(tenants(3))));
        site.write("source/shard=0/late", Row.range(0, 9, 9));

        JobStatus listed = site.verify();

        assertThat(Site.offenders(listed, 0)).containsExactly("missing 0/9");
        assertThat(reason(listed, 0)).isNull();
    }

    @Test
    void theVoidOfATopUpNamesTheArchiveFileThatHasChanged() throws Exception {
        site.write("job.yaml", Site.JOB.replace("archive:", "archive:\n  live: true"));
        releaseAll();
        topUp();
        site.write("archive/workspace=0/again", Row.range(0, 9, 9));

        site.check(0, null);

        assertThat(reason(site.status(), 0)).contains("again").doesNotContain("source/");
    }

    @Test
    void orTheReleasedFileThatHasGone() throws Exception {
        site.verifyAndRelease();
        topUp();
        site.delete(source(0));

        site.check(0, null);

        assertThat(reason(site.status(), 0)).contains(source(0)).doesNotContain("shard=0/late");
    }

    @Test
    void erasedRowsAreNotCalledLost() throws Exception {
        releaseAll();
        erase(tenants(0, 3));
        site.delete(archive(0));
        site.delete(archive(3));
        passes();
        site.write("source/shard=0/late", Row.range(0, 9, 9));

        JobStatus refused = site.verify();

        assertThat(Site.code(refused, 0)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(reason(refused, 0)).doesNotContain("LOST");
        topUp();
    }

    private void topUp() throws Exception {
        for (String file : List.of("source/shard=0/late", "archive/workspace=0/late")) {
            site.write(file, Row.range(0, 9, 9));
        }
        assertThat(Site.verdicts(site.verify())).containsOnly(Verdict.VERIFIED);
    }
}
