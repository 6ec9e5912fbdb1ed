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
    void aSourcesSecondReadThatHasWaitedForItsLocatorsPassesTheArchives() {
        FairQueue queue = new FairQueue();
        Ref any = new Ref("", 4);
        var reads = List.of(
                new CompareTask.Extract(Side.ARCHIVE, List.of(), 9, any, null),
                new CompareTask.Extract(Side.SOURCE, List.of(), 1, any, new CompareTask.Located(any, 0)));
        for (int number = 0; number < reads.size(); number++) {
            var assignment = new Assignment("task-" + number, "notes", "", reads.get(number), false);
            var task = new OpenTask(assignment, number, null, WorkerChoice.any());
            queue.opened(task);
            queue.add(task);
        }

        assertThat(queue.next(_ -> false, _ -> true).id()).isEqualTo("task-1");
    }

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
