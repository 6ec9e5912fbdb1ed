package shardproof.control.custody.run;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.custody.proof.ArchiveProofs;
import shardproof.control.custody.proof.HeirSearch;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.scans.ScanStage;
import shardproof.control.verify.CompareStage;
import shardproof.control.verify.ShardComparison;
import shardproof.ledger.JobState;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.custody.AuditRule;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Proofs;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.SharedCopyRule;
import shardproof.task.Result;

/**
 * Tests the obligations of a round's shards, once their sides have been compared. A shard whose source is released or gone
 * is held against them as in an audit, and one that is about to pass looks for them among its rows.
 */
final class ProofStage {
    private final ScanStage sides;
    private final CompareStage stage;
    private final JobState job;
    private final Map<Integer, Proofs> whateverTheVerdict = new HashMap<>();
    private final Map<Integer, HeirSearch.Found> ifVerified = new HashMap<>();
    private @Nullable CompletableFuture<ArchiveProofs> inArchive;

    ProofStage(ScanStage sides, CompareStage stage) {
        this.sides = sides;
        this.stage = stage;
        job = sides.listing().state();
    }

    /** The search that this round's verdicts and audits share. */
    CompletableFuture<ArchiveProofs> inArchive() {
        if (inArchive == null) {
            inArchive = stage.archive().thenApply(archive -> new ArchiveProofs(sides, archive));
        }
        return inArchive;
    }

    /** Replaces each comparison, all of which have ended, by one that knows what became of the shard's obligations. */
    void apply(Map<Integer, CompletableFuture<ShardComparison>> compared, List<Integer> judged) {
        List<Integer> withoutSource = new ArrayList<>();
        List<Integer> moving = new ArrayList<>();
        Map<Integer, HeirSearch.EqualSides> equal = new TreeMap<>();
        var shared = new SharedCopyRule(
                job.job(), job.custody(), sides.session().ledger.custodies());
        for (int shard : judged) {
            CompletableFuture<ShardComparison> found = requireNonNull(compared.get(shard));
            if (job.custody().open(shard).isEmpty()) {
                continue;
            }
            if (found.isCompletedExceptionally()
                    ? absence(found) != null
                    : found.join().facts().released() != null) {
                withoutSource.add(shard);
            } else if (!found.isCompletedExceptionally()
                    && (!found.join().facts().differs() || found.join().facts().topUp() != null)) {
                equal.put(shard, equalSides(found.join()));
            } else if (wasCompared(found) && hasAnotherHome(shard) && shared.ofMovedRows(shard) == null) {
                moving.add(shard);
            }
        }
        if (!moving.isEmpty()) {
            CompletableFuture<Void> searched = inArchive()
                    .thenCompose(proofs -> proofs.search(moving))
                    .thenAccept(all -> all.forEach((shard, found) -> whateverTheVerdict.put(
                            shard, Proofs.ofHomes(found.proofs().homes()))));
            moving.forEach(
                    shard -> compared.computeIfPresent(shard, (_, found) -> searched.thenCompose(done -> found)));
        }
        if (!withoutSource.isEmpty()) {
            CompletableFuture<SortedMap<Integer, ArchiveProofs.Found>> searched =
                    inArchive().thenCompose(proofs -> proofs.search(withoutSource));
            withoutSource.forEach(shard -> compared.computeIfPresent(
                    shard, (_, found) -> searched.thenCompose(all -> audited(found, requireNonNull(all.get(shard))))));
        }
        if (!equal.isEmpty()) {
            CompletableFuture<Map<Integer, HeirSearch.Found>> searched = inArchive()
                    .thenCompose(others -> new HeirSearch(sides, stage.archive().join()).search(equal, others));
            equal.keySet()
                    .forEach(shard -> compared.computeIfPresent(
                            shard,
                            (_, found) -> searched.thenApply(all -> {
                                ifVerified.put(shard, requireNonNull(all.get(shard)));
                                return found.join()
                                        .with(requireNonNull(all.get(shard)).rows());
                            })));
        }
    }

    /** What the ledger is to learn with these decisions, by shard. */
    Map<Integer, Proofs> of(List<Decision> decisions) {
        Map<Integer, Proofs> byShard = new TreeMap<>();
        decisions.forEach(decision -> byShard.put(decision.shard(), of(decision)));
        byShard.values().removeIf(Proofs.NONE::equals);
        return byShard;
    }

    /** Owed rows follow their archive, and its names and units, even while the shard's source differs from it, or has erased rows. */
    private boolean hasAnotherHome(int shard) {
        return !job.temporary()
                && job.custody().open(shard).stream().anyMatch(owed -> !ProofRule.readsAsHome(job.job(), owed));
    }

    private Proofs of(Decision decision) {
        HeirSearch.Found found = ifVerified.get(decision.shard());
        if (found == null) {
            return whateverTheVerdict.getOrDefault(decision.shard(), Proofs.NONE);
        }
        if (decision.verdict() != Verdict.VERIFIED) {
            return Proofs.ofStates(Set.of(), found.proofs().unproved());
        }
        return found.held().isEmpty()
                ? found.proofs()
                : found.proofs().and(Proofs.ofHeirs(List.of(job.heir(decision, found.held()))));
    }

    private CompletableFuture<ShardComparison> audited(
            CompletableFuture<ShardComparison> compared, ArchiveProofs.Found found) {
        Home moved = found.rows().unproved().isEmpty()
                ? null
                : MoveRule.destination(
                        job.job(), found.rows().open(), sides.session().ledger.custodies());
        if (moved != null && !job.temporary()) {
            throw TaskFailedException.finding(new Refusal(
                    Code.ARCHIVE_ABSENT,
                    "this archive was released as a source, and the shard's rows were proved in " + moved.path()
                            + ". Give that as archive.path, or run audit, which follows them"));
        }
        whateverTheVerdict.put(found.rows().shard(), found.proofs());
        Refusal absent = absence(compared);
        if (absent != null) {
            Refusal refusal = AuditRule.withoutSource(found.rows(), absent);
            throw TaskFailedException.finding(refusal);
        }
        ShardComparison released = compared.join().with(found.rows());
        // The certificate is to be about the source that the archive equals, which may be later than the released one.
        Provable whole = found.rows().whole();
        Decision.Basis later = whole == null ? null : whole.basis();
        return later == null
                        || later.rows().equals(released.facts().released())
                        || !requireNonNull(whole)
                                .isReadAs(job.terms(), job.context().hashKey())
                        || !ProofRule.followsLastRelease(job.custody(), whole)
                ? completedFuture(released)
                : stage.withSource(released, later.source());
    }

    private HeirSearch.EqualSides equalSides(ShardComparison found) {
        Release last = job.shard(found.shard()).release();
        Comparison comparison = found.facts().comparison();
        return new HeirSearch.EqualSides(
                found.source().scans(),
                comparison,
                found.basis().archiveNode(),
                last != null
                                && found.facts().remaining() == null
                                && found.facts().topUp() == null
                        ? last.source()
                        : null,
                found.facts().topUp());
    }

    /** The refusal of a shard whose source is not there; null for any other end. */
    private static @Nullable Refusal absence(CompletableFuture<ShardComparison> compared) {
        return refusalAmong(compared, Set.of(Code.SOURCE_ABSENT));
    }

    /** Any other refusal may say that these files are unfit to be a home. */
    private static boolean wasCompared(CompletableFuture<ShardComparison> compared) {
        return !compared.isCompletedExceptionally()
                || refusalAmong(compared, Set.of(Code.RELEASED_ROWS_DIFFER, Code.UNACCOUNTED)) != null;
    }

    private static @Nullable Refusal refusalAmong(CompletableFuture<ShardComparison> compared, Set<Code> codes) {
        return compared.isCompletedExceptionally()
                        && TaskFailedException.of(compared.exceptionNow()) instanceof Result.Refused refused
                        && codes.contains(refused.refusals().getFirst().code())
                ? refused.refusals().getFirst()
                : null;
    }
}
