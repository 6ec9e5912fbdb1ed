package shardproof.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import shardproof.store.Retries.Hopeless;

/** Tells a bucket that is down from a file that is bad, by a probe that involves no file. */
final class Availability {
    private final Retries.Attempt<?> probe;
    private final Patience patience;
    private final Lock probing = new ReentrantLock();
    private long probedAtNanos = System.nanoTime();
    private volatile @Nullable Outage outage;

    /** Probes that failed in a row, from the start of the first to the end of the last. */
    record Outage(long fromNanos, long toNanos, String cause) {
        boolean hasLasted(Duration time) {
            return toNanos - fromNanos >= time.toNanos();
        }
    }

    Availability(Retries.Attempt<?> probe, Patience patience) {
        this.probe = probe;
        this.patience = patience;
    }

    /** Probes, unless another thread does so meanwhile. One probe that fails at once is chance, and no outage. */
    Optional<Outage> check() throws InterruptedIOException {
        long askedAtNanos = System.nanoTime();
        try {
            probing.lockInterruptibly();
        } catch (InterruptedException e) {
            throw Retries.interrupted();
        }
        try {
            if (probedAtNanos - askedAtNanos <= 0) {
                probe();
            }
            return Optional.ofNullable(outage).filter(found -> found.hasLasted(patience.shortestOutage()));
        } finally {
            probing.unlock();
        }
    }

    /** An outage that has been confirmed since {@code nanos}, and is too long for a request to sit out. */
    Optional<Outage> lastingSince(long nanos) {
        return Optional.ofNullable(outage)
                .filter(found -> found.toNanos() - nanos > 0 && found.hasLasted(patience.attemptLimit()));
    }

    /** What an operation fails with during an outage. All that may wait for it give the same words. */
    IOException failure(S3Path path, Outage found) {
        String cause = ": the store is down: " + found.cause();
        Duration limit = patience.longestOutage();
        return found.hasLasted(limit)
                ? new IOException(path + cause + " (gave up after " + limit.toSeconds() + " s)")
                : new StoreDownException(path.root() + cause);
    }

    private void probe() throws InterruptedIOException {
        long startNanos = System.nanoTime();
        try {
            probe.run();
            outage = null;
        } catch (Hopeless e) {
            // A refusal is an answer too.
            outage = null;
        } catch (IOException e) {
            if (Thread.currentThread().isInterrupted()) {
                throw Retries.interrupted();
            }
            // Nothing probes a store that works, so an outage may have ended unseen.
            Outage last = outage;
            long fromNanos = last != null
                            && startNanos - last.toNanos()
                                    < patience.attemptLimit().toNanos()
                    ? last.fromNanos()
                    : startNanos;
            outage = new Outage(fromNanos, System.nanoTime(), Retries.describe(e));
        }
        probedAtNanos = startNanos;
    }
}
