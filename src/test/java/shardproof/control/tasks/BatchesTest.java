package shardproof.control.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.TaskFailedException;
import shardproof.task.ManifestTask;
import shardproof.task.Result;
import shardproof.task.Task;

class BatchesTest {
    private final Queue<Map.Entry<Task<?>, CompletableFuture<Result>>> scheduled = new ArrayDeque<>();
    private final Batches batches = new Batches(2560, task -> {
        var result = new CompletableFuture<Result>();
        scheduled.add(Map.entry(task, result));
        return result;
    });

    @Test
    void aLoneTaskGoesAtOnceAndAJobOfFewShardsHasNoBatches() {
        var _ = batches.run(task(0));

        assertThat(scheduled.element().getKey()).isEqualTo(task(0));
        assertThat(new Batches(511, _ -> new CompletableFuture<>()).takes(task(0)))
                .isFalse();
    }

    @Test
    void eachTaskOfABurstGetsItsOwnResult() {
        List<CompletableFuture<Result>> results = burst();

        assertThat(work(BatchesTest::answer)).isEqualTo(4 + 10);
        assertThat(Lists.transform(results, CompletableFuture::resultNow))
                .isEqualTo(IntStream.range(0, 100)
                        .mapToObj(number -> answer(task(number)))
                        .toList());
    }

    @Test
    void aLossFailsOnlyItsOwnTask() {
        List<CompletableFuture<Result>> results = burst();

        work(task -> task.equals(task(50))
                        || (task instanceof Task.Batch batch && batch.tasks().contains(task(50)))
                ? new Result.Lost(List.of("50"))
                : answer(task));

        assertThat(results).allMatch(CompletableFuture::isDone);
        assertThat(results)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .containsExactly(results.get(50));
    }

    @Test
    void anOutageIsNotWaitedForAgainByEachTask() {
        List<CompletableFuture<Result>> results = burst();

        assertThat(work(_ -> Result.Refused.of(new Refusal(Code.WORK_STORE, "down"))))
                .isEqualTo(4 + 10);
        assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    private List<CompletableFuture<Result>> burst() {
        return IntStream.range(0, 100)
                .mapToObj(number -> batches.run(task(number)))
                .toList();
    }

    /** Returns how many tasks the worker got. */
    private int work(Function<Task<?>, Result> worker) {
        int count = 0;
        for (; !scheduled.isEmpty(); count++) {
            var next = scheduled.remove();
            Result result = worker.apply(next.getKey());
            if (result instanceof Result.Trouble trouble) {
                next.getValue().completeExceptionally(new TaskFailedException(trouble));
            } else {
                next.getValue().complete(result);
            }
        }
        return count;
    }

    private static Task<?> task(int number) {
        return new ManifestTask.Inspect(Integer.toString(number), 0, 1);
    }

    private static Result answer(Task<?> task) {
        return task instanceof Task.Batch batch
                ? new Result.Each(Lists.transform(batch.tasks(), BatchesTest::answer))
                : new Result.Named(List.of(((ManifestTask.Inspect) task).node()));
    }
}
