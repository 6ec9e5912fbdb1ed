package shardproof.log.raft.replica;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.KnownBug;
import shardproof.log.raft.replica.TestCluster.Node;

/** A rollback that leaves no trace. journal/marks-that-cannot-mislead.md says why. */
@Tag("slow")
class OpenRollbacksTest {
    @TempDir
    Path root;

    @Test
    @KnownBug("a cluster whose disks and work store go back together does not doubt its history")
    void aReleaseIsKeptOrMissedThoughTheMarksWentBackWithTheDisks() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.write("verdict");
            cluster.agreed();
            cluster.awaitMarks();
            cluster.stop();
            for (Node node : cluster.nodes) {
                node.backUp();
            }
            Path oldMarks = copy(cluster.work, root.resolve("work.backup"));
            cluster.start().write("release");
            cluster.stop();

            for (Node node : cluster.nodes) {
                node.rollBack();
            }
            cluster.wipeWork();
            Files.move(oldMarks, cluster.work);
            Node leader = cluster.start().write("later");
            List<String> entries = cluster.agreed();
            checkState(entries.contains("verdict"), entries);

            assertThat(entries.contains("release") || leader.machine.doubts() > 0)
                    .isTrue();
        }
    }

    private static Path copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
        return to;
    }
}
