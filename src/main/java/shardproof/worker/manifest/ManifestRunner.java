package shardproof.worker.manifest;

import java.io.IOException;
import shardproof.task.ManifestTask;
import shardproof.task.Result;
import shardproof.worker.compare.Reconciliations;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.worker.scan.ShardFiles;

/** Runs each kind of {@link ManifestTask}. */
public final class ManifestRunner {
    private ManifestRunner() {}

    public static Result run(ManifestTask<?> any, TaskContext context, TaskStores stores) throws IOException {
        Manifests manifests = new Manifests(context, stores.scratch());
        return switch (any) {
            case ManifestTask.WritePages task ->
                new Reconciliations(context, stores.scratch(), stores.evidence()).writePages(task);
            case ManifestTask.SumFiles task -> ShardFiles.sum(task, context, stores);
            case ManifestTask.Seal task -> manifests.seal(task);
            case ManifestTask.Inspect task -> manifests.inspect(task);
            case ManifestTask.InspectObjects task -> manifests.inspect(task);
            case ManifestTask.Diff task -> manifests.diff(task);
            case ManifestTask.CrossCheck task -> new CrossCheck(context, manifests).run(task);
        };
    }
}
