package shardproof.control.database;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import shardproof.certificate.ComparedTable;
import shardproof.common.Json;
import shardproof.input.database.ReleasedSlices;
import shardproof.reconcile.Digest;
import shardproof.rules.DatabaseRule;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.workstore.EvidenceStore;

/**
 * The rows of a table that one of a shard's receipts has licensed.
 *
 * @param source what its release compared them with
 */
public record LicensedRows(Decision.Source source, ComparedTable table, ReleasedSlices slices) {

    /** Oldest first, without those whose slices the work store has lost. */
    public static List<LicensedRows> of(ShardState shard, EvidenceStore evidence) throws IOException {
        List<LicensedRows> licensed = new ArrayList<>();
        for (Release release : shard.releases()) {
            for (ComparedTable table : release.tables()) {
                evidence.find(table.slicesSha256())
                        .map(json -> Json.parse(json, ReleasedSlices.class))
                        .ifPresent(slices -> licensed.add(new LicensedRows(release.source(), table, slices)));
            }
        }
        return licensed;
    }

    /** The digest of the certificate's source rows. */
    public Digest certified() {
        return source.exportedRows();
    }

    /** The slices, without any commitment that may not stand for released rows. */
    public ReleasedSlices proven(String hashKey) {
        return DatabaseRule.isProven(slices, hashKey, source.exportedRows(), source.rows())
                ? slices
                : new ReleasedSlices(slices.content(), List.of(), null, null);
    }
}
