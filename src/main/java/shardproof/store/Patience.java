package shardproof.store;

import java.time.Duration;

/**
 * How long S3 may misbehave.
 *
 * @param attempts requests in a row that may fail without progress
 * @param firstPause the longest pause after one failure; it doubles with each further one
 * @param stall how long a connection may stay silent
 */
record Patience(int attempts, Duration firstPause, Duration stall) {
    static final Patience STANDARD = new Patience(10, Duration.ofMillis(50), Duration.ofSeconds(15));

    /** Ends an answer that trickles too fast to count as a stall. */
    Duration attemptLimit() {
        return stall.multipliedBy(8);
    }

    /** An answer that takes this long to begin shows an overload, well before the request is given up and sent again. */
    Duration late() {
        return stall.dividedBy(3);
    }

    Duration shortestOutage() {
        return firstPause.multipliedBy(8);
    }

    /** After this, a store that is down is no longer worth waiting for. */
    Duration longestOutage() {
        return stall.multipliedBy(40);
    }
}
