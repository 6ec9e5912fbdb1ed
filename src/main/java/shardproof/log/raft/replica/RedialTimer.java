package shardproof.log.raft.replica;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * Says when to replace connections on which a peer does not answer, though it does on another. They may only be slow, and
 * replacing them loses what is on its way. So each wait is four times the one before, even if an answer came in between.
 */
final class RedialTimer {
    private static final Duration FIRST = Duration.ofSeconds(5);
    private static final int GROWTH = 4;

    /** After this long without trouble, the waits begin anew. */
    private static final Duration MEMORY = Duration.ofMinutes(10);

    private final Stopwatch troubled;
    private final Stopwatch calm;
    private Duration limit = FIRST;

    RedialTimer(Ticker ticker) {
        troubled = Stopwatch.createUnstarted(ticker);
        calm = Stopwatch.createStarted(ticker);
    }

    boolean isDue(boolean unanswered, Duration extra) {
        if (!unanswered) {
            troubled.reset();
            limit = calm.elapsed().compareTo(MEMORY) > 0 ? FIRST : limit;
            return false;
        }
        calm.reset().start();
        if (!troubled.isRunning()) {
            troubled.start();
        }
        if (troubled.elapsed().compareTo(limit.plus(extra)) <= 0) {
            return false;
        }
        troubled.reset();
        limit = limit.multipliedBy(GROWTH);
        return true;
    }
}
