package shardproof.control.verify;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import shardproof.control.session.Futures;
import shardproof.control.session.Session;
import shardproof.control.session.TaskFailedException;
import shardproof.job.FileRole;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.ShardState;
import shardproof.task.Result;
import shardproof.task.Task;

/**
 * Confirms that a row is absent before a verdict says so. Otherwise an operator would "repair" what one bad read has
 * hidden, and the kept scan of that read would then pass the shard.
 *
 * <p>A misread row offends under its wrong key, and a drill-down that explains its shard's difference in full reads it
 * again. Two kinds escape that: a row that has left the range, and one in a shard that is not so explained. Only the
 * files that could hold those are read, and of each only the deciding columns. A file's path rules nothing out, since the
 * row may be misplaced.
 *
 * @param compared the shards that this round has compared
 * @param voided the shards whose standing verdict this round has ended
 */
record HiddenRows(ScanStage sides, ScanStage.Scans archive, Collection<ShardComparison> compared, Set<Integer> voided) {

    /** Confirms a source's rows outside the range. It fails with a loss if a scan was wrong, which is then made again. */
    static CompletableFuture<Void> confirmSource(ScanStage sides, ShardComparison found) {
        return confirm(sides, found.shard(), found.source().scans(), List.of(), List.of());
    }

    /** Also confirms the source's keys if the list of offenders is incomplete, and so may lack the misread row. */
    private CompletableFuture<Void> confirmSource(ShardComparison found, DrillDown.Outcome joined) {
        List<Integer> unexplained = joined.exact() ? List.of() : List.of(found.shard());
        return confirm(sides, found.shard(), found.source().scans(), unexplained, unexplained);
    }

    /**
     * The same outcomes, each once the absences that it claims are confirmed.
     *
     * @param otherReads what else reads the archive again. A file that two tasks contradict would count as unstable.
     */
    Map<Integer, CompletableFuture<DrillDown.Outcome>> confirmed(
            Map<Integer, CompletableFuture<DrillDown.Outcome>> drilled, CompletableFuture<Void> otherReads) {
        Supplier<CompletableFuture<Void>> archiveConfirmed =
                Suppliers.memoize(() -> Futures.each(drilled.values(), HiddenRows::unlessLost)
                        .thenCompose(ended -> otherReads)
                        .thenCompose(ended -> confirmArchive(drilled)));
        Map<Integer, CompletableFuture<DrillDown.Outcome>> confirmed = new TreeMap<>();
        for (ShardComparison found : compared) {
            CompletableFuture<DrillDown.Outcome> outcome = drilled.get(found.shard());
            if (outcome != null) {
                confirmed.put(found.shard(), outcome.thenCompose(joined -> {
                    boolean inArchive = has(joined, Offender.Kind.MISSING) || lacksCopy(joined);
                    return (has(joined, Offender.Kind.EXTRA) ? confirmSource(found, joined) : Futures.done())
                            .thenCompose(done -> inArchive ? archiveConfirmed.get() : Futures.done())
                            .thenApply(done -> joined);
                }));
            }
        }
        return confirmed;
    }

    private CompletableFuture<Void> confirmArchive(Map<Integer, CompletableFuture<DrillDown.Outcome>> drilled) {
        Map<Integer, DrillDown.Outcome> outcomes = new TreeMap<>();
        drilled.forEach((shard, outcome) -> {
            if (!outcome.isCompletedExceptionally()) {
                outcomes.put(shard, outcome.join());
            }
        });
        List<Integer> shards = sides.session().job.shards();
        // A misplaced row's copy belongs to whichever shard the rule gives it.
        List<Integer> lacking = outcomes.values().stream().anyMatch(HiddenRows::lacksCopy)
                ? shards
                : outcomes.entrySet().stream()
                        .filter(each -> has(each.getValue(), Offender.Kind.MISSING))
                        .map(Map.Entry::getKey)
                        .toList();
        Set<Integer> explained = new HashSet<>();
        shards.stream().filter(this::standsExplained).forEach(explained::add);
        compared.stream().filter(found -> !found.facts().differs()).forEach(found -> explained.add(found.shard()));
        explained.addAll(Maps.filterValues(outcomes, DrillDown.Outcome::exact).keySet());
        List<Integer> unexplained =
                shards.stream().filter(shard -> !explained.contains(shard)).toList();
        return confirm(
                sides,
                FileRole.ARCHIVE,
                archive,
                lacking.stream().filter(unexplained::contains).toList(),
                // For most shards, all are taken, so that the kept result also serves the next waves.
                2 * unexplained.size() > shards.size() ? shards : unexplained);
    }

    private boolean standsExplained(int shard) {
        ShardState state = sides.listing().state().shard(shard);
        if (state.standing() == null || voided.contains(shard)) {
            return false;
        }
        Decision decision = Objects.requireNonNull(state.decision());
        return decision.verdict() == Verdict.VERIFIED
                || Objects.requireNonNull(decision.offences()).exact();
    }

    private static CompletableFuture<Void> confirm(
            ScanStage sides, int owner, ScanStage.Scans scans, List<Integer> lacking, List<Integer> unexplained) {
        Session session = sides.session();
        return sides.failures()
                .all(scans.batches(sides.listing().bytes()).stream()
                        .filter(batch -> batch.outsideRows() > 0 || !unexplained.isEmpty())
                        .map(batch -> new Task.ConfirmPlacement(batch.stored(), lacking, unexplained))
                        .map(task -> session.scans.watchSecondRead(owner, session.run(owner, task, task)))
                        .toList())
                .thenRun(() -> {});
    }

    /** Waits for a drill-down. Only a loss is passed on, since it may have discarded a scan and forces another round. */
    private static CompletableFuture<Void> unlessLost(CompletableFuture<DrillDown.Outcome> outcome) {
        return outcome.thenRun(() -> {})
                .exceptionallyCompose(failure -> TaskFailedException.of(failure) instanceof Result.Lost
                        ? CompletableFuture.failedFuture(failure)
                        : Futures.done());
    }

    private static boolean has(DrillDown.Outcome outcome, Offender.Kind kind) {
        return outcome.totals().getOrDefault(kind, 0L) > 0;
    }

    private static boolean lacksCopy(DrillDown.Outcome outcome) {
        return has(outcome, Offender.Kind.MISPLACED)
                && outcome.listed().stream().anyMatch(offender -> offender.archiveCopy() == Offender.Copy.ABSENT);
    }
}
