package shardproof.control.erase;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.control.proof.ArchiveProofs;
import shardproof.control.proof.ErasedRows;
import shardproof.control.proof.ScannedArchive;
import shardproof.control.session.Futures;
import shardproof.job.ShardRule;
import shardproof.ledger.JobState;
import shardproof.reconcile.Digest;
import shardproof.row.ColumnType;
import shardproof.row.Values;
import shardproof.rules.Decision;
import shardproof.rules.Placing;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.ErasureRule;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OwedRows;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.Remainder;
import shardproof.task.ClosestTally;
import shardproof.task.ErasureTask;
import shardproof.task.SelectedSums;

/** The work of {@code erase --gone}: it takes some tenants or shards of one job as they are now. */
final class Acceptance {
    private final ScannedArchive scanned;
    private final Subtraction total;
    private final Custody custody;
    private final JobState job;
    private final ErasedRows rows;
    private final Tallies tallies;
    private final Map<List<?>, Heir> remainders = new LinkedHashMap<>();
    /** By shard, the most rows that one record has lost. */
    private final Map<Integer, Long> missing = new HashMap<>();

    Acceptance(ScannedArchive scanned, Subtraction total) {
        this.scanned = scanned;
        this.total = total;
        custody = scanned.open().custody();
        job = scanned.job();
        rows = scanned.search();
        tallies = new Tallies(scanned);
    }

    CompletableFuture<Void> ofShards(List<Integer> shards) {
        return accept(shards, (failed, pending) -> Futures.each(failed, owed -> takeScope(owed, pending)));
    }

    /** All other tenants stay owed as the closest tally has them. */
    CompletableFuture<Void> ofTenants(List<String> tenants) {
        ColumnType type = job.job().typeOf(job.job().shardColumn());
        return scanned.session()
                .offLoop(() -> {
                    ShardRule rule = scanned.rule();
                    return Multimaps.index(tenants, tenant -> {
                        byte[] value = Values.parse(type, tenant);
                        return rule.shardOf(value, 0, value.length);
                    });
                })
                .thenCompose(byShard -> accept(
                        byShard.keySet().asList(),
                        (failed, pending) -> tallies.ofArchive(
                                        failed.stream()
                                                .map(Obligation::shard)
                                                .distinct()
                                                .toList(),
                                        pending)
                                .thenCompose(now -> Futures.each(
                                        failed,
                                        owed -> takeTenants(
                                                owed, now.get(owed.shard()), byShard.get(owed.shard()), pending)))));
    }

    private CompletableFuture<Void> accept(
            List<Integer> shards, BiFunction<List<Obligation>, SelectedSums, CompletableFuture<?>> take) {
        return new ArchiveProofs(scanned.sides(), scanned.archive(), scanned.open())
                .search(shards.stream()
                        .filter(shard -> !custody.open(shard).isEmpty())
                        .distinct()
                        .toList())
                .thenCompose(found -> rows.pending()
                        .thenCompose(pending -> take.apply(
                                found.values().stream()
                                        .flatMap(each -> failed(each.rows()))
                                        .toList(),
                                pending)))
                .thenRun(() -> {
                    total.reduce(custody, List.copyOf(remainders.values()), _ -> true);
                    total.rows =
                            missing.values().stream().mapToLong(Long::longValue).sum();
                });
    }

    /** Surplus rows fail no obligation, and go to the shard's last release. */
    private static Stream<Obligation> failed(OwedRows found) {
        return Stream.concat(
                        found.unproved().stream(),
                        found.open().reversed().stream()
                                .filter(owed -> owed.kind() == Obligation.Kind.RELEASE && found.hasOtherRows())
                                .limit(1))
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
        // No edit takes a tenant from a released shard, but a certificate's may lie in a shard that is not named.
        boolean inShard = owed.kind() == Obligation.Kind.RELEASE
                || Placing.of(job.job()).equals(owed.terms().placing());
        if (shard < job.job().shardCount() && inShard && ProofRule.compares(job.job(), owed)) {
            return scanned.rowsOf(shard, pending)
                    .thenAccept(now ->
                            add(present(shard, now, pending.changeOf(shard).by(), of), lineage.getLast()));
        }
        return rows.inScopeOf(owed)
                .thenAccept(now -> add(
                        Heir.remainder(
                                scanned.session().environment.randomId(),
                                owed,
                                now.rowsOf(shard),
                                job.home(null),
                                Remainder.accepted(now.erased().changeOf(shard).by())),
                        lineage.getLast()));
    }

    private CompletableFuture<Void> takeTenants(
            Obligation owed, ErasureTask.@Nullable Addends now, List<String> tenants, SelectedSums pending) {
        Map<String, Provable> known = tallies.among(custody.lineage(owed));
        return (now == null ? completedFuture(ClosestTally.NONE) : tallies.closest(now, known.keySet(), tenants))
                .thenAccept(found -> {
                    Provable closest = known.get(found.closest());
                    if (closest == null) {
                        total.refusals.add(ErasureRule.withoutTally(owed));
                    } else if (!found.rows().equals(closest.digest())) {
                        Set<String> erasures = Sets.union(
                                Remainder.of(closest).erasures(),
                                pending.changeOf(owed.shard()).by());
                        Heir remainder = present(owed.shard(), found.rows(), erasures, twinsOf(closest));
                        add(remainder, closest);
                        total.tallies.put(remainder.rowsId(), requireNonNull(found.accepted()));
                    }
                });
    }

    /** An obligation and the heir that its verdict gave earlier ones have the same rows, and need the same remainder. */
    private Set<String> twinsOf(Provable record) {
        return custody.lineage(custody.open(record.shard())).stream()
                .filter(other -> other.hasRowsOf(record)
                        && Remainder.of(other)
                                .erasures()
                                .equals(Remainder.of(record).erasures()))
                .map(Provable::id)
                .collect(Collectors.toSet());
    }

    /** A remainder under the job's present terms. */
    private Heir present(int shard, Digest digest, Set<String> erasures, Set<String> of) {
        return new Heir(
                scanned.session().environment.randomId(),
                shard,
                job.terms(),
                job.context().hashKey(),
                digest,
                Decision.READER,
                job.home(null),
                null,
                of,
                Remainder.accepted(erasures));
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
