package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static shardproof.log.ListMachine.entry;
import static shardproof.log.ListMachine.padded;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import shardproof.common.FileTrees;
import shardproof.log.ListMachine;
import shardproof.log.Log;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.replica.TestCluster.Node;

@Tag("slow")
class ReplicatedLogTest {
    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void appliesPipelinedEntriesInOrderUpToTheLargest() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            Node leader = cluster.write(padded("large", Log.MAX_ENTRY_BYTES));
            int before = leader.machine.entries().size();
            Log log = leader.log;
            var replies = IntStream.range(0, 5000)
                    .mapToObj(n -> log.append(entry("n" + n)))
                    .toList();
            for (int n = 0; n < replies.size(); n++) {
                assertThat(replies.get(n).join()).isEqualTo(entry(Integer.toString(before + n)));
            }
            assertThat(cluster.agreed()).hasSize(5001).startsWith("large", "n0").endsWith("n4999");
            assertThat(cluster.besides(leader).getFirst().replica.leader()).contains(leader.name);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aLeaderThatIsCutOffNeitherReadsNorWritesAndItsLogStaysDead() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node old = cluster.write("verdict");
            Log log = old.log;
            old.isolate(true);
            var write = log.append(entry("stale"));
            var read = log.barrier();
            assertThatThrownBy(write::join).hasCauseInstanceOf(NotLeaderException.class);
            assertThatThrownBy(read::join).hasCauseInstanceOf(NotLeaderException.class);
            assertThat(cluster.write("void")).isNotSameAs(old);
            cluster.heal();
            assertThat(cluster.agreed()).containsExactly("verdict", "void");
            assertThat(log.append(entry("late")).exceptionNow()).isInstanceOf(NotLeaderException.class);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void snapshotsBoundTheLogReachALaggardAndSurviveARestartOfAll() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node leader = cluster.write("first");
            Node laggard = cluster.besides(leader).getFirst();
            laggard.stop();
            cluster.write(IntStream.range(0, 100)
                    .mapToObj(n -> padded("n" + n, 50_000))
                    .toArray(byte[][]::new));
            Path log = leader.files("raft-meta").getFirst().getParent();
            cluster.await("a purge", () -> log.toFile().list().length < 20);
            laggard.start();
            assertThat(cluster.agreed()).hasSize(101);
            assertThat(laggard.machine.restores()).isPositive();
            cluster.stop();
            assertThat(cluster.start().agreed()).hasSize(101);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aFolderMayHaveAnyName() throws IOException {
        try (var cluster = new TestCluster(root.resolve("a, ${user.name} "), 1).start()) {
            Node node = cluster.write("verdict");
            assertThat(node.files("log_")).isNotEmpty();
            cluster.stop();
            assertThat(cluster.start().agreed()).containsExactly("verdict");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aDeadNodeIsReplacedAtANewAddress() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node dead = cluster.write("verdict");
            dead.stop();
            dead.wipe();
            dead.move();
            dead.start();
            for (Node node : cluster.besides(dead)) {
                node.stop();
                node.start();
                cluster.await(node.name, node::isOpen);
            }
            cluster.agreed();
            cluster.besides(dead).getFirst().stop();
            cluster.write("void");
            assertThat(cluster.agreed()).containsExactly("verdict", "void");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void fiveNodesLoseTwoAndTakeOneBackEmpty() throws IOException {
        try (var cluster = new TestCluster(root, 5).start()) {
            cluster.agreed();
            cluster.write("a").stop();
            Node second = cluster.write("b");
            second.stop();
            cluster.write("c");
            second.wipe();
            second.start();
            cluster.agreed();
            cluster.write().stop();
            assertThat(cluster.agreed()).containsExactly("a", "b", "c");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void oneNodeIsACluster() throws IOException {
        try (var cluster = new TestCluster(root, 1).start()) {
            cluster.write("verdict").stop();
            assertThat(cluster.start().agreed()).containsExactly("verdict");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aNodeWhoseWritesFailComesBackWithoutItsPeers() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node leader = cluster.write("first");
            cluster.besides(leader).getFirst().stop();
            Node failing = cluster.besides(leader).getLast();
            // A folder in the way of the probe keeps the node down, and one in the way of the log's next file stops it.
            Path probe = Files.createDirectories(failing.folder.resolve("probe/in-the-way"));
            Path current = failing.files("raft-meta").getFirst().getParent();
            Path away = Files.move(current, root.resolve("away"));
            Files.createFile(current);
            for (int n = 0; n < 4 && leader.log != null; n++) {
                leader.log
                        .append(padded("n" + n, 100_000))
                        .exceptionally(_ -> null)
                        .join();
            }
            failing.awaitDetail("will try again");
            Files.delete(current);
            Files.move(away, current);
            FileTrees.deleteIfExists(probe.getParent());
            cluster.write("last");
            assertThat(cluster.agreed()).startsWith("first").endsWith("last");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aNodeThatCannotStoreItsTermSaysSoThoughItsPeerKeepsCallingElections() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node leader = cluster.write("first");
            Node failing = cluster.besides(leader).getFirst();
            Path probe = Files.createDirectories(failing.folder.resolve("probe/in-the-way"));
            // Ratis writes its term to this name, and then renames it.
            Path draft = failing.files("raft-meta").getFirst().resolveSibling("raft-meta.tmp");
            Files.createDirectories(draft.resolve("in-the-way"));
            leader.stop();
            failing.awaitDetail("will try again");
            FileTrees.deleteIfExists(draft);
            FileTrees.deleteIfExists(probe.getParent());
            cluster.write("last");
            assertThat(cluster.agreed()).containsExactly("first", "last");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void theLargestEntryCommitsOverSlowLinks() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            cluster.limitLinks(2 << 20);
            cluster.write(padded("large", Log.MAX_ENTRY_BYTES));
            assertThat(cluster.agreed()).containsExactly("large");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aNodeWithAnotherCertificateIsNotHeard() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node stranger = cluster.write("secret");
            stranger.stop();
            stranger.wipe();
            stranger.keys = new TestKeys(TestKeys.create().keys(), TestKeys.SHARED.trust());
            stranger.start();
            cluster.write("more");
            stranger.awaitDetail("waits for");
            assertThat(stranger.machine.entries()).isEmpty();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void refusesAFolderInUseOrOfAnotherCluster() throws IOException {
        try (var cluster = new TestCluster(root, 1).start()) {
            Node node = cluster.write("verdict");
            assertThatThrownBy(() -> ReplicatedLog.start(node.config(null), new ListMachine(), node))
                    .hasMessageContaining("in use");
        }
        try (var other = new TestCluster(root, 1)) {
            assertThatThrownBy(other::start).hasMessageContaining("belongs to the cluster");
        }
    }
}
