package shardproof.control.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.DirectApi;
import shardproof.control.LoneLeader;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.reconcile.Digest;
import shardproof.reconcile.OffenderList;
import shardproof.reconcile.Uniqueness;
import shardproof.task.CompareResult;
import shardproof.task.JobContext;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.worker.Worker;

/** A worker whose reports are repeated, stale or wrong, as a defect or a retry would make them. */
class FaultyWorkerTest extends OnSite {
    private LoneLeader leader;
    private Worker worker;
    private volatile Function<Report, List<Report>> edit = List::of;

    @BeforeEach
    void start() throws IOException {
        leader = new LoneLeader(site);
        Api api = new DirectApi(
                leader.control,
                request -> request instanceof Request.Finish finish
                        ? new Request.Finish(
                                finish.worker(),
                                finish.reports().stream()
                                        .flatMap(report -> edit.apply(report).stream())
                                        .toList())
                        : request);
        worker = Worker.start("test", api, site.store, site.path("spool"), 2);
        site.use(api);
    }

    @AfterEach
    void stop() throws IOException {
        leader.close();
        worker.close();
    }

    @Test
    void aReportThatComesTwiceCountsOnce() {
        edit = report -> List.of(report, report);

        assertThat(site.verify().shards())
                .extracting(ShardStatus::verdict, ShardStatus::sourceRows, ShardStatus::archiveRows)
                .containsOnly(tuple(VERIFIED, 6L, 6L));
    }

    @Test
    void aReportThatNeverComesIsNotReadAsZero() throws IOException {
        site.write("archive/workspace=1/again", List.of(Row.of(1, 2)));
        Set<String> seen = ConcurrentHashMap.newKeySet();
        edit = report ->
                report.result() instanceof ScanResult.Scanned && seen.add(report.id()) ? List.of() : List.of(report);

        assertThat(offenders(site.verify(), 1)).containsExactly("duplicate 1/2");
    }

    @Test
    void aReportUnderAnotherJobFileIsIgnored() {
        Result refusal = Result.Refused.of(new Refusal(Code.FILE_DAMAGED, "a file: as the old job read it"));
        edit = report -> List.of(new Report(report.id(), report.job(), "old", refusal, 0, 0, 0), report);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void aWorkerOfAnotherVersionGetsNoTask() {
        assertThatThrownBy(() ->
                        site.call(new Request.Poll("old", "old", "other software", 1, 1, 1, List.of(), Map.of(), null)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("another version");
    }

    @Test
    void eachJobHasAHashKeyOfItsOwnThatAnEditKeeps() throws IOException {
        site.verify();
        JobContext first = site.call(new Request.Context("notes")).context();
        site.write("job.yaml", Site.JOB + "  snapshot: later");
        site.verify();
        site.write("job.yaml", Site.JOB.replace("notes", "other"));
        site.verify();

        assertThat(first.hashKeyBytes()).hasSize(32);
        assertThat(site.call(new Request.Context("notes")).context().hashKey()).isEqualTo(first.hashKey());
        assertThat(site.call(new Request.Context("other")).context().hashKey()).isNotEqualTo(first.hashKey());
    }

    @Test
    void aScanThatLeavesOutAFileIsRefused() {
        editResults(
                ScanResult.Scanned.class,
                scan -> new ScanResult.Scanned(
                        scan.chunk(),
                        scan.chunk().owner() == 1 ? Digest.EMPTY : scan.files(),
                        scan.dataFiles(),
                        scan.rows(),
                        scan.page(),
                        scan.summary(),
                        scan.index()));

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, VERIFIED);
        assertThat(reason(status, 1)).contains("exactly once");
    }

    @Test
    void aCheckThatLeavesOutFingerprintsIsRefused() {
        editResults(
                CompareResult.Checked.class,
                checked -> new CompareResult.Checked(
                        new Uniqueness.Finding(5, 0, checked.finding().keySum(), null, null)));

        assertThat(verdicts(site.verify())).containsOnly(REFUSED);
    }

    @Test
    void aCheckOfOtherFingerprintsThanTheArchivesIsRefused() {
        editResults(
                CompareResult.Checked.class,
                checked -> new CompareResult.Checked(checked.finding().withFactors(1)));

        assertThat(verdicts(site.verify())).containsOnly(REFUSED);
    }

    @Test
    void aRepeatThatTheCheckForgetsIsRefused() throws IOException {
        site.writeBoth(1, List.of(Row.of(1, 1), Row.of(1, 1)));
        editResults(
                CompareResult.Checked.class,
                checked -> new CompareResult.Checked(new Uniqueness.Finding(
                        checked.finding().distinct(), 0, checked.finding().keySum(), null, null)));

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, REFUSED, VERIFIED);
    }

    @Test
    void aRepeatThatOneJoinForgetsIsFoundByTheSecond() throws IOException {
        site.writeBoth(1, List.of(Row.of(1, 1), Row.of(1, 1)));
        var first = new AtomicBoolean(true);
        editResults(
                CompareResult.Joined.class,
                joined -> first.getAndSet(false)
                        ? new CompareResult.Joined(OffenderList.EMPTY, Map.of(), joined.sums())
                        : joined);

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @Test
    void aMergeThatLeavesOutRowsIsRefused() {
        editResults(
                CompareResult.Merged.class, merged -> new CompareResult.Merged(merged.summary(), merged.rows() - 1));

        assertThat(verdicts(site.verify())).containsOnly(REFUSED);
    }

    @Test
    void digestsThatDisagreeWhileTheJoinFindsNothingAreRefused() throws IOException {
        site.write(archive(1), Row.altered(1));
        editResults(
                CompareResult.Joined.class,
                joined -> new CompareResult.Joined(OffenderList.EMPTY, Map.of(), joined.sums()));

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, VERIFIED);
        assertThat(reason(status, 1)).contains("the join found no offending key");
    }

    @Test
    void aJoinThatMissesTheRowsOfADuplicateIsRefused() throws IOException {
        site.writeBoth(1, List.of(Row.of(1, 1), Row.of(1, 1)));
        editResults(CompareResult.Extracted.class, extracted -> new CompareResult.Extracted(List.of()));

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, REFUSED, VERIFIED);
    }

    @Test
    void aRepeatThatTheJoinDoesNotMeetIsRefused() {
        editResults(
                CompareResult.Checked.class,
                checked -> new CompareResult.Checked(new Uniqueness.Finding(
                        checked.finding().rows() - 1, 1, checked.finding().keySum(), null, null)));

        assertThat(verdicts(site.verify())).containsOnly(REFUSED);
    }

    @Test
    void aFileThatBreaksEveryAttemptRefusesItsShardByName() {
        editResults(
                ScanResult.Scanned.class,
                scan -> scan.chunk().owner() == 1 ? new Result.Crashed("a defect", source(1)) : scan);

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, VERIFIED);
        assertThat(reason(status, 1)).contains(source(1), "a defect");
    }

    private <R extends Result> void editResults(Class<R> type, Function<R, Result> change) {
        edit = report -> List.of(
                type.isInstance(report.result())
                        ? new Report(
                                report.id(),
                                report.job(),
                                report.revision(),
                                change.apply(type.cast(report.result())),
                                0,
                                0,
                                0)
                        : report);
    }
}
