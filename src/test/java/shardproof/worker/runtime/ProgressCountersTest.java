package shardproof.worker.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Reply;
import shardproof.job.Job;
import shardproof.manifest.Span;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.scan.RowScanner;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.task.Assignment;
import shardproof.task.Chunk;
import shardproof.task.JobContext;
import shardproof.task.ManifestTask;
import shardproof.task.Result;
import shardproof.task.ScanTask;
import shardproof.task.ScratchTask;
import shardproof.task.Task;
import shardproof.worker.TaskRunner;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

class ProgressCountersTest {
    private static final ScanTask.Scan SCAN =
            new ScanTask.Scan(new Chunk(0, new Span("", 2, "/a", "/b"), 9), new Ref("", 4));

    private final ProgressCounters counters = new ProgressCounters();

    @Test
    void aSweepListsAndCountsOnlyTheNamesWithItsPrefix(@TempDir Path folder) throws IOException {
        Path scratch = Files.createDirectories(folder.resolve("scratch/id"));
        for (String name : List.of("9f", "a0", "af", "b0")) {
            Files.createFile(scratch.resolve(name));
        }
        try (Store store = Stores.open(Map.of())) {
            TaskContext taskContext = taskContext(store, folder);

            assertThat(run(new ScratchTask.Sweep("a", List.of("a0")), taskContext))
                    .isEqualTo(new Result.Named(List.of("af")));
            assertThat(taskContext.counters.activity().total().listedFiles()).isEqualTo(2);
        }
    }

    @Test
    void eachReadOfScratchCountsAtOnce(@TempDir Path folder) throws IOException {
        try (Store store = Stores.open(Map.of())) {
            TaskContext taskContext = taskContext(store, folder);
            Scratch scratch = taskContext.newStores().scratch();
            Ref object = scratch.putWhole(new byte[100]);

            Scratch.Index index = scratch.open(object);
            assertThat(taskContext.counters.activity().total().scratchBytes()).isEqualTo(object.indexBytes());
            index.read(0);
            assertThat(taskContext.counters.activity().total().scratchBytes()).isEqualTo(object.indexBytes() + 100);
        }
    }

    @Test
    void onlyTheFilesOfRunningScansCountAsBegun() {
        try (var running = counters.new TaskFiles(SCAN);
                var other = counters.new TaskFiles(new ManifestTask.Inspect("node", 0, 1))) {
            running.begin();
            other.begin();
            try (var ending = counters.new TaskFiles(SCAN)) {
                ending.begin();
                ending.begin();
                assertThat(counters.activity().filesBegun()).isEqualTo(3);
            }
            assertThat(counters.activity().filesBegun()).isEqualTo(1);
        }
    }

    private static Result run(Task<?> task, TaskContext taskContext) {
        return TaskRunner.run(new Assignment("", "notes", "", task, false), taskContext, _ -> {})
                .result();
    }

    private static TaskContext taskContext(Store store, Path folder) {
        var sources = List.of(new Job.Source("/source/{shard}/", null, null));
        var columns = List.of(new Column("id", ColumnType.INT));
        Job job = new Job("notes", columns, List.of("id"), "id", null, sources, "/archive/", 10);
        String key = Base64.getEncoder().encodeToString(new byte[RowScanner.HASH_KEY_BYTES]);
        var context = new Reply.Context(new JobContext("id", job, key), "", folder + "/");
        return new TaskContext(context, store, folder, 1, 64 << 20);
    }
}
