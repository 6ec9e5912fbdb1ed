package shardproof.workstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
    private static final List<Integer> ITEMS = IntStream.range(0, 40).boxed().toList();

    /** The window's size when each item was consumed. Each fetch ends only after its item has been waited for. */
    private static List<Integer> windows(ReadAhead ahead) throws IOException {
        Thread consumer = Thread.currentThread();
        AtomicInteger sized = new AtomicInteger();
        List<CountDownLatch> due =
                ITEMS.stream().map(_ -> new CountDownLatch(1)).toList();
        due.getFirst().countDown();
        List<Integer> windows = new ArrayList<>();
        ahead.forEach(
                ITEMS,
                item -> {
                    sized.accumulateAndGet(item, Math::max);
                    return 1;
                },
                item -> {
                    Uninterruptibles.awaitUninterruptibly(due.get(item));
                    while (consumer.getState() != Thread.State.WAITING) {
                        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
                    }
                    return item;
                },
                (item, fetched) -> {
                    assertThat(fetched).isEqualTo(item);
                    // The last item whose size was asked for is the first that did not fit.
                    windows.add(sized.get() - item);
                    due.get(Math.min(item + 1, ITEMS.size() - 1)).countDown();
                });
        return windows;
    }

    @Test
    void theWindowDoublesOnceARoundUpToItsBound() throws IOException {
        assertThat(windows(new ReadAhead(64, 12, 2)))
                .startsWith(2, 4, 4, 8, 8, 8, 8, 12, 12, 12, 12, 12, 12, 12, 12, 12);
    }

    @Test
    void withoutASlowStartItIsFullAtOnce() throws IOException {
        assertThat(windows(new ReadAhead(64, 12))).startsWith(12, 12, 12);
    }

    @Test
    void aStalledFetchKeepsNoLaterItemFromArriving() throws IOException {
        CountDownLatch arrived = new CountDownLatch(1);
        List<Boolean> consumed = new ArrayList<>();

        ReadAhead.forPath("s3://bucket/")
                .withSlowStart()
                .forEach(
                        List.of(0, 1),
                        _ -> 20 << 20,
                        item -> item == 1 || Uninterruptibles.awaitUninterruptibly(arrived, Duration.ofSeconds(30)),
                        (_, _) -> arrived.countDown(),
                        (_, inTime) -> consumed.add(inTime));

        assertThat(consumed).containsExactly(true, true);
    }
}
