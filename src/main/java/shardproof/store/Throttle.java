package shardproof.store;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Bounds a process's requests in flight by what the store shows it can bear. A round of requests that all meet an
 * overload halves the bound, and one in which none does adds an eighth. So stray errors, up to one in ten, cost nothing.
 */
final class Throttle {
    static final int LEAST = 8;

    private static final double STEP_UP = 1.0 / 8;
    private static final double STEP_DOWN = 1.0 / 2;

    /** A fall that stray errors do not reach. */
    private static final double LASTING_FALL = 8;

    private final int most;
    private final Permits permits;
    private double bound;

    /** The steps down that no steps up have undone yet, up to {@link #LASTING_FALL}. */
    private double fall;

    /** A store that has never answered well is not overloaded, and holding back would only delay the news. */
    private boolean hasServed;

    Throttle(int most) {
        this.most = most;
        this.permits = new Permits(most);
        this.bound = most;
    }

    /** Waits for a turn. An answer that has not begun within {@code due} of that is late. */
    Turn enter(Duration due) throws InterruptedIOException {
        try {
            permits.acquire();
        } catch (InterruptedException e) {
            throw Retries.interrupted();
        }
        return new Turn(System.nanoTime() + due.toNanos());
    }

    synchronized int bound() {
        return (int) bound;
    }

    private synchronized void leave(int status, boolean late) {
        int before = bound();
        hasServed |= status / 100 == 2;
        if (hasServed && (late || status == 503 || status == 429)) {
            fall = Math.min(LASTING_FALL, fall + STEP_DOWN);
            if (late || fall == LASTING_FALL) {
                // Requests would run out of time or attempts while they wore down the part that is not in use.
                bound = Math.min(bound, before - permits.availablePermits() + 1);
            }
            bound -= STEP_DOWN;
        } else if (status != Turn.NO_ANSWER) {
            fall = Math.max(0, fall - STEP_UP);
            bound += STEP_UP;
        }
        bound = Math.clamp(bound, LEAST, most);
        permits.add(1 + bound() - before);
    }

    final class Turn implements AutoCloseable {
        private static final int NO_ANSWER = 0;

        private final long dueNanos;
        private int status = NO_ANSWER;
        private boolean inTime;

        private Turn(long dueNanos) {
            this.dueNanos = dueNanos;
        }

        void answered(int httpStatus) {
            status = httpStatus;
            inTime = !isOverdue();
        }

        @Override
        public void close() {
            leave(status, !inTime && isOverdue());
        }

        private boolean isOverdue() {
            return System.nanoTime() - dueNanos > 0;
        }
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
