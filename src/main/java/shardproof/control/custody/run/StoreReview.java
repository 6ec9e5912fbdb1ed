package shardproof.control.custody.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.control.custody.release.ClearedTwins;
import shardproof.control.custody.release.Owing;
import shardproof.control.custody.release.ServedSources;
import shardproof.control.custody.release.StoreEvidence;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.control.verify.ShardComparison;
import shardproof.ledger.JobState;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;

/**
 * Refuses what one round would call VERIFIED on too little evidence of the stores. A release stands whatever is known of
 * them, but its shard is refused while the archive may be the source files that are left.
 */
final class StoreReview {
    private final JobState job;

    /** One search serves the round, and covers its MISMATCH shards too, since a refusal names all that the job will need. */
    private final Supplier<CompletableFuture<StoreEvidence>> ofUnreleased;

    private final Supplier<CompletableFuture<Optional<Refusal>>> ofClearedFiles;
    private final Supplier<CompletableFuture<Map<Integer, Refusal>>> ofReleased;

    /** @param compared all of which have ended */
    StoreReview(
            Session session,
            JobState job,
            TaskFailures failures,
            Collection<CompletableFuture<ShardComparison>> compared) {
        this.job = job;
        ofUnreleased = Suppliers.memoize(() ->
                failures.watch(StoreEvidence.gather(session, bases(compared, shard -> !isReleased(shard)))));
        ofClearedFiles = Suppliers.memoize(() -> failures.watch(new ClearedTwins(session)
                .find(
                        new Owing(session.ledger).all(),
                        bases(compared, shard -> !isReleased(shard)).values().stream()
                                .map(Decision.Basis::archiveNode)
                                .distinct()
                                .toList())));
        ofReleased = Suppliers.memoize(() -> failures.watch(new ServedSources(session, job)
                .find(Maps.transformValues(bases(compared, this::isReleased), basis -> List.of(basis.archiveNode())))));
    }

    CompletableFuture<Decision> review(Decision decision) {
        int shard = decision.shard();
        if (decision.verdict() != Verdict.VERIFIED) {
            return completedFuture(decision);
        }
        return isReleased(shard)
                ? ofReleased.get().thenApply(found -> unless(found.get(shard), decision))
                : ofUnreleased
                        .get()
                        .thenCombine(
                                ofClearedFiles.get(),
                                (found, cleared) ->
                                        unless(found.ofVerdict(shard), unless(cleared.orElse(null), decision)));
    }

    private static Decision unless(@Nullable Refusal refusal, Decision decision) {
        return refusal == null ? decision : Decision.refused(decision.shard(), decision.generation(), refusal);
    }

    private boolean isReleased(int shard) {
        return job.shard(shard).sourceIsReleased();
    }

    private static Map<Integer, Decision.Basis> bases(
            Collection<CompletableFuture<ShardComparison>> compared, IntPredicate wanted) {
        return compared.stream()
                .filter(each -> !each.isCompletedExceptionally())
                .map(CompletableFuture::join)
                .filter(found -> wanted.test(found.shard()))
                .collect(Collectors.toMap(ShardComparison::shard, ShardComparison::basis));
    }
}
