package shardproof.common;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs steps that may fail with an {@link IOException} on several threads, none of which outlives the call. */
public final class Parallel {
    private Parallel() {}

    public interface Step<T, R> {
        R apply(T item) throws IOException;
    }

    public interface Work {
        void run() throws IOException;
    }

    private interface Wait {
        void run() throws ExecutionException, InterruptedException;
    }

    /** The results in order. The first failure in that order ends the rest. The steps run on platform threads. */
    public static <T, R> List<R> map(List<T> items, int threads, Step<T, R> step) throws IOException {
        List<R> results = new ArrayList<>();
        if (threads == 1 && !Thread.currentThread().isVirtual()) {
            for (T item : items) {
                results.add(step.apply(item));
            }
            return results;
        }
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        runAndEnd(pool, () -> {
            List<Future<R>> futures = items.stream()
                    .map(item -> pool.submit(() -> step.apply(item)))
                    .toList();
            for (Future<R> future : futures) {
                results.add(future.get());
            }
        });
        return results;
    }

    /** Runs copies of work that mostly waits, on virtual threads. The earliest failure ends the rest. */
    public static void copies(int count, Work work) throws IOException {
        ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor();
        CompletionService<Boolean> ended = new ExecutorCompletionService<>(pool);
        Callable<Boolean> copy = () -> {
            work.run();
            return true;
        };
        runAndEnd(pool, () -> {
            for (int started = 0; started < count; started++) {
                var _ = ended.submit(copy);
            }
            for (int left = count; left > 0; left--) {
                ended.take().get();
            }
        });
    }

    /**
     * Gives the process's virtual threads a quarter of its cores, since idle carriers wake each other for every request
     * (journal/transport-floor.md). It has no effect once a virtual thread has run, or if the user has chosen a number.
     */
    public static void useFewCarriers() {
        int carriers = Math.max(2, Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4));
        System.getProperties().putIfAbsent("jdk.virtualThreadScheduler.parallelism", Integer.toString(carriers));
    }

    /** Runs a step that computes or waits for a disk, and would hold up other virtual threads if it ran on one. */
    public static <T, R> R offCarrier(T item, Step<T, R> step) throws IOException {
        return map(List.of(item), 1, step).getFirst();
    }

    private static void runAndEnd(ExecutorService pool, Wait wait) throws IOException {
        try (pool) {
            try {
                wait.run();
            } finally {
                pool.shutdownNow();
            }
        } catch (ExecutionException e) {
            throw Failures.unwrap(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted");
        }
    }
}
