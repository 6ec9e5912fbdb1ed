package shardproof.common;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs steps that may fail with an {@link IOException} on several threads. */
public final class Parallel {
    private Parallel() {}

    public interface Step<T, R> {
        R apply(T item) throws IOException;
    }

    /** The results in order. The first failure ends the rest. */
    public static <T, R> List<R> map(List<T> items, int threads, Step<T, R> step) throws IOException {
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            List<Future<R>> futures = items.stream()
                    .map(item -> pool.submit(() -> step.apply(item)))
                    .toList();
            try {
                List<R> results = new ArrayList<>();
                for (Future<R> future : futures) {
                    results.add(future.get());
                }
                return results;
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
