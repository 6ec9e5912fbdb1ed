package shardproof.control.scans;

import com.google.common.collect.ListMultimap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.job.FileRole;
import shardproof.ledger.JobState;
import shardproof.ledger.ListingCommand;
import shardproof.reconcile.Digest;
import shardproof.task.Chunk;
import shardproof.task.ScanResult;
import shardproof.task.Task;

/**
 * One whole listing of a job's stores.
 *
 * @param chunks by owner
 * @param digests of each owner's files
 * @param refusals what the names alone refuse, by owner, such as an export that never finished
 * @param sourcesListed false if only the archive was listed, as for an audit whose sources cannot be
 * @param state the job just after the listing was recorded, with the generations that these files have
 * @param scans of a live archive's chunks, as they were by then. A later listing's scans may take their place in the ledger.
 * @param observed what this listing has told the ledger; null until it is recorded
 * @param tableSnapshot the state of the archive that was listed, if it is a table
 */
public record ListingSnapshot(
        ListMultimap<Integer, Task.Files> chunks,
        Map<Integer, Digest> digests,
        Map<Integer, Refusal> refusals,
        boolean sourcesListed,
        JobState state,
        Map<Chunk, ScanResult.Scanned> scans,
        ListingCommand.@Nullable Observe observed,
        @Nullable String tableSnapshot) {

    public long bytes() {
        return chunks.values().stream()
                .mapToLong(files -> files.chunk().bytes())
                .sum();
    }

    public Digest digest(int owner) {
        return digests.getOrDefault(owner, Digest.EMPTY);
    }

    /** The refusal of the archive, or else of the shard's source. */
    public @Nullable Refusal refusalOf(int shard) {
        return refusals.getOrDefault(FileRole.ARCHIVE, refusals.get(shard));
    }

    /**
     * False if the ledger has other files for a shard than this listing has told it, which only a defect could cause. The
     * gate compares with the ledger's, so no verdict may then rest on this listing.
     */
    public boolean isInLedger(int shard) {
        ListingCommand.Observe told = Objects.requireNonNull(observed);
        Digest source = state.shard(shard).sourceFiles();
        return (state.archiveFiles() == null || state.archiveFiles().equals(told.archive()))
                && (source == null
                        || told.sources() == null
                        || source.equals(told.sources().get(shard)));
    }

    public ListingSnapshot recorded(
            JobState after, Map<Chunk, ScanResult.Scanned> finished, ListingCommand.Observe sent) {
        return new ListingSnapshot(chunks, digests, refusals, sourcesListed, after, finished, sent, tableSnapshot);
    }
}
