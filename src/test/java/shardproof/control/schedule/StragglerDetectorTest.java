package shardproof.control.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.task.Assignment;
import shardproof.task.ProbeTask;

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

    private static OpenTask probe(int shards) {
        var task = new ProbeTask.Expiry("", IntStream.range(0, shards).boxed().toList(), 0, 1, false, null);
        return new OpenTask(new Assignment("probe", "notes", "", task, false), 0, null, WorkerChoice.any());
    }
}
