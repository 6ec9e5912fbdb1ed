package shardproof.control.custody.erase;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Multimaps;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.control.custody.proof.ArchiveLists;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.ledger.ErasureCommand;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.row.Column;
import shardproof.rules.Terms;
import shardproof.rules.custody.ClosedLists;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.Obligation;
import shardproof.task.ErasedList;
import shardproof.task.ErasureTask;
import shardproof.task.ListIndex;
import shardproof.task.ListedPieces;
import shardproof.task.StoredSelector;
import shardproof.task.Task;

/** Has workers write the lists of erased rows. Only the names of their pieces come to the leader. */
record RowLists(ScannedArchive scanned) {
    /** A job with so many lists of closed erasures gets one in their place. */
    static final int MOST_CLOSED = 8;

    /** Lists the rows that a selection picks in the scanned archive. */
    CompletableFuture<ErasedList> of(StoredSelector selection, String key) {
        List<String> ranges = rangeColumns();
        return inBatches(scans ->
                        new ErasureTask.ListSelected(scans, scanned.search().scanned(), selection, key, ranges))
                .thenCompose(sections -> {
                    Map<Integer, Long> rows = new TreeMap<>();
                    new ListIndex(sections)
                            .pieces()
                            .forEach(piece ->
                                    piece.rows().forEach((shard, count) -> rows.merge(shard, count, Long::sum)));
                    return store(List.of(), sections)
                            .thenApply(index -> new ErasedList(
                                    key,
                                    List.of(index),
                                    ErasedList.placingOf(scanned.job().job()),
                                    rows));
                });
    }

    /** Takes the rows off a new list that only resemble the selected ones. */
    CompletableFuture<ErasedList> sparing(ErasedList list, StoredSelector selection) {
        StoredSelector listed = StoredSelector.ofList(selection.erasure(), list).as(StoredSelector.Use.CLOSED);
        return rangeColumns().isEmpty() && !scanned.job().job().keysRepeat()
                ? completedFuture(list)
                : inBatches(scans -> new ErasureTask.ListUnselected(
                                scans, scanned.search().scanned(), listed, selection))
                        .thenCompose(others -> others.isEmpty()
                                ? completedFuture(list)
                                : store(list.indexes(), others).thenApply(list::withIndex));
    }

    /**
     * Takes the rows of some shards or tenants that are back out of the archive's closed lists. That holds for this job only, so it gets
     * a copy of another job's list. Its own lists come first, since such a copy may join one of them.
     */
    CompletableFuture<List<ClosedLists.Replacement>> accepting(List<Integer> shards, List<String> tenants) {
        return Futures.each(
                        ArchiveLists.withSources(
                                        scanned.session().ledger,
                                        scanned.job(),
                                        scanned.open().custody())
                                .all()
                                .reversed()
                                .stream()
                                .filter(list -> !tenants.isEmpty()
                                        || shards.stream()
                                                .anyMatch(shard -> list.concerns(
                                                        scanned.job().job(), shard)))
                                .toList(),
                        list -> inBatches(scans -> new ErasureTask.ListAccepted(
                                        scans, scanned.search().scanned(), list, shards, tenants))
                                .thenCompose(back -> back.isEmpty()
                                        ? completedFuture(Optional.<ClosedLists.Replacement>empty())
                                        : replace(List.of(list.as(null)), back)
                                                .thenApply(change -> list.use() == StoredSelector.Use.BORROWED
                                                        ? new ClosedLists.Replacement(List.of(), change.after())
                                                        : change)
                                                .thenApply(Optional::of)))
                .thenApply(each -> each.stream().flatMap(Optional::stream).toList());
    }

    /** Folds the job's closed lists of each key into one, once they are many. Whatever goes wrong is left to the next erasure. */
    CompletableFuture<?> fold() {
        JobState job = scanned.session().state();
        var byKey = Multimaps.index(
                job.custody().closedLists().all().stream()
                        .filter(list -> !list.isUnlisted())
                        .toList(),
                each -> requireNonNull(each.list()).key());
        return Futures.inTurn(
                Multimaps.asMap(byKey).values().stream()
                        .filter(lists -> lists.size() >= MOST_CLOSED)
                        .toList(),
                lists -> TaskFailures.succeeds(replace(lists, List.of())
                                .thenCompose(folded -> new ErasureLog(scanned.session())
                                        .append(new ErasureCommand.FoldLists(
                                                job.job().name(), folded)))
                                .thenRun(() -> {}))
                        .thenRun(() -> {}));
    }

    /**
     * Gives each of the job's erasures from before ledger format 12 a list of the rows that it has yet to take, unless its selection is lost.
     * The list replaces the selection for good, so it waits for an archive that is {@code whole}, and has not been left for another.
     */
    CompletableFuture<?> upgrade(Predicate<Erasure> whole) {
        JobState job = scanned.session().state();
        var log = new ErasureLog(scanned.session());
        return Futures.inTurn(
                job.custody().erasures().stream()
                        .filter(open -> open.selector().list() == null && whole.test(open))
                        .filter(_ -> !MoveRule.isVacated(
                                job.job(),
                                job.custody(),
                                scanned.session().ledger.custodies()))
                        .toList(),
                open -> {
                    String key = requireNonNullElse(scanned.session().ledger.find(open.job()), job)
                            .context()
                            .hashKey();
                    return scanned.session()
                            .offLoop(() -> log.read(open)
                                    .map(selector -> selector.selection().fingerprint(key)))
                            .thenCompose(request -> request.isEmpty()
                                    ? Futures.done()
                                    : of(open.selector(), key)
                                            .thenCompose(list -> log.append(new ErasureCommand.ListErasure(
                                                    job.job().name(),
                                                    StoredSelector.ofList(open.id(), list),
                                                    request.get())))
                                            .thenCompose(listed -> log.sweep(requireNonNull(
                                                    open.selector().folder()))));
                });
    }

    /** The job's names for the columns by which any job of its files has a range, or had one for rows that are still owed. */
    private List<String> rangeColumns() {
        Job own = scanned.job().job();
        Home archive = scanned.job().home(null);
        Ledger ledger = scanned.session().ledger;
        Stream<Terms> jobs = ledger.states().stream()
                .filter(job -> !job.temporary() && !job.home(null).isApartFrom(archive))
                .map(JobState::terms);
        Stream<Terms> owed = ledger.custodies().stream()
                .flatMap(custody -> custody.open().stream())
                .filter(each -> each.terms().range() != null && !each.home().isApartFrom(archive))
                .map(Obligation::terms);
        Set<String> stored = Stream.concat(jobs, owed)
                .flatMap(terms -> Stream.ofNullable(terms.range())
                        .flatMap(range -> terms.archiveSettings().namesInFiles(range.column()).stream()))
                .collect(Collectors.toSet());
        return Column.names(own.columns()).stream()
                .filter(name -> !Collections.disjoint(own.archiveSettings().namesInFiles(name), stored))
                .toList();
    }

    private CompletableFuture<ClosedLists.Replacement> replace(
            List<StoredSelector> lists, List<ListIndex.Section> further) {
        ErasedList all = lists.stream()
                .map(each -> requireNonNull(each.list()))
                .reduce(ErasedList::plus)
                .orElseThrow();
        return store(all.indexes(), further)
                .thenApply(index -> new ClosedLists.Replacement(
                        lists, StoredSelector.ofList(lists.getLast().erasure(), all.withIndex(index))));
    }

    private CompletableFuture<String> store(List<String> indexes, List<ListIndex.Section> further) {
        return scanned.sides()
                .failures()
                .watch(scanned.session().run(new ErasureTask.StoreList(indexes, further)))
                .thenApply(stored -> stored.names().getFirst());
    }

    private CompletableFuture<List<ListIndex.Section>> inBatches(Function<List<Task.Stored>, Task<ListedPieces>> task) {
        Session session = scanned.session();
        return scanned.sides()
                .failures()
                .all(scanned.archive().scans().batches(scanned.sides().listing().bytes()).stream()
                        .map(batch -> session.scans.watchSecondRead(
                                FileRole.ARCHIVE, session.run(task.apply(batch.stored()))))
                        .toList())
                .thenApply(parts ->
                        parts.stream().flatMap(part -> part.sections().stream()).toList());
    }
}
