package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RedialTimerTest {
    private Duration now = Duration.ZERO;
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return now.toNanos();
        }
    };
    private long received;
    private long bytesPerCall = 1;
    private RedialTimer timer = RedialTimer.forEntries(ticker);

    /** A slow follower answers once on each new connection, before the next large batch fills it. */
    @Test
    void theWaitsGrowThoughAnswersComeInBetween() {
        for (int seconds : new int[] {6, 21, 81, 321}) {
            assertThat(secondsUntilDue(Duration.ZERO)).isEqualTo(seconds);
            answerAfter(Duration.ofMinutes(9));
        }
    }

    @Test
    void butOnlyWhileThePeerReceivesSomething() {
        bytesPerCall = 0;
        for (int seconds : new int[] {6, 11, 11, 11}) {
            assertThat(secondsUntilDue(Duration.ZERO)).isEqualTo(seconds);
            answerAfter(Duration.ofSeconds(3));
        }
        bytesPerCall = 1;
        assertThat(secondsUntilDue(Duration.ZERO)).isEqualTo(21);
    }

    @Test
    void theyBeginAnewAfterALongCalm() {
        secondsUntilDue(Duration.ZERO);
        answerAfter(Duration.ofMinutes(11));

        assertThat(secondsUntilDue(Duration.ofSeconds(10))).isEqualTo(16);
    }

    @Test
    void thoseForVotesGrowOnlyWithinOneElection() {
        timer = RedialTimer.forVotes(ticker);
        assertThat(secondsUntilDue(Duration.ZERO)).isEqualTo(6);
        assertThat(secondsUntilDue(Duration.ZERO)).isEqualTo(21);
        answerAfter(Duration.ofSeconds(6));

        assertThat(secondsUntilDue(Duration.ZERO)).isEqualTo(6);
    }

    @Test
    void shortSilencesDoNotAddUp() {
        for (int silence = 0; silence < 10; silence++) {
            assertThat(timer.isDue(true, Duration.ZERO, received())).isFalse();
            answerAfter(Duration.ofSeconds(4));
        }
    }

    private long received() {
        received += bytesPerCall;
        return received;
    }

    private void answerAfter(Duration time) {
        now = now.plus(time);
        assertThat(timer.isDue(false, Duration.ZERO, received())).isFalse();
    }

    private int secondsUntilDue(Duration extra) {
        int seconds = 0;
        for (; seconds < 1000 && !timer.isDue(true, extra, received()); seconds++) {
            now = now.plusSeconds(1);
        }
        return seconds;
    }
}
