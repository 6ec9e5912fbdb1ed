package shardproof.control.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Keeps only so many steps under way, and starts the others in order. Used only on the leader's loop. */
public final class Turns {
    private final Queue<CompletableFuture<Void>> waiting = new ArrayDeque<>();
    private final Executor loop;
    private int free;

    public Turns(int atOnce, Executor loop) {
        this.loop = loop;
        free = atOnce;
    }

    public <T> CompletableFuture<T> take(Supplier<CompletableFuture<T>> step) {
        CompletableFuture<Void> turn = new CompletableFuture<>();
        CompletableFuture<T> ended = turn.thenCompose(now -> step.get()).whenComplete((value, failure) -> passOn());
        if (free > 0) {
            free--;
            turn.complete(null);
        } else {
            waiting.add(turn);
        }
        return ended;
    }

    private void passOn() {
        CompletableFuture<Void> next = waiting.poll();
        if (next == null) {
            free++;
        } else {
            // Thousands of steps may end at once, which would overflow the stack.
            loop.execute(() -> next.complete(null));
        }
    }
}
