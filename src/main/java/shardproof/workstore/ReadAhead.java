package shardproof.workstore;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import shardproof.common.Failures;
import shardproof.store.Stores;

/**
 * Consumes items in order on the calling thread while later ones are fetched, which hides a remote store's latency. A
 * fetched value that never reaches the consumer is closed, if it is a {@link Held}.
 *
 * @param requests the most fetches under way; with 1, no thread is started
 * @param bytes the most fetched and not yet consumed, unless one item is larger
 * @param firstBytes that bound at first; it doubles with each round of fetches that the consumer has to wait for
 * @param patience how long one fetch may take before the bound is {@code bytes} at once; null for no limit
 */
public record ReadAhead(
        int requests, long bytes, long firstBytes, @Nullable Duration patience) {
    private static final ReadAhead NONE = new ReadAhead(1, 0);
    private static final ReadAhead REMOTE = new ReadAhead(64, 48 << 20);

    private static final long SLOW_START_BYTES = 4 << 20;
    private static final Duration SLOW_START_PATIENCE = Duration.ofSeconds(1);

    public ReadAhead(int requests, long bytes) {
        this(requests, bytes, bytes);
    }

    public ReadAhead(int requests, long bytes, long firstBytes) {
        this(requests, bytes, firstBytes, null);
    }

    /** A value that holds memory or disk, which no collection would give back in time. */
    public interface Held extends AutoCloseable {
        @Override
        void close();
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
        return new ReadAhead(requests, Math.min(bytes, limitBytes), firstBytes, patience);
    }

    /** For a consumer that computes, where a wider window than it needs would only cost connections and memory. */
    public ReadAhead withSlowStart() {
        return new ReadAhead(requests, bytes, SLOW_START_BYTES, SLOW_START_PATIENCE);
    }

    /** The items that are fetched at once, of which there is at least one. */
    public <T> List<T> firstRound(List<T> items, ToLongFunction<T> size) {
        int count = 0;
        long room = Math.min(bytes, firstBytes);
        for (T item : items) {
            room -= size.applyAsLong(item);
            if (count > 0 && (count == requests || room < 0)) {
                break;
            }
            count++;
        }
        return items.subList(0, count);
    }

    /** Goes on past lost objects and then reports them together, so that one repair covers them all. */
    public <T, V> void forEach(List<T> items, ToLongFunction<T> size, Fetch<T, V> fetch, Sink<T, V> sink)
            throws IOException {
        forEach(items, size, fetch, (_, _) -> {}, sink);
    }

    /**
     * The same, for a caller that must see each item before its turn. {@code arrival} runs on the fetching thread, and
     * never for a fetch that the consumer's end has cut short.
     */
    public <T, V> void forEach(
            List<T> items, ToLongFunction<T> size, Fetch<T, V> fetch, Sink<T, V> arrival, Sink<T, V> sink)
            throws IOException {
        consume(new Window<>(this, items, size, fetch, arrival, true), sink);
    }

    /** The same in the order in which the fetches end, so that a slow one holds up no other. */
    public <T, V> void forEachInAnyOrder(List<T> items, ToLongFunction<T> size, Fetch<T, V> fetch, Sink<T, V> sink)
            throws IOException {
        consume(new Window<>(this, items, size, fetch, (_, _) -> {}, false), sink);
    }

    private <T, V> void consume(Window<T, V> window, Sink<T, V> sink) throws IOException {
        List<String> lost = new ArrayList<>();
        try (window) {
            for (T inTurn : window.items) {
                Window<T, V>.Fetching ahead = requests > 1 ? window.next() : null;
                T item = ahead != null ? ahead.item : inTurn;
                try {
                    sink.accept(item, ahead != null ? await(ahead) : window.fetch(item));
                } catch (LostObjectException e) {
                    lost.addAll(e.names());
                }
                window.held -= window.size.applyAsLong(item);
            }
        }
        if (!lost.isEmpty()) {
            throw new LostObjectException(lost);
        }
    }

    /** The fetches that have begun, and whose items are not consumed yet. */
    private static final class Window<T, V> implements AutoCloseable {
        private final ReadAhead limits;
        private final List<T> items;
        private final ToLongFunction<T> size;
        private final Fetch<T, V> fetch;
        private final Sink<T, V> arrival;
        private final Queue<Fetching> tasks = new ArrayDeque<>();

        /** Those of the tasks that have ended; null if they are consumed in order. */
        private final @Nullable BlockingQueue<Fetching> ended;

        private int started;
        private int startedAtGrowth;
        private long held;
        private long allowed;
        private volatile boolean closed;

        private final class Fetching extends FutureTask<V> {
            final T item;

            Fetching(T item) {
                super(() -> fetch(item));
                this.item = item;
            }

            @Override
            protected void set(V value) {
                super.set(value);
                if (isCancelled()) {
                    drop(value);
                }
            }

            @Override
            protected void done() {
                if (ended != null) {
                    ended.add(this);
                }
            }
        }

        Window(
                ReadAhead limits,
                List<T> items,
                ToLongFunction<T> size,
                Fetch<T, V> fetch,
                Sink<T, V> arrival,
                boolean inOrder) {
            ended = inOrder ? null : new LinkedBlockingQueue<>();
            this.limits = limits;
            this.items = items;
            this.size = size;
            this.fetch = fetch;
            this.arrival = arrival;
            allowed = Math.min(limits.bytes, limits.firstBytes);
        }

        V fetch(T item) throws IOException {
            V value = fetch.apply(item);
            try {
                if (!closed) {
                    arrival.accept(item, value);
                }
            } catch (IOException | RuntimeException e) {
                drop(value);
                throw e;
            }
            return value;
        }

        Fetching next() {
            fill();
            if (started - tasks.size() >= startedAtGrowth && !tasks.element().isDone()) {
                allowed = Math.min(limits.bytes, 2 * Math.max(allowed, held));
                startedAtGrowth = started;
            }
            if (limits.patience != null && outlasts(tasks.element(), limits.patience)) {
                allowed = limits.bytes;
                fill();
            }
            Fetching next = ended == null ? tasks.element() : Uninterruptibles.takeUninterruptibly(ended);
            tasks.remove(next);
            return next;
        }

        private void fill() {
            while (started < items.size()
                    && tasks.size() < limits.requests
                    && (tasks.isEmpty() || held + size.applyAsLong(items.get(started)) <= allowed)) {
                T item = items.get(started++);
                held += size.applyAsLong(item);
                Fetching task = new Fetching(item);
                tasks.add(task);
                Thread.startVirtualThread(task);
            }
        }

        private static boolean outlasts(FutureTask<?> task, Duration limit) {
            try {
                var _ = Uninterruptibles.getUninterruptibly(task, limit);
                return false;
            } catch (ExecutionException | TimeoutException e) {
                return !task.isDone();
            }
        }

        @Override
        public void close() {
            closed = true;
            for (FutureTask<V> task : tasks) {
                if (!task.cancel(true) && task.state() == Future.State.SUCCESS) {
                    drop(task.resultNow());
                }
            }
        }

        private void drop(V value) {
            if (value instanceof Held unused) {
                unused.close();
            }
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
