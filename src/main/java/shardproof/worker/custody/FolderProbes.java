package shardproof.worker.custody;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import shardproof.common.Code;
import shardproof.job.ArchivePaths;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.local.LocalIds;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;
import shardproof.task.Result;

/** The tasks that ask about a folder which may no longer be one of the job's. */
final class FolderProbes {
    private FolderProbes() {}

    static CustodyResult.FolderIds name(CustodyTask.NameFolders task) throws IOException {
        Map<String, String> ids = new TreeMap<>();
        for (String folder : task.folders()) {
            ArchiveProbes.ask(() -> LocalIds.ofFolderAnywhere(folder)).ifPresent(id -> ids.put(folder, id));
        }
        return new CustodyResult.FolderIds(ids);
    }

    static Result.Named findFile(CustodyTask.FindFile task, Store store) throws IOException {
        return ArchiveProbes.ask(() -> {
            // A folder that is not mounted looks empty.
            if (!ProofRunner.isAt(store, task.folder(), task.places())) {
                throw ArchiveProbes.refuse(Code.PLACE_DIFFERS, task.folder() + ": a worker finds it in another store");
            }
            List<String> found = new ArrayList<>();
            ArchivePaths except = task.except();
            if ((except == null || !except.hasAllOf(task.folder())) && !store.lacks(task.folder())) {
                store.listing().visit(task.folder(), PathRange.ALL, file -> {
                    if (except == null || !except.has(file.path())) {
                        found.add(file.path());
                    }
                    return found.isEmpty();
                });
            }
            return new Result.Named(found);
        });
    }
}
