package shardproof.control.custody.proof;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import shardproof.control.scans.ScanStage;
import shardproof.ledger.JobState;
import shardproof.task.ProofSums;
import shardproof.task.ProofTask;

/** Adds up rows of a scanned archive from its files, and so uses neither the scans' digests nor their key indexes. */
record RereadRows(ScanStage sides, ScanStage.Archive archive) {
    /** All rows of some of the job's shards. */
    CompletableFuture<ProofSums> all(Collection<Integer> shards) {
        if (shards.isEmpty()) {
            return CompletableFuture.completedFuture(ProofSums.NONE);
        }
        JobState job = sides.listing().state();
        ProofTask.Reading reading =
                new Readings(job.job()).scanned(job.terms(), job.context().hashKey());
        return ScannedFiles.ofArchive(sides, archive)
                .sumArchived(
                        new ProofTask.Pick(reading, null),
                        shards.stream().sorted().toList());
    }
}
