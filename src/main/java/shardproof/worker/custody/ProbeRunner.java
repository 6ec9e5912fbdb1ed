package shardproof.worker.custody;

import java.io.IOException;
import java.util.stream.Stream;
import shardproof.task.ProbeTask;
import shardproof.task.Result;
import shardproof.worker.manifest.Manifests;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;

/** Runs each kind of {@link ProbeTask}. */
public final class ProbeRunner {
    private ProbeRunner() {}

    public static Result run(ProbeTask<?> any, TaskContext context, TaskStores stores) throws IOException {
        return switch (any) {
            case ProbeTask.FindTwins task ->
                new TwinSearch(context, new Manifests(context, stores.scratch())).run(task);
            case ProbeTask.ScreenContents task ->
                new TwinSearch(context, new Manifests(context, stores.scratch())).screen(task);
            case ProbeTask.Expiry task -> new ArchiveProbes(context).expiry(task);
            case ProbeTask.FindCold _ ->
                new Result.Named(Stream.ofNullable(ColdObjects.find(context.store, context.job))
                        .toList());
            case ProbeTask.FindReplicas task -> new ArchiveProbes(context).findReplicas(task);
            case ProbeTask.FindSourceFile task -> new ArchiveProbes(context).findSourceFile(task);
            case ProbeTask.Identify task -> new ArchiveProbes(context).identify(task);
        };
    }
}
