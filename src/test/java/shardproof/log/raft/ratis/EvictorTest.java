package shardproof.log.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.AwaitToRun;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.log.ListMachine;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.HostedMachine;
import shardproof.log.raft.Membership;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.replica.TestCluster;

@Tag("slow")
class EvictorTest {
    /** Ratis's own evictor wants the lock only with a full cache, so one that always does takes its place. */
    @Test
    void theLogClosesWhileItsEvictorWaitsForTheLock(@TempDir Path root) throws Exception {
        try (var cluster = new TestCluster(root, 3)) {
            ReplicaConfig config = cluster.nodes.getFirst().config(null);
            try (var server = new RatisServer(
                    config,
                    new Membership(config),
                    root.resolve("ratis"),
                    Epoch.first(config.group()),
                    new HostedMachine(new ListMachine()),
                    TestCluster.SNAPSHOT_GAP_BYTES,
                    _ -> new CompletableFuture<>(),
                    UnaryOperator.identity())) {
                server.start();
                var log = (RaftLogBase) ((RaftServer.Division) RatisInternals.get(server, "division")).getRaftLog();
                var wantsLock = new AtomicBoolean();
                var installed = (Evictor) RatisInternals.get(log, "cacheEviction");
                installed.end();
                var eager = new AwaitToRun("eager", () -> {
                            wantsLock.set(true);
                            log.writeLock().close();
                        })
                        .start();
                RatisInternals.set(installed, "real", eager);

                var closing = new FutureTask<>(() -> {
                    try (var _ = log.writeLock()) {
                        cluster.await("the evictor", () -> {
                            installed.signal();
                            return wantsLock.get();
                        });
                        installed.close();
                    }
                    return true;
                });
                Thread.startVirtualThread(closing);
                assertThat(closing).succeedsWithin(Duration.ofMinutes(2));
            }
        }
    }
}
