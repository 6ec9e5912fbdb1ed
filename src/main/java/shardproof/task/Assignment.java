package shardproof.task;

import org.jspecify.annotations.Nullable;

/**
 * A task on lease.
 *
 * @param revision the {@link JobContext} under which it runs
 * @param careful the task has been lost with several workers: report each file before reading it
 * @param light it is small and mostly waits for a store, so it takes only one share of a task's place and memory
 * @param places the {@link ListingResult.Located#id} of the answer on which the leader has admitted the worker, if it has
 * @param load what it asks of a database server
 * @param parts set for a scan that is to make checkpoints, or to go on from one
 */
public record Assignment(
        String id,
        String job,
        String revision,
        Task<?> task,
        boolean careful,
        boolean light,
        @Nullable String places,
        @Nullable ServerLoad load,
        @Nullable Parts parts) {
    /** A place is a worker's room for one ordinary task, or for this many light ones. */
    public static final int SHARES_A_PLACE = 4;

    /** A scan stops for a checkpoint whenever it has read one of {@code count} equal parts of its chunk. */
    public record Parts(int count, ScanResult.@Nullable Checkpoint from) {
        public static final Parts WHOLE = new Parts(1, null);
    }

    public Assignment(String id, String job, String revision, Task<?> task, boolean careful) {
        this(id, job, revision, task, careful, false, null, null, null);
    }

    /** The rest of a scan. */
    public Assignment after(ScanResult.Checkpoint checkpoint) {
        Parts rest = new Parts(parts == null ? 1 : parts.count, checkpoint);
        return new Assignment(id, job, revision, task, careful, light, places, load, rest);
    }

    public int shares() {
        return light ? 1 : SHARES_A_PLACE;
    }
}
