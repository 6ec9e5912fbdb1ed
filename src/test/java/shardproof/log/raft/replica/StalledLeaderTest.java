package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import shardproof.log.ListMachine;
import shardproof.log.raft.replica.TestCluster.Node;

/** In each of these the leader's heartbeats go on, so Ratis by itself never holds an election. */
@Tag("slow")
class StalledLeaderTest {
    @TempDir
    Path root;

    @Test
    @Execution(CONCURRENT)
    void theAcknowledgementOfItsFirstEntryIsLost() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node old = cluster.write("first");
            cluster.agreed();
            long term = old.replica.health().term();
            var lostIn = new AtomicLong();
            Hooks.beforeEntries(old.awaitLoaded().epoch().id(), append -> {
                if (append.getLeaderTerm() > term
                        && lostIn.getAndSet(append.getLeaderTerm()) != append.getLeaderTerm()) {
                    cluster.resetConnections();
                }
            });
            old.stop();

            cluster.write("second");
            assertThat(cluster.agreed()).containsExactly("first", "second");
            assertThat(lostIn).hasValueGreaterThan(term);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void itsConnectionForEntriesStalls() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node old = cluster.write("first");
            cluster.agreed();
            Node heir = cluster.besides(old).getFirst();
            Node behind = cluster.besides(old).getLast();
            Replica run = behind.awaitLoaded();
            cluster.link(old, behind).stallNextLargeTransfer();
            cluster.link(heir, behind).stallNextLargeTransfer();
            cluster.write(ListMachine.padded("large", 100_000));
            old.stop();

            cluster.write("last");
            assertThat(cluster.agreed()).containsExactly("first", "large", "last");
            assertThat(behind.replica.replica()).isSameAs(run);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void itsThreadThatCommitsAndStepsDownHasDied() throws IOException {
        try (var cluster = new TestCluster(root, 3).start()) {
            cluster.agreed();
            Node leader = cluster.write("first");
            UUID epoch = leader.awaitLoaded().epoch().id();
            var committers = Thread.getAllStackTraces().keySet().stream()
                    .filter(thread -> Hooks.runsFor(thread, leader.name, epoch))
                    .filter(thread -> thread.getName().endsWith("LeaderStateImpl"))
                    .toList();
            assertThat(committers).isNotEmpty();
            for (Thread thread : committers) {
                thread.setUncaughtExceptionHandler((_, _) -> {});
                thread.interrupt();
                Uninterruptibles.joinUninterruptibly(thread);
            }

            cluster.write("second");
            assertThat(cluster.agreed()).containsExactly("first", "second");
        }
    }
}
