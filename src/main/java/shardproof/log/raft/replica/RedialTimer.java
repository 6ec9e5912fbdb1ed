package shardproof.log.raft.replica;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * Says when to replace connections on which a peer does not answer, though it does on another. They may only be slow, and
 * replacing them loses what is on its way. So each wait is four times the one before, even if an answer came in between.
 * A connection that delivers no byte has nothing to lose, and is never waited for long.
 */
final class RedialTimer {
    private static final Duration FIRST = Duration.ofSeconds(5);
    private static final Duration LONGEST_WITHOUT_BYTES = Duration.ofSeconds(10);
    private static final int GROWTH = 4;

    /** After this long without trouble, the waits begin anew. */
    private final Duration memory;

    private final Stopwatch troubled;
    private final Stopwatch calm;
    private final Stopwatch still;
    private Duration limit = FIRST;
    private long received;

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
        still = Stopwatch.createStarted(ticker);
        calm = Stopwatch.createStarted(ticker);
    }

    /** {@code receivedBytes} is the peer's own count of what has reached it. */
    boolean isDue(boolean unanswered, Duration extra, long receivedBytes) {
        if (!troubled.isRunning() || receivedBytes != received) {
            still.reset().start();
        }
        received = receivedBytes;
        if (!unanswered) {
            troubled.reset();
            limit = calm.elapsed().compareTo(memory) > 0 ? FIRST : limit;
            return false;
        }
        calm.reset().start();
        if (!troubled.isRunning()) {
            troubled.start();
        }
        boolean overdue = troubled.elapsed().compareTo(limit.plus(extra)) > 0;
        if (!overdue && still.elapsed().compareTo(LONGEST_WITHOUT_BYTES.plus(extra)) <= 0) {
            return false;
        }
        troubled.reset();
        limit = overdue ? limit.multipliedBy(GROWTH) : limit;
        return true;
    }
}
