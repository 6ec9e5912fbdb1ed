package shardproof.worker.scan;

import java.io.IOException;
import shardproof.task.Assignment;
import shardproof.task.Result;
import shardproof.task.ScanTask;
import shardproof.worker.read.InputReader;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;

/** Runs each kind of {@link ScanTask}. */
public final class ScanRunner {
    private ScanRunner() {}

    public static Result run(
            ScanTask<?> any, Assignment.Parts parts, TaskContext context, TaskStores stores, InputReader reader)
            throws IOException {
        SecondRead secondRead = new SecondRead(context, stores, reader);
        return switch (any) {
            case ScanTask.Scan task -> ChunkScan.run(context, stores, reader, task, parts);
            case ScanTask.Reread task -> secondRead.reread(task);
        };
    }
}
