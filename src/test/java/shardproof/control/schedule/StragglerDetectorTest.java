package shardproof.control.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.task.Assignment;
import shardproof.reconcile.Slice;
import shardproof.reconcile.Uniqueness;
import shardproof.task.CompareTask;
import shardproof.task.ProbeTask;
import shardproof.task.Task;

class StragglerDetectorTest {
    /** A copy would ask the store about every file once more. */
    @ParameterizedTest
    @CsvSource({"1, 5, true", "10, 20, false", "10, 23, true", "10000, 60, false", "10000, 63, true"})
    void aProbeOfManyShardsIsNotJudgedByOneOfASingleShardButIsCopiedIfItHangs(int shards, int seconds, boolean slow) {
        var detector = new StragglerDetector();
        detector.finished(probe(1), TICKS_PER_SECOND);
        OpenTask task = probe(shards);

        assertThat(detector.slow(List.of(task), task.since + (long) seconds * TICKS_PER_SECOND)
                        .test(task))
                .isEqualTo(slow);
    }

    @ParameterizedTest
    @CsvSource({"2000000, 2, false", "2000000, 3, true", "2000000000, 200, false", "2000000000, 210, true"})
    void theCheckOfAnEmptyShardGivesAHungOneNoEndlessPatience(long rows, int seconds, boolean slow) {
        var detector = new StragglerDetector();
        detector.finished(check(0), 1);
        OpenTask task = check(rows);

        assertThat(detector.slow(List.of(task), task.since + (long) seconds * TICKS_PER_SECOND)
                        .test(task))
                .isEqualTo(slow);
    }

    private static OpenTask check(long rows) {
        return open(new CompareTask.CheckUnique(
                0, new Uniqueness.Subject(List.of(), rows, Slice.ALL, false, false), 1, List.of()));
    }

    private static OpenTask probe(int shards) {
        return open(new ProbeTask.Expiry("", IntStream.range(0, shards).boxed().toList(), 0, 1, false, null));
    }

    private static OpenTask open(Task<?> task) {
        return new OpenTask(new Assignment("task", "notes", "", task, false), 0, null, WorkerChoice.any());
    }
}
