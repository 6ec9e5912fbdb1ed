package shardproof.control.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.runtime.Procedures.await;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The test's own thread is the loop. */
class ProceduresTest {
    private final Procedures procedures = new Procedures(Thread::startVirtualThread);
    private final List<String> steps = new ArrayList<>();

    @Test
    void aProcedureRunsOnlyWhileItsCallerStandsStill() {
        var first = new CompletableFuture<String>();
        var second = new CompletableFuture<String>();

        CompletableFuture<String> result = procedures.call(() -> {
            steps.add("began");
            steps.add(await(first));
            return await(second);
        });
        steps.add("returned");
        first.complete("first");
        steps.add("between");
        second.complete("second");

        assertThat(steps).containsExactly("began", "returned", "first", "between");
        assertThat(result).isCompletedWithValue("second");
    }

    @Test
    void oneProcedureMayStartAndWakeAnother() {
        var signal = new CompletableFuture<String>();

        CompletableFuture<String> result = procedures.call(() -> {
            CompletableFuture<String> inner = procedures.call(() -> await(signal) + " inner");
            signal.complete("woken");
            return await(inner) + " outer";
        });

        assertThat(result).isCompletedWithValue("woken inner outer");
    }

    @Test
    void aFailureIsThrownAsItselfAndFailsTheResult() {
        var step = new CompletableFuture<String>();
        var cause = new IllegalArgumentException();

        CompletableFuture<Void> result = procedures.run(() -> {
            try {
                await(step.thenApply(String::length));
            } catch (IllegalArgumentException caught) {
                steps.add("caught");
                throw caught;
            }
        });
        step.completeExceptionally(cause);

        assertThat(steps).containsExactly("caught");
        assertThat(result.exceptionNow()).isSameAs(cause);
    }

    @Test
    void aCancelledStepFailsTheProcedureAsItWouldAChainOfFutures() {
        var step = new CompletableFuture<String>();
        CompletableFuture<String> result = procedures.call(() -> await(step));

        step.cancel(false);

        assertThatThrownBy(result::join).hasCauseInstanceOf(CancellationException.class);
    }

    @Test
    void anAbandonedProcedureUnwindsWithoutHandlingOrAnsweringAnything() {
        var step = new CompletableFuture<String>();
        CompletableFuture<Void> result = procedures.run(() -> {
            try {
                steps.add(await(step));
            } catch (RuntimeException failure) {
                steps.add("handled");
            } finally {
                steps.add("unwound");
            }
        });

        procedures.abandon();
        step.complete("late");

        assertThat(steps).containsExactly("unwound");
        assertThat(result).isNotDone();
    }

    @Test
    void whatFollowsAProcedureCannotWait() {
        var step = new CompletableFuture<String>();
        CompletableFuture<String> after = procedures.call(() -> await(step)).thenApply(_ -> await(step));

        step.complete("done");

        assertThat(after.exceptionNow()).isInstanceOf(IllegalStateException.class);
    }
}
