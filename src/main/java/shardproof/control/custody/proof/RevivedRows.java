package shardproof.control.custody.proof;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.ActVolume;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.rules.Release;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.FormerWithdrawals;
import shardproof.rules.custody.FormerWithdrawals.Need;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.OwedRows.Erased;
import shardproof.rules.custody.Provable;

/** Looks for erased rows that {@link FormerWithdrawals} have made owed again. A job without such an act costs no read. */
record RevivedRows(ScanStage sides, ScanStage.Archive archive, OpenErasures erasures) {
    /** Judges what a search has found, each in one shard and by at most one record. It leaves out what has no erased row. */
    <T> CompletableFuture<Map<T, Erased>> among(
            List<T> found, ToIntFunction<T> shardOf, Function<T, @Nullable Provable> recordOf) {
        Custody custody = erasures.custody();
        if (!FormerWithdrawals.areIn(custody)) {
            return completedFuture(Map.of());
        }
        Session session = sides.session();
        return session.offLoop(() -> {
                    var former = new FormerWithdrawals(
                            custody, ActVolume.read(custody.actVolumes(), session.environment.evidence()::find));
                    Map<T, Need> needs = Maps.toMap(found, each -> {
                        int shard = shardOf.applyAsInt(each);
                        return former.needOf(shard, recordOf.apply(each), releasesOf(shard));
                    });
                    return Maps.filterValues(needs, need -> need != Need.NOTHING);
                })
                .thenCompose(needs -> new ListCheck(sides, archive, erasures)
                        .listedReturns(needs.keySet().stream()
                                .map(shardOf::applyAsInt)
                                .distinct()
                                .toList())
                        .thenApply(listed -> Maps.transformEntries(
                                needs,
                                (each, need) -> judge(
                                        requireNonNull(need), requireNonNull(listed.get(shardOf.applyAsInt(each)))))))
                .thenApply(judged -> Maps.filterValues(judged, erased -> erased != Erased.GONE));
    }

    private List<Release> releasesOf(int shard) {
        JobState job = sides.listing().state();
        return shard < job.job().shardCount() ? job.shard(shard).releases() : List.of();
    }

    private static Erased judge(Need need, Erased listed) {
        return listed == Erased.BACK || (listed == Erased.GONE && need == Need.LISTS) ? listed : Erased.MAYBE_OWED;
    }
}
