package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.log.ListMachine;
import shardproof.log.Log;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.replica.TestCluster.Node;

/** A majority that runs, and reaches the work store, answers while the other nodes stay away. */
@Tag("slow")
class MajorityTest {
    @TempDir
    Path root;

    enum Disk {
        CURRENT,
        OLD,
        EMPTY
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @EnumSource
    void oneOfThreeRestartsWhileAnotherIsDead(Disk disk) throws IOException {
        try (var cluster = started(3)) {
            Node restarted = cluster.write();
            restarted.backUp();
            cluster.besides(restarted).getFirst().stop();
            cluster.write("void");
            restart(restarted, disk);

            assertThat(cluster.agreed()).containsExactly("verdict", "void");
            cluster.write("after");
            assertThat(cluster.start().agreed()).containsExactly("verdict", "void", "after");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void fourOfFiveRestartAndOneHasAnEmptyDisk() throws IOException {
        try (var cluster = started(5)) {
            cluster.write("void");
            cluster.stop();
            cluster.nodes.getFirst().wipe();
            for (Node node : cluster.besides(cluster.nodes.getLast())) {
                node.start();
            }
            assertThat(cluster.agreed()).containsExactly("verdict", "void");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void twoNodesThatLackAVoidLearnOfItFromTheMarksAndWait() throws IOException {
        try (var cluster = started(3)) {
            Node holder = cluster.write();
            Node forgetful = cluster.besides(holder).getFirst();
            Node away = cluster.besides(holder).getLast();
            away.stop();
            forgetful.backUp();
            cluster.write("void");
            // The holder is given no time to write a mark that its reply did not wait for.
            cluster.holdWrites(holder, true);
            holder.stop();
            restart(forgetful, Disk.OLD);
            away.start();

            for (Node node : List.of(forgetful, away)) {
                node.awaitDetail("The work store records a later log entry");
                assertThat(node.replica.health().detail())
                        .containsSubsequence("waits for " + holder.name, "back", "replace", "--recover");
                assertThat(node.replica.health().needsRecovery()).isFalse();
            }
            assertThat(cluster.nodes).noneMatch(Node::isOpen);
            cluster.holdWrites(holder, false);
            assertThat(cluster.start().agreed()).containsExactly("verdict", "void");
        }
    }

    /** Ratis has committed the entry, and yet a restart can lose it, since its mark comes too late. */
    @Test
    @Execution(CONCURRENT)
    void anEntryIsNeitherAnsweredNorShownBeforeItsMarkAndItsLeaderRejoinsWithoutIt() throws IOException {
        try (var cluster = started(3)) {
            Node leader = cluster.write();
            Node forgetful = cluster.besides(leader).getFirst();
            Node away = cluster.besides(leader).getLast();
            away.stop();
            forgetful.backUp();
            cluster.holdWrites(leader, true);
            cluster.holdWrites(forgetful, true);
            Log log = leader.log;
            CompletableFuture<byte[]> appended = log.append(ListMachine.entry("lost"));
            cluster.await("the entry", () -> forgetful.machine.entries().contains("lost"));
            assertThat(leader.machine.entries()).containsExactly("verdict");

            leader.isolate(true);
            forgetful.stop();
            cluster.holdWrites(forgetful, false);
            restart(forgetful, Disk.OLD);
            away.start();
            cluster.write("after");
            cluster.holdWrites(leader, false);
            cluster.heal();

            assertThatThrownBy(appended::join).hasCauseInstanceOf(NotLeaderException.class);
            assertThatThrownBy(log.settled()::join).hasCauseInstanceOf(NotLeaderException.class);
            assertThat(cluster.agreed()).containsExactly("verdict", "after");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anEntryThatASnapshotTakesInIsNotShownBeforeItsMark() throws IOException {
        try (var cluster = started(3)) {
            Node leader = cluster.write();
            cluster.besides(leader).getFirst().stop();
            cluster.nodes.forEach(node -> cluster.holdWrites(node, true));
            Log log = leader.log;
            var _ = log.append(ListMachine.padded("large", TestCluster.SNAPSHOT_GAP_BYTES));
            cluster.await("the snapshot", () -> leader.machine.entries().contains("large"));
            CompletableFuture<Void> shown = log.settled();
            TestCluster.sleep(500);
            assertThat(shown).isNotDone();

            leader.isolate(true);
            assertThatThrownBy(shown::join).hasCauseInstanceOf(NotLeaderException.class);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aLeaderWhoseSnapshotHoldsALostEntryRejoinsWithoutIt() throws IOException {
        try (var cluster = started(3)) {
            Node leader = cluster.write();
            Node forgetful = cluster.besides(leader).getFirst();
            Node away = cluster.besides(leader).getLast();
            away.stop();
            forgetful.backUp();
            cluster.holdWrites(leader, true);
            cluster.holdWrites(forgetful, true);
            var _ = leader.log.append(ListMachine.padded("lost", TestCluster.SNAPSHOT_GAP_BYTES));
            cluster.await("the snapshot", leader::hasSnapshot);

            leader.isolate(true);
            forgetful.stop();
            cluster.holdWrites(forgetful, false);
            restart(forgetful, Disk.OLD);
            away.start();
            cluster.write("after");
            cluster.holdWrites(leader, false);
            cluster.heal();
            assertThat(cluster.agreed()).containsExactly("verdict", "after");
        }
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(ints = {3, 5})
    void readsGoOnWhileANodeIsDownAndTheWorkStoreTakesNoWrites(int size) throws IOException {
        try (var cluster = started(size)) {
            Node leader = cluster.write();
            // The set-up repeats its write if an election leaves the outcome unknown.
            List<String> shown = new ArrayList<>(leader.machine.entries());
            assertThat(shown).containsOnly("verdict");
            cluster.besides(leader).getFirst().stop();
            cluster.nodes.forEach(node -> cluster.holdWrites(node, true));
            Log log = leader.log;
            CompletableFuture<byte[]> appended = log.append(ListMachine.entry("void"));
            cluster.await("the stall", () -> {
                log.confirm().join();
                assertThat(leader.machine.entries()).isEqualTo(shown);
                assertThat(log.settled()).isCompleted();
                return log.stall().isPresent();
            });
            TestCluster.sleep(1000);
            log.confirm().join();
            assertThat(appended).isNotDone();

            cluster.holdWrites(leader, false);
            appended.join();
            assertThat(log.stall()).isEmpty();
            shown.add("void");
            assertThat(leader.machine.entries()).isEqualTo(shown);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aLeaderThatIsCutOffFromTheWorkStoreGivesWayToAMajorityThatIsNot() throws IOException {
        try (var cluster = started(5)) {
            Node leader = cluster.write();
            cluster.besides(leader).getFirst().stop();
            cluster.cutFromStore(leader);
            assertThat(cluster.write("void")).isNotSameAs(leader);
        }
    }

    /** A busy machine keeps a node from running for longer than an election timeout. */
    @Test
    void aLeaderOutlastsAHitchOfItsOnlyFollower() throws IOException {
        try (var cluster = started(3)) {
            cluster.besides(cluster.write()).getFirst().stop();
            Node leader = cluster.write();
            Log log = leader.log;

            leader.isolate(true);
            TestCluster.sleep(1300);
            cluster.heal();

            log.append(ListMachine.entry("after")).join();
            assertThat(cluster.agreed()).containsExactly("verdict", "after");
        }
    }

    /** Marks that were on their way at the wipe land without their anchors. */
    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(booleans = {false, true})
    void aWipedWorkStoreGetsItsMarksBack(boolean marksLand) throws IOException {
        try (var cluster = started(3)) {
            if (marksLand) {
                try (var anchors = Files.newDirectoryStream(cluster.markFolder(), "*.anchor")) {
                    for (Path anchor : anchors) {
                        Files.deleteIfExists(anchor);
                    }
                }
            } else {
                cluster.wipeWork();
            }
            cluster.awaitMarks();
            cluster.nodes.getFirst().stop();
            restart(cluster.nodes.getLast(), Disk.CURRENT);
            assertThat(cluster.agreed()).containsExactly("verdict");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aRevokedLeaderStopsAndTheOthersGoOn() throws IOException {
        try (var cluster = started(3)) {
            Node revoked = cluster.write();
            cluster.revoked.add(revoked.name);
            revoked.awaitDetail("revoked");
            assertThat(cluster.write("after")).isNotSameAs(revoked);
            assertThat(revoked.log).isNull();
            assertThat(revoked.machine.entries()).doesNotContain("after");
        }
    }

    private TestCluster started(int size) throws IOException {
        var cluster = new TestCluster(root, size).start();
        cluster.write("verdict");
        cluster.agreed();
        cluster.awaitMarks();
        return cluster;
    }

    private static void restart(Node node, Disk disk) throws IOException {
        node.stop();
        switch (disk) {
            case CURRENT -> {}
            case OLD -> node.rollBack();
            case EMPTY -> node.wipe();
        }
        node.start();
    }
}
