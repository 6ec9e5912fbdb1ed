package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static shardproof.log.raft.replica.LogClients.missing;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.log.raft.replica.TestCluster.Node;

/**
 * Each round cuts off or stops some nodes and damages a minority's disks, while a client on every node writes and
 * reads. The seed fixes the faults, not the timing. Longer: {@code -Dlog.rounds=200 -Dlog.seed=7}.
 */
@Tag("slow")
class RandomFaultsTest {
    private static final int ROUNDS = Integer.getInteger("log.rounds", 6);
    private static final long SEED = Long.getLong("log.seed", 1);

    @TempDir
    Path root;

    private final LogClients load = new LogClients();
    private final List<String> acknowledged = load.acknowledged;

    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource({"3, false", "5, false", "3, true", "5, true"})
    void nothingAcknowledgedIsLostOrHiddenFromARead(int size, boolean longAbsences) throws Exception {
        var random = new Random(SEED * 10 + size);
        try (var cluster = new TestCluster(root, size).start();
                var threads = Executors.newCachedThreadPool()) {
            var clients = cluster.nodes.stream()
                    .map(node -> threads.submit(() -> load.client(node)))
                    .toList();
            try {
                cluster.caughtUp();
                for (Node node : cluster.nodes) {
                    node.backUp();
                }
                for (int round = 0; round < ROUNDS; round++) {
                    play(cluster, random, longAbsences);
                    List<String> before = List.copyOf(acknowledged);
                    assertThat(missing(before, cluster.write().machine.entries()))
                            .as("lost in round %d of seed %d", round, SEED)
                            .isEmpty();
                }
            } finally {
                load.done.set(true);
            }
            for (var client : clients) {
                client.get();
            }
            assertThat(missing(acknowledged, cluster.agreed())).isEmpty();
            assertThat(cluster.write().machine.entries()).doesNotHaveDuplicates();
            assertThat(acknowledged).hasSizeGreaterThan(ROUNDS);
            System.out.printf("%d nodes, %d rounds, %d entries acknowledged%n", size, ROUNDS, acknowledged.size());
        }
    }

    private void play(TestCluster cluster, Random random, boolean longAbsences) throws IOException {
        int minority = cluster.nodes.size() / 2;
        List<Node> order = new ArrayList<>(cluster.nodes);
        Collections.shuffle(order, random);
        List<Node> damaged = order.subList(0, minority);
        List<Node> lagging = order.subList(minority, 2 * minority);
        order.get(random.nextInt(order.size())).backUp();
        for (Node node : lagging) {
            switch (random.nextInt(3)) {
                case 0 -> node.stop();
                case 1 -> node.isolate(true);
                default -> cluster.freeze(order.getLast(), node);
            }
        }
        TestCluster.sleep(random.nextInt(1200));
        // The last node now has entries that only the damaged ones share.
        switch (random.nextInt(4)) {
            case 0 -> cluster.stop();
            case 1 -> order.getLast().stop();
            case 2 -> order.getLast().isolate(true);
            default -> {}
        }
        for (Node node : damaged) {
            node.stop();
            switch (random.nextInt(4)) {
                case 0 -> node.wipe();
                case 1, 2 -> node.rollBack();
                default -> {}
            }
            node.start();
        }
        // The fence must hold without the marks.
        if (!longAbsences && random.nextBoolean()) {
            cluster.wipeWork();
        }
        for (Node node : lagging) {
            if (node.replica == null) {
                node.start();
            }
            node.isolate(false);
        }
        TestCluster.sleep(random.nextInt(1500));
        if (longAbsences) {
            awaitAnswers();
        }
        cluster.heal();
        cluster.start().await("all to open", () -> cluster.nodes.stream().allMatch(Node::isOpen));
    }

    /** Leaves time for an admission by the marks. It may rightly not come, as when only the absent node has an entry. */
    private void awaitAnswers() {
        int before = acknowledged.size();
        var waited = Stopwatch.createStarted();
        while (acknowledged.size() < before + 5 && waited.elapsed().toSeconds() < 8) {
            TestCluster.sleep(10);
        }
    }
}
