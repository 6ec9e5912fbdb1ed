package shardproof.control.runtime;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Fan-out and fan-in. */
public final class Futures {
    private Futures() {}

    /** Starts one future an item. Completes once all have ended, with their values in order or with a failure. */
    public static <T, V> CompletableFuture<List<V>> each(Collection<T> items, Function<T, CompletableFuture<V>> start) {
        List<CompletableFuture<V>> futures = items.stream().map(start).toList();
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** Starts each item's future once the one before has succeeded. */
    public static <T> CompletableFuture<Void> inTurn(List<T> items, Function<T, CompletableFuture<Void>> start) {
        CompletableFuture<Void> last = done();
        for (T item : items) {
            last = last.thenCompose(before -> start.apply(item));
        }
        return last;
    }

    public static CompletableFuture<Void> done() {
        return CompletableFuture.allOf();
    }

    /** A failure without the wrapper that a future puts around it. */
    public static Throwable cause(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}
