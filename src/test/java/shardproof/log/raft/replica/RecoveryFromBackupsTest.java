package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.log.Log;
import shardproof.log.raft.Recovery;
import shardproof.log.raft.replica.TestCluster.Node;

/** Three nodes have disks that may be backups, and a new work store, so only the operator knows that they need a recovery. */
@Tag("slow")
class RecoveryFromBackupsTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"control-0, 1", "epoch:2, 3"})
    @Execution(CONCURRENT)
    void theOthersWaitForANodeWithTheOptionAndForTheOneThatItNames(String lost, long epoch) throws IOException {
        try (var cluster = TestCluster.withAVerdict(root)) {
            Node behind = cluster.besides(cluster.write()).getFirst();
            behind.stop();
            cluster.write("later");
            cluster.stop();
            cluster.wipeWork();

            behind.start(new Recovery("fire", Set.of(lost)));
            cluster.start();
            behind.awaitDetail("has a newer log");
            cluster.besides(behind).forEach(node -> node.awaitDetail("waits for the recovery that " + behind.name));
            restartNewest(cluster, new Recovery("fire", Set.of()));

            assertThat(cluster.agreed()).containsExactly("verdict", "later", "recovered: fire");
            assertThat(cluster.write().awaitLoaded().epoch().number()).isEqualTo(epoch);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void nodesThatHaveOpenedShutWhileTheirEpochIsGivenUp() throws IOException {
        try (var cluster = TestCluster.withAVerdict(root)) {
            Node behind = cluster.besides(cluster.write()).getFirst();
            behind.stop();
            cluster.write("later");

            behind.start(new Recovery("fire", Set.of("epoch:0")));
            behind.awaitDetail("has a newer log");
            cluster.besides(behind).forEach(node -> node.awaitDetail("epoch is given up"));
            assertThat(cluster.nodes).noneMatch(Node::isOpen);
            behind.stop();
            behind.start();

            assertThat(cluster.agreed()).containsExactly("verdict", "later");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void theReasonOfTheLastRecoveryStopsAStartOnlyIfNoMarkVouchesForTheDisk() throws IOException {
        try (var cluster = new TestCluster(root, 1).start()) {
            Node node = cluster.nodes.getFirst();
            cluster.write("verdict");
            cluster.stop();
            cluster.wipeWork();
            for (int start = 0; start < 2; start++) {
                node.start("fire");
                assertThat(cluster.write("later").awaitLoaded().epoch().number())
                        .isEqualTo(1);
                assertThat(SupersededNodesTest.doubt(cluster, Log.Stake.DELETION))
                        .isEmpty();
                cluster.stop();
            }
            cluster.wipeWork();

            node.start("fire");

            cluster.await(
                    "an outcome",
                    () -> node.isOpen() || node.replica.health().detail().contains("a new reason"));
            assertThat(node.isOpen()).isFalse();
            node.stop();
            node.start("another fire");
            assertThat(cluster.write("last").awaitLoaded().epoch().number()).isEqualTo(2);
        }
    }

    private static void restartNewest(TestCluster cluster, Recovery recovery) throws IOException {
        Node newest = Collections.max(
                cluster.nodes,
                Comparator.comparing(node -> node.awaitLoaded().ratis().last()));
        newest.stop();
        newest.start(recovery);
    }
}
