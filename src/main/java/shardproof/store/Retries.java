package shardproof.store;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import shardproof.store.Availability.Outage;

/** Counts the failures in a row of one operation, and backs off after each. */
final class Retries {
    private final S3Path path;
    private final Patience patience;
    private final @Nullable Availability availability;
    private int failures;

    /** Seen after any of these failures. */
    private @Nullable Outage outage;

    /** @param availability null for a store that may not exist at all, and so cannot be said to be down */
    Retries(S3Path path, Patience patience, @Nullable Availability availability) {
        this.path = path;
        this.patience = patience;
        this.availability = availability;
    }

    /** Ends the retries with a failure that another attempt would only repeat. */
    static final class Hopeless extends Exception {
        private final IOException failure;

        Hopeless(IOException failure) {
            super(failure);
            this.failure = failure;
        }
    }

    /** Throws an {@link IOException} for what may pass. */
    interface Attempt<T> {
        T run() throws IOException, Hopeless;
    }

    <T> T run(Attempt<T> attempt) throws IOException {
        while (true) {
            try {
                return attempt.run();
            } catch (Hopeless e) {
                throw e.failure;
            } catch (IOException e) {
                failed(describe(e));
            }
        }
    }

    /** Returns when it is time for the next attempt, or throws if none is left. */
    void failed(String cause) throws IOException {
        if (++failures > 1 && availability != null) {
            outage = availability.check().orElse(outage);
            if (outage != null && (failures >= patience.attempts() || outage.hasLasted(patience.attemptLimit()))) {
                throw availability.failure(path, outage);
            }
        }
        if (failures >= patience.attempts()) {
            throw new IOException(path + ": " + cause + " (tried " + failures + " times)");
        }
        // Random, so that the requests which one overload turned away do not return together.
        long longestNanos = patience.firstPause().toNanos() << (failures - 1);
        pause(Duration.ofNanos(ThreadLocalRandom.current().nextLong(longestNanos / 2, longestNanos + 1)));
    }

    void progressed() {
        failures = 0;
        outage = null;
    }

    static String describe(IOException failure) {
        return switch (failure) {
            case UnknownHostException _ -> "unknown host " + failure.getMessage();
            case SocketTimeoutException _ -> "S3 stopped answering";
            default -> requireNonNullElse(failure.getMessage(), failure.toString());
        };
    }

    static void pause(Duration duration) throws InterruptedIOException {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            throw interrupted();
        }
    }

    static InterruptedIOException interrupted() {
        Thread.currentThread().interrupt();
        return new InterruptedIOException("interrupted");
    }
}
