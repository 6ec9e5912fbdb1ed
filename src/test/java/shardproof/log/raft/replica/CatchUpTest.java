package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static shardproof.log.ListMachine.padded;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.FileTrees;
import shardproof.log.ListMachine;
import shardproof.log.raft.ratis.RatisServer;
import shardproof.log.raft.replica.TestCluster.Node;

/** A follower must catch up in one run of Ratis: a reload would hide that it was stuck. */
@Tag("slow")
class CatchUpTest {
    @TempDir
    Path root;

    /** This is the disk of a node that stops between taking in a snapshot and closing its last segment. */
    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(booleans = {false, true})
    void aLogThatEndsBeforeItsSnapshotTakesEntries(boolean inALaterTerm) throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node node = cluster.besides(cluster.write("first")).getFirst();
            cluster.agreed();
            node.backUp();
            if (inALaterTerm) {
                cluster.write().stop();
                cluster.start().agreed();
            }
            // One entry, so that no leader purges it and sends a snapshot in its place.
            cluster.write(padded("large", TestCluster.SNAPSHOT_GAP_BYTES));
            cluster.await("a snapshot", node::hasSnapshot);
            List<String> entries = cluster.agreed();
            node.stop();
            node.rollBackLog();

            node.start();
            Replica run = node.awaitLoaded();
            assertThat(cluster.agreed()).isEqualTo(entries);
            assertThat(node.replica.replica()).isSameAs(run);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void nodesWithRelativeFoldersPassASnapshotOn() throws IOException {
        Path relative = Path.of("target", "relative-" + UUID.randomUUID());
        try (var cluster = new TestCluster(root, 3)) {
            cluster.nodes.forEach(node -> node.folder = relative.resolve(node.name));
            cluster.start().agreed();
            Node leader = cluster.write();
            cluster.besides(leader).getFirst().stop();
            cluster.writeUntilSnapshot(leader);
            cluster.writeUntilSnapshot(leader);
            List<String> entries = cluster.agreed();
            assertThat(cluster.start().agreed()).isEqualTo(entries);
        } finally {
            FileTrees.deleteIfExists(relative);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aFollowerCountsTheBytesOfASnapshotThatIsStillOnItsWay() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            // A snapshot drops the padding of entries, so only these make it large.
            Node leader = cluster.write(IntStream.range(0, 16)
                    .mapToObj(n -> ListMachine.entry(n + "x".repeat(50_000)))
                    .toArray(byte[][]::new));
            cluster.agreed();
            Node follower = cluster.besides(leader).getFirst();
            follower.stop();
            cluster.writeUntilSnapshot(leader);
            cluster.writeUntilSnapshot(leader);
            cluster.besides(follower)
                    .forEach(sender -> cluster.link(sender, follower).limit(TestCluster.SNAPSHOT_GAP_BYTES));

            follower.start();

            cluster.await(
                    "a part of the snapshot",
                    () -> follower.awaitLoaded().ratis().inbound().ofSnapshot() > TestCluster.SNAPSHOT_GAP_BYTES);
            cluster.agreed();
            cluster.await(
                    "its end", () -> follower.awaitLoaded().ratis().inbound().ofSnapshot() == 0);
            assertThat(follower.awaitLoaded().ratis().inbound().total()).isGreaterThan(TestCluster.SNAPSHOT_GAP_BYTES);
        }
    }

    /** Heartbeats have a connection of their own, and so reach it before the entries do. */
    @Test
    @Execution(CONCURRENT)
    void aFollowerThatWasCutOffIsRejoiningUntilItHasTheEntries() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node leader = cluster.write();
            Node node = cluster.besides(leader).getFirst();
            cluster.await("it to be in step", () -> !node.replica.isRejoining());
            node.isolate(true);
            cluster.besides(node).forEach(peer -> cluster.link(peer, node).allow(90_000));
            cluster.write(padded("missed", 100_000));
            cluster.await("it to miss its leader", () -> node.replica.leader().isEmpty());
            TestCluster.sleep(1500);
            cluster.heal();
            cluster.await("it to hear of the entry", node.replica::isRejoining);
            TestCluster.sleep(1500);
            cluster.await("it still to wait for the entry", node.replica::isRejoining);
            assertThat(node.machine.entries()).doesNotContain("missed");

            cluster.besides(node).forEach(peer -> cluster.link(peer, node).allow(Long.MAX_VALUE));
            cluster.await(
                    "it to be in step again",
                    () -> node.machine.entries().contains("missed") && !node.replica.isRejoining());
        }
    }

    /** Ratis deletes the newest of the segments that a snapshot covers first. */
    @Test
    @Execution(CONCURRENT)
    void aPurgeThatWasCutShortLosesNoDisk() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node node = cluster.besides(cluster.write("first")).getFirst();
            cluster.agreed();
            Path oldest = node.files("log_").getFirst();
            byte[] segment = Files.readAllBytes(oldest);
            cluster.write(IntStream.range(0, 40)
                    .mapToObj(n -> padded("p" + n, 50_000))
                    .toArray(byte[][]::new));
            cluster.writeUntilSnapshot(node);
            List<String> entries = cluster.agreed();
            node.stop();
            Files.write(oldest.resolveSibling("log_0-0"), segment);

            assertThat(cluster.start().agreed()).isEqualTo(entries);
            assertThat(node.folder.resolve("set-aside-damaged")).doesNotExist();
        }
    }

    /** The leader purges its log, and sends a snapshot to a follower whose disk is still busy with earlier entries. */
    @Test
    @Execution(CONCURRENT)
    void aSnapshotOvertakesNoEntries() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node leader = cluster.write("first");
            Node node = cluster.besides(leader).getFirst();
            UUID epoch = node.awaitLoaded().epoch().id();
            cluster.agreed();
            node.stop();
            CountDownLatch disk = Hooks.holdDisk(node.name, epoch);
            node.start();
            Replica run = node.awaitLoaded();
            try {
                RatisServer ratis = run.ratis();
                cluster.await("a queued entry", () -> ratis.last().index() > ratis.flushedIndex());
                cluster.await("a snapshot", () -> {
                    cluster.write(padded("n", 50_000));
                    return node.hasSnapshot();
                });
                TestCluster.sleep(500);
            } finally {
                disk.countDown();
            }

            cluster.agreed();
            cluster.besides(leader, node).getFirst().stop();
            cluster.write("last");
            assertThat(cluster.agreed()).containsExactly("first", "n", "last");
            assertThat(node.replica.replica()).isSameAs(run);
        }
    }
}
