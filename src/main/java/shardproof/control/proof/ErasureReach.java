package shardproof.control.proof;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.control.runtime.Futures;
import shardproof.control.verify.ScanStage;
import shardproof.ledger.JobState;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.Provable;
import shardproof.task.ProofTask;

/**
 * Finds the open erasures of other jobs that apply to a scanned one. An erasure's archive is the home of a job that keeps it,
 * while that job's rows are proved there. Rows that are found anywhere else may be a second copy, which owes them still.
 * A job keeps the erasure from its first remainder on.
 *
 * @param atGate whether the job is about to let its source go. Only then does an erasure follow it from there into its copy.
 */
record ErasureReach(ScanStage sides, ScanStage.Archive archive, boolean atGate) {
    /** The job's own erasures, and then the others'. */
    CompletableFuture<OpenErasures> beside(OpenErasures own) {
        List<Erasure> all = new ArrayList<>(own.all());
        Set<String> known = own.custody().acts().stream().map(Act::id).collect(Collectors.toCollection(HashSet::new));
        return Futures.inTurn(sides.session().ledger.custodies(), keeper -> {
                    List<Erasure> others = keeper.erasures().stream()
                            .filter(each -> !known.contains(each.id()))
                            .toList();
                    return others.isEmpty()
                            ? Futures.done()
                            : reaches(keeper).thenAccept(reaches -> {
                                if (reaches) {
                                    all.addAll(others);
                                    others.forEach(each -> known.add(each.id()));
                                }
                            });
                })
                .thenApply(done -> new OpenErasures(List.copyOf(all), own.custody()));
    }

    private CompletableFuture<Boolean> reaches(Custody keeper) {
        List<Provable> witnesses = witnesses(keeper);
        List<Provable> here = witnesses.stream()
                .filter(each -> each.home().hasFolderOf(job().home(null)))
                .toList();
        boolean copies = atGate
                && witnesses.stream()
                        .map(each -> each.home().withNode(null))
                        .distinct()
                        .anyMatch(home -> ErasureRule.isSourceOf(job().job(), home));
        if (copies) {
            return (keeper.open().isEmpty() ? completedFuture(true) : anyAtHome(keeper, keeper.open()))
                    .thenCompose(atHome -> atHome ? completedFuture(true) : holdsAny(keeper, witnesses));
        }
        return holdsAny(keeper, here);
    }

    /** The records whose rows tell the erasure's archive from any other. A job that owes none yet has its verdicts. */
    private List<Provable> witnesses(Custody keeper) {
        Stream<Provable> verdicts = keeper.erasures().stream()
                .map(Erasure::job)
                .distinct()
                .flatMap(name -> Stream.ofNullable(sides.session().ledger.find(name)))
                .filter(job -> job.custody().equals(keeper))
                .flatMap(job -> job.shards().stream()
                        .filter(shard -> shard.verdict() == Verdict.VERIFIED)
                        .map(shard -> job.heir(requireNonNull(shard.decision()), Set.of())));
        return (keeper.open().isEmpty() ? verdicts : keeper.open().stream().<Provable>map(each -> each))
                .filter(ErasureRule::hasRows)
                .toList();
    }

    /** A remainder without rows is proved anywhere, and so shows nothing. */
    private CompletableFuture<Boolean> anyAtHome(Custody keeper, List<Obligation> obligations) {
        var homes = new HomeProofs(sides.session(), ProofTask.Without.NOTHING);
        return any(
                obligations.stream()
                        .filter(owed -> keeper.lineage(owed).stream().allMatch(ErasureRule::hasRows))
                        .toList(),
                some -> homes.proved(some).thenApply(found -> !found.equals(HomeProofs.AtHomes.NONE)));
    }

    private CompletableFuture<Boolean> holdsAny(Custody keeper, List<Provable> witnesses) {
        ScannedFiles files = ScannedFiles.ofArchive(sides, archive);
        return any(witnesses, some -> {
            Prover prover = new Prover(Lists.transform(some, keeper::lineage), OpenErasures.of(keeper))
                    .accepting(ErasureRule::hasRows);
            return prover.byReading(files, Prover.Picks.BOTH, new Readings(job().job())::own, Map.of())
                    .thenApply(read -> !prover.proofs().isEmpty());
        });
    }

    /** One proof is enough, so the record with the fewest rows is tried by itself first. */
    private static <T extends Provable> CompletableFuture<Boolean> any(
            List<T> records, Function<List<T>, CompletableFuture<Boolean>> anyProved) {
        List<T> sorted = records.stream()
                .sorted(Comparator.comparingLong(
                        each -> requireNonNull(each.digest()).count()))
                .toList();
        return sorted.isEmpty()
                ? completedFuture(false)
                : anyProved
                        .apply(sorted.subList(0, 1))
                        .thenCompose(found ->
                                found ? completedFuture(true) : anyProved.apply(sorted.subList(1, sorted.size())));
    }

    private JobState job() {
        return sides.listing().state();
    }
}
