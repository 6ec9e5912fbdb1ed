package shardproof.control.database;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.input.database.DatabaseTable;
import shardproof.input.database.SharedTables;
import shardproof.job.SourceDatabase;
import shardproof.ledger.KeptResult;
import shardproof.ledger.TaskCommand;
import shardproof.task.DatabaseResult;
import shardproof.task.DatabaseResult.TableReached;
import shardproof.task.DatabaseTask;

/** Keeps in the ledger which table each shard has last reached, so that {@link SharedTables} are found across commands and leaders. */
record ReachedTables(Session session) {
    /** Fails if another shard has the same table. Its own is recorded first, so that one of two reads at once sees the other. */
    CompletableFuture<Void> requireOwn(DatabaseTask.CountTable count, DatabaseResult.TableCount found) {
        int shard = count.shard();
        DatabaseTable table = found.selection().table();
        SharedTables.Identity identity = found.identity();
        if (identity == null) {
            return Futures.done();
        }
        var reached = new TableReached(count.database().path(), session.revision, identity.exact(), identity.lasting());
        return askAgain(shard, identity)
                .thenCompose(asked -> keep(shard, reached))
                .thenRun(() -> {
                    Map<Integer, String> byShard = new TreeMap<>();
                    kept().values().stream()
                            .filter(this::isCurrent)
                            .forEach(each -> byShard.put(each.owner(), ((TableReached) each.result()).identity()));
                    byShard.put(shard, identity.exact());
                    TableRead.require(SharedTables.refusal(byShard, shard, table));
                });
    }

    /**
     * Another shard may have reached this table before a restart or a fail-over, or it may be a clone. Only its address can say which,
     * and is asked whenever this shard's server is new to the ledger.
     */
    private CompletableFuture<?> askAgain(int shard, SharedTables.Identity own) {
        List<KeptResult> all = kept().values().stream().filter(this::isCurrent).toList();
        if (all.stream().anyMatch(each -> each.owner() == shard && isOf(each, own))) {
            return Futures.done();
        }
        return Futures.each(all, other -> {
            var then = (TableReached) other.result();
            SourceDatabase named = session.job.sources().get(other.owner()).database();
            if (other.owner() == shard
                    || isOf(other, own)
                    || !requireNonNullElse(then.lasting(), own.lasting()).equals(own.lasting())
                    || named == null
                    || !named.path().equals(then.address())) {
                return Futures.done();
            }
            return session.run(new DatabaseTask.FindTable(named, other.owner())).thenCompose(found -> {
                SharedTables.Identity now =
                        requireNonNullElse(found.identity(), new SharedTables.Identity(then.identity(), ""));
                return keep(
                        other.owner(), new TableReached(then.address(), then.revision(), now.exact(), now.lasting()));
            });
        });
    }

    private static boolean isOf(KeptResult kept, SharedTables.Identity table) {
        return ((TableReached) kept.result()).identity().equals(table.exact());
    }

    private CompletableFuture<Void> keep(int shard, TableReached reached) {
        Map<String, KeptResult> old = Map.copyOf(Maps.filterValues(kept(), each -> each.owner() == shard));
        var now = new KeptResult(shard, reached);
        if (List.copyOf(old.values()).equals(List.of(now))) {
            return Futures.done();
        }
        String job = session.job.name();
        return session.commit(new TaskCommand.RecordResults(job, Map.of(session.environment.randomId(), now), Map.of()))
                .thenCompose(saved -> session.commit(
                        List.copyOf(old.keySet()), part -> new TaskCommand.Forget(job, part, List.of())));
    }

    /** An edit that gives a shard another address, or none, may be the very cure. */
    private boolean isCurrent(KeptResult kept) {
        var reached = (TableReached) kept.result();
        if (kept.owner() >= session.job.shardCount()) {
            return false;
        }
        SourceDatabase named = session.job.sources().get(kept.owner()).database();
        return (named != null && named.path().equals(reached.address())) || session.revision.equals(reached.revision());
    }

    private Map<String, KeptResult> kept() {
        return Maps.filterValues(
                session.ledger.results(session.job.name()), each -> each.result() instanceof TableReached);
    }
}
