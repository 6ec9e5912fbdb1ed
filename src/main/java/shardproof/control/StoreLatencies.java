package shardproof.control;

import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import shardproof.store.Latency;

/** Joins the latencies that workers report into one for each bucket and kind of request. It runs on the leader's loop. */
final class StoreLatencies {
    private static final int KEPT_TICKS = 10 * TICKS_PER_SECOND;

    /** Fewer could be one bad connection. */
    private static final int FEWEST_TO_JUDGE = 5;

    /** Sound stores answer within a tenth of these. */
    private static final long SLOW_MILLIS = 1000;

    private static final long SLOW_LISTING_MILLIS = 5000;
    private static final int TAIL_TIMES = 5;

    private final Map<String, Reported> byWorker = new HashMap<>();
    private List<Latency> joined = List.of();
    private long ticks;

    private record Reported(List<Latency> latencies, long at) {}

    void report(String worker, List<Latency> latencies) {
        byWorker.put(worker, new Reported(latencies, ticks));
    }

    /** Returns the figures, which are at most a second old. */
    List<Latency> tick() {
        if (++ticks % TICKS_PER_SECOND == 0) {
            byWorker.values().removeIf(each -> ticks - each.at() > KEPT_TICKS);
            joined = byWorker.values().stream()
                    .flatMap(each -> each.latencies().stream())
                    .collect(Collectors.groupingBy(each -> Map.entry(each.store(), each.kind())))
                    .values()
                    .stream()
                    .map(StoreLatencies::join)
                    .sorted(Comparator.comparing(Latency::store).thenComparing(Latency::kind))
                    .toList();
        }
        return joined;
    }

    /** What {@code status} says of a store that is slow. */
    static Optional<String> warning(Latency latency) {
        long slow = latency.kind() == Latency.Kind.LIST ? SLOW_LISTING_MILLIS : SLOW_MILLIS;
        if (latency.requests() < FEWEST_TO_JUDGE
                || (latency.typicalMillis() < slow && latency.slowestMillis() < TAIL_TIMES * slow)) {
            return Optional.empty();
        }
        String requests = switch (latency.kind()) {
            case READ -> "reads";
            case LIST -> "listings";
            case WRITE -> "writes";
        };
        return Optional.of(String.format(
                Locale.ROOT,
                "The store is slow: %s: %s typically wait %.1f s, and the slowest 1%% wait %.1f s.",
                latency.store(),
                requests,
                latency.typicalMillis() / 1000.0,
                latency.slowestMillis() / 1000.0));
    }

    private static Latency join(List<Latency> ofWorkers) {
        long requests = ofWorkers.stream().mapToLong(Latency::requests).sum();
        return new Latency(
                ofWorkers.getFirst().store(),
                ofWorkers.getFirst().kind(),
                requests,
                median(ofWorkers, requests, Latency::typicalMillis),
                median(ofWorkers, requests, Latency::slowestMillis),
                ofWorkers.stream().mapToLong(Latency::hedged).sum());
    }

    /** Weighted by requests, so that one worker's bad network is not held against the store. */
    private static long median(List<Latency> ofWorkers, long requests, ToLongFunction<Latency> figure) {
        long seen = 0;
        for (Latency each :
                ofWorkers.stream().sorted(Comparator.comparingLong(figure)).toList()) {
            seen += each.requests();
            if (2 * seen >= requests) {
                return figure.applyAsLong(each);
            }
        }
        throw new IllegalArgumentException("no worker has reported");
    }
}
