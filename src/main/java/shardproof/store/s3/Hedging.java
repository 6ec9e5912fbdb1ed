package shardproof.store.s3;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import shardproof.store.Latency;
import shardproof.store.s3.AdaptiveLimiter.Load;

/**
 * Decides when one bucket's requests are late, and whether a late one may be sent a second time (journal/hedged-requests.md).
 * Only prompt answers pay for hedges, and any sign of overload takes all that they have paid. So a store that hangs, queues or
 * throttles gets next to none.
 */
final class Hedging {
    /** Amazon advises a new request after two seconds. Much sooner, a pause of this process would look like the store's. */
    static final Duration LEAST_PATIENCE = Duration.ofSeconds(1);

    static final int ANSWERS_A_HEDGE = 20;
    static final int MOST_SAVED_HEDGES = 10;

    /** Stalls must not move the mark that finds them, as they would a higher quantile. */
    private static final double USUAL_SHARE = 0.9;

    private static final int TIMES_USUAL = 3;

    private final AdaptiveLimiter limiter;
    private final RequestCap cap;
    private final Map<Latency.Kind, RecentWaits> waits;
    private final Map<Latency.Kind, RecentWaits> silences;
    private int savedAnswers = MOST_SAVED_HEDGES * ANSWERS_A_HEDGE;

    Hedging(AdaptiveLimiter limiter, RequestCap cap, LongSupplier nanos) {
        this.cap = cap;
        this.limiter = limiter;
        waits = Maps.toMap(Arrays.asList(Latency.Kind.values()), _ -> new RecentWaits(nanos));
        silences = Maps.toMap(waits.keySet(), _ -> new RecentWaits(nanos));
    }

    /** How long such a request may stay silent before it is late. */
    Duration patience(Latency.Kind kind) {
        return Comparators.max(
                LEAST_PATIENCE,
                Objects.requireNonNull(silences.get(kind)).quantile(USUAL_SHARE).multipliedBy(TIMES_USUAL));
    }

    /** A hedge needs a free turn, and waits for none. If it gets one, {@link #end} must follow. */
    synchronized boolean begin() {
        boolean allowed = savedAnswers >= ANSWERS_A_HEDGE && cap.tryTurn() && limiter.tryAcquire();
        savedAnswers -= allowed ? ANSWERS_A_HEDGE : 0;
        return allowed;
    }

    void end(Load load) {
        limiter.release(load);
        note(load);
    }

    /** Takes what each request has shown. */
    synchronized void note(Load load) {
        savedAnswers = switch (load) {
            case FINE -> Math.min(MOST_SAVED_HEDGES * ANSWERS_A_HEDGE, savedAnswers + 1);
            case TURNED_AWAY, LATE -> 0;
            case UNKNOWN -> savedAnswers;
        };
    }

    /**
     * @param wait what the store is to blame for
     * @param silence the longest, which may be only a share of this machine's busy network
     */
    void record(Latency.Kind kind, Duration wait, Duration silence, boolean hedged) {
        Objects.requireNonNull(waits.get(kind)).add(wait, hedged);
        Objects.requireNonNull(silences.get(kind)).add(silence, hedged);
    }

    List<Latency> latencies(String store) {
        return waits.entrySet().stream()
                .flatMap(each -> each.getValue().latency(store, each.getKey()).stream())
                .toList();
    }
}
