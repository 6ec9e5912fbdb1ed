package shardproof.worker.compare;

import java.io.IOException;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.Result;
import shardproof.worker.read.InputReader;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.worker.scan.SecondRead;

/** Runs each kind of {@link CompareTask}. */
public final class CompareRunner {
    private CompareRunner() {}

    public static Result run(CompareTask<?> any, TaskContext context, TaskStores stores, InputReader reader)
            throws IOException {
        Reconciliations reconciliations = new Reconciliations(context, stores.scratch(), stores.evidence());
        SecondRead secondRead = new SecondRead(context, stores, reader);
        return switch (any) {
            case CompareTask.Extract task -> secondRead.extract(task);
            case CompareTask.CountCollisions task -> secondRead.countCollisions(task);
            case CompareTask.SumLater task -> new LaterRows(context, stores, reader).sum(task);
            case CompareTask.ListLater task -> new LaterRows(context, stores, reader).list(task.later());
            case CompareTask.FindLater task -> new LaterSearch(context, stores, reader, task).run();
            case CompareTask.NameKeys task -> new LaterRows(context, stores, reader).name(task);
            case CompareTask.CheckUnique task -> reconciliations.checkUnique(task);
            case CompareTask.LocateKeys task -> reconciliations.locate(task);
            case CompareTask.Regroup task -> reconciliations.regroup(task);
            case CompareTask.Merge task -> reconciliations.merge(task);
            case CompareTask.Compare task -> reconciliations.compare(task);
            case CompareTask.Decode task -> reconciliations.decode(task);
            case CompareTask.Pack task ->
                new CompareResult.Collected(stores.scratch().pack(task.objects(), task.whole()));
            case CompareTask.Collect task -> reconciliations.collect(task);
            case CompareTask.Join task -> reconciliations.join(task);
        };
    }
}
