package shardproof.control.custody.release;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.control.runtime.Futures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.manifest.Page;
import shardproof.rules.Decision;
import shardproof.task.CustodyTask;
import shardproof.task.Result;
import shardproof.task.Task;

/** Finds the files that a release prints: those of its manifest that the gate's own listing shows at their verified versions. */
final class DeletableStep {
    private final Candidates candidates;
    private final Map<Integer, List<String>> pages = new HashMap<>();

    DeletableStep(Candidates candidates) {
        this.candidates = candidates;
    }

    CompletableFuture<?> find(List<Integer> shards, ListingSnapshot listing) {
        return Futures.each(shards, shard -> find(shard, listing).thenAccept(names -> pages.put(shard, names)));
    }

    /** The manifest pages that name them; null unless they were looked for. */
    @Nullable
    List<String> pages(int shard) {
        return pages.get(shard);
    }

    private CompletableFuture<List<String>> find(int shard, ListingSnapshot listing) {
        Decision.Source source = candidates.basis(shard).source();
        if (source.export().readsDatabase()) {
            return completedFuture(List.of());
        }
        if (source.files().equals(listing.digest(shard))
                && source.outsideRows() == 0
                && !candidates.hasReplacedPages(shard)) {
            return completedFuture(source.pages().stream().map(Page::sha256).toList());
        }
        List<Task.Files> listed = List.copyOf(listing.chunks().get(shard));
        return candidates
                .session
                .run(new CustodyTask.Covered(source.pages(), listed, true))
                .thenApply(Result.Named::names);
    }
}
