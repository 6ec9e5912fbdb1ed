package shardproof.control.runtime;

import com.google.common.base.Throwables;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the leader's long jobs be written as straight-line code. A procedure has a thread for its stack, but runs only while
 * the loop stands still for it, and hands the loop back at each {@link #await}. So it needs no locks, a seed still decides
 * the order of all steps, and the leader's state can change only across an {@code await}.
 *
 * <p>A thread and two switches cost more than a future, so work on each shard or chunk stays with futures
 * (journal/straight-line-code.md).
 */
public final class Procedures {
    private static final ScopedValue<Procedure> CURRENT = ScopedValue.newInstance();

    private final Executor threads;
    private final Set<Procedure> unfinished = new LinkedHashSet<>();
    private boolean abandoned;

    /** {@code threads} must start each task at once, on a thread of its own. */
    public Procedures(Executor threads) {
        this.threads = threads;
    }

    /** Runs {@code body} until it first waits, and completes on the loop once it has ended. The caller must be on the loop. */
    public <T> CompletableFuture<T> call(Supplier<T> body) {
        var result = new CompletableFuture<T>();
        var procedure = new Procedure();
        threads.execute(() -> ScopedValue.where(CURRENT, procedure).run(() -> procedure.live(body, result)));
        unfinished.add(procedure);
        procedure.resume();
        return result;
    }

    /** The same for a procedure without a value. */
    public CompletableFuture<Void> run(Runnable body) {
        return call(() -> {
                    body.run();
                    return true;
                })
                .thenRun(() -> {});
    }

    /**
     * Returns the value of a future that completes on the loop, or throws the cause of its failure. Only a procedure may call
     * this, and not from a function that it gives to a future.
     */
    public static <T> T await(CompletableFuture<T> future) {
        CURRENT.orElseThrow(() -> new IllegalStateException("only a procedure can wait"))
                .waitFor(future);
        try {
            return future.join();
        } catch (CompletionException wrapped) {
            Throwables.throwIfUnchecked(Futures.cause(wrapped));
            throw wrapped;
        }
    }

    /** Waits until a future has ended, in whatever way. */
    public static void awaitEnd(CompletableFuture<?> future) {
        await(future.handle((_, _) -> true));
    }

    /**
     * Frees the threads of the procedures that still wait, which never complete. The loop must have stopped for good. Their
     * {@code finally} blocks run, and so must not write to a store or the log.
     */
    public void abandon() {
        abandoned = true;
        List.copyOf(unfinished).forEach(Procedure::resume);
    }

    /** Unwinds a procedure's stack past every handler of failures. */
    private static final class Abandoned extends Error {
        Abandoned() {
            super(null, null, false, false);
        }
    }

    private final class Procedure {
        private final Semaphore ownTurn = new Semaphore(0);
        private final Semaphore callersTurn = new Semaphore(0);

        /** Set once the body has ended. Its caller runs it, so that what follows a procedure is no part of it. */
        private @Nullable Runnable completion;

        <T> void live(Supplier<T> body, CompletableFuture<T> result) {
            ownTurn.acquireUninterruptibly();
            try {
                checkNotAbandoned();
                T value = body.get();
                completion = () -> result.complete(value);
            } catch (RuntimeException | Error failure) {
                completion = () -> result.completeExceptionally(new CompletionException(Futures.cause(failure)));
            } finally {
                unfinished.remove(this);
                callersTurn.release();
            }
        }

        void resume() {
            if (!unfinished.contains(this)) {
                return;
            }
            ownTurn.release();
            callersTurn.acquireUninterruptibly();
            if (completion != null && !abandoned) {
                completion.run();
            }
        }

        void waitFor(CompletableFuture<?> future) {
            checkNotAbandoned();
            if (!future.isDone()) {
                var _ = future.whenComplete((_, _) -> {
                    if (!abandoned) {
                        resume();
                    }
                });
                callersTurn.release();
                ownTurn.acquireUninterruptibly();
                checkNotAbandoned();
            }
        }

        private void checkNotAbandoned() {
            if (abandoned) {
                throw new Abandoned();
            }
        }
    }
}
