package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import shardproof.log.raft.replica.TestCluster.Node;

/** Three new nodes, of which one answers the others but does not get to join them. */
@Tag("slow")
class NewClusterTest {
    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void aClusterThatHasBegunToAnswerCanLoseANode() throws IOException {
        try (var cluster = new TestCluster(root, 3)) {
            List<Node> early = electWithoutTheLast(cluster);
            TestCluster.sleep(1000);
            if (cluster.anyLeader().isEmpty()) {
                cluster.heal();
            }
            cluster.write("verdict");

            early.getFirst().stop();
            cluster.heal();

            assertThat(cluster.agreed()).containsExactly("verdict");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aNodeThatNeverJoinsCountsAsTheOneThatIsLost() throws IOException {
        try (var cluster = new TestCluster(root, 3)) {
            List<Node> early = electWithoutTheLast(cluster);

            assertThat(cluster.write("verdict")).isIn(early);
        }
    }

    private static List<Node> electWithoutTheLast(TestCluster cluster) throws IOException {
        Node late = cluster.nodes.getLast();
        List<Node> early = cluster.besides(late);
        early.forEach(peer -> cluster.freeze(late, peer));
        cluster.start();
        cluster.await(
                "an election",
                () -> early.stream().allMatch(node -> node.replica.health().appliedIndex() >= 0));
        return early;
    }
}
