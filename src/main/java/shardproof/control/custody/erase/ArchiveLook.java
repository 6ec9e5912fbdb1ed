package shardproof.control.custody.erase;

import static shardproof.control.runtime.Procedures.await;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.control.custody.release.ArchiveFolder;
import shardproof.control.listing.ChangeDetector;
import shardproof.control.listing.Housekeeping;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.task.Result;

/**
 * Lists and scans a job's archive for an act. A listing is not atomic, so during a compaction it can miss rows, or meet them twice.
 * Nothing is therefore recorded that a second look does not bear out.
 */
record ArchiveLook(Session session, ChangeDetector detector, Housekeeping housekeeping, String caller) {
    /** Reads only the files that have changed. Results that it does not use are kept only for others than the {@code owners}. */
    ScannedArchive scan(ListingSnapshot listing, List<Integer> owners) {
        await(housekeeping.plan(listing, owners));
        try {
            await(ArchiveFolder.require(session, listing));
        } catch (TaskFailedException failure) {
            // The next attempt would otherwise use the same results again.
            if (failure.trouble() instanceof Result.Lost lost) {
                await(session.forgetObjects(Set.copyOf(lost.names())));
            }
            throw failure;
        }
        return await(ScannedArchive.of(session, listing));
    }

    ListingSnapshot list() {
        return await(detector.listAndRecord(List.of(FileRole.ARCHIVE), new ChangeDetector.Scope(false, true), caller));
    }

    /** What {@code step} makes of a second look, or {@code unchanged} if that shows the same files. A table's snapshot needs none. */
    <T> T again(ScannedArchive first, T unchanged, Function<ScannedArchive, T> step) {
        ListingSnapshot before = first.sides().listing();
        if (before.tableSnapshot() != null) {
            return unchanged;
        }
        ListingSnapshot now = list();
        if (now.digest(FileRole.ARCHIVE).equals(before.digest(FileRole.ARCHIVE))) {
            return unchanged;
        }
        ScannedArchive second = scan(now, List.of(FileRole.ARCHIVE));
        return second.watch(() -> step.apply(second));
    }

    /** Fails, so that the act starts again, if the files have changed and do not pass the test. */
    void confirm(ScannedArchive first, Function<ScannedArchive, CompletableFuture<Boolean>> test) {
        if (!again(first, true, second -> await(test.apply(second)))) {
            throw new TaskFailedException(
                    Result.Refused.of(new Refusal(Code.FILE_CHANGED, "the archive has changed while it was listed")));
        }
    }
}
