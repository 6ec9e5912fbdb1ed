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
 */
public record Assignment(
        String id,
        String job,
        String revision,
        Task<?> task,
        boolean careful,
        boolean light,
        @Nullable String places,
        @Nullable ServerLoad load) {
    /** A place is a worker's room for one ordinary task, or for this many light ones. */
    public static final int SHARES_A_PLACE = 4;

    public Assignment(String id, String job, String revision, Task<?> task, boolean careful) {
        this(id, job, revision, task, careful, false);
    }

    public Assignment(String id, String job, String revision, Task<?> task, boolean careful, boolean light) {
        this(id, job, revision, task, careful, light, null);
    }

    public Assignment(
            String id,
            String job,
            String revision,
            Task<?> task,
            boolean careful,
            boolean light,
            @Nullable String places) {
        this(id, job, revision, task, careful, light, places, null);
    }

    public int shares() {
        return light ? 1 : SHARES_A_PLACE;
    }
}
