package shardproof.control.custody.proof;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.scans.ScanStage;
import shardproof.ledger.JobState;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.OwedRows;
import shardproof.rules.custody.UnlistedRows;
import shardproof.task.SelectedSums;
import shardproof.task.StoredSelector;

/** Holds a scanned archive against the lists of a job's erasures. A shard without listed rows costs no read. */
public final class ListCheck {
    private final JobState job;
    private final OpenErasures open;
    private final ErasedRows rows;

    public ListCheck(ScanStage sides, ScanStage.Archive archive, OpenErasures open) {
        this.open = open;
        job = sides.listing().state();
        rows = new ErasedRows(sides, archive, open);
    }

    /** Whether a list of the job may have a row of the shard. */
    public static boolean concerns(JobState job, OpenErasures open, int shard) {
        return new UnlistedRows(open.custody()).ofFormerActsIn(job.job(), shard).isPresent()
                || Stream.concat(open.selectors().stream(), open.custody().closedLists().all().stream())
                        .anyMatch(each -> each.concerns(job.job(), shard));
    }

    /** By shard, why no verdict may make further rows owed: erased ones are back, or a list is lacking that would show it. */
    public CompletableFuture<Map<Integer, Refusal>> refusals(List<Integer> shards) {
        return closedIn(shards).thenCombine(rows.pending(), (closed, pending) -> {
            Map<Integer, Refusal> refusals = new TreeMap<>();
            for (int shard : shards) {
                List<String> lost = Stream.concat(
                                lostIn(shard, closed), open.lostIn(job.job(), shard, pending.lost()).stream())
                        .toList();
                if (!closed.changeOf(shard).by().isEmpty()) {
                    refusals.put(shard, ErasureRule.ofReturnedRows(shard));
                } else if (!lost.isEmpty()) {
                    refusals.put(shard, ErasureRule.withoutList(Code.UNACCOUNTED, lost));
                } else if (!unlistedIn(shard).isEmpty()) {
                    refusals.put(shard, UnlistedRows.refusal(unlistedIn(shard)));
                }
            }
            return refusals;
        });
    }

    /** By shard, what has become of the rows of closed erasures. */
    CompletableFuture<Map<Integer, OwedRows.Erased>> returns(List<Integer> shards) {
        return listedReturns(shards)
                .thenApply(listed -> Maps.toMap(shards, shard -> {
                    OwedRows.Erased found = requireNonNull(listed.get(shard));
                    return found == OwedRows.Erased.GONE && !unlistedIn(shard).isEmpty()
                            ? OwedRows.Erased.UNTOLD
                            : found;
                }));
    }

    /** The same only for the rows that have been listed. */
    CompletableFuture<Map<Integer, OwedRows.Erased>> listedReturns(List<Integer> shards) {
        return closedIn(shards)
                .thenApply(closed -> Maps.toMap(shards, shard -> {
                    if (!closed.changeOf(shard).by().isEmpty()) {
                        return OwedRows.Erased.BACK;
                    }
                    return lostIn(shard, closed).findAny().isPresent() ? OwedRows.Erased.UNTOLD : OwedRows.Erased.GONE;
                }));
    }

    private CompletableFuture<SelectedSums> closedIn(List<Integer> shards) {
        return rows.selectedBy(closedLists(shards).toList());
    }

    private List<String> unlistedIn(int shard) {
        return new UnlistedRows(open.custody()).idsIn(job.job(), shard);
    }

    private Stream<String> lostIn(int shard, SelectedSums closed) {
        return closedLists(List.of(shard)).map(StoredSelector::erasure).filter(closed.lost()::contains);
    }

    private Stream<StoredSelector> closedLists(List<Integer> shards) {
        return open.custody().closedLists().all().stream()
                .filter(list -> !list.isUnlisted())
                .filter(list -> shards.stream().anyMatch(shard -> list.concerns(job.job(), shard)));
    }
}
