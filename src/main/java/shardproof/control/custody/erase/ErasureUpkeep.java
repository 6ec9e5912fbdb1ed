package shardproof.control.custody.erase;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static shardproof.control.runtime.Procedures.await;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.control.custody.proof.ErasedRows;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.control.listing.ChangeDetector;
import shardproof.control.listing.Housekeeping;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.ledger.ErasureCommand;
import shardproof.ledger.JobState;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.OutdatingRule;
import shardproof.rules.custody.Provable;
import shardproof.task.SelectedSums;

/** Gives new records their tallies and remainders, and closes the erasures that have been carried out. */
public final class ErasureUpkeep {
    private final ScannedArchive scanned;
    private final ArchiveLook look;
    private final ErasedRows rows;

    ErasureUpkeep(ScannedArchive scanned, ArchiveLook look) {
        this.scanned = scanned;
        this.look = look;
        rows = scanned.search();
    }

    /** For the end of a run. */
    public static void after(
            Session session,
            ChangeDetector detector,
            ListingSnapshot listing,
            Housekeeping housekeeping,
            String caller) {
        var look = new ArchiveLook(session, detector, housekeeping, caller);
        JobState job = session.state();
        List<Provable> topUps = TopUpTallies.uncounted(job);
        if (job.temporary() || (topUps.isEmpty() && !session.ledger.hasOpenErasures())) {
            return;
        }
        try {
            ScannedArchive scanned = look.scan(listing, List.of(FileRole.ARCHIVE));
            scanned.watch(() -> {
                await(TopUpTallies.count(scanned, topUps));
                new ErasureUpkeep(topUps.isEmpty() ? scanned : await(scanned.withAllErasures()), look).run();
                return true;
            });
        } catch (TaskFailedException _) {
            // The next run tries again.
        }
    }

    void run() {
        if (scanned.open().all().isEmpty()) {
            return;
        }
        var log = new ErasureLog(scanned.session());
        List<JobState> others =
                scanned.session().ledger.others(scanned.job().job().name());
        ErasedRows.Found found = await(find());
        SelectedSums pending = await(rows.pending());
        record(rows.made(), log);
        await(new MissingTallies(scanned).count(found, pending));

        Map<String, Boolean> finished = confirmed(readAgain(finished(found, pending)));
        await(log.finish(await(Futures.each(seenWhole(found), job -> note(job, found, finished, others))), finished));
        await(new RowLists(scanned).upgrade(open -> isAllThere(open, found)));
        await(new RowLists(scanned).fold());
    }

    /** The job of their new home answers for the obligations that a release has moved. */
    private CompletableFuture<ErasedRows.Found> find() {
        return rows.find(scanned.open().custody().open().stream()
                .filter(MoveRule.hasLeft(
                                scanned.job().job(), scanned.session().ledger.custodies())
                        .negate())
                .toList());
    }

    /** By open erasure, whether it has been carried out. */
    private Map<String, Boolean> finished(ErasedRows.Found found, SelectedSums pending) {
        Map<String, Boolean> finished = new TreeMap<>();
        scanned.open()
                .all()
                .forEach(each -> finished.put(each.id(), isAllThere(each, found) && isDone(each, found, pending)));
        return finished;
    }

    /** No digest misses a listed row that nobody owes, so one wrong hash would close its erasure. */
    private Map<String, Boolean> readAgain(Map<String, Boolean> finished) {
        if (!finished.containsValue(true)) {
            return finished;
        }
        SelectedSums again = await(scanned.again().search().pending());
        return Maps.toMap(finished.keySet(), id -> finished.getOrDefault(id, false) && hasNoneLeft(again, id));
    }

    private Map<String, Boolean> confirmed(Map<String, Boolean> finished) {
        if (!finished.containsValue(true)) {
            return finished;
        }
        return look.again(scanned, finished, second -> {
            var upkeep = new ErasureUpkeep(second, look);
            Map<String, Boolean> now = await(upkeep.find().thenCombine(upkeep.rows.pending(), upkeep::finished));
            return Maps.toMap(finished.keySet(), id -> finished.getOrDefault(id, false) && now.getOrDefault(id, false));
        });
    }

    /** The records of another job are looked for only once an erasure is done. The {@code others} are as they were before the look. */
    private CompletableFuture<ErasureCommand.FinishErasures> note(
            String job, ErasedRows.Found own, Map<String, Boolean> finished, List<JobState> others) {
        Custody custody = scanned.session().ledger.state(job).custody();
        Set<String> done = Maps.filterEntries(
                        finished, each -> each.getValue() && custody.erasure(each.getKey()) != null)
                .keySet();
        return (done.isEmpty() || job.equals(scanned.job().job().name())
                        ? completedFuture(own)
                        : scanned.search(custody).find(custody.open()))
                .thenApply(found -> {
                    List<Provable> records = Lists.transform(found.records(), ErasedRows.Picked::record);
                    // The scanning job may be unable to select the rows that such a record still has.
                    Set<String> gone = Sets.filter(done, id -> lacksItsRows(OpenErasures.of(custody), found, id));
                    return new ErasureCommand.FinishErasures(
                            List.of(job),
                            Maps.toMap(finished.keySet(), gone::contains),
                            Maps.toMap(gone, id -> OutdatingRule.byErasure(custody, id, records)),
                            job.equals(scanned.job().job().name()) ? null : verified(job, others));
                });
    }

    private static Map<Integer, Long> verified(String job, List<JobState> states) {
        return states.stream()
                .filter(state -> state.job().name().equals(job))
                .findFirst()
                .map(ErasureCommand.FinishErasures::verifiedIn)
                .orElse(Map.of());
    }

    private void record(List<ErasedRows.Made> made, ErasureLog log) {
        if (made.isEmpty()) {
            return;
        }
        var command = new ErasureCommand.Subtract(
                scanned.fence(),
                null,
                null,
                List.of(),
                Lists.transform(made, ErasedRows.Made::remainder),
                Set.of(),
                Set.of(),
                List.of(),
                null,
                scanned.session().environment.stamp(look.caller()),
                null);
        Map<String, String> tallies =
                await(new Tallies(scanned).ofRemainders(scanned.open().custody(), made));
        await(log.subtract(command, tallies));
    }

    /** The scanned job, and those that cannot or need not look: their rows were moved into its archive, or they owe none and read it alike. */
    private List<String> seenWhole(ErasedRows.Found found) {
        // Only rows show that the archive at this path is still the one that the jobs shared.
        boolean proved = found.hasRows() || scanned.open().custody().erasures().isEmpty();
        JobState own = scanned.job();
        Home here = own.home(null);
        Stream<JobState> others = scanned.session().ledger.others(own.job().name()).stream()
                .filter(other -> other.custody().open().isEmpty()
                        ? here.covers(other.home(null))
                                && own.job().columns().containsAll(other.job().columns())
                                && here.settings()
                                        .ofReading()
                                        .equals(other.job().archiveSettings().ofReading())
                                && (own.job().range() == null
                                        || own.job().range().equals(other.job().range()))
                        : proved
                                && !here.hasFolderOf(other.home(null))
                                && other.custody().open().stream().allMatch(owed -> here.holds(owed.home())));
        return Stream.concat(Stream.of(own), others)
                .map(each -> each.job().name())
                .toList();
    }

    /** Listed rows that are missing together with others may only be unmounted. No digest would show that where nothing is owed. */
    private boolean isAllThere(Erasure erasure, ErasedRows.Found found) {
        ListingSnapshot listing = scanned.sides().listing();
        return found.unproved().isEmpty()
                && !listing.refusals().containsKey(FileRole.ARCHIVE)
                && !(scanned.open().custody().open().isEmpty()
                        && erasure.job().equals(scanned.job().job().name())
                        && listing.chunks().get(FileRole.ARCHIVE).isEmpty());
    }

    /** One whose list is lost stays open, since no digest shows the rows that nobody owed. */
    private boolean isDone(Erasure erasure, ErasedRows.Found found, SelectedSums pending) {
        String id = erasure.id();
        return hasNoneLeft(pending, id) && lacksItsRows(scanned.open(), found, id);
    }

    private static boolean hasNoneLeft(SelectedSums pending, String id) {
        return !pending.lost().contains(id) && !pending.left().containsKey(id);
    }

    /** Whether no record from before the erasure was found, and none is missing. */
    private static boolean lacksItsRows(OpenErasures open, ErasedRows.Found found, String id) {
        return found.records().stream().noneMatch(each -> open.precedes(each.record(), id))
                && open.custody().lineage(found.unproved()).stream().noneMatch(each -> open.precedes(each, id));
    }
}
