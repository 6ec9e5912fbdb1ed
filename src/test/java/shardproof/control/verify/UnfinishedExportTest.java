package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.source;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.JobStatus;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;

/** Shard 0 is exported while the job runs. Its first file is committed, and its second is staged. */
class UnfinishedExportTest extends OnSite {
    private static final String STAGING = "source/shard=0/_temporary/";
    private static final String STAGED = STAGING + "0/part-3.parquet";

    @BeforeEach
    void exportHalf() throws IOException {
        site.move("source/shard=0", "elsewhere");
        assertThat(Site.code(site.verify(0), 0)).isEqualTo(Code.SOURCE_ABSENT);
        site.move("elsewhere", "source/shard=0");
        site.move(source(3), STAGED);
        site.takeReads();
    }

    @Test
    void theVerdictWaitsOnlyForTheLastFile() throws IOException {
        site.assertRefusedFor(site.verify(0), 0, Code.EXPORT_UNFINISHED, STAGING);
        assertThat(site.takeReads()).contains(source(0), archive(0), archive(3)).doesNotContain(STAGED);
        assertThat(site.fetch(0).refusal()).isNotNull();

        site.assertRefusedFor(site.verify(0), 0, Code.EXPORT_UNFINISHED, STAGING);
        assertThat(site.takeReads()).isEmpty();

        commit();
        assertThat(Site.verdicts(site.verify(0)).getFirst()).isEqualTo(VERIFIED);
        assertThat(site.takeReads()).containsExactly(source(3));
    }

    @Test
    void aHalfWrittenFileIsNotReportedAndIsReadOnceItIsWhole() throws IOException {
        site.write(source(0), "PAR1");

        JobStatus status = site.verify(0);

        site.assertRefusedFor(status, 0, Code.EXPORT_UNFINISHED, STAGING);
        assertThat(status.faults()).isNullOrEmpty();
        site.write(source(0), Row.all(0));
        commit();
        assertThat(Site.verdicts(site.verify(0)).getFirst()).isEqualTo(VERIFIED);
    }

    @Test
    void aFileThatChangesAfterItsEarlyScanCountsAsItIsAtTheEnd() throws IOException {
        site.verify(0);
        site.write("source/shard=0/late.parquet", List.of(Row.of(0, 900)));
        site.verify(0);
        site.write("source/shard=0/late.parquet", List.of(Row.of(0, 901), Row.of(0, 902)));
        commit();

        assertThat(offenders(site.verify(0), 0)).containsExactlyInAnyOrder("missing 0/901", "missing 0/902");
    }

    @Test
    void rowsThatMatchSoFarGetNoVerdict() throws IOException {
        site.delete(archive(3));

        site.assertRefusedFor(site.verify(0), 0, Code.EXPORT_UNFINISHED, STAGING);
    }

    private void commit() throws IOException {
        site.move(STAGED, source(3));
        site.delete(STAGING);
    }
}
