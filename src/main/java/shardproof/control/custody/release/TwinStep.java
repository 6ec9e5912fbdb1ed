package shardproof.control.custody.release;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.manifest.Page;
import shardproof.store.Stores;
import shardproof.task.CustodyTask;

/** Stops a shard whose stores lack a count or an assumption, or whose archive is seen to be its source under another name. */
record TwinStep(Candidates candidates) {
    CompletableFuture<?> inspect() {
        return candidates.objectIfFailed(candidates.shards(), findSameFiles().thenCompose(done -> applyRule()));
    }

    private CompletableFuture<Void> applyRule() {
        return candidates.request.certificateOnly()
                ? Futures.done()
                : StoreEvidence.gather(candidates.session, Maps.toMap(candidates.shards(), candidates::basis))
                        .thenAccept(evidence -> candidates
                                .shards()
                                .forEach(shard -> candidates.object(
                                        shard,
                                        evidence.ofDeletion(
                                                shard,
                                                candidates.before.shard(shard).sourceIsReleased()))));
    }

    /** A second mount of one file shows its inode and its times, and no assumption outweighs that. */
    private CompletableFuture<Void> findSameFiles() {
        List<Page> local = candidates.shards().stream()
                .flatMap(shard -> candidates.basis(shard).source().pages().stream())
                .filter(page -> !Stores.isRemote(page.span().first()))
                .toList();
        if (local.isEmpty() || Stores.isRemote(candidates.session.job.archivePath())) {
            return Futures.done();
        }
        var search = new CustodyTask.Recognize(
                local,
                List.of(),
                List.of(),
                candidates.archiveNodes(),
                CustodyTask.Recognize.By.LOCAL_VERSION,
                null,
                List.of());
        return candidates
                .session
                .run(search)
                .thenAccept(found ->
                        found.paths().stream().findFirst().ifPresent(path -> candidates.objectToAll(sameFile(path))));
    }

    private static Refusal sameFile(String path) {
        return Refusal.at(
                Code.SIDES_OVERLAP,
                path,
                "has the content, the inode and the times of a source file, so it may be that file under"
                        + " another name. If it is a copy, as in a snapshot, write the archive's files anew");
    }
}
