package shardproof.control.custody.run;

import static shardproof.control.runtime.Procedures.await;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import shardproof.control.custody.audit.AuditStage;
import shardproof.control.scans.ScanStage;
import shardproof.control.verify.CompareStage;
import shardproof.control.verify.RoundHooks;
import shardproof.control.verify.ShardComparison;
import shardproof.rules.Decision;
import shardproof.rules.Judge;
import shardproof.rules.custody.Proofs;

/** What custody does during one round: top-ups, proofs of owed rows, safe advice, and the audits' look at the archive. */
final class RoundCustody implements RoundHooks {
    private final ScanStage sides;
    private final CompareStage stage;
    private final AuditStage audits;
    private final RepairAdvice advice;
    private final ProofStage proofs;

    RoundCustody(ScanStage sides, CompareStage stage, AuditStage audits) {
        this.sides = sides;
        this.stage = stage;
        this.audits = audits;
        advice = new RepairAdvice(sides);
        proofs = new ProofStage(sides, stage);
    }

    @Override
    public void separateLaterRows(Map<Integer, CompletableFuture<ShardComparison>> compared, List<Integer> judged) {
        await(new TopUpStage(sides, stage).apply(compared, judged));
        await(new ListStage(sides, stage).apply(compared, judged));
        await(new SecondCopyStage(sides, stage).apply(compared, judged));
    }

    @Override
    public void proveOwedRows(Map<Integer, CompletableFuture<ShardComparison>> compared, List<Integer> judged) {
        proofs.apply(compared, judged);
    }

    @Override
    public Function<Decision, CompletableFuture<Decision>> storeReview(
            Collection<CompletableFuture<ShardComparison>> compared) {
        return new StoreReview(sides.session(), sides.listing().state(), sides.failures(), compared)::review;
    }

    @Override
    public CompletableFuture<Judge.Ruling> reviewAdvice(
            ShardComparison found, ScanStage.Scans archive, Judge.Ruling ruling, Decision.Offences offences) {
        return advice.review(found, archive, ruling, offences);
    }

    @Override
    public Map<Integer, Proofs> proofsOf(List<Decision> decisions) {
        return proofs.of(decisions);
    }

    @Override
    public void audit() {
        if (audits.isWanted()) {
            audits.examine(sides, proofs.inArchive());
        }
    }
}
