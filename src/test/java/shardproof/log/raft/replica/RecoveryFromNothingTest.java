package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import shardproof.common.KnownBug;
import shardproof.log.raft.Recovery;
import shardproof.log.raft.replica.TestCluster.Node;

/** Every disk is lost, and the work store too. */
@Tag("slow")
class RecoveryFromNothingTest {
    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void theNewEpochFollowsTheOneThatTheOperatorGivesUp() throws IOException {
        try (var cluster = new TestCluster(root, 1)) {
            Node node = cluster.nodes.getFirst();

            node.start(new Recovery("fire", Set.of(node.name, "epoch:2")));

            assertThat(cluster.write("verdict").awaitLoaded().epoch().number()).isEqualTo(3);
        }
    }

    @Test
    @Execution(CONCURRENT)
    @KnownBug("a recovery from empty disks waits for every node, as a new cluster does")
    void aMajorityIsEnough() throws IOException {
        try (var cluster = new TestCluster(root, 3)) {
            cluster.nodes.getFirst().start(new Recovery("fire", Set.of("control-0", "control-1", "control-2")));
            cluster.nodes.get(1).start();

            TestCluster.sleep(25_000);

            assertThat(cluster.anyLeader()).isPresent();
        }
    }
}
