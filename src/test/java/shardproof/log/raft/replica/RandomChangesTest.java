package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.log.raft.replica.LogClients.missing;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.BadInputException;
import shardproof.log.raft.Quorum;
import shardproof.log.raft.replica.TestCluster.Node;

/**
 * Each round adds or removes a member, and strikes once the change has begun: it stops or cuts off nodes, and gives one an
 * old or empty disk. Removed nodes come back with old disks too. A client on every node writes and reads meanwhile.
 * The seed fixes the faults, not the timing. Longer: {@code -Dlog.rounds=30 -Dlog.seed=7}.
 */
@Tag("slow")
class RandomChangesTest {
    private static final int ROUNDS = Integer.getInteger("log.rounds", 4);
    private static final long SEED = Long.getLong("log.seed", 1);

    private final Random random = new Random(SEED);
    private final LogClients load = new LogClients();
    private final List<Node> members = new ArrayList<>();
    private final List<Node> removed = new ArrayList<>();

    @Test
    void nothingAcknowledgedIsLostOrHiddenFromARead(@TempDir Path root) throws Exception {
        try (var cluster = new TestCluster(root, 3, ROUNDS / 2 + 2).start();
                var threads = Executors.newCachedThreadPool()) {
            members.addAll(cluster.nodes);
            List<Future<?>> clients = new ArrayList<>();
            members.forEach(node -> clients.add(threads.submit(() -> load.client(node))));
            try {
                cluster.caughtUp();
                for (Node node : members) {
                    node.backUp();
                }
                for (int round = 0; round < ROUNDS; round++) {
                    boolean adds = members.size() == 3 || (members.size() == 4 && random.nextBoolean());
                    Node subject = adds ? cluster.newcomer() : members.get(random.nextInt(members.size()));
                    if (adds) {
                        subject.start();
                        subject.awaitLoaded();
                        subject.backUp();
                        members.add(subject);
                        clients.add(threads.submit(() -> load.client(subject)));
                    }
                    Runnable change = adds ? () -> cluster.add(subject) : () -> cluster.remove(subject);
                    Future<?> attempt = threads.submit(() -> attempt(change));
                    cluster.await("the change to begin", () -> attempt.isDone() || hasBegun());
                    strike(cluster);
                    attempt.get();
                    cluster.await("the change", () -> attempt(change));
                    if (!adds) {
                        members.remove(subject);
                        removed.add(subject);
                    }
                    check(cluster, round);
                }
            } finally {
                load.done.set(true);
            }
            for (Future<?> client : clients) {
                client.get();
            }
            for (Node node : removed) {
                node.stop();
            }
            assertThat(missing(load.acknowledged, cluster.agreed())).isEmpty();
            assertThat(load.acknowledged).hasSizeGreaterThan(ROUNDS);
            System.out.printf(
                    "%d rounds, %d entries acknowledged, changes: %s%n",
                    ROUNDS,
                    load.acknowledged.size(),
                    members.getFirst().replica.roster().past().stream()
                            .map(change -> change.name() + (change.undone() ? " undone" : ""))
                            .toList());
        }
    }

    private boolean hasBegun() {
        return members.stream().anyMatch(node -> node.replica.roster().change() != null);
    }

    private static boolean attempt(Runnable change) {
        try {
            change.run();
            return true;
        } catch (BadInputException refused) {
            assertThat(refused).hasMessageMatching(".*(undone|no majority|answers|mark).*");
            return false;
        }
    }

    private void strike(TestCluster cluster) throws IOException {
        List<Node> order = new ArrayList<>(members);
        Collections.shuffle(order, random);
        TestCluster.sleep(random.nextInt(500));
        Node leader = cluster.anyLeader().orElse(order.getLast());
        switch (random.nextInt(5)) {
            case 0 -> cluster.stop();
            case 1 -> leader.stop();
            case 2 -> leader.isolate(true);
            case 3 -> order.getLast().isolate(true);
            default -> order.getLast().backUp();
        }
        List<Node> damaged = new ArrayList<>(List.of(order.getFirst()));
        for (Node ghost : removed) {
            ghost.stop();
        }
        damaged.addAll(removed.subList(Math.max(0, removed.size() - 2), removed.size()));
        for (Node node : damaged) {
            node.stop();
            switch (random.nextInt(4)) {
                case 0 -> node.wipe();
                case 1, 2 -> node.rollBack();
                default -> {}
            }
            node.start();
        }
        if (random.nextInt(4) == 0) {
            cluster.wipeWork();
        }
        TestCluster.sleep(random.nextInt(2500));
        cluster.heal();
        for (Node node : members) {
            if (node.replica == null) {
                node.start();
            }
        }
    }

    private void check(TestCluster cluster, int round) {
        Quorum expected = Quorum.of(members.stream().map(node -> node.name).toList());
        cluster.await(
                "all of " + expected + " to open",
                () -> members.stream()
                        .allMatch(node -> node.isOpen()
                                && node.awaitLoaded().ratis().voters().equals(expected)));
        List<String> before = List.copyOf(load.acknowledged);
        Node leader = cluster.write();
        assertThat(members).contains(leader);
        assertThat(missing(before, leader.machine.entries()))
                .as("lost in round %d of seed %d", round, SEED)
                .isEmpty();
    }
}
