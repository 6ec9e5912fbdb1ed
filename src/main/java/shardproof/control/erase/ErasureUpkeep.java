package shardproof.control.erase;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import shardproof.control.listing.Housekeeping;
import shardproof.control.listing.ListingSnapshot;
import shardproof.control.proof.ErasedRows;
import shardproof.control.proof.ScannedArchive;
import shardproof.control.session.Futures;
import shardproof.control.session.Session;
import shardproof.control.session.TaskFailures;
import shardproof.job.FileRole;
import shardproof.ledger.ErasureCommand;
import shardproof.ledger.JobState;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.OpenErasures;
import shardproof.task.SelectedSums;

/** Gives new records their remainders, and closes the erasures that have been carried out. */
public record ErasureUpkeep(ScannedArchive scanned, String caller) {
    /** For the end of a run. Whatever goes wrong is left to the next one. */
    public static CompletableFuture<?> after(
            Session session, ListingSnapshot listing, Housekeeping housekeeping, String caller) {
        JobState job = session.state();
        return job.temporary() || session.ledger.openErasures(job).all().isEmpty()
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
                    List<String> done = scanned.open().all().stream()
                            .filter(erasure -> isDone(erasure, found, pending))
                            .map(Erasure::id)
                            .toList();
                    return record(rows.made(), log).thenCompose(recorded -> log.close(done));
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

    /** The job that announced an erasure may be forgotten, or absent after the restore of another's bundle. */
    private boolean answersFor(Erasure erasure) {
        return erasure.job().equals(scanned.job().job().name())
                || scanned.session().ledger.find(erasure.job()) == null;
    }

    /** Where the selector is lost, only the digests can show that the rows are gone. */
    private boolean isDone(Erasure erasure, ErasedRows.Found found, SelectedSums pending) {
        OpenErasures open = scanned.open();
        String id = erasure.id();
        boolean seesAll = erasure.job().equals(scanned.job().job().name())
                || (erasure.archive().hasFolderOf(scanned.job().home(null))
                        && !scanned.session().ledger.hasMoved(erasure));
        boolean gone = pending.lost().contains(id)
                ? answersFor(erasure)
                        && pending.left().isEmpty()
                        && found.records().stream().noneMatch(each -> open.precedes(each.record(), id))
                : !pending.left().containsKey(id);
        return seesAll
                && gone
                && open.custody().lineage(found.unproved()).stream().noneMatch(each -> open.precedes(each, id));
    }
}
