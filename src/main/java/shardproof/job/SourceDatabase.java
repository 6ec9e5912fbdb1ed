package shardproof.job;

import org.jspecify.annotations.Nullable;

/**
 * The table that is a shard's source, or of which its source is an export.
 *
 * @param url with the shard in the place of {@code {shard}}
 * @param table as SQL spells it
 * @param connections the most that all workers together open to the server
 * @param rowsPerSecond the most that they read from it on average; null for no limit
 */
public record SourceDatabase(
        String url, String table, int connections, @Nullable Long rowsPerSecond) {

    static final int DEFAULT_CONNECTIONS = 2;
    static final int MAX_CONNECTIONS = 256;

    /** Checks everything, since a job also arrives as JSON from a client. */
    public SourceDatabase {
        JobRules.require(url != null && table != null, "a database needs a URL and a table");
        var _ = DatabaseUrl.parse(url);
        JobRules.require(
                table.matches("\\P{Cc}{1,512}"), "a table's name is 1 to 512 characters, without control characters");
        JobRules.require(
                connections >= 1 && connections <= MAX_CONNECTIONS,
                "connections must be from 1 to %d",
                MAX_CONNECTIONS);
        JobRules.require(rowsPerSecond == null || rowsPerSecond >= 1, "rowsPerSecond must be at least 1");
    }

    /** The source path of a shard that reads this table directly. It names no user, since no verdict depends on that. */
    public String path() {
        return address().folder() + DatabaseUrl.encode(table) + "/";
    }

    public DatabaseUrl address() {
        return DatabaseUrl.parse(url);
    }
}
