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
import shardproof.ledger.Ledger;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.OwedRows;
import shardproof.rules.custody.UnlistedRows;
import shardproof.task.SelectedSums;
import shardproof.task.StoredSelector;

/** Holds a scanned archive against the lists of the erasures that concern it. A shard without listed rows costs no read. */
public final class ListCheck {
    private final JobState job;
    private final OpenErasures open;
    private final ErasedRows rows;
    private final ArchiveLists closedLists;

    public ListCheck(ScanStage sides, ScanStage.Archive archive, OpenErasures open) {
        this.open = open;
        job = sides.listing().state();
        rows = new ErasedRows(sides, archive, open);
        closedLists = ArchiveLists.of(sides.session().ledger, job, open.custody());
    }

    /** Those of the shards of which a list may have a row, or would have if it had been made. */
    public static List<Integer> concerned(Ledger ledger, JobState job, List<Integer> shards) {
        Custody custody = job.custody();
        List<StoredSelector> lists = Stream.concat(
                        OpenErasures.of(custody).selectors().stream(),
                        ArchiveLists.of(ledger, job, custody).all().stream())
                .toList();
        return shards.stream()
                .filter(shard ->
                        !new UnlistedRows(custody).idsIn(job.job(), shard).isEmpty()
                                || lists.stream().anyMatch(each -> each.concerns(job.job(), shard)))
                .toList();
    }

    /** By shard, why no verdict may make further rows owed: erased ones are back, or a list is lacking that would show it. */
    public CompletableFuture<Map<Integer, Refusal>> refusals(List<Integer> shards) {
        return closedIn(shards).thenCombine(rows.pending(), (closed, pending) -> {
            Map<Integer, Refusal> refusals = new TreeMap<>();
            for (int shard : shards) {
                List<String> lost = Stream.concat(
                                lostIn(shard, closed), open.lostIn(job.job(), shard, pending.lost()).stream())
                        .toList();
                if (isAnyBack(shard, closed)) {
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
    public CompletableFuture<Map<Integer, OwedRows.Erased>> listedReturns(List<Integer> shards) {
        return closedIn(shards)
                .thenApply(closed -> Maps.toMap(shards, shard -> {
                    if (isAnyBack(shard, closed)) {
                        return OwedRows.Erased.BACK;
                    }
                    return lostIn(shard, closed).findAny().isPresent() ? OwedRows.Erased.UNTOLD : OwedRows.Erased.GONE;
                }));
    }

    /** An open redaction may have written a value that a closed list has. */
    private CompletableFuture<SelectedSums> closedIn(List<Integer> shards) {
        List<StoredSelector> closed = closedLists.in(job, shards);
        Stream<StoredSelector> writing = open.all().stream()
                .filter(each -> each.redacts() && !closed.isEmpty())
                .map(Erasure::selector);
        return rows.selectedBy(Stream.concat(closed.stream(), writing).toList());
    }

    private boolean isAnyBack(int shard, SelectedSums found) {
        return closedLists.all().stream()
                .map(StoredSelector::erasure)
                .anyMatch(found.changeOf(shard).by()::contains);
    }

    private List<String> unlistedIn(int shard) {
        return new UnlistedRows(open.custody()).idsIn(job.job(), shard);
    }

    private Stream<String> lostIn(int shard, SelectedSums closed) {
        return closedLists.in(job, List.of(shard)).stream()
                .map(StoredSelector::erasure)
                .distinct()
                .filter(closed.lost()::contains);
    }
}
