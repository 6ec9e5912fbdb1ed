package shardproof.log.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.Test;

class RejoiningTest {
    private Duration now = Duration.ZERO;
    private final Rejoining rejoining = new Rejoining(new Ticker() {
        @Override
        public long read() {
            return now.toNanos();
        }
    });

    @Test
    void heartbeatsThatWaitedInAPartitionDoNotShowThatAFollowerIsInStep() {
        heartbeats(5, 1, 3, 3);
        assertThat(rejoining.isBehind()).isFalse();

        now = now.plusSeconds(2);
        hear(1, 3, 3);
        assertThat(rejoining.isBehind()).isTrue();
        heartbeats(5, 1, 5, 3);
        assertThat(rejoining.isBehind()).isTrue();

        heartbeats(1, 1, 5, 5);
        assertThat(rejoining.isBehind()).isFalse();
    }

    @Test
    void aNewLeadersFollowerIsBehindUntilItHasWhatWasCommitted() {
        heartbeats(5, 1, 3, 3);
        heartbeats(5, 2, 4, 3);
        assertThat(rejoining.isBehind()).isTrue();
        heartbeats(1, 1, 3, 3);
        assertThat(rejoining.isBehind()).isTrue();
        heartbeats(1, 2, 4, 4);
        assertThat(rejoining.isBehind()).isFalse();
    }

    @Test
    void aFollowerThatTrailsABusyLeaderComesIntoStep() {
        for (int committed = 10; committed < 20; committed++) {
            heartbeats(1, 1, committed, committed - 2);
        }
        assertThat(rejoining.isBehind()).isFalse();
    }

    private void heartbeats(int count, long term, long committed, long held) {
        for (int n = 0; n < count; n++) {
            now = now.plusMillis(200);
            hear(term, committed, held);
        }
    }

    private void hear(long term, long committed, long held) {
        var append = AppendEntriesRequestProto.newBuilder()
                .setLeaderTerm(term)
                .setLeaderCommit(committed)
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
