package shardproof.control.custody.erase;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.control.runtime.Futures;
import shardproof.reconcile.Digest;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OwedRows;
import shardproof.rules.custody.Provable;
import shardproof.task.SelectedSums;

/**
 * What an audit learns beyond its findings.
 *
 * @param rowsLeft by open erasure, how many rows it has yet to take. One whose selector is lost is absent.
 * @param lost the ids of those whose lists or selectors are lost
 * @param damage by shard, the name in the evidence of its list of damaged tenants
 */
public record TenantAudit(Map<String, Long> rowsLeft, Set<String> lost, Map<Integer, String> damage) {
    public static final TenantAudit NONE = new TenantAudit(Map.of(), Set.of(), Map.of());

    /** Gives each whole shard its tally, if the archive is the job's own, and holds each other one against those it has. */
    public static CompletableFuture<TenantAudit> of(ScannedArchive scanned, List<OwedRows> shards) {
        return scanned.search()
                .pending()
                .thenCompose(pending -> new Tallies(scanned)
                        .counted(shards.stream()
                                .flatMap(rows -> Stream.ofNullable(
                                        wholeOnceErased(rows, scanned.open().custody(), pending)))
                                .toList())
                        .thenCompose(counted -> of(scanned, shards, pending, counted)));
    }

    private static CompletableFuture<TenantAudit> of(
            ScannedArchive scanned, List<OwedRows> shards, SelectedSums pending, Set<Integer> counted) {
        Custody custody = scanned.open().custody();
        var tallies = new Tallies(scanned);
        Map<Integer, Provable> uncounted = new TreeMap<>();
        Map<Integer, Set<String>> damaged = new TreeMap<>();
        for (OwedRows rows : shards) {
            Provable whole = wholeOnceErased(rows, custody, pending);
            if (whole != null
                    && !counted.contains(rows.shard())
                    && !scanned.job().temporary()) {
                uncounted.put(rows.shard(), whole);
            }
            if (rows.archiveRows() != null
                    && (rows.differs() || !rows.unproved().isEmpty())) {
                List<Obligation> failed = rows.unproved().isEmpty() ? rows.open() : rows.unproved();
                // An earlier obligation's tally would call the rows of a later one surplus,
                // and one from before an erasure would call its rows lost.
                damaged.put(
                        rows.shard(),
                        tallies.among(custody.lineage(failed.getLast()).stream()
                                        .filter(record -> !scanned.open().precedesAny(record, pending.lost()))
                                        .toList())
                                .keySet());
            }
        }
        damaged.values().removeIf(Set::isEmpty);
        Map<String, String> built = new TreeMap<>();
        Map<Integer, String> damage = new TreeMap<>();
        return tallies.ofArchive(List.copyOf(Sets.union(uncounted.keySet(), damaged.keySet())), pending)
                .thenCompose(now -> Futures.each(now.values(), addends -> {
                    Provable whole = uncounted.get(addends.shard());
                    Set<String> owed = damaged.get(addends.shard());
                    return CompletableFuture.allOf(
                            whole == null ? Futures.done() : tallies.store(addends, whole, built),
                            owed == null
                                    ? Futures.done()
                                    : tallies.closest(addends, owed, List.of())
                                            .thenAccept(closest ->
                                                    damage.compute(addends.shard(), (_, _) -> closest.damage())));
                }))
                .thenCompose(done -> new ErasureLog(scanned.session()).keep(built))
                .thenApply(kept -> new TenantAudit(
                        scanned.open().all().stream()
                                .map(Erasure::id)
                                .filter(id -> !pending.lost().contains(id))
                                .collect(Collectors.toMap(
                                        id -> id, id -> pending.left().getOrDefault(id, 0L))),
                        pending.lost(),
                        damage));
    }

    /** The record that will have all of the shard's rows when the open erasures have been carried out. */
    private static @Nullable Provable wholeOnceErased(OwedRows rows, Custody custody, SelectedSums pending) {
        Provable whole = rows.whole();
        if (whole == null
                && !rows.differs()
                && !pending.changeOf(rows.shard()).by().isEmpty()) {
            // Only a released shard is searched for such a record. A tally that does not add up to this one is not
            // stored.
            return Iterables.getLast(custody.lineage(rows.open()), null);
        }
        if (whole == null || rows.erasing()) {
            return whole;
        }
        Digest rest = requireNonNull(whole.digest())
                .minus(pending.changeOf(rows.shard()).taken());
        return custody.lineage(whole).stream()
                .filter(each -> rest.equals(each.digest()))
                .findFirst()
                .orElse(null);
    }
}
