package shardproof.rules.custody;

import com.google.common.collect.Comparators;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.reconcile.Digest;

/**
 * What a search of an archive has shown of one shard's open obligations.
 *
 * @param open oldest first, without blanks
 * @param proved the ids of those that were found, by themselves or by an heir
 * @param whole the obligation or heir whose digest is that of all the shard's rows, in the job's present columns
 * @param archiveRows how many rows the shard has; null if it has left the job
 * @param changedFiles names the files that have changed since the last proof, if the shard {@link #differs}
 * @param misread whether some rows give their digest only if Trino's timestamps are read as 0.6.0 read them
 * @param erasing whether the rows give {@code whole} only once the open erasures are carried out
 * @param erased whether the shard holds rows in whose place an act has put others. A released one must hold just those.
 */
public record OwedRows(
        int shard,
        List<Obligation> open,
        Set<String> proved,
        @Nullable Provable whole,
        @Nullable Long archiveRows,
        String changedFiles,
        boolean misread,
        boolean erasing,
        Erased erased) {
    /** What has become of the rows that acts have taken, from the best to the worst. */
    public enum Erased {
        GONE,
        /** The shard has late rows, and nothing tells them from those. */
        UNTOLD,
        /** The records themselves may have some, after {@link FormerWithdrawals}. */
        MAYBE_OWED,
        BACK
    }

    public OwedRows(
            int shard,
            List<Obligation> open,
            Set<String> proved,
            @Nullable Provable whole,
            @Nullable Long archiveRows,
            String changedFiles) {
        this(shard, open, proved, whole, archiveRows, changedFiles, false, false, Erased.GONE);
    }

    public List<Obligation> unproved() {
        return open.stream().filter(each -> !proved.contains(each.id())).toList();
    }

    /** The first release that was not found. */
    public @Nullable Obligation lostRelease() {
        return unproved().stream().filter(OwedRows::isRelease).findFirst().orElse(null);
    }

    /** Whether a released shard has lost rows, or has gained some that no verdict covers. */
    public boolean differs() {
        return lostRelease() != null || hasOtherRows();
    }

    /** Whether the shard's rows are outdated, or it is released and all its rows together are those of no obligation or heir. */
    public boolean hasOtherRows() {
        return erased == Erased.BACK || (archiveRows != null && !isWhole() && isReleased());
    }

    boolean isReleased() {
        return open.stream().anyMatch(OwedRows::isRelease);
    }

    public OwedRows withChangedFiles(String names) {
        return new OwedRows(shard, open, proved, whole, archiveRows, names, misread, erasing, erased);
    }

    /** The same, unless it knows worse of the erased rows. */
    public OwedRows atBest(Erased other) {
        return new OwedRows(
                shard,
                open,
                proved,
                whole,
                archiveRows,
                changedFiles,
                misread,
                erasing,
                Comparators.max(erased, other));
    }

    private boolean isWhole() {
        Digest rows = whole == null ? null : whole.digest();
        return rows != null && (erasing || Long.valueOf(rows.count()).equals(archiveRows));
    }

    private static boolean isRelease(Obligation obligation) {
        return obligation.kind() == Obligation.Kind.RELEASE;
    }
}
