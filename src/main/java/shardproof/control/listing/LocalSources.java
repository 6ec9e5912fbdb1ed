package shardproof.control.listing;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.ledger.VerdictCommand;
import shardproof.manifest.Page;
import shardproof.rules.Decision;
import shardproof.task.ScanTask;

/**
 * Reads a shard's local source files again before they may be deleted. A local file's version can miss a write, as one
 * through a memory map, and that row's only copy would go with the file.
 */
public final class LocalSources {
    private LocalSources() {}

    /** Voids the shard if a file has other bytes than were verified, and fails if one cannot be read. */
    public static CompletableFuture<Void> confirm(Session session, int shard, Decision.Source source, String caller) {
        List<Page> local = source.pages().stream()
                .filter(page -> page.span().first().startsWith("/"))
                .toList();
        return Futures.each(
                        local,
                        page -> session.run(new ScanTask.Reread(List.of(page)))
                                .thenCompose(changed -> changed.names().isEmpty()
                                        ? Futures.done()
                                        : discard(
                                                session,
                                                shard,
                                                page,
                                                changed.names().getFirst(),
                                                caller)))
                .thenRun(() -> {});
    }

    /** The scan goes first, or the next run would pass the shard on it again. */
    private static CompletableFuture<Void> discard(Session session, int shard, Page page, String path, String caller) {
        String cause = path + " was changed, though its size and times are the same";
        return session.forgetObjects(Set.of(page.sha256()))
                .thenCompose(forgotten -> session.commit(new VerdictCommand.Invalidate(
                        session.job.name(), List.of(shard), cause, session.environment.stamp(caller))));
    }
}
