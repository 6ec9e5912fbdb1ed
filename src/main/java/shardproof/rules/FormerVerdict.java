package shardproof.rules;

import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.manifest.Page;
import shardproof.reconcile.Digest;

/**
 * A VERIFIED under a job file that has since been edited. Its source may have been deleted on its certificate, and
 * today's job file says nothing of the columns that it had.
 *
 * @param rows null if they are not known
 * @param pages of the source; null if only the manifest knows them
 */
public record FormerVerdict(
        String manifest, @Nullable Digest rows, @Nullable List<Page> pages, Job.Source export, Terms terms) {

    /** Whether a later VERIFIED has found the same rows in the archive, or the same files still in the source. */
    boolean givesWayTo(Decision.Basis later) {
        return later.manifest().equals(manifest)
                || later.source().rows().equals(rows)
                || later.source().pages().equals(pages);
    }
}
