package shardproof.control.custody.erase;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.control.custody.proof.ErasedRows;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.control.runtime.Futures;
import shardproof.job.Job;
import shardproof.job.Selector;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.Remainder;
import shardproof.task.SelectedSums;
import shardproof.task.StoredSelector;

/** Subtracts the rows that are about to be erased from the records that one job's scans can find. */
record Announcement(ScannedArchive scanned, Selector selector, StoredSelector stored, Subtraction total) {
    /** Counts the selected rows as the scanning job reads them, and holds the selector against those of the open erasures. */
    CompletableFuture<?> examine() {
        total.covered.clear();
        Job job = scanned.job().job();
        return scanned.search()
                .selectedAnew(stored)
                .thenCompose(selected -> {
                    scanned.sides()
                            .failures()
                            .requireNoneLost(
                                    selected.lost().contains(stored.erasure()) ? List.of(stored.sha256()) : List.of());
                    total.counts.add(partOf(selected.selected()));
                    if (!selected.left().isEmpty()) {
                        total.left.add(partOf(selected.left()));
                        total.sharers.add(job.name());
                    }
                    return scanned.search().pending();
                })
                .thenCompose(pending -> Futures.each(scanned.open().all(), open -> holdAgainst(open, pending)));
    }

    /** For the obligations of a job that names this archive, or a part of it. */
    CompletableFuture<Void> subtractOwn(JobState job) {
        Custody custody = job.custody();
        Predicate<Obligation> moved =
                MoveRule.hasLeft(job.job(), scanned.session().ledger.custodies());
        // Rows that the job has never been seen to hold here are lost too, as its audit says.
        return subtract(custody, moved.negate(), _ -> true);
    }

    /** For those of forgotten jobs, and of jobs whose archives have been released into this one. */
    CompletableFuture<Void> subtractGuests() {
        Ledger ledger = scanned.session().ledger;
        Home archive = scanned.job().home(null);
        Stream<Custody> elsewhere = ledger.others(scanned.job().job().name()).stream()
                .filter(other -> !other.home(null).hasFolderOf(archive))
                .map(JobState::custody);
        return Futures.inTurn(
                Stream.concat(elsewhere, Stream.of(ledger.custodies().getLast()))
                        .toList(),
                custody -> subtract(
                        custody,
                        owed -> archive.holds(owed.home()),
                        // A forgotten job may have left no digest, and nothing can be subtracted from that.
                        owed -> owed.digest() != null));
    }

    /** Whether a later look shows no fewer selected rows. It may show more, since a live archive keeps gaining some. */
    CompletableFuture<Boolean> isBorneOutBy(ScannedArchive later) {
        return scanned.search()
                .selectedAnew(stored)
                .thenCombine(
                        later.search().selectedAnew(stored),
                        (then, now) -> partOf(now.selected()).rows()
                                >= partOf(then.selected()).rows());
    }

    private SelectedCount.Part partOf(Map<String, Long> byErasure) {
        Job job = scanned.job().job();
        return new SelectedCount.Part(
                job,
                scanned.job().home(null),
                selector.byRange() ? job.range() : null,
                byErasure.getOrDefault(stored.erasure(), 0L));
    }

    private CompletableFuture<Void> holdAgainst(Erasure open, SelectedSums pending) {
        Job job = scanned.job().job();
        Selector own = selector.in(job);

        return scanned.session()
                .offLoop(() -> new ErasureLog(scanned.session())
                        .read(open)
                        .map(other -> new Relation(
                                other.appliesTo(job) && selectAlike(own, other.in(job)),
                                ErasureRule.mayOverlap(own, other.in(job)),
                                other.appliesTo(job) && ErasureRule.covers(own, other.in(job)),
                                ErasureRule.clash(own, open.id(), other.in(job)))))
                .thenCompose(found -> {
                    if (found.isEmpty()) {
                        return noteLost(open);
                    }
                    Relation relation = found.get();
                    if (relation.covers()) {
                        total.covered.add(open.id());
                    }
                    if (relation.overlaps() && !open.redacts()) {
                        total.overlapping.add(open.id());
                    }
                    if (relation.same()
                            && job.name().equals(selector.named().getFirst())
                            && scanned.open().custody().erasure(open.id()) != null) {
                        total.repeated = open.id();
                    }
                    // One with nothing left is open only because a dry run closes none, or a loss keeps it so.
                    if (relation.clash() != null && pending.left().containsKey(open.id()) && !relation.same()) {
                        total.refusals.add(relation.clash());
                    }
                    return Futures.done();
                });
    }

    private CompletableFuture<Void> noteLost(Erasure open) {
        total.lost.add(open.id());
        return scanned.session().offLoop(selector.selection()::checkByte).thenAccept(check -> {
            if (check.equals(open.checkByte())) {
                total.again.add(open.id());
            }
        });
    }

    private static boolean selectAlike(Selector one, Selector other) {
        return one.selection().isSameAs(other.selection())
                && one.columns().equals(other.columns())
                && one.settings().equals(other.settings());
    }

    private record Relation(
            boolean same,
            boolean overlaps,
            boolean covers,
            @Nullable Refusal clash) {}

    /** Looks for the {@code sought} obligations, and refuses if one that is {@code expected} here is not found. */
    private CompletableFuture<Void> subtract(
            Custody custody, Predicate<Obligation> sought, Predicate<Obligation> expected) {
        ErasedRows rows = scanned.search(custody);
        List<Obligation> open = custody.open().stream()
                .filter(sought)
                .filter(owed -> !total.found.contains(owed.id()))
                .toList();
        return rows.find(open)
                .thenCompose(found -> evenIfAnnouncedAgain(
                                custody,
                                found.unproved().stream().filter(expected).toList())
                        .thenAccept(this::refuse)
                        .thenCompose(refused -> Futures.each(
                                total.overlapping.isEmpty() ? List.<ErasedRows.Picked>of() : found.records(),
                                each -> rows.mayHaveBegun(each).thenAccept(total.begun::addAll)))
                        .thenCompose(judged -> rows.subtract(found.records(), stored, total.covered))
                        .thenAccept(changed -> {
                            Job job = scanned.job().job();
                            total.owed.add(
                                    new SelectedCount.Part(job, scanned.job().home(null), job.range(), changed));
                            open.forEach(owed -> total.found.add(owed.id()));
                            found.unproved().forEach(owed -> total.found.remove(owed.id()));
                            if (found.hasRows()) {
                                total.sharers.add(custody.open().getFirst().job());
                            }
                        }))
                .thenRun(() -> total.reduce(
                        custody,
                        Lists.transform(rows.made(), ErasedRows.Made::remainder),
                        heir -> Remainder.of(heir).erasures().contains(stored.erasure())))
                .thenRun(() -> rows.made().stream()
                        .filter(made -> total.again.isEmpty()
                                && Remainder.of(made.remainder()).erasures().contains(stored.erasure()))
                        .forEach(made -> total.refuseOvertaking(scanned, custody, made.parent())))
                .thenCompose(done -> total.isToBeRecorded()
                        ? new Tallies(scanned)
                                .ofRemainders(custody, rows.made())
                                .thenAccept(total.tallies::putAll)
                        : Futures.done());
    }

    /** Those that stay unproved if this selector stands in for a lost one, whose rows may be half gone. */
    private CompletableFuture<List<Obligation>> evenIfAnnouncedAgain(Custody custody, List<Obligation> unproved) {
        JobState job = scanned.job();
        var again = Erasure.announced(stored, job.job().name(), job.home(null), selector.selection(), false);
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

    private void refuse(List<Obligation> unproved) {
        unproved.stream()
                .max(Comparator.comparing(Obligation::kind))
                .map(ErasureRule::unproved)
                .ifPresent(total.refusals::add);
    }
}
