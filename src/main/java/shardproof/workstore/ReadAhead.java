package shardproof.workstore;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.ToLongFunction;
import shardproof.common.Failures;
import shardproof.store.Stores;

/**
 * Consumes items in order on the calling thread while later ones are fetched, which hides a remote store's latency.
 *
 * @param requests the most fetches under way; with 1, no thread is started
 * @param bytes the most fetched and not yet consumed, unless one item is larger
 * @param firstBytes that bound at first; it doubles with each round of fetches that the consumer has to wait for
 */
public record ReadAhead(int requests, long bytes, long firstBytes) {
    private static final ReadAhead NONE = new ReadAhead(1, 0);
    private static final ReadAhead REMOTE = new ReadAhead(64, 48 << 20);

    private static final long SLOW_START_BYTES = 4 << 20;

    public ReadAhead(int requests, long bytes) {
        this(requests, bytes, bytes);
    }

    public interface Fetch<T, V> {
        V apply(T item) throws IOException;
    }

    public interface Sink<T, V> {
        void accept(T item, V value) throws IOException;
    }

    /** What suits the store that holds {@code path}. */
    public static ReadAhead forPath(String path) {
        return Stores.isRemote(path) ? REMOTE : NONE;
    }

    public ReadAhead within(long limitBytes) {
        return new ReadAhead(requests, Math.min(bytes, limitBytes), firstBytes);
    }

    /** For a consumer that computes, where a wider window than it needs would only cost connections and memory. */
    public ReadAhead withSlowStart() {
        return new ReadAhead(requests, bytes, SLOW_START_BYTES);
    }

    /** Goes on past lost objects and then reports them together, so that one repair covers them all. */
    public <T, V> void forEach(List<T> items, ToLongFunction<T> size, Fetch<T, V> fetch, Sink<T, V> sink)
            throws IOException {
        List<String> lost = new ArrayList<>();
        Queue<FutureTask<V>> window = new ArrayDeque<>();
        int started = 0;
        int startedAtGrowth = 0;
        long held = 0;
        long allowed = Math.min(bytes, firstBytes);
        try {
            for (T item : items) {
                while (requests > 1
                        && started < items.size()
                        && window.size() < requests
                        && (window.isEmpty() || held + size.applyAsLong(items.get(started)) <= allowed)) {
                    T next = items.get(started++);
                    held += size.applyAsLong(next);
                    FutureTask<V> task = new FutureTask<>(() -> fetch.apply(next));
                    window.add(task);
                    Thread.startVirtualThread(task);
                }
                if (requests > 1
                        && started - window.size() >= startedAtGrowth
                        && !window.element().isDone()) {
                    allowed = Math.min(bytes, 2 * Math.max(allowed, held));
                    startedAtGrowth = started;
                }
                try {
                    sink.accept(item, requests > 1 ? await(window.remove()) : fetch.apply(item));
                } catch (LostObjectException e) {
                    lost.addAll(e.names());
                }
                held -= size.applyAsLong(item);
            }
        } finally {
            window.forEach(task -> task.cancel(true));
        }
        if (!lost.isEmpty()) {
            throw new LostObjectException(lost);
        }
    }

    /** Waits for a task, and throws what it threw. */
    public static <V> V await(FutureTask<V> task) throws IOException {
        try {
            return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(task));
        } catch (ExecutionException e) {
            throw Failures.unwrap(e);
        }
    }
}
