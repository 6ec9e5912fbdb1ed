package shardproof.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import shardproof.store.FaultyProxy.Answer;
import shardproof.store.Store.Durability;

/** A store of small capacity gets a load that it can bear. */
class OverloadTest {
    private static final String FILE = "s3://" + S3Server.BUCKET + "/file";

    private static S3Server server;

    @BeforeAll
    static void start() throws IOException {
        server = S3Server.minio();
        try (Store direct = Stores.open(server.environment())) {
            direct.write(FILE, MemorySegment.ofArray(new byte[] {7}), Durability.CACHED);
        }
    }

    @AfterAll
    static void stop() throws IOException {
        server.close();
    }

    /** Like most servers, this one also works off the requests that their senders have given up. */
    @Test
    void aStoreThatQueuesIsNotBuriedUnderRequestsSentAgain() throws Exception {
        Semaphore capacity = new Semaphore(2, true);
        try (FaultyProxy proxy = new FaultyProxy(server.environment())) {
            proxy.apply((request, s3) -> {
                capacity.acquire();
                Thread.sleep(10);
                capacity.release();
                return s3.ask(request);
            });

            readAtOnce(proxy.environment(), 400, 2);

            assertThat(proxy.requests()).isLessThan(2 * 400 * 2);
        }
    }

    @Test
    void aStoreThatTurnsRequestsAwayGetsFewerAtOnce() throws Exception {
        Semaphore capacity = new Semaphore(16);
        try (FaultyProxy proxy = new FaultyProxy(server.environment())) {
            proxy.apply((request, s3) -> {
                if (!capacity.tryAcquire()) {
                    return Answer.error(503, "SlowDown");
                }
                Thread.sleep(20);
                capacity.release();
                return s3.ask(request);
            });

            readAtOnce(proxy.environment(), 400, 8);
        }
    }

    @Test
    void aLargeUploadIsNotSentAgainWhileTheStoreWorksOnIt() throws Exception {
        AtomicInteger uploads = new AtomicInteger();
        Patience patience = new Patience(2, Duration.ofMillis(2), Duration.ofMillis(200));
        try (FaultyProxy proxy = new FaultyProxy(server.environment());
                Store store = Stores.open(proxy.environment(), patience)) {
            proxy.apply((request, s3) -> {
                uploads.incrementAndGet();
                Thread.sleep(patience.stall().multipliedBy(2));
                return s3.ask(request);
            });

            store.write(FILE + "-large", MemorySegment.ofArray(new byte[30 << 20]), Durability.CACHED);
        }
        assertThat(uploads).hasValue(1);
    }

    @Test
    void theBoundSurvivesStrayErrorsFallsUnderLastingOnesAndComesBack() throws IOException {
        Throttle throttle = new Throttle(100);
        for (int request = 1; request <= 1000; request++) {
            answer(throttle, request % 10 == 5 ? 503 : 200);
        }
        assertThat(throttle.bound()).isEqualTo(100);

        for (int request = 0; request < 1000; request++) {
            answer(throttle, 503);
        }
        assertThat(throttle.bound()).isEqualTo(Throttle.LEAST);

        for (int request = 0; request < 1000; request++) {
            answer(throttle, 200);
        }
        assertThat(throttle.bound()).isEqualTo(100);
    }

    @Test
    void lastingErrorsDropTheUnusedPartOfTheBoundAtOnce() throws IOException {
        Throttle throttle = new Throttle(1000);
        answer(throttle, 200);
        for (int held = 0; held < 50; held++) {
            var _ = throttle.enter(Duration.ofDays(1));
        }

        for (int request = 0; request < 16; request++) {
            answer(throttle, 503);
        }

        assertThat(throttle.bound()).as("those held, and the one answered").isEqualTo(50 + 1);
    }

    private static void answer(Throttle throttle, int status) throws IOException {
        try (Throttle.Turn turn = throttle.enter(Duration.ofDays(1))) {
            turn.answered(status);
        }
    }

    private static void readAtOnce(Map<String, String> environment, int readers, int readsEach) throws Exception {
        try (Store store = Stores.open(environment, new Patience(10, Duration.ofMillis(2), Duration.ofSeconds(1)));
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Callable<Integer> reader = () -> {
                int sum = 0;
                for (int read = 0; read < readsEach; read++) {
                    sum += store.read(FILE)[0];
                }
                return sum;
            };
            assertThat(store.read(FILE)).containsExactly(7);
            for (Future<Integer> sum : threads.invokeAll(Collections.nCopies(readers, reader))) {
                assertThat(sum.get()).isEqualTo(7 * readsEach);
            }
        }
    }
}
