package shardproof.control.erase;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.control.listing.Housekeeping;
import shardproof.control.proof.ErasedRows;
import shardproof.control.proof.ScannedArchive;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Layout;
import shardproof.ledger.ErasureCommand;
import shardproof.ledger.JobState;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.OpenErasures;
import shardproof.task.SelectedSums;

/** Gives new records their remainders, and closes the erasures that have been carried out. */
public record ErasureUpkeep(ScannedArchive scanned, String caller) {
    /** For the end of a run. Whatever goes wrong is left to the next one. */
    public static CompletableFuture<?> after(
            Session session, ListingSnapshot listing, Housekeeping housekeeping, String caller) {
        JobState job = session.state();
        return job.temporary() || !session.ledger.hasOpenErasures()
                ? Futures.done()
                : TaskFailures.succeeds(housekeeping
                        .plan(listing, List.of(FileRole.ARCHIVE))
                        .thenCompose(planned -> ScannedArchive.of(session, listing))
                        .thenCompose(scanned -> scanned.watch(new ErasureUpkeep(scanned, caller).run())));
    }

    CompletableFuture<Void> run() {
        if (scanned.open().all().isEmpty()) {
            return Futures.done();
        }
        ErasedRows rows = scanned.search();
        var log = new ErasureLog(scanned.session());
        return rows.find(scanned.open().custody().open())
                .thenCompose(found -> rows.pending().thenCompose(pending -> {
                    Map<String, Boolean> finished = new TreeMap<>();
                    scanned.open().all().forEach(each -> finished.put(each.id(), isDone(each, found, pending)));
                    return record(rows.made(), log).thenCompose(recorded -> log.finish(seenWhole(found), finished));
                }));
    }

    private CompletableFuture<?> record(List<ErasedRows.Made> made, ErasureLog log) {
        if (made.isEmpty()) {
            return Futures.done();
        }
        var command = new ErasureCommand.Subtract(
                scanned.fence(),
                null,
                null,
                List.of(),
                Lists.transform(made, ErasedRows.Made::remainder),
                scanned.session().environment.stamp(caller));
        return new Tallies(scanned)
                .ofRemainders(scanned.open().custody(), made)
                .thenCompose(tallies -> log.subtract(command, tallies));
    }

    /** The scanned job, and the others that have no rows but in the files that it has seen. */
    private List<String> seenWhole(ErasedRows.Found found) {
        // Only rows show that the archive at this path is still the one that the jobs shared.
        boolean proved = found.hasRows() || scanned.open().custody().erasures().isEmpty();
        JobState own = scanned.job();
        Home here = own.home(null);
        Stream<JobState> others = scanned.session().ledger.others(own.job().name()).stream()
                .filter(other -> !Layout.seesOtherFiles(own.job(), other.job()))
                .filter(other -> other.custody().open().isEmpty()
                        ? here.hasFolderOf(other.home(null))
                        : proved && other.custody().open().stream().allMatch(owed -> here.hasFolderOf(owed.home())));
        return Stream.concat(Stream.of(own), others)
                .map(each -> each.job().name())
                .toList();
    }

    /** The job that announced an erasure may have finished it, be forgotten, or be absent after the restore of another's bundle. */
    private boolean answersFor(Erasure erasure) {
        JobState announcer = scanned.session().ledger.find(erasure.job());
        return erasure.job().equals(scanned.job().job().name())
                || announcer == null
                || announcer.custody().erasures().stream()
                        .noneMatch(each -> each.id().equals(erasure.id()) && !each.finished());
    }

    /** Where the selector is lost, only the digests can show that the rows are gone. */
    private boolean isDone(Erasure erasure, ErasedRows.Found found, SelectedSums pending) {
        OpenErasures open = scanned.open();
        String id = erasure.id();

        boolean gone = pending.lost().contains(id)
                ? answersFor(erasure)
                        && pending.left().isEmpty()
                        && found.records().stream().noneMatch(each -> open.precedes(each.record(), id))
                : !pending.left().containsKey(id);
        return gone && open.custody().lineage(found.unproved()).stream().noneMatch(each -> open.precedes(each, id));
    }
}
