package shardproof.worker.read;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

class CrewTest {
    /** For so large a file, helpers come even while all cores are busy. */
    private static final int MANY_HELPERS = 100;

    @Test
    void aHelperThatBecomesFreeJoinsInTheMiddleOfAFile() {
        Semaphore permits = new Semaphore(0);
        CountDownLatch together = new CountDownLatch(2);
        Queue<Integer> met = new ConcurrentLinkedQueue<>();
        IntConsumer meeting = thread -> {
            together.countDown();
            if (awaitUninterruptibly(together, Duration.ofMinutes(1))) {
                met.add(thread);
            }
        };

        new Crew(permits, MANY_HELPERS).run(List.of(_ -> permits.release(), meeting, meeting));

        assertThat(met).containsExactlyInAnyOrder(0, 1);
        assertThat(permits.availablePermits()).isOne();
    }

    @Test
    void noPartBeginsAfterAStop() {
        Crew crew = new Crew(new Semaphore(0), MANY_HELPERS);
        Queue<Integer> done = new ConcurrentLinkedQueue<>();

        crew.run(List.of(_ -> done.add(0), _ -> crew.stop(), _ -> done.add(2)));

        assertThat(done).containsExactly(0);
    }
}
