package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.input.database.KeySlice;
import shardproof.input.database.RowSelection;
import shardproof.input.database.ScriptTarget;
import shardproof.input.database.ServerPosition;
import shardproof.input.database.SharedTables;
import shardproof.reconcile.Digest;

/** How a {@link DatabaseTask} ended. */
public sealed interface DatabaseResult extends Result {

    /**
     * A table, as one connection saw it.
     *
     * @param origin names the very table and server, which every later step of the read must find again
     * @param wholeTable whether the table has no other rows than these. A script tests that itself, so then it is null.
     * @param unguarded why a read of this server licenses no deletion with the script that was asked for, or without one; null if it does
     * @param target where that script may run
     * @param acrossSlices why that script would fail if the rows lie in several slices
     * @param identity null unless the rule is {@code origin}
     */
    @JsonTypeName("table-count")
    record TableCount(
            RowSelection selection,
            String origin,
            long rows,
            @Nullable Boolean wholeTable,
            @Nullable Refusal unguarded,
            ServerPosition server,
            @Nullable ScriptTarget target,
            @Nullable Refusal acrossSlices,
            SharedTables.@Nullable Identity identity)
            implements DatabaseResult {}

    @JsonTypeName("table-cut")
    record TableCut(List<KeySlice> slices) implements DatabaseResult {}

    /**
     * One read of a slice.
     *
     * @param rows how many the checksum covers
     * @param digest of those of them that the job compares
     * @param guardSum of the same rows, if they were hashed on MySQL
     */
    @JsonTypeName("slice-read")
    record SliceRead(
            long rows,
            String sha256,
            Digest digest,
            @Nullable Long guardSum) implements DatabaseResult {
        public SliceRead(long rows, String sha256, Digest digest) {
            this(rows, sha256, digest, null);
        }
    }

    /**
     * A read of a table that is a source. The ledger keeps each shard's last.
     *
     * @param reading names the table, and how the job reads it
     * @param number rises with each of the shard's surveys
     * @param content the slices' name in the evidence. Beside a refusal they are earlier ones, which only give bounds.
     * @param rows the digest of all rows, if they were hashed
     */
    @JsonTypeName("surveyed")
    record Surveyed(
            String reading,
            long number,
            @Nullable String content,
            @Nullable Refusal refusal,
            @Nullable Digest rows) implements DatabaseResult {}

    /**
     * The table to which a shard's address has last led. The ledger keeps it under the rule {@code origin}.
     *
     * @param revision of the job, whose address for the shard may have been another than the caller's
     * @param identity the exact one of {@link SharedTables.Identity}
     * @param lasting the other one; empty once the address has led nowhere, and absent before format 13
     */
    @JsonTypeName("table-reached")
    record TableReached(
            String address,
            String revision,
            String identity,
            @Nullable String lasting) implements DatabaseResult {}

    /** {@code identity} is null if the address leads to no table now. */
    @JsonTypeName("table-found")
    record TableFound(SharedTables.@Nullable Identity identity) implements DatabaseResult {}

    /** Names in the evidence. */
    @JsonTypeName("slices-saved")
    record SlicesSaved(String slices, @Nullable String script) implements DatabaseResult {}
}
