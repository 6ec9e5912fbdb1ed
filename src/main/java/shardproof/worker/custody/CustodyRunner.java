package shardproof.worker.custody;

import java.io.IOException;
import shardproof.task.CustodyTask;
import shardproof.task.Result;
import shardproof.worker.manifest.Manifests;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;

/** Runs each kind of {@link CustodyTask}. */
public final class CustodyRunner {
    private CustodyRunner() {}

    public static Result run(CustodyTask<?> any, TaskContext context, TaskStores stores) throws IOException {
        Manifests manifests = new Manifests(context, stores.scratch());
        return switch (any) {
            case CustodyTask.FingerprintFiles task -> manifests.fingerprintFiles(task);
            case CustodyTask.Match task -> manifests.match(task);
            case CustodyTask.CountDeletable task -> manifests.countDeletable(task);
            case CustodyTask.CountDataFiles task -> manifests.countDataFiles(task);
            case CustodyTask.Covered task -> manifests.covered(task);
            case CustodyTask.Recognize task -> new SameFiles(context, manifests).recognize(task);
            case CustodyTask.FindTraits task -> new SourceInspection(context, manifests).traits(task);
            case CustodyTask.FindColumns task -> new SourceInspection(context, manifests).withColumns(task);
            case CustodyTask.FindTables task -> new SourceInspection(context, manifests).tables(task);
            case CustodyTask.Remains task -> new RemainingFiles(context, manifests).run(task);
            case CustodyTask.CutArchive task -> new RemainingFiles(context, manifests).cut(task);
            case CustodyTask.Renamed task -> new RenamedPages(context, manifests).run(task);
            case CustodyTask.Unexplained task -> new RenamedPages(context, manifests).run(task);
            case CustodyTask.InFolders task -> new RenamedPages(context, manifests).run(task);
            case CustodyTask.NameFolders task -> FolderProbes.name(task);
            case CustodyTask.FindFile task -> FolderProbes.findFile(task, context.store);
            case CustodyTask.Unlinked task -> new Unlinks(context, manifests).run(task);
        };
    }
}
