package shardproof.control.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CohortTest {
    private final Alarms alarms = new Alarms();
    private final Cohort cohort = new Cohort(alarms);
    private final CompletableFuture<Void> slow = new CompletableFuture<>();

    @Test
    void aCallerAloneGoesOnAtOnce() {
        assertThat(cohort.after(Futures.done())).isCompleted();
    }

    @Test
    void oneThatIsReadyWaitsForAnotherHoweverThatEnds() {
        CompletableFuture<?> first = cohort.after(slow);
        CompletableFuture<?> second = cohort.after(Futures.done());
        assertThat(second).isNotDone();

        slow.cancel(false);

        assertThat(first).isCompletedExceptionally();
        assertThat(second).isCompleted();
    }

    @Test
    void butNotForLong() {
        var _ = cohort.after(slow);
        CompletableFuture<?> second = cohort.after(Futures.done());

        for (int tick = 0; tick < 15 * Environment.TICKS_PER_SECOND; tick++) {
            alarms.tick();
        }

        assertThat(second).isCompleted();
    }
}
