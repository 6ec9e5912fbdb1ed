package shardproof.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.job.Job;
import shardproof.job.ShardScheme;

/**
 * What the ledger knows of the rows that an erasure has read. Their entries lie in the evidence.
 *
 * @param key the secret with which the entries are hashed
 * @param indexes name each {@link ListIndex}
 * @param placing the rule that gave the rows their shards; null if the list has rows of jobs with different rules
 * @param rows by shard, the most rows that one job has listed
 * @param jobs the names of the jobs that have listed rows, if they have several archives
 * @param origins in one job's copy, those of the {@code jobs} whose rows have come to its archive; empty if that is unknown
 */
public record ErasedList(
        String key,
        List<String> indexes,
        @Nullable String placing,
        Map<Integer, Long> rows,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> jobs,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> origins) {
    public ErasedList {
        jobs = ImmutableSortedSet.copyOf(Objects.requireNonNullElse(jobs, Set.<String>of()));
        origins = ImmutableSortedSet.copyOf(Objects.requireNonNullElse(origins, Set.<String>of()));
        indexes = List.copyOf(indexes);
        rows = ImmutableSortedMap.copyOf(rows);
    }

    /** The list of one archive. */
    public ErasedList(String key, List<String> indexes, @Nullable String placing, Map<Integer, Long> rows) {
        this(key, indexes, placing, rows, Set.of(), Set.of());
    }

    /** Equal for jobs that give each row the same shard. */
    public static String placingOf(Job job) {
        return placingOf(job.shardColumn(), job.mapSha256(), job.shardCount(), job.shardScheme());
    }

    public static String placingOf(String column, @Nullable String mapSha256, int shardCount, ShardScheme scheme) {
        return Json.sha256(List.of(column, String.valueOf(mapSha256), shardCount, scheme))
                .substring(0, 32);
    }

    /** Whether a shard of this job can hold a listed row. */
    public boolean concerns(Job job, int shard) {
        return placingOf(job).equals(placing) ? rows.containsKey(shard) : !rows.isEmpty();
    }

    /** The rows of both, which have one key. */
    public ErasedList plus(ErasedList other) {
        Map<Integer, Long> both = new HashMap<>(rows);
        other.rows.forEach((shard, count) -> both.merge(shard, count, Math::max));
        return new ErasedList(
                key,
                Stream.concat(indexes.stream(), other.indexes.stream())
                        .distinct()
                        .toList(),
                Objects.equals(placing, other.placing) ? placing : null,
                both,
                Sets.union(jobs, other.jobs),
                origins.isEmpty() || other.origins.isEmpty() ? Set.of() : Sets.union(origins, other.origins));
    }

    public ErasedList withIndex(String index) {
        return new ErasedList(key, List.of(index), placing, rows, jobs, origins);
    }

    public ErasedList withJobs(Set<String> names) {
        return new ErasedList(key, indexes, placing, rows, names, origins);
    }

    public ErasedList withOrigins(Set<String> names) {
        return new ErasedList(key, indexes, placing, rows, jobs, names);
    }

    /** Leaves out the key. */
    @Override
    public String toString() {
        return "list of " + rows;
    }
}
