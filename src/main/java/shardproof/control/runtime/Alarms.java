package shardproof.control.runtime;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** Counts a session's ticks, and wakes whoever waits for one. Used only on the leader's loop. */
public final class Alarms {
    private final Map<Long, CompletableFuture<Void>> byTick = new TreeMap<>();
    private long ticks;
    private boolean cancelled;

    public long ticks() {
        return ticks;
    }

    /** Completes once so many more ticks have passed. */
    public CompletableFuture<Void> after(long moreTicks) {
        if (cancelled) {
            return CompletableFuture.failedFuture(new CancellationException());
        }
        return byTick.computeIfAbsent(ticks + Math.max(1, moreTicks), _ -> new CompletableFuture<>());
    }

    /** No more ticks will come, so whoever waits for one is cancelled. */
    public void cancel() {
        cancelled = true;
        List<CompletableFuture<Void>> waiting = List.copyOf(byTick.values());
        byTick.clear();
        waiting.forEach(alarm -> alarm.completeExceptionally(new CancellationException()));
    }

    public void tick() {
        CompletableFuture<Void> due = byTick.remove(++ticks);
        if (due != null) {
            due.complete(null);
        }
    }
}
