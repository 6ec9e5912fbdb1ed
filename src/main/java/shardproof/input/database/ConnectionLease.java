package shardproof.input.database;

import java.time.Duration;
import java.util.concurrent.CancellationException;

/**
 * A task's right to one of a server's connections. It ends by itself unless the leader renews it, so a leader that has lost
 * the worker need only wait before it gives that connection to another. Times are those of {@link System#nanoTime}.
 */
public final class ConnectionLease {

    /** It outlasts an ordinary hitch of the leader, since a count that is broken off starts again. */
    public static final Duration TERM = Duration.ofSeconds(10);

    /** A slice is quickly read again, so its lease is only a little longer than the leader's wait for a silent worker. */
    public static final Duration SLICE_TERM = Duration.ofMillis(6500);

    private final long termNanos;
    private long endsAtNanos;

    /** The term runs from when the worker asked, since the answer may have been long on its way. */
    public ConnectionLease(long askedAtNanos, Duration term) {
        termNanos = term.toNanos();
        endsAtNanos = askedAtNanos + termNanos;
    }

    /** A lease that has ended stays so. */
    public synchronized void renew(long askedAtNanos) {
        if (holds()) {
            endsAtNanos = askedAtNanos + termNanos;
        }
    }

    public synchronized void end() {
        endsAtNanos = System.nanoTime();
    }

    synchronized boolean holds() {
        return System.nanoTime() - endsAtNanos < 0;
    }

    void require() {
        if (!holds()) {
            throw new CancellationException("the leader no longer grants this task a connection to its database");
        }
    }
}
