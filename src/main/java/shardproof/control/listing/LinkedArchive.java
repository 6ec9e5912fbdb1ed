package shardproof.control.listing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import shardproof.control.session.Futures;
import shardproof.control.session.Session;
import shardproof.control.session.TaskFailures;
import shardproof.job.FileRole;
import shardproof.ledger.JobState;
import shardproof.manifest.Page;
import shardproof.reconcile.Digest;
import shardproof.rules.UnlinkRule;
import shardproof.store.Stores;
import shardproof.task.Task;

/** Gathers the facts for the {@link UnlinkRule}. Any step that fails leaves the listing as it is, and so voids. */
record LinkedArchive(Session session, ListingSnapshot listing) {
    /** The digest by which the listed archive counts. */
    CompletableFuture<Digest> digest() {
        JobState state = listing.state();
        Digest listed = listing.digest(FileRole.ARCHIVE);
        Digest verified = state.archiveFiles();
        if (verified == null
                || verified.equals(listed)
                || verified.count() != listed.count()
                || state.standing().isEmpty()
                || session.job.live()
                || Stores.isRemote(session.job.archivePath())) {
            return completedFuture(listed);
        }
        List<Page> released = state.shards().stream()
                .flatMap(shard -> shard.releases().stream())
                .flatMap(release -> release.source().pages().stream())
                .filter(page -> !Stores.isRemote(page.span().first()))
                .toList();
        if (released.isEmpty()) {
            return completedFuture(listed);
        }
        String node = state.standing().getFirst().archiveNode();
        List<Task.Files> now = listing.chunks().get(FileRole.ARCHIVE).stream()
                .sorted(Comparator.comparing(files -> files.chunk().span().first()))
                .toList();
        CompletableFuture<Boolean> unchanged = session.run(new Task.Unlinked(node, now, released))
                .thenCompose(found -> found.all() ? hasSameBytes(node, now) : completedFuture(false));
        return TaskFailures.ignore(unchanged, false).thenApply(same -> same ? verified : listed);
    }

    /** The scans are kept, so each new version is read once. */
    private CompletableFuture<Boolean> hasSameBytes(String node, List<Task.Files> now) {
        return Housekeeping.planArchive(session, listing)
                .thenCompose(planned -> Futures.each(
                        now,
                        files ->
                                session.scan(files).thenApply(scan -> new Task.Files(scan.chunk(), scan.page(), null))))
                .thenCompose(read -> session.run(Task.Diff.ofNode(node, read, null, Task.Diff.Scope.LOSSES)))
                .thenApply(found -> !found.anyLoss());
    }
}
