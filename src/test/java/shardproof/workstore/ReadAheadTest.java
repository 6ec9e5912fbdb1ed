package shardproof.workstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Queues;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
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
    void inAnyOrderAllOtherItemsPassOneThatHangs() throws IOException {
        CountDownLatch others = new CountDownLatch(ITEMS.size() - 1);
        List<Integer> consumed = new ArrayList<>();

        new ReadAhead(4, 2)
                .forEachInAnyOrder(
                        ITEMS,
                        _ -> 1,
                        item -> item > 0 || Uninterruptibles.awaitUninterruptibly(others, Duration.ofSeconds(20))
                                ? item
                                : -1,
                        (item, fetched) -> {
                            assertThat(fetched).isEqualTo(item);
                            consumed.add(item);
                            others.countDown();
                        });

        assertThat(consumed).containsExactlyInAnyOrderElementsOf(ITEMS).endsWith(0);
    }

    @Test
    void theWindowDoublesOnceARoundUpToItsBound() throws IOException {
        assertThat(windows(new ReadAhead(64, 12, 2)))
                .startsWith(2, 4, 4, 8, 8, 8, 8, 12, 12, 12, 12, 12, 12, 12, 12, 12);
    }

    @Test
    void aConsumersFailureClosesWhatHasArrivedAndWhatArrivesLater() throws InterruptedException {
        CountDownLatch begun = new CountDownLatch(4);
        CountDownLatch arrived = new CountDownLatch(2);
        CountDownLatch failed = new CountDownLatch(1);
        BlockingQueue<Integer> closed = new LinkedBlockingQueue<>();

        assertThatThrownBy(() -> new ReadAhead(64, 4)
                        .<Integer, ReadAhead.Held>forEach(
                                ITEMS,
                                _ -> 1,
                                item -> {
                                    begun.countDown();
                                    Uninterruptibles.awaitUninterruptibly(item == 3 ? failed : begun);
                                    return () -> closed.add(item);
                                },
                                (item, _) -> {
                                    if (item == 2) {
                                        arrived.countDown();
                                        throw new IOException("the arrival fails");
                                    }
                                    if (item == 1) {
                                        arrived.countDown();
                                    }
                                },
                                (_, _) -> {
                                    Uninterruptibles.awaitUninterruptibly(arrived);
                                    throw new IOException("the consumer fails");
                                }))
                .hasMessage("the consumer fails");
        failed.countDown();

        List<Integer> all = new ArrayList<>();
        Queues.drain(closed, all, 3, Duration.ofSeconds(30));
        assertThat(all).containsExactlyInAnyOrder(1, 2, 3);
        assertThat(closed).isEmpty();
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
