package shardproof.log.raft.replica;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import shardproof.log.raft.Position;

/**
 * Notices a follower that hears its leader and yet does not catch up. Ratis reports no failed append, takes no entry
 * after one, and looks healthy until its vote is needed for a commit.
 */
final class FollowerLagDetector {
    private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(30);

    /** A longer time between two calls means that this process was paused. */
    private static final Duration LONGEST_STEP = Duration.ofSeconds(3);

    private final Stopwatch step;
    private Duration timeout = FIRST_TIMEOUT;
    private Duration behind = Duration.ZERO;
    private Position owed = Position.EMPTY;
    private long mostSnapshotBytes;

    FollowerLagDetector(Ticker ticker) {
        step = Stopwatch.createStarted(ticker);
    }

    /**
     * Whether to reload the node.
     *
     * @param own the last entry that it has applied, since a log may grow while nothing is applied
     * @param leaders the end of the leader's log, or null if no leader answers
     * @param snapshotBytes how much of a snapshot has arrived. A transfer that only repeats an earlier one is no progress.
     */
    boolean isStuck(boolean open, Position own, @Nullable Position leaders, long snapshotBytes) {
        behind = behind.plus(Comparators.min(step.elapsed(), LONGEST_STEP));
        step.reset().start();
        if (leaders == null || snapshotBytes > mostSnapshotBytes) {
            behind = Duration.ZERO;
            mostSnapshotBytes = Math.max(mostSnapshotBytes, snapshotBytes);
        } else if (open && own.reaches(owed)) {
            behind = Duration.ZERO;
            timeout = FIRST_TIMEOUT;
            owed = leaders;
            mostSnapshotBytes = 0;
        } else if (behind.compareTo(timeout) > 0) {
            behind = Duration.ZERO;
            mostSnapshotBytes = 0;
            // Doubling lets even the largest snapshot be loaded in the end.
            timeout = timeout.multipliedBy(2);
            return true;
        }
        return false;
    }

    /** Positions of one epoch say nothing about the next. */
    void forget() {
        owed = Position.EMPTY;
    }
}
