package shardproof.control.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import shardproof.reconcile.Side;
import shardproof.task.Assignment;
import shardproof.task.CompareTask;
import shardproof.workstore.Ref;

class FairQueueTest {
    @Test
    void aWorkerThatIsGivenNothingIsHeldAgainstOneTaskOnly() {
        FairQueue queue = new FairQueue();
        var read = new CompareTask.Extract(Side.SOURCE, List.of(), 1, new Ref("", 4), null);
        for (int number = 0; number < 100; number++) {
            var assignment = new Assignment("task-" + number, "notes", "", read, false);
            var task = new OpenTask(assignment, number, null, WorkerChoice.avoiding(Set.of("worker-" + number)));
            queue.opened(task);
            queue.add(task);
        }
        List<String> tested = new ArrayList<>();

        OpenTask next = queue.next(task -> task.avoided.contains("worker-0"), task -> !tested.add(task.id()));

        assertThat(next).isNull();
        assertThat(tested).containsExactly("task-1");
    }
}
