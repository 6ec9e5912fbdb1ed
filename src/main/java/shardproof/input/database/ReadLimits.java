package shardproof.input.database;

import java.time.Duration;

/**
 * How long a reader may hold up a server.
 *
 * @param statementTimeout for any statement but the count of a whole table
 * @param serverSilence after which a reader gives up on a server that sends nothing and is not seen to work
 * @param readerSilence after which the server drops a worker that takes nothing. It sees a slow one's progress only
 *     each time that a good part of the sockets' buffers is free again.
 */
public record ReadLimits(
        Duration lockTimeout, Duration statementTimeout, Duration serverSilence, Duration readerSilence) {

    public static final ReadLimits DEFAULT = new ReadLimits(Duration.ofSeconds(10), Duration.ofHours(1));

    /** A slice is one snapshot when it is read, and one transaction when it is deleted. */
    public static final int MAX_SLICE_ROWS = 1_000_000;

    public ReadLimits(Duration lockTimeout, Duration statementTimeout) {
        this(lockTimeout, statementTimeout, Duration.ofSeconds(30), Duration.ofSeconds(60));
    }
}
