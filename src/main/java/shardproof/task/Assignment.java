package shardproof.task;

/**
 * A task on lease.
 *
 * @param revision the {@link JobContext} under which it runs
 * @param careful the task has been lost with several workers: report each file before reading it
 * @param light it is small and mostly waits for a store, so it takes only one share of a task's place and memory
 */
public record Assignment(String id, String job, String revision, Task<?> task, boolean careful, boolean light) {
    /** A place is a worker's room for one ordinary task, or for this many light ones. */
    public static final int SHARES_A_PLACE = 4;

    public Assignment(String id, String job, String revision, Task<?> task, boolean careful) {
        this(id, job, revision, task, careful, false);
    }

    public int shares() {
        return light ? 1 : SHARES_A_PLACE;
    }
}
