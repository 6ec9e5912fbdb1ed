package shardproof.control.release;

import java.util.Set;
import shardproof.ledger.JobState;
import shardproof.rules.custody.AuditRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.SurplusRule;

/** Stops a verdict on the rows from before an erase. Its obligation would owe rows that no audit passes. */
record OutdatedStep(Candidates candidates) {
    void inspect() {
        JobState job = candidates.before;
        var surplus = new SurplusRule(job.custody());
        for (int shard : candidates.shards()) {
            // An erasure that closes also outdates a sound top-up whose late rows another, open one hides.
            boolean mayBeHidden = candidates.standing(shard).source().topUp() != null
                    && !job.custody().erasures().isEmpty();
            if (!job.custody().open(shard).isEmpty() && !mayBeHidden) {
                Obligation added = job.obligation("", Obligation.Kind.CHECK, shard, Set.of());
                // A repeated release owes no more than the first one does.
                if (surplus.isOutdated(added)
                        && ProofRule.releasesRepeatedBy(added, job.custody()).isEmpty()) {
                    candidates.object(shard, AuditRule.asBeforeAnErase(shard));
                }
            }
        }
    }
}
