package shardproof.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.reconcile.Offender;
import shardproof.workstore.Ref;

/**
 * Every offending key of some shards, as Parquet files that wait in the work store.
 *
 * @param indexes objects of one block, each a JSON array of the objects that are the files
 * @param generations of the shards with keys, when the advice was given
 * @param advice identifies all that the advice on the keys rests on
 */
public record FullList(
        String id,
        List<ShardTotals> shards,
        List<Ref> indexes,
        long keptKeys,
        Map<Integer, Long> generations,
        String advice) {
    /** A shard's exact totals, and what a report would say with them. */
    public record ShardTotals(
            int shard,
            Map<Offender.Kind, Long> totals,
            @Nullable String reason) {}

    /** A list, or by shard why there is none. */
    public record Answer(@Nullable FullList list, Map<Integer, Refusal> refusals) {}
}
