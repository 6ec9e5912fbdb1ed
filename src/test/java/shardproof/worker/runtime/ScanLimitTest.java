package shardproof.worker.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class ScanLimitTest {
    private static final int SAMPLES_OF_A_MINUTE = 1200;

    private final ScanLimit limit = new ScanLimit(10);

    @Test
    void scansThatComputeLeaveRoomForFewMoreThanTheCores() {
        limit.take(() -> {
                    sampleForAMinute();
                    assertThat(limit.room()).isEqualTo(13);
                })
                .run();

        assertThat(limit.room()).isEqualTo(14);
    }

    @Test
    void aScanCountsBeforeItHasBegun() {
        var _ = limit.take(() -> {});

        assertThat(limit.room()).isEqualTo(13);
    }

    @Test
    void theRoomGrowsWhileScansWaitAndShrinksWhenTheyComputeAgain() throws InterruptedException {
        CountDownLatch answer = new CountDownLatch(1);
        Thread waiting = Thread.ofPlatform().start(limit.take(() -> Uninterruptibles.awaitUninterruptibly(answer)));
        while (waiting.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }

        limit.take(this::sampleForAMinute).run();
        assertThat(limit.room()).isBetween(27, 28);

        answer.countDown();
        waiting.join();
        limit.take(this::sampleForAMinute).run();
        assertThat(limit.room()).isBetween(14, 15);
    }

    private void sampleForAMinute() {
        for (int sample = 0; sample < SAMPLES_OF_A_MINUTE; sample++) {
            limit.sample();
        }
    }
}
