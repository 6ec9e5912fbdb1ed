package shardproof.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ParallelTest {
    @Test
    void resultsKeepTheOrderOfTheItems() throws IOException {
        var secondDone = new CountDownLatch(1);

        List<Integer> results = Parallel.map(List.of(1, 2), 2, item -> {
            if (item == 1) {
                await(secondDone);
            }
            secondDone.countDown();
            return 10 * item;
        });

        assertThat(results).containsExactly(10, 20);
    }

    @Test
    void oneThreadIsTheCallersUnlessThatIsVirtual() throws IOException {
        Parallel.Step<Integer, Thread> thread = _ -> Thread.currentThread();

        assertThat(Parallel.map(List.of(1, 2), 1, thread)).containsOnly(Thread.currentThread());
        Parallel.copies(
                1, () -> assertThat(Parallel.offCarrier(1, thread).isVirtual()).isFalse());
    }

    @Test
    void aCopyThatFailsEndsTheOthersBeforeTheCallReturns() {
        var started = new AtomicInteger();
        var ended = new AtomicInteger();
        var failure = new IOException("the last copy fails");

        assertThatThrownBy(() -> Parallel.copies(4, () -> {
                    try {
                        if (started.incrementAndGet() == 4) {
                            throw failure;
                        }
                        await(new CountDownLatch(1));
                    } finally {
                        ended.incrementAndGet();
                    }
                }))
                .isSameAs(failure);
        assertThat(ended).hasValue(4);
    }

    @Test
    void anInterruptedCallerEndsTheCopiesAndStaysInterrupted() {
        Thread.currentThread().interrupt();

        assertThatThrownBy(() -> Parallel.copies(2, () -> await(new CountDownLatch(1))))
                .isInstanceOf(InterruptedIOException.class);
        assertThat(Thread.interrupted()).isTrue();
    }

    private static void await(CountDownLatch latch) throws InterruptedIOException {
        try {
            latch.await();
        } catch (InterruptedException e) {
            throw new InterruptedIOException();
        }
    }
}
