package shardproof.input.database;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.ShardScheme;

/**
 * Finds shards of one job whose addresses differ, but lead to one table. Under any rule but {@code origin}, the rows
 * themselves show that.
 */
public final class SharedTables {
    private final Map<Integer, List<String>> tablesByShard = new TreeMap<>();

    /**
     * Notes the table that a shard has reached, and refuses it if another shard has last reached the same.
     *
     * @param origin see {@link Database#origin}
     */
    public @Nullable Refusal refusal(Job job, int shard, DatabaseTable table, String origin, ServerPosition server) {
        // The standbys of two shards that were split from one server have the same origin.
        if (ShardScheme.originOf(job, shard) == null || server.readOnly()) {
            return null;
        }
        List<String> own = List.of(origin, table.qualifiedName());
        tablesByShard.put(shard, own);
        return tablesByShard.entrySet().stream()
                .filter(other -> other.getKey() != shard && other.getValue().equals(own))
                .findFirst()
                .map(other -> new Refusal(
                        Code.DATABASE_UNSUPPORTED,
                        "shards %d and %d lead to one table, %s. Check source.database and source.table."
                                .formatted(other.getKey(), shard, table.label())))
                .orElse(null);
    }
}
