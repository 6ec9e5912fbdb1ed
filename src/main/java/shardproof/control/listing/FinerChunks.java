package shardproof.control.listing;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.task.Chunk;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.Task;

/**
 * Cuts new chunks that are too large for the fleet, whose cores would otherwise wait for the last few scans. A listing
 * task cannot do that: it does not know how large the job will turn out, and would cut a huge one far too finely.
 */
public final class FinerChunks {
    private static final int CHUNKS_PER_SLOT = 32;

    /** Far fewer than the largest job has anyway, so that the leader's memory is not set by this. */
    private static final int MOST_CHUNKS = 32_768;

    private static final long LEAST_BYTES = 32 << 20;

    private FinerChunks() {}

    /** The size at which a job of {@code jobBytes} keeps {@code slots} cores busy to its end. */
    public static long bytes(long jobBytes, int slots) {
        return Math.max(LEAST_BYTES, jobBytes / Math.clamp((long) CHUNKS_PER_SLOT * slots, 1, MOST_CHUNKS));
    }

    /** The same files in the same order. A {@code known} chunk may be half scanned, and keeps its bounds, as does one that can inherit from an earlier scan. */
    public static CompletableFuture<List<Task.Files>> of(
            Session session, List<Task.Files> chunks, Set<Chunk> known, long jobBytes) {
        long bytes = bytes(jobBytes, session.scheduler.slots());
        return Futures.each(chunks, files -> {
                    Chunk chunk = files.chunk();
                    return files.list() == null
                                    || chunk.bytes() <= 2 * bytes
                                    || chunk.span().files() == 1
                                    || known.contains(chunk)
                                    || session.scans.hasBase(chunk)
                            ? CompletableFuture.completedFuture(List.of(files))
                            : session.run(new ListingTask.Split(chunk, files.list(), bytes))
                                    .thenApply(ListingResult.Parts::chunks);
                })
                .thenApply(parts -> parts.stream().flatMap(List::stream).toList());
    }
}
