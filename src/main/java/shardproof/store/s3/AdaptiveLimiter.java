package shardproof.store.s3;

import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;

/**
 * Bounds a process's requests in flight to one bucket by what the store shows it can bear. A round of requests that all
 * meet an overload takes the bound to its least, and one in which none does adds an eighth. So stray errors, up to one in ten, cost
 * nothing.
 */
final class AdaptiveLimiter {
    static final int LEAST = 4;

    /** Requests that hang must not hold up all others. */
    private static final int LEAST_IF_LATE = 8;

    private static final double STEP_UP = 1.0 / 8;
    private static final double STEP_DOWN = 1.0 / 2;

    /** One more request is a large share of so few, so a lower bound rises more slowly, and fewer are turned away. */
    private static final double CAUTIOUS_BELOW = 24;

    /** A fall that stray errors do not reach. */
    private static final double LASTING_FALL = 8;

    private final int most;
    private final Permits permits;
    private double bound;

    /** The steps down that no steps up have undone yet, up to {@link #LASTING_FALL}. */
    private double fall;

    /** What one request showed of the store's load. */
    enum Load {
        UNKNOWN,
        FINE,
        TURNED_AWAY,
        LATE
    }

    AdaptiveLimiter(int most) {
        this.most = most;
        this.permits = new Permits(most);
        this.bound = most;
    }

    void acquire() throws InterruptedIOException {
        try {
            permits.acquire();
        } catch (InterruptedException e) {
            throw Retries.interrupted();
        }
    }

    /** It never passes a request that waits. */
    boolean tryAcquire() {
        return !permits.hasQueuedThreads() && permits.tryAcquire();
    }

    synchronized void release(Load load) {
        int before = bound();
        double least = load == Load.LATE ? Math.min(bound, LEAST_IF_LATE) : LEAST;
        if (load == Load.FINE) {
            fall = Math.max(0, fall - STEP_UP);
            bound += STEP_UP * Math.min(1, bound / CAUTIOUS_BELOW);
        } else if (load != Load.UNKNOWN) {
            fall = Math.min(LASTING_FALL, fall + STEP_DOWN);
            if (load == Load.LATE || fall == LASTING_FALL) {
                // Requests would run out of time or attempts while they wore down the part that is not in use.
                bound = Math.min(bound, before - permits.availablePermits() + 1);
            }
            // An overload that comes before the last one is undone is no stray, and counts double.
            bound -= fall > STEP_DOWN ? 2 * STEP_DOWN : STEP_DOWN;
        }
        bound = Math.clamp(bound, least, most);
        permits.add(1 + bound() - before);
    }

    synchronized int bound() {
        return (int) bound;
    }

    private static final class Permits extends Semaphore {
        Permits(int count) {
            super(count, true);
        }

        void add(int count) {
            if (count < 0) {
                reducePermits(-count);
            } else {
                release(count);
            }
        }
    }
}
