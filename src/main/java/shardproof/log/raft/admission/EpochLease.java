package shardproof.log.raft.admission;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import shardproof.log.Log;
import shardproof.log.raft.Epoch;

/**
 * A node's evidence that no recovery has superseded its epoch. Old nodes that run on through a recovery still form a
 * majority, so Raft cannot tell them. A new epoch therefore puts a mark into the work store, and waits out the lease before
 * it serves. model/lease.pml checks the rules.
 *
 * <p>A reading of the marks renews the lease. So does an answer from every node, which keeps a whole cluster answering while
 * its store is down. That misses a recovery on new machines alone, and any lease trusts the clock, so a deletion rests on
 * neither: it needs a reading that began after it was asked for.
 */
public final class EpochLease {
    static final Duration TERM = Duration.ofSeconds(6);

    /** Longer than the lease, since two machines' clocks run at different rates. */
    public static final Duration WAIT_OUT = TERM.plusSeconds(1);

    private final Ticker ticker;
    private long latestEpoch;
    private @Nullable Long readAtNanos;
    private @Nullable Long polledAtNanos;

    EpochLease(Ticker ticker) {
        this.ticker = ticker;
    }

    public long nowNanos() {
        return ticker.read();
    }

    /** @param shared whether it was the cluster's store that was read, and not, say, an empty mount point */
    synchronized void seeMarks(long beganNanos, Marks marks, boolean shared) {
        latestEpoch = Math.max(latestEpoch, marks.latestEpoch());
        if (shared && !isAfter(readAtNanos, beganNanos)) {
            readAtNanos = beganNanos;
        }
    }

    /** Notes that every other node has answered a poll from within this node's epoch. */
    public synchronized void seeEveryNode(long beganNanos) {
        polledAtNanos = beganNanos;
    }

    /** Whether no later epoch can have been serving when a request arrived. */
    public synchronized boolean covers(Epoch epoch, Log.Stake stake, long arrivedNanos) {
        long since = arrivedNanos - TERM.toNanos();
        return latestEpoch <= epoch.number()
                && switch (stake) {
                    case ANSWER -> isAfter(readAtNanos, since) || isAfter(polledAtNanos, since);
                    case DELETION -> isAfter(readAtNanos, arrivedNanos);
                };
    }

    /** Whether the marks have been read within the term of a lease. */
    synchronized boolean isRenewedByStore() {
        return isAfter(readAtNanos, nowNanos() - TERM.toNanos());
    }

    private static boolean isAfter(@Nullable Long nanos, long otherNanos) {
        return nanos != null && nanos - otherNanos > 0;
    }
}
