package shardproof.control.erase;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import shardproof.control.proof.ErasedRows;
import shardproof.control.proof.ScannedArchive;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.job.Selector;
import shardproof.job.ShardRule;
import shardproof.ledger.JobState;
import shardproof.rules.Placing;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.Remainder;
import shardproof.task.StoredSelector;

/** Subtracts the rows that are about to be erased from the records that one job's scans can find. */
record Announcement(ScannedArchive scanned, Selector selector, StoredSelector stored, Subtraction total) {
    /** Counts the selected rows, unless another job has in the same files, and holds the selector against those of the open erasures. */
    CompletableFuture<?> examine() {
        if (total.hasCounted(scanned.job().job())) {
            return Futures.done();
        }
        var log = new ErasureLog(scanned.session());
        return scanned.search()
                .selectedAnew(stored)
                .thenCompose(selected -> {
                    scanned.sides()
                            .failures()
                            .requireNoneLost(
                                    selected.lost().contains(stored.erasure()) ? List.of(stored.sha256()) : List.of());
                    total.count(scanned.job().job(), selected.selected().getOrDefault(stored.erasure(), 0L));
                    if (!selected.left().isEmpty()) {
                        total.anyLeft = true;
                        total.sharers.add(scanned.job().job().name());
                    }
                    return scanned.search().pending();
                })
                .thenCompose(pending -> Futures.each(
                        // One with nothing left is open only because a dry run closes none, or a loss keeps it so.
                        scanned.open().all().stream()
                                .filter(open -> pending.left().containsKey(open.id()))
                                .toList(),
                        open -> scanned.session()
                                .offLoop(() ->
                                        log.read(open).map(other -> ErasureRule.clash(selector, open.id(), other)))
                                .thenAccept(clash -> clash.ifPresent(total.refusals::add))));
    }

    /** For the obligations whose home lies in this archive. The scanning job's others count too, if they are found here. */
    CompletableFuture<Void> subtract(Custody custody, Home archive) {
        Predicate<Obligation> here = owed -> owed.home().hasFolderOf(archive);
        ErasedRows rows = scanned.search(custody);
        return rows.find(custody.open().stream()
                        .filter(here.or(owed -> scanned.open().custody().find(owed.id()) != null))
                        .toList())
                .thenCompose(found -> evenIfAnnouncedAgain(
                                custody, found.unproved().stream().filter(here).toList())
                        .thenCompose(this::refuse)
                        .thenCompose(judged -> rows.subtract(found.records(), stored))
                        .thenRun(() -> {
                            if (found.hasRows()) {
                                total.sharers.add(custody.open().getFirst().job());
                            }
                        }))
                .thenRun(() -> total.reduce(
                        custody,
                        Lists.transform(rows.made(), ErasedRows.Made::remainder),
                        heir -> Remainder.of(heir).erasures().contains(stored.erasure())))
                .thenCompose(done -> total.isToBeRecorded()
                        ? new Tallies(scanned)
                                .ofRemainders(custody, rows.made())
                                .thenAccept(total.tallies::putAll)
                        : Futures.done());
    }

    /** Those that stay unproved if this selector stands in for a lost one, whose rows may be half gone. */
    private CompletableFuture<List<Obligation>> evenIfAnnouncedAgain(Custody custody, List<Obligation> unproved) {
        JobState job = scanned.job();
        var again = Erasure.announced(
                stored,
                job.job().name(),
                job.home(null),
                !selector.selection().set().isEmpty());
        var erasures = new OpenErasures(
                Stream.concat(scanned.open().all().stream(), Stream.of(again)).toList(), custody);
        return scanned.search()
                .pending()
                .thenCompose(pending -> unproved.isEmpty() || pending.lost().isEmpty()
                        ? completedFuture(unproved)
                        : new ErasedRows(scanned.sides(), scanned.archive(), erasures)
                                .find(unproved)
                                .thenApply(ErasedRows.Found::unproved));
    }

    private CompletableFuture<?> refuse(List<Obligation> unproved) {
        Session session = scanned.session();
        Placing placing = Placing.of(session.job);
        return unproved.isEmpty()
                ? Futures.done()
                : session.offLoop(() -> {
                            ShardRule rule = scanned.rule();
                            return unproved.stream()
                                    .filter(owed -> ErasureRule.mayHold(
                                            owed,
                                            selector,
                                            placing.equals(owed.terms().placing()) ? rule : null))
                                    .max(Comparator.comparing(Obligation::kind));
                        })
                        .thenAccept(first -> first.map(ErasureRule::unproved).ifPresent(total.refusals::add));
    }
}
