package shardproof.log.raft.replica;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.log.raft.replica.TestCluster.Node;

@Tag("slow")
class HeldLockTest {
    @Test
    void aLockThatThisProcessHasLeakedIsNoDamage(@TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, 1).start()) {
            Node node = cluster.write("verdict");
            node.stop();
            Path storage = node.files("raft-meta").getFirst().getParent().getParent();
            Path aside = node.folder.resolve("set-aside-damaged");

            try (var file = FileChannel.open(storage.resolve("in_use.lock"), CREATE, WRITE);
                    var _ = file.lock()) {
                node.start();
                cluster.await(
                        "a decision",
                        () -> Files.exists(aside)
                                || node.replica.health().detail().contains("will try again"));
                assertThat(aside).doesNotExist();
            }

            assertThat(cluster.agreed()).containsExactly("verdict");
        }
    }
}
