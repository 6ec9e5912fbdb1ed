package shardproof.control.custody.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static shardproof.control.runtime.Procedures.await;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import shardproof.common.Code;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.scans.Meter;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.ManifestInspector;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.reconcile.Digest;
import shardproof.rules.Judge;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.OwedRows;
import shardproof.task.Result;
import shardproof.task.SelectedSums;

/**
 * A job's archive as one listing has found it, with the erasures that were open then.
 *
 * @param fence {@link Fence#obligations} from before {@code open} was read
 */
public record ScannedArchive(ScanStage sides, ScanStage.Archive archive, OpenErasures open, long fence) {
    /** Reads only the files that no kept scan has. */
    public static CompletableFuture<ScannedArchive> of(Session session, ListingSnapshot listing) {
        return scan(session, listing).thenCompose(ScannedArchive::withAllErasures);
    }

    private static CompletableFuture<ScannedArchive> scan(Session session, ListingSnapshot listing) {
        var sides = new ScanStage(session, listing, new TaskFailures(), new ManifestInspector(session), new Meter());
        return forgettingLosses(sides, sides.archive()).thenApply(archive -> {
            if (!sides.coverage(archive).isComplete(0)) {
                throw new TaskFailedException(Result.Refused.of(Judge.NOT_COVERED));
            }
            return of(sides, archive);
        });
    }

    /** What the open erasures leave of obligations that are about to be recorded on this listing, with these moves of homes. */
    public static CompletableFuture<List<Heir>> remaindersOf(
            Session session, ListingSnapshot listing, List<Obligation> added, Map<String, Home> moving) {
        List<Integer> unchecked = uncheckedAmong(session, added);
        return !session.ledger.hasOpenErasures() && unchecked.isEmpty()
                ? completedFuture(List.of())
                : scan(session, listing)
                        .thenCompose(
                                own -> own.requireNoneBack(unchecked, added).thenCompose(clean -> own.reached(moving)))
                        .thenCompose(scanned -> {
                            if (scanned.open.all().isEmpty()) {
                                return completedFuture(List.of());
                            }
                            ErasedRows rows =
                                    scanned.search(scanned.open.custody().plus(added));
                            return scanned.watch(rows.pending()
                                            .thenAccept(pending -> scanned.requireLists(added, pending))
                                            .thenCompose(listed -> rows.find(added)))
                                    .thenApply(found -> Lists.transform(rows.made(), ErasedRows.Made::remainder));
                        });
    }

    /** For an archive that a round has scanned, with only the erasures that its job keeps. */
    public static ScannedArchive of(ScanStage sides, ScanStage.Archive archive) {
        Session session = sides.session();
        long fence = session.ledger.fence().obligations();
        return new ScannedArchive(sides, archive, session.ledger.openErasures(session.state()), fence);
    }

    /** With the erasures that are open now, and also those of other jobs that apply here. */
    public CompletableFuture<ScannedArchive> withAllErasures() {
        return reached(Map.of());
    }

    private CompletableFuture<ScannedArchive> reached(Map<String, Home> moving) {
        ScannedArchive now = of(sides, archive);
        return watch(new ErasureReach(sides, archive, moving).beside(now.open))
                .thenApply(all -> new ScannedArchive(sides, archive, all, now.fence));
    }

    /** Fails as {@code step} does, but first drops the results whose objects it has missed, so that a new attempt makes them again. */
    public <T> CompletableFuture<T> watch(CompletableFuture<T> step) {
        return forgettingLosses(sides, step);
    }

    /** The same for a step of a procedure. */
    public <T> T watch(Supplier<T> step) {
        return await(watch(session().environment.procedures().call(step)));
    }

    /** See {@link ScanStage#again}. */
    public ScannedArchive again() {
        return new ScannedArchive(sides.again(), archive, open, fence);
    }

    /** A search for the job's own records. */
    public ErasedRows search() {
        return search(open.custody());
    }

    /** A search for any job's records, under the same erasures. */
    public ErasedRows search(Custody custody) {
        return new ErasedRows(sides, archive, new OpenErasures(open.all(), custody));
    }

    public Session session() {
        return sides.session();
    }

    public JobState job() {
        return sides.listing().state();
    }

    /** The digest of all of a shard's rows, once the open erasures are carried out. */
    public CompletableFuture<Digest> rowsOf(int shard, SelectedSums pending) {
        return sides.compare(shard, ScanStage.Source.NONE, archive)
                .thenApply(
                        found -> found.archive().minus(pending.changeOf(shard).taken()));
    }

    /** The shards that are about to owe new rows on a verdict which may not have been held against another job's lists, as in a migration. */
    private static List<Integer> uncheckedAmong(Session session, List<Obligation> added) {
        JobState job = session.state();
        Custody custody = job.custody();
        ArchiveLists lists = ArchiveLists.of(session.ledger, job, custody.plus(added));
        return added.stream()
                .filter(each ->
                        lists.shared() && !lists.in(job, List.of(each.shard())).isEmpty())
                .filter(each -> custody.open(each.shard()).stream()
                        .noneMatch(owed -> owed.kind().compareTo(each.kind()) >= 0 && each.hasRowsOf(owed)))
                .map(Obligation::shard)
                .toList();
    }

    private CompletableFuture<Void> requireNoneBack(List<Integer> shards, List<Obligation> added) {
        var after = new OpenErasures(open.all(), open.custody().plus(added));
        return watch(new ListCheck(sides, archive, after).listedReturns(shards))
                .thenAccept(found -> found.forEach((shard, erased) -> {
                    if (erased == OwedRows.Erased.BACK) {
                        throw TaskFailedException.finding(ErasureRule.ofReturnedRows(shard));
                    }
                }));
    }

    /** Rows that pass the gate for the first time would stay owed, if a lost list has them. */
    private void requireLists(List<Obligation> added, SelectedSums pending) {
        List<String> lost = added.stream()
                .filter(each -> open.custody().open(each.shard()).stream().noneMatch(each::hasRowsOf))
                .flatMap(each -> open.lostIn(job().job(), each.shard(), pending.lost()).stream())
                .distinct()
                .toList();
        if (!lost.isEmpty()) {
            throw TaskFailedException.finding(ErasureRule.withoutList(Code.UNACCOUNTED, lost));
        }
    }

    private static <T> CompletableFuture<T> forgettingLosses(ScanStage sides, CompletableFuture<T> step) {
        return step.exceptionallyCompose(failure -> sides.failures().anyLost()
                ? sides.session().forgetObjects(sides.failures().lost).thenCompose(forgotten -> step)
                : step);
    }
}
