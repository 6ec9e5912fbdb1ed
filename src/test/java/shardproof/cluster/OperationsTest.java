package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import shardproof.api.Checkpoint;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.api.UnavailableException;
import shardproof.cli.Result;
import shardproof.cluster.ClusterFile.Node;

/** What operators do to real processes. */
@Tag("slow")
@Timeout(300)
class OperationsTest {
    private static final Checkpoint.Comparison SUPERSEDED =
            new Checkpoint.Comparison(Checkpoint.Standing.SUPERSEDED, List.of(), List.of());

    private static final Request.Overview OVERVIEW = new Request.Overview();

    @TempDir
    Path temporary;

    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void aWorkerLeavesOnSigtermAndTwoControlNodesOfThreeRestartWithoutTheThird() throws Exception {
        try (var cluster = TestCluster.start(temporary.resolve("cluster"), Map.of(), "--workers=1")) {
            Node leader = cluster.leader();
            String id = cluster.api(Role.READER).call(OVERVIEW).id();
            assertThat(log(leader)).contains("leads in term", "The cause of the election", "expires in 3649 days");

            Node worker = cluster.node("worker-0");
            cluster.signal("TERM", worker);
            TestCluster.awaitLog(worker, "has handed its tasks back");
            assertThat(log(leader)).contains("worker-0 has left").doesNotContain("worker-0 is lost");

            List<Node> followers = cluster.file().nodes().stream()
                    .filter(node -> node.isControl() && !node.equals(leader))
                    .toList();
            Node restarted = followers.getFirst();
            List<String> arguments =
                    NodeProcesses.arguments(ProcessHandle.of(restarted.pid()).orElseThrow());
            NodeProcesses.stop(List.of(
                    ProcessHandle.of(leader.pid()).orElseThrow(),
                    ProcessHandle.of(restarted.pid()).orElseThrow()));
            TestCluster.awaitLog(followers.getLast(), "Bring the missing nodes back");
            MoreFiles.deleteRecursively(Path.of(restarted.data()));
            // Through the launcher, as the others were: the classes alone do not know their release.
            List<String> again =
                    Lists.newArrayList(Path.of("shardproof").toAbsolutePath().toString());
            again.addAll(arguments.subList(arguments.indexOf("node"), arguments.size()));
            new ProcessBuilder(again)
                    .redirectErrorStream(true)
                    .redirectOutput(temporary.resolve("restarted.log").toFile())
                    .start();
            Pattern advice = Pattern.compile("--challenge ([^']+)'");
            Matcher asked;
            do {
                Thread.sleep(100);
                asked = advice.matcher(Files.readString(temporary.resolve("restarted.log")));
            } while (!asked.find());
            Result.run(
                            "credentials",
                            "vouch",
                            "--dir",
                            temporary.resolve("cluster/credentials"),
                            "--challenge",
                            asked.group(1))
                    .expect(0);

            assertThat(awaitOverview(cluster).id()).isEqualTo(id);
        }
    }

    /** The cluster's own addresses are of no use to this client: it is told only of the forwarded port. */
    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void aCommandWorksThroughAPortThatIsForwardedToAFollower() throws Exception {
        try (var controls = new FakeControls(temporary.resolve("credentials"));
                var forwarded = new Cable(URI.create(controls.url(2)).getPort())) {
            var sample = new SampleJob();
            var first = new Checkpoint("7f3a", 0, 0, Checkpoint.Position.START, List.of(), List.of(), "");
            controls.answer =
                    request -> request instanceof Request.Checkpoints(List<Checkpoint> seen, List<Checkpoint> _)
                            ? new Checkpoint.Compared(first, Collections.nCopies(seen.size(), SUPERSEDED), false)
                            : sample.apply(request);
            controls.advertised = List.of();
            ProcessBuilder status = Result.process(
                    temporary, Path.of("shardproof").toAbsolutePath(), "status", job(), "--server", forwarded.url());
            status.environment()
                    .put(
                            "SHARDPROOF_CREDENTIAL",
                            controls.credential(Role.READER).folder().toString());

            assertThat(Result.of(status).expect(0).out()).contains("2 VERIFIED");
        }
    }

    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void aWorkStoreThatTakesNoWriteStopsTheStart() throws Exception {
        Path work = Files.createFile(temporary.resolve("a file")).resolve("work");
        Result result = Result.of(Result.process(
                temporary,
                Path.of("shardproof").toAbsolutePath(),
                "cluster",
                "up",
                "--dir=cluster",
                "--controls=1",
                "--workers=0",
                "--work=" + work));

        assertThat(result.expect(3).err()).contains("cannot write to the work store", work.toString());
        assertThat(NodeProcesses.running(temporary.resolve("cluster"))).isEmpty();
    }

    private Path job() {
        Path data = temporary.resolve("data");
        Result.run("generate", "--out", data, "--rows=100", "--workspaces=10", "--shards=2", "--damage=none")
                .expect(0);
        return data.resolve("job.yaml");
    }

    private static Reply.Deployment awaitOverview(TestCluster cluster) throws IOException {
        while (true) {
            try {
                return cluster.api(Role.READER).call(OVERVIEW);
            } catch (UnavailableException e) {
                assertThat(e).hasMessageContaining("no majority");
            }
        }
    }

    private static String log(Node node) throws IOException {
        return Files.readString(Path.of(node.log()));
    }
}
