package shardproof.control.custody.proof;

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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.control.runtime.Futures;
import shardproof.control.scans.ScanStage;
import shardproof.ledger.JobState;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.InheritedLists;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.Provable;

/**
 * Finds the open erasures of other jobs that apply to a scanned one. There is one rule: an erasure applies in the home of a
 * job that keeps it, while that job's rows are proved there. Rows that are found anywhere else may be a second copy, which
 * owes them still. A job keeps the erasure from its first remainder on.
 *
 * @param moving by record, the homes that a release is about to record
 */
record ErasureReach(ScanStage sides, ScanStage.Archive archive, Map<String, Home> moving) {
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
                                    all.addAll(Lists.transform(others, InheritedLists::handedOn));
                                    others.forEach(each -> known.add(each.id()));
                                }
                            });
                })
                .thenApply(done -> new OpenErasures(withOrigins(all), own.custody()));
    }

    private List<Erasure> withOrigins(List<Erasure> copies) {
        var lists = new InheritedLists(sides.session().ledger.custodies(), moving);
        return copies.stream()
                .map(copy -> lists.extendedIn(copy, job().job().name(), List.of(job().home(null))))
                .toList();
    }

    /** Whether the scanned job reads only files of this home. A job that names the home says what it skips today. */
    private boolean liesWithin(Home home, Custody keeper) {
        Home own = job().home(null);
        return home.covers(own)
                || (home.hasFolderOf(own)
                        && sides.session().ledger.states().stream()
                                .anyMatch(other -> other.home(null).covers(own)
                                        && !other.temporary()
                                        && other.custody().equals(keeper)));
    }

    private CompletableFuture<Boolean> reaches(Custody keeper) {
        List<Provable> here = witnesses(keeper)
                .filter(each -> liesWithin(moving.getOrDefault(each.id(), each.home()), keeper))
                .sorted(Comparator.comparingLong(
                        each -> requireNonNull(each.digest()).count()))
                .toList();
        // One proof is enough, so the record with the fewest rows is tried by itself first.
        return here.isEmpty()
                ? completedFuture(false)
                : holdsAny(keeper, here.subList(0, 1))
                        .thenCompose(found ->
                                found ? completedFuture(true) : holdsAny(keeper, here.subList(1, here.size())));
    }

    /** The records whose rows tell the erasure's archive from any other. A job that owes none yet has its verdicts. */
    private Stream<Provable> witnesses(Custody keeper) {
        Stream<Provable> verdicts = keeper.erasures().stream()
                .map(Erasure::job)
                .distinct()
                .flatMap(name -> Stream.ofNullable(sides.session().ledger.find(name)))
                .filter(job -> job.custody().equals(keeper))
                .flatMap(job -> job.shards().stream()
                        .filter(shard -> shard.verdict() == Verdict.VERIFIED)
                        .map(shard -> job.heir(requireNonNull(shard.decision()), Set.of())));
        return (keeper.open().isEmpty() ? verdicts : keeper.open().stream().<Provable>map(each -> each))
                .filter(ErasureRule::hasRows);
    }

    /** A remainder without rows is proved anywhere, and so shows nothing. */
    private CompletableFuture<Boolean> holdsAny(Custody keeper, List<Provable> witnesses) {
        Prover prover = new Prover(Lists.transform(witnesses, keeper::lineage), OpenErasures.of(keeper))
                .accepting(ErasureRule::hasRows);
        return prover.byReading(
                        ScannedFiles.ofArchive(sides, archive),
                        Prover.Picks.BOTH,
                        new Readings(job().job())::own,
                        Map.of())
                .thenApply(read -> !prover.proofs().isEmpty());
    }

    private JobState job() {
        return sides.listing().state();
    }
}
