package shardproof.control.custody.proof;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import shardproof.control.scans.ScanStage;
import shardproof.ledger.JobState;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.Provable;
import shardproof.task.ProofTask;

/** Finds owed rows among others in a scanned archive. A difference of digests cannot, since it may hold rows with a negative sign. */
public final class HeldRows {
    private HeldRows() {}

    /** Whether some of the shard's archived rows, read as the scans read them, add up to one of these records, or to a verdict that held it. */
    public static CompletableFuture<Boolean> any(
            ScanStage sides, ScanStage.Archive archive, int shard, List<Provable> records) {
        JobState job = sides.listing().state();
        Custody custody = job.custody();
        ProofTask.Reading reading =
                new Readings(job.job()).scanned(job.terms(), job.context().hashKey());
        Prover prover = new Prover(
                        custody.open(shard).stream().map(custody::lineage).toList(), OpenErasures.NONE)
                .accepting(found -> records.contains(found)
                        || (found instanceof Heir verdict
                                && verdict.basis() != null
                                && verdict.remainder() == null
                                && records.stream().map(Provable::id).anyMatch(verdict.of()::contains)));
        return prover.byReading(
                        ScannedFiles.ofArchive(sides, archive), Prover.Picks.BOTH, _ -> List.of(reading), Map.of())
                .thenApply(read -> !prover.proofs().isEmpty());
    }
}
