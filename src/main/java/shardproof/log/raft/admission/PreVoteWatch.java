package shardproof.log.raft.admission;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * Notices pre-votes that lead nowhere. Ratis restarts a follower's election timer with each pre-vote that it grants, so
 * peers that reach no majority can keep the only node that does from ever standing.
 */
public final class PreVoteWatch {
    /** Longer than an ordinary election, in which a second candidate would only split the votes. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final Stopwatch sinceFirst;

    public PreVoteWatch(Ticker ticker) {
        sinceFirst = Stopwatch.createUnstarted(ticker);
    }

    synchronized void hearPreVote() {
        if (!sinceFirst.isRunning()) {
            sinceFirst.start();
        }
    }

    /** A leader has spoken, or a candidate has got past its pre-vote. */
    synchronized void hearProgress() {
        sinceFirst.reset();
    }

    /**
     * Whether this node should stand now. If so, the wait begins anew with the next pre-vote.
     *
     * @param extra how much longer elections are given at present
     */
    public synchronized boolean takeTurn(Duration extra) {
        boolean due = sinceFirst.elapsed().compareTo(PATIENCE.plus(extra.dividedBy(2))) > 0;
        if (due) {
            sinceFirst.reset();
        }
        return due;
    }
}
