package shardproof.control.listing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.ledger.JobState;
import shardproof.manifest.Page;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.ShardState;
import shardproof.rules.UnlinkRule;
import shardproof.store.Stores;
import shardproof.task.CustodyTask;
import shardproof.task.ManifestTask;
import shardproof.task.Task;

/** Gathers the facts for the {@link UnlinkRule}. Any step that fails leaves the listing as it is, and so voids. */
record LinkedArchive(Session session, ListingSnapshot listing) {
    /** The digest by which the listed archive counts. */
    CompletableFuture<Digest> digest() {
        JobState state = listing.state();
        Digest listed = listing.digest(FileRole.ARCHIVE);
        Digest verified = state.archiveFiles();
        if (verified == null
                || !mayBeUnlinked(verified, listed)
                || state.standing().isEmpty()
                || session.job.live()) {
            return completedFuture(listed);
        }
        List<Page> released = localSources(state.shards());
        if (released.isEmpty()) {
            return completedFuture(listed);
        }
        String node = state.standing().getFirst().archiveNode();
        List<Task.Files> now = listing.chunks().get(FileRole.ARCHIVE).stream()
                .sorted(Comparator.comparing(files -> files.chunk().span().first()))
                .toList();
        return isUnchanged(node, now, released, () -> read(now)).thenApply(same -> same ? verified : listed);
    }

    /** The digest by which the files of a live archive count that hold a shard's rows. Only its own source can be linked to them. */
    CompletableFuture<Digest> digestOf(int shard, Digest listed, Supplier<CompletableFuture<List<Task.Files>>> files) {
        ShardState state = listing.state().shard(shard);
        Decision.Basis standing = state.standing();
        Digest verified = standing == null ? null : standing.archiveFiles();
        if (standing == null || verified == null || !mayBeUnlinked(verified, listed)) {
            return completedFuture(listed);
        }
        List<Page> released = localSources(List.of(state));
        if (released.isEmpty()) {
            return completedFuture(listed);
        }
        CompletableFuture<Boolean> unchanged = files.get()
                .thenCompose(now -> isUnchanged(standing.archiveNode(), now, released, () -> completedFuture(now)));
        return TaskFailures.ignore(unchanged, false).thenApply(same -> same ? verified : listed);
    }

    private boolean mayBeUnlinked(Digest verified, Digest listed) {
        return !verified.equals(listed)
                && verified.count() == listed.count()
                && !Stores.isRemote(session.job.archivePath());
    }

    private static List<Page> localSources(List<ShardState> shards) {
        return shards.stream()
                .flatMap(shard -> shard.releases().stream())
                .flatMap(release -> release.source().pages().stream())
                .filter(page -> !Stores.isRemote(page.span().first()))
                .toList();
    }

    /** @param read gives the same files with their checksums */
    private CompletableFuture<Boolean> isUnchanged(
            String node,
            List<Task.Files> now,
            List<Page> released,
            Supplier<CompletableFuture<List<Task.Files>>> read) {
        CompletableFuture<Boolean> unchanged = session.run(new CustodyTask.Unlinked(node, now, released))
                .thenCompose(found -> found.all()
                        ? read.get()
                                .thenCompose(files -> session.run(
                                        ManifestTask.Diff.ofNode(node, files, null, ManifestTask.Diff.Scope.LOSSES)))
                                .thenApply(differences -> !differences.anyLoss())
                        : completedFuture(false));
        return TaskFailures.ignore(unchanged, false);
    }

    /** The scans are kept, so each new version is read once. */
    private CompletableFuture<List<Task.Files>> read(List<Task.Files> now) {
        return Housekeeping.planArchive(session, listing)
                .thenCompose(planned -> Futures.each(
                        now,
                        files -> session.scan(files)
                                .thenApply(scan -> new Task.Files(scan.chunk(), scan.page(), null))));
    }
}
