package shardproof.control;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Counts a session's ticks, and wakes whoever waits for one. Used only on the leader's loop. */
final class Alarms {
    private final Map<Long, CompletableFuture<Void>> byTick = new HashMap<>();
    private long ticks;

    long ticks() {
        return ticks;
    }

    /** Completes once so many more ticks have passed. */
    CompletableFuture<Void> after(long moreTicks) {
        return byTick.computeIfAbsent(ticks + Math.max(1, moreTicks), _ -> new CompletableFuture<>());
    }

    void tick() {
        CompletableFuture<Void> due = byTick.remove(++ticks);
        if (due != null) {
            due.complete(null);
        }
    }
}
