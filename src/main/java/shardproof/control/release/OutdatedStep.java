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
            if (!job.custody().open(shard).isEmpty()) {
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
