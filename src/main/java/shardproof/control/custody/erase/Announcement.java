package shardproof.control.custody.erase;

import static java.util.Objects.requireNonNull;
import static shardproof.control.runtime.Procedures.await;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
import shardproof.rules.custody.Remainder;
import shardproof.task.ErasedList;
import shardproof.task.SelectedSums;
import shardproof.task.StoredSelector;

/** Lists the rows that are about to be erased, and subtracts them from the records that one job's scans can find.
 *
 * @param key that of the list
 */
record Announcement(ScannedArchive scanned, Selector selector, StoredSelector stored, String key, Subtraction total) {
    /** Counts the selected rows as the scanning job reads them, and holds them against the lists of the open erasures. */
    void examine() {
        SelectedSums selected = selected();
        if (selected.lost().contains(stored.erasure())) {
            scanned.sides().failures().requireNoneLost(List.of(requireNonNull(stored.sha256())));
        }
        total.counts.add(partOf(selected.selected()));
        if (!selected.left().isEmpty()) {
            total.left.add(partOf(selected.left()));
            total.sharers.add(scanned.job().job().name());
        }
        total.exceeded.addAll(selected.exceeded());
        SelectedSums pending = await(scanned.search().pending());
        await(Futures.each(scanned.open().all(), open -> holdAgainst(open, selected, pending)));
    }

    /** Adds the selected rows of this archive to the list, unless the erasure will not be recorded. */
    void list() {
        if (total.isToBeRecorded() && !(total.left.isEmpty() && total.obligations.isEmpty())) {
            var lists = new RowLists(scanned);
            ErasedList own = await(lists.of(stored, key));
            // Otherwise a row's identity has all that selects it.
            if (!Collections.disjoint(
                    selector.selection().selectsBy(), selector.selection().redacted())) {
                own = await(lists.sparing(own, stored));
            }
            if (Set.copyOf(selector.folders().values()).size() > 1
                    || !selector.beside().isEmpty()) {
                own = own.withJobs(selector.folders().keySet());
            }
            total.list = total.list == null ? own : total.list.plus(own);
        }
    }

    /** For the obligations of a job that names this archive, or a part of it. */
    void subtractOwn(JobState job) {
        Job own = job.job();
        ErasureRule.requireRedactable(selector.in(own), own.name(), own.key(), own.range(), own.archiveSettings());
        Custody custody = job.custody();
        Predicate<Obligation> moved =
                MoveRule.hasLeft(job.job(), scanned.session().ledger.custodies());
        // Rows that the job has never been seen to hold here are lost too, as its audit says.
        subtract(custody, moved.negate(), _ -> true);
    }

    /** For those of forgotten jobs, and of jobs whose archives have been released into this one. */
    void subtractGuests() {
        Ledger ledger = scanned.session().ledger;
        Home archive = scanned.job().home(null);
        Stream<Custody> elsewhere = ledger.others(scanned.job().job().name()).stream()
                .filter(other -> !other.home(null).hasFolderOf(archive))
                .map(JobState::custody);
        for (Custody custody : Stream.concat(
                        elsewhere, Stream.of(ledger.custodies().getLast()))
                .toList()) {
            // A forgotten job may have left no digest, and nothing can be subtracted from that.
            subtract(custody, owed -> archive.holds(owed.home()), owed -> owed.digest() != null);
        }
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

    /** A wrong hash would stay in the remainders, and every later audit would miss rows, so two reads must agree. */
    private SelectedSums selected() {
        SelectedSums one = await(scanned.search().selectedAnew(stored));
        if (total.dryRun) {
            return one;
        }
        SelectedSums other = await(scanned.again().search().selectedAnew(stored));
        List<Integer> wrong = Sets.union(one.changes().keySet(), other.changes().keySet()).stream()
                .filter(shard -> !one.changeOf(shard).equals(other.changeOf(shard)))
                .toList();
        return wrong.isEmpty() ? one : await(scanned.session().disputes.<SelectedSums>startAgain(wrong));
    }

    private SelectedCount.Part partOf(Map<String, Long> byErasure) {
        Job job = scanned.job().job();
        return new SelectedCount.Part(
                job,
                scanned.job().home(null),
                selector.byRange() ? job.range() : null,
                byErasure.getOrDefault(stored.erasure(), 0L));
    }

    private CompletableFuture<Void> holdAgainst(Erasure open, SelectedSums selected, SelectedSums pending) {
        Job job = scanned.job().job();
        // One with nothing left is open in a dry run only because that closes none.
        if (selected.met().contains(open.id())
                && (open.redacts() || !selector.selection().set().isEmpty())
                && (!total.dryRun || pending.left().containsKey(open.id()))) {
            total.clashing.add(open.id());
        }
        ErasedList list = open.selector().list();
        return scanned.session()
                .offLoop(() -> list != null
                        && selector.selection().fingerprint(list.key()).equals(open.request()))
                .thenAccept(alike -> {
                    if (alike
                            && job.name().equals(selector.named().getFirst())
                            && scanned.open().custody().erasure(open.id()) != null) {
                        total.alike = open.id();
                        total.exceeded.addAll(pending.lost());
                    }

                    total.requireLists(
                            scanned, alike ? job.shards() : selected.changes().keySet(), pending);
                });
    }

    /** Looks for the {@code sought} obligations, and refuses if one that is {@code expected} here is not found. */
    private void subtract(Custody custody, Predicate<Obligation> sought, Predicate<Obligation> expected) {
        ErasedRows rows = scanned.search(custody);
        List<Obligation> open = custody.open().stream()
                .filter(sought)
                .filter(owed -> !total.found.contains(owed.id()))
                .toList();
        open.forEach(owed -> ErasureRule.requireRedactable(
                selector.in(scanned.job().job()),
                owed.job(),
                owed.terms().key(),
                owed.terms().range(),
                owed.home().settings()));
        ErasedRows.Found found = await(rows.find(open));
        await(rows.subtract(found.records(), stored));
        SelectedSums pending = await(rows.pending());

        List<Obligation> missing = found.unproved().stream().filter(expected).toList();
        total.requireLists(scanned, Lists.transform(missing, Obligation::shard), pending);
        refuse(missing);
        open.forEach(owed -> total.found.add(owed.id()));
        found.unproved().forEach(owed -> total.found.remove(owed.id()));
        if (found.hasRows()) {
            total.sharers.add(custody.open().getFirst().job());
        }
        total.reduce(
                custody,
                Lists.transform(rows.made(), ErasedRows.Made::remainder),
                heir -> Remainder.of(heir).erasures().contains(stored.erasure()));
        if (total.isToBeRecorded()) {
            total.tallies.putAll(await(new Tallies(scanned).ofRemainders(custody, rows.made())));
        }
    }

    private void refuse(List<Obligation> unproved) {
        unproved.stream()
                .max(Comparator.comparing(Obligation::kind))
                .map(ErasureRule::unproved)
                .ifPresent(total.refusals::add);
    }
}
