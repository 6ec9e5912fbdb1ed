package shardproof.input.database;

import java.time.Duration;

/**
 * How long a reader may hold up a server.
 *
 * @param statementTimeout for any statement but the count of a whole table
 */
public record ReadLimits(Duration lockTimeout, Duration statementTimeout) {

    public static final ReadLimits DEFAULT = new ReadLimits(Duration.ofSeconds(10), Duration.ofHours(1));

    /** A slice is one snapshot when it is read, and one transaction when it is deleted. */
    public static final int MAX_SLICE_ROWS = 1_000_000;
}
