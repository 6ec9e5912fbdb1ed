package shardproof.control.custody.release;

import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.api.Caller;
import shardproof.api.UnavailableException;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.Procedures;
import shardproof.control.tasks.Session;

/**
 * Ends a check that cannot go on. A run waits for a store or a worker to come back, but a release must follow its
 * request closely. A check that has been given up, here or by its caller, records no permission.
 */
final class Patience {
    /** Long enough for a worker to restart, and shorter than a command waits. */
    private static final int SECONDS_WITHOUT_WORKERS = 20;

    private static final int STUCK_TICKS = 20 * TICKS_PER_SECOND;

    private final Session session;
    private final Caller caller;

    /** Fails once the caller has left, or has been told that there is no answer. */
    private final CompletableFuture<Void> unanswered = new CompletableFuture<>();

    private int secondsWithoutWorkers;
    private @Nullable UnavailableException givenUp;
    private Supplier<CompletableFuture<Void>> cleanUp = Futures::done;
    private Predicate<String> leaveBehind = _ -> false;

    Patience(Session session) {
        this(session, Caller.staying(""));
    }

    Patience(Session session, Caller caller) {
        this.session = session;
        this.caller = caller;
    }

    <T> CompletableFuture<T> watch(CompletableFuture<T> work) {
        return watch(work, 1).exceptionallyCompose(failure -> {
            unanswered.completeExceptionally(failure);
            return cleanUp.get().exceptionally(_ -> null).thenCompose(done -> CompletableFuture.failedFuture(failure));
        });
    }

    /** Waits for a step only until the check is given up. Otherwise each such check would keep its threads until an outage ends. */
    <T> T await(CompletableFuture<T> step) {
        Procedures.await(CompletableFuture.anyOf(step, unanswered));
        return step.resultNow();
    }

    /** {@code step} gets the cause of a standstill first, and returns whether it has dropped the work that was held up. */
    void beforeGivingUp(Predicate<String> step) {
        leaveBehind = step;
    }

    /** If the check fails, its caller hears that only after {@code step}, however that ends. */
    void ifUnanswered(Supplier<CompletableFuture<Void>> step) {
        cleanUp = step;
    }

    boolean callerHasLeft() {
        return caller.left().getAsBoolean();
    }

    /** Throws if the caller has been told that there is no answer, or has left. */
    void require() {
        if (givenUp != null) {
            throw givenUp;
        }
        caller.requireWaiting();
    }

    private <T> CompletableFuture<T> watch(CompletableFuture<T> work, long second) {
        return CompletableFuture.anyOf(work, session.alarms.after(TICKS_PER_SECOND))
                .thenCompose(either -> {
                    if (work.isDone()) {
                        return work;
                    }
                    require();
                    String outage = session.scheduler.listingOutage(session.job.name(), second * TICKS_PER_SECOND);
                    if (outage != null) {
                        giveUp("a store cannot be reached: " + outage);
                    }
                    String stuck = session.scheduler.stuck(session.job.name(), second * TICKS_PER_SECOND, STUCK_TICKS);
                    if (stuck != null && leaveBehind.test(stuck)) {
                        return watch(work, 1);
                    }
                    if (stuck != null) {
                        giveUp("the workers cannot go on: " + stuck);
                    }
                    countSecond();
                    return watch(work, second + 1);
                });
    }

    private void countSecond() {
        secondsWithoutWorkers = session.scheduler.workers().isEmpty() ? secondsWithoutWorkers + 1 : 0;
        if (secondsWithoutWorkers == SECONDS_WITHOUT_WORKERS) {
            giveUp("no worker is connected to list the stores; start one, and run this again");
        }
    }

    private void giveUp(String cause) {
        givenUp = new UnavailableException(cause);
        require();
    }
}
