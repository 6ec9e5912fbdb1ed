package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import shardproof.log.raft.replica.TestCluster.Node;

/** A revoked node cannot be replaced, so the others must do without a mark of its own once the work store is wiped. */
@Tag("slow")
class RevokedMarksTest {
    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void theOthersRestartAfterAWipeEvenIfOneHasLostItsDisk() throws IOException {
        try (var cluster = new TestCluster(root, 3)) {
            Node revoked = revokeTheLeader(cluster);
            cluster.write("release");
            cluster.wipeWork();
            cluster.awaitMarks();
            cluster.stop();

            cluster.besides(revoked).getFirst().wipe();
            for (Node node : cluster.besides(revoked)) {
                node.start();
            }

            assertThat(cluster.agreed()).containsExactly("verdict", "release");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aWipeThatNobodyHasSeenTakesOneRecoveryAndNoMore() throws IOException {
        try (var cluster = new TestCluster(root, 3)) {
            Node revoked = revokeTheLeader(cluster);
            Node newest = cluster.write("release");
            Node other = cluster.besides(revoked, newest).getFirst();
            cluster.stop();
            cluster.wipeWork();
            other.wipe();
            other.start();
            newest.start();
            // A poll that times out changes the advice, so one reading must hold all of it.
            cluster.await(
                    "the advice to recover",
                    () -> Stream.of("gives no high-water mark", revoked.name + " is revoked", "--recover")
                            .allMatch(other.replica.health().detail()::contains));

            newest.stop();
            newest.start("the store was wiped", revoked);
            cluster.write("recovered");
            cluster.await(
                    "the marks of the new epoch",
                    () -> cluster.nodes.stream()
                            .allMatch(node -> cluster.marks(node, 1).stream().anyMatch(mark -> mark.term() != null)));
            other.stop();
            other.start();

            assertThat(cluster.agreed()).contains("verdict", "release", "recovered");
        }
    }

    /** It may be voting elsewhere, in terms that only its own mark would cover. */
    @Test
    @Execution(CONCURRENT)
    void aNodeThatIsOnlyAbsentIsGivenNoMark() throws IOException {
        try (var cluster = new TestCluster(root, 5)) {
            Node revoked = revokeTheLeader(cluster);
            Node absent = cluster.besides(revoked).getFirst();
            absent.stop();
            cluster.write("release");
            cluster.wipeWork();

            cluster.await(
                    "the revoked node's mark", () -> !cluster.marks(revoked).isEmpty());
            cluster.write("later");

            assertThat(cluster.marks(absent)).isEmpty();
        }
    }

    private static Node revokeTheLeader(TestCluster cluster) throws IOException {
        Node leader = cluster.start().write("verdict");
        cluster.agreed();
        cluster.awaitMarks();
        leader.stop();
        cluster.revoked.add(leader.name);
        return leader;
    }
}
