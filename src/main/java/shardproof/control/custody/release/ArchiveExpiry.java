package shardproof.control.custody.release;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.custody.proof.ExpiryDates;
import shardproof.control.listing.Findings;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.tasks.ManifestInspector;
import shardproof.control.tasks.SecondLook;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.ledger.VerdictCommand;
import shardproof.rules.Decision;
import shardproof.rules.ReleaseRule;
import shardproof.task.ProbeTask;
import shardproof.task.Result;

/**
 * Asks the store whether it means to delete any of the archive's files.
 *
 * @param caller who is named if a verdict is voided, because a listed file turns out to be gone
 */
public record ArchiveExpiry(Session session, String caller) {
    /**
     * For each of the shards that has one, the file of {@code basis}'s archive that expires first.
     *
     * @param needsEvidence whether it also fails on a store that answers, but does not show its lifetimes
     */
    public CompletableFuture<Map<Integer, ReleaseRule.Expiring>> ask(
            Decision.Basis basis, List<Integer> shards, boolean needsEvidence) {
        SecondLook look = SecondLook.at(session, FileRole.ARCHIVE);
        return ask(
                        basis.archiveNode(),
                        basis.archivePages(),
                        shards,
                        needsEvidence,
                        needsEvidence,
                        needsEvidence ? look : look.waived())
                .thenApply(dates -> {
                    for (Result.Trouble trouble : dates.untold()) {
                        if (needsEvidence || !showsNoLifetimes(trouble)) {
                            throw new TaskFailedException(trouble);
                        }
                    }
                    return dates.first();
                });
    }

    /**
     * All that the store tells of any node's files. No deletion follows, so the folders around the two sides may be closed.
     *
     * @param eachFile see {@link ProbeTask.Expiry}
     */
    public CompletableFuture<ExpiryDates> askAlone(String node, int pages, List<Integer> shards, boolean eachFile) {
        return ask(node, pages, shards, false, eachFile, SecondLook.at(session, FileRole.ARCHIVE));
    }

    private static boolean showsNoLifetimes(Result.Trouble trouble) {
        return trouble instanceof Result.Refused refused
                && refused.refusals().stream().allMatch(each -> each.code() == Code.ARCHIVE_EXPIRES);
    }

    private CompletableFuture<ExpiryDates> ask(
            String node, int pages, List<Integer> shards, boolean permitsDeletion, boolean eachFile, SecondLook look) {
        var question =
                new ProbeTask.Expiry(node, shards, 0, ManifestInspector.parts(pages), permitsDeletion, null, eachFile);
        return ExpiryDates.ask(look, question, permitsDeletion).thenCompose(dates -> requirePresent(dates, shards));
    }

    /** No listing will ever void the verdict for a file that is listed but gone. Its scan goes first, or the next run would pass on it again. */
    private CompletableFuture<ExpiryDates> requirePresent(ExpiryDates found, List<Integer> shards) {
        String path = found.absent();
        if (path == null) {
            return completedFuture(found);
        }
        Refusal finding = ExpiryDates.absence(path);
        return Findings.reportPath(session, path, finding)
                .thenCompose(done -> session.commit(new VerdictCommand.Invalidate(
                        session.job.name(),
                        shards.stream()
                                .filter(shard -> shard < session.job.shardCount())
                                .toList(),
                        finding.reason(),
                        session.environment.stamp(caller))))
                .thenApply(done -> {
                    throw new TaskFailedException(Result.Refused.finding(finding));
                });
    }
}
