package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static shardproof.log.Log.Stake.ANSWER;
import static shardproof.log.Log.Stake.DELETION;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import shardproof.log.Log;
import shardproof.log.raft.Recovery;
import shardproof.log.raft.admission.EpochLease;
import shardproof.log.raft.replica.TestCluster.Node;

/** Old control nodes that run on through a recovery, or return after it, and never meet the recovered ones. */
@Tag("slow")
class SupersededNodesTest {
    private static final String SUPERSEDED = "recovered without this node";
    private static final Recovery GIVING_UP_ALL =
            new Recovery("again", Set.of("control-0", "control-1", "control-2", "epoch:1"));

    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void anOldMajorityThatCannotReadTheWorkStoreAnswersNothingOnceARecoveryHasWaited() throws IOException {
        try (var cluster = serving()) {
            cluster.besides(cluster.write()).getFirst().stop();
            assertThat(doubt(cluster, DELETION)).isEmpty();

            cluster.nodes.forEach(cluster::cutFromStore);
            recoverElsewhere(cluster);
            TestCluster.sleep(EpochLease.WAIT_OUT.toMillis());
            assertThat(doubt(cluster, ANSWER)).get().asString().contains("Bring back control-", "holds this read back");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void allNodesWithoutTheWorkStoreAnswerButPermitNoDeletion() throws IOException {
        try (var cluster = serving()) {
            cluster.nodes.forEach(cluster::cutFromStore);
            assertThat(doubt(cluster, DELETION)).get().asString().contains("holds this read back");
            assertThat(doubt(cluster, ANSWER)).isEmpty();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anEmptyMountPointDoesNotPassForAStoreWithoutARecovery() throws IOException {
        try (var cluster = serving()) {
            cluster.nodes.forEach(Node::unmount);
            recoverElsewhere(cluster);
            assertThat(doubt(cluster, DELETION)).isPresent();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aLeaderThatAloneCannotReadTheWorkStoreMakesWay() throws IOException {
        try (var cluster = serving()) {
            Node cutOff = cluster.write();
            cluster.cutFromStore(cutOff);
            cluster.await("a leader that can", () -> doubt(cluster, DELETION).isEmpty());
            assertThat(cluster.write()).isNotSameAs(cutOff);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aLeaderWhoseReadingIsMerelySlowFinishesItForADeletion() throws IOException {
        try (var cluster = serving()) {
            Node leader = cluster.write();
            // A reading takes two rounds of requests. The peers always look better off, as they can on an equally slow
            // store.
            leader.hook = (method, _, request) -> {
                TestCluster.sleep(method.startsWith("write") ? 0 : 2_000);
                return request.call();
            };
            Log log = leader.log;

            for (int gate = 0; gate < 3; gate++) {
                assertThat(log.ruleOutRecovery(DELETION).join()).isEmpty();
            }
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anOldNodeThatDoesNotKnowWhoIsRevokedAdvisesNoRecovery() throws IOException {
        try (var cluster = serving()) {
            cluster.stop();
            cluster.distrust = Optional.of("a mark is missing, so try --recover");
            Node first = cluster.nodes.getFirst();
            first.start();
            first.awaitDetail("a mark is missing");

            recoverElsewhere(cluster);

            first.awaitDetail(SUPERSEDED);
            assertThat(first.replica.health().detail()).doesNotContain("--recover");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anEmptyNodeThatDoesNotKnowWhoIsRevokedAsksForAVoucher() throws IOException {
        try (var cluster = serving()) {
            cluster.stop();
            recoverElsewhere(cluster);
            cluster.distrust = Optional.of("vouch for this node");
            Node first = cluster.nodes.getFirst();
            first.wipe();
            first.start();

            first.awaitDetail("vouch for this node");
            cluster.distrust = Optional.empty();
            first.awaitDetail(SUPERSEDED);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void oldNodesNeitherAdviseNorAcceptARecoveryThatDoesNotNameTheLaterEpoch() throws IOException {
        try (var cluster = serving()) {
            recoverElsewhere(cluster);
            cluster.nodes.forEach(node -> node.awaitDetail(SUPERSEDED));
            Node first = cluster.nodes.getFirst();
            first.stop();
            first.start("again", cluster.nodes.toArray(Node[]::new));
            first.awaitDetail("refuses a further recovery");
            assertThat(cluster.nodes).map(node -> node.replica.health()).allSatisfy(health -> {
                assertThat(health.detail()).contains(SUPERSEDED, "epoch 1").doesNotContain("--recover");
                assertThat(health.open() || health.needsRecovery()).isFalse();
            });

            Node newest = newest(cluster);
            newest.stop();
            var unmarkedAtNanos = new AtomicLong(System.nanoTime());
            newest.start(GIVING_UP_ALL);
            cluster.await("the new epoch's mark", () -> {
                long lookedAtNanos = System.nanoTime();
                boolean marked = cluster.nodes.stream()
                        .anyMatch(node -> !cluster.marks(node, 2).isEmpty());
                if (!marked) {
                    unmarkedAtNanos.set(lookedAtNanos);
                }
                return marked;
            });
            assertThat(cluster.agreed()).containsExactly("verdict", "recovered: again");
            assertThat(Duration.ofNanos(System.nanoTime() - unmarkedAtNanos.get()))
                    .isGreaterThan(EpochLease.WAIT_OUT.minusSeconds(1));
            assertThat(doubt(cluster, DELETION)).isEmpty();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anOldNodeThatLeavesTheRecoveryToOneWithANewerLogSaysSo() throws IOException {
        try (var cluster = serving()) {
            Node behind = cluster.besides(cluster.write()).getFirst();
            behind.stop();
            cluster.write("later");
            cluster.stop();
            recoverElsewhere(cluster);

            behind.start(GIVING_UP_ALL);
            cluster.start();
            behind.awaitDetail("has a newer log, so this node has dropped --recover");

            Node newest = newest(cluster);
            newest.stop();
            newest.start(GIVING_UP_ALL);
            assertThat(cluster.agreed()).containsExactly("verdict", "later", "recovered: again");
        }
    }

    /** A leader that is shut may not have sent its last entry to every follower. */
    private static Node newest(TestCluster cluster) {
        return Collections.max(
                cluster.nodes,
                Comparator.comparing(node -> node.awaitLoaded().ratis().last()));
    }

    /** Leaves the mark of a later epoch in the work store. */
    static void recoverElsewhere(TestCluster cluster) throws IOException {
        Path folder = Files.createDirectories(Path.of(cluster.markFolder() + "-epoch-1"));
        Files.createFile(folder.resolve("control-0~1~1~none.json"));
    }

    /** What the first leader says that stays in office until it has an outcome. */
    static Optional<String> doubt(TestCluster cluster, Log.Stake stake) {
        var outcome = new AtomicReference<Optional<String>>();
        cluster.await(
                "a leader's word",
                () -> cluster.anyLeader()
                        .map(node -> node.log)
                        .map(log -> log.ruleOutRecovery(stake)
                                .thenAccept(outcome::set)
                                .handle((_, failure) -> failure == null)
                                .join())
                        .orElse(false));
        return outcome.get();
    }

    private TestCluster serving() throws IOException {
        var cluster = TestCluster.withAVerdict(root);
        assertThat(doubt(cluster, DELETION)).isEmpty();
        return cluster;
    }
}
