package shardproof.task;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.format.ReaderVersion;
import shardproof.job.Job;
import shardproof.row.Column;
import shardproof.scan.RowScanner;

/**
 * What a worker needs besides a task.
 *
 * @param id random, and the same for as long as the job's name is kept
 * @param hashKey secret, in Base64
 * @param slots the columns that own a place in the row hash's key, in its order; fixed once a shard is released
 * @param formerMeanings whether a release of this job may rest on values as 0.3.0 read them
 * @param keyStolen whether an operator has declared that others know the hash key, and so could craft rows with equal digests
 */
public record JobContext(
        String id,
        Job job,
        String hashKey,
        List<String> slots,
        boolean formerMeanings,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keyStolen) {
    /** Differs between any two builds that could give a kept task different results. */
    public static final String RESULTS = Json.sha256("tasks 10", ReaderVersion.CURRENT, RowScanner.ALGORITHMS);

    /** Differs between any two builds of which one could not work for the other. */
    public static final String SOFTWARE = Json.sha256("protocol 11", RESULTS);

    /** Gives each of the job's columns the slot of its position. */
    public JobContext(String id, Job job, String hashKey) {
        this(id, job, hashKey, Column.names(job.columns()));
    }

    public JobContext(String id, Job job, String hashKey, List<String> slots) {
        this(id, job, hashKey, slots, false, false);
    }

    /** Ledger formats 1 and 2 have no slots. */
    @JsonCreator
    static JobContext fromJson(
            @JsonProperty("id") String id,
            @JsonProperty("job") Job job,
            @JsonProperty("hashKey") String hashKey,
            @JsonProperty("slots") @Nullable List<String> slots,
            @JsonProperty("formerMeanings") boolean formerMeanings,
            @JsonProperty("keyStolen") boolean keyStolen) {
        return slots == null
                ? new JobContext(id, job, hashKey)
                : new JobContext(id, job, hashKey, slots, formerMeanings, keyStolen);
    }

    /** A key that was once stolen stays so. */
    public JobContext stolenIf(boolean stolen) {
        return new JobContext(id, job, hashKey, slots, formerMeanings, keyStolen || stolen);
    }

    public byte[] hashKeyBytes() {
        return Base64.getDecoder().decode(hashKey);
    }

    @Override
    public String toString() {
        return job.name();
    }
}
