package shardproof.input.database;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;

/**
 * Finds shards of one job whose addresses differ, but lead to one table. Under any rule but {@code origin}, the rows
 * themselves show that.
 */
public final class SharedTables {
    private SharedTables() {}

    /**
     * Names a table.
     *
     * @param exact differs on any other server, be it a clone or a standby, and after a restart
     * @param lasting is the same after a restart or a fail-over, but on a clone too
     */
    public record Identity(String exact, String lasting) {}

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
