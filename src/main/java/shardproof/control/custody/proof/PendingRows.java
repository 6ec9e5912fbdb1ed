package shardproof.control.custody.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.control.runtime.Futures;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.Remainder;
import shardproof.task.ProofTask;
import shardproof.task.SelectedSums;
import shardproof.task.StoredSelector;

/** Sums up what erasures have yet to take from a scanned archive, and which of them takes what. No sum is made twice. */
final class PendingRows {
    private static final int MOST_OTHER_PICKS = 4;

    private final ScannedFiles files;
    private final OpenErasures open;
    private final Map<List<?>, CompletableFuture<SelectedSums>> sums = new HashMap<>();

    PendingRows(ScannedFiles files, OpenErasures open) {
        this.files = files;
        this.open = open;
    }

    /** What some erasures change in the picked rows, beyond those that the pick applies. */
    CompletableFuture<SelectedSums> sum(ProofTask.Pick pick, List<StoredSelector> added) {
        return sums.computeIfAbsent(
                List.of(pick, added),
                _ -> files.sumSelected(pick, added)
                        .thenCompose(found ->
                                // A restore may bring a list back, so its loss is not remembered.
                                found.lost().isEmpty()
                                        ? completedFuture(found)
                                        : files.sides()
                                                .session()
                                                .forgetObjects(found.lost())
                                                .thenApply(forgotten -> found)));
    }

    /** What a shard's rows, picked as they are stored, rest on once all open erasures have been applied. */
    CompletableFuture<Remainder> afterAll(Remainder resting, int shard, ProofTask.Pick stored) {
        List<StoredSelector> order = open.selectors().stream()
                .sorted(Comparator.comparing(each -> !resting.erasures().contains(each.erasure())))
                .toList();
        return sum(stored, open.selectors()).thenCompose(all -> {
            CompletableFuture<Remainder> last = completedFuture(resting);
            for (StoredSelector next :
                    Iterables.filter(order, each -> all.left().containsKey(each.erasure()))) {
                ProofTask.Pick pick = stored.erasing(order.subList(0, order.indexOf(next)));
                last = last.thenCompose(before -> after(before, shard, pick, next));
            }
            return last;
        });
    }

    /** The same for one more erasure than the pick applies. It is {@code resting} if that selects none of the rows. */
    CompletableFuture<Remainder> after(Remainder resting, int shard, ProofTask.Pick pick, StoredSelector added) {
        return change(shard, pick, List.of(added))
                .thenCompose(change -> overlaps(resting, shard, pick, added, change)
                        .thenCompose(overlaps -> !overlaps && change.by().isEmpty()
                                ? completedFuture(resting)
                                : (overlaps ? share(resting, shard, pick, added, change) : completedFuture(resting))
                                        .thenApply(shared -> shared.after(added.erasure(), change.taken()))));
    }

    /** Whether the added erasure selects a row that an earlier one does. */
    private CompletableFuture<Boolean> overlaps(
            Remainder resting, int shard, ProofTask.Pick pick, StoredSelector added, SelectedSums.Change change) {
        return resting.erasures().isEmpty()
                ? completedFuture(false)
                : change(shard, pick.erasing(List.of()), List.of(added)).thenApply(alone -> !alone.equals(change));
    }

    private CompletableFuture<Remainder> share(
            Remainder resting, int shard, ProofTask.Pick pick, StoredSelector added, SelectedSums.Change change) {
        CompletableFuture<Map<Set<String>, Remainder.Pending>> best = pending(resting, shard, pick, added);
        boolean allOwed = resting.taken().keySet().stream()
                .allMatch(
                        id -> open.hasTakenAllListed(id, resting, pick.reading().table(), shard));
        for (ProofTask.Pick other : allOwed ? List.<ProofTask.Pick>of() : withoutLateRows(shard, pick)) {
            best = best.thenCompose(found ->
                    resting.partsIn(found) == resting.parts().size()
                            ? completedFuture(found)
                            : pending(resting, shard, other, added)
                                    .thenApply(next -> resting.partsIn(next) > resting.partsIn(found) ? next : found));
        }
        return best.thenApply(
                found -> resting.sharing(added.erasure(), found, allOwed, open.redactions(), change.overlapping()));
    }

    /** A pick that gives a remainder may have late rows that an erasure hides. Those of the last few proofs may not. */
    private List<ProofTask.Pick> withoutLateRows(int shard, ProofTask.Pick pick) {
        return open.custody().open(shard).reversed().stream()
                .flatMap(owed -> Stream.concat(
                        Stream.ofNullable(files.earlierPaths(owed))
                                .map(only -> new ProofTask.Pick(pick.reading(), only, null, pick.erased())),
                        files.keysFor(owed).stream()
                                .map(keys -> new ProofTask.Pick(pick.reading(), null, keys, pick.erased()))))
                .distinct()
                .limit(MOST_OTHER_PICKS)
                .toList();
    }

    private CompletableFuture<Map<Set<String>, Remainder.Pending>> pending(
            Remainder resting, int shard, ProofTask.Pick pick, StoredSelector added) {
        return Futures.each(resting.parts().keySet(), by -> {
                    List<StoredSelector> own = pick.erased().stream()
                            .filter(each -> by.contains(each.erasure()))
                            .toList();
                    List<StoredSelector> others = pick.erased().stream()
                            .filter(each -> !own.contains(each))
                            .toList();
                    return change(shard, pick.erasing(others), own)
                            .thenCombine(
                                    change(
                                            shard,
                                            pick.erasing(Stream.concat(others.stream(), Stream.of(added))
                                                    .toList()),
                                            own),
                                    (before, after) ->
                                            Map.entry(by, new Remainder.Pending(before.taken(), after.taken())));
                })
                .thenApply(ImmutableMap::copyOf);
    }

    private CompletableFuture<SelectedSums.Change> change(int shard, ProofTask.Pick pick, List<StoredSelector> added) {
        return sum(pick, added).thenApply(selected -> selected.changeOf(shard));
    }
}
