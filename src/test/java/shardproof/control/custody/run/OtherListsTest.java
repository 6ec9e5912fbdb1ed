package shardproof.control.custody.run;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.rules.custody.AdviceRule;

/** The job {@code other} has a MISMATCH in shard 0, and then {@code notes}, which has the same key, releases. */
class OtherListsTest extends OnSite {
    private static final String OTHER = """
            name: other
            columns: {workspace: int, id: int, title: string, body: string}
            key: [workspace, id]
            shards: {count: 3, column: workspace, rule: modulo}
            source: {path: 'export/{shard}/'}
            archive: {path: cold/}
            """;

    @Test
    void theListOfAnotherTableStands() throws IOException {
        site.write("export/0/a", Row.range(6, 1, 2));
        site.write("cold/a", Row.range(6, 1, 3));

        JobStatus after = afterReleasing(OTHER, 0, 1, 2);

        assertThat(verdicts(after).getFirst()).isEqualTo(MISMATCH);
        assertThat(offenders(after, 0)).containsExactly("extra 6/3");
        assertThat(reason(after, 0)).contains("keep it");
    }

    @Test
    void aListOfAlteredKeysStandsWhileTheReleasedRowsAreProvedElsewhere() throws IOException {
        site.write("export/0/a", Row.altered(0));
        site.write("cold/a", Row.all(0).reversed());

        JobStatus after = afterReleasing(OTHER, 0);

        assertThat(offenders(after, 0)).hasSize(1).allMatch(key -> key.startsWith("altered"));
        assertThat(verdicts(after).getFirst()).isEqualTo(MISMATCH);
        site.delete(Site.archive(0));
        site.write("cold/_SUCCESS", "");
        site.write("cold/a", Row.all(0).reversed());
        assertThat(reason(site.verifyAs(OTHER), 0)).contains("altered row", "keep it");
    }

    @Test
    void aCopyOfOneReleasedFileVoidsIt() throws IOException {
        site.write("export/0/a", Row.range(6, 1, 2));
        site.write("cold/a", Row.range(6, 1, 2));
        site.write("cold/b", Row.all(3));

        assertThat(verdicts(afterReleasing(OTHER, 0)).getFirst()).isEqualTo(VOID);
        assertThat(Site.code(site.verifyAs(OTHER), 0)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    /** Nothing tells such a copy from another table. */
    @Test
    void theListOfACopyInWhichEveryFileWasRewrittenSaysToKeepItsRows() throws IOException {
        site.write("export/0/a", Row.range(0, 1, 2));
        site.write("cold/a", Row.all(0).reversed());
        site.write("cold/b", Row.all(3).reversed());

        assertThat(reason(afterReleasing(OTHER, 0), 0)).contains("keep it");
    }

    @Test
    void inTheSameArchiveOnlyTheReleaseOfItsOwnShardDoes() throws IOException {
        site.write("export/0/a", Row.range(0, 1, 2));
        String job = OTHER.replace("cold/", "'archive/workspace={workspace}/'");

        assertThat(verdicts(afterReleasing(job, 1, 2)).getFirst()).isEqualTo(MISMATCH);
        assertThat(verdicts(afterReleasing(job, 0)).getFirst()).isEqualTo(VOID);
    }

    @Test
    void theListOfAnotherTableWithAsManyRowsStands() throws IOException {
        site.write("export/0/a", Row.range(6, 1, 5));
        site.write("cold/a", Row.range(6, 1, 6));

        assertThat(verdicts(afterReleasing(OTHER, 0)).getFirst()).isEqualTo(MISMATCH);
    }

    /** The list is of a rewritten copy, and needs only a caution while the checked rows are at their home. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListIsMadeAgainOnceTheOwedRowsHaveLeftTheirHome(boolean homeMovesHere) throws IOException {
        site.verify(0);
        assertThat(site.check(0, null).refusal()).isNull();
        site.write("export/0/a", Row.range(0, 1, 2));
        site.write("cold/a", Row.all(0).reversed());
        site.write("cold/b", Row.all(3).reversed());
        JobStatus first = site.verifyAs(OTHER);
        assertThat(reason(first, 0)).endsWith(AdviceRule.KEEP_IN_A_COPY);
        assertThat(site.verify().shards().getFirst()).isEqualTo(first.shards().getFirst());

        if (homeMovesHere) {
            site.write("job.yaml", Site.JOB.replace("archive/workspace={workspace}/", "cold/"));
            assertThat(verdicts(site.verify(0)).getFirst()).isEqualTo(VERIFIED);
            assertThat(verdicts(site.call(new Request.Status("other", null, null, true)))
                            .getFirst())
                    .isEqualTo(VOID);
        }
        site.delete("archive");

        assertThat(reason(site.verifyAs(OTHER), 0)).contains("keep it");
        assertThat(site.shardState(0).decision().keepsRows()).isTrue();
    }

    private JobStatus afterReleasing(String other, Integer... shards) throws IOException {
        assertThat(verdicts(site.verifyAs(other)).getFirst()).isEqualTo(MISMATCH);
        assertThat(verdicts(site.verifyAs(Site.JOB))).containsOnly(VERIFIED);
        assertThat(List.of(shards)).allMatch(shard -> site.release(shard, null).refusal() == null);
        return site.call(new Request.Status("other", null, null, true));
    }
}
