package shardproof.store.s3;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.InterruptedIOException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Paces a process's requests to S3, so that all workers together stay below a rate that the operator has set. A store's own
 * throttling comes too late for that, since it hits the other users of a bucket or of KMS as well.
 *
 * <p>It is off by default, because it slows a run, and no rate suits every account. Set it where production shares a prefix or
 * the quota of KMS (journal/request-cap-and-bill.md).
 */
public final class RequestCap {
    public static final String VARIABLE = "SHARDPROOF_S3_REQUESTS_A_SECOND";

    /** Turns that were missed for no longer than this may be made up, or each late wake-up would lower the rate. */
    private static final long SLACK_NANOS = SECONDS.toNanos(1) / 20;

    private final int requestsASecond;
    private final LongSupplier nanos;
    private final ReentrantLock queue = new ReentrantLock(true);
    private volatile int processes = 1;
    private long nextTurnNanos;

    /** @param requestsASecond 0 for no cap */
    RequestCap(int requestsASecond, LongSupplier nanos) {
        this.requestsASecond = requestsASecond;
        this.nanos = nanos;
        nextTurnNanos = nanos.getAsLong();
    }

    /** This process then keeps to an equal share. */
    public void shareAmong(int count) {
        processes = Math.max(1, count);
    }

    /** For a request that {@link #tryTurn} has turned down. */
    void awaitTurn() throws InterruptedIOException {
        try {
            queue.lockInterruptibly();
            try {
                for (long wait; (wait = takeTurn()) > 0; ) {
                    NANOSECONDS.sleep(wait);
                }
            } finally {
                queue.unlock();
            }
        } catch (InterruptedException e) {
            throw Retries.interrupted();
        }
    }

    /** It never passes a request that waits. */
    boolean tryTurn() {
        return requestsASecond == 0 || (!queue.isLocked() && !queue.hasQueuedThreads() && takeTurn() == 0);
    }

    /** Returns 0 if the turn is taken, and otherwise the time until the next. */
    private synchronized long takeTurn() {
        long now = nanos.getAsLong();
        long early = nextTurnNanos - now;
        if (early > 0) {
            return early;
        }
        nextTurnNanos = now + Math.max(early, -SLACK_NANOS) + SECONDS.toNanos(processes) / requestsASecond;
        return 0;
    }
}
