package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import shardproof.log.raft.replica.TestCluster.Node;

/** The marks are deleted, and then every early write lands again that a store's client may have repeated. */
@Tag("slow")
class LateMarksTest {
    private final List<Callable<Object>> repeatable = new CopyOnWriteArrayList<>();

    @Test
    @Execution(CONCURRENT)
    void aMajorityThatLacksTheReleaseDoesNotOpen(@TempDir Path root) throws Exception {
        try (var cluster = new TestCluster(root, 3)) {
            Node away = cluster.nodes.get(1);
            Node forgetful = cluster.nodes.get(2);
            cluster.nodes.forEach(this::recordWrites);
            cluster.start().write("verdict");
            cluster.agreed();
            cluster.awaitMarks();
            List<Callable<Object>> late = List.copyOf(repeatable);
            assertThat(late).isNotEmpty();
            // No late mark is then ahead of the node that goes away.
            cluster.write("later");
            cluster.agreed();
            away.stop();
            cluster.write("release");
            cluster.stop();

            cluster.wipeWork();
            for (Callable<Object> write : late) {
                write.call();
            }
            forgetful.wipe();
            for (Node node : List.of(away, forgetful)) {
                node.start();
            }

            cluster.await("a decision", () -> away.isOpen() || says(away, "gives no high-water mark of control-0"));
            assertThat(cluster.nodes).noneMatch(Node::isOpen);
            assertThat(cluster.start().agreed()).containsExactly("verdict", "later", "release");
        }
    }

    private void recordWrites(Node node) {
        node.hook = (method, _, request) -> {
            if (method.equals("write")) {
                repeatable.add(request);
            }
            return request.call();
        };
    }

    private static boolean says(Node node, String part) {
        return node.replica.health().detail().contains(part);
    }
}
