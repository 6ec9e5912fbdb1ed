package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.ShardStatus;
import shardproof.control.DirectApi;
import shardproof.control.LoneLeader;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.task.CompareTask;
import shardproof.worker.TaskRunner;
import shardproof.worker.Worker;

/** The merge of a large archive's summaries is cut by shard. Six shards in four parts give ranges of unequal length. */
class SplitMergeTest extends OnSite {
    private final Queue<String> ranges = new ConcurrentLinkedQueue<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachShardGetsItsOwnRowsAndFilesOnce(boolean live) throws IOException {
        site.write(
                "job.yaml", Site.JOB.replace("count: 3", "count: 6").replace("archive:", "archive:\n  live: " + live));
        for (int shard = 0; shard < Site.WORKSPACES; shard++) {
            site.delete(Site.source(shard));
            site.write(source(shard), Row.range(shard, 1, 2 + shard));
            site.write(archive(shard), Row.range(shard, 1, 2 + shard));
        }
        // The first shard of one range, and the last of another.
        site.write(archive(1), Row.range(1, 1, 2));
        site.write(archive(5), Row.range(5, 1, 8));
        try (var sparse = new RandomAccessFile(site.path("archive/_SUCCESS").toFile(), "rw")) {
            sparse.setLength(100 << 20);
        }

        try (LoneLeader leader = new LoneLeader(site);
                var _ = startWorker(new DirectApi(leader.control, request -> request))) {
            JobStatus status = site.verify();

            assertThat(ranges).containsExactlyInAnyOrder("0-0", "1-2", "3-3", "4-5");
            assertThat(verdicts(status)).containsExactly(VERIFIED, MISMATCH, VERIFIED, VERIFIED, VERIFIED, MISMATCH);
            assertThat(status.shards()).extracting(ShardStatus::archiveRows).containsExactly(2L, 2L, 4L, 5L, 6L, 8L);
            assertThat(offenders(status, 1)).containsExactly("missing 1/3");
            assertThat(offenders(status, 5)).containsExactly("extra 5/8");
            if (live) {
                for (int shard : List.of(0, 2, 3, 4)) {
                    assertThat(site.archiveFiles(shard)).containsExactly(archive(shard));
                }
            }

            site.write(archive(1), Row.range(1, 1, 3));
            site.write(archive(5), Row.range(5, 1, 7));
            assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        }
    }

    private static String source(int shard) {
        return "source/shard=" + shard + "/rows";
    }

    private Worker startWorker(Api api) {
        site.use(api);
        Worker.Runner runner = (given, taskContext, beforeFile) -> {
            if (given.task() instanceof CompareTask.Merge merge) {
                ranges.add(merge.fromShard() + "-" + (merge.toShard() - 1));
            }
            return TaskRunner.run(given, taskContext, beforeFile);
        };
        return Worker.start("test", api, site.store, site.path("spool"), 2, Executors.newCachedThreadPool(), runner);
    }
}
