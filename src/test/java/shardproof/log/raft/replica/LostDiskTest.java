package shardproof.log.raft.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.FileTrees;
import shardproof.log.ListMachine;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.Position;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.admission.Floor;
import shardproof.log.raft.admission.HighWaterMarkStore;
import shardproof.log.raft.admission.Mark;
import shardproof.log.raft.replica.TestCluster.Node;

@Tag("slow")
class LostDiskTest {
    @TempDir
    Path root;

    /** A void is on a and b only. Then b forgets it, and meets c while a is down. */
    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(booleans = {false, true})
    void twoNodesThatLackAVoidWaitForTheThird(boolean wiped) throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            Node a = leaveVoidOnOneStoppedNode(cluster, wiped);
            for (Node node : cluster.besides(a)) {
                node.start();
            }
            for (Node node : cluster.besides(a)) {
                node.awaitDetail("waits for " + a.name);
            }
            assertThat(cluster.nodes).noneMatch(Node::isOpen).allMatch(node -> node.log == null);
            assertThat(cluster.start().agreed()).containsExactly("verdict", "void");
        }
    }

    /** Shows that the scenario above is one in which Ratis alone forgets. */
    @Test
    @Execution(CONCURRENT)
    void withNoFloorTheyForgetIt() throws Exception {
        try (var cluster = new TestCluster(root, 3).start()) {
            Node a = leaveVoidOnOneStoppedNode(cluster, false);
            for (Node node : cluster.besides(a)) {
                node.start();
                cluster.await("a server", () -> node.replica.replica() != null);
                node.replica.replica().admit(new Floor(0, Position.EMPTY));
            }
            assertThat(cluster.agreed()).containsExactly("verdict");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anOldOrEmptyDiskCatchesUpUnderALeaderThatKnewItsPast() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node follower = cluster.besides(cluster.write("verdict")).getFirst();
            follower.backUp();
            cluster.write("void");
            cluster.agreed();
            follower.stop();
            follower.rollBack();
            assertThat(cluster.start().agreed()).containsExactly("verdict", "void");
            follower = cluster.besides(cluster.write()).getFirst();
            follower.stop();
            follower.wipe();
            assertThat(cluster.start().agreed()).containsExactly("verdict", "void");
        }
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(strings = {"snapshot.", "member.json"})
    void aDamagedFileSetsTheDiskAside(String prefix) throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            Node node = stopAFollowerWithASnapshot(cluster);
            List<String> entries = cluster.agreed();
            for (Path file : node.files(prefix)) {
                damage(file);
            }
            assertThat(cluster.start().agreed()).isEqualTo(entries);
            assertThat(node.folder.resolve("set-aside-damaged")).isDirectory();
        }
    }

    /** Ratis takes a snapshot whose checksum file it cannot parse for no snapshot at all. */
    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(booleans = {false, true})
    void aSnapshotThatCannotBeFoundSetsTheDiskAside(boolean deleted) throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            Node node = stopAFollowerWithASnapshot(cluster);
            List<String> entries = cluster.agreed();
            for (Path file : node.files("snapshot")) {
                if (deleted) {
                    Files.delete(file);
                } else if (file.toString().endsWith(".md5")) {
                    Files.writeString(file, Files.readString(file).replace("snapshot", "snapsho|"));
                }
            }
            assertThat(cluster.start().agreed()).isEqualTo(entries);
            assertThat(node.folder.resolve("set-aside-damaged")).isDirectory();
        }
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(ints = {1, 2, 3})
    void aDamagedLogFileIsFetchedAgain(int fromTheEnd) throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            Node node = stopAFollowerWithASnapshot(cluster);
            // A late snapshot, or one from the leader, leaves fewer segments.
            while (node.files("log_").size() < fromTheEnd) {
                cluster.start().agreed();
                cluster.write(ListMachine.padded("more", TestCluster.SNAPSHOT_GAP_BYTES / 4));
                cluster.agreed();
                node.stop();
            }
            List<String> entries = cluster.agreed();
            List<Path> files = node.files("log_");
            damage(files.get(files.size() - fromTheEnd));
            assertThat(cluster.start().agreed()).isEqualTo(entries);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aLogWhoseFilesAreAllDamagedIsFetchedAgain() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            Node node = stopAFollowerWithASnapshot(cluster);
            List<String> entries = cluster.agreed();
            for (Path file : node.files("log_")) {
                damage(file);
            }
            assertThat(cluster.start().agreed()).isEqualTo(entries);
        }
    }

    /** The damaged node alone has the last entry, so it leads next, and would commit its list of the members. */
    @Test
    @Execution(CONCURRENT)
    void aDamagedMemberListDoesNotSpread() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            cluster.awaitMarks();
            Node leader = cluster.write();
            Node damaged = cluster.besides(leader).getFirst();
            Node behind = cluster.besides(leader).getLast();
            behind.stop();
            cluster.writeUntilSnapshot(damaged);
            cluster.writeUntilSnapshot(damaged);
            cluster.stop();
            Path members = damaged.files("raft-meta.conf").getFirst();
            Files.writeString(
                    members,
                    Files.readString(members, ISO_8859_1).replace(leader.name, leader.name.replace('c', 'b')),
                    ISO_8859_1);
            damaged.start();
            behind.start();
            cluster.write("after");
            List<String> entries = cluster.start().agreed();

            damaged.stop();
            assertThat(cluster.agreed()).isEqualTo(entries);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aRecoveryWaitsForASilentNodeThatIsNotNamedAsLost() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            Node survivor = leaveVoidOnOneStoppedNode(cluster, true);
            Node empty = cluster.besides(survivor).getFirst();
            cluster.besides(survivor).getLast().wipe();
            cluster.besides(survivor).getLast().start();
            empty.start("wrong node");
            cluster.await(
                    "a decision",
                    () -> empty.isOpen() || empty.replica.health().detail().contains("--lost " + survivor.name));

            survivor.start("fire");
            assertThat(cluster.agreed()).containsExactly("verdict", "void", "recovered: fire");
        }
    }

    /** This is what Ratis leaves of the file with its term when an election meets a full disk. */
    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(booleans = {false, true})
    void emptiedTermsOnEveryDiskLoseNoEntry(boolean restarted) throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.write("verdict").stop();
            cluster.start().write("void");
            cluster.agreed();
            long term = cluster.write().replica.health().term();
            if (restarted) {
                cluster.stop();
            }
            for (Node node : cluster.nodes) {
                Files.write(node.files("raft-meta").getFirst(), new byte[0]);
            }
            cluster.start()
                    .await(
                            "a later term",
                            () -> cluster.nodes.stream()
                                    .allMatch(node -> node.replica.health().term() > term));
            cluster.write("after");
            assertThat(cluster.agreed()).containsExactly("verdict", "void", "after");
            assertThat(cluster.nodes).noneMatch(node -> Files.exists(node.folder.resolve("set-aside-damaged")));
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aWipedMajorityIsNoNewClusterAndOnlyTheNewestLogRecoversIt() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node survivor = cluster.write("verdict");
            cluster.stop();
            FileTrees.deleteIfExists(cluster.work);
            for (Node node : cluster.besides(survivor)) {
                node.wipe();
            }
            Node empty = cluster.besides(survivor).getFirst();
            empty.start("wrong node");
            cluster.start();
            survivor.awaitDetail("A majority of the disks are empty");
            empty.awaitDetail(survivor.name + " has a newer log");
            assertThat(cluster.nodes).noneMatch(Node::isOpen);

            empty.stop();
            survivor.stop();
            survivor.start("fire");
            assertThat(cluster.start().agreed()).containsExactly("verdict", "recovered: fire");

            cluster.stop();
            survivor.start("fire");
            cluster.start().agreed();
            assertThat(survivor.machine.entries()).containsOnlyOnce("recovered: fire");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aNodeThatHasNamedANewerLogDoesNotRecoverWhileThatOneRestarts() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            Node survivor = leaveVoidOnOneStoppedNode(cluster, true);
            Node empty = cluster.besides(survivor).getFirst();
            cluster.besides(survivor).getLast().wipe();
            survivor.start();
            survivor.awaitDetail("waits for");
            empty.start("wrong node");
            cluster.start();
            empty.awaitDetail(survivor.name + " has a newer log");

            survivor.stop();
            cluster.await(
                    "the empty node to miss the survivor",
                    () -> empty.isOpen()
                            || empty.replica.health().detail().contains("waits for " + survivor.name + "."));
            survivor.start("fire");

            assertThat(cluster.agreed()).containsExactly("verdict", "void", "recovered: fire");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aRecoveryWithoutTheNewestLogIsRecordedAndThatLogIsSetAsideOnItsReturn() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            Node a = leaveVoidOnOneStoppedNode(cluster, true);
            cluster.besides(a).getFirst().start();
            cluster.besides(a).getLast().start("a is gone", a);
            cluster.write("after");
            assertThat(cluster.start().agreed()).containsExactly("verdict", "recovered: a is gone", "after");
            assertThat(a.folder.toFile().list()).anyMatch(name -> name.startsWith("set-aside-epoch-"));
        }
    }

    @Test
    @Execution(CONCURRENT)
    void theWitnessShowsThatEveryDiskWentBack() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.write("verdict");
            cluster.agreed();
            for (Node node : cluster.nodes) {
                node.backUp();
            }
            cluster.write("void");
            cluster.stop();
            for (Node node : cluster.nodes) {
                node.rollBack();
            }
            for (Node node : cluster.start().nodes) {
                node.awaitDetail("The work store records a later log entry");
            }
            cluster.stop();
            for (Node node : cluster.nodes) {
                node.wipe();
            }
            cluster.start().nodes.getFirst().awaitDetail("The work store records a later log entry");
            assertThat(cluster.nodes).noneMatch(Node::isOpen);
            cluster.nodes.getFirst().stop();
            cluster.nodes.getFirst().start("all lost", cluster.nodes.toArray(Node[]::new));
            assertThat(cluster.agreed()).containsExactly("recovered: all lost");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aWorkStoreThatTakesNoWritesHoldsNothingUp() throws IOException {
        try (var cluster = new TestCluster(root, 3)) {
            cluster.nodes.forEach(node -> cluster.holdWrites(node, true));
            cluster.start().write("verdict");
            cluster.stop();
            assertThat(cluster.start().agreed()).containsExactly("verdict");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void oldMembersThatStillHaveAMajorityStopWhenTheWitnessShowsARecovery() throws Exception {
        try (var cluster = new TestCluster(root, 3).start()) {
            Node leader = cluster.write("verdict");
            // Only a node writes its own mark, so the one that is recovered elsewhere must not run here.
            Node recovered = cluster.besides(leader).getFirst();
            recovered.stop();
            try (var marks = new HighWaterMarkStore(recovered.config(null))) {
                marks.raise(new Epoch(1, UUID.randomUUID(), "elsewhere", Position.EMPTY, null), 1, new Position(1, 1));
            }
            cluster.await(
                    "the others to close",
                    () -> cluster.besides(recovered).stream().noneMatch(node -> node.isOpen() || node.log != null));
            leader.awaitDetail("work store");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anOldNodeStopsWhenItsRecoveredNamesakeRuns() throws Exception {
        try (var cluster = new TestCluster(root, 3).start()) {
            Node leader = cluster.write("verdict");
            // The old node may write over this mark, and the recovered one then restores it.
            try (var marks =
                    new HighWaterMarkStore(cluster.besides(leader).getFirst().config(null))) {
                marks.raise(new Epoch(1, UUID.randomUUID(), "elsewhere", Position.EMPTY, null), 1, new Position(1, 1));
                cluster.await(
                        "all to close",
                        () -> cluster.nodes.stream().noneMatch(node -> node.isOpen() || node.log != null));
            }
            leader.awaitDetail("work store");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anOldNamesakeCannotWriteOverTheMarkOfARecoveredNode() throws Exception {
        try (var cluster = new TestCluster(root, 3)) {
            ReplicaConfig config = cluster.nodes.getFirst().config(null);
            Epoch old = Epoch.first(config.group());
            var recovered = new Epoch(1, UUID.randomUUID(), "elsewhere", Position.EMPTY, null);
            try (var namesake = new HighWaterMarkStore(config)) {
                namesake.raise(old, 1, new Position(1, 5));
                cluster.await("the old mark", () -> namesake.holds(old, new Position(1, 5)));
                try (var marks = new HighWaterMarkStore(config)) {
                    marks.raise(recovered, 2, new Position(2, 7));
                }
                namesake.raise(old, 1, new Position(1, 6));
            }
            try (var reader = new HighWaterMarkStore(cluster.nodes.getLast().config(null))) {
                assertThat(reader.read().byNode()).containsEntry(config.name(), new Mark(1, new Position(2, 7), 2L));
            }
        }
    }

    /** Stops all three. The first of the other two had the void and has lost it; the second never had it. */
    private static Node leaveVoidOnOneStoppedNode(TestCluster cluster, boolean wiped) throws IOException {
        cluster.write("verdict");
        cluster.agreed();
        Node a = cluster.write();
        Node b = cluster.besides(a).getFirst();
        cluster.besides(a).getLast().stop();
        b.backUp();
        cluster.write("void");
        cluster.stop();
        if (wiped) {
            b.wipe();
        } else {
            b.rollBack();
        }
        FileTrees.deleteIfExists(cluster.work);
        return a;
    }

    private static Node stopAFollowerWithASnapshot(TestCluster cluster) throws IOException {
        cluster.agreed();
        Node node = cluster.besides(cluster.write()).getFirst();
        cluster.writeUntilSnapshot(node);
        cluster.agreed();
        node.stop();
        return node;
    }

    private static void damage(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[20] ^= 1;
        Files.write(file, content);
    }
}
