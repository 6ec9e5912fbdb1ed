package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.log.raft.Membership;
import shardproof.log.raft.ReplicaConfig;

class ReplicaFolderTest {
    /** A cause outside the files fails the load of the empty folder too, again and again. */
    @Test
    void aLogThatWasSetAsideOutlastsLaterFailures(@TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, 1);
                var folder = open(cluster.nodes.getFirst().config(null))) {
            Path disk = cluster.nodes.getFirst().folder;
            for (String log : new String[] {"first", "second"}) {
                Files.createFile(folder.prepare().resolve(log));
                folder.markJoined();
                folder.setAsideUnloadable("no threads");
                folder.prepare();
                folder.setAsideUnloadable("no threads");
            }
            assertThat(disk.resolve("set-aside-damaged/first")).exists();
            assertThat(disk.resolve("set-aside-damaged-2/second")).exists();
            assertThat(disk.resolve("set-aside-damaged-3")).doesNotExist();
        }
    }

    private static ReplicaFolder open(ReplicaConfig config) throws IOException {
        return ReplicaFolder.open(config, new Membership(config));
    }
}
