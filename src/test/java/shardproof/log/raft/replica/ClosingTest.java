package shardproof.log.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.log.raft.replica.TestCluster.Node;

/** A follower's thread for applying entries is held, while the node goes on or closes. */
@Tag("slow")
class ClosingTest {
    @TempDir
    Path root;

    private final CountDownLatch held = new CountDownLatch(1);
    private final CountDownLatch released = new CountDownLatch(1);

    @Test
    void aNodeClosesAlthoughApplyingFailsMeanwhile() throws Exception {
        try (var cluster = new TestCluster(root, 3).start()) {
            Node node = holdAFollower(cluster);
            UUID epoch = node.awaitLoaded().epoch().id();
            assertThat(evictors(node, epoch)).hasSize(1);
            var stop = new FutureTask<>(() -> {
                node.stop();
                return node;
            });
            Thread.startVirtualThread(stop);
            try {
                cluster.await("the close to wait for the thread", ClosingTest::waitsForApplier);
                assertThat(evictors(node, epoch))
                        .as("ended before the log takes its lock to close")
                        .isEmpty();
            } finally {
                released.countDown();
            }
            stop.get(40, TimeUnit.SECONDS);
            assertThat(cluster.start().agreed()).containsExactly("void");
        }
    }

    @Test
    void aFollowerThatStoresEntriesAndAppliesNoneReloads() throws Exception {
        try (var cluster = new TestCluster(root, 3).start()) {
            Node node = holdAFollower(cluster);
            try {
                node.awaitDetail("catching up does not end");
            } finally {
                released.countDown();
            }
            assertThat(cluster.agreed()).containsExactly("void");
        }
    }

    /** Once it is released, the entry fails, that one time. */
    private Node holdAFollower(TestCluster cluster) {
        cluster.agreed();
        Node node = cluster.besides(cluster.write()).getFirst();
        node.machine.beforeApply = () -> {
            if (held.getCount() > 0) {
                held.countDown();
                Uninterruptibles.awaitUninterruptibly(released);
                throw new IllegalStateException("the test fails this entry");
            }
        };
        cluster.write("void");
        cluster.await("the entry", () -> held.getCount() == 0);
        return node;
    }

    private static Stream<Thread> evictors(Node node, UUID epoch) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> Hooks.runsFor(thread, node.name, epoch))
                .filter(thread -> thread.getName().contains("cacheEviction"));
    }

    private static boolean waitsForApplier() {
        return Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .anyMatch(frame -> frame.getMethodName().equals("stopAndJoin"));
    }
}
