package shardproof.control.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.task.Assignment;
import shardproof.task.ManifestTask;
import shardproof.task.Report;
import shardproof.task.Result;

class RunAloneTest {
    private final Queue<Runnable> loop = new ArrayDeque<>();
    private final Scheduler scheduler = new Scheduler(loop::add);
    private long sequence;

    @Test
    void oneBusyWorkerRunsEmptyForATaskThatWasLostTwiceAndTheOthersGoOn() {
        submit("small", "twice lost");
        assertThat(poll("first", 1)).containsExactly("twice lost");
        submit("large", "a");
        submit("large", "b");
        assertThat(poll("busy", 1)).containsExactly("a");
        assertThat(poll("other", 1)).containsExactly("b");
        crash("first");
        assertThat(poll("first", 1)).containsExactly("twice lost");
        crash("first");
        submit("large", "c");

        assertThat(poll("busy", 1, "a")).isEmpty();
        assertThat(poll("other", 1, "b")).containsExactly("c");

        submit("large", "d");
        scheduler.finish("busy", new Report("a", "large", "", new Result.Done(), 0, 0, 0));
        assertThat(poll("busy", 2)).containsExactly("twice lost");
    }

    private void crash(String worker) {
        scheduler.finish(worker, new Report("twice lost", "small", "", new Result.Crashed("killed", null), 0, 0, 0));
    }

    private void submit(String job, String id) {
        var _ = scheduler.submit(new Assignment(id, job, "", new ManifestTask.Inspect("node", 0, 1), false));
    }

    /** The ids of the tasks that the worker is given at once. */
    private List<String> poll(String worker, int wanted, String... running) {
        CompletableFuture<Reply.Assigned> reply = scheduler.poll(
                new Request.Poll(worker, worker, "", ++sequence, 2, wanted, List.of(running), Map.of(), null));
        while (!loop.isEmpty()) {
            loop.remove().run();
        }
        return reply.isDone()
                ? reply.join().tasks().stream().map(Assignment::id).toList()
                : List.of();
    }
}
