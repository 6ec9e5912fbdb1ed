package shardproof.store.s3;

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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.store.FaultyProxy;
import shardproof.store.FaultyProxy.Answer;
import shardproof.store.S3Server;
import shardproof.store.Store;
import shardproof.store.Store.Durability;
import shardproof.store.Stores;

/** A store of small capacity gets a load that it can bear. */
@Tag("slow")
@Tag("tools")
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
        RetryPolicy policy = new RetryPolicy(2, Duration.ofMillis(2), Duration.ofMillis(200));
        try (FaultyProxy proxy = new FaultyProxy(server.environment());
                Store store = Stores.open(proxy.environment(), policy)) {
            proxy.apply((request, s3) -> {
                uploads.incrementAndGet();
                Thread.sleep(policy.stall().multipliedBy(2));
                return s3.ask(request);
            });

            store.write(FILE + "-large", MemorySegment.ofArray(new byte[30 << 20]), Durability.CACHED);
        }
        assertThat(uploads).hasValue(1);
    }

    @Test
    void theBoundSurvivesStrayErrorsFallsUnderLastingOnesAndComesBack() throws IOException {
        AdaptiveLimiter limiter = new AdaptiveLimiter(100);
        for (int request = 1; request <= 1000; request++) {
            answer(limiter, request % 10 == 5 ? 503 : 200);
        }
        assertThat(limiter.bound()).isEqualTo(100);

        for (int request = 0; request < 1000; request++) {
            answer(limiter, 503);
        }
        assertThat(limiter.bound()).isEqualTo(AdaptiveLimiter.LEAST);

        for (int request = 0; request < 1000; request++) {
            answer(limiter, 200);
        }
        assertThat(limiter.bound()).isEqualTo(100);
    }

    @Test
    void aStoreThatBearsFewRequestsIsSeldomAskedForMore() throws IOException {
        AdaptiveLimiter limiter = new AdaptiveLimiter(10);
        int turnedAway = 0;
        for (int request = 0; request < 1000; request++) {
            boolean tooMany = limiter.bound() > 9;
            answer(limiter, tooMany ? 503 : 200);
            turnedAway += tooMany ? 1 : 0;
        }

        assertThat(turnedAway).isLessThan(100);
        assertThat(limiter.bound()).isGreaterThanOrEqualTo(9);
    }

    @Test
    void lastingErrorsDropTheUnusedPartOfTheBoundAtOnce() throws IOException {
        AdaptiveLimiter limiter = new AdaptiveLimiter(1000);
        answer(limiter, 200);
        for (int held = 0; held < 50; held++) {
            limiter.acquire();
        }

        for (int request = 0; request < 16; request++) {
            answer(limiter, 503);
        }

        assertThat(limiter.bound()).as("those held, and the one answered").isEqualTo(50 + 1);
    }

    private static void answer(AdaptiveLimiter limiter, int status) throws IOException {
        limiter.acquire();
        limiter.release(status == 200 ? AdaptiveLimiter.Load.FINE : AdaptiveLimiter.Load.TURNED_AWAY);
    }

    private static void readAtOnce(Map<String, String> environment, int readers, int readsEach) throws Exception {
        try (Store store = Stores.open(environment, new RetryPolicy(10, Duration.ofMillis(2), Duration.ofSeconds(1)));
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
