package shardproof.control.custody.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.rules.Decision;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.DoubtfulAct;
import shardproof.rules.custody.FormerCustody;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Provable;
import shardproof.task.Chunk;
import shardproof.task.CustodyTask;
import shardproof.task.CustodyTask.Recognize.By;
import shardproof.task.Task;

/**
 * Finds the successor digests that may stand in for an obligation although 0.7.0 has left it in doubt. A verdict does if digests or manifests
 * show that it held the earlier rows. A remainder does if no act is in doubt.
 */
public final class UndoubtedHeirs {
    private final Session session;
    private final Custody custody;
    private final Map<CustodyTask.Recognize, CompletableFuture<Boolean>> searches = new HashMap<>();

    /** By a record's id, those of the verdicts that are not shown to hold its rows. */
    private final SetMultimap<String, String> unshown = HashMultimap.create();

    public UndoubtedHeirs(Session session, Custody custody) {
        this.session = session;
        this.custody = custody;
    }

    /** By id, what is left of the lineage of each obligation from which these doubts take a successor digest. */
    public CompletableFuture<Map<String, List<Provable>>> lineages(List<DoubtfulAct> doubts) {
        Map<Obligation, List<DoubtfulAct>> doubted = new LinkedHashMap<>();
        doubts.forEach(act -> act.obligations()
                .forEach(owed -> doubted.merge(
                        owed, List.of(act), (some, more) -> ImmutableList.copyOf(Iterables.concat(some, more)))));
        List<Obligation> mixed = doubts.stream()
                .filter(DoubtfulAct::isOfVerdicts)
                .flatMap(act -> act.obligations().stream())
                .toList();
        return Futures.each(custody.lineage(mixed), this::testHeirsOf).thenApply(tested -> {
            Map<String, List<Provable>> shortened = new LinkedHashMap<>();
            doubted.forEach((owed, acts) -> {
                List<Provable> left = lineage(owed, acts.stream().allMatch(DoubtfulAct::isOfVerdicts));
                if (left.size() < custody.lineage(owed).size()) {
                    shortened.put(owed.id(), left);
                }
            });
            return shortened;
        });
    }

    /** The ids of the obligations whose rows a round's archive is not shown to hold without the successor digests that are in doubt. */
    public CompletableFuture<Set<String>> unproved(
            List<DoubtfulAct> doubts, ScanStage sides, ScanStage.Archive archive) {
        return lineages(doubts).thenCompose(lineages -> {
            var prover = new Prover(
                    lineages.values(),
                    session.ledger.openErasures(sides.listing().state()));
            // The files of the last proof may be those of a doubted successor digest, so it proves nothing that they
            // are unchanged.
            return prover.byReading(
                            ScannedFiles.ofArchive(sides, archive),
                            Prover.Picks.BOTH,
                            new Readings(session.job)::own,
                            Map.of())
                    .thenApply(read -> Sets.filter(lineages.keySet(), id -> prover.proofOf(id) == null));
        });
    }

    private List<Provable> lineage(Obligation owed, boolean withRemainders) {
        Traverser<Provable> heirs = Traverser.forGraph(record -> Iterables.filter(
                custody.heirsOf(record),
                heir -> heir.remainder() == null ? !unshown.containsEntry(record.id(), heir.id()) : withRemainders));
        return ImmutableList.copyOf(heirs.breadthFirst(owed));
    }

    private CompletableFuture<?> testHeirsOf(Provable record) {
        return Futures.each(
                FormerCustody.uncheckedHeirs(custody, record),
                heir -> hadFilesOf(heir, record).thenApply(had -> had || unshown.put(record.id(), heir.id())));
    }

    /** Whether either side of a verdict had all files that it had in the earlier one. */
    private CompletableFuture<Boolean> hadFilesOf(Heir verdict, Provable earlier) {
        Decision.Basis now = verdict.basis();
        Decision.Basis then = earlier.basis();
        if (now == null || then == null || !verdict.isReadAs(earlier.terms(), earlier.hashKey())) {
            return completedFuture(false);
        }
        var archive = new CustodyTask.Recognize(
                List.of(),
                List.of(then.archiveNode()),
                List.of(),
                List.of(now.archiveNode()),
                By.CONTENT,
                null,
                List.of());
        List<Task.Files> exported = List.copyOf(Lists.transform(
                now.source().pages(),
                page -> new Task.Files(new Chunk(verdict.shard(), page.span(), 0), page.sha256(), null)));
        var source = new CustodyTask.Recognize(then.source().pages(), List.of(), exported, By.CONTENT);
        boolean wholeExports = then.source().topUp() == null
                && now.source().topUp() == null
                && !then.source().pages().isEmpty();
        return findsAll(archive)
                .thenCompose(found -> found || !wholeExports ? completedFuture(found) : findsAll(source));
    }

    private CompletableFuture<Boolean> findsAll(CustodyTask.Recognize search) {
        return searches.computeIfAbsent(
                search,
                task -> TaskFailures.ifLost(
                        session.run(task).thenApply(found -> found.all()), () -> completedFuture(false)));
    }
}
