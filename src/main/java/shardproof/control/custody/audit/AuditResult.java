package shardproof.control.custody.audit;

import com.google.common.collect.Maps;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.api.ShardStatus;
import shardproof.certificate.AuditRecord;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.service.ShardViews;
import shardproof.ledger.JobState;
import shardproof.reconcile.Verdict;
import shardproof.rules.ShardState;
import shardproof.rules.custody.AuditReport;
import shardproof.rules.custody.AuditReport.Finding;
import shardproof.rules.custody.AuditRule;

/** Shows an audit's report. Until there is one, no shard passes. */
public final class AuditResult {
    private final AuditName audit;
    private final Function<String, Optional<byte[]>> evidence;

    private final JobState runner;
    private final JobState kept;
    private final @Nullable AuditReport report;

    /** {@code evidence} reads an object by its name, unless that is lost. */
    public AuditResult(AuditName audit, List<JobState> jobs, Function<String, Optional<byte[]>> evidence) {
        this.evidence = evidence;

        this.audit = audit;
        runner = audit.runnerAmong(jobs);
        kept = runner.keptAmong(jobs);
        report = kept.audits().stream()
                .filter(each -> each.id().equals(audit.id()))
                .findFirst()
                .orElse(null);
    }

    public JobState runner() {
        return runner;
    }

    /**
     * The audit's other shards follow those that were asked for, so that no caller can miss one that fails.
     *
     * @param frame the status of the job that runs the audit
     * @param asked null for all; empty for the progress alone
     */
    public JobStatus status(JobStatus frame, @Nullable List<Integer> asked) {
        Set<Integer> shards =
                new LinkedHashSet<>(Objects.requireNonNullElseGet(asked, () -> AuditRule.shardsOf(runner.custody())));
        Map<Integer, Finding> findings = report == null || !audit.isAnsweredBy(report)
                ? Map.of()
                : Maps.uniqueIndex(report.shards(), Finding::shard);
        if (asked == null || (!asked.isEmpty() && report != null && report.wholeJob())) {
            shards.addAll(findings.keySet());
        }
        List<ShardStatus> shown =
                shards.stream().map(shard -> show(shard, findings.get(shard))).toList();
        return frame.with(audit.toString(), shown)
                .withAudits(kept.auditedAt(), report == null ? null : ShardViews.summary(report))
                .withErasures(report == null ? List.of() : ShardViews.erasures(report, kept.custody()))
                .withWarnings(report == null ? List.of() : report.warnings());
    }

    /** The statement that the service signs. */
    public String statement() {
        if (report == null) {
            throw new BadInputException("the audit has no record: " + ending());
        }
        return new AuditRecord(
                        report.id(),
                        kept.job().name(),
                        report.by(),
                        report.at(),
                        report.startedAt(),
                        report.oldestRead(),
                        report.archivePath(),
                        report.archiveAt(),
                        report.keptUntil(),
                        report.wholeJob(),
                        report.passed(),
                        report.shards().stream()
                                .map(each -> new AuditRecord.Shard(
                                        each.shard(), each.verdict().name(), Objects.toString(each.code(), null)))
                                .toList(),
                        report.warnings())
                .statement();
    }

    /** A copy lists no released source, so only the kept job knows what is left of it. */
    private ShardStatus show(int shard, @Nullable Finding finding) {
        boolean known = shard >= 0 && shard < kept.shards().size();
        ShardState state = known ? kept.shard(shard) : ShardState.initial(0);
        if (kept.temporary()) {
            // Of the sources of a bundle, nothing is known.
            state = state.withListing(state.sourceFiles(), null, null);
        }
        ShardStatus recorded = ShardViews.of(shard, state, kept.trails().of(shard), null);
        if (finding == null) {
            return recorded.refused(new Refusal(Code.TRY_AGAIN, ending()))
                    .withObligations(ShardViews.obligations(kept.custody().of(shard), kept.custody()));
        }
        boolean agrees = !runner.temporary()
                && state.sourceIsReleased()
                && state.verdict() == finding.verdict()
                && finding.verdict() != Verdict.REFUSED;
        return (agrees ? recorded : recorded.withoutFindings())
                .withVerdict(
                        finding.verdict(), finding.owedRows(), finding.archiveRows(), finding.code(), finding.reason())
                .withPath(finding.path(), runner.job())
                .withDamaged(ShardViews.damaged(report, shard, evidence))
                .withObligations(ShardViews.obligations(
                        kept.custody().of(shard).stream()
                                .map(each -> AuditRule.asFound(each, finding))
                                .toList(),
                        kept.custody()));
    }

    private String ending() {
        if (report != null) {
            return audit.isAnsweredBy(report)
                    ? "the audit has not compared this shard" + (report.wholeJob() ? ", since it owed no rows" : "")
                    : "the job has been given another archive since the audit began";
        }
        if (runner.finishedRun() < audit.run()) {
            return "the audit has not ended";
        }
        return Stream.ofNullable(runner.notedRun() >= audit.run() ? runner.note() : null)
                .findFirst()
                .orElse("its result is no longer kept; audit again");
    }
}
