package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import shardproof.log.raft.Position;

class FollowerLagDetectorTest {
    private Duration now = Duration.ZERO;
    private final FollowerLagDetector lag = new FollowerLagDetector(new Ticker() {
        @Override
        public long read() {
            return now.toNanos();
        }
    });

    @Test
    void anOpenFollowerWhoseLogStandsStillIsStuckAndGetsTwiceAsLongNextTime() {
        assertThat(secondsAtWhich(second -> lag.isStuck(true, at(0), at(second), 0)))
                .containsExactly(32, 93);
    }

    @Test
    void soIsOneThatTakesSnapshotsAndNeverOpens() {
        assertThat(secondsAtWhich(second -> lag.isStuck(false, at(second), at(second), 0)))
                .containsExactly(31, 92);
    }

    @Test
    void oneThatTrailsOrHearsNoLeaderIsNot() {
        assertThat(secondsAtWhich(second -> lag.isStuck(true, at(second), at(second + 20), 0)))
                .isEmpty();
        assertThat(secondsAtWhich(_ -> lag.isStuck(false, at(0), null, 0))).isEmpty();
    }

    @Test
    void aSnapshotMayTakeAnyTimeWhileItsBytesArrive() {
        assertThat(secondsAtWhich(second -> lag.isStuck(false, at(0), at(9), second)))
                .isEmpty();
        assertThat(secondsAtWhich(_ -> lag.isStuck(false, at(0), at(9), 100))).startsWith(31);
    }

    @Test
    void butNotIfItKeepsStartingAgain() {
        assertThat(secondsAtWhich(second -> lag.isStuck(false, at(0), at(9), second % 10)))
                .startsWith(40);
    }

    @Test
    void norIsOneThatWasPaused() {
        assertThat(lag.isStuck(true, at(0), at(1), 0)).isFalse();
        now = now.plusMinutes(10);
        assertThat(lag.isStuck(true, at(0), at(600), 0)).isFalse();
    }

    private List<Integer> secondsAtWhich(IntPredicate stuck) {
        return IntStream.rangeClosed(1, 100)
                .filter(second -> {
                    now = now.plusSeconds(1);
                    return stuck.test(second);
                })
                .boxed()
                .toList();
    }

    private static Position at(long index) {
        return new Position(1, index);
    }
}
