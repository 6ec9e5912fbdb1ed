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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Checkpoint;
import shardproof.api.ControlNodes;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.Service;
import shardproof.api.UnavailableException;
import shardproof.cluster.access.Authenticator;
import shardproof.cluster.access.Credential;
import shardproof.cluster.access.RevocationList;
import shardproof.cluster.http.NodeHealth;
import shardproof.common.Json;
import shardproof.common.KeptFiles;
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
 * them. Their keys protect nothing.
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

    /**
     * These come from {@code cluster up} of 0.2.0, on a generated set: each holds a snapshot with a release in it, and a log that
     * begins shortly before that and ends with a void. The disk of control-1 is not kept, so that node has to be sent the snapshot.
     */
    @Test
    @Timeout(600)
    void theNodesOfAReleaseGoOnFromTheirSnapshotsAndPassOneOn() throws Exception {
        copy("control-0");
        copy("control-2");
        store.write(
                "/work/evidence/witness/log-" + CLUSTER + "/control-0.json",
                MemorySegment.ofArray(Checksummed.encode(new Mark(0, new Position(1, 1), null))),
                Store.Durability.SYNCED);

        try (Closer logs = Closer.create()) {
            List<NodeBackend> nodes = start(CLUSTER, List.of("control-0", "control-1", "control-2"), logs);
            while (!nodes.stream()
                    .allMatch(node -> hasJoined(node, JOB, job -> job.shard(2).verdict() == Verdict.VOID))) {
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

    /**
     * These come from {@code scripts/write-fixtures}. The nodes a, b and c have released shard 0, added d, removed a, and released
     * shard 1. The disk of c is not kept, and every node now has another address than the stored ones.
     */
    @Test
    @Timeout(600)
    void changedMembersGoOnWithTheirHistoryAndAClientsCheckpoint() throws Exception {
        KeptFiles.unpack("cluster-of-0.9.0.zip", folder);
        for (String node : List.of("b", "d")) {
            Files.move(folder.resolve(node + "/log/replica"), folder.resolve(node + "/replica"));
        }
        try (Stream<Path> files = Files.walk(folder.resolve("work"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                store.write(
                        "/" + folder.relativize(file),
                        MemorySegment.ofArray(Files.readAllBytes(file)),
                        Store.Durability.SYNCED);
            }
        }
        Checkpoint seen = Json.parse(Files.readAllBytes(folder.resolve("checkpoint.json")), Checkpoint.class);
        ControlNodes members = Json.parse(Files.readAllBytes(folder.resolve("members.json")), ControlNodes.class);
        UUID cluster =
                UUID.fromString(Files.readString(folder.resolve("cluster-id")).strip());

        try (Closer logs = Closer.create()) {
            List<NodeBackend> nodes = start(cluster, List.of("b", "c", "d"), logs);
            while (!nodes.stream()
                    .allMatch(node -> hasJoined(
                            node, "revisions", job -> job.lastReleases().size() == 2))) {
                Thread.sleep(50);
            }

            assertThat(ask(nodes, new Request.ListMembers()).changes())
                    .hasSize(2)
                    .isEqualTo(members.changes());
            assertThat(ask(nodes, new Request.Documents("revisions", 1)).certificate())
                    .isEqualToIgnoringNewLines(Files.readString(folder.resolve("certificate.json")));
            assertThat(seen.position().links()).isPositive();
            assertThat(nodes).allSatisfy(node -> {
                Checkpoint.Compared compared = node.ledger.compare(List.of(seen), List.of());
                assertThat(compared.rolledBack()).isFalse();
                assertThat(compared.seen())
                        .map(Checkpoint.Comparison::standing)
                        .containsExactly(Checkpoint.Standing.SUPERSEDED);
                assertThat(node.ledger.alignment()).isNull();
                assertThat(node.ledger.state("revisions").restored()).isFalse();
            });
        }
    }

    private List<NodeBackend> start(UUID cluster, List<String> names, Closer logs) throws IOException {
        int firstPort = LoopbackPorts.freeBlock();
        List<Member> members = IntStream.range(0, names.size())
                .mapToObj(i -> new Member(names.get(i), HostAndPort.fromParts(LoopbackPorts.HOST, firstPort + 2 * i)))
                .toList();
        var credentials = new CredentialSet(folder.resolve("credentials"));
        credentials.complete(members);
        List<NodeBackend> nodes = new ArrayList<>();
        for (Member member : members) {
            nodes.add(start(cluster, member, members, credentials.of(member), logs));
        }
        return nodes;
    }

    private NodeBackend start(UUID cluster, Member self, List<Member> members, Credential credential, Closer logs)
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
                cluster,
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

    private static boolean hasJoined(NodeBackend node, String name, Predicate<JobState> isWhole) {
        JobState job = node.ledger.find(name);
        return node.health().state() != NodeHealth.State.WAITING && job != null && isWhole.test(job);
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
