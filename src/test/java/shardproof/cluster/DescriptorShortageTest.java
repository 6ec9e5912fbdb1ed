package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.cli.Result;
import shardproof.cluster.http.ControlTransport;
import shardproof.cluster.http.Routes;

/** A failed {@code accept} must not end a node's API: a leader would go on leading, and the whole cluster be silent. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "prlimit changes the limit of a running process")
@Tag("slow")
class DescriptorShortageTest {
    private static final int SHORTAGES = 3;
    private static final int PATIENCE_SECONDS = 20;
    private static final Request.History HISTORY = new Request.History("tallybook-revisions", null);

    private final ExecutorService callers = Executors.newCachedThreadPool();

    @AfterEach
    void stopCallers() {
        callers.shutdownNow();
    }

    @Test
    void aLeaderAnswersAgainOnceItHasFileDescriptors(@TempDir Path folder) throws Exception {
        Path job = folder.resolve("data/job.yaml");
        Result.run("generate", "--out", job.getParent(), "--rows=100", "--workspaces=10", "--shards=2", "--damage=none")
                .expect(0);
        try (var cluster = TestCluster.start(folder.resolve("cluster"), Map.of(), "--workers=1")) {
            cluster.run("verify", job).expect(0);
            var history = cluster.api(Role.READER).call(HISTORY);
            ClusterFile.Node leader = cluster.leader();
            Supplier<ControlTransport> fresh = () -> new ControlTransport(cluster.credential(Role.READER));
            for (int pair = 0; pair < 4; pair++) {
                ControlTransport kept = fresh.get();
                keepAsking(leader, () -> kept);
                keepAsking(leader, fresh);
            }

            String usual = prlimit(leader, "--nofile", "--output=SOFT").strip();
            for (int shortage = 0; shortage < SHORTAGES; shortage++) {
                prlimit(leader, "--nofile=8:");
                Future<?> answer = unansweredCall(leader, fresh);
                prlimit(leader, "--nofile=" + usual + ":");
                answer.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
            }
            stopCallers();

            cluster.run("verify", job).expect(0);
            assertThat(cluster.api(Role.READER).call(HISTORY)).isEqualTo(history);
            cluster.run("certificate", job, "--shard=1").expect(0);
            Files.createFile(job.resolveSibling("source/shard=001/late.parquet"));
            cluster.run("certificate", job, "--shard=1").expect(1);
        }
    }

    /** Shows that the shortage has begun. A waiting {@code accept} has reserved its descriptor, so a call may still pass. */
    private Future<?> unansweredCall(ClusterFile.Node node, Supplier<ControlTransport> fresh)
            throws InterruptedException {
        for (int call = 0; call < 10; call++) {
            Future<?> answer = callers.submit(() -> awaitAnswer(node, fresh.get()));
            Thread.sleep(3000);
            if (!answer.isDone()) {
                return answer;
            }
        }
        throw new AssertionError("the node goes on accepting connections");
    }

    private void keepAsking(ClusterFile.Node node, Supplier<ControlTransport> transport) {
        var _ = callers.submit(() -> {
            while (true) {
                var _ = awaitAnswer(node, transport.get());
            }
        });
    }

    private static ControlTransport.Response awaitAnswer(ClusterFile.Node node, ControlTransport transport)
            throws InterruptedException {
        while (true) {
            Thread.sleep(50);
            try {
                return transport.get(URI.create(node.url()), Routes.NODE);
            } catch (IOException silent) {
                // The node may not have accepted the connection.
            }
        }
    }

    private static String prlimit(ClusterFile.Node node, String... options) throws IOException, InterruptedException {
        ProcessBuilder command = Result.process(Path.of(node.data()), "prlimit", "--noheadings", "--pid=" + node.pid());
        command.command().addAll(List.of(options));
        return Result.of(command).expect(0).out();
    }
}
