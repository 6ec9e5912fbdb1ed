package shardproof.control.custody.proof;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.control.scans.ScanStage;
import shardproof.ledger.JobState;
import shardproof.reconcile.SourceKeys;
import shardproof.task.ProofSums;
import shardproof.task.ProofTask;

/** Adds up rows of a scanned archive from its files, and so uses neither the scans' digests nor their key indexes. */
public record RereadRows(ScanStage sides, ScanStage.Archive archive) {
    /** Each shard's rows that have one of its keys. The other rows are read no further than their keys. */
    public CompletableFuture<ProofSums> withKeys(Map<Integer, SourceKeys> byShard) {
        return sum(
                byShard.keySet(),
                new TreeMap<>(byShard)
                        .values().stream()
                                .reduce(SourceKeys::plus)
                                .map(keys -> new ProofTask.Keys(keys, false))
                                .orElse(null));
    }

    /** All rows of some of the job's shards. */
    CompletableFuture<ProofSums> all(Collection<Integer> shards) {
        return sum(shards, null);
    }

    private CompletableFuture<ProofSums> sum(Collection<Integer> shards, ProofTask.@Nullable Keys keys) {
        if (shards.isEmpty()) {
            return CompletableFuture.completedFuture(ProofSums.NONE);
        }
        JobState job = sides.listing().state();
        ProofTask.Reading reading =
                new Readings(job.job()).scanned(job.terms(), job.context().hashKey());
        return ScannedFiles.ofArchive(sides, archive)
                .sumArchived(
                        new ProofTask.Pick(reading, null, keys, List.of()),
                        shards.stream().sorted().toList());
    }
}
