package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.log.Log;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.Position;
import shardproof.log.raft.Roster;
import shardproof.log.raft.admission.Floor;
import shardproof.log.raft.admission.PeerState;
import shardproof.log.raft.admission.Presence;
import shardproof.log.raft.admission.StoreAccess;
import shardproof.log.raft.replica.TestCluster.Node;

@Tag("slow")
class LeadershipCheckTest {
    private static final Epoch EPOCH = Epoch.first(UUID.randomUUID());

    @Test
    void onlyAPeerThatCannotHaveVotedLaterCounts() {
        assertThat(counts(EPOCH, 5, new Floor(5, Position.EMPTY))).isTrue();

        assertThat(counts(EPOCH, 6, new Floor(5, Position.EMPTY)))
                .as("a later term")
                .isFalse();
        assertThat(counts(EPOCH, 5, new Floor(6, Position.EMPTY)))
                .as("an old disk")
                .isFalse();
        assertThat(counts(EPOCH, 5, null))
                .as("a disk that nobody has afterBarrier for")
                .isFalse();
        assertThat(counts(Epoch.first(UUID.randomUUID()), 5, new Floor(5, Position.EMPTY)))
                .as("another history")
                .isFalse();
    }

    @Test
    void aLeaderConfirmsWithOneFollowerAndNotWithNone(@TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            cluster.besides(cluster.write()).getFirst().stop();
            Node leader = cluster.write("verdict");
            Log log = leader.log;
            cluster.await("a confirmation that writes nothing", () -> {
                Position last = leader.replica.replica().ratis().last();
                log.confirm().join();
                return leader.replica.replica().ratis().last().equals(last);
            });

            leader.isolate(true);

            assertThatThrownBy(log.confirm()::join).hasCauseInstanceOf(NotLeaderException.class);
        }
    }

    private static boolean counts(Epoch epoch, long term, Floor floor) {
        var report = new PeerState(
                "peer",
                UUID.randomUUID(),
                epoch,
                true,
                term,
                Position.EMPTY,
                floor,
                false,
                null,
                new Presence("peer", 0, UUID.randomUUID()),
                true,
                StoreAccess.UNKNOWN,
                0,
                Set.of(),
                0,
                null,
                Roster.assumed(Map.of()));
        return LeadershipCheck.wouldFollow(report, EPOCH, 5);
    }
}
