package shardproof.control.release;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.control.session.Futures;
import shardproof.control.session.Session;
import shardproof.control.session.TaskFailedException;
import shardproof.input.database.KeySlice;
import shardproof.input.database.ReadLimits;
import shardproof.input.database.ReleasedSlices;
import shardproof.input.database.ScriptOptions;
import shardproof.input.database.SliceSum;
import shardproof.input.database.TableContent;
import shardproof.reconcile.Digest;
import shardproof.rules.DatabaseRule;
import shardproof.task.DatabaseResult;
import shardproof.task.DatabaseTask;
import shardproof.task.Result;

/** Has workers read one shard's table, slice by slice, and holds what they find to the {@link DatabaseRule}. */
final class TableComparison {

    /** A low rate makes slices smaller, but never so small that a table has more than these. */
    private static final int MOST_SMALL_SLICES = 10_000;

    private final Session session;
    private final Patience patience;
    private final DatabaseTask.CountTable count;
    private final DatabaseRule rule;
    private final String scope;

    /** The rows that may go, and the last count of them. */
    record Passed(ReleasedSlices slices, DatabaseResult.TableCount count) {}

    /** A slice that was finished under the same {@code scope} is not read again. */
    TableComparison(
            Session session, Patience patience, DatabaseTask.CountTable count, DatabaseRule rule, String scope) {
        this.session = session;
        this.patience = patience;
        this.count = count;
        this.rule = rule;
        this.scope = scope;
    }

    /** Fails with a {@link TaskFailedException} unless the rows pass. */
    CompletableFuture<Passed> run() {
        return session.run(count).thenCompose(table -> {
            require(count.script() == null ? DatabaseRule.unguardedRefusal(table.server()) : null);
            require(rule.countRefusal(table.selection().table(), table.rows()));
            return cut(table)
                    .thenCompose(slices -> read(table, slices)
                            .thenCompose(reads -> recount(table, slices)
                                    .thenApply(last -> new Passed(judge(table, last.rows(), slices, reads), last))));
        });
    }

    /** A repeat keeps the bounds, so that it can tell deleted slices from changed ones. */
    private CompletableFuture<List<KeySlice>> cut(DatabaseResult.TableCount table) {
        ReleasedSlices repeated = rule.repeated();
        return repeated != null && repeated.content().selection().equals(table.selection())
                ? completedFuture(Lists.transform(repeated.content().slices(), SliceSum::slice))
                : session.run(new DatabaseTask.CutTable(count.database(), table.selection(), sliceRows(table)))
                        .thenApply(DatabaseResult.TableCut::slices);
    }

    /** A slice is read in one burst, so under a rate it has the rows of one second. */
    private int sliceRows(DatabaseResult.TableCount table) {
        long wanted = requireNonNullElse(count.database().rowsPerSecond(), Long.MAX_VALUE);
        return Math.clamp(Math.max(wanted, table.rows() / MOST_SMALL_SLICES), 1, ReadLimits.MAX_SLICE_ROWS);
    }

    /** Only as many slices are asked for at once as can run, so a caller who leaves ends the load on the server. */
    private CompletableFuture<List<DatabaseResult.SliceRead>> read(
            DatabaseResult.TableCount table, List<KeySlice> slices) {
        var reads = new DatabaseResult.SliceRead[slices.size()];
        Queue<Integer> unread =
                IntStream.range(0, slices.size()).boxed().collect(Collectors.toCollection(ArrayDeque::new));
        String reading = Json.sha256(
                scope,
                session.state().readingOf(count.shard()),
                count.database().address().place(),
                table.selection(),
                table.rows());
        IntFunction<CompletableFuture<Void>> one = index -> session.run(
                        count.shard(),
                        new DatabaseTask.ReadSlice(
                                count.database(),
                                count.shard(),
                                table.selection(),
                                slices.get(index),
                                sliceRows(table)),
                        List.of(reading, slices.get(index)))
                .thenAccept(read -> reads[index] = read);
        return Futures.each(Collections.nCopies(count.database().connections(), unread), queue -> drain(queue, one))
                .thenApply(done -> List.of(reads));
    }

    private CompletableFuture<Void> drain(Queue<Integer> unread, IntFunction<CompletableFuture<Void>> read) {
        Integer next = unread.poll();
        return next == null
                ? Futures.done()
                : read.apply(next)
                        .thenRun(patience::require)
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
        return count.script() != null || slices.size() == 1 ? completedFuture(table) : session.run(count);
    }

    private ReleasedSlices judge(
            DatabaseResult.TableCount table,
            long counted,
            List<KeySlice> slices,
            List<DatabaseResult.SliceRead> reads) {
        var content = new TableContent(
                table.selection(),
                Streams.zip(
                                slices.stream(),
                                reads.stream(),
                                (slice, read) -> new SliceSum(slice, read.rows(), read.sha256()))
                        .toList());
        List<Digest> digests = Lists.transform(reads, DatabaseResult.SliceRead::digest);
        require(rule.refusal(counted, content, digests));
        // A drop insists on every slice of its script, so it must not name those that have been deleted.
        boolean drops = count.script() != null && count.script().action() == ScriptOptions.Action.DROP;
        return rule.isUnchanged(content) && !drops ? requireNonNull(rule.repeated()) : rule.released(content, digests);
    }

    private static void require(@Nullable Refusal refusal) {
        if (refusal != null) {
            throw new TaskFailedException(Result.Refused.of(refusal));
        }
    }
}
