package shardproof.store.s3;

import java.time.Duration;

/**
 * How long S3 may misbehave.
 *
 * @param attempts requests in a row that may fail without progress
 * @param firstPause the longest pause after one failure; it doubles with each further one
 * @param stall how long a connection may stay silent
 */
public record RetryPolicy(int attempts, Duration firstPause, Duration stall) {
    public static final RetryPolicy STANDARD = new RetryPolicy(10, Duration.ofMillis(50), Duration.ofSeconds(15));

    /** Ends an answer that trickles too fast to count as a stall. A task also waits this long for a store. */
    Duration attemptLimit() {
        return stall.multipliedBy(8);
    }

    /** For one run of a program or service that gives keys. Two fit into {@link #attemptLimit}. */
    Duration helperLimit() {
        return stall.multipliedBy(4);
    }

    /** Between two tries of something that is waited for, such as a throttled request or a credential helper. */
    Duration longestPause() {
        return firstPause.multipliedBy(20);
    }

    Duration shortestOutage() {
        return firstPause.multipliedBy(8);
    }

    /** The longest wait for one throttled request, or for one page of a listing. */
    Duration longestOutage() {
        return stall.multipliedBy(40);
    }
}
