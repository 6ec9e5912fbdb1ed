package shardproof.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.release.MapEdits;
import shardproof.control.service.ShardViews;
import shardproof.ledger.JobState;
import shardproof.reconcile.Verdict;
import shardproof.rules.AuditRule;
import shardproof.rules.Decision;
import shardproof.rules.ShardState;
import shardproof.rules.Trail;

/** Shows a job's recorded verdicts as the result of one audit, by the {@link AuditRule}. */
final class AuditResult {
    private final Views views;
    private final AuditName audit;
    private final JobState runner;
    private final JobState kept;

    /** Whether the audit has neither compared a shard nor met a fault, and so may not have looked at the sources yet. */
    private final boolean stopped;

    AuditResult(Views views, AuditName audit) {
        this.views = views;
        this.audit = audit;
        List<JobState> jobs = views.ledger().states();
        runner = audit.runnerAmong(jobs);
        kept = runner.keptAmong(jobs);
        stopped = runner.faults().isEmpty()
                && runner.trails().shards().values().stream().noneMatch(trail -> trail.auditedRun() >= audit.run());
    }

    /** The shards that are not accounted for follow those that were asked for, so that no caller can miss them. */
    JobStatus status(Request.Status request) {
        List<Integer> asked = Objects.requireNonNullElseGet(request.shards(), runner::auditedShards);
        JobStatus recorded = views.recorded(
                new Request.Status(runner.job().name(), null, asked, request.offenders(), request.maxOffenders()),
                runner);
        var run = new AuditRule.Run(audit.run(), ending(), runner.doubt());
        SortedMap<Integer, Refusal> gaps = audit.shardCount() == 0 || asked.isEmpty()
                ? new TreeMap<>()
                : MapEdits.uncovered(kept, views.evidence());
        List<ShardStatus> shards = new ArrayList<>();
        for (ShardStatus shard : recorded.shards()) {
            Refusal own = refusal(run, shard.shard());
            Refusal gap = gaps.remove(shard.shard());
            // A loss that the audit has found says more.
            Refusal refusal = gap == null || (own == null && shard.verdict() == Verdict.MISMATCH) ? own : gap;
            // A copy lists no released source, so only the kept job knows what is left of it.
            shards.add((refusal == null ? shard : shard.refused(refusal)).withReleasesOf(inKeptJob(shard.shard())));
        }
        Set<Integer> shown = Set.copyOf(asked);
        for (int shard = 0; shard < audit.shardCount() && !asked.isEmpty(); shard++) {
            Refusal refusal = shown.contains(shard) ? null : unaccounted(shard);
            if (refusal != null) {
                gaps.putIfAbsent(shard, refusal);
            }
        }
        gaps.forEach((shard, refusal) -> shards.add(inKeptJob(shard).refused(refusal)));
        return recorded.with(audit.toString(), shards);
    }

    private @Nullable Refusal refusal(AuditRule.Run run, int shard) {
        if (!audit.reads(runner.job())) {
            return new Refusal(Code.TRY_AGAIN, "the job has been given another archive since the audit began");
        }
        Refusal unaccounted = shard < audit.shardCount() ? unaccounted(shard) : null;
        Refusal refusal = unaccounted != null
                ? unaccounted
                : AuditRule.withheld(run, runner.shown(shard), runner.trails().of(shard));
        return refusal != null || shard >= kept.shards().size()
                ? refusal
                : kept.permitRule(shard).lostBeyondRelease(runner.shown(shard));
    }

    private String ending() {
        if (runner.finishedRun() < audit.run()) {
            return "the audit has not ended";
        }
        return runner.notedRun() >= audit.run() && runner.note() != null
                ? runner.note()
                : "the audit has not compared this shard";
    }

    private @Nullable Refusal unaccounted(int shard) {
        boolean restored = AuditRule.mayHideRelease(kept.restored(), keptState(shard))
                || (shard < kept.shards().size() && kept.isUnaccounted(shard));
        ShardState listed = listed(shard);
        Refusal gone = AuditRule.unaccounted(
                restored, keptState(shard), kept.trails().of(shard), listed == null ? null : listed.dataFiles());
        if (gone == null && listed != null) {
            List<Trail> trails =
                    List.of(kept.trails().of(shard), runner.trails().of(shard));
            return unlessStopped(AuditRule.replaced(keptState(shard), trails, listed.sourceFiles()));
        }
        if (listed == null && !restored && stopped) {
            return unlessStopped(gone);
        }
        // The job's own archive has been held against the rows of a certified source.
        Decision last = keptState(shard).decision();
        return gone != null && !runner.temporary() && last != null && last.code() == Code.UNACCOUNTED
                ? new Refusal(Code.UNACCOUNTED, Objects.requireNonNull(last.reason()))
                : gone;
    }

    /** A source that the audit has not looked at stops it from passing, but is not called lost. */
    private @Nullable Refusal unlessStopped(@Nullable Refusal unproved) {
        return unproved != null && stopped ? new Refusal(Code.TRY_AGAIN, ending()) : unproved;
    }

    /** Null unless this audit has listed the shard's source. An earlier listing may be from before a deletion. */
    private @Nullable ShardState listed(int shard) {
        boolean asked = shard < runner.job().shardCount()
                && (!runner.temporary() || runner.job().sources().get(shard).path() != null);
        return asked && runner.trails().sourcesListedRun() >= audit.run() ? runner.shard(shard) : null;
    }

    private ShardStatus inKeptJob(int shard) {
        return ShardViews.ofOtherJob(shard, keptState(shard), kept.trails().of(shard));
    }

    private ShardState keptState(int shard) {
        return shard < kept.shards().size() ? kept.shard(shard) : ShardState.initial(0);
    }
}
