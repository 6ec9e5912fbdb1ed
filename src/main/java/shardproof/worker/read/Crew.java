package shardproof.worker.read;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The threads that share one file. Each takes the next part, and then calls in the helpers that have become free. */
final class Crew {
    /** The process's open parsers and their helpers. */
    static final AtomicInteger THREADS = new AtomicInteger();

    private static final int CORES = Runtime.getRuntime().availableProcessors();

    /** While all cores are busy, a further reader only takes memory. A file must be so many times larger to get one, for the job's end. */
    private static final int CROWDED_FACTOR = 8;

    /** Each part reads the footer and the dictionaries again, so only a large file is cut for helpers that may come. */
    private static final int SPARE_PART_FACTOR = 4;

    private static final int MOST_PARTS = 4 * CORES;

    private final Semaphore permits;
    private final long mostHelpers;
    private final Deque<IntConsumer> waiting = new ArrayDeque<>();
    private final List<Thread> threads = new ArrayList<>();

    /** Each helper holds one of the worker's {@code permits}. */
    Crew(Semaphore permits, long mostHelpers) {
        this.permits = permits;
        this.mostHelpers = mostHelpers;
    }

    /** Into how many parts the file is best cut. */
    int parts() {
        long atOnce = Math.min(Math.min(mostHelpers, permits.availablePermits()), CORES - THREADS.get());
        long later = mostHelpers < CROWDED_FACTOR ? 0 : mostHelpers / SPARE_PART_FACTOR;
        return Math.clamp(Math.max(atOnce + 1, later), 1, MOST_PARTS);
    }

    /** Begins the parts in order, gives each the number of its thread, and waits for all. They must not throw. */
    void run(List<IntConsumer> parts) {
        synchronized (this) {
            waiting.addAll(parts);
            start(() -> {});
            recruit();
        }
        for (int number = 0; number < threadCount(); number++) {
            Uninterruptibles.joinUninterruptibly(thread(number));
        }
    }

    /** Drops the parts that have not begun. */
    synchronized void stop() {
        waiting.clear();
    }

    private synchronized int threadCount() {
        return threads.size();
    }

    private synchronized Thread thread(int number) {
        return threads.get(number);
    }

    private synchronized @Nullable IntConsumer next() {
        IntConsumer part = waiting.poll();
        recruit();
        return part;
    }

    private void recruit() {
        while (!waiting.isEmpty()
                && (THREADS.get() < CORES || threads.size() <= mostHelpers / CROWDED_FACTOR)
                && permits.tryAcquire()) {
            THREADS.incrementAndGet();
            start(() -> {
                THREADS.decrementAndGet();
                permits.release();
            });
        }
    }

    private void start(Runnable atEnd) {
        int number = threads.size();
        IntConsumer first = waiting.remove();
        threads.add(Thread.ofPlatform().daemon().start(() -> {
            try {
                for (IntConsumer part = first; part != null; part = next()) {
                    part.accept(number);
                }
            } finally {
                atEnd.run();
            }
        }));
    }
}
