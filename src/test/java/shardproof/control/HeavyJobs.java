package shardproof.control;

import java.util.List;
import java.util.stream.IntStream;
import shardproof.job.Job;

/** Jobs that are forecast to take at most a sixteenth of the heap, and that take far less until they are verified. */
public final class HeavyJobs {
    /** Each shard has two certificates, and each of those repeats the archive's path. */
    private static final String ARCHIVE = "/" + "x".repeat(4000) + "/";

    private static final int MOST_SHARD_BYTES = 24_000;

    private HeavyJobs() {}

    public static Job of(Job model, String name) {
        int shards = Math.clamp(Runtime.getRuntime().maxMemory() / 16 / MOST_SHARD_BYTES, 1, Job.MAX_SHARDS);
        List<Job.Source> sources = IntStream.range(0, shards)
                .mapToObj(shard -> new Job.Source("/" + name + "/" + shard + "/", null, null))
                .toList();
        return new Job(name, model.columns(), model.key(), "workspace", null, sources, ARCHIVE, 10);
    }
}
