package shardproof.rules;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.reconcile.Digest;
import shardproof.row.Column;

/**
 * What today's reader finds in the released source files that are still there. The release may rest on an earlier
 * reader's mistake or a revoked worker's word, and these files may then be the only copy of what the archive lacks.
 *
 * @param fault the first fault that lies in the files
 * @param unread why some of them could not be listed or read
 * @param otherContent says which files have another checksum than the release's manifest gives them
 * @param rows the digest of the rows, if every released file is there and was read
 */
public record Rereading(
        @Nullable Refusal fault,
        @Nullable Refusal unread,
        List<String> otherContent,
        @Nullable Digest rows) {

    /** Why the released digest cannot be taken for these files; null if it can. The job now says {@code asked}. */
    public @Nullable Refusal contradiction(Decision.Source released, Job.Source asked) {
        if (fault != null && !editExplains(fault, released, asked)) {
            return refusal(fault.code(), fault.reason());
        }
        if (!otherContent.isEmpty()) {
            return refusal(Code.FILE_UNSTABLE, "under the same version, " + String.join("; ", otherContent));
        }
        return rows == null || rows.equals(released.rows())
                ? null
                : refusal(Code.RELEASED_TERMS_DIFFER, "they now give other rows");
    }

    /** Why files that contradict nothing so far may yet do so; null if all were read. */
    public @Nullable Refusal doubt() {
        String until = "no more released files are printed until they can be read again";
        if (fault != null) {
            return fault.withReason(until + ", so give this shard's source its former settings: " + fault.reason());
        }
        return unread == null ? null : unread.withReason(until + ": " + unread.reason());
    }

    /** Nothing dates such a trace, and an earlier version may have overlooked it. */
    public static Refusal mayBeOfRelease(Refusal unfinished) {
        return unfinished.withReason(
                "the released export may be the unfinished one, so delete no more until that is ruled out: "
                        + unfinished.reason());
    }

    /**
     * The columns that a release's digest may have as NULL though a folder of its files holds them: those that the job has
     * gained since, and the optional ones if only a version that ignored such folders has read all the files.
     */
    public static List<String> unreadInFolders(Release release, Job job) {
        Terms terms = release.terms();
        return Column.names(job.columns().stream()
                .filter(column -> terms != null
                        && (!terms.columns().contains(column)
                                || (release.borneOut() == null
                                        && terms.optional().contains(column.name()))))
                .toList());
    }

    /** The job's columns that a release's digest has as absent from every file. */
    public static List<String> addedSince(Release release, Job job) {
        Terms terms = release.terms();
        return Column.names(job.columns()).stream()
                .filter(column ->
                        terms != null && !Column.names(terms.columns()).contains(column))
                .toList();
    }

    /** What was found while all of a release's files were there, and can no longer be seen. */
    public static @Nullable Refusal earlierFinding(Release release, Decision.Source standIn) {
        return Boolean.FALSE.equals(release.borneOut())
                        && standIn.rows().equals(release.source().rows())
                ? new Refusal(Code.RELEASED_TERMS_DIFFER, "they gave other rows while all of them were there")
                : null;
    }

    /** The settings may have been edited for a later wave, whose files have fewer columns, other names or another format. */
    private static boolean editExplains(Refusal fault, Decision.Source released, Job.Source asked) {
        SideSettings then = released.export().settings();
        SideSettings now = asked.settings();
        if (!Objects.equals(now.csv(), then.csv())) {
            return true;
        }
        if (fault.code() == Code.VALUE_INVALID) {
            return !(now.units().equals(then.units()) && now.nulls().equals(then.nulls()));
        }
        return fault.code() == Code.COLUMNS_DIFFER
                && !(now.names().equals(then.names()) && now.uncompared().containsAll(then.uncompared()));
    }

    private static Refusal refusal(Code code, String finding) {
        return new Refusal(
                code, "the released source files do not bear out their release, so delete no more of them: " + finding);
    }
}
