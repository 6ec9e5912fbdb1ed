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

    private long endsAtNanos;

    /** The term runs from when the worker asked, since the answer may have been long on its way. */
    public ConnectionLease(long askedAtNanos) {
        endsAtNanos = askedAtNanos + TERM.toNanos();
    }

    /** A lease that has ended stays so. */
    public synchronized void renew(long askedAtNanos) {
        if (holds()) {
            endsAtNanos = askedAtNanos + TERM.toNanos();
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
