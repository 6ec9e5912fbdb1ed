package shardproof.control.custody.erase;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.common.Sha256;
import shardproof.control.tasks.Session;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OverdrawnLists;
import shardproof.task.ListIndex;

/** Reads the indexes by which {@link OverdrawnLists} counts. A job without erasures costs no read. */
public final class OverdrawnRecords {
    private OverdrawnRecords() {}

    /** The open obligations of these shards that may owe too few rows. */
    public static CompletableFuture<List<Obligation>> among(
            Session session, Custody custody, Collection<Integer> shards) {
        if (!OverdrawnLists.mayConcern(custody)) {
            return completedFuture(List.of());
        }
        List<Custody> all = session.ledger.custodies().stream()
                .filter(OverdrawnLists::mayConcern)
                .toList();
        List<String> names = Stream.concat(Stream.of(custody), all.stream())
                .flatMap(OverdrawnLists::indexesOf)
                .filter(Sha256::isHex)
                .distinct()
                .toList();
        return session.offLoop(() -> {
            Map<String, ListIndex> indexes = new HashMap<>();
            for (String name : names) {
                session.environment
                        .evidence()
                        .find(name)
                        .ifPresent(stored -> indexes.put(name, ListIndex.parse(stored)));
            }
            var lists = new OverdrawnLists(all, indexes);
            return shards.stream()
                    .flatMap(shard -> custody.open(shard).stream())
                    .filter(owed -> lists.concern(custody, owed))
                    .toList();
        });
    }
}
