package shardproof.api;

import org.jspecify.annotations.Nullable;

/**
 * One line of a job's history.
 *
 * @param at in ISO 8601, by the leader's clock; nothing depends on it
 * @param what a verdict, {@code RELEASED}, {@code WITHDRAWN}, {@code RETIRED}, {@code SHORTENED}, {@code WAIVED}, {@code MOVED} or {@code AUDITED}
 * @param by the credential that asked
 */
public record Event(
        String at,
        int shard,
        long generation,
        String what,
        String by,
        @Nullable String manifest,
        @Nullable String cause) {
    /** Stands for the shard in an event that is about the whole job. */
    public static final int WHOLE_JOB = -1;
}
