package shardproof.rules;

import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.reconcile.Digest;

/**
 * What today's reader finds in the released source files that are still there. The release may rest on an earlier
 * reader's mistake or a revoked worker's word, and these files may then be the only copy of what the archive lacks.
 *
 * @param fault the first fault that lies in the files
 * @param otherContent says which files have another checksum than the release's manifest gives them
 * @param rows the digest of the rows, if every released file is there and was read
 */
public record Rereading(
        @Nullable Refusal fault,
        List<String> otherContent,
        @Nullable Digest rows) {

    /** Why the released digest cannot be taken for these files; null if it can. The job now says {@code asked}. */
    public @Nullable Refusal contradiction(Decision.Source released, Job.Source asked) {
        // The settings may have been edited for a later wave, whose files have other columns.
        boolean byEdit = fault != null
                && fault.code() == Code.COLUMNS_DIFFER
                && !asked.settings().equals(released.export().settings());
        if (fault != null && !byEdit) {
            return refusal(fault.code(), fault.reason());
        }
        if (!otherContent.isEmpty()) {
            return refusal(Code.FILE_UNSTABLE, "under the same version, " + String.join("; ", otherContent));
        }
        return rows == null || rows.equals(released.rows())
                ? null
                : refusal(Code.RELEASED_TERMS_DIFFER, "they now give other rows");
    }

    private static Refusal refusal(Code code, String finding) {
        return new Refusal(
                code, "the released source files do not bear out their release, so delete no more of them: " + finding);
    }
}
