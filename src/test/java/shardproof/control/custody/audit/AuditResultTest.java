package shardproof.control.custody.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.code;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.job.JobFile;
import shardproof.ledger.Command;
import shardproof.ledger.ListingCommand;
import shardproof.ledger.Run;

/** Reads audits as the API's manual says to. The shards 0 and 1 are released and deleted, and shard 2 is to come. */
class AuditResultTest {
    private static final Command.Stamp STAMP = new Command.Stamp("ana", "2027-01-05T10:00:00Z");
    private static final String MOVED = Site.JOB.replace("archive/", "moved/");

    private Site site;

    @BeforeEach
    void releaseTheFirstWave(@TempDir Path folder) throws IOException {
        site = new Site(folder);
        site.finish(site.start(List.of(0, 1), false, true));
        site.delete("source/shard=0");
        site.delete("source/shard=1");
    }

    @AfterEach
    void stop() throws IOException {
        site.close();
    }

    @Test
    void aCheckedSourceThatGaveWayToAsManyFilesIsUnaccountedOnceTheArchiveFollowsIt() throws IOException {
        site.verify(2);
        assertThat(site.check(2, null).refusal()).isNull();
        assertThat(verdicts(audit(Site.JOB))).containsExactly(VERIFIED, VERIFIED, VERIFIED);
        site.write(Site.source(2), Row.altered(2));
        site.write(Site.source(5), Row.all(5));

        assertThat(verdicts(audit(Site.JOB))).containsExactly(VERIFIED, VERIFIED, VERIFIED);
        assertThat(Site.reason(site.verify(2), 2)).contains("altered row", "keep it");
        site.write(archive(2), Row.altered(2));
        assertThat(audit(Site.JOB).shards().getLast().code()).isEqualTo(Code.UNACCOUNTED);
    }

    @Test
    void soIsAReleasedShardThatHasLostWhatWasCheckedSince() throws IOException {
        site.verify(2);
        assertThat(site.release(2, null).refusal()).isNull();
        site.write(Site.source(2) + ".late", Row.range(2, 4, 4));
        site.write(Site.archive(2) + ".late", Row.range(2, 4, 4));
        site.verify();
        assertThat(site.check(2, null).refusal()).isNull();
        assertThat(verdicts(audit(Site.JOB))).containsExactly(VERIFIED, VERIFIED, VERIFIED);
        site.delete("source/shard=2");
        site.delete(Site.archive(2) + ".late");

        assertThat(audit(Site.JOB).shards().getLast().code()).isEqualTo(Code.UNACCOUNTED);
    }

    @Test
    void anAuditBetweenTwoWavesPasses() throws IOException {
        assertThat(verdicts(audit(Site.JOB))).containsExactly(VERIFIED, VERIFIED);
        site.verify(2);
        site.write("source/shard=2/late.parquet", Row.all(8));
        copyTheArchive();
        assertThat(verdicts(audit(Site.JOB))).containsExactly(VERIFIED, VERIFIED);
        assertThat(verdicts(audit(MOVED))).containsExactly(VERIFIED, VERIFIED);
        assertThat(verdicts(result(start(Site.JOB, null, true)))).containsExactly(VERIFIED, VERIFIED);
    }

    @Test
    void aNextExportThatIsStillToComeIsNoLoss() throws IOException {
        site.write("job.yaml", Site.JOB + "  shards: {2: {path: next/}}\n");
        site.verify(0);
        assertThat(verdicts(audit(Site.JOB))).containsExactly(VERIFIED, VERIFIED);
    }

    @Test
    void anAuditThatEndsBeforeItHasReadPassesNothing() throws IOException {
        Reply.Auditing earlier = start(Site.JOB, null, false);
        assertThat(verdicts(result(earlier))).containsExactly(VERIFIED, VERIFIED);
        site.write(archive(0), Row.range(0, 1, 2));

        // With the service down, the run cannot begin before the next start ends it.
        String id = "0123456789abcdef".repeat(2);
        site.append(new Command.Audit(
                "notes", new Run(List.of(0, 1), true, false, STAMP).withAudit(new Run.Audit(id, true))));
        long run = earlier.run() + 1;
        String name = earlier.job().name().replaceFirst("-[0-9]+-[0-9a-f]+$", "-" + run + "-" + id);
        JobStatus result = result(name, run);

        assertThat(verdicts(site.status())).startsWith(VERIFIED, VERIFIED);
        assertThat(verdicts(result)).containsOnly(REFUSED);
        assertThat(reason(result, 0)).isEqualTo("interrupted");
        assertThat(verdicts(audit(Site.JOB))).containsExactly(MISMATCH, VERIFIED);
    }

    @Test
    void aShardThatWasNotChosenIsNotPassed() throws IOException {
        assertThat(verdicts(result(start(Site.JOB, List.of(1), false)))).containsExactly(REFUSED, VERIFIED);
    }

    @Test
    void anAuditSaysNothingOfAnArchiveThatTheJobIsGivenMeanwhile() throws IOException {
        copyTheArchive();
        Reply.Auditing ended = start(Site.JOB, null, false);
        result(ended);
        site.write("job.yaml", MOVED);
        site.store.once(Moment.BEFORE_READ, archive(0), 1, () -> site.start(false, false));

        assertThat(verdicts(audit(Site.JOB))).containsExactly(REFUSED, REFUSED);
        assertThat(result(ended).lastAudit().archivePath()).contains("/archive/");
    }

    @Test
    void aSourceThatIsGoneWithoutAReleaseIsNamedUntilItVerifies() throws IOException {
        copyTheArchive();
        site.move("source/shard=2", "aside");
        for (String job : List.of(MOVED, Site.JOB, Site.JOB)) {
            JobStatus result = audit(job);
            assertThat(verdicts(result)).containsExactly(VERIFIED, VERIFIED, REFUSED);
            assertThat(code(result, 2)).isEqualTo(Code.UNACCOUNTED);
        }
        assertThat(verdicts(result(start(Site.JOB, List.of(0, 1), false)))).containsExactly(VERIFIED, VERIFIED);

        site.move("aside", "source/shard=2");
        assertThat(verdicts(audit(Site.JOB))).containsExactly(VERIFIED, VERIFIED);
    }

    @Test
    void aVerifiedSourceThatIsHalfGoneIsNamedThroughLaterVerdicts() throws IOException {
        site.verify(2);
        site.delete(source(2));
        assertThat(verdicts(site.verify(2))).endsWith(MISMATCH);
        assertThat(code(audit(Site.JOB), 2)).isEqualTo(Code.UNACCOUNTED);

        site.write(source(2), Row.all(2));
        site.verify(2);
        assertThat(verdicts(audit(Site.JOB))).containsExactly(VERIFIED, VERIFIED);
    }

    @Test
    void aSourceThatCannotBeListedDoesNotCountAsPresent() throws IOException {
        site.delete("source");
        Files.createSymbolicLink(site.path("source"), Path.of("source"));
        // The link fails every listing of the kept job's source, and any job file that names it.
        JobStatus result = audit(Site.JOB.replace("source/", "elsewhere/"));
        assertThat(verdicts(result)).containsExactly(VERIFIED, VERIFIED, REFUSED);
        assertThat(reason(result, 2)).contains("could not list");
    }

    @Test
    void afterARecoveryOnlyAVerdictAccountsForAShard() throws IOException {
        site.append(new Command.Recover("an old backup", STAMP));
        assertThat(code(audit(Site.JOB), 2)).isEqualTo(Code.UNACCOUNTED);
        site.verify(2);
        assertThat(verdicts(audit(Site.JOB))).containsExactly(VERIFIED, VERIFIED);
    }

    @Test
    void aMismatchWithALateSourceFileIsNoLoss() throws IOException {
        site.write(source(0), Row.all(0));
        site.write(source(3), Row.all(3));
        site.write("source/shard=0/late.parquet", Row.range(0, 4, 4));
        assertThat(verdicts(site.verify(0))).startsWith(MISMATCH);

        assertThat(verdicts(audit(Site.JOB))).containsExactly(VERIFIED, VERIFIED);
        assertThat(site.status().shards()).noneMatch(ShardStatus::lacksReleasedRows);
        assertThat(verdicts(result(start(Site.JOB, null, true)))).containsExactly(VERIFIED, VERIFIED);
    }

    @Test
    void anAuditLeavesTheRefusalOfAnExportThatIsNotThere() throws IOException {
        String next = Site.JOB + "  shards: {0: {path: next/}}\n";
        assertThat(code(site.verifyAs(next), 0)).isEqualTo(Code.RELEASED_TERMS_DIFFER);

        assertThat(verdicts(audit(next))).containsExactly(VERIFIED, VERIFIED);
        assertThat(verdicts(site.status())).containsExactly(REFUSED, VERIFIED, VERIFIED);
    }

    @Test
    void aLossThatAnAuditFindsStandsThoughTheJobNamesAnotherExport() throws IOException {
        String next = Site.JOB + "  shards: {0: {snapshot: second}}\n";
        assertThat(code(site.verifyAs(next), 0)).isEqualTo(Code.RELEASED_TERMS_DIFFER);
        site.delete(archive(0));
        assertThat(verdicts(audit(next))).containsExactly(MISMATCH, VERIFIED);

        assertThat(code(site.verify(), 0)).isEqualTo(Code.RELEASED_ROWS_DIFFER);
        site.append(new ListingCommand.Doubt("notes", "a file did not answer"));
        assertThat(code(site.verify(), 0)).isEqualTo(Code.RELEASED_ROWS_DIFFER);

        site.write(archive(0), Row.all(0));
        assertThat(code(site.verify(), 0)).isEqualTo(Code.RELEASED_TERMS_DIFFER);
    }

    @Test
    void aJobFileWithOtherTermsIsRefusedWhereverTheArchiveLies() throws IOException {
        copyTheArchive();
        for (String job : List.of(Site.JOB, MOVED)) {
            assertThatThrownBy(() -> audit(job.replace("count: 3", "count: 6")))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("the shard rule");
            assertThatThrownBy(() -> audit(job + "range: {column: id, from: 100}\n"))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("the range");
        }
    }

    @Test
    void anOptionalColumnThatOnlyTheJobFileHasIsRead() throws IOException {
        site.write(
                archive(0),
                new TestFile(
                                TestColumn.longs("workspace", 0L, 0L, 0L),
                                TestColumn.longs("id", 1L, 2L, 3L),
                                TestColumn.text("title", "title 1", "title 2", "title 3"),
                                TestColumn.text("body", "body 0/1", "body 0/2", "body 0/3"),
                                TestColumn.text("tag", null, null, null))
                        .bytes());
        assertThat(code(audit(Site.JOB), 0)).isEqualTo(Code.COLUMNS_DIFFER);

        String wider = Site.JOB.replace("body: string", "body: string, tag: string") + "optional: [tag]\n";
        assertThat(verdicts(audit(wider))).containsExactly(VERIFIED, VERIFIED);
    }

    @Test
    void aLossStaysFlaggedUntilTheShardVerifies() throws IOException {
        site.delete(archive(0));
        assertThat(verdicts(audit(Site.JOB))).containsExactly(MISMATCH, VERIFIED);
        site.write(archive(1), "no table");
        assertThat(verdicts(site.verify(0, 1))).startsWith(REFUSED, REFUSED);
        assertThat(site.status().shards())
                .map(ShardStatus::mismatchedSinceRelease)
                .containsExactly(true, null, null);
        assertThat(site.status().shards()).map(ShardStatus::lacksReleasedRows).containsExactly(true, false, false);

        site.write(archive(0), Row.all(0));
        site.write(archive(1), Row.all(1));
        assertThat(site.verify().shards())
                .map(ShardStatus::mismatchedSinceRelease)
                .containsOnlyNulls();
        assertThat(site.status().shards()).noneMatch(ShardStatus::lacksReleasedRows);
    }

    private void copyTheArchive() throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(archive(workspace).replace("archive/", "moved/"), Row.all(workspace));
        }
    }

    private JobStatus audit(String job) throws IOException {
        return result(start(job, null, false));
    }

    private Reply.Auditing start(String job, @Nullable List<Integer> shards, boolean detached) throws IOException {
        site.write("asked.yaml", job);
        JobFile file = JobFile.load(site.path("asked.yaml"));
        return site.call(new Request.Audit(file.job(), file.map(), shards, detached));
    }

    private JobStatus result(Reply.Auditing audit) {
        return result(audit.job().name(), audit.run());
    }

    private JobStatus result(String name, long run) {
        Site.await(() ->
                site.call(new Request.Status(name, null, List.of(), false)).finishedRun() >= run);
        return site.call(new Request.Status(name, null, null, false));
    }
}
