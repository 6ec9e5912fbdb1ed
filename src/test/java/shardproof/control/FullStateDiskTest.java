package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.api.Request;
import shardproof.control.schedule.Scheduler;
import shardproof.task.Assignment;
import shardproof.task.JobContext;
import shardproof.task.ManifestTask;
import shardproof.task.Report;
import shardproof.task.Result;

class FullStateDiskTest {
    @ParameterizedTest
    @CsvSource({"false, false, true", "false, true, false", "true, false, false"})
    void onlyACommandOnItsOwnFullDiskGivesUp(boolean cluster, boolean storeDown, boolean givesUp) {
        Queue<Runnable> loop = new ArrayDeque<>();
        var scheduler = new Scheduler(loop::add, cluster);
        var task = scheduler.submit(
                new Assignment("task", "job", "revision", new ManifestTask.Inspect("node", 0, 1), false));
        var stalled = new Result.Stalled("No space left on device", storeDown, null);
        for (int second = 1; second <= 40; second++) {
            var _ = scheduler.poll(
                    new Request.Poll("only", "only", JobContext.SOFTWARE, second, 4, 4, List.of(), Map.of(), null));
            while (!loop.isEmpty()) {
                loop.remove().run();
            }
            scheduler.finish("only", new Report("task", "job", "revision", stalled, 0, 0, 0));
            for (int tick = 0; tick < TICKS_PER_SECOND; tick++) {
                scheduler.tick();
            }
        }
        assertThat(task.isCompletedExceptionally()).isEqualTo(givesUp);
    }
}
