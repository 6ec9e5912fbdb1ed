package shardproof.control.verify;

import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.ReadWarning;
import shardproof.control.scans.ScanStage;
import shardproof.rules.Decision;
import shardproof.rules.Judge;
import shardproof.rules.custody.OwedRows;

/** A shard whose sides have been compared, and whose manifest is stored. */
public record ShardComparison(
        int shard,
        ScanStage.Source source,
        Judge.Facts facts,
        Decision.Basis basis,
        @Nullable String tableSnapshot,
        List<ReadWarning> warnings) {
    public ShardComparison with(OwedRows owed) {
        return with(facts.with(owed));
    }

    public ShardComparison with(Judge.Facts other) {
        return new ShardComparison(shard, source, other, basis, tableSnapshot, warnings);
    }
}
