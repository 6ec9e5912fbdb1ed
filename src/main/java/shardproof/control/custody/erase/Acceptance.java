package shardproof.control.custody.erase;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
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
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.control.custody.erase.AcceptedTenants.Named;
import shardproof.control.custody.proof.ArchiveProofs;
import shardproof.control.custody.proof.ErasedRows;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.control.custody.proof.TenantSearch;
import shardproof.control.runtime.Futures;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.reconcile.Digest;
import shardproof.rules.Placing;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.DoubtfulAct;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.GoneRule;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.OutdatingRule;
import shardproof.rules.custody.OwedRows;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.Remainder;
import shardproof.rules.custody.UnlistedRows;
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
    private final AcceptedRows accepted;
    /** The ids of the obligations that a {@link DoubtfulAct} has reduced, or a list by too many rows. Only whole shards settle that. */
    private final Set<String> doubted = new HashSet<>();

    private Acceptance(ScannedArchive scanned, Subtraction total, MovedTenants moved, List<DoubtfulAct> doubtful) {
        this.moved = moved;
        doubtful.forEach(act -> act.obligations().forEach(owed -> doubted.add(owed.id())));
        this.scanned = scanned;
        this.total = total;
        custody = scanned.open().custody();
        job = scanned.job();
        rows = scanned.search();
        tallies = new Tallies(scanned);
        accepted = new AcceptedRows(scanned);
    }

    static CompletableFuture<Acceptance> of(ScannedArchive scanned, Subtraction total) {
        Session session = scanned.session();
        var evidence = new EvidenceStore(session.environment.store(), session.environment.workFolder());
        return session.offLoop(
                        () -> new MovedTenants(session.job, scanned.open().custody(), evidence))
                .thenCombine(
                        EarlierActs.doubtful(session, scanned.open().custody()),
                        (moved, doubtful) -> new Acceptance(scanned, total, moved, doubtful))
                .thenCombine(
                        OverdrawnRecords.among(
                                session,
                                scanned.open().custody(),
                                scanned.open().custody().shards()),
                        Acceptance::doubting);
    }

    private Acceptance doubting(List<Obligation> overdrawn) {
        overdrawn.forEach(owed -> doubted.add(owed.id()));
        return this;
    }

    CompletableFuture<Void> ofShards(List<Integer> shards) {
        Set<Integer> named = Set.copyOf(shards);
        return accept(
                        shards,
                        (failed, pending) -> latestFirst(
                                failed,
                                owed -> named.containsAll(moved.shardsOf(owed))
                                        ? refuseMisplaced(owed).thenCompose(done -> takeScope(owed, pending))
                                        : refuse(owed)))
                .thenCompose(done -> total.isToBeRecorded() ? countAccepted() : Futures.done());
    }

    /** The shards' earlier tallies go with their records. Without new ones, the next loss could be accepted only for a whole shard. */
    private CompletableFuture<Void> countAccepted() {
        ListMultimap<Integer, Heir> uncounted = Multimaps.index(
                total.remainders.stream()
                        .filter(heir -> Remainder.isFinal(heir)
                                && heir.shard() < job.job().shardCount()
                                && heir.isReadAs(job.terms(), job.context().hashKey())
                                && !tallies.among(custody.lineage(custody.open(heir.shard())))
                                        .isEmpty())
                        .toList(),
                Heir::shard);
        return tallies.ofArchive(List.copyOf(uncounted.keySet()), SelectedSums.NONE)
                .thenCompose(now -> Futures.each(
                        now.values(),
                        addends -> Futures.each(
                                uncounted.get(addends.shard()), heir -> tallies.store(addends, heir, total.tallies))))
                .thenRun(() -> {});
    }

    /** All other tenants stay owed as the closest tally has them. */
    CompletableFuture<Void> ofTenants(List<String> tenants) {
        return scanned.session()
                .offLoop(() -> namedIn(tenants))
                .thenCompose(this::withInferredTallies)
                .thenCompose(counted -> new Acceptance(counted, total, moved, List.of()).byTallies(tenants));
    }

    /** Such a tally is wrong for the named tenants, so the ledger never learns of it. */
    private CompletableFuture<ScannedArchive> withInferredTallies(Map<String, Named> named) {
        var search = new TenantSearch(scanned.sides(), scanned.archive());
        Map<String, String> inferred = new HashMap<>();
        List<Obligation> whole = custody.open().stream()
                .filter(owed -> named.containsKey(owed.id()) && !custody.isOutdated(owed))
                .filter(owed -> custody.lineage(owed).stream().allMatch(record -> record.remainder() == null))
                .toList();
        return Futures.each(
                        whole,
                        owed -> tallies.counted(custody.lineage(owed))
                                .thenCompose(counted -> counted.isEmpty()
                                        ? search.inferTally(
                                                owed,
                                                requireNonNull(named.get(owed.id()))
                                                        .tenants())
                                        : CompletableFuture.completedFuture(Optional.<String>empty()))
                                .thenAccept(tally -> tally.ifPresent(name -> inferred.put(owed.rowsId(), name))))
                .thenApply(done -> new ScannedArchive(
                        scanned.sides(),
                        scanned.archive(),
                        new OpenErasures(scanned.open().all(), custody.counting(inferred)),
                        scanned.fence()));
    }

    private CompletableFuture<Void> byTallies(List<String> tenants) {
        return scanned.session()
                .offLoop(() -> namedIn(tenants))
                .thenCompose(named ->
                        accept(named.values().stream().map(Named::shard).toList(), (failed, pending) -> {
                            List<Obligation> concerned = failed.stream()
                                    .filter(owed -> named.containsKey(owed.id()))
                                    .toList();
                            List<Integer> shards = concerned.stream()
                                    .flatMap(owed -> presentShardsOf(owed).stream())
                                    .distinct()
                                    .toList();
                            return tallies.ofArchive(shards, pending)
                                    .thenCompose(now -> latestFirst(
                                            concerned,
                                            owed -> takeTenants(
                                                    owed, now, requireNonNull(named.get(owed.id())), pending)));
                        }));
    }

    /** Whether a later look shows the same rows in the accepted shards. Where none is given up, it may show further ones. */
    CompletableFuture<Boolean> areShardsBorneOutBy(ScannedArchive later) {
        Set<Integer> losing = shardsOf(total.losing);
        return Futures.each(
                        shardsOf(total.obligations),
                        shard -> scanned.rowsOf(shard, SelectedSums.NONE)
                                .thenCombine(
                                        later.rowsOf(shard, SelectedSums.NONE),
                                        (then, now) -> now.equals(then)
                                                || (now.count() > then.count() && !losing.contains(shard))))
                .thenApply(same -> !same.contains(false));
    }

    /** Whether the same rows would be owed if the tenants were accepted as a later look shows them. */
    CompletableFuture<Boolean> areTenantsBorneOutBy(ScannedArchive later, List<String> tenants) {
        var again = new Subtraction(true);
        return new Acceptance(later, again, moved, List.of())
                .ofTenants(tenants)
                .thenApply(done -> again.owedRows().equals(total.owedRows()));
    }

    private Set<Integer> shardsOf(Set<String> obligations) {
        return obligations.stream()
                .flatMap(id -> presentShardsOf(requireNonNull(custody.find(id))).stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** By the id of each open obligation whose scope has any of the tenants. */
    private Map<String, Named> namedIn(List<String> tenants) {
        ListMultimap<Integer, String> byShard = Multimaps.index(tenants, moved::shardOf);
        Map<String, Named> named = new LinkedHashMap<>();
        for (Obligation owed : custody.open()) {
            Map<String, Provable> known = tallies.among(custody.lineage(owed));
            if (moved.stays(owed)) {
                named.put(owed.id(), new Named(owed.shard(), job.terms(), byShard.get(owed.shard()), known.keySet()));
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
                                                                placing,
                                                                each.terms().placing()))
                                        .keySet()));
            }
        }
        return Maps.filterValues(named, each -> !each.tenants().isEmpty());
    }

    /** An obligation needs no remainder of its own if that of a later one stands in for it. */
    private CompletableFuture<?> latestFirst(
            List<Obligation> obligations, Function<Obligation, CompletableFuture<Void>> take) {
        return Futures.each(
                Multimaps.asMap(Multimaps.index(obligations, Obligation::shard)).values(),
                ofShard -> Futures.inTurn(
                        ofShard.reversed(), owed -> accepted.covers(owed) ? Futures.done() : take.apply(owed)));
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
        var proofs = new ArchiveProofs(scanned.sides(), scanned.archive(), scanned.open());
        List<Integer> owing = shards.stream()
                .filter(shard -> !custody.open(shard).isEmpty())
                .distinct()
                .toList();
        return proofs.incomplete(owing)
                .thenAccept(accepted::keepErased)
                .thenCompose(noted -> proofs.search(owing))
                .thenCompose(found -> rows.pending()
                        .thenApply(pending -> {
                            total.requireLists(scanned, shards, pending);
                            return pending;
                        })
                        .thenCompose(pending -> take.apply(
                                found.values().stream()
                                        .flatMap(each -> failed(each.rows()))
                                        .toList(),
                                pending))
                        .thenCompose(taken -> rows.pending())
                        .thenCompose(accepted::all)
                        .thenAccept(records -> conclude(records, found.values())));
    }

    private void conclude(List<Heir> records, Collection<ArchiveProofs.Found> found) {
        total.outdated.addAll(OutdatingRule.byAcceptance(custody, records));
        total.reduce(custody, records, _ -> true);

        total.counts.add(
                new SelectedCount.Part(job.job(), job.home(null), job.job().range(), accepted.missingRows()));
        found.stream()
                .flatMap(each -> mayHaveLostRows(each.rows()))
                .map(Obligation::id)
                .filter(total.obligations::contains)
                .forEach(total.losing::add);
        total.unlisted.addAll(shardsOf(total.losing));
        // The new records replace the remainders that have shown this so far.
        shardsOf(total.obligations).stream()
                .filter(shard -> new UnlistedRows(custody)
                        .ofFormerActsIn(job.job(), shard)
                        .isPresent())
                .forEach(total.unlisted::add);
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

    /** Oldest first. Further rows fail no obligation, and go to each that can take them, since any other could prove the rest without them. */
    private Stream<Obligation> failed(OwedRows found) {
        List<Obligation> staying = found.open().stream()
                .filter(owed -> moved.stays(owed) && ProofRule.compares(job.job(), owed))
                .toList();
        boolean hasFurtherRows = found.archiveRows() != null
                && (staying.isEmpty() ? found.hasOtherRows() : !hasJustTheRowsOf(staying.getLast(), found));
        List<Obligation> takers = staying.isEmpty() ? List.of(found.open().getLast()) : staying;
        return found.open().stream()
                .filter(owed -> !found.proved().contains(owed.id())
                        || doubted.contains(owed.id())
                        || found.erased() == OwedRows.Erased.MAYBE_OWED
                        || (hasFurtherRows && takers.contains(owed)));
    }

    /** Whether the shard has no late row, and lacks none that a withdrawal would make owed again. */
    private boolean hasJustTheRowsOf(Obligation owed, OwedRows found) {
        Provable whole = found.whole();
        return whole != null
                && !found.erasing()
                && !found.hasOtherRows()
                && ProofRule.ownLine(custody, owed).stream().anyMatch(whole::hasRowsOf)
                && found.open().stream()
                        .filter(each -> found.proved().contains(each.id()))
                        .allMatch(each -> custody.erasures().isEmpty()
                                || scanned.open().lineageBefore(each).stream().anyMatch(whole::hasRowsOf));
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
                            (now, resting) ->
                                    owe(accepted.heir(shard, job.terms(), now, resting, of), lineage.getLast()));
        }
        return rows.inScopeOf(owed)
                .thenAcceptBoth(
                        rows.pendingInScopeOf(owed),
                        (now, resting) -> owe(
                                Heir.remainder(
                                        scanned.session().environment.randomId(),
                                        owed,
                                        now.rowsOf(shard),
                                        job.home(null),
                                        resting),
                                lineage.getLast()));
    }

    private void owe(Heir left, Provable before) {
        Remainder resting = Remainder.of(left);
        Digest taken = resting.takenBy(resting.erasures());
        var _ = accepted.owe(left, taken == null ? null : left.digest().plus(taken), before);
    }

    private CompletableFuture<Void> takeTenants(
            Obligation owed, Map<Integer, ErasureTask.Addends> now, Named named, SelectedSums pending) {
        List<Integer> shards = presentShardsOf(owed);
        if (shards.isEmpty() || !now.keySet().containsAll(shards)) {
            return refuse(owed);
        }
        List<ErasureTask.Addends> left =
                shards.stream().map(shard -> requireNonNull(now.get(shard))).toList();
        List<ErasureTask.Addends> stored = left.stream()
                .map(each -> new ErasureTask.Addends(
                        each.shard(), each.hashKey(), null, each.summaries(), each.plus(), List.of()))
                .toList();
        return rows.pendingIn(shards)
                .thenCompose(resting -> new AcceptedTenants(scanned, accepted, total, owed, named)
                        .take(new AcceptedTenants.Now(stored, left, resting), pending))
                .thenCompose(taken -> taken ? Futures.done() : refuse(owed));
    }
}
