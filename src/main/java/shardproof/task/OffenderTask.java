package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.format.keys.ValueShape;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Side;
import shardproof.reconcile.Slice;
import shardproof.workstore.Ref;

/** Makes a list of every offending key. No result is kept, and whatever grows with the keys lies in the list's own scratch. */
public sealed interface OffenderTask<R extends Result> extends Task<R> {
    /** The list's id. */
    String list();

    /** Finds the buckets of a shard that may hold an offending key. A repeated source key may lie in any. */
    @JsonTypeName("choose-buckets")
    record ChooseBuckets(String list, int shard, List<Ref> source, List<Ref> archive, boolean repeats)
            implements OffenderTask<OffenderResult.Buckets> {}

    /** Puts several sets of cells into one object. */
    @JsonTypeName("unite-buckets")
    record UniteBuckets(String list, List<Ref> cells) implements OffenderTask<CompareResult.Collected> {}

    /** Reads those buckets' rows again from some scans, whose files have so many {@code bytes}. */
    @JsonTypeName("read-buckets")
    record ReadBuckets(String list, Side side, List<Task.Stored> scans, long bytes, Ref cells)
            implements OffenderTask<OffenderResult.Records> {}

    /**
     * Joins a slice of the rows that the rule gives to a shard.
     *
     * @param cells the shard's own buckets; null if it is only searched for copies
     * @param source the {@link OffenderResult.Records#runs} of that side
     */
    @JsonTypeName("join-buckets")
    record JoinBuckets(
            String list,
            int shard,
            @Nullable Ref cells,
            long shardBytes,
            List<Ref> source,
            List<Ref> archive,
            Slice slice)
            implements OffenderTask<OffenderResult.Keys> {}

    /** Writes one join's keys as Parquet files, with the advice on each. */
    @JsonTypeName("write-keys")
    record WriteKeys(
            String list,
            Ref parts,
            List<ValueShape> shapes,
            Map<Integer, Set<Offender.Kind>> keptKinds,
            Set<String> misplacedValues)
            implements OffenderTask<OffenderResult.KeyFiles> {}
}
