package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.api.UnavailableException;
import shardproof.cli.Result;
import shardproof.cli.client.RollbackGuard;
import shardproof.cli.client.SavedCheckpoints;
import shardproof.common.Backups;
import shardproof.job.Job;
import shardproof.job.JobFile;

/** Only its clients can tell that a cluster went back with its work store. The time limit only turns a hang into a failure. */
@Tag("slow")
@Timeout(600)
class RolledBackClusterTest {
    private static final Object[] THREE_NODES = {"--controls", 3, "--workers", 1};

    @TempDir
    Path root;

    private Path job;
    private Path folder;

    @BeforeEach
    void generate() {
        Result.run(
                        "generate",
                        "--out",
                        root.resolve("data"),
                        "--rows=600",
                        "--workspaces=12",
                        "--shards=4",
                        "--damage=none")
                .expect(0);
        job = root.resolve("data/job.yaml");
        folder = root.resolve("cluster");
    }

    @Test
    void onlyAnOperatorThatSawALostReleaseVoidsTheVerdictsAndNoAuditPassesWithoutTheBundle() throws Exception {
        Path passphrase = Files.writeString(root.resolve("passphrase"), "seven tall ledgers");
        Path bundle = root.resolve("bundle.zip");
        try (TestCluster cluster = TestCluster.start(folder, Map.of(), THREE_NODES)) {
            cluster.run("verify", job, "--shards", "0", "--release").expect(0);
            cluster.down().expect(0);
            Backups.copy(folder, root.resolve("backup"));
            cluster.up().expect(0);
            cluster.run("verify", job, "--shards", "1", "--release").expect(0);
            cluster.run("bundle", job, "--out", bundle, "--passphrase-file", passphrase)
                    .expect(0);
            cluster.down().expect(0);
            Backups.copy(root.resolve("backup"), folder);
            cluster.up().expect(0);

            assertThat(cluster.runAs(cluster.credential(Role.READER), "status", job, "--shards", "0")
                            .expect(3)
                            .out())
                    .isEmpty();
            var status = new Request.Status(JobFile.load(job).job().name(), null, null, false);
            assertThat(cluster.api(Role.READER).call(status).restored()).isNotEqualTo(true);
            assertThat(cluster.run("status", job, "--shards", "0").expect(3).err())
                    .contains("has voided every verdict");
            assertThat(cluster.api(Role.READER).call(status).restored()).isTrue();
            assertThat(cluster.run("verify", job).expect(0).err()).doesNotContain("has voided every verdict");
            assertThat(cluster.run("audit", job).expect(3).err()).contains("restore the latest bundle");

            cluster.run("restore", "--bundle", bundle, "--passphrase-file", passphrase)
                    .expect(0);
            cluster.run("verify", job).expect(0);
            cluster.run("audit", job).expect(0);
        }
    }

    @Test
    void commandsThatShareTheirCheckpointsThroughPausedLeadersSeeNoRollback() throws Exception {
        var saved = new SavedCheckpoints(root.resolve("checkpoints/cluster"), "the cluster");
        Job loaded = JobFile.load(job).job();
        var status = new Request.Status(loaded.name(), loaded, null, false);
        List<String> warnings = new CopyOnWriteArrayList<>();
        var done = new AtomicBoolean();
        var answers = new AtomicInteger();
        try (TestCluster cluster = TestCluster.start(folder, Map.of(), THREE_NODES)) {
            cluster.run("verify", job, "--shards", "0", "--release").expect(0);
            List<CompletableFuture<?>> readers = new ArrayList<>();
            for (int i = 0; i < 3; i++) {
                Api api = cluster.api(Role.READER);
                Runnable asking = () -> {
                    while (!done.get()) {
                        try {
                            new RollbackGuard(api, saved, warnings::add).call(status);
                            answers.incrementAndGet();
                        } catch (UnavailableException duringAnElection) {
                            assertThat(duringAnElection).hasMessageNotContaining("rolled back");
                        }
                    }
                };
                readers.add(CompletableFuture.runAsync(asking, Thread::startVirtualThread));
            }
            try {
                for (int shard = 1; shard < 3; shard++) {
                    ClusterFile.Node deposed = cluster.leader();
                    cluster.signal("STOP", deposed);
                    try {
                        cluster.run("verify", job, "--shards", shard, "--release")
                                .expect(0);
                    } finally {
                        cluster.signal("CONT", deposed);
                    }
                }
                assertThat(cluster.run("audit", job).expect(0).err()).doesNotContain("ledger");
            } finally {
                done.set(true);
            }
            readers.forEach(CompletableFuture::join);

            assertThat(answers).hasPositiveValue();
            assertThat(warnings).isEmpty();
            assertThat(cluster.api(Role.READER).call(status).restored()).isNull();
        }
    }
}
