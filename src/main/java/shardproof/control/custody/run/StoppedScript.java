package shardproof.control.custody.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.control.custody.proof.HeldRows;
import shardproof.control.database.Licenses;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.control.verify.ShardComparison;
import shardproof.ledger.JobState;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.rules.Release;
import shardproof.rules.TopUp;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.TopUpRule;

/**
 * Finds the later rows of a table that is the source, if they share a slice with released rows that a script has left. No
 * listing tells those apart, but the archive does: once the released rows are found there, the later ones are all its others.
 */
final class StoppedScript {
    private StoppedScript() {}

    /** Empty unless the table holds exactly those rows, and the last slices of its release. Erased rows may be left in the table. */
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
        Custody custody = job.custody();
        List<Digest> owed = Stream.ofNullable(custody.recorded(shard, Obligation.Kind.RELEASE, last.certificate()))
                .flatMap(release -> ProofRule.ownLine(custody, release).stream())
                .flatMap(record -> Stream.ofNullable(record.digest()))
                .distinct()
                .toList();
        List<TopUp> possible = owed.stream()
                .map(base -> new TopUp(base, compared.archive().minus(base)))
                .filter(parts -> parts.later().count() > 0
                        && !rule.bases(shard, compared.archive(), parts.later()).isEmpty())
                .toList();
        return session.offLoop(() -> {
                    Licenses licenses = Licenses.of(job, shard, session.environment.evidence());
                    return possible.stream()
                            .filter(parts -> licenses.mayHaveLeft(
                                    last.source(), compared.source().minus(parts.later())))
                            .findFirst();
                })
                .thenCompose(fit -> fit.isEmpty()
                        ? completedFuture(fit)
                        : HeldRows.any(
                                        sides,
                                        archive,
                                        shard,
                                        rule.bases(
                                                shard,
                                                compared.archive(),
                                                fit.get().later()))
                                .thenApply(proved -> fit.filter(_ -> proved)));
    }
}
