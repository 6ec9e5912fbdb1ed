package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowVotesTest {
    private static final Duration SLOW = Duration.ofMillis(500);

    private final AtomicLong nanos = new AtomicLong();
    private final ElectionBackOff backOff = new ElectionBackOff(new Ticker() {
        @Override
        public long read() {
            return nanos.get();
        }
    });

    /** Each answer takes longer than the usual election timeout, and a handshake longer than a request may. */
    @Test
    @Tag("slow")
    void nodesThatAnswerSlowlyStillElectALeader(@TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, 3)) {
            cluster.delayLinks(Duration.ofMillis(350));
            cluster.start().write("verdict");
            assertThat(cluster.agreed()).containsExactly("verdict");
        }
    }

    @Test
    void onlyALastingLackOfALeaderAmongSlowNodesLengthensElections() {
        assertThat(after(10, true, SLOW)).isZero();
        assertThat(after(2, false, SLOW)).as("an ordinary fail-over").isZero();
        assertThat(after(60, false, Duration.ofMillis(1))).as("an outage").isLessThan(Duration.ofMillis(10));
        assertThat(after(1, false, SLOW)).hasSeconds(4);
        assertThat(after(60, true, SLOW)).as("the leader keeps it").hasSeconds(4);
        assertThat(after(1, true, Duration.ZERO)).isZero();
    }

    @Test
    void electionsThatKeepFailingGetLongerHoweverQuicklyTheNodesAnswer() {
        for (int failOver = 0; failOver < 5; failOver++) {
            assertThat(after(4, true, Duration.ZERO)).isZero();
            assertThat(afterFailing(2)).as("an ordinary fail-over").isZero();
        }
        assertThat(afterFailing(3)).hasSeconds(2);
        assertThat(afterFailing(60)).hasSeconds(8);
        assertThat(after(8, true, Duration.ZERO))
                .as("the leader keeps it for a while")
                .hasSeconds(6);
        assertThat(after(24, true, Duration.ZERO)).isZero();
    }

    private Duration afterFailing(int seconds) {
        for (int second = 0; second < seconds; second++) {
            nanos.addAndGet(Duration.ofSeconds(1).toNanos());
            var _ = backOff.next(false, true, Duration.ZERO);
        }
        return after(0, false, Duration.ZERO);
    }

    private Duration after(int seconds, boolean hasLeader, Duration roundTrip) {
        nanos.addAndGet(Duration.ofSeconds(seconds).toNanos());
        return backOff.next(hasLeader, false, roundTrip);
    }
}
