package shardproof.control.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.reconcile.Join;
import shardproof.reconcile.Leads;
import shardproof.reconcile.Side;
import shardproof.reconcile.Slice;
import shardproof.reconcile.Uniqueness;
import shardproof.task.Assignment;
import shardproof.task.CompareTask;
import shardproof.task.ProbeTask;
import shardproof.task.Task;
import shardproof.workstore.MemoryStore;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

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

    /** Its copy would repeat every read. */
    @ParameterizedTest
    @CsvSource({"1, 3, true", "1000, 5, false", "1000, 6, true", "100000, 61, true"})
    void theFirstTaskOfManySmallReadsIsGivenTheirTime(int reads, int seconds, boolean slow) throws IOException {
        Ref leads = new Leads(0, Collections.nCopies(reads, 1L << 43), List.of(), List.of())
                .store(new Scratch(new MemoryStore(), "/work/", "job"));
        List<Join.Input> inputs = Collections.nCopies(reads, new Join.Input(leads, Side.SOURCE, true));
        List<OpenTask> tasks = List.of(
                open(new CompareTask.LocateKeys(List.of(), 8, leads)),
                open(new CompareTask.Join(0, 1, inputs, Slice.ALL, 1, List.of())));

        Predicate<OpenTask> isSlow = new StragglerDetector().slow(tasks, (long) seconds * TICKS_PER_SECOND);

        assertThat(tasks).map(isSlow::test).containsExactly(slow, slow);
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
