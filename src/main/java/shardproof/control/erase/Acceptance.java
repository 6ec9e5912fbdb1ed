package shardproof.control.erase;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.control.proof.ArchiveProofs;
import shardproof.control.proof.ErasedRows;
import shardproof.control.proof.ScannedArchive;
import shardproof.control.runtime.Futures;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.Placing;
import shardproof.rules.Terms;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.DoubtfulAct;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.GoneRule;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OutdatingRule;
import shardproof.rules.custody.OwedRows;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.Remainder;
import shardproof.rules.custody.TopUpRule;
import shardproof.task.ErasureTask;
import shardproof.task.SelectedSums;
import shardproof.workstore.EvidenceStore;

/** The work of {@code erase --gone}: it takes some tenants or shards of one job as they are now. */
final class Acceptance {
    private final ScannedArchive scanned;
    private final Subtraction total;
    private final Custody custody;
    private final JobState job;
    private final ErasedRows rows;
    private final Tallies tallies;
    private final MovedTenants moved;
    private final Map<List<?>, Heir> remainders = new LinkedHashMap<>();
    /** The ids of the obligations that a {@link DoubtfulAct} has reduced. Only whole shards settle that. */
    private final Set<String> doubted = new HashSet<>();

    /** By shard, the most rows that one record has lost. */
    private final Map<Integer, Long> missing = new HashMap<>();

    /** The named tenants that some terms give to a shard, and the tallies under those terms with their records. */
    private record Named(int shard, Terms terms, List<String> tenants, Map<String, Provable> tallies) {}

    private Acceptance(ScannedArchive scanned, Subtraction total, MovedTenants moved, List<DoubtfulAct> doubtful) {
        this.moved = moved;
        doubtful.forEach(act -> act.obligations().forEach(owed -> doubted.add(owed.id())));
        this.scanned = scanned;
        this.total = total;
        custody = scanned.open().custody();
        job = scanned.job();
        rows = scanned.search();
        tallies = new Tallies(scanned);
    }

    static CompletableFuture<Acceptance> of(ScannedArchive scanned, Subtraction total) {
        Session session = scanned.session();
        var evidence = new EvidenceStore(session.environment.store(), session.environment.workFolder());
        return session.offLoop(
                        () -> new MovedTenants(session.job, scanned.open().custody(), evidence))
                .thenCombine(
                        EarlierActs.doubtful(session, scanned.open().custody()),
                        (moved, doubtful) -> new Acceptance(scanned, total, moved, doubtful));
    }

    CompletableFuture<Void> ofShards(List<Integer> shards) {
        Set<Integer> named = Set.copyOf(shards);
        return accept(
                shards,
                (failed, pending) -> Futures.each(
                        failed,
                        owed -> named.containsAll(moved.shardsOf(owed))
                                ? refuseMisplaced(owed).thenCompose(done -> takeScope(owed, pending))
                                : refuse(owed)));
    }

    /** All other tenants stay owed as the closest tally has them. */
    CompletableFuture<Void> ofTenants(List<String> tenants) {
        doubted.clear();
        return scanned.session()
                .offLoop(() -> namedIn(tenants))
                .thenCompose(named ->
                        accept(named.values().stream().map(Named::shard).toList(), (failed, pending) -> {
                            List<Obligation> concerned = failed.stream()
                                    .filter(owed -> named.containsKey(owed.id()))
                                    .toList();
                            return tallies.ofArchive(
                                            concerned.stream()
                                                    .flatMap(owed -> presentShardsOf(owed).stream())
                                                    .distinct()
                                                    .toList(),
                                            pending)
                                    .thenCompose(now -> Futures.each(
                                            concerned,
                                            owed -> takeTenants(owed, now, requireNonNull(named.get(owed.id())))));
                        }));
    }

    /** By the id of each open obligation whose scope has any of the tenants. */
    private Map<String, Named> namedIn(List<String> tenants) {
        ListMultimap<Integer, String> byShard = Multimaps.index(tenants, moved::shardOf);
        Map<String, Named> named = new LinkedHashMap<>();
        for (Obligation owed : custody.open()) {
            Map<String, Provable> known = tallies.among(custody.lineage(owed));
            if (moved.stays(owed)) {
                named.put(owed.id(), new Named(owed.shard(), job.terms(), byShard.get(owed.shard()), known));
            } else {
                Provable latest = requireNonNull(Iterables.getLast(known.values(), owed));
                Placing placing = latest.terms().placing();
                named.put(
                        owed.id(),
                        new Named(
                                owed.shard(),
                                job.terms().withPlacing(placing),
                                moved.inScopeOf(latest, tenants),
                                Maps.filterValues(
                                        known,
                                        each -> moved.knowsRuleOf(each)
                                                && Objects.equals(
                                                        placing, each.terms().placing()))));
            }
        }
        return Maps.filterValues(named, each -> !each.tenants().isEmpty());
    }

    private List<Integer> presentShardsOf(Obligation owed) {
        return List.copyOf(moved.shardsOf(owed).headSet(job.job().shardCount()));
    }

    private CompletableFuture<Void> refuse(Obligation owed) {
        SortedSet<Integer> shards = moved.shardsOf(owed);
        total.refusals.add(shards.size() == 1 ? ErasureRule.withoutTally(owed) : GoneRule.spansShards(owed, shards));
        return Futures.done();
    }

    /** No digest proves a shard that has a misplaced row, so accepting it would change nothing. */
    private CompletableFuture<?> refuseMisplaced(Obligation owed) {
        return Futures.each(
                presentShardsOf(owed),
                shard -> scanned.sides()
                        .compare(shard, ScanStage.Source.NONE, scanned.archive())
                        .thenAccept(found -> {
                            if (found.misplacedRows() > 0) {
                                total.refusals.add(ErasureRule.misplaced(shard));
                            }
                        }));
    }

    private CompletableFuture<Void> accept(
            List<Integer> shards, BiFunction<List<Obligation>, SelectedSums, CompletableFuture<?>> take) {
        Optional<Obligation> elsewhere = shards.stream()
                .distinct()
                .flatMap(shard -> custody.open(shard).stream())
                .filter(MoveRule.hasLeft(job.job(), scanned.session().ledger.custodies()))
                .findFirst();
        if (elsewhere.isPresent()) {
            total.refusals.add(ErasureRule.moved(elsewhere.get()));
            return Futures.done();
        }
        return new ArchiveProofs(scanned.sides(), scanned.archive(), scanned.open())
                .search(shards.stream()
                        .filter(shard -> !custody.open(shard).isEmpty())
                        .distinct()
                        .toList())
                .thenCompose(found -> rows.pending()
                        .thenApply(pending -> {
                            total.lost.addAll(pending.lost());
                            return pending;
                        })
                        .thenCompose(pending -> take.apply(
                                found.values().stream()
                                        .flatMap(each -> failed(each.rows()))
                                        .toList(),
                                pending))
                        .thenCompose(taken -> {
                            OutdatingRule.Accepted accepted =
                                    OutdatingRule.byAcceptance(custody, List.copyOf(remainders.values()));
                            total.outdated.addAll(accepted.outdated());
                            return Futures.each(accepted.remainders(), new AcceptedShard(scanned, rows)::recordsOf);
                        })
                        .thenAccept(records ->
                                conclude(records.stream().flatMap(List::stream).toList(), found.values())));
    }

    private void conclude(List<Heir> records, Collection<ArchiveProofs.Found> found) {
        total.reduce(custody, records, _ -> true);
        total.counts.add(new SelectedCount.Part(
                job.job(),
                job.home(null),
                job.job().range(),
                missing.values().stream().mapToLong(Long::longValue).sum()));
        found.stream()
                .flatMap(each -> mayHaveLostRows(each.rows()))
                .map(Obligation::id)
                .filter(total.obligations::contains)
                .forEach(total.losing::add);
    }

    /** An open erasure hides the rows that it has taken so far, and no withdrawal would make them owed again. */
    private Stream<Obligation> mayHaveLostRows(OwedRows found) {
        Set<String> erasing =
                custody.forebears(heir -> !Remainder.of(heir).erasures().isEmpty());
        return found.open().stream()
                .filter(owed -> !found.proved().contains(owed.id())
                        || erasing.contains(owed.id())
                        || doubted.contains(owed.id()));
    }

    /** Surplus rows fail no obligation, and go to the shard's last release. Without one, they matter only if they may be lost rows that are back. */
    private Stream<Obligation> failed(OwedRows found) {
        List<Obligation> latestFirst = found.open().reversed();
        Obligation last = latestFirst.stream()
                .filter(owed -> owed.kind() == Obligation.Kind.RELEASE)
                .findFirst()
                .orElse(latestFirst.getFirst());
        boolean mayBeMended = found.whole() == null
                && found.archiveRows() != null
                && custody.lineage(last).stream().anyMatch(TopUpRule::wasAccepted);
        return Streams.concat(
                        found.unproved().stream(),
                        found.open().stream().filter(owed -> doubted.contains(owed.id())),
                        Stream.of(last).filter(_ -> found.hasOtherRows() || mayBeMended))
                .distinct();
    }

    private CompletableFuture<Void> takeScope(Obligation owed, SelectedSums pending) {
        List<Provable> lineage = custody.lineage(owed);
        // It supersedes the earlier remainders too, but must not rest on an open erasure through them.
        Set<String> of = lineage.stream()
                .filter(each -> each instanceof Obligation || Remainder.isFinal(each))
                .map(Provable::id)
                .collect(Collectors.toSet());
        int shard = owed.shard();
        if (shard < job.job().shardCount() && moved.stays(owed) && ProofRule.compares(job.job(), owed)) {
            return scanned.rowsOf(shard, pending)
                    .thenAcceptBoth(
                            rows.pendingIn(List.of(shard)),
                            (now, resting) -> add(remainder(shard, job.terms(), now, resting, of), lineage.getLast()));
        }
        return rows.inScopeOf(owed)
                .thenAcceptBoth(
                        rows.pendingInScopeOf(owed),
                        (now, resting) -> add(
                                Heir.remainder(
                                        scanned.session().environment.randomId(),
                                        owed,
                                        now.rowsOf(shard),
                                        job.home(null),
                                        resting),
                                lineage.getLast()));
    }

    private CompletableFuture<Void> takeTenants(Obligation owed, Map<Integer, ErasureTask.Addends> now, Named named) {
        List<Integer> shards = presentShardsOf(owed);
        if (shards.isEmpty() || !now.keySet().containsAll(shards)) {
            return refuse(owed);
        }
        return tallies.closest(
                        shards.stream()
                                .map(shard -> requireNonNull(now.get(shard)))
                                .toList(),
                        named.tallies().keySet(),
                        named.tenants())
                .thenCompose(found -> {
                    Provable closest = named.tallies().get(found.closest());
                    if (closest == null) {
                        return refuse(owed);
                    }
                    return found.rows().equals(closest.digest())
                            ? Futures.done()
                            : resting(shards, named, closest, found.rows()).thenAccept(resting -> {
                                Heir remainder = remainder(
                                        owed.shard(),
                                        named.terms(),
                                        found.rows(),
                                        resting,
                                        ErasureRule.twinsOf(custody, closest));
                                add(remainder, closest);
                                total.tallies.put(remainder.rowsId(), requireNonNull(found.accepted()));
                            });
                });
    }

    /**
     * What a withdrawal of the open erasures adds back to the {@code accepted} rows. It is what they have yet to take, if the
     * other tenants still have all their selected rows. Otherwise those rows stay owed as before.
     */
    private CompletableFuture<Remainder> resting(List<Integer> shards, Named named, Provable closest, Digest accepted) {
        Remainder before = Remainder.of(closest);
        Digest taken = before.takenBy(before.erasures());
        Set<String> unerased = Maps.filterValues(
                        named.tallies(),
                        each -> taken != null
                                && taken.plus(requireNonNull(closest.digest())).equals(each.digest()))
                .keySet();
        return rows.pendingIn(shards).thenCompose(pending -> {
            Remainder asNow = pending.plus(Remainder.untouchedBy(before.erasures()));
            if (taken != null && asNow.parts().equals(before.parts())) {
                return CompletableFuture.completedFuture(asNow);
            }
            return tallies.ofArchive(shards, SelectedSums.NONE)
                    .thenCompose(stored -> tallies.closest(List.copyOf(stored.values()), unerased, named.tenants()))
                    .thenApply(stored -> stored.closest() != null
                                    && stored.rows().minus(accepted).equals(asNow.takenBy(asNow.erasures()))
                            ? asNow
                            : before.forgetting(scanned.open().redactions())
                                    .plus(Remainder.untouchedBy(pending.erasures())));
        });
    }

    private Heir remainder(int shard, Terms terms, Digest digest, Remainder resting, Set<String> of) {
        return new Heir(
                scanned.session().environment.randomId(),
                shard,
                terms,
                job.context().hashKey(),
                digest,
                Decision.READER,
                job.home(null),
                null,
                of,
                resting);
    }

    private void add(Heir remainder, Provable before) {
        remainders.merge(
                List.of(remainder.rowsId(), remainder.terms(), Remainder.of(remainder)),
                remainder,
                (first, _) -> first.alsoOf(remainder.of()));
        long owed = requireNonNullElse(before.digest(), Digest.EMPTY).count();
        missing.merge(remainder.shard(), Math.max(0, owed - remainder.digest().count()), Math::max);
    }
}
