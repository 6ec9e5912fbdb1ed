package shardproof.store.s3;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import shardproof.store.ThrottledException;

/**
 * Waits out one bucket's throttling. Once the {@link AdaptiveLimiter} can lower its bound no further, the pause grows with
 * each throttled answer and shrinks with each success, until one request in eleven is turned away. Those few find any
 * capacity that the store has to give.
 */
final class Throttling {
    private static final Duration REPORTED_FOR = Duration.ofSeconds(10);
    private static final double GROWTH = 1.1;
    private static final double DECAY = Math.pow(GROWTH, -1.0 / 10);
    private static final double MOST_STRETCH = 100;

    private final S3Path bucket;
    private final RetryPolicy policy;
    /** The pause, as a multiple of the policy's first. */
    private double stretch = 1;
    /** Since when every answer has been a throttled one. */
    private @Nullable Long streakFromNanos;

    private volatile @Nullable Notice latest;

    private record Notice(long untilNanos, String message) {}

    Throttling(S3Path bucket, RetryPolicy policy) {
        this.bucket = bucket;
        this.policy = policy;
    }

    synchronized void served() {
        streakFromNanos = null;
        stretch = Math.max(1, stretch * DECAY);
    }

    /**
     * Pauses after a throttled answer to a request that was first sent at {@code beganNanos}.
     *
     * @param fewest whether as few requests are in flight as the limiter ever allows
     */
    void pause(String cause, long beganNanos, boolean fewest) throws IOException {
        Retries.pause(turnedAway(cause, beganNanos, fewest));
    }

    private synchronized Duration turnedAway(String cause, long beganNanos, boolean fewest) throws ThrottledException {
        long now = System.nanoTime();
        latest = new Notice(
                now + REPORTED_FOR.toNanos(),
                "The store is throttling requests, so workers wait: " + bucket + ": " + cause);
        streakFromNanos = Objects.requireNonNullElse(streakFromNanos, now);
        long waitedNanos = now - beganNanos;
        if (Math.min(waitedNanos, now - streakFromNanos) > policy.attemptLimit().toNanos()
                || waitedNanos > policy.longestOutage().toNanos()) {
            throw new ThrottledException(bucket + ": the store is throttling requests: " + cause);
        }
        stretch = fewest ? Math.min(MOST_STRETCH, stretch * GROWTH) : stretch;
        return Duration.ofNanos((long) (policy.firstPause().toNanos() * stretch));
    }

    /** The notice lasts until the next attempt has had its own time to fail. */
    void unanswered(String cause) {
        latest = new Notice(
                System.nanoTime()
                        + policy.stall().multipliedBy(2).plus(REPORTED_FOR).toNanos(),
                "The store has left a request unanswered, so workers wait: " + bucket + ": " + cause);
    }

    /** What the store itself has done matters more. */
    void capped() {
        if (notice().isEmpty()) {
            latest = new Notice(
                    System.nanoTime() + REPORTED_FOR.toNanos(),
                    "Workers wait for their share of " + RequestCap.VARIABLE + ": " + bucket);
        }
    }

    /** Why the store has lately made requests wait. */
    Optional<String> notice() {
        return Optional.ofNullable(latest)
                .filter(notice -> System.nanoTime() - notice.untilNanos < 0)
                .map(Notice::message);
    }
}
