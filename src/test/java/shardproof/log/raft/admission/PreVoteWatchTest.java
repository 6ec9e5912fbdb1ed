package shardproof.log.raft.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PreVoteWatchTest {
    private final AtomicLong nanos = new AtomicLong();
    private final PreVoteWatch watch = new PreVoteWatch(new Ticker() {
        @Override
        public long read() {
            return nanos.get();
        }
    });

    @Test
    void preVotesThatLeadNowhereGiveOneTurn() {
        hearPreVotes(3);
        assertThat(watch.takeTurn(Duration.ZERO)).isFalse();
        hearPreVotes(1);
        assertThat(watch.takeTurn(Duration.ofSeconds(8)))
                .as("on a slow machine")
                .isFalse();
        assertThat(watch.takeTurn(Duration.ZERO)).isTrue();
        assertThat(watch.takeTurn(Duration.ZERO)).isFalse();
    }

    @Test
    void thoseBeforeAVoteOrALeaderGiveNone() {
        hearPreVotes(10);
        watch.hearProgress();
        nanos.addAndGet(Duration.ofHours(1).toNanos());

        assertThat(watch.takeTurn(Duration.ZERO)).isFalse();
    }

    private void hearPreVotes(int seconds) {
        for (int second = 0; second < seconds; second++) {
            watch.hearPreVote();
            nanos.addAndGet(Duration.ofSeconds(1).toNanos());
        }
    }
}
