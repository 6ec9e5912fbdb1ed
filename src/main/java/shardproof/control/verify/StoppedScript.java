package shardproof.control.verify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import shardproof.control.database.Licenses;
import shardproof.control.proof.HeldRows;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.rules.Release;
import shardproof.rules.TopUp;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.TopUpRule;

/**
 * Finds the later rows of a table that is the source, if they share a slice with released rows that a script has left. No
 * listing tells those apart, but the archive does: once the released rows are found there, the later ones are all its others.
 */
final class StoppedScript {
    private StoppedScript() {}

    /** Empty unless the table holds exactly those rows, and the last slices of its release. */
    static CompletableFuture<Optional<TopUp>> topUp(
            ScanStage sides, ScanStage.Archive archive, TopUpRule rule, ShardComparison found) {
        Session session = sides.session();
        JobState job = sides.listing().state();
        int shard = found.shard();
        Release last = job.shard(shard).release();
        if (last == null || !session.job.sources().get(shard).readsDatabase()) {
            return completedFuture(Optional.empty());
        }
        Comparison compared = found.facts().comparison();
        Digest others = compared.archive().minus(last.source().shardRows());
        List<Provable> bases = others.count() > 0 ? rule.bases(shard, compared.archive(), others) : List.of();
        return session.offLoop(() -> !bases.isEmpty()
                        && Licenses.of(job, shard, session.environment.evidence())
                                .mayHaveLeft(last.source(), compared.source().minus(others)))
                .thenCompose(fits -> fits ? HeldRows.any(sides, archive, shard, bases) : completedFuture(false))
                .thenApply(proved ->
                        proved ? Optional.of(new TopUp(last.source().shardRows(), others)) : Optional.empty());
    }
}
