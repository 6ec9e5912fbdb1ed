package shardproof.log.raft.replica;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * Says how much longer elections must be given. Once a vote takes longer than the timeout, no election ends, and the
 * futile ones keep the machine busy. Only slow answers together with a lasting lack of a leader lengthen it, so that
 * neither an ordinary fail-over nor the end of an outage is delayed.
 */
final class ElectionBackOff {
    private static final Duration SETTLED = Duration.ofSeconds(3);
    private static final Duration LONGEST = Duration.ofSeconds(8);
    private static final int ROUND_TRIPS = 8;

    private final Stopwatch led;
    private final Stopwatch unsettled;
    private Duration extra = Duration.ZERO;

    ElectionBackOff(Ticker ticker) {
        led = Stopwatch.createStarted(ticker);
        unsettled = Stopwatch.createStarted(ticker);
    }

    /** {@code roundTrip} is how long a majority has lately taken to answer. */
    Duration next(boolean hasLeader, Duration roundTrip) {
        if (!hasLeader) {
            led.reset().start();
        } else if (led.elapsed().compareTo(SETTLED) > 0) {
            unsettled.reset().start();
        }
        Duration needed = Comparators.min(roundTrip.multipliedBy(ROUND_TRIPS), LONGEST);
        boolean failing = !hasLeader && unsettled.elapsed().compareTo(SETTLED) > 0;
        extra = failing ? needed : Comparators.min(extra, needed);
        return extra;
    }
}
