package shardproof.control.offenders;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import shardproof.api.Caller;
import shardproof.api.FullList;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.custody.release.ArchiveFolder;
import shardproof.control.custody.run.RepairAdvice;
import shardproof.control.listing.ChangeDetector;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.scans.Meter;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.ManifestInspector;
import shardproof.control.tasks.Session;
import shardproof.control.verify.CompareStage;
import shardproof.control.verify.MisplacedRows;
import shardproof.control.verify.ShardComparison;
import shardproof.reconcile.OffenderList;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.Judge;
import shardproof.rules.custody.AdviceRule;
import shardproof.task.OffenderResult;

/**
 * One attempt at a {@link FullList}: list, compare by the kept scans, join, list again, advise, write. It is a {@link
 * Round} without a cap, whose rulings go to the caller and not to the ledger.
 */
final class FullListRound {
    private final Session session;
    private final ChangeDetector detector;
    private final Caller caller;
    private final Map<Integer, Long> generations;
    private final String id;
    private final TaskFailures failures;
    private final Map<Integer, Judge.Ruling> rulings = new TreeMap<>();
    private final Map<Integer, Refusal> refusals = new TreeMap<>();
    private final Map<Integer, Long> advised = new TreeMap<>();
    private String advice = "";
    private boolean overtaken;

    FullListRound(
            Session session,
            ChangeDetector detector,
            Caller caller,
            Map<Integer, Long> generations,
            String id,
            TaskFailures failures) {
        this.session = session;
        this.detector = detector;
        this.caller = caller;
        this.generations = generations;
        this.id = id;
        this.failures = failures;
    }

    /** If an earlier list was overtaken, this one goes ahead of new gates until it has been fetched. */
    CompletableFuture<FullList.Answer> run(boolean wasOvertaken) {
        overtaken = wasOvertaken;
        return afterListing(listing -> {
            var sides = new ScanStage(session, listing, failures, new ManifestInspector(session), new Meter());
            CompareStage stage = CompareStage.judgingAgain(sides, listed -> ArchiveFolder.require(session, listed));
            List<Integer> shards = generations.keySet().stream()
                    .filter(shard -> listing.state().shard(shard).verdict() == Verdict.MISMATCH)
                    .sorted()
                    .toList();
            if (shards.isEmpty()) {
                return completedFuture(
                        new FullList.Answer(new FullList(id, List.of(), List.of(), 0, Map.of(), ""), Map.of()));
            }
            return Futures.each(shards, stage::open).thenCompose(compared -> {
                ScanStage.Archive archive = stage.archive().join();
                var joins = new BucketJoins(sides, id, archive);
                return joins.run(compared)
                        .thenCompose(joined -> afterListing(_ -> noteMisplaced(joins)
                                .thenCompose(noted -> judge(sides, compared, archive, joins))
                                .thenCompose(judged -> unlessRefused(() -> write(joins)))));
            });
        });
    }

    private CompletableFuture<FullList.Answer> afterListing(
            Function<ListingSnapshot, CompletableFuture<FullList.Answer>> step) {
        if (overtaken) {
            // A ticket runs out during a long join, so each listing takes one.
            session.precedence.ticket(this::isOver).overtaken();
        }
        return detector.survey(tables -> tables.afresh(List.copyOf(generations.keySet())))
                .thenCompose(surveyed -> detector.listAndRecord(List.of(), ChangeDetector.Scope.ALL, caller.name()))
                .thenCompose(listing -> {
                    refusals.putAll(FullLists.refusals(session.state(), generations));
                    return unlessRefused(() -> step.apply(listing));
                });
    }

    /** An audit hands the lease to a later session. */
    private boolean isOver() {
        return session.ofJob
                .apply(session.job.name())
                .filter(present -> present.leases.isInUse(id))
                .isEmpty();
    }

    private CompletableFuture<FullList.Answer> unlessRefused(Supplier<CompletableFuture<FullList.Answer>> step) {
        caller.requireWaiting();
        return refusals.isEmpty() ? step.get() : completedFuture(new FullList.Answer(null, refusals));
    }

    private CompletableFuture<?> judge(
            ScanStage sides, List<ShardComparison> compared, ScanStage.Archive archive, BucketJoins joins) {
        var adviser = new RepairAdvice(sides);
        compared.forEach(found ->
                advised.put(found.shard(), session.state().shard(found.shard()).generation()));
        String grounds = FullLists.groundsOfAdvice(session, advised.keySet());
        return Futures.each(compared, found -> {
            int shard = found.shard();
            var offences = new Decision.Offences(
                    OffenderList.EMPTY, false, joins.totals(shard), true, null, null, session.job.keysRepeat());
            advice = AdviceRule.endangersRows(offences) ? grounds : advice;
            return adviser.review(
                            found,
                            archive.scans(),
                            Judge.decide(found.facts(), joins.drilled(shard), offences),
                            offences)
                    .thenAccept(ruling -> {
                        rulings.put(shard, ruling);
                        if (ruling.verdict() != Verdict.MISMATCH || ruling.code() != null) {
                            refusals.put(
                                    shard,
                                    new Refusal(
                                            Objects.requireNonNullElse(ruling.code(), Code.RESULTS_INCONSISTENT),
                                            Objects.requireNonNullElse(
                                                    ruling.reason(), "the join found no offending key")));
                        }
                    });
        });
    }

    /** A misplaced row may be purged only once the ledger would guard its copy. */
    private CompletableFuture<Void> noteMisplaced(BucketJoins joins) {
        Set<String> known = session.state().misplacedValues();
        return new MisplacedRows(session, session.environment.stamp(caller.name()))
                .note(Sets.difference(joins.misplacedValues, known).stream()
                        .limit(Math.max(0, BucketJoins.MOST_MISPLACED_VALUES - known.size()))
                        .toList());
    }

    private CompletableFuture<FullList.Answer> write(BucketJoins joins) {
        Set<String> values = new TreeSet<>();
        session.ledger.states().forEach(job -> values.addAll(job.misplacedValues()));
        return joins.label(Maps.transformValues(rulings, Judge.Ruling::kept), values)
                .thenApply(written -> new FullList.Answer(
                        new FullList(
                                id,
                                rulings.entrySet().stream()
                                        .map(each -> new FullList.ShardTotals(
                                                each.getKey(),
                                                joins.totals(each.getKey()),
                                                each.getValue().reason()))
                                        .toList(),
                                written.stream().map(OffenderResult.Keys::files).toList(),
                                written.stream()
                                        .mapToLong(OffenderResult.Keys::keptKeys)
                                        .sum(),
                                advised,
                                advice),
                        Map.of()));
    }
}
