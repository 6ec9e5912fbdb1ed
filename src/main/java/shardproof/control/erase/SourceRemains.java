package shardproof.control.erase;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import shardproof.common.Refusal;
import shardproof.control.database.LicensedRows;
import shardproof.control.database.TableRead;
import shardproof.control.listing.ChangeDetector;
import shardproof.control.listing.ListingSnapshot;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.job.SourceDatabase;
import shardproof.rules.ShardState;
import shardproof.rules.custody.GoneRule;
import shardproof.task.CustodyTask;
import shardproof.task.DatabaseResult;
import shardproof.task.DatabaseTask;
import shardproof.workstore.EvidenceStore;

/**
 * Looks afresh for the released sources of shards that have lost rows. One that cannot be examined counts as gone.
 *
 * @param asked the caller's job, which may name a database that the kept one does not
 */
record SourceRemains(Session session, ChangeDetector detector, Job asked) {

    /** Empty if nothing is left of these shards' sources. */
    CompletableFuture<List<Refusal>> refusals(Set<Integer> shards, String caller) {
        Supplier<CompletableFuture<ListingSnapshot>> listing = Suppliers.memoize(
                () -> detector.listAndRecord(List.of(), new ChangeDetector.Scope(true, false, shards), caller));
        return Futures.each(
                        shards.stream()
                                .filter(shard -> session.state().shard(shard).release() != null)
                                .toList(),
                        shard -> files(shard, listing)
                                .thenCombine(table(shard), (files, table) -> files.or(() -> table)))
                .thenApply(found -> found.stream().flatMap(Optional::stream).toList());
    }

    private CompletableFuture<Optional<Refusal>> files(
            int shard, Supplier<CompletableFuture<ListingSnapshot>> listing) {
        return session.job.sources().get(shard).path() == null
                ? completedFuture(Optional.empty())
                : judge(shard, "released files", listing.get().thenCompose(listed -> hasReleasedFile(shard, listed)));
    }

    /** A file that was touched or overwritten may hold the rows too. */
    private CompletableFuture<Boolean> hasReleasedFile(int shard, ListingSnapshot listed) {
        ShardState state = listed.state().shard(shard);
        if (state.sourceIsReleased() || listed.chunks().get(shard).isEmpty()) {
            return completedFuture(requireNonNullElse(state.dataFiles(), 0L) > 0);
        }
        var search = new CustodyTask.Recognize(
                state.releases().stream()
                        .flatMap(release -> release.source().pages().stream())
                        .distinct()
                        .toList(),
                List.of(),
                List.copyOf(listed.chunks().get(shard)),
                CustodyTask.Recognize.By.SAME_FILE);
        return session.run(search).thenApply(found -> !found.paths().isEmpty());
    }

    private CompletableFuture<Optional<Refusal>> table(int shard) {
        Optional<SourceDatabase> database = Stream.of(asked, session.job)
                .filter(job -> shard < job.shardCount())
                .flatMap(job -> Stream.ofNullable(job.sources().get(shard).database()))
                .findFirst();
        return database.isPresent()
                ? judge(shard, "rows in its table", rows(shard, database.get()).thenApply(rows -> rows > 0))
                : completedFuture(Optional.empty());
    }

    /** The released slices tell a table that was dropped from one that has only left the search path. */
    private CompletableFuture<Long> rows(int shard, SourceDatabase database) {
        var evidence = new EvidenceStore(session.environment.store(), session.environment.workFolder());
        var table =
                new TableRead(session, new DatabaseTask.CountTable(database, shard, null), "count", false, () -> {});
        ShardState state = session.state().shard(shard);
        return session.offLoop(() -> LicensedRows.of(state, evidence))
                .thenCompose(licensed -> table.count(
                        licensed.isEmpty() ? null : licensed.getLast().slices().content()))
                .thenApply(DatabaseResult.TableCount::rows);
    }

    private static CompletableFuture<Optional<Refusal>> judge(int shard, String what, CompletableFuture<Boolean> seen) {
        return TaskFailures.ignore(seen, false)
                .thenApply(there ->
                        Optional.of(GoneRule.sourceRemains(shard, what)).filter(_ -> there));
    }
}
