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

/** A firewall forgets the connections of the log to a node, but not the one that asks for its state. New ones work. */
@Tag("slow")
class ForgottenConnectionsTest {
    @Test
    @Execution(CONCURRENT)
    void theFollowerIsFedAgain(@TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, 3)) {
            cutOffAFollower(cluster);

            assertThat(cluster.agreed()).containsExactly("first", "second");
        }
    }

    /** Only the log of the former leader can win. */
    @Test
    @Execution(CONCURRENT)
    void theTwoElectALeaderOnceTheThirdHasCrashed(@TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, 3)) {
            cutOffAFollower(cluster).stop();

            cluster.write("third");

            assertThat(cluster.agreed()).containsExactly("first", "second", "third");
        }
    }

    /** The followers' connections to each other carry nothing between elections. */
    @Test
    @Execution(CONCURRENT)
    void followersElectALeaderThoughTheirIdleConnectionsAreGone(@TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, 3)) {
            cluster.start().agreed();
            cluster.awaitMarks();
            Node leader = cluster.write("first");
            List<Node> followers = cluster.besides(leader);
            for (Node follower : followers) {
                // It asks for votes, which opens its connections.
                cluster.freeze(leader, follower);
                cluster.await(
                        "an election",
                        () -> follower.awaitLoaded()
                                .ratis()
                                .leader()
                                .filter(leader.name::equals)
                                .isEmpty());
                TestCluster.sleep(1000);
                cluster.heal();
                cluster.agreed();
            }
            cluster.link(followers.getFirst(), followers.getLast()).forgetAllButTheMostAnswered();
            cluster.link(followers.getLast(), followers.getFirst()).forgetAllButTheMostAnswered();
            leader.stop();

            cluster.write("second");

            assertThat(cluster.agreed()).containsExactly("first", "second");
        }
    }

    /** Returns the other follower. */
    private static Node cutOffAFollower(TestCluster cluster) throws IOException {
        cluster.start().agreed();
        cluster.awaitMarks();
        Node leader = cluster.write("first");
        List<Node> followers = cluster.besides(leader);
        // A node's states are several times as large as its replies to heartbeats.
        cluster.link(leader, followers.getFirst()).forgetAllButTheMostAnswered();
        cluster.write("second");
        return followers.getLast();
    }
}
