package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.Service;
import shardproof.api.UnavailableException;
import shardproof.cluster.access.Authenticator;
import shardproof.cluster.access.Credential;
import shardproof.cluster.access.RevocationList;
import shardproof.cluster.http.NodeHealth;
import shardproof.common.Json;
import shardproof.ledger.JobState;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.Checksummed;
import shardproof.log.raft.Position;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.admission.Mark;
import shardproof.log.raft.replica.ReplicatedLog;
import shardproof.reconcile.Verdict;
import shardproof.store.Store;
import shardproof.workstore.MemoryStore;

/**
 * Starts a cluster on the disks that a released shardproof left, so a failure means that the code must learn to read
 * them. They come from {@code cluster up} at commit 1098d63, on a generated set: each holds a snapshot with a release
 * in it, and a log that begins shortly before that and ends with a void. Their keys protect nothing.
 */
@Tag("slow")
class StoredClusterTest {
    private static final Path KEPT = Path.of("src/test/resources/cluster-2");
    private static final UUID CLUSTER = UUID.fromString("4b249d6a-f1e3-3848-916c-87227effdbed");
    private static final String JOB = "tallybook-revisions";
    private static final int OPEN_SEGMENT_BYTES = 1 << 20;

    private final Store store = new MemoryStore();

    @TempDir
    Path folder;

    /** The disk of control-1 is not kept, so that node has to be sent the snapshot. */
    @Test
    @Timeout(600)
    void theNodesOfAReleaseGoOnFromTheirSnapshotsAndPassOneOn() throws Exception {
        copy("control-0");
        copy("control-2");
        store.write(
                "/work/evidence/witness/log-" + CLUSTER + "/control-0.json",
                MemorySegment.ofArray(Checksummed.encode(new Mark(0, new Position(1, 1), null))),
                Store.Durability.SYNCED);
        int firstPort = LoopbackPorts.freeBlock();
        List<Member> members = IntStream.range(0, 3)
                .mapToObj(i -> new Member("control-" + i, HostAndPort.fromParts(LoopbackPorts.HOST, firstPort + 2 * i)))
                .toList();
        var credentials = new CredentialSet(folder.resolve("credentials"));
        credentials.complete(members);

        try (Closer logs = Closer.create()) {
            List<NodeBackend> nodes = new ArrayList<>();
            for (Member member : members) {
                nodes.add(start(member, members, credentials.of(member), logs));
            }
            while (!nodes.stream().allMatch(StoredClusterTest::hasJoined)) {
                Thread.sleep(50);
            }

            assertThat(ask(nodes, new Request.Status(JOB, null, null, true)))
                    .usingRecursiveComparison()
                    .ignoringFields(
                            "shards.releases",
                            "shards.releasedFilesLeft",
                            "shards.sourceFiles",
                            "shards.obligations",
                            "advice")
                    .isEqualTo(Json.parse(Files.readAllBytes(KEPT.resolve("status.json")), JobStatus.class));
            assertThat(ask(nodes, new Request.Documents(JOB, 1)).certificate())
                    .isEqualTo(Files.readString(KEPT.resolve("certificate.json")));
            JobState kept = nodes.getFirst().ledger.state(JOB);
            assertThat(nodes)
                    .allSatisfy(
                            node -> assertThat(node.ledger.state(JOB).shards()).isEqualTo(kept.shards()));
        }
    }

    private NodeBackend start(Member self, List<Member> members, Credential credential, Closer logs)
            throws IOException {
        Path disk = folder.resolve(self.name());
        NodeBackend node = logs.register(new NodeBackend(
                self.name(),
                new ControlNode.Config(disk, credential, members, null, "/work/", Duration.ZERO, null),
                store,
                new RevocationList(credential)));
        // A control node takes the cluster's id from its credential, and a kept one would expire.
        var config = new ReplicaConfig(
                self.name(),
                new InetSocketAddress(self.log().getHost(), self.log().getPort()),
                members.stream()
                        .collect(Collectors.toMap(
                                Member::name, member -> member.log().toString())),
                disk,
                CLUSTER,
                ControlNode.RELEASE,
                credential.validFrom(),
                credential.keyManager(),
                new Authenticator(credential).peerTrust(),
                _ -> false,
                store,
                "/work/evidence/witness/",
                null);
        ReplicatedLog log = ReplicatedLog.start(config, node.ledger, node);
        logs.register(log::close);
        node.replica = log;
        return node;
    }

    private static boolean hasJoined(NodeBackend node) {
        JobState job = node.ledger.find(JOB);
        return node.health().state() != NodeHealth.State.WAITING
                && job != null
                && job.shard(2).verdict() == Verdict.VOID;
    }

    /** On a busy machine the leader may change at any moment. */
    private static <R> R ask(List<NodeBackend> nodes, Request<R> request) throws InterruptedException {
        while (true) {
            for (NodeBackend node : nodes) {
                Service service = node.service();
                try {
                    if (service != null) {
                        return service.handle("reader", request).join();
                    }
                } catch (CompletionException e) {
                    assertThat(e.getCause()).isInstanceOfAny(NotLeaderException.class, UnavailableException.class);
                }
            }
            Thread.sleep(50);
        }
    }

    /** An open segment is kept without the zeros that Ratis fills it up with. */
    private void copy(String node) throws IOException {
        try (Stream<Path> paths = Files.walk(KEPT.resolve(node))) {
            for (Path path : paths.toList()) {
                Path copy = Files.copy(path, folder.resolve(KEPT.relativize(path)));
                if (copy.getFileName().toString().startsWith("log_inprogress")) {
                    try (var segment = new RandomAccessFile(copy.toFile(), "rw")) {
                        segment.setLength(OPEN_SEGMENT_BYTES);
                    }
                }
            }
        }
    }
}
