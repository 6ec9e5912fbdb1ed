package shardproof.control.custody.run;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.code;
import static shardproof.control.Site.offenders;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.SiteActs;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.AdviceRule;

/**
 * A copy of a released archive that shares no file with it looks like another table. Its released keys may be listed,
 * to be kept, only while they are proved at their home.
 */
class RewrittenCopyTest extends OnSite {
    private static final String NEXT = Site.JOB
            .replace("name: notes", "name: next")
            .replace("archive/", "copy/")
            .replace("source/", "export/");

    /** What the second job compares. */
    enum Copy {
        BESIDE_LATER_ROWS,
        UNDER_A_PARTIAL_EXPORT,
        UNDER_SOME_RELEASED_AND_SOME_LATER_ROWS,
        DAMAGED,
        SHARDED_OTHERWISE
    }

    @BeforeEach
    void releaseAndRewrite() throws IOException {
        site.verifyAndRelease();
        site.delete("source");
        site.write("copy/workspace=1/part", Row.all(1).reversed());
        site.write("copy/workspace=4/part", Row.all(4).reversed());
    }

    @ParameterizedTest
    @EnumSource(Copy.class)
    void itsKeysAreToBeKeptAndAreNotListedOnceTheHomeHasLostARow(Copy copy) throws IOException {
        List<Row> exported = switch (copy) {
            case BESIDE_LATER_ROWS -> List.of(Row.of(1, 9));
            case UNDER_SOME_RELEASED_AND_SOME_LATER_ROWS -> List.of(Row.of(1, 1), Row.of(1, 9));
            default -> Row.range(1, 1, 2);
        };
        site.write("export/shard=1/part", exported);
        if (exported.contains(Row.of(1, 9))) {
            site.write("copy/workspace=1/later", List.of(Row.of(1, 9)));
        }
        if (copy == Copy.DAMAGED) {
            site.write("copy/workspace=4/part", Row.range(4, 1, 2).reversed());
        }
        String job = copy == Copy.SHARDED_OTHERWISE ? NEXT.replace("count: 3", "count: 2") : NEXT;
        JobStatus whole = site.verifyAs(job);
        assertThat(offenders(whole, 1)).contains("extra 1/3");
        assertThat(Site.reason(whole, 1)).contains("keep it");

        site.delete(Site.archive(4));

        assertThat(code(site.verifyAs(job.replace("name: next", "name: again")), 1))
                .isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soAreTheyUnderOtherColumnsWhicheverCameFirst(boolean listedFirst) throws IOException {
        String fewer = NEXT.replace(", body: string", "").replace("  path:", "  uncompared: [body]\n  path:");
        site.write("copy/workspace=2/part", Row.all(2).reversed());
        site.write("export/shard=2/part", Row.range(2, 1, 2));
        SiteActs.retire(site, "notes", 2);
        if (listedFirst) {
            assertThat(Site.reason(site.verifyAs(fewer), 2)).isNull();
        }
        site.write(Site.source(2), Row.all(2));
        site.write(Site.source(5), Row.all(5));
        site.verifyAs(Site.JOB);
        checkState(site.release(2, null).refusal() == null);

        JobStatus listed = site.verifyAs(fewer);
        assertThat(offenders(listed, 2)).hasSize(1);
        assertThat(Site.reason(listed, 2)).contains(AdviceRule.KEEP_IN_A_COPY);
    }

    @Test
    void aDuplicateIsToBeKeptIfTheSourceIsTheHome() throws IOException {
        site.write("archive/workspace=1/again", List.of(Row.of(1, 1).withBody("the key was given out again")));
        site.delete("copy/workspace=4");

        JobStatus listed = site.verifyAs(NEXT.replace("export/shard=", "archive/workspace="));

        assertThat(offenders(listed, 1)).containsExactly("duplicate 1/1");
        assertThat(site.shardState(1).decision().keepsRows()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soIsAMisplacedRowOfAnotherShardWhicheverCameFirst(boolean listedFirst) throws IOException {
        String months =
                Site.JOB.replace("name: notes", "name: month").replace("archive/workspace={workspace}/", "hot/");
        String moving = NEXT.replace("export/shard=", "hot/part=");
        SiteActs.retire(site, "notes", 0, 1, 2);
        site.write(Site.source(2), Row.all(2));
        site.write(
                "hot/part=1/all",
                Stream.of(1, 2, 4)
                        .flatMap(workspace -> Row.all(workspace).stream())
                        .toList());
        if (listedFirst) {
            site.verifyAs(moving);
            assertThat(site.shardState(1).decision().keepsRows()).isFalse();
        }
        site.verifyAs(months);
        checkState(site.release(2, null).refusal() == null);
        if (listedFirst) {
            assertThat(Site.verdicts(site.call(new Request.Status("next", null, null, false)))
                            .get(1))
                    .isEqualTo(Verdict.VOID);
        }

        assertThat(offenders(site.verifyAs(moving), 1)).contains("misplaced 2/1");
        assertThat(site.shardState(1).decision().keepsRows()).isTrue();
    }

    @Test
    void norWhileALostManifestHidesWhetherTheArchivesShareFiles() throws IOException {
        site.write("export/shard=1/part", Row.range(1, 1, 2));
        site.close();
        site.delete("state/work");
        assertThat(code(site.verifyAs(NEXT), 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);

        site.verifyAs(Site.JOB);

        assertThat(offenders(site.verifyAs(NEXT), 1)).contains("extra 1/3");
    }

    @Test
    void norOnceTheHomeHasFailedAnAudit() throws IOException {
        site.write("export/shard=1/part", Row.range(1, 1, 2));
        site.rot(Site.archive(4), Row.file(Row.altered(4)).bytes());
        site.audit();

        assertThat(code(site.verifyAs(NEXT), 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void anotherTableGetsItsListOnceErasedRowsAreRetired() throws IOException {
        site.write(Site.archive(4), Row.range(4, 1, 2));
        site.write("again/shard=1/first", Row.all(1).reversed());
        site.write("again/shard=1/second", Row.range(4, 1, 2).reversed());
        site.verifyAs(Site.JOB.replace("name: notes", "name: erased").replace("source/", "again/"));
        checkState(site.release(1, null).refusal() == null);
        site.delete("copy");
        site.write("export/shard=1/part", List.of(Row.of(7, 70)));
        site.write("copy/workspace=7/part", Row.range(7, 70, 71));
        assertThat(code(site.verifyAs(NEXT), 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);

        SiteActs.retire(site, "notes", 1);

        assertThat(offenders(site.verify(), 1)).containsExactly("extra 7/71");
    }
}
