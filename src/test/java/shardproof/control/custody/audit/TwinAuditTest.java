package shardproof.control.custody.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.rules.custody.Act;

/** Two jobs on the same files, of which one releases a source that the other has only verified. */
class TwinAuditTest extends OnSite {
    private static final String TWIN = Site.JOB.replace("name: notes", "name: twin");

    @BeforeEach
    void certifyAnotherShard() throws IOException {
        site.verifyAs(TWIN);
        site.certificate(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"source/shard=1", "source/shard=1/part-1.parquet"})
    void anotherJobsReleaseAccountsForASourceThatIsGone(String deleted) throws IOException {
        site.writeBoth(7, Row.all(7));
        releaseAs(Site.JOB);
        site.delete(deleted);

        assertThat(verdicts(audit(TWIN))).containsExactly(VERIFIED);
        site.verifyAs(TWIN);
        assertThat(verdicts(audit(TWIN))).containsExactly(VERIFIED);

        site.delete(Site.archive(1));
        assertThat(verdicts(audit(Site.JOB))).containsExactly(MISMATCH);
    }

    @Test
    void butNotForAFileThatWentBeforeIt() throws IOException {
        site.delete(Site.source(1));
        site.delete(Site.archive(1));
        releaseAs(Site.JOB);

        assertUnaccounted();
    }

    /** The late file may have gone under a release that the ledger has lost. */
    @ParameterizedTest
    @ValueSource(strings = {"twin", "newcomer"})
    void norForAFileThatWasListedAfterIt(String name) throws IOException {
        String job = Site.JOB.replace("name: notes", "name: " + name);
        releaseAs(Site.JOB);
        site.write(Site.source(7), Row.all(7));
        site.verifyAs(job);
        site.certificate(0);
        site.delete("source/shard=1");

        assertThat(audit(job).shards()).extracting(ShardStatus::code).containsExactly(null, Code.UNACCOUNTED);
    }

    /** Neither a marker nor a file that has been deleted makes up for it. */
    @ParameterizedTest
    @CsvSource({"twin, false", "twin, true", "newcomer, false", "newcomer, true"})
    void norIfTheReleaseHadAsManyOtherFiles(String name, boolean deleted) throws IOException {
        String job = Site.JOB.replace("name: notes", "name: " + name);
        site.write("source/shard=1/_SUCCESS", "");
        releaseAs(Site.JOB);
        if (deleted) {
            site.delete(Site.source(1));
        }
        site.write(Site.source(7), Row.all(7));
        site.verifyAs(job);
        site.certificate(0);
        site.delete("source/shard=1");

        assertThat(audit(job).shards()).extracting(ShardStatus::code).containsExactly(null, Code.UNACCOUNTED);
    }

    @Test
    void norDoesAMarkerMakeUpForAFileThatWasListedBeforeIt() throws IOException {
        site.write("source/shard=1/_SUCCESS", "");
        site.write(Site.source(7), Row.all(7));
        site.verifyAs(TWIN);
        site.delete(Site.source(7));
        releaseAs(Site.JOB);
        site.delete("source/shard=1");

        assertUnaccounted();
    }

    @Test
    void aLaterReleaseAccountsForTheLateFile() throws IOException {
        releaseAs(Site.JOB);
        site.delete("source/shard=1");
        site.writeBoth(7, Row.all(7));
        site.verifyAs(TWIN);
        releaseAs(Site.JOB);
        site.delete("source/shard=1");

        assertThat(verdicts(audit(TWIN))).containsExactly(VERIFIED);
    }

    @Test
    void itAlsoAccountsForASourceThatWasOnlyListed() throws IOException {
        String job = Site.JOB.replace("name: notes", "name: newcomer");
        site.delete(Site.archive(1));
        site.verifyAs(job);
        site.certificate(0);
        site.writeBoth(1, Row.all(1));
        releaseAs(Site.JOB);
        site.delete("source/shard=1");

        assertThat(verdicts(audit(job))).containsExactly(VERIFIED);
    }

    /** No audit tests its rows any more, and this job may have had a release of its own. */
    @Test
    void norDoesARetiredRelease() throws IOException {
        releaseAs(Site.JOB);
        site.delete("source/shard=1");
        new Auditor(site).end(Act.Type.RETIRE, 1, "proved");

        assertUnaccounted();
    }

    @Test
    void norDoesAReleaseOfFewerRows() throws IOException {
        releaseAs(Site.JOB + "range: {column: id, before: 2}\n");
        site.delete("source/shard=1");

        assertUnaccounted();
    }

    @Test
    void norDoesAVerdict() throws IOException {
        site.verifyAs(Site.JOB);
        site.delete("source/shard=1");

        assertUnaccounted();
    }

    private void assertUnaccounted() throws IOException {
        JobStatus audited = audit(TWIN);
        assertThat(verdicts(audited)).containsExactly(VERIFIED, REFUSED);
        assertThat(audited.shards().getLast().code()).isEqualTo(Code.UNACCOUNTED);
    }

    private void releaseAs(String job) throws IOException {
        site.verifyAs(job);
        assertThat(site.release(1, null).refusal()).isNull();
    }

    private JobStatus audit(String job) throws IOException {
        site.write("job.yaml", job);
        Reply.Auditing audit = site.call(new Request.Audit(site.job(), null, null, false));
        site.finish(audit.run());
        return site.call(new Request.Status(audit.job().name(), null, null, false));
    }
}
