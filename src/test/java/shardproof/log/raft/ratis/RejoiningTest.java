package shardproof.log.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.Test;
import shardproof.log.raft.Position;

class RejoiningTest {
    private Duration now = Duration.ZERO;
    private CompletableFuture<Optional<Position>> asked = new CompletableFuture<>();
    private final Rejoining rejoining = new Rejoining(
            new Ticker() {
                @Override
                public long read() {
                    return now.toNanos();
                }
            },
            _ -> asked = new CompletableFuture<>());

    @Test
    void noHeartbeatShowsThatAFollowerIsInStepAfterASilence() {
        comeIntoStep(1, 3);

        now = now.plusSeconds(2);
        heartbeats(50, 1, 3);
        assertThat(rejoining.isBehind()).as("before the leader has answered").isTrue();
        leaderEndsAt(5);
        heartbeats(50, 1, 4);
        assertThat(rejoining.isBehind()).isTrue();

        heartbeats(1, 1, 5);
        assertThat(rejoining.isBehind()).isFalse();
    }

    @Test
    void aNewLeadersFollowerIsBehindUntilItHasThatLeadersEntries() {
        comeIntoStep(1, 3);
        heartbeats(1, 2, 3);
        leaderEndsAt(4);
        heartbeats(5, 2, 3);
        assertThat(rejoining.isBehind()).isTrue();
        heartbeats(1, 1, 9);
        assertThat(rejoining.isBehind()).isTrue();
        heartbeats(1, 2, 4);
        assertThat(rejoining.isBehind()).isFalse();
    }

    @Test
    void aFollowerThatTrailsABusyLeaderComesIntoStep() {
        for (int held = 10; held < 20; held++) {
            heartbeats(1, 1, held);
            leaderEndsAt(held + 2);
        }
        assertThat(rejoining.isBehind()).isFalse();
    }

    @Test
    void aLeaderThatGaveNoAnswerIsAskedAgain() {
        heartbeats(1, 1, 3);
        asked.complete(Optional.empty());
        comeIntoStep(1, 3);
    }

    private void comeIntoStep(long term, long end) {
        heartbeats(1, term, end);
        assertThat(rejoining.isBehind()).isTrue();
        leaderEndsAt(end);
        heartbeats(1, term, end);
        assertThat(rejoining.isBehind()).isFalse();
    }

    private void leaderEndsAt(long index) {
        asked.complete(Optional.of(new Position(1, index)));
    }

    /** As in Ratis, their commit index is no higher than what the follower holds. */
    private void heartbeats(int count, long term, long held) {
        for (int n = 0; n < count; n++) {
            now = now.plusMillis(200);
            var append = AppendEntriesRequestProto.newBuilder()
                    .setLeaderTerm(term)
                    .setLeaderCommit(held)
                    .build();
            rejoining.hear(append);
            rejoining.answer(
                    append,
                    AppendEntriesReplyProto.newBuilder()
                            .setResult(AppendEntriesReplyProto.AppendResult.SUCCESS)
                            .setNextIndex(held + 1)
                            .build());
        }
    }
}
