package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import shardproof.common.KnownBug;
import shardproof.log.raft.replica.TestCluster.Node;

/** A sound majority that stays silent. journal/marks-that-cannot-mislead.md says why. */
@Tag("slow")
class OpenSilencesTest {
    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    @KnownBug("no answers if the leader dies during a write while the work store takes none")
    void aMajorityAnswersAlthoughTheLastEntryMayBeUnsettled() throws IOException {
        try (var cluster = started()) {
            LeaderWithoutStoreTest.leaveAnUnsettledEntry(cluster);
            assertAnswers(cluster, "mend the store");
        }
    }

    @Test
    @Execution(CONCURRENT)
    @KnownBug("a restart waits for an absent node whose mark was deleted")
    void aMajorityRestartsWithoutTheMarkOfAnAbsentNode() throws IOException {
        try (var cluster = started()) {
            cluster.stop();
            cluster.wipeWork();
            for (Node node : cluster.besides(cluster.nodes.getFirst())) {
                node.start();
            }
            assertAnswers(cluster, "gives no high-water mark");
        }
    }

    @Test
    @Execution(CONCURRENT)
    @KnownBug("a restart waits for an absent node whose mark was deleted, though the others have written theirs again")
    void soDoesOneThatHasNoticedTheDeletion() throws IOException {
        try (var cluster = started()) {
            Node absent = cluster.nodes.getFirst();
            absent.stop();
            cluster.write("release");
            cluster.wipeWork();
            for (Node node : cluster.besides(absent)) {
                cluster.await("a new mark", () -> cluster.marks(node).stream().anyMatch(mark -> mark.term() != null));
            }
            cluster.stop();
            for (Node node : cluster.besides(absent)) {
                node.start();
            }
            assertAnswers(cluster, "gives no high-water mark");
        }
    }

    private TestCluster started() throws IOException {
        return TestCluster.withAVerdict(root);
    }

    /** The silence is expected, but one without its cause is not. */
    private static void assertAnswers(TestCluster cluster, String cause) {
        try {
            cluster.await(
                    "an answer, or the cause",
                    () -> cluster.anyLeader().isPresent()
                            || cluster.nodes.stream()
                                    .anyMatch(node -> node.replica != null
                                            && node.replica.health().detail().contains(cause)));
        } catch (AssertionError untold) {
            throw new IllegalStateException(untold);
        }
        TestCluster.sleep(10_000);
        assertThat(cluster.anyLeader()).isPresent();
    }
}
