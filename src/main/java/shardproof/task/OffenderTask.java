package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.Collections;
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
     * Joins a slice of the rows that the rule gives to a shard, and writes the offending keys as Parquet files.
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
            Slice slice,
            Labels labels)
            implements OffenderTask<OffenderResult.Keys> {
        public JoinBuckets with(Labels other) {
            return new JoinBuckets(list, shard, cells, shardBytes, source, archive, slice, other);
        }
    }

    /**
     * All that a join's files depend on and that is known only once every join has ended.
     *
     * @param keptKinds for the shards that have any
     */
    record Labels(List<ValueShape> shapes, Map<Integer, Set<Offender.Kind>> keptKinds, Set<String> misplacedValues) {
        /** Those of most lists. */
        public static Labels plain(int keyColumns) {
            return new Labels(Collections.nCopies(keyColumns, ValueShape.PLAIN), Map.of(), Set.of());
        }
    }
}
