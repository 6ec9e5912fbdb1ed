package shardproof.control.release;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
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

    LossStep(Candidates candidates, DatabaseStep databases) {
        this.candidates = candidates;
        this.databases = databases;
    }

    /** The ids of the obligations whose loss an act has accepted. */
    static Set<String> unproved(Custody custody) {
        return custody.acts().stream()
                .filter(act -> act.type() == Act.Type.ERASE)
                .flatMap(act -> Statements.record(act).unproved().stream())
                .collect(Collectors.toSet());
    }

    /** {@code listed} is the job after the gate's own listing. */
    void inspect(JobState listed) {
        Custody custody = listed.custody();
        Set<String> unproved = unproved(custody);
        for (int shard : unproved.isEmpty() ? Set.<Integer>of() : candidates.shards()) {
            GoneRule.Loss loss = GoneRule.lossOf(
                    custody, unproved, shard, candidates.standing(shard).source());
            if (loss == null || custody.isWaived(candidates.certificate(shard)) || !letsGo(listed, shard, loss)) {
                continue;
            }
            if (candidates.request.waive() == null) {
                candidates.object(shard, loss.refusal());
            } else {
                waived.putAll(shard, loss.releases());
            }
        }
    }

    /** The releases whose sources a waiver for these shards gives up. */
    Set<Obligation> atRisk(Collection<Integer> shards) {
        return ImmutableSet.copyOf(
                Multimaps.filterKeys(waived, shards::contains).values());
    }

    /** Whether the gate would license any row that was not compared after the loss. */
    private boolean letsGo(JobState listed, int shard, GoneRule.Loss loss) {
        Decision.Source source = candidates.standing(shard).source();
        Long files = listed.shard(shard).dataFiles();
        boolean noneLeft = files != null
                && (files == 0
                        || Long.valueOf(0).equals(listed.trails().of(shard).deletableFiles(source, files)));
        return (!noneLeft && loss.mayBeIn(source.rows())) || loss.mayBeIn(databases.rowsOf(shard));
    }
}
