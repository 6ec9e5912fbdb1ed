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

/** Lost nodes come back empty at new addresses, which the running nodes were not started with. */
@Tag("slow")
class ReplacementTest {
    @TempDir
    Path root;

    /** The node with the new addresses lacks an entry, one with the old ones has no floor, and the third has two votes. */
    @Test
    @Execution(CONCURRENT)
    void theOnlyNodeThatCanLeadHasTheOldAddresses() throws IOException {
        try (var cluster = new TestCluster(root, 5).start()) {
            cluster.agreed();
            Node leader = cluster.write("verdict");
            List<Node> followers = cluster.besides(leader);
            List<Node> lost = List.of(leader, followers.get(0));
            Node behind = followers.get(1);
            Node waiting = followers.get(2);
            behind.stop();
            cluster.write("void");
            cluster.agreed();
            for (Node node : lost) {
                node.stop();
                node.wipe();
            }
            cluster.wipeWork();
            waiting.stop();
            waiting.start();

            for (Node node : lost) {
                node.move();
            }
            assertThat(cluster.start().agreed()).containsExactly("verdict", "void");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aReplacementCatchesUpAndVotesWithNoOtherNodeRestarted() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node lost = cluster.besides(cluster.write("verdict")).getFirst();
            lost.stop();
            lost.wipe();
            lost.move();
            cluster.start().agreed();

            cluster.besides(lost).getFirst().stop();
            cluster.write("void");
            assertThat(cluster.agreed()).containsExactly("verdict", "void");
        }
    }

    /** It may be the machine that was replaced, and two nodes under one name could form two majorities. */
    @Test
    @Execution(CONCURRENT)
    void aNodeThatHasBeenAMemberIsNotFollowedToAnotherAddress() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node moved = cluster.besides(cluster.write("verdict")).getFirst();
            moved.stop();
            Node leader = cluster.write("void");
            moved.move();
            moved.start();

            moved.awaitDetail("catching up");
            TestCluster.sleep(2000);
            assertThat(moved.machine.entries()).doesNotContain("void");
            assertThat(leader.log).isNotNull();
        }
    }
}
