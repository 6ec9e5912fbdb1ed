package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.format.keys.ValueShape;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Offender;
import shardproof.workstore.Ref;

/** How an {@link OffenderTask} ended. Each names the objects that it has written by one more, which lists them. */
public sealed interface OffenderResult extends Result {
    /** Some cells, and the digest of both sides' rows in them, which the join must find again. */
    @JsonTypeName("buckets")
    record Buckets(Ref cells, Digest rows) implements OffenderResult {}

    /**
     * Rows for the join.
     *
     * @param bytes by the shard whose join needs them
     * @param copies the archive's buckets in which the copies of misplaced rows would lie, if there are any
     */
    @JsonTypeName("bucket-records")
    record Records(
            Ref runs, Map<Integer, Long> bytes, @Nullable Ref copies) implements OffenderResult {}

    /**
     * One join's offending keys.
     *
     * @param files lack keys unless the task's shapes cover {@code shapes}
     * @param rows the digest of the joined rows, by the shard for which they count
     * @param misplacedValues the shard column's first few values among misplaced source rows that are archived
     */
    @JsonTypeName("keys")
    record Keys(
            Ref files,
            long keptKeys,
            Map<Integer, Map<Offender.Kind, Long>> totals,
            Map<Integer, Digest> rows,
            List<ValueShape> shapes,
            Set<String> misplacedValues)
            implements OffenderResult {}
}
