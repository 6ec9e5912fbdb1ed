package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.KnownBug;
import shardproof.log.ListMachine;
import shardproof.log.Log;
import shardproof.log.raft.replica.TestCluster.Node;

/** One node of three is down, and of the other two only the follower reaches the work store. */
@Tag("slow")
class LeaderWithoutStoreTest {
    /** A busy machine may cause an election, which cures one round. It does not cure them all. */
    private static final int ROUNDS = 8;

    private static final Duration PATIENCE = Duration.ofSeconds(25);

    private TestCluster cluster;

    @BeforeEach
    void start(@TempDir Path root) throws IOException {
        cluster = new TestCluster(root, 3).start();
        Node leader = cluster.write("verdict");
        cluster.agreed();
        cluster.awaitMarks();
        cluster.besides(leader).getFirst().stop();
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    @KnownBug("a leader that alone has lost the work store keeps leading while another node is down")
    void theLeaderMakesWay() {
        for (int round = 0; round < ROUNDS; round++) {
            Node leader = cluster.write("before");
            Log log = leader.log;
            if (log != null) {
                cluster.holdWrites(leader, true);
                CompletableFuture<Object> ended =
                        log.append(ListMachine.entry("after")).handle((_, _) -> "written, or handed over");

                assertThat(ended).succeedsWithin(PATIENCE);
                cluster.holdWrites(leader, false);
            }
        }
    }
}
