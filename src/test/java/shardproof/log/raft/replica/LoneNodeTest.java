package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import shardproof.common.FileTrees;
import shardproof.log.raft.Position;
import shardproof.log.raft.replica.TestCluster.Node;

/** No voter checks a cluster of one node, and each term that it wins adds an entry which could pass for a lost one. */
@Tag("slow")
class LoneNodeTest {
    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void restartsDoNotLetAnOldDiskOutgrowItsMark() throws IOException {
        try (var cluster = new TestCluster(root, 1).start()) {
            Node node = writeAVoidAfterABackup(cluster);
            node.stop();
            node.rollBack();
            for (int start = 0; start < 4; start++) {
                node.start();
                assertWaits(cluster, node);
                node.stop();
            }
            node.start("the disk is gone", node);
            assertThat(cluster.agreed()).startsWith("verdict").doesNotContain("void");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aDiskThatGoesBackUnderARunningNodeDoesNotOutgrowItsFloor() throws IOException {
        try (var cluster = new TestCluster(root, 1).start()) {
            Node node = writeAVoidAfterABackup(cluster);
            Path probe = Files.createDirectories(node.folder.resolve("probe/in-the-way"));
            node.awaitLoaded().ratis().fail("the disk has gone away");
            node.awaitDetail("probe");
            node.rollBackLog();
            FileTrees.deleteIfExists(probe.getParent());
            assertWaits(cluster, node);
        }
    }

    /** A link to a folder stands for a file whose reads fail. */
    @Test
    @Execution(CONCURRENT)
    void aSegmentThatCannotBeReadIsNotDeleted() throws IOException {
        try (var cluster = new TestCluster(root, 1).start()) {
            Node node = writeAVoidAfterABackup(cluster);
            node.stop();
            Path segment = node.files("log_").getLast();
            Files.delete(segment);
            Files.createSymbolicLink(segment, Files.createDirectory(root.resolve("unreadable")));
            node.start();
            assertWaits(cluster, node);
            node.stop();
            try (var files = Files.walk(node.folder)) {
                assertThat(files.filter(Files::isSymbolicLink)).hasSize(1);
            }
        }
    }

    private static Node writeAVoidAfterABackup(TestCluster cluster) throws IOException {
        Node node = cluster.write("verdict");
        node.stop();
        node.backUp();
        cluster.start().write("void");
        Position written = node.awaitLoaded().ratis().last();
        // The barrier that ends a write leaves no mark.
        var lastEntry = new Position(written.term(), written.index() - 1);
        cluster.await(
                "the mark",
                () -> cluster.marks(node).stream()
                        .anyMatch(mark -> mark.position().reaches(lastEntry)));
        return node;
    }

    private static void assertWaits(TestCluster cluster, Node node) {
        cluster.await("a decision", () -> node.isOpen() || node.replica.health().needsRecovery());
        assertThat(node.isOpen()).isFalse();
        assertThat(node.awaitLoaded().ratis().info().isFollower()).isTrue();
    }
}
