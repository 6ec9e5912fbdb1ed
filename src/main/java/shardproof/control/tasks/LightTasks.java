package shardproof.control.tasks;

import java.util.stream.Stream;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.store.Stores;
import shardproof.task.CompareTask;
import shardproof.task.CustodyTask;
import shardproof.task.ManifestTask;
import shardproof.task.Task;

/**
 * Picks out the tasks whose time is a few round trips to a remote store, and whose input fits a share of a task's memory.
 * A job has some for each shard, and workers would otherwise stand idle through them.
 */
record LightTasks(boolean remote) {
    private static final long MOST_ROWS = 1_000_000;
    private static final long MOST_JOINED_BYTES = 4 << 20;
    private static final long MOST_REREAD_BYTES = 128 << 20;
    private static final int MOST_OBJECTS = 32;

    /** A summary's tables grow with the cap. */
    private static final int MOST_CAP = 1000;

    static LightTasks of(Job job, String workFolder) {
        return new LightTasks(Stream.concat(Stream.of(workFolder), new Layout(job).roots().stream())
                .anyMatch(Stores::isRemote));
    }

    boolean include(Task<?> task) {
        return remote
                && switch (task) {
                    case Task.Batch batch -> include(batch.tasks().getFirst());
                    case CompareTask.Extract extract -> extract.bytes() <= MOST_REREAD_BYTES;
                    case CompareTask.Join join ->
                        join.shardBytes() <= MOST_JOINED_BYTES && join.packs().isEmpty();
                    default -> isSmallStepOfShard(task);
                };
    }

    /** These read nothing but the work store, and any worker may run them. */
    static boolean isSmallStepOfShard(Task<?> task) {
        return switch (task) {
            case CompareTask.CheckUnique check -> check.subject().shardRows() <= MOST_ROWS;
            case CompareTask.Compare compare ->
                compare.source().size() + compare.archive().size() <= MOST_OBJECTS && compare.cap() <= MOST_CAP;
            case ManifestTask.Inspect inspect -> inspect.parts() <= MOST_OBJECTS;
            case ManifestTask.InspectObjects inspect -> inspect.names().size() <= MOST_OBJECTS;
            case ManifestTask.Seal _ -> true;
            case CustodyTask.FingerprintFiles files -> files.pages().size() == 1;
            default -> false;
        };
    }
}
