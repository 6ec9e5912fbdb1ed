package shardproof.control.custody.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.reconcile.Digest;
import shardproof.reconcile.SourceKeys;
import shardproof.rules.Decision;
import shardproof.rules.TopUp;
import shardproof.rules.custody.ErasedBase;
import shardproof.rules.custody.Remainder;
import shardproof.rules.custody.TopUpRule;
import shardproof.task.ProofTask;

/**
 * Holds a top-up during an erasure against the shard's earlier exports, which it may repeat in whole or in part. A withdrawal must
 * add each of their selected rows back, and only once.
 */
record RepeatedRows(ScannedFiles files, PendingRows sums, ErasedBase base, ProofTask.Pick pick) {
    /**
     * What a withdrawal adds back for the base alone. Where nothing tells that, it drops the base's remainder.
     *
     * @param later what the erasures take from the rows with these keys
     * @param selecting the ids of those that select any row of the verdict
     */
    CompletableFuture<Remainder> leftOut(SourceKeys keys, Remainder later, Set<String> selecting) {
        Set<String> all = Sets.union(base.resting().erasures(), selecting);
        return hidesOwedRows(keys, later)
                .thenCompose(hides -> hides
                        ? completedFuture(
                                base.resting().plus(Remainder.untouchedBy(all)).forgetting(all))
                        : withoutRepeats(keys, later));
    }

    /** Whether another obligation may have selected rows that are neither the base's nor later ones. Nothing would add those back. */
    private CompletableFuture<Boolean> hidesOwedRows(SourceKeys keys, Remainder later) {
        List<SourceKeys> indexes = base.beside().stream()
                .filter(owed -> !owed.hasRowsOf(base.record()))
                .flatMap(owed -> Stream.ofNullable(owed.basis()))
                .flatMap(basis -> Stream.ofNullable(basis.keys()))
                .toList();
        TopUp topUp = TopUpRule.partsOf(base.record());
        if (topUp == null || base.beside().isEmpty()) {
            return completedFuture(false);
        }
        if (indexes.size() < base.beside().size()) {
            return completedFuture(true);
        }
        SourceKeys all = indexes.stream().distinct().reduce(keys, SourceKeys::plus);
        return takenFrom(all)
                .thenCombine(
                        files.sum(having(all), List.of(base.record())),
                        // Keys that are lost pick no row.
                        (taken, rows) -> rows.storedIn(base.record().shard()) == 0
                                || !taken.parts().equals(later.parts()));
    }

    private CompletableFuture<Remainder> withoutRepeats(SourceKeys keys, Remainder later) {
        Remainder resting = base.resting();
        Remainder unknown = resting.forgetting(later.erasures());
        List<Decision.Basis> verdicts = base.origins().stream()
                .flatMap(each -> Stream.ofNullable(each.basis()))
                .distinct()
                .toList();
        List<SourceKeys> indexes = verdicts.stream()
                .flatMap(each -> Stream.ofNullable(each.keys()))
                .toList();
        if (later.erasures().isEmpty()) {
            return completedFuture(resting);
        }
        // No index has the keys of rows that an acceptance has added.
        if (indexes.size() < verdicts.size() || base.origins().stream().anyMatch(TopUpRule::wasAccepted)) {
            return completedFuture(unknown);
        }
        SourceKeys earlier =
                indexes.stream().distinct().reduce(SourceKeys::plus).orElse(null);
        if (earlier == null) {
            return completedFuture(resting);
        }
        return takenFrom(earlier.plus(keys))
                .thenCompose(either -> takenFrom(earlier).thenCompose(before -> {
                    Remainder both = before.plus(later).minus(either);
                    if (both.parts().values().stream().allMatch(Digest.EMPTY::equals)) {
                        return completedFuture(resting);
                    }
                    // Keys that are lost pick no row, and a row with an earlier key may have other values by now.
                    return files.sum(having(earlier), List.of(base.record()))
                            .thenApply(rows -> verdicts.stream()
                                            .map(each -> each.source().exportedRows())
                                            .anyMatch(own -> own.count() > 0
                                                    && rows.give(base.record().shard(), own))
                                    ? resting.minus(both)
                                    : unknown);
                }));
    }

    private CompletableFuture<Remainder> takenFrom(SourceKeys keys) {
        return sums.afterAll(Remainder.NONE, base.record().shard(), having(keys));
    }

    private ProofTask.Pick having(SourceKeys keys) {
        return new ProofTask.Pick(pick.reading(), pick.only(), files.keys(keys, false), List.of());
    }
}
