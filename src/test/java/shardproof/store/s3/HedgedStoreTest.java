package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.store.FaultyProxy;
import shardproof.store.FaultyProxy.Answer;
import shardproof.store.FaultyProxy.Delivery;
import shardproof.store.Latency;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.Store.Durability;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.store.server.Bucket;
import shardproof.store.server.LoopbackS3;
import shardproof.store.server.ServedObject;
import shardproof.workstore.Scratch;

/** No request here is given up within an hour, so only a hedge gets past a silence. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HedgedStoreTest {
    private static final String PATH = "s3://data/folder/file";

    private final byte[] content = new byte[700_000];
    private final Bucket bucket = new Bucket();
    private final AtomicInteger requests = new AtomicInteger();
    private LoopbackS3 server;
    private FaultyProxy proxy;
    private Store store;
    private StoredFile file;

    @BeforeEach
    void start() throws IOException {
        new Random(1).nextBytes(content);
        bucket.objects().put("folder/file", ServedObject.of(content));
        server = new LoopbackS3(ServerSocketFactory.getDefault(), 1, bucket);
        proxy = new FaultyProxy(server.environment("http://127.0.0.1"));
        store = Stores.open(proxy.environment(), new RetryPolicy(4, Duration.ofMillis(2), Duration.ofHours(1)));
        file = list().getFirst();
    }

    @AfterEach
    void stop() throws IOException {
        store.close();
        proxy.close();
        server.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENCE", "HALF_THEN_SILENCE"})
    void readsAndListingsGetPastASilence(Delivery stall) throws IOException {
        stallNext(proxy, stall);
        byte[] whole = new byte[content.length];
        store.read(file, MemorySegment.ofArray(whole));
        assertThat(whole).isEqualTo(content);

        stallNext(proxy, stall);
        assertThat(store.read(PATH, 7, 600_000)).isEqualTo(Arrays.copyOfRange(content, 7, 600_007));

        stallNext(proxy, stall);
        assertThat(list()).containsExactly(file);
        assertThat(store.latencies()).extracting(Latency::kind).containsExactly(Latency.Kind.READ, Latency.Kind.LIST);
        assertThat(store.latencies()).allMatch(each -> each.hedged() > 0 && each.slowestMillis() >= 1000);
    }

    @ParameterizedTest
    @EnumSource(names = {"RESET", "HALF_THEN_SILENCE"})
    void aHedgeThatFailsTooIsReplaced(Delivery mishap) throws IOException {
        List<Delivery> deliveries = List.of(Delivery.SILENCE, mishap, Delivery.WHOLE);
        proxy.apply((request, s3) -> s3.ask(request).delivered(deliveries.get(requests.getAndIncrement())));

        assertThat(store.read(PATH)).isEqualTo(content);
    }

    @ParameterizedTest
    @EnumSource(names = {"SYNCED", "CACHED"})
    void onlyAWriteThatMayLandLateIsHedged(Durability other) throws IOException {
        stallNext(proxy, Delivery.SILENCE);
        new Scratch(store, "s3://data/work/", "job").putWhole(new byte[3]);

        requests.set(0);
        proxy.apply((request, s3) -> {
            requests.incrementAndGet();
            Thread.sleep(Hedging.LEAST_PATIENCE.multipliedBy(4));
            return s3.ask(request);
        });
        store.write("s3://data/mark", MemorySegment.ofArray(new byte[3]), other);
        assertThat(requests).hasValue(1);
    }

    @Test
    void aHedgeThatIsTurnedAwayLeavesTheAnswerToTheFirstRequest() throws IOException {
        CountDownLatch turnedAway = new CountDownLatch(1);
        proxy.apply((request, s3) -> {
            if (requests.incrementAndGet() > 1) {
                turnedAway.countDown();
                return Answer.error(503, "SlowDown");
            }
            turnedAway.await();
            Thread.sleep(100);
            return s3.ask(request);
        });

        assertThat(store.read(PATH)).isEqualTo(content);
        assertThat(requests).hasValue(2);
    }

    /** The hedge has filled half of the buffer when the first request is told to come again. */
    @Test
    void aRepeatStartsAfreshAfterAHedgeHasBegun() throws IOException {
        CountDownLatch hedged = new CountDownLatch(1);
        proxy.apply((request, s3) -> switch (requests.incrementAndGet()) {
            case 1 -> {
                hedged.await();
                Thread.sleep(300);
                yield Answer.error(503, "SlowDown");
            }
            case 2 -> {
                hedged.countDown();
                yield s3.ask(request).delivered(Delivery.HALF_THEN_SILENCE);
            }
            default -> s3.ask(request);
        });

        assertThat(store.read(PATH)).isEqualTo(content);
    }

    @Test
    void aHedgeCannotMakeAnAbsentFileOfAnotherError() {
        CountDownLatch hedged = new CountDownLatch(1);
        proxy.apply((_, _) -> {
            if (requests.incrementAndGet() > 1) {
                hedged.countDown();
                return Answer.error(404, "NoSuchKey");
            }
            hedged.await();
            Thread.sleep(100);
            return Answer.error(403, "AccessDenied");
        });

        assertThatThrownBy(() -> store.read(PATH)).hasMessageContaining("AccessDenied");
    }

    private static void stallNext(FaultyProxy proxy, Delivery stall) {
        AtomicInteger seen = new AtomicInteger();
        proxy.apply((request, s3) -> s3.ask(request).delivered(seen.getAndIncrement() == 0 ? stall : Delivery.WHOLE));
    }

    private List<StoredFile> list() throws IOException {
        List<StoredFile> files = new ArrayList<>();
        store.listing().visit("s3://data/folder/", PathRange.ALL, files::add);
        return files;
    }
}
