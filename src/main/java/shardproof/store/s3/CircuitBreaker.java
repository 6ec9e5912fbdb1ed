package shardproof.store.s3;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import shardproof.store.StoreDownException;

/** Tells a bucket that is down from a file that is bad, by a probe that involves no file, and then fails fast. */
final class CircuitBreaker {
    private final S3Path bucket;
    private final Retries.Attempt<?> probe;
    private final RetryPolicy policy;
    private final Lock probing = new ReentrantLock();
    private long probedAtNanos = System.nanoTime();
    private volatile @Nullable Outage outage;

    /** Probes that failed in a row, from the start of the first to the end of the last. */
    record Outage(long fromNanos, long toNanos, String cause) {
        boolean hasLasted(Duration time) {
            return toNanos - fromNanos >= time.toNanos();
        }
    }

    CircuitBreaker(S3Path bucket, Retries.Attempt<?> probe, RetryPolicy policy) {
        this.bucket = bucket;
        this.probe = probe;
        this.policy = policy;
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
            return Optional.ofNullable(outage).filter(found -> found.hasLasted(policy.shortestOutage()));
        } finally {
            probing.unlock();
        }
    }

    /** Probes, and says whether the store answered. */
    boolean isUp() throws InterruptedIOException {
        return check().isEmpty() && outage == null;
    }

    /** Fails a request that has been queued since {@code nanos}, if a long outage has been confirmed meanwhile. */
    void failIfDownSince(long nanos) throws IOException {
        Outage found = outage;
        if (found != null && found.toNanos() - nanos > 0 && found.hasLasted(policy.attemptLimit())) {
            throw failure(found);
        }
    }

    /** What every operation fails with during an outage. */
    IOException failure(Outage found) {
        return new StoreDownException(bucket + ": the store is down: " + found.cause());
    }

    private void probe() throws InterruptedIOException {
        long startNanos = System.nanoTime();
        try {
            probe.run();
            outage = null;
        } catch (RetryableException e) {
            // Nothing probes a store that works, so an outage may have ended unseen.
            Outage last = outage;
            long fromNanos = last != null
                            && startNanos - last.toNanos()
                                    < policy.attemptLimit().toNanos()
                    ? last.fromNanos()
                    : startNanos;
            outage = new Outage(fromNanos, System.nanoTime(), String.valueOf(e.getMessage()));
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            // A refusal is an answer too.
            outage = null;
        }
        probedAtNanos = startNanos;
    }
}
