package shardproof.control.listing;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.ledger.ListingCommand;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.rules.Trail;
import shardproof.task.CustodyTask;

/**
 * Counts the listed files that {@code release} prints, where a range makes those fewer than the source's files. A
 * VERIFIED shard is counted too, since the listing of its release comes before that release.
 */
public final class DeletableCounts {
    private DeletableCounts() {}

    /** Call it once the listing is recorded. A count that cannot be made stays unknown. */
    public static CompletableFuture<Void> record(Session session, ListingSnapshot listing, List<Integer> shards) {
        if (session.job.range() == null) {
            return Futures.done();
        }
        JobState job = session.state();
        Map<Integer, Trail.Deletable> counts = new TreeMap<>();
        return Futures.each(shards, shard -> {
                    Decision.Source source = provenSource(job.shard(shard));
                    Long dataFiles = job.shard(shard).dataFiles();
                    if (source == null
                            || dataFiles == null
                            || job.trails().of(shard).deletableFiles(source, dataFiles, listing.digest(shard))
                                    != null) {
                        return Futures.done();
                    }
                    var task = new CustodyTask.CountDeletable(
                            source.pages(), List.copyOf(listing.chunks().get(shard)));
                    return TaskFailures.succeeds(session.run(task)
                                    .thenAccept(counted -> counts.put(
                                            shard,
                                            new Trail.Deletable(
                                                    source.files(),
                                                    source.rows(),
                                                    dataFiles,
                                                    counted.files(),
                                                    listing.digest(shard)))))
                            .thenRun(() -> {});
                })
                .thenCompose(counted -> counts.isEmpty()
                        ? Futures.done()
                        : session.commit(new ListingCommand.CountDeletable(session.job.name(), counts)));
    }

    private static Decision.@Nullable Source provenSource(ShardState state) {
        Release release = state.release();
        if (release != null && state.sourceIsReleased()) {
            return release.source();
        }
        Decision.Basis standing = state.standing();
        return standing != null && state.verdict() == Verdict.VERIFIED ? standing.source() : null;
    }
}
