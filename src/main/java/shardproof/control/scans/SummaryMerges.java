package shardproof.control.scans;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ScanStage.Scans;
import shardproof.control.scans.ScanStage.Sum;
import shardproof.control.tasks.ScanRefusals;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.task.Chunk;
import shardproof.task.CompareTask;
import shardproof.task.ScanResult;
import shardproof.workstore.Ref;

/** Adds up the summaries of scans, as early as it can, so that each comparison has only a few to open. */
record SummaryMerges(Session session, TaskFailures failures) {
    /** A merged summary has nearly the same size for few files as for many, and every comparison opens each one. */
    private static final long LEAST_GROUP_BYTES = 256 << 20;

    /** A frozen archive seldom changes, so it has this many times fewer groups than its bytes would give a live one. */
    private static final int FROZEN_GROUP_FACTOR = 16;

    /** Every verdict waits for the merges, so few groups are cut by shard into about so many tasks. */
    private static final int MERGES = 16;

    private static final long LEAST_MERGE_BYTES = 16 << 20;

    /** A live archive's summaries list its files, so each file weighs on a merge like this many bytes. */
    private static final long LIVE_FILE_BYTES = 4096;

    /** A comparison opens up to this many summaries of a side that does not change. More are merged first. */
    private static final int MOST_COMPARED = 32;

    /** A merge of merged summaries is cut by shard into so many tasks. */
    private static final int SECOND_LEVEL_PARTS = 8;

    CompletableFuture<List<Ref>> ofSource(int shard, Scans scans) {
        var task = new CompareTask.Merge(scans.summaries(), shard, shard + 1, true);
        return scans.all().size() <= MOST_COMPARED
                ? completedFuture(task.summaries())
                : failures.watch(session.run(shard, task, task)).thenApply(merged -> List.of(merged.summary()));
    }

    CompletableFuture<List<Sum>> ofArchive(Scans scans) {
        long weight = session.job.live()
                ? scans.bytes() + LIVE_FILE_BYTES * scans.sum(ScanResult.Scanned::dataFiles)
                : scans.bytes() / FROZEN_GROUP_FACTOR;
        Collection<List<Integer>> groups = groups(Lists.transform(scans.all(), ScanResult.Scanned::chunk), weight);
        return failures.all(groups.stream()
                        .flatMap(group ->
                                merge(new Scans(Lists.transform(group, scans.all()::get)), groups.size()).stream())
                        .toList())
                .thenCompose(sums -> groups.size() <= MOST_COMPARED || session.job.live()
                        ? completedFuture(sums)
                        : mergeAgain(sums));
    }

    /**
     * Merges each group of a frozen archive as soon as it is scanned. {@link #ofArchive} finds these results, and runs again
     * whatever has failed.
     */
    void mergeAhead(List<Chunk> chunks, List<CompletableFuture<ScanResult.ScanOutcome>> scans) {
        Collection<List<Integer>> groups =
                groups(chunks, chunks.stream().mapToLong(Chunk::bytes).sum() / FROZEN_GROUP_FACTOR);
        for (List<Integer> group : groups.size() > 1 ? groups : List.<List<Integer>>of()) {
            var _ = Futures.each(group, scans::get)
                    .thenAccept(outcomes ->
                            merge(new Scans(ScanRefusals.requireSound(session.job, outcomes)), groups.size()));
        }
    }

    /**
     * The chunks' numbers in about as many groups as each has chunks. A chunk's group follows from its first path, so one changed
     * scan changes two groups at most.
     */
    private static Collection<List<Integer>> groups(List<Chunk> chunks, long weight) {
        // Large chunks have large summaries, and every verdict waits for the slowest merge.
        long units =
                Math.max(chunks.size(), chunks.stream().mapToLong(Chunk::bytes).sum() / (2 * LEAST_GROUP_BYTES));
        int mask = Integer.highestOneBit(Math.clamp(weight / LEAST_GROUP_BYTES, 1, (int) Math.sqrt((double) units) + 1))
                - 1;
        return IntStream.range(0, chunks.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        number -> chunks.get(number).groupHash() & mask, TreeMap::new, Collectors.toList()))
                .values();
    }

    private List<CompletableFuture<Sum>> merge(Scans group, int groups) {
        // A power of two, so that a group's tasks seldom change with the other groups or its own size.
        int most = Math.clamp(MERGES / groups, 1, session.job.shardCount());
        return mergeInParts(
                group.summaries(), Integer.highestOneBit(Math.clamp(group.bytes() / LEAST_MERGE_BYTES, 1, most)));
    }

    /** So many groups are not cut by shard. */
    private CompletableFuture<List<Sum>> mergeAgain(List<Sum> groups) {
        List<Ref> summaries = groups.stream().map(sum -> sum.result().summary()).toList();
        int parts = Math.min(SECOND_LEVEL_PARTS, session.job.shardCount());
        return failures.all(Lists.partition(summaries, MOST_COMPARED).stream()
                .flatMap(some -> mergeInParts(some, parts).stream())
                .toList());
    }

    private List<CompletableFuture<Sum>> mergeInParts(List<Ref> summaries, int parts) {
        int shards = session.job.shardCount();
        return IntStream.range(0, parts)
                .mapToObj(part -> new CompareTask.Merge(summaries, shards * part / parts, shards * (part + 1) / parts))
                .map(task -> session.run(FileRole.ARCHIVE, task, task)
                        .thenApply(merged -> new Sum(task.fromShard(), task.toShard(), merged)))
                .toList();
    }
}
