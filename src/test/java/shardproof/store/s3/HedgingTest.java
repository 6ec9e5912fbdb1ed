package shardproof.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.store.Latency.Kind.LIST;
import static shardproof.store.Latency.Kind.READ;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import shardproof.store.Latency;
import shardproof.store.s3.AdaptiveLimiter.Load;
import shardproof.store.s3.HttpTransport.Response;
import shardproof.store.s3.HttpTransport.Sink;

/** The rules of hedging, without a server or a clock. */
class HedgingTest {
    private final AtomicLong nanos = new AtomicLong();
    private final AdaptiveLimiter limiter = new AdaptiveLimiter(100);
    private final Hedging hedging = new Hedging(limiter, new RequestCap(0, nanos::get), nanos::get);
    private final ByteArrayOutputStream taken = new ByteArrayOutputStream();
    private final List<Response> heads = new ArrayList<>();
    private final SharedSink shared = new SharedSink(new Sink() {
        @Override
        public void begin(Response head) throws IOException {
            heads.add(head);
            if (head.header("etag").orElse("").equals("refused")) {
                throw new IOException("another version");
            }
        }

        @Override
        public void accept(MemorySegment piece) {
            taken.writeBytes(piece.toArray(ValueLayout.JAVA_BYTE));
        }
    });

    @Test
    void aStoreThatAnswersNothingGetsOnlyTheSavedHedges() {
        IntStream.range(0, 10_000).forEach(_ -> hedging.note(Load.FINE));

        assertThat(hedgesAllowed()).isEqualTo(Hedging.MOST_SAVED_HEDGES);
    }

    @Test
    void oneSignOfOverloadEndsHedgingUntilPromptAnswersHavePaidForMore() {
        for (Load overload : List.of(Load.TURNED_AWAY, Load.LATE)) {
            IntStream.range(0, 100).forEach(_ -> hedging.note(Load.FINE));
            hedging.note(overload);
            assertThat(hedgesAllowed()).isZero();

            IntStream.range(0, 59).forEach(_ -> hedging.note(Load.FINE));
            assertThat(hedgesAllowed()).isEqualTo(2);
        }
    }

    @Test
    void aHedgeTakesNoTurnThatTheLimiterLacks() throws IOException {
        for (int request = 0; request < 99; request++) {
            limiter.acquire();
        }

        assertThat(hedging.begin()).isTrue();
        assertThat(hedging.begin()).isFalse();
    }

    @Test
    void patienceFollowsAStoreThatIsSlowForAllButNotAFewStalls() {
        for (int request = 0; request < 100; request++) {
            Duration wait = Duration.ofMillis(request < 95 ? 20 : 9000);
            hedging.record(READ, wait, wait, request >= 95);
            hedging.record(LIST, Duration.ofMillis(20), Duration.ofSeconds(2), false);
        }

        assertThat(hedging.latencies("s3://data/").getLast().slowestMillis())
                .as("gaps that a busy network can cause")
                .isBetween(20L, 22L);
        assertThat(hedging.patience(READ)).isEqualTo(Hedging.LEAST_PATIENCE);
        assertThat(hedging.patience(LIST)).isBetween(Duration.ofSeconds(6), Duration.ofMillis(6600));
        Latency reads = hedging.latencies("s3://data/").getFirst();
        assertThat(reads.typicalMillis()).isBetween(20L, 22L);
        assertThat(reads.slowestMillis()).isBetween(9000L, 9900L);
        assertThat(reads).returns(100L, Latency::requests).returns(5L, Latency::hedged);

        nanos.addAndGet(RecentWaits.WINDOW.toNanos());
        assertThat(hedging.latencies("s3://data/")).hasSize(2);
        nanos.addAndGet(RecentWaits.WINDOW.toNanos());
        assertThat(hedging.latencies("s3://data/")).isEmpty();
        assertThat(hedging.patience(LIST)).isEqualTo(Hedging.LEAST_PATIENCE);
    }

    @Test
    void twoAnswersThatOvertakeEachOtherGiveEachByteOnce() throws IOException {
        Sink first = shared.lane();
        Sink second = shared.lane();
        first.begin(head("a"));
        first.accept(bytes("0123"));
        second.begin(head("a"));
        second.accept(bytes("01"));
        second.accept(bytes("2345"));
        first.accept(bytes("45"));
        first.accept(bytes("678"));
        second.accept(bytes("6789"));

        assertThat(taken.toString(UTF_8)).isEqualTo("0123456789");
        assertThat(heads).hasSize(1);
    }

    @Test
    void anotherVersionIsNeverSplicedIn() throws IOException {
        shared.lane().begin(head("a"));

        assertThatThrownBy(() -> shared.lane().begin(head("b"))).isInstanceOf(RetryableException.class);
    }

    @Test
    void aSinkThatHasRefusedOneAnswerGetsNoByteOfTheOther() {
        assertThatThrownBy(() -> shared.lane().begin(head("refused"))).hasMessage("another version");
        Sink second = shared.lane();

        assertThatThrownBy(() -> second.begin(head("refused"))).hasMessage("another version");
        assertThatThrownBy(() -> second.accept(bytes("0"))).hasMessage("another version");
        assertThat(taken.size()).isZero();
    }

    private int hedgesAllowed() {
        int hedges = 0;
        for (; hedging.begin(); hedges++) {
            hedging.end(Load.UNKNOWN);
        }
        return hedges;
    }

    private static Response head(String eTag) {
        return new Response(200, Map.of("etag", eTag), new byte[0], Duration.ZERO);
    }

    private static MemorySegment bytes(String text) {
        return MemorySegment.ofArray(text.getBytes(UTF_8));
    }
}
