package shardproof.control.custody.run;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.control.custody.proof.ErasedRows;
import shardproof.control.custody.proof.MapEdits;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.control.verify.CompareStage;
import shardproof.control.verify.ShardComparison;
import shardproof.ledger.JobState;
import shardproof.reconcile.Digest;
import shardproof.rules.Judge;
import shardproof.rules.Placing;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.SecondCopyRule;
import shardproof.rules.custody.SharedCopyRule;
import shardproof.workstore.EvidenceStore;

/** Gathers the facts for the {@link SecondCopyRule} and the {@link SharedCopyRule}, for the shards that are about to pass. */
record SecondCopyStage(ScanStage sides, CompareStage stage) {
    /** Replaces those of the comparisons, all of which have ended, that the rule refuses. */
    CompletableFuture<?> apply(Map<Integer, CompletableFuture<ShardComparison>> compared, List<Integer> judged) {
        if (!rule().applies(sides.session().ledger.custodies())) {
            return Futures.done();
        }
        JobState job = sides.listing().state();
        var shared = new SharedCopyRule(
                job.job(), job.custody(), sides.session().ledger.custodies());
        Supplier<CompletableFuture<List<Placing.Move>>> moves = Suppliers.memoize(this::moves);
        return Futures.each(judged, shard -> {
            // Owed rows would follow the job into this archive whatever its source shows.
            Refusal merged = shared.ofMovedRows(shard);
            CompletableFuture<ShardComparison> reviewed = merged != null
                    ? CompletableFuture.failedFuture(TaskFailedException.finding(merged))
                    : requireNonNull(compared.get(shard))
                            .thenCompose(found -> mayPass(found.facts())
                                    ? moves.get().thenCompose(made -> review(found, shared, made))
                                    : completedFuture(found));
            compared.put(shard, reviewed);
            return reviewed.handle((_, _) -> shard);
        });
    }

    private static boolean mayPass(Judge.Facts facts) {
        return facts.released() == null && facts.faults().isEmpty() && (!facts.differs() || facts.topUp() != null);
    }

    private SecondCopyRule rule() {
        JobState job = sides.listing().state();
        return new SecondCopyRule(job.custody(), job.terms(), job.context().hashKey());
    }

    /** From each placing under which rows are owed to the job's. */
    private CompletableFuture<List<Placing.Move>> moves() {
        Session session = sides.session();
        Set<Integer> released = sides.listing().state().lastReleases().keySet();
        EvidenceStore evidence = session.environment.evidence();
        return Futures.each(
                rule().formerPlacings(),
                placing -> sides.failures()
                        .watch(session.offLoop(() -> MapEdits.since(placing, session.job, released, evidence))));
    }

    private CompletableFuture<ShardComparison> review(
            ShardComparison found, SharedCopyRule shared, List<Placing.Move> moves) {
        // A temporary job passes no gate, and may be an older copy of a kept one.
        if (!sides.listing().state().temporary()) {
            require(shared.ofSource(found.shard(), found.basis().source()));
        }
        SecondCopyRule rule = rule();
        require(rule.ofGainedValues(found.shard(), found.basis().source(), moves));
        CompletableFuture<Void> accounted = rule.mayLackRelease(found.shard())
                ? new LaterFiles(sides)
                        .sum(found)
                        .thenAccept(later -> require(rule.lostRelease(found.shard(), later.rows())))
                : Futures.done();
        return accounted.thenCompose(done -> requireCopies(found, rule));
    }

    private CompletableFuture<ShardComparison> requireCopies(ShardComparison found, SecondCopyRule rule) {
        int shard = found.shard();
        Digest archive = found.facts().comparison().archive();
        List<Obligation> owed = rule.ofOtherFiles(shard, found.basis().source());
        if (owed.isEmpty()) {
            return completedFuture(found);
        }
        return new LaterFiles(sides).sumUncovered(found).thenCombine(isErasing(shard), (late, erasing) -> {
            require(rule.refusal(owed, archive, late.rows(), erasing));
            return found;
        });
    }

    /** An erasure that is carried out picks no late copy. It may stay open until this verdict has proved what it leaves. */
    private CompletableFuture<Boolean> isErasing(int shard) {
        Session session = sides.session();
        OpenErasures open = session.ledger.openErasures(sides.listing().state());
        if (open.selectors().stream().noneMatch(list -> list.concerns(session.job, shard))) {
            return completedFuture(false);
        }
        return new ErasedRows(sides, stage.archive().join(), open)
                .pending()
                .thenApply(left -> !left.changeOf(shard).by().isEmpty()
                        || !open.lostIn(session.job, shard, left.lost()).isEmpty());
    }

    private static void require(@Nullable Refusal refusal) {
        if (refusal != null) {
            throw TaskFailedException.finding(refusal);
        }
    }
}
