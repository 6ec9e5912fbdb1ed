package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import org.jspecify.annotations.Nullable;
import shardproof.reconcile.Digest;

/**
 * How {@link ErasureTask.CompareTallies} ended.
 *
 * @param closest the name of that tally; null if all are lost
 * @param damage names a list in the evidence of the first tenants that differ, if any does and none is accepted
 * @param rows the digest of the closest tally, with the accepted tenants as they are now
 * @param accepted the name of that tally, if any tenant is accepted
 */
@JsonTypeName("closest-tally")
public record ClosestTally(
        @Nullable String closest,
        @Nullable String damage,
        Digest rows,
        @Nullable String accepted) implements Result {
    public static final ClosestTally NONE = new ClosestTally(null, null, Digest.EMPTY, null);
}
