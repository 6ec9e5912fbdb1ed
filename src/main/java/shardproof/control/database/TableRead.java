package shardproof.control.database;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.tasks.Session;
import shardproof.input.database.DatabaseTable;
import shardproof.input.database.KeySlice;
import shardproof.input.database.ReadLimits;
import shardproof.input.database.SliceSum;
import shardproof.input.database.TableContent;
import shardproof.job.SourceDatabase;
import shardproof.ledger.TaskCommand;
import shardproof.reconcile.Digest;
import shardproof.task.DatabaseResult;
import shardproof.task.DatabaseTask;
import shardproof.task.Result;

/** Has workers read one shard's table once, with a task for each slice. */
public final class TableRead {

    /** A low rate makes slices smaller, but never so small that a table has more than these. */
    private static final int MOST_SMALL_SLICES = 10_000;

    /** A read starts again after a restart or a fail-over, but not for ever. */
    private static final int MAX_RESTARTS = 3;

    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(5);

    final DatabaseTask.CountTable count;
    final boolean hashed;

    private final Session session;
    private final String scope;
    private final Runnable requireWanted;

    /**
     * What the read has found.
     *
     * @param count the last that was made
     * @param digests of each slice
     * @param guardSum of all slices, if they have one
     */
    public record Found(
            DatabaseResult.TableCount count,
            TableContent content,
            List<Digest> digests,
            @Nullable Long guardSum) {
        public Digest rows() {
            return digests.stream().reduce(Digest.EMPTY, Digest::plus);
        }
    }

    /**
     * @param scope a slice that was finished under the same one is not read again
     * @param hashed whether the digests are wanted. Without them, no value is decoded.
     * @param requireWanted throws once nobody waits for the read
     */
    public TableRead(
            Session session, DatabaseTask.CountTable count, String scope, boolean hashed, Runnable requireWanted) {
        this.session = session;
        this.count = count;
        this.scope = scope;
        this.hashed = hashed;
        this.requireWanted = requireWanted;
    }

    /**
     * Fails as {@code source-absent} only if the table of an {@code earlier} read is gone too. A name without its schema also
     * finds nothing once the user has lost that schema, or has another search path.
     */
    public CompletableFuture<DatabaseResult.TableCount> count(@Nullable TableContent earlier) {
        return session.run(count).thenCompose(this::requireOwn).exceptionallyCompose(failure -> {
            if (earlier == null || refusalOf(failure).code() != Code.SOURCE_ABSENT) {
                return CompletableFuture.failedFuture(failure);
            }
            DatabaseTable table = earlier.selection().table();
            SourceDatabase named = count.database();
            var qualified =
                    new SourceDatabase(named.url(), table.qualifiedName(), named.connections(), named.rowsPerSecond());
            return session.run(new DatabaseTask.CountTable(qualified, count.shard(), null))
                    .thenApply(found -> {
                        throw new TaskFailedException(
                                Result.Refused.of(
                                        new Refusal(
                                                Code.DATABASE_UNSUPPORTED,
                                                table.label()
                                                        + " is still there, but the job's name for it finds no table. Restore that name, or the user's search path.")));
                    });
        });
    }

    private CompletableFuture<DatabaseResult.TableCount> requireOwn(DatabaseResult.TableCount found) {
        return new ReachedTables(session).requireOwn(count, found).thenApply(own -> found);
    }

    /** All that it finds comes from one table on one server, which is that of its count. */
    public CompletableFuture<Found> read(DatabaseResult.TableCount table, @Nullable TableContent earlier) {
        return read(table, earlier, new HashSet<>());
    }

    /** No restart or fail-over returns to a server that was {@code left}, so then the address serves several, of which any may be stale. */
    private CompletableFuture<Found> read(
            DatabaseResult.TableCount table, @Nullable TableContent earlier, Set<String> left) {
        return readOnce(table, earlier).exceptionallyCompose(failure -> {
            left.add(table.origin());
            return left.size() <= MAX_RESTARTS && refusalOf(failure).code() == Code.TRY_AGAIN
                    ? count(earlier)
                            .thenCompose(again -> left.contains(again.origin())
                                    ? CompletableFuture.failedFuture(failure)
                                    : read(again, earlier, left))
                    : CompletableFuture.failedFuture(failure);
        });
    }

    /** Keeps the bounds of an {@code earlier} read, so that a late or deleted row changes only its own slice. */
    private CompletableFuture<Found> readOnce(DatabaseResult.TableCount table, @Nullable TableContent earlier) {
        if (earlier == null || earlier.rows() == 0 || !earlier.selection().equals(table.selection())) {
            return session.run(new DatabaseTask.CutTable(count.database(), table.selection(), sliceRows(table)))
                    .thenCompose(cut -> readWithin(table, cut.slices()));
        }
        return readWithin(
                        table,
                        table.rows() == 0 ? List.of(KeySlice.ALL) : Lists.transform(earlier.slices(), SliceSum::slice))
                .exceptionallyCompose(failure -> refusalOf(failure).code() == Code.FILE_OVER_LIMIT
                        ? readOnce(table, null)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Drops the kept results of these shards' slices, so that the next read is a fresh one. */
    public static CompletableFuture<Void> forgetSlices(Session session, Set<Integer> shards) {
        String job = session.job.name();
        return session.settle()
                .thenApply(settled -> Maps.filterValues(
                        session.ledger.results(job),
                        kept -> kept.result() instanceof DatabaseResult.SliceRead && shards.contains(kept.owner())))
                .thenCompose(kept -> session.commit(
                        List.copyOf(kept.keySet()), part -> new TaskCommand.Forget(job, part, List.of())));
    }

    /** The same for each shard whose read has stood still for longer than a fail-over takes, since nobody waited for it meanwhile. */
    public static CompletableFuture<Void> forgetAbandonedSlices(Session session, Collection<Integer> shards) {
        Map<Integer, Long> lastRead = new HashMap<>();
        session.ledger.results(session.job.name()).values().stream()
                .filter(kept -> kept.result() instanceof DatabaseResult.SliceRead)
                .forEach(kept -> lastRead.merge(kept.owner(), kept.readAtMillis(), Math::max));
        long since = session.environment.clock().millis() - LONGEST_PAUSE.toMillis();
        Set<Integer> abandoned = shards.stream()
                .filter(shard -> lastRead.getOrDefault(shard, since) < since)
                .collect(Collectors.toSet());
        return abandoned.isEmpty() ? Futures.done() : forgetSlices(session, abandoned);
    }

    /** Why a read has failed. The only work object that it needs is the shard map. */
    public static Refusal refusalOf(Throwable failure) {
        return TaskFailedException.of(failure) instanceof Result.Refused refused
                ? refused.refusals().getFirst()
                : new Refusal(Code.WORK_STORE, "the work store has lost the shard map; verify again to restore it");
    }

    /** Ends a chain of steps unless {@code refusal} is null. */
    public static void require(@Nullable Refusal refusal) {
        if (refusal != null) {
            throw new TaskFailedException(Result.Refused.of(refusal));
        }
    }

    /** A slice is read in one burst, so under a rate it has the rows of one second. */
    private int sliceRows(DatabaseResult.TableCount table) {
        long wanted = requireNonNullElse(count.database().rowsPerSecond(), Long.MAX_VALUE);
        return Math.clamp(Math.max(wanted, table.rows() / MOST_SMALL_SLICES), 1, ReadLimits.MAX_SLICE_ROWS);
    }

    /** Only as many slices are asked for at once as can run, so a caller who leaves ends the load on the server. */
    CompletableFuture<Found> readWithin(DatabaseResult.TableCount table, List<KeySlice> slices) {
        var sums = new SliceSum[slices.size()];
        var digests = new Digest[slices.size()];
        var guardSums = new Long[slices.size()];
        Queue<Integer> unread = new ArrayDeque<>(ContiguousSet.closedOpen(0, slices.size()));
        String reading = Json.sha256(
                scope,
                hashed,
                session.state().readingOf(count.shard()),
                count.database().address().place(),
                table.selection(),
                table.origin(),
                table.rows());
        IntFunction<CompletableFuture<Void>> one = index -> session.run(
                        count.shard(),
                        new DatabaseTask.ReadSlice(
                                count.database(),
                                count.shard(),
                                table.selection(),
                                table.origin(),
                                slices.get(index),
                                sliceRows(table),
                                hashed),
                        List.of(reading, slices.get(index)))
                .thenAccept(read -> {
                    sums[index] = new SliceSum(slices.get(index), read.rows(), read.sha256());
                    digests[index] = read.digest();
                    guardSums[index] = read.guardSum();
                });
        return Futures.each(Collections.nCopies(count.database().connections(), unread), queue -> drain(queue, one))
                .thenCompose(done -> recount(table, slices))
                .thenApply(last -> {
                    require(
                            last.origin().equals(table.origin())
                                            && last.selection().equals(table.selection())
                                    ? null
                                    : table.selection().table().moved());
                    return new Found(
                            last,
                            new TableContent(table.selection(), List.of(sums)),
                            List.of(digests),
                            Stream.of(guardSums)
                                    .filter(Objects::nonNull)
                                    .reduce((sum, next) -> sum ^ next)
                                    .orElse(null));
                });
    }

    private CompletableFuture<Void> drain(Queue<Integer> unread, IntFunction<CompletableFuture<Void>> read) {
        Integer next = unread.poll();
        return next == null
                ? Futures.done()
                : read.apply(next)
                        .thenRun(requireWanted)
                        .exceptionallyCompose(failure -> {
                            unread.clear();
                            return CompletableFuture.failedFuture(failure);
                        })
                        // Thousands of slices may be finished already, which would overflow the stack.
                        .thenComposeAsync(done -> drain(unread, read), session.environment.loop());
    }

    /** Without a script, nothing else would notice a row that arrived in a slice after that was read. */
    private CompletableFuture<DatabaseResult.TableCount> recount(
            DatabaseResult.TableCount table, List<KeySlice> slices) {
        return (count.script() != null || (slices.size() == 1 && !hashed))
                ? completedFuture(table)
                : session.run(count);
    }
}
