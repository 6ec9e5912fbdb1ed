package shardproof.control.custody.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import shardproof.control.runtime.Futures;
import shardproof.control.scans.ScanStage;
import shardproof.reconcile.Digest;
import shardproof.reconcile.SourceKeys;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.ErasedKeys;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.OwedRows;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.Remainder;
import shardproof.rules.custody.SurplusRule;
import shardproof.rules.custody.UnlistedRows;
import shardproof.task.ProofTask;

/**
 * Looks for rows that an acceptance has given up and that are back, in shards that may hold other rows than the owed ones. Those rows were
 * gone before anything could list them. It also serves the erasures from before ledger format 12, and {@link ListCheck} all others.
 * It is only a precaution: it misses many such rows, so finding none lets nothing pass that {@link UnlistedRows} has stopped.
 */
final class ReturnedRows {
    private final ScannedFiles files;
    private final OpenErasures erasures;
    private final Custody custody;
    private final SurplusRule surplus;

    ReturnedRows(ScanStage sides, ScanStage.Archive archive, OpenErasures erasures) {
        files = ScannedFiles.ofArchive(sides, archive);
        this.erasures = erasures;
        custody = erasures.custody();
        surplus = new SurplusRule(custody);
    }

    /** Records from before an act, all of whose rows are in these shards. */
    CompletableFuture<List<Provable>> find(
            Collection<Integer> shards, Function<Provable, List<ProofTask.Reading>> readings, ScannedSums known) {
        // The last obligation may owe rows that an earlier one has given up, so only its records are looked for among
        // other rows.
        return find(
                        shards.stream().map(shard -> List.of(custody.open(shard).getLast())),
                        Prover.Picks.BOTH,
                        readings,
                        known)
                .thenCombine(
                        find(shards.stream().map(custody::open), Prover.Picks.ALL_IN_SCOPE, readings, known),
                        (among, exact) -> Stream.concat(among.stream(), exact.stream())
                                .distinct()
                                .toList());
    }

    private CompletableFuture<List<Provable>> find(
            Stream<List<Obligation>> byShard,
            Prover.Picks picks,
            Function<Provable, List<ProofTask.Reading>> readings,
            ScannedSums known) {
        var prover = Prover.ofReturns(
                byShard.map(this::erasedFrom)
                        .filter(records -> !records.isEmpty())
                        .toList(),
                erasures);
        prover.byDigest(known::gives);
        return prover.byReading(files, picks, readings, known.sums())
                .thenApply(read -> Lists.transform(prover.proofs(), Prover.Proof::by));
    }

    /** Whether the rows that a shard has gained beyond a current record have keys that were once owed. */
    CompletableFuture<OwedRows.Erased> amongLateRows(
            int shard, Function<Provable, List<ProofTask.Reading>> readings, ScannedSums known) {
        var erased = new ErasedKeys(custody, shard);
        List<List<Provable>> lineages =
                erased.reduced().stream().map(custody::lineage).toList();
        var prover = new Prover(lineages, erasures).allowingUnbegun().accepting(surplus::admits);
        return prover.byReading(files, Prover.Picks.BOTH, readings, known.sums())
                .thenCompose(read -> Futures.each(lineages, lineage -> {
                    Prover.Proof proof = prover.proofOf(lineage.getFirst().id());
                    ProofTask.Pick pick = proof == null ? null : proof.pick();
                    if (pick != null && pick.takesAll()) {
                        return completedFuture(OwedRows.Erased.GONE);
                    }
                    SourceKeys keys = erased.everOwed().orElse(null);
                    return pick == null || keys == null
                            ? completedFuture(OwedRows.Erased.UNTOLD)
                            : beside(pick, keys, lineage);
                }))
                .thenApply(each -> each.stream().max(Comparator.naturalOrder()).orElse(OwedRows.Erased.GONE));
    }

    private CompletableFuture<OwedRows.Erased> beside(ProofTask.Pick owed, SourceKeys keys, List<Provable> lineage) {
        Provable first = lineage.getFirst();
        ProofTask.Reading reading = owed.reading();
        var keyed = new ProofTask.Pick(reading, null, files.keys(keys, false), erasures.selectors());
        return areKept(keys, reading, first)
                .thenCompose(kept -> !kept
                        ? completedFuture(OwedRows.Erased.UNTOLD)
                        : sum(keyed, first).thenCompose(rows -> {
                            if (lineage.stream()
                                    .filter(surplus::admits)
                                    .flatMap(ReturnedRows::digestsOf)
                                    .anyMatch(rows::equals)) {
                                return completedFuture(OwedRows.Erased.GONE);
                            }
                            // Accepted rows may have other keys, and then only their files tell them from the late
                            // ones.
                            return sum(new ProofTask.Pick(reading, owed.only(), keyed.keys(), keyed.erased()), first)
                                    .thenApply(own -> owed.only() != null && own.equals(rows)
                                            ? OwedRows.Erased.GONE
                                            : OwedRows.Erased.BACK);
                        }));
    }

    /** A task finds no row by keys that are lost, so the rows with and without them have to add up to all. */
    private CompletableFuture<Boolean> areKept(SourceKeys keys, ProofTask.Reading reading, Provable ofShard) {
        return Futures.each(
                        List.of(true, false),
                        others -> sum(new ProofTask.Pick(reading, null, files.keys(keys, others), List.of()), ofShard))
                .thenCombine(
                        sum(new ProofTask.Pick(reading, null), ofShard),
                        (parts, all) -> parts.getFirst().plus(parts.getLast()).equals(all));
    }

    /** With each open erasure either finished or not begun. */
    private static Stream<Digest> digestsOf(Provable record) {
        Remainder resting = Remainder.of(record);
        return Stream.ofNullable(record.digest())
                .flatMap(rows -> resting.leftByAnyOf(resting.erasures()).map(rows::plus));
    }

    private CompletableFuture<Digest> sum(ProofTask.Pick pick, Provable ofShard) {
        return files.sumErased(pick, List.of(ofShard), null).thenApply(found -> found.rowsOf(ofShard.shard()));
    }

    private List<Provable> erasedFrom(List<Obligation> owed) {
        List<Provable> lineage = custody.lineage(owed);
        return !Remainder.hasUnlistedRows(lineage)
                ? List.of()
                : Stream.concat(
                                lineage.stream().filter(surplus::hasErasedRows),
                                lineage.stream()
                                        .filter(record -> !custody.isOutdated(record))
                                        .flatMap(record ->
                                                record instanceof Heir heir ? heir.formerSelves() : Stream.empty())
                                        .filter(former -> lineage.stream().noneMatch(former::hasRowsOf)))
                        .toList();
    }
}
