package shardproof.rules;

import com.google.common.collect.ContiguousSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;

/**
 * How a job gives each row its shard.
 *
 * @param mapSha256 names the shard map in the evidence area; null under the rule {@code modulo}
 */
public record Placing(String column, @Nullable String mapSha256, int shardCount) {
    public static Placing of(Job job) {
        return new Placing(job.shardColumn(), job.mapSha256(), job.shardCount());
    }

    /**
     * What an edited job does to the values that an earlier placing knew. Entries for new values move nothing.
     *
     * @param losing the shards that had a value which now has another shard, or none
     * @param gaining the shards that now have such a value
     */
    public record Move(Placing from, Set<Integer> losing, Set<Integer> gaining) {
        boolean movesNothing() {
            return losing.isEmpty() && gaining.isEmpty();
        }
    }

    /** False if no edit that keeps released rows in their shards leads from here to {@code later}. */
    boolean mayGrowInto(Placing later) {
        return column.equals(later.column) && (mapSha256 != null || later.mapSha256 != null || equals(later));
    }

    /** The move from this placing to the job's. Without one among {@code moves}, any value may have gone anywhere. */
    Move moveTo(Job job, List<Move> moves) {
        if (equals(of(job))) {
            return new Move(this, Set.of(), Set.of());
        }
        return moves.stream()
                .filter(move -> move.from().equals(this))
                .findFirst()
                .orElseGet(() -> new Move(
                        this, ContiguousSet.closedOpen(0, shardCount), ContiguousSet.closedOpen(0, job.shardCount())));
    }
}
