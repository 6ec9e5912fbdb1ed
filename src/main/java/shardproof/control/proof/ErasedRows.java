package shardproof.control.proof;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableList;
import com.google.common.graph.Traverser;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.control.session.Futures;
import shardproof.control.verify.ScanStage;
import shardproof.ledger.JobState;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.reconcile.SourceKeys;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.Remainder;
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
    private final Map<List<?>, CompletableFuture<SelectedSums>> sums = new HashMap<>();
    /** Records with the same rows share their remainder. */
    private final Map<List<?>, Made> made = new LinkedHashMap<>();

    /** A record, and the pick that gives its digest once the open erasures are applied. */
    public record Picked(Provable record, ProofTask.Pick pick) {}

    /** A new remainder, with the record from which it was made, and the rows that it lacks by tenant. */
    public record Made(Heir remainder, Provable parent, TenantSums taken) {}

    /** The records that stand for some obligations today, and the obligations for which none was found. */
    public record Found(List<Picked> records, List<Obligation> unproved) {}

    /** The records need not be those of the job that has scanned the archive. */
    public ErasedRows(ScanStage sides, ScanStage.Archive archive, OpenErasures open) {
        this.sides = sides;
        this.archive = archive;
        this.open = open;
        job = sides.listing().state();
        custody = open.custody();
        files = ScannedFiles.ofArchive(sides, archive);
        readings = new Readings(job.job());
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
        return sum(new ProofTask.Pick(scanned(), null, new ProofTask.Keys(keys, true), List.of()), open.selectors());
    }

    /** The same for any erasures. */
    public CompletableFuture<SelectedSums> selectedBy(List<StoredSelector> selectors) {
        return sum(new ProofTask.Pick(scanned(), null), selectors);
    }

    /** What a new erasure selects. It shares its read with {@link #subtract}. */
    public CompletableFuture<SelectedSums> selectedAnew(StoredSelector added) {
        return sum(new ProofTask.Pick(scanned(), null).erasing(open.selectors()), List.of(added));
    }

    /** The reading of the job's own scans. */
    public ProofTask.Reading scanned() {
        return readings.scanned(job.terms(), job.context().hashKey());
    }

    /** Looks for these obligations. A record that has come since an open erasure gets its remainder on the way. */
    public CompletableFuture<Found> find(List<Obligation> obligations) {
        Prover any = new Prover(obligations.stream().map(custody::lineage).toList(), open);
        Prover bases = new Prover(
                obligations.stream().filter(this::mayBeBase).map(this::ownLine).toList(), open);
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
                        this::catchUp))
                .thenApply(records -> new Found(
                        records,
                        obligations.stream()
                                .filter(each -> any.proofOf(each.id()) == null)
                                .toList()));
    }

    /** Gives each record a remainder, if a new erasure changes any of its rows. They were picked without it. */
    public CompletableFuture<?> subtract(List<Picked> records, StoredSelector added) {
        return Futures.each(
                records,
                picked -> sum(picked.pick(), List.of(added))
                        .thenAccept(selected -> remainderOf(picked.record(), selected)));
    }

    /** All rows in a record's scope as they are now, under its own terms, with the open erasures applied. */
    public CompletableFuture<ProofSums> inScopeOf(Provable record) {
        var pick = new ProofTask.Pick(readings.own(record).getFirst(), null);
        return files.sum(pick, List.of(record)).thenCombine(sum(pick, open.selectors()), ProofSums::less);
    }

    private CompletableFuture<Void> search(Prover prover, ScannedSums known) {
        prover.byDigest(known::gives);
        return prover.byReading(files, Prover.Picks.BOTH, readings::own, known.sums());
    }

    private CompletableFuture<Picked> catchUp(Prover.Proof proof) {
        ProofTask.Pick pick = requireNonNullElse(proof.pick(), new ProofTask.Pick(scanned(), null));
        if (!pick.erased().isEmpty()) {
            return completedFuture(new Picked(proof.by(), pick));
        }
        return sum(pick, open.selectors()).thenApply(selected -> {
            Digest rest = restOf(proof.by(), selected);
            Provable remainder = ownLine(proof.by()).stream()
                    .filter(each -> rest.equals(each.digest()))
                    .reduce((_, later) -> later)
                    .orElseGet(() -> remainderOf(proof.by(), selected));
            return new Picked(remainder, pick.erasing(open.selectors()));
        });
    }

    /** The record itself, if none of its rows changes. */
    private Provable remainderOf(Provable record, SelectedSums selected) {
        SelectedSums.Change change = selected.changeOf(record.shard());
        if (change.by().isEmpty()) {
            return record;
        }
        Remainder resting = Remainder.of(record).after(change.by(), change.taken(), change.overlapping());
        Heir heir = Heir.remainder(
                sides.session().environment.randomId(), record, restOf(record, selected), record.home(), resting);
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

    /** The record, and those of its heirs that have no other rows. */
    private List<Provable> ownLine(Provable first) {
        Traverser<Provable> heirs = Traverser.forGraph(each -> custody.heirsOf(each).stream()
                .filter(heir -> heir.remainder() != null || heir.hasRowsOf(each))
                .toList());
        return ImmutableList.copyOf(heirs.breadthFirst(first));
    }

    private CompletableFuture<SelectedSums> sum(ProofTask.Pick pick, List<StoredSelector> added) {
        return sums.computeIfAbsent(List.of(pick, added), _ -> files.sumSelected(pick, added));
    }
}
