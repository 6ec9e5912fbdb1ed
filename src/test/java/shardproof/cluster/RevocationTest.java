package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Api;
import shardproof.api.Event;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.cli.Result;
import shardproof.cluster.ClusterFile.Node;
import shardproof.cluster.access.Authority;
import shardproof.cluster.access.Credential;
import shardproof.cluster.access.RecordedRevocations;

@Tag("slow")
class RevocationTest {
    private static final String JOB = "tallybook-revisions";

    @TempDir
    Path temporary;

    /** One cluster's whole life, since starting one takes longer than any step. */
    @Test
    @Timeout(400)
    void aRevocationEndsWhatAnOperatorAWorkerAndAControlNodeHadBegun() throws Exception {
        Path data = temporary.resolve("data");
        Result.run("generate", "--out", data, "--rows=100", "--workspaces=10", "--shards=2", "--damage=none")
                .expect(0);
        Path job = data.resolve("job.yaml");
        Path credentials = temporary.resolve("cluster/credentials");
        try (var cluster = TestCluster.start(temporary.resolve("cluster"), Map.of(), "--workers=1")) {
            Authority authority = Authority.open(credentials);
            Api reader = cluster.api(Role.READER);

            // The operator's command waits for the paused worker, and is still running at the revocation.
            Credential ana = authority.issue(Role.OPERATOR, "ana", List.of());
            cluster.signal("STOP", cluster.node("worker-0"));
            var release = new FutureTask<>(() -> cluster.runAs(ana, "verify", job, "--release", "--shards=0-1"));
            Thread.startVirtualThread(release);
            while (reader.call(new Request.Overview()).jobs().isEmpty() && !release.isDone()) {
                Thread.sleep(50);
            }
            authority.revoke("ana");
            assertThat(release.get().expect(2).err()).contains("revoked");
            cluster.signal("CONT", cluster.node("worker-0"));
            cluster.run("verify", job).expect(0);
            assertThat(events(reader)).extracting(Event::what).containsExactly("VERIFIED", "VERIFIED");

            long bytesRead = bytesRead(reader);
            authority.revoke("worker");
            while (events(reader).size() < 4) {
                Thread.sleep(50);
            }
            assertThat(events(reader).subList(2, 4)).allSatisfy(event -> {
                assertThat(event.what()).isEqualTo("VOID");
                assertThat(event.cause()).contains("worker", "revoked");
            });
            Node worker = cluster.node("worker-0");
            NodeProcesses.stop(List.of(ProcessHandle.of(worker.pid()).orElseThrow()));
            Credential fresh = authority.issue(Role.WORKER, "worker-2", List.of());
            NodeProcesses.start(
                    worker,
                    List.of(),
                    List.of(
                            "--credential=" + fresh.folder(),
                            "--server=" + cluster.file().servers(),
                            "--name=fresh",
                            "--slots=1"));
            cluster.run("verify", job).expect(0);
            assertThat(bytesRead(reader)).as("every file is read again").isGreaterThanOrEqualTo(2 * bytesRead);

            // The leader's own list is not brought up to date, as that of a stolen machine would not be.
            Node leader = cluster.leader();
            for (Node node : cluster.file().nodes()) {
                if (node.isControl() && !node.equals(leader)) {
                    Files.writeString(credentials.resolve(node.name()).resolve("revoked"), leader.name());
                }
            }
            TestCluster.awaitLog(leader, "Fewer than a majority");
            while (cluster.leader().equals(leader)) {
                Thread.sleep(50);
            }
            cluster.run("verify", job).expect(0);
            assertThat(cluster.runAs(ana, "status", job).expect(2).err()).contains("revoked");

            // The lists come back from a backup that is older than the control node's revocation.
            cluster.down().expect(0);
            assertThat(cluster.up().expect(2).err()).contains("the credential worker is revoked");
            for (Node node : cluster.file().nodes()) {
                if (node.isControl()) {
                    Files.writeString(credentials.resolve(node.name()).resolve("revoked"), "");
                    Files.delete(Path.of(node.log()));
                }
            }
            List<Member> members = LocalLayout.members(cluster.file().servers());
            for (Member member : members) {
                NodeProcesses.start(
                        cluster.node(member.name()),
                        List.of(),
                        List.of(
                                "--credential=" + credentials.resolve(member.name()),
                                "--controls=" + Member.format(members),
                                "--work=" + temporary.resolve("cluster/work").toRealPath()));
            }
            for (Member member : members) {
                if (!member.name().equals(leader.name())) {
                    TestCluster.awaitLog(
                            cluster.node(member.name()), "The credential " + leader.name() + " is revoked");
                }
            }
        }
    }

    @Test
    @Timeout(400)
    void aRevokedControlNodeStaysOutAfterARestartWithOutdatedLists() throws Exception {
        Path folder = temporary.resolve("cluster");
        try (var cluster = TestCluster.start(folder, Map.of(), "--workers=0")) {
            Authority.open(folder.resolve("credentials")).revoke("control-0");
            for (String name : List.of("control-1", "control-2")) {
                while (new RecordedRevocations(folder.resolve(name)).names().isEmpty()) {
                    Thread.sleep(50);
                }
            }
            cluster.down().expect(0);
            for (Node node : cluster.file().nodes()) {
                Files.writeString(folder.resolve("credentials/" + node.name() + "/revoked"), "");
                Files.delete(Path.of(node.log()));
            }

            assertThat(cluster.up().expect(0).err()).contains("control-0 is revoked");
            assertThat(Files.readString(Path.of(cluster.node("control-1").log())))
                    .containsSubsequence("The credential control-0 is revoked", "listens on");
            assertThat(cluster.leader().name()).isNotEqualTo("control-0");

            cluster.down().expect(0);
            Files.writeString(folder.resolve("credentials/control-2/revoked"), "control-1");
            assertThat(cluster.up().expect(2).err()).contains("no majority is left");
        }
    }

    private static List<Event> events(Api reader) {
        return reader.call(new Request.History(JOB, null)).events();
    }

    private static long bytesRead(Api reader) {
        JobStatus status = reader.call(new Request.Status(JOB, null, List.of(), false));
        return status.counters().get("bytesRead");
    }
}
