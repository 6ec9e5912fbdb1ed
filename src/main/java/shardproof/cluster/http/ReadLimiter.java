package shardproof.cluster.http;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import shardproof.cluster.access.Token;

/**
 * Bounds the reads that one credential has under way, from the first byte of the request to the last of the reply. A
 * caller that floods a node, or never takes its replies, then holds little memory and delays only itself.
 */
final class ReadLimiter {
    static final int MAX_READS = 8;

    private static final Duration MAX_WAIT = Duration.ofSeconds(10);

    /** Only the authority makes names, so there are few. */
    private final Map<String, Semaphore> byCredential = new ConcurrentHashMap<>();

    interface Read {
        void run() throws IOException;
    }

    /** One read's place, which is free again once all reads that have it are over. */
    static final class Permit implements AutoCloseable {
        private final Semaphore permits;
        private AtomicInteger holders = new AtomicInteger(1);

        private Permit(Semaphore permits) {
            this.permits = permits;
        }

        /** The other must be of the same credential, and still be open. */
        void exchangeFor(Permit other) {
            other.holders.incrementAndGet();
            close();
            holders = other.holders;
        }

        @Override
        public void close() {
            if (holders.decrementAndGet() == 0) {
                permits.release();
            }
        }
    }

    void run(Token caller, Read read) throws IOException {
        try (Permit _ = acquire(caller)) {
            read.run();
        }
    }

    Permit acquire(Token caller) {
        Semaphore permits = byCredential.computeIfAbsent(caller.name(), _ -> new Semaphore(MAX_READS, true));
        if (!Uninterruptibles.tryAcquireUninterruptibly(permits, MAX_WAIT)) {
            throw new HttpFailure(HTTP_UNAVAILABLE, "the credential " + caller + " has too many reads under way");
        }
        return new Permit(permits);
    }
}
