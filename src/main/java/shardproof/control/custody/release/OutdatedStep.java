package shardproof.control.custody.release;

import java.util.Set;
import shardproof.ledger.JobState;
import shardproof.rules.custody.AuditRule;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.SurplusRule;

/** Stops a verdict on the rows from before an erase. Its obligation would owe rows that no audit passes. */
record OutdatedStep(Candidates candidates) {
    void inspect() {
        JobState job = candidates.before;
        Custody custody = candidates.session.state().custody();
        var surplus = new SurplusRule(custody);
        for (int shard : candidates.shards()) {
            if (!custody.open(shard).isEmpty()) {
                Obligation added = job.obligation("", Obligation.Kind.CHECK, shard, Set.of());
                // A repeated release owes no more than the first one does.
                if (surplus.isOutdated(added)
                        && ProofRule.releasesRepeatedBy(added, custody).isEmpty()) {
                    candidates.object(shard, AuditRule.asBeforeAnErase(shard));
                }
            }
        }
    }
}
