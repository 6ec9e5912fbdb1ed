package shardproof.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import shardproof.job.Job;
import shardproof.rules.ShardState;
import shardproof.rules.Trail;

/** The {@link Trail}s of a job's shards, and how commands change them. Only entries of format 4 or later do. */
public record Trails(Map<Integer, Trail> shards) {
    static final Trails NONE = new Trails(Map.of());

    public Trails {
        shards = ImmutableSortedMap.copyOf(shards);
    }

    public Trail of(int shard) {
        return shards.getOrDefault(shard, Trail.NONE);
    }

    Trails observed(ListingCommand.Observe command, Job job, List<ShardState> before) {
        return with(
                job.shards().stream()
                        .filter(shard -> command.dataFilesOf(shard) != null)
                        .toList(),
                (shard, trail) -> trail.listed(
                        job.sources().get(shard).path(),
                        before.get(shard),
                        requireNonNull(command.dataFilesOf(shard)),
                        command.outgrown().getOrDefault(shard, Set.of())));
    }

    Trails decided(Collection<Integer> decided, List<ShardState> before, List<ShardState> after) {
        return with(decided, (shard, trail) -> trail.decided(after.get(shard).verdict(), before.get(shard)));
    }

    Trails verified(Collection<Integer> verified, String listedAt) {
        return with(verified, (_, trail) -> trail.verified(listedAt));
    }

    Trails tableCompared(VerdictCommand.NoteTable command) {
        return with(List.of(command.shard()), (_, trail) -> trail.tableCompared(command.differing()));
    }

    Trails counted(Map<Integer, Trail.Deletable> counts) {
        Map<Integer, Trail> next = new TreeMap<>(shards);
        counts.forEach((shard, count) -> next.put(shard, of(shard).counted(count)));
        return new Trails(next);
    }

    private Trails with(Collection<Integer> changed, BiFunction<Integer, Trail, Trail> change) {
        Map<Integer, Trail> next = new TreeMap<>(shards);
        changed.forEach(shard -> next.put(shard, change.apply(shard, of(shard))));
        return new Trails(next);
    }
}
