package shardproof.control.custody.proof;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.control.runtime.Futures;
import shardproof.control.scans.ScanStage;
import shardproof.ledger.JobState;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.reconcile.SourceKeys;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.ErasedBase;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.InheritedRemainders;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.Remainder;
import shardproof.rules.custody.SurplusRule;
import shardproof.rules.custody.TopUpRule;
import shardproof.task.ProofSums;
import shardproof.task.ProofTask;
import shardproof.task.SelectedSums;
import shardproof.task.StoredSelector;
import shardproof.task.TenantSums;

/**
 * Finds what erasures take from one job's records, in an archive that a round has scanned. Unchanged files prove a record,
 * but do not tell which of their rows it has, so here every record is found by its digest.
 */
public final class ErasedRows {
    private final ScanStage sides;
    private final ScanStage.Archive archive;
    private final JobState job;
    private final OpenErasures open;
    private final Custody custody;
    private final ScannedFiles files;
    private final Readings readings;
    private final PendingRows sums;
    /** Records with the same rows share their remainder. */
    private final Map<List<?>, Made> made = new LinkedHashMap<>();

    /** A record, and the pick that gives its digest once the open erasures are applied. */
    public record Picked(Provable record, ProofTask.Pick pick) {}

    /** A new remainder, with the record from which it was made, and the rows that it lacks by tenant. */
    public record Made(Heir remainder, Provable parent, TenantSums taken) {}

    /** The records that stand for some obligations today, and the obligations for which none was found. */
    public record Found(List<Picked> records, List<Obligation> unproved) {
        public boolean hasRows() {
            return records.stream().anyMatch(each -> ErasureRule.hasRows(each.record()));
        }
    }

    /** The records need not be those of the job that has scanned the archive. */
    public ErasedRows(ScanStage sides, ScanStage.Archive archive, OpenErasures open) {
        this.sides = sides;
        this.archive = archive;
        this.open = open;
        job = sides.listing().state();
        custody = open.custody();
        files = ScannedFiles.ofArchive(sides, archive);
        readings = new Readings(job.job());
        sums = new PendingRows(files, open);
    }

    /** The remainders that have been made so far, each after those that it stands in for. */
    public List<Made> made() {
        return List.copyOf(made.values());
    }

    /** Under the job's own terms, what the open erasures have yet to change. */
    public CompletableFuture<SelectedSums> pending() {
        return selectedBy(open.selectors());
    }

    /** The same among the rows that have none of these keys. */
    public CompletableFuture<SelectedSums> pendingBeside(SourceKeys keys) {
        return sums.sum(
                new ProofTask.Pick(scanned(), null, new ProofTask.Keys(keys, true), List.of()), open.selectors());
    }

    /** The same for any erasures. */
    public CompletableFuture<SelectedSums> selectedBy(List<StoredSelector> selectors) {
        return sums.sum(new ProofTask.Pick(scanned(), null), selectors);
    }

    /** What a new erasure selects. It shares its read with {@link #subtract}. */
    public CompletableFuture<SelectedSums> selectedAnew(StoredSelector added) {
        return sums.sum(new ProofTask.Pick(scanned(), null).erasing(open.selectors()), List.of(added));
    }

    /** The reading of the job's own scans. */
    public ProofTask.Reading scanned() {
        return readings.scanned(job.terms(), job.context().hashKey());
    }

    /** Looks for these obligations. A record that has come since an open erasure gets its remainder on the way. */
    public CompletableFuture<Found> find(List<Obligation> obligations) {
        Prover any =
                new Prover(obligations.stream().map(custody::lineage).toList(), open).accepting(this::mayHaveRemainder);
        Prover bases = new Prover(
                        obligations.stream()
                                .filter(this::mayBeBase)
                                .map(owed -> ProofRule.ownLine(custody, owed))
                                .toList(),
                        open)
                .accepting(this::mayHaveRemainder);
        Set<Prover.Proof> unfit = new HashSet<>();
        Map<Integer, Comparison> compared = new HashMap<>();
        return Futures.each(
                        obligations.stream()
                                .map(Obligation::shard)
                                .filter(shard -> shard < job.job().shardCount())
                                .distinct()
                                .toList(),
                        shard -> sides.compare(shard, ScanStage.Source.NONE, archive)
                                .thenAccept(comparison -> compared.put(shard, comparison)))
                .thenCompose(done -> {
                    var known = new ScannedSums(job, readings, compared);
                    return search(any, known).thenCompose(found -> search(bases, known));
                })
                .thenCompose(done -> Futures.each(
                        Stream.concat(any.proofs().stream(), bases.proofs().stream())
                                .distinct()
                                .toList(),
                        proof -> catchUp(proof).thenApply(picked -> {
                            if (picked.isEmpty()) {
                                unfit.add(proof);
                            }
                            return picked;
                        })))
                .thenApply(records -> new Found(
                        records.stream().flatMap(Optional::stream).toList(),
                        obligations.stream()
                                .filter(each ->
                                        any.proofOf(each.id()) == null || unfit.contains(any.proofOf(each.id())))
                                .toList()));
    }

    /**
     * Gives each record a remainder, if a new erasure changes any of its rows. They were picked without it. It completes with the
     * number of changed rows, by each shard's record with the most.
     *
     * @param covered the open redactions of which it deletes every row
     */
    public CompletableFuture<Long> subtract(List<Picked> records, StoredSelector added, Set<String> covered) {
        Map<Integer, Long> changed = new HashMap<>();
        return Futures.each(
                        records,
                        picked -> sums.after(
                                        Remainder.of(picked.record()),
                                        picked.record().shard(),
                                        picked.pick(),
                                        added)
                                .thenCombine(sums.sum(picked.pick(), List.of(added)), (resting, selected) -> {
                                    int shard = picked.record().shard();
                                    changed.merge(
                                            shard, selected.changeOf(shard).rows(), Math::max);
                                    Remainder before = Remainder.of(picked.record());
                                    SelectedSums.Change change = selected.changeOf(shard);
                                    Remainder covering =
                                            !change.by().isEmpty() && covered.containsAll(before.erasures())
                                                    ? before.coveredBy(added.erasure(), change.taken())
                                                    : null;
                                    return remainderOf(
                                            picked.record(), selected, requireNonNullElse(covering, resting), Set.of());
                                }))
                .thenApply(done ->
                        changed.values().stream().mapToLong(Long::longValue).sum());
    }

    /** All rows in a record's scope as they are now, under its own terms, with the open erasures applied. */
    public CompletableFuture<ProofSums> inScopeOf(Provable record) {
        var pick = new ProofTask.Pick(readings.own(record).getFirst(), null);
        return files.sum(pick, List.of(record)).thenCombine(sums.sum(pick, open.selectors()), ProofSums::less);
    }

    /** The erasures on which the record rests, unless the archive still has every row that they take from it. */
    public CompletableFuture<Set<String>> mayHaveBegun(Picked found) {
        Remainder resting = Remainder.of(found.record());
        return sums.areAllThere(resting, found.record().shard(), found.pick())
                .thenApply(unbegun -> unbegun ? Set.of() : resting.erasures());
    }

    /** What the open erasures take from the rows in a record's scope. */
    public CompletableFuture<Remainder> pendingInScopeOf(Provable record) {
        return sums.afterAll(
                Remainder.NONE,
                record.shard(),
                new ProofTask.Pick(readings.own(record).getFirst(), null));
    }

    /** The same for all rows of some of the job's shards. */
    public CompletableFuture<Remainder> pendingIn(List<Integer> shards) {
        return Futures.each(shards, shard -> sums.afterAll(Remainder.NONE, shard, new ProofTask.Pick(scanned(), null)))
                .thenApply(each -> each.stream().reduce(Remainder.NONE, Remainder::plus));
    }

    private CompletableFuture<Void> search(Prover prover, ScannedSums known) {
        prover.byDigest(known::gives);
        return prover.byReading(files, Prover.Picks.BOTH, readings::own, known.sums());
    }

    /** A top-up with uncompared rows gets one, which lacks them. */
    private boolean mayHaveRemainder(Provable record) {
        var surplus = new SurplusRule(custody);
        return surplus.admits(record) || (surplus.hasUncomparedRows(record) && ErasedBase.of(custody, record) != null);
    }

    /** Empty if the open erasures leave rows that nothing has compared, or other rows than they did before. */
    private CompletableFuture<Optional<Picked>> catchUp(Prover.Proof proof) {
        ProofTask.Pick pick = requireNonNullElse(proof.pick(), new ProofTask.Pick(scanned(), null));
        if (!pick.erased().isEmpty()) {
            return completedFuture(Optional.of(new Picked(proof.by(), pick)));
        }
        ErasedBase base = ErasedBase.of(custody, proof.by());
        return sums.sum(pick, open.selectors())
                .thenCompose(selected -> (base == null || hasRowsOfAny(selected.lost(), base)
                                ? catchUp(proof.by(), pick, selected)
                                : catchUp(base, pick, selected))
                        .thenApply(remainder -> {
                            remainder
                                    .filter(proof.by()::hasRowsOf)
                                    .ifPresent(same -> inherit(proof.by(), same, selected.lost()));
                            return remainder;
                        }))
                .thenApply(remainder -> remainder.map(found -> new Picked(found, pick.erasing(open.selectors()))));
    }

    /** Its base lacks their rows, but the later ones may be owed already. A remainder would pass those for erased. */
    private boolean hasRowsOfAny(Set<String> lost, ErasedBase base) {
        return Sets.intersection(lost, base.resting().erasures()).stream()
                .anyMatch(erasure -> !open.isLeftBy(base.record(), erasure));
    }

    /** Lost selectors select nothing, so a verdict takes its remainders from the record that it holds. {@code same} has its rows. */
    private void inherit(Provable verdict, Provable same, Set<String> lost) {
        for (Heir heir : new InheritedRemainders(custody, lost).of(verdict, same)) {
            made.putIfAbsent(List.of(heir.id()), new Made(heir, heir, SelectedSums.NONE.tenants()));
        }
    }

    private CompletableFuture<Optional<Provable>> catchUp(Provable record, ProofTask.Pick pick, SelectedSums selected) {
        Digest rest = restOf(record, selected);
        Optional<Provable> known = Streams.findLast(
                ProofRule.ownLine(custody, record).stream().filter(each -> rest.equals(each.digest())));
        return known.isPresent()
                ? completedFuture(known)
                : sums.afterAll(Remainder.of(record), record.shard(), pick)
                        .thenApply(resting -> ErasureRule.contradicts(custody, record, rest, resting)
                                ? Optional.empty()
                                : Optional.of(remainderOf(record, selected, resting, Set.of())));
    }

    /** A withdrawal is to add back what was taken from the base and from the later rows, whatever the archive held. */
    private CompletableFuture<Optional<Provable>> catchUp(ErasedBase base, ProofTask.Pick pick, SelectedSums selected) {
        Provable record = base.record();
        SourceKeys keys = requireNonNull(record.basis()).keys();
        // Nothing tells a whole export's later rows from those of its base.
        CompletableFuture<Remainder> ofLaterRows = keys == null || TopUpRule.partsOf(record) == null
                ? completedFuture(Remainder.NONE)
                : sums.afterAll(
                        Remainder.NONE,
                        record.shard(),
                        new ProofTask.Pick(pick.reading(), pick.only(), new ProofTask.Keys(keys, false), List.of()));
        return ofLaterRows.thenCompose(later -> {
            if (!base.compared().minus(restOf(record, selected)).equals(later.takenBy(later.erasures()))) {
                return new SurplusRule(custody).admits(record)
                        ? catchUp(record, pick, selected)
                        : completedFuture(Optional.empty());
            }
            return (keys == null
                            ? completedFuture(base.resting())
                            : new RepeatedRows(files, sums, base, pick)
                                    .leftOut(
                                            keys,
                                            later,
                                            selected.changeOf(record.shard()).by()))
                    .thenApply(own -> Optional.of(remainderOf(base.with(own), later, selected)));
        });
    }

    private Provable remainderOf(ErasedBase base, Remainder later, SelectedSums selected) {
        Provable record = base.record();
        Optional<Heir> link = base.unerased();
        link.ifPresent(heir -> made.putIfAbsent(List.of(heir.id()), new Made(heir, heir, SelectedSums.NONE.tenants())));
        Remainder resting = base.resting()
                .plus(later)
                .plus(Remainder.untouchedBy(selected.changeOf(record.shard()).by()));
        return remainderOf(
                record, selected, resting, link.map(heir -> Set.of(heir.id())).orElse(Set.of()));
    }

    /** The record itself, if no erasure concerns it. Otherwise the remainder also stands in for the records {@code alsoOf}. */
    private Provable remainderOf(Provable record, SelectedSums selected, Remainder resting, Set<String> alsoOf) {
        if (selected.changeOf(record.shard()).by().isEmpty() && resting.equals(Remainder.of(record))) {
            return record;
        }
        Heir heir = Heir.remainder(
                        sides.session().environment.randomId(),
                        record,
                        restOf(record, selected),
                        record.home(),
                        resting)
                .alsoOf(Sets.union(alsoOf, ErasureRule.twinsOf(custody, record)));
        return made.merge(
                        List.of(heir.rowsId(), heir.terms(), resting),
                        new Made(heir, record, selected.tenants()),
                        (first, _) -> new Made(first.remainder().alsoOf(heir.of()), first.parent(), first.taken()))
                .remainder();
    }

    private static Digest restOf(Provable record, SelectedSums selected) {
        return requireNonNull(record.digest())
                .minus(selected.changeOf(record.shard()).taken());
    }

    /** A top-up adds to the shard's last release or to a later obligation, which then needs a remainder beside its heir's. */
    private boolean mayBeBase(Obligation obligation) {
        return custody.open(obligation.shard()).stream()
                .dropWhile(each -> !each.id().equals(obligation.id()))
                .skip(1)
                .noneMatch(later -> later.kind() == Obligation.Kind.RELEASE);
    }
}
