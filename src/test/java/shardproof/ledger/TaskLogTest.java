package shardproof.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.Json;
import shardproof.manifest.Span;
import shardproof.task.Chunk;
import shardproof.task.ManifestResult;

class TaskLogTest {
    private static final int IDS = 3000;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void itHoldsWhatPlainMapsWouldThroughSnapshotsThatAreWrittenWhileCommandsCome(int seed) {
        var dice = new SplittableRandom(seed);
        var plain = new FinishedWork(Map.of(), Map.of());
        TaskLog log = empty();
        for (int step = 0; step < 60; step++) {
            TaskLog.StoredWork frozen = log.stored();
            var then = new FinishedWork(plain.chunks, plain.results);
            TaskCommand command = any(dice);
            plain.apply(command);
            log.apply(command);

            TaskLog restored = new TaskLog(Json.parse(Json.bytes(frozen), TaskLog.StoredWork.class));
            assertHolds(restored, then);
            assertHolds(log, plain);
            assertHolds(new TaskLog(log.stored()), plain);
            restored.apply(command);
            log = dice.nextInt(10) == 0 ? restored : log;
        }
        assertThat(log.jsonBytes())
                .as("it is compacted")
                .isBetween(1L, 2L * Json.bytes(List.of(plain.chunks, plain.results)).length);
    }

    @Test
    @Timeout(120)
    void aLargeJobsWorkLeavesTheHeapOnceNobodyHoldsIt() throws InterruptedException {
        var dice = new SplittableRandom(1);
        TaskLog log = empty();
        while (log.jsonBytes() == 0) {
            log.apply(any(dice));
        }
        int size = log.read(FinishedWork::size);

        for (var work = new WeakReference<>(log.load()); !work.refersTo(null); Thread.sleep(1)) {
            System.gc();
        }

        assertThat(log.read(FinishedWork::size)).isEqualTo(size);
    }

    private static void assertHolds(TaskLog log, FinishedWork expected) {
        assertThat(log.load().chunks).isEqualTo(expected.chunks);
        assertThat(log.load().results).isEqualTo(expected.results);
    }

    private static TaskLog empty() {
        return new TaskLog(new TaskLog.StoredWork(Map.of(), Map.of(), null));
    }

    private static TaskCommand any(SplittableRandom dice) {
        return switch (dice.nextInt(3)) {
            case 0 ->
                new TaskCommand.Plan(
                        "notes",
                        ids(dice),
                        ids(dice).stream()
                                .map(id -> new Chunk(0, new Span(id, 1, id, id), dice.nextInt(9)))
                                .toList());
            case 1 ->
                new TaskCommand.RecordResults(
                        "notes",
                        Maps.toMap(
                                ids(dice), _ -> new KeptResult(0, new ManifestResult.Sealed("id" + dice.nextInt(IDS)))),
                        Map.of());
            default -> new TaskCommand.Forget("notes", ids(dice), ids(dice));
        };
    }

    private static List<String> ids(SplittableRandom dice) {
        return dice.ints(dice.nextInt(400), 0, IDS).mapToObj(id -> "id" + id).toList();
    }
}
