package shardproof.control.custody.erase;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.control.runtime.Futures;
import shardproof.ledger.JobState;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.SurplusRule;
import shardproof.task.SelectedSums;

/**
 * Gives each later verdict of an audited shard its tally. Without one, an acceptance of some tenants could not tell their late
 * rows from those of the others.
 */
final class TopUpTallies {
    private TopUpTallies() {}

    static List<Provable> uncounted(JobState job) {
        Custody custody = job.custody();
        return job.shards().stream()
                .filter(shard -> !custody.tallies().isEmpty() && shard.verdict() == Verdict.VERIFIED)
                .<Provable>map(shard -> job.heir(requireNonNull(shard.decision()), Set.of()))
                .filter(verdict -> custody.tallyOf(verdict) == null && !new SurplusRule(custody).isOutdated(verdict))
                .filter(verdict -> custody.lineage(custody.open(verdict.shard())).stream()
                        .anyMatch(record -> custody.tallyOf(record) != null))
                .toList();
    }

    static CompletableFuture<?> count(ScannedArchive scanned, List<Provable> verdicts) {
        var tallies = new Tallies(scanned);
        Map<Integer, Provable> byShard = Maps.uniqueIndex(verdicts, Provable::shard);
        Map<String, String> built = new TreeMap<>();
        return tallies.ofArchive(List.copyOf(byShard.keySet()), SelectedSums.NONE)
                .thenCompose(now -> Futures.each(
                        now.values(),
                        addends -> tallies.store(addends, requireNonNull(byShard.get(addends.shard())), built)))
                .thenCompose(stored -> new ErasureLog(scanned.session()).keep(built));
    }
}
