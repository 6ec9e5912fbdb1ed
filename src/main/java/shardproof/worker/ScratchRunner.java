package shardproof.worker;

import java.io.IOException;
import java.util.Set;
import shardproof.task.Result;
import shardproof.task.ScratchTask;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;

/** Runs each kind of {@link ScratchTask}. */
final class ScratchRunner {
    private ScratchRunner() {}

    static Result run(ScratchTask<?> any, TaskContext context, TaskStores stores) throws IOException {
        return switch (any) {
            case ScratchTask.Sweep task -> {
                Set<String> live = Set.copyOf(task.live());
                yield new Result.Named(stores.scratch().dead(task.prefix(), name -> {
                    context.counters.listed(1);
                    return live.contains(name);
                }));
            }
            case ScratchTask.Delete task -> {
                stores.scratch().delete(task.names());
                yield new Result.Done();
            }
        };
    }
}
