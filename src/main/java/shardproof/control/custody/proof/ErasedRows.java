package shardproof.control.custody.proof;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Streams;
import java.util.Collections;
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
import shardproof.rules.TopUp;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.Remainder;
import shardproof.rules.custody.SecondCopyRule;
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
                .thenCompose(done -> withoutRevived(
                        Stream.concat(any.proofs().stream(), bases.proofs().stream())
                                .distinct()
                                .toList(),
                        unfit))
                .thenCompose(proofs -> Futures.each(
                        proofs,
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

    /** Gives each record a remainder, if a new erasure changes any of its rows. They were picked without it. */
    public CompletableFuture<?> subtract(List<Picked> records, StoredSelector added) {
        return Futures.each(
                records,
                picked -> sums.after(
                                Remainder.of(picked.record()), picked.record().shard(), picked.pick(), added)
                        .thenCombine(sums.sum(picked.pick(), List.of(added)), Map::entry)
                        .thenCompose(both -> {
                            var resting = both.getKey();
                            var selected = both.getValue();
                            remainderOf(picked.record(), selected, resting);
                            return subtractFromBase(picked, added, selected, resting);
                        }));
    }

    /**
     * No pick parts a top-up's base from late rows with the same keys, once they share a file. But if the erasure selects no row
     * with a late key, it takes the same from both. The base needs that remainder, since the late rows are not owed yet.
     */
    private CompletableFuture<?> subtractFromBase(
            Picked picked, StoredSelector added, SelectedSums selected, Remainder resting) {
        Provable whole = picked.record();
        ProofTask.Pick pick = picked.pick();
        SecondCopyRule.Parts parts = new SecondCopyRule(custody, whole.terms(), whole.hashKey()).partsOfUngated(whole);
        if (parts == null || pick.keys() != null) {
            return Futures.done();
        }
        var others = new ProofTask.Pick(pick.reading(), pick.only(), files.keys(parts.lateKeys(), true), pick.erased());
        return sums.sum(others, List.of(added)).thenAccept(beside -> {
            if (beside.changeOf(whole.shard()).equals(selected.changeOf(whole.shard()))
                    && Remainder.of(parts.base()).equals(Remainder.of(whole))) {
                remainderOf(parts.base(), selected, resting);
            }
        });
    }

    /** All rows in a record's scope as they are now, under its own terms, with the open erasures applied. */
    public CompletableFuture<ProofSums> inScopeOf(Provable record) {
        var pick = new ProofTask.Pick(readings.own(record).getFirst(), null);
        return files.sum(pick, List.of(record)).thenCombine(sums.sum(pick, open.selectors()), ProofSums::less);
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

    /** A remainder of such a record would vouch for its erased rows, so their proofs become {@code unfit}. */
    private CompletableFuture<List<Prover.Proof>> withoutRevived(List<Prover.Proof> proofs, Set<Prover.Proof> unfit) {
        return new RevivedRows(sides, archive, open)
                .among(proofs, proof -> proof.by().shard(), Prover.Proof::by)
                .thenApply(revived -> {
                    unfit.addAll(revived.keySet());
                    return proofs.stream()
                            .filter(proof -> !unfit.contains(proof))
                            .toList();
                });
    }

    /** A top-up with uncompared rows gets one, which lacks them. */
    private boolean mayHaveRemainder(Provable record) {
        var surplus = new SurplusRule(custody);
        return surplus.admits(record)
                || (surplus.hasUncomparedRows(record)
                        && custody.heirsOf(record).stream().allMatch(heir -> heir.remainder() == null));
    }

    /** Empty if the open erasures leave rows that nothing has compared, or other rows than they did before. */
    private CompletableFuture<Optional<Picked>> catchUp(Prover.Proof proof) {
        ProofTask.Pick pick = requireNonNullElse(proof.pick(), new ProofTask.Pick(scanned(), null));
        if (!pick.erased().isEmpty()) {
            return completedFuture(Optional.of(new Picked(proof.by(), pick)));
        }
        return sums.sum(pick, open.selectors())
                .thenCompose(selected -> new SurplusRule(custody).admits(proof.by())
                        ? catchUp(proof.by(), pick, selected)
                        : withoutUncomparedRows(proof.by(), pick, selected))
                .thenApply(remainder -> remainder.map(found -> new Picked(found, pick.erasing(open.selectors()))));
    }

    private CompletableFuture<Optional<Provable>> catchUp(Provable record, ProofTask.Pick pick, SelectedSums selected) {
        Digest rest = restOf(record, selected);
        Optional<Provable> known = Streams.findLast(
                ProofRule.ownLine(custody, record).stream().filter(each -> rest.equals(each.digest())));
        // What a redaction has made of one row may equal another that a list has, and no erasure takes twice.
        boolean again = !Collections.disjoint(
                Remainder.of(record).erasures(),
                selected.changeOf(record.shard()).by());
        return known.isPresent() || again
                ? completedFuture(known)
                : sums.afterAll(Remainder.of(record), record.shard(), pick)
                        .thenApply(resting -> ErasureRule.contradicts(custody, record, rest, resting)
                                ? Optional.empty()
                                : Optional.of(remainderOf(record, selected, resting)));
    }

    /** The erasures must leave just what the top-up has compared, less the listed ones of its later rows. No withdrawal adds the others back. */
    private CompletableFuture<Optional<Provable>> withoutUncomparedRows(
            Provable record, ProofTask.Pick pick, SelectedSums selected) {
        TopUp topUp = requireNonNull(TopUpRule.partsOf(record));
        SourceKeys keys = requireNonNull(record.basis()).keys();
        CompletableFuture<SelectedSums> ofLaterRows = keys == null
                ? completedFuture(SelectedSums.NONE)
                : sums.sum(
                        new ProofTask.Pick(pick.reading(), pick.only(), new ProofTask.Keys(keys, false), List.of()),
                        open.selectors());
        return ofLaterRows.thenCombine(
                sums.afterAll(Remainder.of(record), record.shard(), pick),
                (later, resting) -> topUp.base()
                                .plus(topUp.later())
                                .minus(later.changeOf(record.shard()).taken())
                                .equals(restOf(record, selected))
                        ? Optional.of(remainderOf(record, selected, resting.forgetting(resting.erasures())))
                        : Optional.empty());
    }

    /** The record itself, if no erasure concerns it.  */
    private Provable remainderOf(Provable record, SelectedSums selected, Remainder resting) {
        if (selected.changeOf(record.shard()).by().isEmpty() && resting.equals(Remainder.of(record))) {
            return record;
        }
        Heir heir = Heir.remainder(
                        sides.session().environment.randomId(),
                        record,
                        restOf(record, selected),
                        record.home(),
                        resting)
                .alsoOf(ErasureRule.twinsOf(custody, record));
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

    /** A top-up adds to the shard's last release or to a later obligation, which then needs a remainder beside its successor digest's. */
    private boolean mayBeBase(Obligation obligation) {
        return custody.open(obligation.shard()).stream()
                .dropWhile(each -> !each.id().equals(obligation.id()))
                .skip(1)
                .noneMatch(later -> later.kind() == Obligation.Kind.RELEASE);
    }
}
