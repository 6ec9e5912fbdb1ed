package shardproof.rules;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;

/**
 * How a shard's archive could hold the rows of another job's release, by the counts alone. A release keeps no keys, so
 * once every file is rewritten only its digest tells its rows from those of another table with the same columns.
 */
public enum ReleasedCopy {
    /** The archive has those rows and no others, and the source lacks some. */
    ALONE,
    /** It has those rows, and the source's beside them. */
    BESIDE_SOURCE,
    NONE;

    public static ReleasedCopy of(Job job, Release release, long sourceRows, long archiveRows) {
        long released = release.source().rows().count();
        if (release.terms() == null
                || !job.columns().containsAll(release.terms().columns())
                || released == 0) {
            return NONE;
        }
        if (archiveRows == released) {
            return ALONE;
        }
        return archiveRows == released + sourceRows ? BESIDE_SOURCE : NONE;
    }

    /**
     * Whether reads of a job's archive have failed to show its released rows, though its files may be listed as before.
     * Another archive of the same columns could then have their only copy.
     */
    public static boolean originalIsDamaged(List<ShardState> shards, @Nullable String doubt) {
        return doubt != null
                || shards.stream()
                        .filter(state -> state.release() != null)
                        // A later void does not make up for a failure.
                        .flatMap(state -> Stream.ofNullable(state.decision()))
                        .anyMatch(last -> last.verdict() != Verdict.VERIFIED);
    }

    /**
     * The same for rows that were certified for deletion. Their source may well be absent or have a bad file, which says
     * nothing of the archive. Then only another shard's refusal can show a bad archive file, which may hold any shard's rows.
     */
    public static boolean certifiedIsDamaged(Job job, List<ShardState> shards, List<Permit> permits) {
        Layout layout = new Layout(job);
        boolean badFile = shards.stream()
                .flatMap(state -> Stream.ofNullable(state.decision()))
                .anyMatch(last -> hasBadFile(last) && !blamesSource(last, layout));
        return (badFile && !permits.isEmpty())
                || permits.stream()
                        .filter(permit -> permit.shard() < shards.size())
                        .flatMap(permit ->
                                Stream.ofNullable(shards.get(permit.shard()).decision()))
                        .anyMatch(last -> last.verdict() != Verdict.VERIFIED && !blamesSource(last, layout));
    }

    private static boolean hasBadFile(Decision last) {
        return last.code() != null && last.code().isOfAFilesBytes();
    }

    /** The ledger keeps a bad file's path only in the reason. One that does not clearly name the source is the archive's. */
    private static boolean blamesSource(Decision last, Layout layout) {
        String reason = String.valueOf(last.reason());
        return last.code() == Code.SOURCE_ABSENT
                || (hasBadFile(last)
                        && !reason.contains(layout.archiveRoot())
                        && layout.sourceRoots().stream().anyMatch(reason::contains));
    }

    /**
     * Whether the digests, taken as the release's was, bear the counts out.
     *
     * @param beside of the source under {@link #BESIDE_SOURCE}, and otherwise empty
     */
    public static boolean isProved(Release release, Digest beside, Digest archive) {
        return archive.equals(release.source().rows().plus(beside));
    }
}
