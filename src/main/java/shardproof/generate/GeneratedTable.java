package shardproof.generate;

import shardproof.common.BadInputException;

/**
 * Everything that decides which rows exist, and the shard of each.
 *
 * @param whaleShare the part of the rows that the largest workspace gets, once every workspace has one row
 * @param narrow rows of about 60 bytes, not 550
 */
public record GeneratedTable(
        long rows, int workspaces, int shards, long seed, double whaleShare, boolean narrow, ShardBy shardBy) {
    public static final double DEFAULT_WHALE_SHARE = 0.1;

    private static final long MAX_ROWS = 10_000_000_000_000L;
    private static final int MAX_WORKSPACES = 50_000_000;
    private static final int MAX_SHARDS = 10_000;

    public GeneratedTable {
        requireWithin("rows", rows, MAX_ROWS);
        requireWithin("workspaces", workspaces, MAX_WORKSPACES);
        requireWithin("shards", shards, MAX_SHARDS);
        if (rows < workspaces) {
            throw new BadInputException("every workspace needs a row, but there are only %d rows for %d workspaces"
                    .formatted(rows, workspaces));
        }
        if (!(whaleShare >= 0 && whaleShare <= 1)) {
            throw new BadInputException("the whale's share must be from 0 to 1, not " + whaleShare);
        }
    }

    private static void requireWithin(String name, long value, long most) {
        if (value < 1 || value > most) {
            throw new BadInputException("the number of %s must be from 1 to %d, not %d".formatted(name, most, value));
        }
    }

    /** The column whose value, modulo the shard count, is a row's shard. */
    public enum ShardBy {
        WORKSPACE,
        DOCUMENT
    }
}
