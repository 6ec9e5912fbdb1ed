package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Api;
import shardproof.api.ControlNodes;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.cli.Result;

@Tag("slow")
class MembersCommandTest {
    private static final Path LAUNCHER = Path.of("shardproof").toAbsolutePath();

    @Test
    void theLeaderIsReplacedByANodeWithANewName(@TempDir Path folder, @TempDir Path elsewhere) throws Exception {
        try (var cluster = TestCluster.start(folder, Map.of(), "--workers", 1)) {
            Api reader = cluster.api(Role.READER);
            String key = reader.call(new Request.Overview()).publicKey();
            ClusterFile.Node leader = cluster.leader();
            String listing = "heir=" + LoopbackPorts.HOST + ":" + LoopbackPorts.freeBlock();
            Path credentials = folder.resolve("credentials");
            Result.of(Result.process(
                            folder,
                            LAUNCHER,
                            "credentials",
                            "add",
                            "--dir",
                            credentials,
                            "--role=control",
                            "--name=heir",
                            "--host",
                            LoopbackPorts.HOST))
                    .expect(0);
            String controls = reader.call(new Request.ListMembers()).controls() + "," + listing;
            Path log = elsewhere.resolve("heir.log");
            Process heir = Result.process(
                            folder,
                            LAUNCHER,
                            "node",
                            "control",
                            "--dir",
                            elsewhere.resolve("heir"),
                            "--credential",
                            credentials.resolve("heir"),
                            "--controls",
                            controls,
                            "--work",
                            folder.resolve("work"))
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
            try {
                assertThat(cluster.run("members", "remove", leader.name())
                                .expect(2)
                                .err())
                        .contains("add its successor first");
                for (Role role : List.of(Role.READER, Role.WORKER)) {
                    assertThatThrownBy(() -> cluster.api(role).call(new Request.RemoveMember(leader.name())))
                            .hasMessageContaining("operator");
                }

                assertThat(cluster.run("members", "add", listing).expect(0).out())
                        .containsPattern("heir .* follower")
                        .contains("make their number odd");
                assertThat(cluster.run("members", "remove", leader.name())
                                .expect(0)
                                .out())
                        .containsPattern("operator +remove " + leader.name() + " +done");

                TestCluster.awaitLog(leader, "This node has been removed");
                // The founders restart with their first settings, the removed one too.
                cluster.down().expect(0);
                cluster.up().expect(0);
                ControlNodes members = reader.call(new Request.ListMembers());
                assertThat(members.nodes())
                        .extracting(ControlNodes.Node::name)
                        .hasSize(3)
                        .contains("heir")
                        .doesNotContain(leader.name());
                cluster.signal("KILL", cluster.node(members.nodes().getFirst().name()));
                assertThat(reader.call(new Request.Overview()).publicKey()).isEqualTo(key);
            } finally {
                heir.destroyForcibly().waitFor();
            }
        }
    }
}
