package shardproof.control.scans;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import shardproof.common.Json;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.reconcile.Collisions;
import shardproof.reconcile.KeyLocator;
import shardproof.reconcile.Slice;
import shardproof.reconcile.Uniqueness;
import shardproof.rules.Judge;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.ScanResult;
import shardproof.workstore.Ref;

/** Searches the scans of a shard's source for repeated keys. */
record KeyCheck(Session session, TaskFailures failures, int shard, ScanStage.Scans scans) {
    /**
     * A shard's fingerprints are shared among this many tasks, within the two bounds below. Each makes a request for every run of
     * the shard's index, so more tasks would need more than one prefix of S3. With fewer, a task could hold only one run's
     * part at a time, and would fetch and compute in turn (journal/where-the-time-goes.md).
     */
    private static final int CHECKS = 16;

    private static final long LEAST_CHECK_ROWS = 2_000_000;
    private static final long MOST_CHECK_ROWS = 2_000_000_000;

    /** With more checks than this, the runs are regrouped first. Their requests would grow as the square of the rows. */
    private static final int MOST_DIRECT_CHECKS = 2 * CHECKS;

    /** The objects {@code first} name the first of the repeats. */
    record Repeats(Judge.Searched keys, List<Ref> first, List<KeyLocator> locators) {}

    /** The runs that some checks read, and the packs of their indexes. */
    private record Input(List<Ref> runs, List<Ref> packs) {}

    CompletableFuture<Repeats> run() {
        long rows = scans.sum(ScanResult.Scanned::rows);
        if (session.job.keysRepeat()) {
            return completedFuture(new Repeats(Judge.Searched.skipping(rows), List.of(), List.of()));
        }
        List<Ref> runs = scans.index();
        int cap = session.job.offenderCap();
        String runsId = Json.sha256(shard, rows, runs, cap);
        List<Slice> slices =
                Uniqueness.slices(rows, Math.clamp(Math.ceilDiv(rows, CHECKS), LEAST_CHECK_ROWS, MOST_CHECK_ROWS));
        boolean regrouped = slices.size() > MOST_DIRECT_CHECKS;
        boolean locates = KeyLocator.paysFor(rows, runs.size());
        Supplier<CompletableFuture<Input>> whole = Suppliers.memoize(() -> packed(runs, slices.size()));
        List<CompletableFuture<CompareResult.Checked>> checks = new ArrayList<>();
        for (List<Slice> neighbours : Lists.partition(slices, slices.size() / (regrouped ? CHECKS : 1))) {
            Supplier<CompletableFuture<Input>> input = regrouped
                    ? Suppliers.memoize(() -> whole.get().thenCompose(all -> regroup(all, neighbours)))
                    : whole;
            neighbours.forEach(slice -> checks.add(session.run(
                    shard,
                    CompareTask.CheckUnique.class,
                    List.of(runsId, slice),
                    () -> input.get()
                            .thenApply(own -> new CompareTask.CheckUnique(
                                    shard,
                                    new Uniqueness.Subject(own.runs(), rows, slice, regrouped, locates),
                                    cap,
                                    own.packs())))));
        }
        return failures.all(checks)
                .thenCompose(all -> withoutCollisions(Lists.transform(all, CompareResult.Checked::finding)));
    }

    private CompletableFuture<Input> packed(List<Ref> runs, int readers) {
        return Packs.of(session, runs, false, readers).get().thenApply(packs -> new Input(runs, packs));
    }

    /** Each task takes the runs of one pack. A row that is lost on the way is missed in the count of fingerprints. */
    private CompletableFuture<Input> regroup(Input all, List<Slice> neighbours) {
        var slice =
                new Slice(neighbours.getFirst().first(), neighbours.getLast().last());
        List<List<Ref>> batches = Lists.partition(all.runs(), Packs.OBJECTS);
        return failures.all(IntStream.range(0, batches.size())
                        .mapToObj(batch -> session.run(new CompareTask.Regroup(
                                batches.get(batch),
                                batch * Packs.OBJECTS,
                                slice,
                                neighbours.size(),
                                all.packs().stream().skip(batch).limit(1).toList())))
                        .toList())
                .thenCompose(copies -> packed(
                        copies.stream().flatMap(copy -> copy.runs().stream()).toList(), neighbours.size()));
    }

    /**
     * Every large shard has a few repeated fingerprints by chance. Settling them now, while the archive is still being
     * scanned, spares a clean run its drill-down.
     */
    private CompletableFuture<Repeats> withoutCollisions(List<Uniqueness.Finding> slices) {
        var keys = new Judge.Searched(
                slices.stream().mapToLong(Uniqueness.Finding::rows).sum(),
                slices.stream().mapToLong(Uniqueness.Finding::keySum).sum(),
                slices.stream().mapToLong(Uniqueness.Finding::repeats).sum());
        var found = new Repeats(
                keys,
                slices.stream()
                        .flatMap(slice -> Stream.ofNullable(slice.repeated()))
                        .toList(),
                slices.stream().flatMap(slice -> slice.locators().stream()).toList());
        if (!Collisions.couldExplain(keys.repeats(), keys.count())) {
            return completedFuture(found);
        }
        return failures.all(slices.stream()
                        .filter(slice -> slice.repeats() > 0)
                        .flatMap(slice -> Stream.of(hasOnlyCollisions(slice, 1), hasOnlyCollisions(slice, 2)))
                        .toList())
                .thenApply(settled -> settled.contains(false)
                        ? found
                        : new Repeats(new Judge.Searched(keys.count(), keys.sum(), 0), List.of(), found.locators()));
    }

    /** It takes two reads, since one misread key would make a doubled key look like two. */
    private CompletableFuture<Boolean> hasOnlyCollisions(Uniqueness.Finding slice, int read) {
        var task = new CompareTask.CountCollisions(
                shard,
                withRepeats(slice).stored(),
                Stream.ofNullable(slice.repeated()).toList());
        return session.scans
                .watchSecondRead(shard, session.run(shard, task, List.of(task, read)))
                .thenApply(counted -> counted.collisions() == slice.repeats());
    }

    /** The scans that may hold a repeated fingerprint. One that is wrongly left out can only lower the count of collisions. */
    private ScanStage.Scans withRepeats(Uniqueness.Finding slice) {
        List<Ref> runs = scans.index();
        Set<Ref> holding = Set.copyOf(slice.runs() == null ? runs : Lists.transform(slice.runs(), runs::get));
        return new ScanStage.Scans(scans.all().stream()
                .filter(scan -> scan.index().stream().anyMatch(holding::contains))
                .toList());
    }
}
