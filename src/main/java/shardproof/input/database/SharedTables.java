package shardproof.input.database;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.ShardScheme;

/**
 * Finds shards of one job whose addresses differ, but lead to one table. Under any rule but {@code origin}, the rows
 * themselves show that.
 */
public final class SharedTables {
    private SharedTables() {}

    /**
     * Names the table that a shard has reached; null if that need not or cannot be held against the others.
     *
     * @param origin see {@link Database#origin}
     */
    public static @Nullable String identityOf(
            Job job, int shard, DatabaseTable table, String origin, ServerPosition server) {
        // The standbys of two shards that were split from one server have the same origin.
        return ShardScheme.originOf(job, shard) == null || server.readOnly()
                ? null
                : Json.sha256(origin, table.qualifiedName());
    }

    /** Null unless another shard has the identity that this one has in {@code byShard}. */
    public static @Nullable Refusal refusal(Map<Integer, String> byShard, int shard, DatabaseTable table) {
        return byShard.entrySet().stream()
                .filter(other -> other.getKey() != shard && other.getValue().equals(byShard.get(shard)))
                .findFirst()
                .map(other -> new Refusal(
                        Code.DATABASE_UNSUPPORTED,
                        "shards %d and %d lead to one table, %s. Check source.database and source.table, and if the first has been led elsewhere since, read it again."
                                .formatted(other.getKey(), shard, table.label())))
                .orElse(null);
    }
}
