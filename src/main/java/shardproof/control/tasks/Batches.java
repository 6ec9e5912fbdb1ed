package shardproof.control.tasks;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.task.Result;
import shardproof.task.Task;

/**
 * Sends the small tasks that each of thousands of shards has in batches, since handing one out costs more than running it. A task
 * waits for others only while several of its kind are under way, so a lone one loses no time (journal/many-shards.md).
 */
final class Batches {
    /** A step that every shard takes is still shared among so many tasks. */
    private static final int LEAST_BATCHES = 256;

    private static final int FEW_UNDER_WAY = 4;

    private final int size;
    private final Function<Task<?>, CompletableFuture<Result>> schedule;
    private final Map<Class<?>, Line> lines = new HashMap<>();

    private record Waiting(Task<?> task, CompletableFuture<Result> result) {}

    Batches(int shards, Function<Task<?>, CompletableFuture<Result>> schedule) {
        size = shards / LEAST_BATCHES;
        this.schedule = schedule;
    }

    boolean takes(Task<?> task) {
        return size > 1 && LightTasks.isSmallStepOfShard(task);
    }

    CompletableFuture<Result> run(Task<?> task) {
        var added = new Waiting(task, new CompletableFuture<>());
        Line line = lines.computeIfAbsent(task.getClass(), _ -> new Line());
        line.waiting.add(added);
        line.sendIfDue();
        return added.result();
    }

    /** The tasks of one kind. */
    private final class Line {
        private final List<Waiting> waiting = new ArrayList<>();
        private int underWay;

        void sendIfDue() {
            if (waiting.isEmpty() || (waiting.size() < size && underWay >= FEW_UNDER_WAY)) {
                return;
            }
            List<Waiting> batch = List.copyOf(waiting);
            waiting.clear();
            underWay++;
            var _ = send(batch).whenComplete((_, _) -> {
                underWay--;
                sendIfDue();
            });
        }
    }

    private CompletableFuture<?> send(List<Waiting> batch) {
        if (batch.size() == 1) {
            return sendAlone(batch.getFirst());
        }
        return schedule.apply(new Task.Batch(
                        batch.stream().<Task<?>>map(Waiting::task).toList()))
                .thenAccept(answer -> {
                    List<Result> results = ((Result.Each) answer).results();
                    for (int number = 0; number < batch.size(); number++) {
                        batch.get(number).result().complete(results.get(number));
                    }
                })
                .exceptionally(failure -> {
                    for (Waiting each : batch) {
                        var _ = isOutage(failure) ? each.result().completeExceptionally(failure) : sendAlone(each);
                    }
                    return null;
                });
    }

    /** Any other trouble may be that of one task, and only a run of each shows which. */
    private static boolean isOutage(Throwable failure) {
        return Futures.cause(failure) instanceof TaskFailedException
                && TaskFailedException.of(failure) instanceof Result.Refused refused
                && refused.refusals().getFirst().code().isOutage();
    }

    private CompletableFuture<?> sendAlone(Waiting one) {
        return schedule.apply(one.task())
                .handle((result, failure) -> failure == null
                        ? one.result().complete(result)
                        : one.result().completeExceptionally(failure));
    }
}
