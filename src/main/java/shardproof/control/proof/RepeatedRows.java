package shardproof.control.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.reconcile.Digest;
import shardproof.reconcile.SourceKeys;
import shardproof.rules.Decision;
import shardproof.rules.custody.ErasedBase;
import shardproof.rules.custody.Remainder;
import shardproof.rules.custody.TopUpRule;
import shardproof.task.ProofTask;

/**
 * Finds the later rows of a top-up that an open erasure has taken from its base already, since their export was kept after a check.
 * A withdrawal must add those back only once.
 */
record RepeatedRows(ScannedFiles files, PendingRows sums, ErasedBase base, ProofTask.Pick pick) {
    /**
     * What a withdrawal adds back for the base alone. Where nothing tells that, it drops the base's remainder.
     *
     * @param later what the erasures take from the rows with these keys
     */
    CompletableFuture<Remainder> leftOut(SourceKeys keys, Remainder later) {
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
