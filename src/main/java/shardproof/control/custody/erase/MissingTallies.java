package shardproof.control.custody.erase;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import shardproof.control.custody.proof.ErasedRows;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.control.runtime.Futures;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Provable;
import shardproof.task.SelectedSums;

/** Counts the remainders that have no tally although their shard had one, as after a withdrawal or an interrupted {@code erase}. */
record MissingTallies(ScannedArchive scanned) {
    CompletableFuture<?> count(ErasedRows.Found found, SelectedSums pending) {
        Custody custody = scanned.session().state().custody();
        List<Provable> uncounted = found.records().stream()
                .filter(each -> each.pick().takesAll())
                .map(ErasedRows.Picked::record)
                .filter(record -> record.remainder() != null
                        && custody.tallyOf(record) == null
                        && custody.lineage(custody.open(record.shard())).stream()
                                .anyMatch(other -> custody.tallyOf(other) != null))
                .distinct()
                .toList();
        var tallies = new Tallies(scanned);
        Map<String, String> built = new TreeMap<>();
        return tallies.ofArchive(
                        uncounted.stream().map(Provable::shard).distinct().toList(), pending)
                .thenCompose(now -> Futures.each(
                        uncounted,
                        record -> now.containsKey(record.shard())
                                ? tallies.store(now.get(record.shard()), record, built)
                                : Futures.done()))
                .thenCompose(done -> new ErasureLog(scanned.session()).keep(built));
    }
}
