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
    private final Duration memory;

    private final Stopwatch troubled;
    private final Stopwatch calm;
    private Duration limit = FIRST;

    /** A follower that is slow stays so between two large batches. */
    static RedialTimer forEntries(Ticker ticker) {
        return new RedialTimer(ticker, Duration.ofMinutes(10));
    }

    /** Once an election has ended, its waits must not delay the next one. */
    static RedialTimer forVotes(Ticker ticker) {
        return new RedialTimer(ticker, Duration.ofSeconds(5));
    }

    private RedialTimer(Ticker ticker, Duration memory) {
        this.memory = memory;
        troubled = Stopwatch.createUnstarted(ticker);
        calm = Stopwatch.createStarted(ticker);
    }

    boolean isDue(boolean unanswered, Duration extra) {
        if (!unanswered) {
            troubled.reset();
            limit = calm.elapsed().compareTo(memory) > 0 ? FIRST : limit;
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
