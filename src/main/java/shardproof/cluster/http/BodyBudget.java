package shardproof.cluster.http;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Bounds the bytes of the large bodies that are being read. A body that fits never waits behind one that does not. */
final class BodyBudget {
    private static final Duration MAX_WAIT = Duration.ofSeconds(60);

    /** Smaller bodies take nothing: the bound on connections bounds them. */
    private static final int SMALL_BODY_BYTES = 64 << 10;

    private final Semaphore freeBytes = new Semaphore(RequestReader.MAX_BODY_BYTES);

    /** Returns false if no room was made in time. */
    boolean take(int bytes) {
        return bytes <= SMALL_BODY_BYTES || Uninterruptibles.tryAcquireUninterruptibly(freeBytes, bytes, MAX_WAIT);
    }

    void giveBack(int bytes) {
        if (bytes > SMALL_BODY_BYTES) {
            freeBytes.release(bytes);
        }
    }
}
