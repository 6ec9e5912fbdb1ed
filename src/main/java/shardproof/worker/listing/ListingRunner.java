package shardproof.worker.listing;

import java.io.IOException;
import java.util.List;
import shardproof.task.ListingTask;
import shardproof.task.Result;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;

/** Runs each kind of {@link ListingTask}. */
public final class ListingRunner {
    private ListingRunner() {}

    public static Result run(ListingTask<?> any, TaskContext context, TaskStores stores) throws IOException {
        return switch (any) {
            case ListingTask.ListFiles task -> new Lister(context, stores.scratch(), task).run();
            case ListingTask.ResolveTable _ -> new TablePlanner(context, stores.scratch()).resolve();
            case ListingTask.PlanTable task -> new TablePlanner(context, stores.scratch()).plan(task);
            case ListingTask.Locate task -> context.places.locate(task);
            case ListingTask.FindAbsent task ->
                new Result.Named(
                        Lister.refusing(() -> context.store.lacks(task.folder())) ? List.of(task.folder()) : List.of());
            case ListingTask.Split task -> FileLists.split(stores.scratch(), task);
        };
    }
}
