package shardproof.control.database;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import shardproof.certificate.ComparedTable;
import shardproof.common.Json;
import shardproof.input.database.ReleasedSlices;
import shardproof.reconcile.Digest;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.workstore.EvidenceStore;

/**
 * The rows of a table that one of a shard's receipts has licensed.
 *
 * @param certified the digest that its release compared them with
 */
public record LicensedRows(Digest certified, ComparedTable table, ReleasedSlices slices) {

    /** Oldest first, without those whose slices the work store has lost. */
    public static List<LicensedRows> of(ShardState shard, EvidenceStore evidence) throws IOException {
        List<LicensedRows> licensed = new ArrayList<>();
        for (Release release : shard.releases()) {
            for (ComparedTable table : release.tables()) {
                evidence.find(table.slicesSha256())
                        .map(json -> Json.parse(json, ReleasedSlices.class))
                        .ifPresent(slices ->
                                licensed.add(new LicensedRows(release.source().exportedRows(), table, slices)));
            }
        }
        return licensed;
    }
}
