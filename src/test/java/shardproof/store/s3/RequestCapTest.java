package shardproof.store.s3;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.store.WorkerFaultException;
import shardproof.store.server.Bucket;
import shardproof.store.server.LoopbackS3;
import shardproof.store.server.ServedObject;

@Timeout(120)
class RequestCapTest {
    private final AtomicLong nanos = new AtomicLong();
    private final RequestCap cap = new RequestCap(2000, nanos::get);

    @Test
    void eachProcessKeepsToItsShareAndSavesUpAlmostNothing() {
        assertThat(turnsInASecond()).isBetween(1990, 2001);

        cap.shareAmong(8);
        assertThat(turnsInASecond()).isBetween(249, 251);

        nanos.addAndGet(MILLISECONDS.toNanos(60_000));
        assertThat(turnsInASecond()).isBetween(250, 264);
    }

    @Test
    void aHedgeCountsTowardsTheCap() {
        var hedging = new Hedging(new AdaptiveLimiter(100), cap, nanos::get);

        assertThat(hedging.begin()).isTrue();
        assertThat(hedging.begin()).isFalse();
    }

    /** The share is given before the store's first use, as a worker does. */
    @Test
    void aRequestBeyondTheShareWaitsAndSaysSo() throws Exception {
        Bucket bucket = new Bucket();
        bucket.objects().put("file", ServedObject.of(new byte[1]));
        try (var server = new LoopbackS3(ServerSocketFactory.getDefault(), 1, bucket);
                Store store = open(server, "1")) {
            store.shareRequestsAmong(100_000);
            store.read("s3://data/file");
            Thread second = Thread.startVirtualThread(() -> {
                assertThatThrownBy(() -> store.read("s3://data/file")).isInstanceOf(IOException.class);
            });

            while (store.throttling().isEmpty()) {
                Thread.sleep(5);
            }
            assertThat(second.join(Duration.ofMillis(1500))).isFalse();
            assertThat(store.throttling().values()).singleElement().asString().contains(RequestCap.VARIABLE);
            second.interrupt();
            second.join();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "-5", "2,000", "many"})
    void aValueThatIsNoRateIsRefused(String value) throws IOException {
        try (var server = new LoopbackS3(ServerSocketFactory.getDefault(), 1, new Bucket());
                Store store = open(server, value)) {
            assertThatThrownBy(() -> store.read("s3://data/file"))
                    .isInstanceOf(WorkerFaultException.class)
                    .hasMessageContaining(RequestCap.VARIABLE);
        }
    }

    private static Store open(LoopbackS3 server, String rate) {
        Map<String, String> variables = new HashMap<>(server.environment("http://127.0.0.1"));
        variables.put(RequestCap.VARIABLE, rate);
        return Stores.open(variables);
    }

    private int turnsInASecond() {
        int turns = 0;
        for (int millis = 0; millis < 1000; millis++) {
            while (cap.tryTurn()) {
                turns++;
            }
            nanos.addAndGet(MILLISECONDS.toNanos(1));
        }
        return turns;
    }
}
