package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.api.UnavailableException;
import shardproof.cli.Result;
import shardproof.cluster.ClusterFile.Node;

/** Where a running majority must stay silent, its callers hear why, and what ends the silence. */
@Tag("slow")
class SilenceCauseTest {
    @TempDir
    Path folder;

    @Test
    @Timeout(400)
    void aRestartWithoutTheMarkOfAnAbsentNode() throws Exception {
        try (var cluster = TestCluster.start(folder, Map.of(), "--workers=0")) {
            cluster.down().expect(0);
            Files.move(folder.resolve("work/evidence/witness"), folder.resolve("wiped"));
            List<Member> members = LocalLayout.members(cluster.file().servers());
            for (String name : List.of("control-1", "control-2")) {
                NodeProcesses.start(
                        cluster.node(name),
                        List.of(),
                        List.of(
                                "--credential=" + folder.resolve("credentials/" + name),
                                "--controls=" + Member.format(members),
                                "--work=" + folder.resolve("work").toRealPath()));
            }
            String told = "";
            while (!told.contains("gives no high-water mark")) {
                told = refusal(cluster);
                assertThat(told).isNotEmpty();
            }
            assertThat(told).contains("waits for control-0", "Bring the missing nodes back");

            cluster.down().expect(0);
            cluster.up().expect(0);
        }
    }

    @Test
    @Timeout(400)
    void aChangeOfLeaderDuringAWriteWhileTheWorkStoreTakesNone() throws Exception {
        Path data = folder.resolve("data");
        Result.run("generate", "--out", data, "--rows=100", "--workspaces=4", "--shards=2", "--damage=none")
                .expect(0);
        try (var cluster = TestCluster.start(folder.resolve("cluster"), Map.of(), "--workers=0")) {
            Node leader = cluster.leader();
            List<Node> followers = cluster.file().nodes().stream()
                    .filter(node -> !node.equals(leader))
                    .toList();
            cluster.signal("KILL", followers.getFirst());
            Path marks = folder.resolve("cluster/work/evidence/witness");
            blockWithAFile(marks);
            String cause = "mend the store";
            // A verify must record its job, and so leaves an entry that cannot be settled.
            while (!cluster.run("verify", data.resolve("job.yaml")).err().contains(cause)) {
                Thread.sleep(50);
            }

            // A pause of the follower costs the leader its majority.
            String told = "";
            while (!told.contains(cause)) {
                told = refusal(cluster);
                if (told.isEmpty()) {
                    Node other = followers.getLast();
                    cluster.signal("STOP", other);
                    while (refusal(cluster).isEmpty()) {
                        Thread.sleep(50);
                    }
                    cluster.signal("CONT", other);
                }
            }
            assertThat(told).contains("Bring back " + followers.getFirst().name());

            Files.delete(marks);
            cluster.up().expect(0);
        }
    }

    /** A node may make the folder anew at any moment. */
    private void blockWithAFile(Path marks) throws IOException {
        for (int attempt = 0; !Files.isRegularFile(marks); attempt++) {
            Files.move(marks, folder.resolve("marks-" + attempt));
            try {
                Files.createFile(marks);
            } catch (FileAlreadyExistsException madeAnew) {
                // It is moved away again.
            }
        }
    }

    /** Empty if the request is answered. */
    private static String refusal(TestCluster cluster) throws IOException {
        try {
            var _ = cluster.api(Role.READER).call(new Request.Overview());
            return "";
        } catch (UnavailableException e) {
            return e.getMessage();
        }
    }
}
