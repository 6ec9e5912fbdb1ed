package shardproof.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.service.ShardViews;
import shardproof.ledger.JobState;
import shardproof.rules.AuditRule;
import shardproof.rules.PermitRule;
import shardproof.rules.ShardState;

/** Shows a job's recorded verdicts as the result of one audit, by the {@link AuditRule}. */
final class AuditResult {
    private final Views views;
    private final AuditName audit;
    private final JobState runner;
    private final JobState kept;

    AuditResult(Views views, AuditName audit) {
        this.views = views;
        this.audit = audit;
        List<JobState> jobs = views.ledger().states();
        runner = audit.runnerAmong(jobs);
        String hashKey = runner.context().hashKey();
        kept = jobs.stream()
                .filter(job -> !job.temporary() && job.context().hashKey().equals(hashKey))
                .findFirst()
                .orElseThrow();
    }

    /** The shards that are not accounted for follow those that were asked for, so that no caller can miss them. */
    JobStatus status(Request.Status request) {
        List<Integer> asked = Objects.requireNonNullElseGet(
                request.shards(), () -> List.copyOf(runner.lastReleases().keySet()));
        JobStatus recorded = views.recorded(
                new Request.Status(runner.job().name(), null, asked, request.offenders(), request.maxOffenders()),
                runner);
        var run = new AuditRule.Run(audit.run(), ending(), runner.doubt());
        List<ShardStatus> shards = new ArrayList<>();
        for (ShardStatus shard : recorded.shards()) {
            Refusal refusal = refusal(run, shard.shard());
            // A copy lists no released source, so only the kept job knows what is left of it.
            shards.add((refusal == null ? shard : shard.refused(refusal)).withReleasesOf(inKeptJob(shard.shard())));
        }
        Set<Integer> shown = Set.copyOf(asked);
        for (int shard = 0; shard < audit.shardCount() && !asked.isEmpty(); shard++) {
            Refusal refusal = shown.contains(shard) ? null : unaccounted(shard);
            if (refusal != null) {
                shards.add(inKeptJob(shard).refused(refusal));
            }
        }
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
        return refusal != null || shard >= audit.shardCount()
                ? refusal
                : new PermitRule(shard, keptState(shard), kept.permits(), null).lostBeyondRelease(runner.shown(shard));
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
        boolean restored = shard < kept.shards().size() ? kept.isUnaccounted(shard) : kept.restored();
        ShardState listed = listed(shard);
        Refusal gone = AuditRule.unaccounted(
                restored, keptState(shard), kept.trails().of(shard), listed == null ? null : listed.dataFiles());
        return gone != null || listed == null
                ? gone
                : new PermitRule(shard, keptState(shard), kept.permits(), listed.sourceFiles()).unaccounted();
    }

    /** Where the audit was not to list the source, the kept job's last listing is all that there is to go by. */
    private @Nullable ShardState listed(int shard) {
        if (shard >= runner.job().shardCount()
                || (runner.temporary() && runner.job().sources().get(shard).path() == null)) {
            return keptState(shard);
        }
        return runner.trails().sourcesListedRun() >= audit.run() ? runner.shard(shard) : null;
    }

    private ShardStatus inKeptJob(int shard) {
        return ShardViews.ofOtherJob(shard, keptState(shard), kept.trails().of(shard));
    }

    private ShardState keptState(int shard) {
        return shard < kept.shards().size() ? kept.shard(shard) : ShardState.initial(0);
    }
}
