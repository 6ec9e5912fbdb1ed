package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.log.raft.Position;
import shardproof.log.raft.replica.TestCluster.Node;

/** Of five nodes one reaches all, and the others reach only that one. */
@Tag("slow")
class StarTest {
    @Test
    void theHubLeadsAlthoughItsElectionTimerNeverRunsOut(@TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, 5).start()) {
            Node hub = cluster.besides(cluster.write("verdict")).getFirst();
            // The others' pre-votes have this effect for as long as they happen to come often enough.
            hub.awaitLoaded().ratis().standOnlyIf(() -> false);
            cluster.awaitMarks();
            List<Node> spokes = cluster.besides(hub);

            // An election just before the cut may leave the hub an entry short, and then no node can win.
            do {
                cluster.heal();
                cluster.agreed();
                for (Node spoke : spokes) {
                    cluster.besides(hub, spoke).forEach(other -> cluster.freeze(spoke, other));
                }
                cluster.await("the hub to lead", () -> hub.log != null || isBehind(hub, spokes));
            } while (isBehind(hub, spokes));

            assertThat(cluster.write("release")).isSameAs(hub);
        }
    }

    private static boolean isBehind(Node hub, List<Node> spokes) {
        Position held = hub.awaitLoaded().ratis().last();
        return spokes.stream()
                .anyMatch(spoke -> !held.reaches(spoke.awaitLoaded().ratis().last()));
    }
}
