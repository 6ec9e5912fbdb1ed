package shardproof.log.raft.ratis;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;

/**
 * Notices a leader that cannot commit its first entry. It serves nobody, so no batch of its own times out, and its
 * heartbeats, which have their own connection, keep the others from an election.
 */
final class LeaderStallDetector {
    private static final Duration FIRST_TIMEOUT = RatisSettings.commitTimeout(0);

    /** @param held the last index that each follower has acknowledged */
    record Progress(long term, List<Long> held) {}

    private final Stopwatch still;
    private Duration timeout = FIRST_TIMEOUT;
    private Progress last = new Progress(0, List.of());
    private long committed;

    LeaderStallDetector(Ticker ticker) {
        still = Stopwatch.createStarted(ticker);
    }

    boolean hasFailed(Progress progress, long committedIndex, Duration extra) {
        if (committedIndex != committed) {
            committed = committedIndex;
            timeout = FIRST_TIMEOUT;
        }
        if (!progress.equals(last)) {
            last = progress;
            still.reset().start();
        } else if (still.elapsed().compareTo(timeout.plus(extra)) > 0) {
            // Doubling lets even the largest entry arrive in the end.
            timeout = timeout.multipliedBy(2);
            return true;
        }
        return false;
    }
}
