package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.code;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.JobStatus;
import shardproof.cli.Result;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;

/** A live archive under {@code unmapped: ignore}, which has rows of workspaces that the map lacks. */
class IgnoredTenantsTest extends OnSite {
    private static final String JOB = Site.JOB
            .replace("rule: modulo", "rule: map, map: map.csv")
            .replace("source:", "  live: true\n  unmapped: ignore\nsource:");
    private static final String MAP = "value,shard\n0,0\n1,1\n2,2\n3,0\n4,1\n5,2\n";

    @BeforeEach
    void addATenant() throws IOException {
        site.write("job.yaml", JOB);
        site.write("map.csv", MAP);
        site.write(Site.archive(7), Row.all(7));
    }

    @Test
    void aNewTenantStopsNoReleaseAndNoAudit() throws Exception {
        assertThat(code(site.verifyAs(JOB.replace("  unmapped: ignore\n", "")), 0))
                .isEqualTo(Code.UNMAPPED_VALUE);

        assertThat(verdicts(site.verifyAs(JOB))).containsOnly(VERIFIED);
        assertThat(site.shardState(1).statement()).contains("\"unmapped\":\"ignore\"");
        assertThat(site.status().unmappedRows()).isEqualTo(3);
        Result.run("plan", site.path("job.yaml")).expect(0);
        assertThat(site.deletable(1)).hasSize(2);
        assertThat(new Auditor(site).findings()).containsExactly("1 VERIFIED");
    }

    @Test
    void itsFileIsReadAgainOnlyWhenTheMapGainsItsValue() throws IOException {
        site.verify();
        site.takeReads();

        site.write("map.csv", MAP + "8,2");
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.takeReads()).isEmpty();

        site.write("map.csv", MAP + "8,2\n7,1");
        site.write(Site.source(7), Row.all(7));
        assertThat(site.verify().shards().get(1).archiveRows()).isEqualTo(9);
        assertThat(site.status().unmappedRows()).isZero();
        assertThat(site.takeReads()).containsExactlyInAnyOrder(Site.source(7), Site.archive(7));
    }

    /** The shard has the very same files before and after. */
    @Test
    void aVerdictEndsWhenTheMapGivesItsShardMoreRowsOfOneOfItsFiles() throws IOException {
        site.delete(Site.archive(7));
        site.delete(Site.archive(1));
        site.write(
                "archive/mixed",
                Stream.of(1, 7)
                        .flatMap(workspace -> Row.all(workspace).stream())
                        .toList());
        assertThat(verdicts(site.verifyAs(JOB.replace("workspace={workspace}/", ""))))
                .containsOnly(VERIFIED);

        site.write("map.csv", MAP + "7,1");
        assertThat(verdicts(site.verify(0)).get(1)).isNotEqualTo(VERIFIED);
        assertThat(site.release(1, null).refusal()).isNotNull();

        JobStatus status = site.verify();
        assertThat(verdicts(status)).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertThat(offenders(status, 1)).containsExactlyInAnyOrder("extra 7/1", "extra 7/2", "extra 7/3");
    }

    @Test
    void aReleasedShardTakesTheTenantAsATopUp() throws Exception {
        site.verifyAndRelease();
        site.delete("source");
        site.write("map.csv", MAP + "7,1");
        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);

        site.write(Site.source(7), Row.all(7));
        assertThat(site.verify().shards().get(1).topUp().baseRows()).isEqualTo(6);
    }

    @Test
    void itsRowInAnotherTenantsFolderIsRefused() throws IOException {
        site.write("archive/workspace=1/stray", List.of(Row.of(7, 4)));

        assertThat(code(site.verify(), 1)).isEqualTo(Code.UNMAPPED_VALUE);
    }

    /** Only the folder's name shows that the longer map concerns the file. */
    @Test
    void soItIsOnceThatOtherTenantIsMapped() throws IOException {
        String job = JOB.replace("workspace={workspace}/", "");
        site.write("archive/workspace=8/stray", List.of(Row.of(7, 4)));
        assertThat(verdicts(site.verifyAs(job))).containsOnly(VERIFIED);

        site.write("map.csv", MAP + "8,2");

        assertThat(code(site.verify(), 2)).isEqualTo(Code.PATH_UNMATCHED);
    }

    @Test
    void aMappedRowInItsFolderIsMisplaced() throws IOException {
        site.write("archive/workspace=7/stray", List.of(Row.of(7, 4), Row.of(1, 4)));

        assertThat(offenders(site.verify(), 1)).containsExactly("misplaced 1/4");
    }

    @Test
    void itsRowInASourceRefusesThatShard() throws IOException {
        site.write(Site.source(7), Row.all(7));

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, VERIFIED);
        assertThat(code(status, 1)).isEqualTo(Code.UNMAPPED_VALUE);
    }

    @Test
    void theSettingNeedsALiveArchive() {
        assertThatThrownBy(() -> site.verifyAs(JOB.replace("  live: true\n", "")))
                .isInstanceOf(BadInputException.class);
    }
}
