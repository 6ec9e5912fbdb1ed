package shardproof.worker.runtime;

import java.util.concurrent.atomic.LongAdder;
import shardproof.api.Activity;
import shardproof.api.WorkerActivity;
import shardproof.task.ScanTask;
import shardproof.task.Task;

/** Counts one job's {@link WorkerActivity} from any thread. The worker's polls carry it to the leader. */
public final class ProgressCounters {
    private final LongAdder listedFiles = new LongAdder();
    private final LongAdder readRows = new LongAdder();
    private final LongAdder scratchBytes = new LongAdder();
    private final LongAdder filesBegun = new LongAdder();

    /** The files that one task has opened. A scan's count until it ends, since its result then has them. */
    public final class TaskFiles implements AutoCloseable {
        private final int each;
        private long counted;

        public TaskFiles(Task<?> task) {
            each = task instanceof ScanTask.Scan ? 1 : 0;
        }

        /** To be called on the task's own thread. */
        public void begin() {
            counted += each;
            filesBegun.add(each);
        }

        @Override
        public void close() {
            filesBegun.add(-counted);
        }
    }

    public void listed(long files) {
        listedFiles.add(files);
    }

    public void readRows(long rows) {
        readRows.add(rows);
    }

    public void readScratch(long bytes) {
        scratchBytes.add(bytes);
    }

    public WorkerActivity activity() {
        return new WorkerActivity(
                new Activity(listedFiles.sum(), readRows.sum(), scratchBytes.sum()), filesBegun.sum());
    }
}
