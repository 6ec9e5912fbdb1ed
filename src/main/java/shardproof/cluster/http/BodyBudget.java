package shardproof.cluster.http;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Bounds the bytes of the large bodies that are being read. A body that fits never waits behind one that does not. */
final class BodyBudget {
    static final int BYTES = 256 << 20;

    private static final Duration MAX_WAIT = Duration.ofSeconds(60);

    /** Smaller bodies take nothing: the bound on connections bounds them. */
    private static final int SMALL_BODY_BYTES = 64 << 10;

    private final Semaphore freeBytes = new Semaphore(BYTES);

    /** Returns false if no room was made in time. A body that exceeds the whole budget takes all of it. */
    boolean take(int bytes) {
        return bytes <= SMALL_BODY_BYTES
                || Uninterruptibles.tryAcquireUninterruptibly(freeBytes, Math.min(bytes, BYTES), MAX_WAIT);
    }

    void giveBack(int bytes) {
        if (bytes > SMALL_BODY_BYTES) {
            freeBytes.release(Math.min(bytes, BYTES));
        }
    }
}
