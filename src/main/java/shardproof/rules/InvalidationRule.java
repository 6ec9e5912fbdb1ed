package shardproof.rules;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;

/** Which verdicts a change voids. */
public final class InvalidationRule {
    private InvalidationRule() {}

    /** The side whose change ends a shard's generation. */
    public enum Change {
        NONE,
        SOURCE,
        ARCHIVE
    }

    /**
     * The digest by which a listed source counts. Released files may disappear, and none may come or change.
     *
     * @param uncovered whether the listing has a data file that the last release does not cover at this version
     */
    public static Digest sourceFiles(ShardState state, Digest listed, boolean uncovered) {
        Release release = state.release();
        return release == null || uncovered ? listed : release.source().files();
    }

    /**
     * What a listing means for a shard. Any archive file can hold any key, so an archive's change concerns every shard,
     * unless the new files have been read and so are known to hold no row of this one.
     *
     * @param source null if the source was not listed
     * @param archiveChanged whether any archive file differs from the last listing
     * @param archiveFiles under {@code live}, by shard, the digest of the files that hold its rows; null while some
     * file is unread, which decides nothing and lets nothing pass
     */
    public static Change byListing(
            ShardState state,
            int shard,
            @Nullable Digest source,
            boolean archiveChanged,
            boolean live,
            @Nullable List<Digest> archiveFiles) {
        if (source != null && !source.equals(state.sourceFiles())) {
            return Change.SOURCE;
        }
        boolean changed = live ? archiveFiles != null && otherFiles(state, shard, archiveFiles) : archiveChanged;
        return changed ? Change.ARCHIVE : Change.NONE;
    }

    /**
     * Whether released files are back that an earlier listing lacked, as after a failed mount. A verdict from that time
     * has not held them against the release.
     */
    public static boolean byReturn(ShardState state, @Nullable Long dataFiles) {
        Long before = state.dataFiles();
        return state.sourceIsReleased() && before != null && dataFiles != null && dataFiles > before;
    }

    private static boolean otherFiles(ShardState state, int shard, List<Digest> archiveFiles) {
        Decision.Basis standing = state.standing();
        if (standing == null) {
            return false;
        }
        Decision.Offences offences = Objects.requireNonNull(state.decision()).offences();
        Digest all = offences == null ? null : offences.allArchiveFiles();
        return !archiveFiles.get(shard).equals(standing.archiveFiles())
                || (all != null && !all.equals(archiveFiles.stream().reduce(Digest.EMPTY, Digest::plus)));
    }

    /**
     * Whether an edit could change a shard's comparison. A new entry of the map cannot change a VERIFIED: a row with
     * its value would have left no shard VERIFIED, or else lies in a late file or was ignored, and the next listing finds it.
     */
    public static boolean byEdit(ShardState state, int shard, Job before, Job after, List<Placing.Move> moves) {
        Placing.Move move = move(before, after, moves);
        // A certificate states the assumptions, but no list of offending keys rests on one.
        boolean agree = state.verdict() == Verdict.MISMATCH
                ? Bindings.agreeButForPlacingAndAssumptions(before, after, shard)
                : Bindings.agreeButForPlacing(before, after, shard);
        if (!agree || move.losing().contains(shard) || move.gaining().contains(shard)) {
            return true;
        }
        return state.verdict() != Verdict.VERIFIED
                && (before.offenderCap() != after.offenderCap()
                        || !Placing.of(before).equals(Placing.of(after)));
    }

    /** Whether an edit gives any value that had a shard another one, or none. Every file must then be read again. */
    public static boolean movesRows(Job before, Job after, List<Placing.Move> moves) {
        return !move(before, after, moves).losing().isEmpty();
    }

    /** A rule without a map placed every value, and nothing shows which of them a later map lacks. */
    private static Placing.Move move(Job before, Job after, List<Placing.Move> moves) {
        return Placing.of(before)
                .moveTo(after, before.mapSha256() == null && after.mapSha256() != null ? List.of() : moves);
    }

    /** Whether a verdict calls keys extra. It is void once other rows are released, or may have been, unknown to it. */
    public static boolean listsExtraKeys(ShardState state) {
        return state.verdict() == Verdict.MISMATCH
                && Objects.requireNonNull(state.decision()).listsExtraKeys();
    }
}
