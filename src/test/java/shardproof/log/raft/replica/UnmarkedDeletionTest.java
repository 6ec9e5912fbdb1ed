package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.log.Log.Stake.ANSWER;
import static shardproof.log.Log.Stake.DELETION;
import static shardproof.log.raft.replica.SupersededNodesTest.doubt;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every node has an entry, but the work store takes no mark of it. */
@Tag("slow")
class UnmarkedDeletionTest {
    @Test
    void noDeletionIsPermittedUntilTheMarkIsWritten(@TempDir Path root) throws IOException {
        try (var cluster = TestCluster.withAVerdict(root)) {
            var full = new AtomicBoolean(true);
            cluster.nodes.forEach(node -> node.hook = (method, _, request) -> {
                if (full.get() && method.startsWith("write")) {
                    throw new IOException("no space left");
                }
                return request.call();
            });
            cluster.write("release");

            assertThat(doubt(cluster, DELETION)).get().asString().contains("no space left");
            assertThat(doubt(cluster, ANSWER)).isEmpty();

            full.set(false);
            assertThat(doubt(cluster, DELETION)).isEmpty();
        }
    }
}
