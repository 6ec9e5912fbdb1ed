package shardproof.control.custody.release;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.job.Locations;
import shardproof.manifest.Page;
import shardproof.manifest.PageList;
import shardproof.store.Stores;
import shardproof.task.CustodyTask;

/** Finds the names by which new obligations know their local source folders, for {@link RenamedSources}. */
final class SourceFolderIds {
    private final Candidates candidates;
    private final Map<String, String> ids = new HashMap<>();

    SourceFolderIds(Candidates candidates) {
        this.candidates = candidates;
    }

    CompletableFuture<?> find() {
        List<String> folders = candidates.shards().stream()
                .flatMap(shard -> folderOf(shard).stream())
                .filter(folder -> !ids.containsKey(folder))
                .distinct()
                .toList();
        return folders.isEmpty()
                ? CompletableFuture.completedFuture(ids)
                : candidates.objectIfFailed(
                        candidates.shards(),
                        candidates
                                .session
                                .run(new CustodyTask.NameFolders(folders))
                                .thenAccept(found -> ids.putAll(found.ids())));
    }

    /** Null if the folder is gone, or would not tell the source's files from the archive's. */
    @Nullable
    String of(int shard) {
        return folderOf(shard).map(ids::get).orElse(null);
    }

    private Optional<String> folderOf(int shard) {
        List<Page> pages = candidates.basis(shard).source().pages();
        String archive = Locations.topFolder(candidates.session.job.archivePath());
        return pages.isEmpty() || candidates.export(shard).readsDatabase()
                ? Optional.empty()
                : Optional.of(PageList.folderOf(pages))
                        .filter(folder -> !Stores.isRemote(folder) && !Locations.overlap(folder, archive));
    }
}
