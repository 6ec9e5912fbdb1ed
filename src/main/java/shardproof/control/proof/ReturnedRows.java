package shardproof.control.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import shardproof.control.scans.ScanStage;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.Remainder;
import shardproof.rules.custody.SurplusRule;
import shardproof.task.ProofTask;

/** Looks for erased rows that are back, in shards that may hold other rows than the owed ones, so that no single digest shows it. */
final class ReturnedRows {
    private final ScanStage sides;
    private final ScanStage.Archive archive;
    private final OpenErasures erasures;
    private final Custody custody;
    private final SurplusRule surplus;

    ReturnedRows(ScanStage sides, ScanStage.Archive archive, OpenErasures erasures) {
        this.sides = sides;
        this.archive = archive;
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
        return prover.byReading(ScannedFiles.ofArchive(sides, archive), picks, readings, known.sums())
                .thenApply(read -> Lists.transform(prover.proofs(), Prover.Proof::by));
    }

    /** Whether the archive has more rows with the keys that were once verified than this remainder has. */
    CompletableFuture<Boolean> exceed(Provable proved) {
        if (!(proved instanceof Heir left)
                || !Remainder.isFinal(left)
                || !ProofRule.compares(sides.listing().state().job(), left)) {
            return completedFuture(false);
        }
        return left.of().stream()
                .flatMap(id -> Stream.ofNullable(custody.provable(id)))
                .filter(surplus::isOutdated)
                .flatMap(before -> Stream.ofNullable(before.basis()))
                .flatMap(basis -> Stream.ofNullable(basis.keys()))
                .findFirst()
                .map(keys -> new ErasedRows(sides, archive, erasures)
                        .withKeys(left, keys)
                        .thenApply(rows -> rows.count() > left.digest().count()))
                .orElseGet(() -> completedFuture(false));
    }

    private List<Provable> erasedFrom(List<Obligation> owed) {
        List<Provable> lineage = custody.lineage(owed);
        return lineage.stream().noneMatch(record -> record.remainder() != null)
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
