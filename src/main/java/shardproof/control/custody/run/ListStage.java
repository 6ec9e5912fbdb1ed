package shardproof.control.custody.run;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import shardproof.control.custody.proof.ListCheck;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.scans.ScanStage;
import shardproof.control.verify.CompareStage;
import shardproof.control.verify.ShardComparison;
import shardproof.ledger.JobState;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.SurplusRule;

/** Keeps a verdict from making erased rows owed again. It looks only at shards that are about to pass with rows that no record has yet. */
record ListStage(ScanStage sides, CompareStage stage) {
    /** Replaces those of the comparisons, all of which have ended, that a {@link ListCheck} refuses. */
    CompletableFuture<?> apply(Map<Integer, CompletableFuture<ShardComparison>> compared, List<Integer> judged) {
        JobState job = sides.listing().state();
        OpenErasures open = sides.session().ledger.openErasures(job);
        List<Integer> shards = ListCheck.concerned(sides.session().ledger, job, judged).stream()
                .map(shard -> requireNonNull(compared.get(shard)))
                .filter(found -> !found.isCompletedExceptionally())
                .map(CompletableFuture::join)
                .filter(found -> passesWithNewRows(job, found))
                .map(ShardComparison::shard)
                .toList();
        if (shards.isEmpty()) {
            return Futures.done();
        }
        return new ListCheck(sides, stage.archive().join(), open)
                .refusals(shards)
                .handle((refusals, failure) -> {
                    for (int shard : failure == null ? refusals.keySet() : shards) {
                        compared.put(
                                shard,
                                CompletableFuture.failedFuture(
                                        failure == null
                                                ? TaskFailedException.finding(requireNonNull(refusals.get(shard)))
                                                : failure));
                    }
                    return true;
                });
    }

    private static boolean passesWithNewRows(JobState job, ShardComparison found) {
        Custody custody = job.custody();
        return found.facts().released() == null
                && (!found.facts().differs() || found.facts().topUp() != null)
                && custody.lineage(custody.open(found.shard())).stream()
                        .filter(record -> ProofRule.gives(
                                record,
                                job.terms(),
                                job.context().hashKey(),
                                found.facts().comparison().archive()))
                        .noneMatch(new SurplusRule(custody)::admits);
    }
}
