package shardproof.control.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lets callers that prepare at the same time go on together, so that one listing serves them all. Used only on the
 * leader's loop.
 */
public final class Cohort {
    private static final int LONGEST_WAIT_TICKS = 15 * Environment.TICKS_PER_SECOND;

    private final Alarms alarms;
    private final List<CompletableFuture<?>> preparing = new ArrayList<>();

    public Cohort(Alarms alarms) {
        this.alarms = alarms;
    }

    /** Whether the latest caller found others preparing. */
    public boolean isShared() {
        return preparing.size() > 1;
    }

    /** Completes after {@code own}, once those that were then under way have ended too, or have taken too long. */
    public CompletableFuture<?> after(CompletableFuture<?> own) {
        preparing.removeIf(CompletableFuture::isDone);
        preparing.add(own.handle((_, _) -> true));
        return own.thenCompose(ready -> CompletableFuture.anyOf(
                CompletableFuture.allOf(preparing.toArray(CompletableFuture[]::new)),
                alarms.after(LONGEST_WAIT_TICKS)));
    }
}
