package shardproof.control.verify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import shardproof.common.Json;
import shardproof.control.session.Session;
import shardproof.control.session.TaskFailures;
import shardproof.reconcile.Collisions;
import shardproof.reconcile.Slice;
import shardproof.reconcile.Uniqueness;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.ScanResult;
import shardproof.workstore.Ref;

/** Searches the scans of a shard's source for repeated keys. */
record KeyCheck(Session session, TaskFailures failures, int shard, ScanStage.Scans scans) {
    /**
     * A shard's fingerprints are shared among this many tasks, within the two bounds below. Each makes a request for every run of
     * the shard's index, so more tasks would need more than one prefix of S3.
     */
    private static final int CHECKS = 8;

    private static final long LEAST_CHECK_ROWS = 2_000_000;
    private static final long MOST_CHECK_ROWS = 2_000_000_000;

    /** Of so many {@code fingerprints}, {@code count} had been seen before. The objects {@code first} name the first of them. */
    record Repeats(long fingerprints, long count, List<Ref> first) {}

    CompletableFuture<Repeats> run() {
        long rows = scans.sum(ScanResult.Scanned::rows);
        List<Ref> runs = scans.index();
        int cap = session.job.offenderCap();
        String runsId = Json.sha256(shard, rows, runs, cap);
        List<Slice> slices = Uniqueness.slices(rows, Math.clamp(rows / CHECKS, LEAST_CHECK_ROWS, MOST_CHECK_ROWS));
        Supplier<CompletableFuture<List<Ref>>> indexes = Packs.of(session, runs, false, slices.size());
        return failures.all(slices.stream()
                        .map(slice -> session.run(
                                shard,
                                CompareTask.CheckUnique.class,
                                List.of(runsId, slice),
                                () -> indexes.get()
                                        .thenApply(packs ->
                                                new CompareTask.CheckUnique(shard, rows, runs, slice, cap, packs))))
                        .toList())
                .thenCompose(checks -> withoutCollisions(Lists.transform(checks, CompareResult.Checked::finding)));
    }

    /**
     * Every large shard has a few repeated fingerprints by chance. Settling them now, while the archive is still being
     * scanned, spares a clean run its drill-down.
     */
    private CompletableFuture<Repeats> withoutCollisions(List<Uniqueness.Finding> slices) {
        var found = new Repeats(
                slices.stream().mapToLong(Uniqueness.Finding::rows).sum(),
                slices.stream().mapToLong(Uniqueness.Finding::repeats).sum(),
                slices.stream()
                        .flatMap(slice -> Stream.ofNullable(slice.repeated()))
                        .toList());
        if (!Collisions.couldExplain(found.count(), found.fingerprints())) {
            return completedFuture(found);
        }
        var task = new CompareTask.CountCollisions(shard, withRepeats(slices).stored(), found.first());
        return failures.watch(session.scans.watchSecondRead(shard, session.run(shard, task, task)))
                .thenApply(counted -> counted.collisions() == found.count()
                        ? new Repeats(found.fingerprints(), 0, List.of())
                        : found);
    }

    /** The scans that may hold a repeated fingerprint. One that is wrongly left out can only lower the count of collisions. */
    private ScanStage.Scans withRepeats(List<Uniqueness.Finding> slices) {
        List<Ref> runs = scans.index();
        Set<Ref> holding = new HashSet<>();
        for (Uniqueness.Finding slice : slices) {
            if (slice.repeats() > 0) {
                holding.addAll(slice.runs() == null ? runs : Lists.transform(slice.runs(), runs::get));
            }
        }
        return new ScanStage.Scans(scans.all().stream()
                .filter(scan -> scan.index().stream().anyMatch(holding::contains))
                .toList());
    }
}
