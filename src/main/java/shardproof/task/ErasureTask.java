package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.manifest.Page;
import shardproof.reconcile.Digest;
import shardproof.workstore.Ref;

/** Lists and sums up what erasures take from an archive, and splits digests by tenant. */
public sealed interface ErasureTask<R extends Result> extends ProofTask<R> {
    /**
     * Finds what some erasures change in the picked rows, beyond those that the pick applies. It reads only the files whose
     * paths and statistics admit a selected row.
     */
    @JsonTypeName("sum-selected")
    record SumSelected(List<Stored> scans, ProofTask.Pick pick, List<StoredSelector> added)
            implements ErasureTask<SelectedSums>, Kept<SelectedSums> {}

    /**
     * Reads the compared rows of some shards again, and sums the picked ones up by tenant.
     *
     * @param byFile whether each file's rows stay apart, which only {@link FitTallies} understands
     */
    @JsonTypeName("sum-tenants")
    record SumTenants(List<Stored> scans, ProofTask.Pick pick, List<Integer> shards, boolean byFile)
            implements ErasureTask<TenantSums>, Kept<TenantSums> {}

    /** Adds up some parts of {@link TenantSums} into one. */
    @JsonTypeName("merge-tenants")
    record MergeTenants(List<Ref> parts) implements ErasureTask<TenantSums> {}

    /** Stores the entries of the rows that a selection picks, hashed with {@code key}. The {@code ranges} are columns of the job. */
    @JsonTypeName("list-selected")
    record ListSelected(
            List<Stored> scans, ProofTask.Reading reading, StoredSelector selection, String key, List<String> ranges)
            implements ErasureTask<ListedPieces> {
        @Override
        public String toString() {
            return "list of " + selection.erasure();
        }
    }

    /**
     * Stores the entries of a list whose rows are in the archive and in the job's range, as accepted ones.
     *
     * @param tenants as text, those whose rows are accepted, besides all rows of the {@code shards}
     */
    @JsonTypeName("list-accepted")
    record ListAccepted(
            List<Stored> scans,
            ProofTask.Reading reading,
            StoredSelector list,
            List<Integer> shards,
            List<String> tenants)
            implements ErasureTask<ListedPieces> {}

    /** Stores, as accepted ones, entries of the rows that a new list would take although its selection has not picked them. */
    @JsonTypeName("list-unselected")
    record ListUnselected(List<Stored> scans, ProofTask.Reading reading, StoredSelector list, StoredSelector selection)
            implements ErasureTask<ListedPieces> {}

    /** Stores and names one {@link ListIndex} with the sections of some others, and with further pieces. */
    @JsonTypeName("store-list")
    record StoreList(List<String> indexes, List<ListIndex.Section> further) implements ErasureTask<Result.Named> {}

    /** Stores a tally in the evidence and names it, unless it does not add up to {@code rows}. */
    @JsonTypeName("store-tally")
    record StoreTally(Addends addends, Digest rows) implements ErasureTask<Result.Named> {}

    /**
     * Finds the tally that differs from the archive in the fewest tenants. The last one wins a tie.
     *
     * @param archive one for each shard that may hold the tallies' tenants
     * @param accepted as text, the tenants that are taken as they are now
     */
    @JsonTypeName("compare-tallies")
    record CompareTallies(List<Addends> archive, List<String> tallies, List<String> accepted)
            implements ErasureTask<ClosestTally> {}

    /**
     * Stores and names a tally of a verdict's {@code rows} that is right for all tenants but those {@code accepted}, if the files that
     * differ from its manifest all lie in their folders.
     *
     * @param node lists the archive as the verdict found it
     * @param now list it as it is
     * @param kept the rows at the paths that the node lists
     */
    @JsonTypeName("infer-tally")
    record InferTally(String node, List<Page> now, Addends kept, Digest rows, List<String> accepted)
            implements ErasureTask<Result.Named> {}

    /** Names those of the tallies in which each tenant has its rows of {@code rest}, and its {@code later} ones of some files. */
    @JsonTypeName("fit-tallies")
    record FitTallies(Addends rest, Addends later, List<String> tallies) implements ErasureTask<Result.Named> {}

    /**
     * One shard's tally, as a sum of parts.
     *
     * @param base a tally in the evidence
     * @param summaries those of an archive, whose tenants count in the place of a base
     * @param plus the parts of some {@link TenantSums}
     * @param minus those of {@link SelectedSums#tenants}
     */
    record Addends(
            int shard, String hashKey, @Nullable String base, List<Ref> summaries, List<Ref> plus, List<Ref> minus) {
        public Addends(int shard, String hashKey, @Nullable String base, List<Ref> plus, List<Ref> minus) {
            this(shard, hashKey, base, List.of(), plus, minus);
        }

        @Override
        public String toString() {
            return "tally of shard " + shard;
        }
    }
}
