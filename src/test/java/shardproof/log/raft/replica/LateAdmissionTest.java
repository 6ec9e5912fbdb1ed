package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import shardproof.log.raft.replica.TestCluster.Node;

/** A new lone node, which needs no vote, cannot read the marks until many election timeouts have passed. */
@Tag("slow")
class LateAdmissionTest {
    private final CountDownLatch readable = new CountDownLatch(1);

    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void aNodeWithoutAFloorCallsNoElection() throws IOException {
        try (var cluster = new TestCluster(root, 1)) {
            Node node = startWithoutMarks(cluster);
            assertThat(node.replica.health().term()).isZero();
            readable.countDown();
            cluster.write("verdict");
            assertThat(cluster.agreed()).containsExactly("verdict");
        }
    }

    /** Releases up to 0.5.0 let it, and may have left such a disk. */
    @Test
    @Execution(CONCURRENT)
    void aLoneNodeThatHasElectedItselfMeanwhileNeedsNoRecovery() throws IOException {
        try (var cluster = new TestCluster(root, 1)) {
            Replica replica = startWithoutMarks(cluster).awaitLoaded();
            replica.ratis().standOnlyIf(() -> true);
            cluster.await("its first entry", () -> replica.state().hasEntries());
            assertThat(replica.state().joined()).isFalse();
            readable.countDown();
            cluster.write("verdict");
            assertThat(cluster.agreed()).containsExactly("verdict");
        }
    }

    private Node startWithoutMarks(TestCluster cluster) throws IOException {
        Node node = cluster.nodes.getFirst();
        node.hook = (method, _, request) -> {
            if (method.equals("listing")) {
                readable.await();
            }
            return request.call();
        };
        node.start();
        node.awaitDetail("waits to read the high-water marks");
        return node;
    }
}
