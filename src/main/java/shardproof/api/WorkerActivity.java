package shardproof.api;

/**
 * What a worker's polls tell of one job. Only the progress shows it.
 *
 * @param total all that the worker has done so far
 * @param filesBegun the files opened by scans that are still running
 */
public record WorkerActivity(Activity total, long filesBegun) {
    public static final WorkerActivity NONE = new WorkerActivity(Activity.NONE, 0);
}
