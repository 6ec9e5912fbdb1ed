package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import shardproof.log.ListMachine;
import shardproof.log.Log;
import shardproof.log.raft.Position;
import shardproof.log.raft.replica.TestCluster.Node;

/** One node of three is down, and the leader cannot write to the work store. */
@Tag("slow")
class LeaderWithoutStoreTest {
    /** A busy machine may cause an election, which cures one round. It does not cure them all. */
    private static final int ROUNDS = 8;

    private static final Duration PATIENCE = Duration.ofSeconds(25);

    private static final Pattern MARK_INDEX = Pattern.compile("~(-?\\d+)~\\w+\\.json$");

    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void theLeaderMakesWayForAFollowerThatCan() throws IOException {
        try (var cluster = started()) {
            cluster.besides(cluster.write()).getFirst().stop();
            for (int round = 0; round < ROUNDS; round++) {
                Node leader = cluster.write("before");
                cluster.holdWrites(leader, true);
                Log held = leader.log;
                if (held != null) {
                    assertThat(held.append(ListMachine.entry("after")).handle((_, _) -> "written, or handed over"))
                            .succeedsWithin(PATIENCE);
                }
                cluster.await("a write by the other node", () -> {
                    Log log = cluster.anyLeader().map(node -> node.log).orElse(null);
                    if (log == null) {
                        return false;
                    }
                    CompletableFuture<byte[]> appended = log.append(ListMachine.entry("after"));
                    cluster.await("its end", appended::isDone);
                    return !appended.isCompletedExceptionally();
                });
                cluster.holdWrites(leader, false);
            }
            assertThat(cluster.agreed()).containsExactly("verdict", "before", "after");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aNewLeaderShowsWhatItsPredecessorHadSettledAndNothingLater() throws IOException {
        try (var cluster = started()) {
            Node dead = cluster.write("void");
            cluster.agreed();
            Position change = dead.awaitLoaded().ratis().lastChange();
            cluster.await(
                    "the followers to hear of it",
                    () -> cluster.nodes.stream()
                            .allMatch(node -> node.replica
                                    .settled()
                                    .filter(word -> word.position().reaches(change))
                                    .isPresent()));
            refuseLaterMarks(cluster);
            dead.stop();

            Node successor = cluster.write();
            assertThat(successor.machine.entries().stream().distinct()).containsExactly("verdict", "void");
            Log log = successor.log;
            CompletableFuture<byte[]> appended =
                    log == null ? new CompletableFuture<>() : log.append(ListMachine.entry("unmarked"));
            cluster.await("the stall", () -> log == null || log.stall().isPresent() || appended.isDone());
            assertThat(appended.state()).isNotEqualTo(CompletableFuture.State.SUCCESS);

            cluster.nodes.forEach(node -> node.hook = (_, _, request) -> request.call());
            cluster.write("after");
            assertThat(cluster.agreed()).startsWith("verdict", "void").endsWith("after");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aNewLeaderShowsNothingWhileItsLastEntryMayBeUnsettled() throws IOException {
        try (var cluster = started()) {
            Node dead = leaveAnUnsettledEntry(cluster);
            cluster.await(
                    "a leader that waits",
                    () -> cluster.besides(dead).stream()
                            .anyMatch(node -> node.replica.health().role().equals("leader")
                                    && node.replica.health().detail().contains("mend the store")));
            assertThat(cluster.anyLeader()).isEmpty();
            cluster.nodes.forEach(node -> node.hook = (_, _, request) -> request.call());
            assertThat(cluster.agreed()).containsExactly("verdict", "void");
        }
    }

    /** Returns the node that is down. It was the leader, and the others cannot tell whether it has reported the entry. */
    static Node leaveAnUnsettledEntry(TestCluster cluster) throws IOException {
        Node away = cluster.besides(cluster.write()).getFirst();
        away.isolate(true);
        Node leader = cluster.write();
        refuseLaterMarks(cluster);
        cluster.await("the entry", () -> {
            var _ = cluster.anyLeader().map(node -> node.log).map(log -> log.append(ListMachine.entry("void")));
            return cluster.besides(away).stream()
                    .anyMatch(node -> node.machine.entries().contains("void"));
        });
        leader.stop();
        cluster.heal();
        return leader;
    }

    /** Marks of terms alone still pass, since a busy machine may need more elections than the margin covers. */
    private static void refuseLaterMarks(TestCluster cluster) {
        long end = cluster.nodes.stream()
                .mapToLong(node -> node.awaitLoaded().ratis().last().index())
                .max()
                .orElseThrow();
        for (Node node : cluster.nodes) {
            node.hook = (method, arguments, request) -> {
                if (method.equals("write")) {
                    Matcher mark = MARK_INDEX.matcher((String) arguments[0]);
                    if (!mark.find() || Long.parseLong(mark.group(1)) > end) {
                        throw new IOException("the test refuses this write");
                    }
                }
                return request.call();
            };
        }
    }

    private TestCluster started() throws IOException {
        return TestCluster.withAVerdict(root);
    }
}
