package shardproof.task;

import java.util.Base64;
import shardproof.common.Json;
import shardproof.job.Job;
import shardproof.scan.RowScanner;

/**
 * What a worker needs besides a task.
 *
 * @param id random, and the same for as long as the job's name is kept
 * @param hashKey secret, in Base64
 */
public record JobContext(String id, Job job, String hashKey) {
    /** Differs between any two builds that could give a kept task different results. */
    public static final String RESULTS = Json.sha256("tasks 1", RowScanner.ALGORITHMS);

    /** Differs between any two builds of which one could not work for the other. */
    public static final String SOFTWARE = Json.sha256("protocol 3", RESULTS);

    public byte[] hashKeyBytes() {
        return Base64.getDecoder().decode(hashKey);
    }

    @Override
    public String toString() {
        return job.name();
    }
}
