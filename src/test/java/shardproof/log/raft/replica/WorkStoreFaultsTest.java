package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.log.ListMachine;
import shardproof.log.raft.replica.TestCluster.Node;

/** The work store is slow, refuses reads, carries requests out late, or is not the same for every node. */
@Tag("slow")
class WorkStoreFaultsTest {
    private static final String LATER_ENTRY = "The work store records a later log entry";

    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void aWriteThatLandsLateLowersNoMark() throws Exception {
        try (var cluster = started(3)) {
            Node leader = cluster.write();
            Node away = cluster.besides(leader).getFirst();
            Node forgetful = cluster.besides(leader).getLast();
            List<Callable<Object>> writes = new CopyOnWriteArrayList<>();
            leader.hook = (method, _, request) -> {
                if (method.equals("write")) {
                    writes.add(request);
                }
                return request.call();
            };
            cluster.write("early");
            cluster.await("its mark", () -> !writes.isEmpty());
            cluster.agreed();
            away.stop();
            cluster.write("release");
            cluster.stop();
            writes.getFirst().call();
            forgetful.wipe();

            for (Node node : List.of(away, forgetful)) {
                node.start();
            }
            cluster.await("a decision", () -> away.isOpen() || says(away, LATER_ENTRY));
            assertThat(away.isOpen()).isFalse();
            assertThat(cluster.start().agreed()).containsExactly("verdict", "early", "release");
        }
    }

    /** The late mark is then the only one of its node, and the only sound copy of the release is on that node. */
    @Test
    @Execution(CONCURRENT)
    void aWriteThatLandsAfterAWipeHidesNoRelease() throws Exception {
        try (var cluster = started(3)) {
            Node leader = cluster.write();
            Node away = cluster.besides(leader).getFirst();
            Node forgetful = cluster.besides(leader).getLast();
            Map<Path, byte[]> late = new HashMap<>();
            cluster.await("a copy of its marks", () -> {
                try (var files = Files.newDirectoryStream(cluster.markFolder(), leader.name + "*.json")) {
                    for (Path file : files) {
                        late.put(file, Files.readAllBytes(file));
                    }
                    return true;
                } catch (IOException pruned) {
                    return false;
                }
            });
            away.isolate(true);
            cluster.write("release");
            cluster.await("the release", () -> forgetful.machine.entries().contains("release"));
            leader.stop();
            cluster.wipeWork();
            for (Node node : List.of(away, forgetful)) {
                cluster.await(
                        "its first file since the wipe",
                        () -> Stream.ofNullable(cluster.markFolder().toFile().list())
                                .flatMap(Stream::of)
                                .anyMatch(name -> name.startsWith(node.name)));
            }
            cluster.stop();
            for (var file : late.entrySet()) {
                Files.write(file.getKey(), file.getValue());
            }
            forgetful.wipe();
            cluster.resetConnections();
            cluster.heal();

            for (Node node : List.of(away, forgetful)) {
                node.start();
            }
            cluster.await("a decision", () -> away.isOpen() || says(away, "The work store "));
            assertThat(cluster.nodes).noneMatch(Node::isOpen);
            assertThat(cluster.start().agreed()).containsExactly("verdict", "release");
        }
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(strings = {"listing", "read"})
    void oldDisksWaitWhileTheMarksAreDenied(String denied) throws IOException {
        try (var cluster = withOldDisks()) {
            for (Node node : cluster.nodes) {
                node.hook = (method, _, request) -> {
                    if (method.equals(denied)) {
                        throw new IllegalStateException("access denied");
                    }
                    return request.call();
                };
            }
            awaitSilence(cluster.start(), "waits to read the high-water marks in the work store: access denied");
            cluster.nodes.forEach(node -> node.hook = (_, _, request) -> request.call());
            awaitSilence(cluster, LATER_ENTRY);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void oldDisksWaitWhileTheMarksAreUnread() throws IOException {
        var answer = new CountDownLatch(1);
        try (var cluster = withOldDisks()) {
            for (Node node : cluster.nodes) {
                node.hook = (_, _, request) -> {
                    answer.await();
                    return request.call();
                };
            }
            awaitSilence(cluster.start(), "it has not answered yet");
            answer.countDown();
            awaitSilence(cluster, LATER_ENTRY);
        } finally {
            answer.countDown();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void disksThatNoMarkVouchesForAreDoubtedOnce() throws IOException {
        try (var cluster = withOldDisks()) {
            cluster.wipeWork();
            assertThat(cluster.start().agreed()).containsExactly("verdict");
            cluster.await("the doubt", () -> cluster.nodes.stream().allMatch(node -> node.machine.doubts() == 1));

            cluster.write().stop();
            cluster.write("later");
            cluster.stop();
            cluster.start().agreed();
            assertThat(cluster.write().machine.doubts()).isOne();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aMajorityRestartsOnASlowStore() throws IOException {
        try (var cluster = started(3)) {
            cluster.stop();
            for (Node node : cluster.besides(cluster.nodes.getFirst())) {
                node.hook = (_, _, request) -> {
                    Thread.sleep(1600);
                    return request.call();
                };
                node.start();
            }
            assertThat(cluster.agreed()).containsExactly("verdict");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aNodeWithAnotherWorkStoreIsTurnedAway() throws IOException {
        try (var cluster = started(3)) {
            Node stray = emptied(cluster);
            stray.markFolder = root.resolve("mistyped") + "/";
            assertTurnedAway(cluster, stray, "the same --work");
            stray.markFolder = cluster.work + "/";
            assertThat(cluster.start().agreed()).containsExactly("verdict", "meanwhile");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aNodeThatLacksTheMountIsTurnedAway() throws IOException {
        try (var cluster = started(3)) {
            Node stray = emptied(cluster);
            stray.unmount();
            assertTurnedAway(cluster, stray, "the same mount");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aNodeOfAnotherReleaseIsTurnedAway() throws IOException {
        try (var cluster = started(3)) {
            Node stray = emptied(cluster);
            stray.release = "next";
            assertTurnedAway(cluster, stray, "it runs the release test");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aReplacedMachineThatReturnsEmptyIsTurnedAway() throws IOException {
        try (var cluster = started(3)) {
            Node node = emptied(cluster);
            node.issued = Instant.EPOCH.plusSeconds(1);
            cluster.start().agreed();
            node.stop();
            node.wipe();
            node.issued = Instant.EPOCH;
            assertTurnedAway(cluster, node, "counts as replaced");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aLeaderThatHasLostTheMountReportsNothingOnItsOwnMark() throws IOException {
        try (var cluster = started(3)) {
            Node leader = cluster.write();
            leader.unmount();
            cluster.await("its files in the other store", () -> Files.exists(leader.elsewhere()));
            cluster.besides(leader).getFirst().stop();
            leader.awaitDetail("the same mount");
            CompletableFuture<byte[]> appended = leader.log.append(ListMachine.entry("release"));
            TestCluster.sleep(2000);
            assertThat(appended.state()).isNotEqualTo(Future.State.SUCCESS);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aNewLeaderThatWaitsForAWriteSaysSo() throws IOException {
        var answer = new CountDownLatch(1);
        try (var cluster = started(3)) {
            Node dead = cluster.write();
            for (Node node : cluster.besides(dead)) {
                node.hook = (method, _, request) -> {
                    if (method.equals("write")) {
                        answer.await();
                    }
                    return request.call();
                };
            }
            dead.stop();
            cluster.await(
                    "the cause",
                    () -> cluster.besides(dead).stream()
                            .anyMatch(node -> says(
                                    node, "Bring back " + dead.name + ", or mend the store: it has taken no write")));
            answer.countDown();
            assertThat(cluster.agreed()).containsExactly("verdict");
        } finally {
            answer.countDown();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void outdatedMarksAreRemoved() throws IOException {
        try (var cluster = started(3)) {
            cluster.besides(cluster.write()).getFirst().stop();
            cluster.write("one");
            Node leader = cluster.write("two");
            cluster.await("one mark", () -> cluster.marks(leader).size() == 1);
        }
    }

    private TestCluster started(int size) throws IOException {
        var cluster = new TestCluster(root, size).start();
        cluster.write("verdict");
        cluster.agreed();
        cluster.awaitMarks();
        return cluster;
    }

    private TestCluster withOldDisks() throws IOException {
        var cluster = started(3);
        for (Node node : cluster.nodes) {
            node.backUp();
        }
        cluster.write("release");
        cluster.stop();
        for (Node node : cluster.nodes) {
            node.rollBack();
        }
        return cluster;
    }

    private static Node emptied(TestCluster cluster) throws IOException {
        Node node = cluster.besides(cluster.write()).getFirst();
        node.stop();
        node.wipe();
        return node;
    }

    private static void assertTurnedAway(TestCluster cluster, Node stray, String reason) throws IOException {
        stray.start();
        cluster.await("a decision", () -> stray.isOpen() || says(stray, reason));
        cluster.write("meanwhile");
        assertThat(stray.awaitLoaded().floor()).isEmpty();
        stray.stop();
    }

    private static void awaitSilence(TestCluster cluster, String reason) {
        for (Node node : cluster.nodes) {
            cluster.await("a decision", () -> node.isOpen() || says(node, reason));
        }
        assertThat(cluster.nodes).noneMatch(Node::isOpen);
    }

    private static boolean says(Node node, String part) {
        return node.replica.health().detail().contains(part);
    }
}
