package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.cli.Result;
import shardproof.cluster.ClusterFile.Node;
import shardproof.cluster.access.Credential;

@Tag("slow")
class LocalClusterTest {
    private static final Request.Overview OVERVIEW = new Request.Overview();

    @TempDir
    Path temporary;

    /** One cluster's whole life, since starting one takes longer than any step. */
    @Test
    void upStartsJustTheNodesThatAreDownAndDownStopsAll() throws Exception {
        Path folder = temporary.resolve("a cluster");
        Process stranger = new ProcessBuilder("sleep", "600").start();
        try (var cluster = TestCluster.start(folder, Map.of("AWS_SECRET_ACCESS_KEY", "s3-secret"))) {
            ClusterFile first = cluster.file();
            assertThat(first.servers()).matches("(https://127\\.0\\.0\\.1:\\d+,?){3}");
            assertThat(first.nodes())
                    .extracting(Node::name)
                    .containsExactly("control-0", "control-1", "control-2", "worker-0", "worker-1");
            assertThat(first.nodes()).allMatch(LocalClusterTest::runs);
            Reply.Deployment deployment =
                    ClusterClient.connect(first.servers(), first.env()).call(OVERVIEW);
            assertThat(deployment.workers())
                    .extracting(Reply.WorkerStatus::name)
                    .containsExactlyInAnyOrder("worker-0", "worker-1");
            assertNoSecretShows(cluster, folder);
            assertListensOnOneAddress(cluster.node("control-0"));
            var control = new Credential(folder.resolve("credentials/control-1"));
            assertThat(logGreets(cluster.node("control-0"), control.serverTls()))
                    .isTrue();
            assertThat(logGreets(
                            cluster.node("control-0"),
                            cluster.credential(Role.WORKER).clientTls()))
                    .isFalse();

            // The leader dies and loses its folder; a worker dies, and a stranger gets its pid.
            Node leader = cluster.leader();
            Node worker = cluster.node("worker-1");
            cluster.signal("KILL", leader);
            cluster.signal("KILL", worker);
            assertThat(cluster.api(Role.READER).call(OVERVIEW).id()).isEqualTo(deployment.id());
            MoreFiles.deleteRecursively(Path.of(leader.data()));
            Path json = folder.resolve(ClusterFile.NAME);
            Files.writeString(
                    json, Files.readString(json).replace(": " + worker.pid() + ",", ": " + stranger.pid() + ","));
            cluster.up().expect(0);

            ClusterFile second = cluster.file();
            assertThat(second.servers()).isEqualTo(first.servers());
            assertThat(second.nodes()).allMatch(LocalClusterTest::runs);
            assertThat(second.nodes().stream().filter(node -> !first.nodes().contains(node)))
                    .extracting(Node::name)
                    .containsExactly(leader.name(), worker.name());
            assertThat(cluster.up("--controls", 5).expect(2).err()).contains("3 control nodes");

            Path release = folder.resolve("control-0/node.release");
            Path aside = Files.move(release, folder.resolve("aside"));
            assertThat(cluster.up().expect(3).err()).contains("control-0 runs another release");
            Files.move(aside, release);

            Node paused = cluster.leader();
            cluster.signal("STOP", paused);
            assertThat(cluster.api(Role.READER).call(OVERVIEW).publicKey()).isEqualTo(deployment.publicKey());
            assertThat(cluster.up().expect(3).err()).contains(paused.name() + " is paused", "-CONT " + paused.pid());
            String awake = paused.name().equals("control-0") ? "control-1" : "control-0";
            cluster.up("--recover", "too soon", "--from", awake).expect(3);
            assertThat(second.nodes()).allMatch(LocalClusterTest::runs);
            cluster.down().expect(0);
            assertThat(second.nodes()).noneMatch(LocalClusterTest::runs);
            assertThat(cluster.file().nodes()).allMatch(node -> node.pid() == null);
            assertThat(stranger.isAlive()).isTrue();

            int port = URI.create(first.nodes().getFirst().url()).getPort();
            try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                assertThat(cluster.up().expect(3).err())
                        .contains("control-0 ended", "cannot listen on 127.0.0.1:" + port);
                assertThat(NodeProcesses.running(folder)).isEmpty();
            }

            // Two of three disks are lost.
            MoreFiles.deleteRecursively(folder.resolve("control-0"));
            MoreFiles.deleteRecursively(folder.resolve("control-2"));
            assertThat(cluster.up("--workers", 1).expect(3).err())
                    .contains("cannot open by itself", "disks are empty (control-0, control-2)", "--from NODE");
            assertThat(cluster.up("--recover", "two disks lost", "--from", "control-0")
                            .expect(3)
                            .err())
                    .contains("cannot open by itself", "control-1 has a newer log");
            cluster.up("--recover", "two disks lost", "--from", "control-1", "--lost", "control-0,control-2")
                    .expect(0);
            assertThat(cluster.file().nodes()).hasSize(4);
            assertThat(cluster.api(Role.READER).call(OVERVIEW).publicKey()).isEqualTo(deployment.publicKey());
        } finally {
            stranger.destroy();
        }
    }

    @Test
    void wrongCallsNameTheCauseAndStartNothing() throws IOException {
        Path folder = temporary.resolve("cluster");
        assertThat(refusal("cluster", "up", "--dir", folder, "--controls", 2)).contains("3 or 5");
        assertThat(refusal("cluster", "up", "--dir", folder, "--workers", -1)).contains("--workers");
        assertThat(refusal("cluster", "up", "--dir", folder, "--work", "gs://b"))
                .contains("--work", "gs://");
        assertThat(refusal("cluster", "up", "--dir", folder, "--relist-every", "soon"))
                .contains("15m");
        assertThat(refusal("cluster", "up", "--dir", folder, "--recover", " ", "--from", "control-0"))
                .contains("--recover", "needs a reason");
        assertThat(refusal("cluster", "down", "--dir", folder)).contains(folder.toString());
        assertThat(folder).doesNotExist();
        assertThat(refusal("cluster", "down", "--dir", temporary)).contains("holds no cluster");
        Files.writeString(temporary.resolve(ClusterFile.NAME), "{\"servers\": ");
        assertThat(refusal("cluster", "up", "--dir", temporary)).contains(ClusterFile.NAME);

        for (String controls : List.of("a=h,a=i,c=j", "a=h:1,b=h:2,c=j", "h,i,j", "a=h:x,b=i,c=j", "a=h,b=i")) {
            refusal("credentials", "init", "--dir", folder, "--controls", controls);
            assertThat(folder).doesNotExist();
        }
    }

    @Test
    void workersShareTheMachine() {
        var shares = new Shares(8, 16_000, 3);
        assertThat(List.of(shares.slots(0), shares.slots(1), shares.slots(2))).containsExactly(3, 3, 2);
        assertThat(shares.workerOptions(0)).contains("-Xmx1536m");
        assertThat(new Shares(8, 6_000, 3).workerOptions(0)).contains("-Xmx1000m");
        assertThat(new Shares(2, 16_000, 4).slots(3)).isEqualTo(1);
    }

    private static void assertNoSecretShows(TestCluster cluster, Path folder) throws IOException {
        var shown = new StringBuilder(Files.readString(folder.resolve(ClusterFile.NAME)));
        for (Node node : cluster.file().nodes()) {
            shown.append(Files.readString(Path.of(node.log())));
            shown.append(ProcessHandle.of(node.pid())
                    .orElseThrow()
                    .info()
                    .commandLine()
                    .orElseThrow());
        }
        assertThat(shown).doesNotContain("s3-secret", "PRIVATE KEY", "shardproof1.");
    }

    /** Linux refuses a port on any address to others while a process listens on all of them. */
    private static void assertListensOnOneAddress(Node control) throws IOException {
        int api = URI.create(control.url()).getPort();
        for (int port : OS.LINUX.isCurrentOs() ? List.of(api, api + 1) : List.<Integer>of()) {
            try (var beside = new ServerSocket(port, 1, InetAddress.ofLiteral("127.0.0.2"))) {
                assertThat(beside.isBound()).isTrue();
            }
        }
    }

    /** An HTTP/2 server speaks first, once it has accepted the handshake. */
    private static boolean logGreets(Node control, SSLContext tls) throws IOException {
        URI api = URI.create(control.url());
        try (var socket = (SSLSocket) tls.getSocketFactory().createSocket(api.getHost(), api.getPort() + 1)) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setApplicationProtocols(new String[] {"h2"});
            socket.setSSLParameters(parameters);
            socket.setSoTimeout(60_000);
            int first = socket.getInputStream().read();
            socket.setSoTimeout(0);
            return first >= 0;
        } catch (SSLException | SocketException refused) {
            return false;
        }
    }

    private static boolean runs(Node node) {
        return ProcessHandle.of(node.pid())
                .flatMap(process -> process.info().commandLine())
                .filter(line -> line.contains(node.data()))
                .isPresent();
    }

    private static String refusal(Object... arguments) {
        return Result.run(arguments).expect(2).err();
    }
}
