package shardproof.log.raft.replica;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * Says how much longer elections must be given. Once a vote takes longer than the timeout, no election ends, and the
 * futile ones keep the machine busy. Only a lasting lack of a leader lengthens it, and only among nodes that answer slowly
 * or that could have elected one, so that neither an ordinary fail-over nor the end of an outage is delayed.
 */
final class ElectionBackOff {
    private static final Duration SETTLED = Duration.ofSeconds(3);
    private static final Duration LONGEST = Duration.ofSeconds(8);
    private static final int ROUND_TRIPS = 8;

    /** The time that failed elections have earned runs out this much more slowly than it was earned. */
    private static final int FADING = 4;

    private final Stopwatch step;
    private Duration led = Duration.ZERO;
    private Duration unsettled = Duration.ZERO;
    private Duration wasted = Duration.ZERO;
    private Duration forRoundTrips = Duration.ZERO;

    ElectionBackOff(Ticker ticker) {
        step = Stopwatch.createStarted(ticker);
    }

    /**
     * @param hasLeader whether this node knows a leader that has committed an entry
     * @param couldElect whether a majority is in touch and may vote. Round trips do not show all that can make their
     *     votes late, such as a slow disk.
     * @param roundTrip how long a majority has lately taken to answer
     */
    Duration next(boolean hasLeader, boolean couldElect, Duration roundTrip) {
        Duration passed = step.elapsed();
        step.reset().start();
        led = hasLeader ? led.plus(passed) : Duration.ZERO;
        boolean settled = led.compareTo(SETTLED) > 0;
        unsettled = settled ? Duration.ZERO : unsettled.plus(passed);
        if (!hasLeader && couldElect) {
            // A longer step means that this process was paused.
            wasted = Comparators.min(wasted.plus(Comparators.min(passed, SETTLED)), LONGEST.plus(SETTLED));
        } else if (settled) {
            wasted = wasted.minus(passed.dividedBy(FADING));
            // Ordinary fail-overs must not add up.
            wasted = wasted.compareTo(SETTLED) > 0 ? wasted : Duration.ZERO;
        }
        Duration needed = Comparators.min(roundTrip.multipliedBy(ROUND_TRIPS), LONGEST);
        boolean failing = !hasLeader && unsettled.compareTo(SETTLED) > 0;
        forRoundTrips = failing ? needed : Comparators.min(forRoundTrips, needed);
        return Comparators.max(forRoundTrips, wasted.minus(SETTLED));
    }
}
