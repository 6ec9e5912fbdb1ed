package shardproof.control.release;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import shardproof.control.scans.ListingSnapshot;
import shardproof.ledger.JobState;
import shardproof.rules.Decision;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.GoneRule;
import shardproof.rules.custody.Obligation;

/** Stops a shard whose source may still hold rows that {@code erase --gone} has accepted as lost. */
final class LossStep {
    private final Candidates candidates;
    private final DatabaseStep databases;
    private final SetMultimap<Integer, Obligation> waived = LinkedHashMultimap.create();
    private final SetMultimap<Integer, String> waivedLosses = LinkedHashMultimap.create();

    LossStep(Candidates candidates, DatabaseStep databases) {
        this.candidates = candidates;
        this.databases = databases;
    }

    /** The ids of the obligations whose loss an act has accepted. */
    static Set<String> unproved(Custody custody) {
        return acceptances(custody).keySet();
    }

    /** By the id of an obligation, those of the acts that have accepted a loss from it. */
    private static SetMultimap<String, String> acceptances(Custody custody) {
        return custody.acts().stream()
                .filter(act -> act.type() == Act.Type.ERASE)
                .collect(ImmutableSetMultimap.flatteningToImmutableSetMultimap(
                        Act::id, act -> Statements.record(act).unproved().stream()))
                .inverse();
    }

    /** {@code listing} is the gate's own. */
    void inspect(Custody custody, ListingSnapshot listing) {
        SetMultimap<String, String> acceptances = acceptances(custody);
        for (int shard : acceptances.isEmpty() ? Set.<Integer>of() : candidates.shards()) {
            GoneRule.Loss loss = GoneRule.lossOf(
                    custody,
                    acceptances.keySet(),
                    shard,
                    candidates.standing(shard).source());
            List<String> acts = custody.of(shard).stream()
                    .flatMap(owed -> acceptances.get(owed.id()).stream())
                    .toList();
            if (loss == null
                    || acts.stream().allMatch(custody.waivers().namedFor(candidates.certificate(shard)))
                    || !letsGo(listing, shard, loss)) {
                continue;
            }
            if (candidates.request.waive() == null) {
                candidates.object(shard, loss.refusal());
            } else {
                waived.putAll(shard, loss.releases());
                waivedLosses.putAll(shard, acts);
            }
        }
    }

    /** The ids of the acts of {@code erase --gone} that a waiver for this shard has to name. */
    Stream<String> toName(int shard) {
        return waivedLosses.get(shard).stream();
    }

    /** The releases whose sources a waiver for these shards gives up. */
    Set<Obligation> atRisk(Collection<Integer> shards) {
        return ImmutableSet.copyOf(
                Multimaps.filterKeys(waived, shards::contains).values());
    }

    /** Whether the gate would license any row that was not compared after the loss. */
    private boolean letsGo(ListingSnapshot listing, int shard, GoneRule.Loss loss) {
        Decision.Source source = candidates.standing(shard).source();
        JobState listed = listing.state();
        boolean noneLeft = Long.valueOf(0)
                .equals(listed.trails()
                        .of(shard)
                        .deletableFiles(source, listed.shard(shard).dataFiles(), listing.digest(shard)));
        return (!noneLeft && loss.mayBeIn(source.rows())) || loss.mayBeIn(databases.rowsOf(shard));
    }
}
