package shardproof.task;

import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.job.Job;

/**
 * What the ledger knows of the rows that an erasure has read. Their entries lie in the evidence.
 *
 * @param key the secret with which the entries are hashed
 * @param indexes name each {@link ListIndex}
 * @param placing the rule that gave the rows their shards; null if the list has rows of jobs with different rules
 * @param rows by shard, the most rows that one job has listed
 */
public record ErasedList(
        String key, List<String> indexes, @Nullable String placing, Map<Integer, Long> rows) {
    public ErasedList {
        indexes = List.copyOf(indexes);
        rows = ImmutableSortedMap.copyOf(rows);
    }

    /** Equal for jobs that give each row the same shard. */
    public static String placingOf(Job job) {
        return Json.sha256(List.of(
                        job.shardColumn(), String.valueOf(job.mapSha256()), job.shardCount(), job.shardScheme()))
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
                both);
    }

    public ErasedList withIndex(String index) {
        return new ErasedList(key, List.of(index), placing, rows);
    }

    /** Leaves out the key. */
    @Override
    public String toString() {
        return "list of " + rows;
    }
}
