package shardproof.control.custody.proof;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import shardproof.control.scans.ScanStage;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.rules.Placing;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Provable;
import shardproof.task.ProofTask;

/** Looks for a job's owed rows among the compared rows and columns of a shard's source. */
public final class SourceProofs {
    private SourceProofs() {}

    /** The ids of those of the shard's open obligations that are proved in its source. */
    public static CompletableFuture<Set<String>> proved(ScanStage sides, int shard, ScanStage.Scans source) {
        Job job = sides.session().job;
        Custody custody = sides.listing().state().custody();
        List<Obligation> open = custody.open(shard);
        var prover = new Prover(open.stream().map(custody::lineage).toList(), OpenErasures.noneOf(custody));
        var files = new ScannedFiles(sides, Map.of(shard, source));
        var readings = new Readings(job);
        return prover.byUnchangedFiles(
                        files, record -> isReadAsThen(job, record) && ProofRule.hasRest(record, Digest.EMPTY))
                .thenCompose(tried ->
                        prover.byReading(files, Prover.Picks.BOTH, record -> readings(readings, job, record), Map.of()))
                .thenApply(read -> open.stream()
                        .map(Obligation::id)
                        .filter(id -> prover.proofOf(id) != null)
                        .collect(Collectors.toSet()));
    }

    /** Whether unchanged source files give the job each value that they gave the record. */
    static boolean isReadAsThen(Job job, Provable record) {
        return ProofRule.compares(job, record) && ProofRule.readsAsSource(job, record);
    }

    /** Whatever a shard's folder holds in the job's range is compared, so today's shard rule will do. */
    static List<ProofTask.Reading> readings(Readings readings, Job job, Provable record) {
        return ProofRule.compares(job, record) ? readings.within(record, Placing.of(job)) : List.of();
    }
}
