package shardproof.ledger;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import shardproof.job.Job;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.ShardState;
import shardproof.rules.Trail;

/**
 * The {@link Trail}s of a job's shards, and how commands change them. Only entries of format 4 or later do.
 *
 * @param sourcesListedRun the last audit since whose start the sources have been listed
 */
public record Trails(Map<Integer, Trail> shards, long sourcesListedRun) {
    static final Trails NONE = new Trails(Map.of(), 0);

    public Trails {
        shards = ImmutableSortedMap.copyOf(shards);
    }

    public Trail of(int shard) {
        return shards.getOrDefault(shard, Trail.NONE);
    }

    /** An audit that ends without a note has read and compared all its shards. */
    Trails finished(Command.Finish command, SortedMap<Long, Run> waiting) {
        Trails trails = this;
        for (Map.Entry<Long, Run> run : waiting.headMap(command.run() + 1).entrySet()) {
            if (command.note() == null && run.getValue().afresh()) {
                trails = trails.with(run.getValue().shards(), (_, trail) -> trail.audited(run.getKey()));
            }
        }
        return trails;
    }

    Trails observed(Command.Observe command, Job job, List<ShardState> before, long lastAudit) {
        List<Long> dataFiles = command.dataFiles();
        if (dataFiles == null) {
            return this;
        }
        Trails listed = with(
                job.shards(),
                (shard, trail) ->
                        trail.listed(job.sources().get(shard).path(), before.get(shard), dataFiles.get(shard)));
        return new Trails(listed.shards, lastAudit);
    }

    Trails decided(Collection<Integer> decided, List<ShardState> before, List<ShardState> after, long lastAudit) {
        return with(decided, (shard, trail) -> trail.decided(after.get(shard).verdict(), before.get(shard), lastAudit));
    }

    /** A VERIFIED has read the very files of its listing. */
    Trails verified(Collection<Integer> decided, List<ShardState> after) {
        return with(decided, (shard, trail) -> {
            Decision.Basis basis = after.get(shard).standing();
            return basis == null || after.get(shard).verdict() != Verdict.VERIFIED
                    ? trail
                    : trail.found(
                            new Trail.Intact(basis.manifest(), basis.source().files()));
        });
    }

    Trails found(Map<Integer, Trail.Intact> listings) {
        return with(listings.keySet(), (shard, trail) -> trail.found(Objects.requireNonNull(listings.get(shard))));
    }

    Trails counted(Map<Integer, Trail.Deletable> counts) {
        Map<Integer, Trail> next = new TreeMap<>(shards);
        counts.forEach((shard, count) -> next.put(shard, of(shard).counted(count)));
        return new Trails(next, sourcesListedRun);
    }

    private Trails with(Collection<Integer> changed, BiFunction<Integer, Trail, Trail> change) {
        Map<Integer, Trail> next = new TreeMap<>(shards);
        changed.forEach(shard -> next.put(shard, change.apply(shard, of(shard))));
        return new Trails(next, sourcesListedRun);
    }
}
