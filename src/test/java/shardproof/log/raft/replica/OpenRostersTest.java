package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.common.Given.given;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.KnownBug;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.admission.HighWaterMarkStore;

@Tag("slow")
class OpenRostersTest {
    /** A node that misses a member's mark trusts no peer until all have answered, so one dead member then silences it. */
    @Test
    @KnownBug("a restarted node misses the mark of a name in --controls that has never been a member")
    void aSuccessorThatIsOnlyListedNeedsNoMark(@TempDir Path root) throws Exception {
        try (var cluster = given(() -> TestCluster.withAVerdict(root))) {
            cluster.stop();
            ReplicaConfig own = cluster.nodes.getFirst().config(null);
            given(() -> {
                assertThat(HighWaterMarkStore.findUnmarked(own)).isEmpty();
            });
            Map<String, String> peers = new HashMap<>(own.peers());
            peers.put("successor", own.peers().get(own.name()));

            assertThat(HighWaterMarkStore.findUnmarked(new ReplicaConfig(
                            own.name(),
                            own.bind(),
                            peers,
                            own.folder(),
                            own.group(),
                            own.release(),
                            own.issued(),
                            own.keyManager(),
                            own.trustManager(),
                            own.revoked(),
                            own.workStore(),
                            own.markFolder(),
                            null)))
                    .isEmpty();
        }
    }
}
