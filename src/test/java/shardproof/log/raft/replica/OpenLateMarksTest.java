package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.KnownBug;
import shardproof.log.raft.replica.TestCluster.Node;

/** The marks are deleted, and then old writes land of both nodes that have recorded a release. */
@Tag("slow")
class OpenLateMarksTest {
    private TestCluster cluster;
    private Node away;
    private Node forgetful;

    @BeforeEach
    void releaseAndLandOldMarks(@TempDir Path root) throws IOException {
        cluster = new TestCluster(root, 3);
        away = cluster.nodes.get(1);
        forgetful = cluster.nodes.get(2);
        cluster.start().write("verdict");
        cluster.agreed();
        cluster.awaitMarks();
        Map<Path, byte[]> late = new HashMap<>();
        // The mark of the node that is away covers all that it holds, so it is what that node would write again.
        for (Node node : cluster.nodes) {
            cluster.await("a copy of its marks", () -> copyMarks(node, late));
        }
        // No copied mark is then ahead of the node that goes away.
        cluster.write("later");
        cluster.agreed();
        away.stop();
        cluster.write("release");
        cluster.stop();

        // Another folder stands for the emptied store, so that only the chosen writes can land in it.
        Path wiped = root.resolve("wiped");
        cluster.nodes.forEach(node -> node.markFolder = wiped + "/");
        for (var file : late.entrySet()) {
            Path landed = wiped.resolve(cluster.work.relativize(file.getKey()));
            Files.createDirectories(landed.getParent());
            Files.write(landed, file.getValue());
        }
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    @KnownBug("outdated writes of two nodes that land after a wipe let a cluster open without a release")
    void aMajorityThatLacksTheReleaseDoesNotOpen() throws IOException {
        forgetful.wipe();
        for (Node node : List.of(away, forgetful)) {
            node.start();
        }

        answer().ifPresent(entries -> assertThat(entries).contains("release"));
    }

    /** It is empty if the nodes stay silent, as they should. */
    private Optional<List<String>> answer() {
        try {
            return Optional.of(cluster.write().machine.entries());
        } catch (AssertionError silent) {
            return Optional.empty();
        }
    }

    private boolean copyMarks(Node node, Map<Path, byte[]> into) {
        try (var files = Files.newDirectoryStream(cluster.markFolder(), node.name + "*.json")) {
            for (Path file : files) {
                into.put(file, Files.readAllBytes(file));
            }
            return true;
        } catch (IOException pruned) {
            return false;
        }
    }
}
