package shardproof.log.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class LeaderStallDetectorTest {
    private static final int NEVER = -1;

    private Duration now = Duration.ZERO;
    private Duration extra = Duration.ZERO;
    private final LeaderStallDetector stallDetector = new LeaderStallDetector(new Ticker() {
        @Override
        public long read() {
            return now.toNanos();
        }
    });

    @Test
    void eachTermGetsTwiceAsLongUntilSomethingIsCommitted() {
        assertThat(secondsToFail(1, _ -> -1, 7)).isEqualTo(4);
        assertThat(secondsToFail(2, _ -> -1, 7)).isEqualTo(7);
        assertThat(secondsToFail(3, _ -> -1, 7)).isEqualTo(13);
        assertThat(secondsToFail(5, _ -> -1, 8)).isEqualTo(4);
    }

    @Test
    void aLeaderWhoseFollowerIsCatchingUpKeepsItsTerm() {
        assertThat(secondsToFail(1, second -> second / 2, 7)).isEqualTo(NEVER);
    }

    @Test
    void aLeaderAmongSlowNodesGetsAsMuchLongerAsItsElection() {
        extra = Duration.ofSeconds(5);
        assertThat(secondsToFail(1, _ -> -1, 7)).isEqualTo(9);
    }

    private int secondsToFail(long term, LongUnaryOperator held, long committed) {
        for (int second = 0; second < 100; second++) {
            now = now.plusSeconds(1);
            if (stallDetector.hasFailed(
                    new LeaderStallDetector.Progress(term, List.of(-1L, held.applyAsLong(second))), committed, extra)) {
                return second;
            }
        }
        return NEVER;
    }
}
