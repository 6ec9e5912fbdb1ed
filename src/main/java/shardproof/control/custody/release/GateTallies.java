package shardproof.control.custody.release;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import shardproof.control.runtime.Appender;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.ledger.Entry;
import shardproof.ledger.ErasureCommand;
import shardproof.reconcile.Comparison;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.task.CompareResult;

/** Keeps the tallies that the comparisons behind new obligations have stored, so that a loss can be named with no earlier audit. */
final class GateTallies {
    private static final int ENTRY_TALLIES = 2000;

    private GateTallies() {}

    static CompletableFuture<?> keep(Session session, Collection<Integer> shards) {
        Custody custody = session.state().custody();
        ListMultimap<Integer, Obligation> uncounted = Multimaps.index(
                shards.stream()
                        .flatMap(shard -> custody.open(shard).stream())
                        .filter(owed -> custody.tallyOf(owed) == null && !custody.isOutdated(owed))
                        .toList(),
                Obligation::shard);
        Map<String, String> tallies = new TreeMap<>();
        if (!uncounted.isEmpty()) {
            session.ledger.results(session.job.name()).values().forEach(kept -> {
                if (kept.result() instanceof CompareResult.Compared(Comparison found, String tally) && tally != null) {
                    uncounted.get(kept.owner()).stream()
                            .filter(owed -> found.archive().equals(owed.digest()))
                            .forEach(owed -> tallies.put(owed.rowsId(), tally));
                }
            });
        }
        var appender = new Appender(session.environment, session.log);
        return Futures.inTurn(
                Lists.partition(List.copyOf(tallies.entrySet()), ENTRY_TALLIES),
                part -> appender.append(Entry.of(new ErasureCommand.KeepTallies(ImmutableMap.copyOf(part))))
                        .thenRun(() -> {}));
    }
}
