package shardproof.store.s3;

import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import shardproof.store.Latency;

/** A histogram of the waits of one kind of request to one bucket, over the last one or two {@link #WINDOW}s. */
final class RecentWaits {
    static final Duration WINDOW = Duration.ofSeconds(15);

    /** A bin's bound is this many times the last one's, from a millisecond to over an hour. */
    private static final double BIN_RATIO = 1.1;

    private static final int BINS = 160;

    private final LongSupplier nanos;
    private Window current = new Window();
    private Window previous = new Window();
    private long currentFromNanos;

    private static final class Window {
        final int[] bins = new int[BINS];
        long requests;
        long hedged;
    }

    RecentWaits(LongSupplier nanos) {
        this.nanos = nanos;
        currentFromNanos = nanos.getAsLong();
    }

    synchronized void add(Duration wait, boolean hedged) {
        advance();
        double bin = Math.ceil(Math.log(Math.max(1, (double) wait.toMillis())) / Math.log(BIN_RATIO));
        current.bins[(int) Math.min(BINS - 1, bin)]++;
        current.requests++;
        current.hedged += hedged ? 1 : 0;
    }

    /** The wait that this share of the requests did not exceed, or up to a tenth more. It is a millisecond without any. */
    synchronized Duration quantile(double share) {
        advance();
        double wanted = share * (current.requests + previous.requests);
        int bin = 0;
        for (long seen = 0; (seen += current.bins[bin] + previous.bins[bin]) < wanted; ) {
            bin++;
        }
        return Duration.ofMillis(Math.round(Math.pow(BIN_RATIO, bin)));
    }

    synchronized Optional<Latency> latency(String store, Latency.Kind kind) {
        advance();
        long requests = current.requests + previous.requests;
        return requests == 0
                ? Optional.empty()
                : Optional.of(new Latency(
                        store,
                        kind,
                        requests,
                        quantile(0.5).toMillis(),
                        quantile(0.99).toMillis(),
                        current.hedged + previous.hedged));
    }

    private void advance() {
        long windows = (nanos.getAsLong() - currentFromNanos) / WINDOW.toNanos();
        if (windows > 0) {
            previous = windows == 1 ? current : new Window();
            current = new Window();
            currentFromNanos += windows * WINDOW.toNanos();
        }
    }
}
