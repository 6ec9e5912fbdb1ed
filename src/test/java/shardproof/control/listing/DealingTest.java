package shardproof.control.listing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.control.runtime.Environment;
import shardproof.control.schedule.Scheduler;
import shardproof.job.FileRole;
import shardproof.manifest.Span;
import shardproof.store.PathRange;
import shardproof.task.Assignment;
import shardproof.task.Chunk;
import shardproof.task.ListingTask;
import shardproof.task.ManifestTask;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.ScanTask;
import shardproof.workstore.Ref;

/** Which scans go to whom, and in which order. */
class DealingTest {
    private final Queue<Runnable> loop = new ArrayDeque<>();
    private final Scheduler scheduler = new Scheduler(loop::add);
    private long sequence;

    @Test
    void aTaskThatAWorkerHoldsFromAnEarlierLeaderGoesToNoOther() {
        var _ = poll("busy", 0, List.of("held"));
        submit("held", 0, 9);
        submit("new", 0, 1);

        assertThat(poll("idle", 2, List.of())).containsExactly("new");
    }

    @Test
    void itIsDealtAgainOnceItsHolderNoLongerHasIt() {
        var _ = poll("busy", 0, List.of("before", "after"));
        var _ = poll("busy", 0, List.of("after"));
        submit("before", 0, 9);
        submit("after", 0, 1);
        var _ = poll("busy", 0, List.of());

        assertThat(poll("idle", 2, List.of())).containsExactly("before", "after");
    }

    @Test
    void sourcesGoShardByShardAndThenTheArchiveEachWithItsLargestFirst() {
        submit("archive", FileRole.ARCHIVE, 99);
        submit("1 large", 1, 9);
        submit("0 small", 0, 1);
        submit("0 large", 0, 5);

        assertThat(poll("idle", 4, List.of())).containsExactly("0 large", "0 small", "1 large", "archive");
    }

    @Test
    void aFullWorkerTakesOneListingTaskAtATimeAndNothingElse() {
        submit("scan", 0, 9);
        for (String id : List.of("first", "second")) {
            var listing = new ListingTask.ListFiles("pass", "/", PathRange.ALL, List.of(), List.of(), 0);
            var _ = scheduler.submit(new Assignment(id, "job", "revision", listing, false));
        }

        assertThat(poll("full", 0, List.of("long"))).containsExactly("first");
        assertThat(poll("full", 0, List.of("long", "first"))).isEmpty();
        finish("full", "first");
        assertThat(poll("full", 0, List.of("long"))).containsExactly("second");
        finish("full", "second");
        assertThat(poll("full", 0, List.of("long"))).isEmpty();
    }

    @Test
    void tasksThatAreAllSlowAreNotCopiedUntilOneOfThemEnds() {
        submit("first", 0, 9);
        assertThat(poll("one", 1, List.of())).containsExactly("first");
        submit("second", 0, 9);
        assertThat(poll("other", 1, List.of())).containsExactly("second");
        Map<String, String> running = Map.of("one", "first", "other", "second");

        assertThat(copiesWithin(5, running)).isEmpty();
        finish("one", "first");
        assertThat(copiesWithin(5, Map.of("other", "second"))).isEmpty();
        assertThat(copiesWithin(5, Map.of("other", "second"))).containsExactly("second");
    }

    @Test
    void aLargeScanIsNotSlowBecauseASmallOneWasQuick() {
        submit("large", 0, 100_000_000);
        submit("small", 0, 1_000_000);
        assertThat(poll("busy", 2, List.of())).containsExactly("large", "small");
        finish("busy", "small");

        assertThat(copiesWithin(15, Map.of("busy", "large"))).isEmpty();
        assertThat(copiesWithin(15, Map.of("busy", "large"))).containsExactly("large");
    }

    @Test
    void aSmallJobDoesNotWaitForTheWholeOfALargeOne() {
        for (int task = 0; task < 100; task++) {
            submit("large " + task, 0, 9);
        }
        assertThat(poll("worker", 3, List.of())).containsExactly("large 0", "large 1", "large 2");
        submit("small", "small 0", FileRole.ARCHIVE, 1);
        submit("small", "small 1", FileRole.ARCHIVE, 1);

        assertThat(poll("worker", 3, List.of("large 0", "large 1", "large 2")))
                .containsExactly("small 0", "small 1", "large 3");
    }

    @Test
    void fourLightTasksTakeThePlaceOfOne() {
        submit("scan", 0, 9);
        for (int task = 0; task < 9; task++) {
            var _ = scheduler.submit(new Assignment(
                    "" + task,
                    "job",
                    "revision",
                    new ManifestTask.Inspect("node", 0, 1),
                    false,
                    true,
                    null,
                    null,
                    null));
        }

        assertThat(poll("one", 1, List.of())).containsExactly("0", "1", "2", "3");
        assertThat(poll("other", 2, List.of())).containsExactly("4", "5", "6", "7", "8", "scan");
    }

    /** What an idle worker is given first, while each of the others keeps one task. */
    private List<String> copiesWithin(int seconds, Map<String, String> taskByWorker) {
        for (int tick = 0; tick < seconds * Environment.TICKS_PER_SECOND; tick++) {
            taskByWorker.forEach((worker, task) -> poll(worker, 0, List.of(task)));
            var idle =
                    scheduler.poll(new Request.Poll("idle", "idle", "", ++sequence, 4, 4, List.of(), Map.of(), null));
            scheduler.tick();
            if (idle.isDone()) {
                return idle.resultNow().tasks().stream().map(Assignment::id).toList();
            }
        }
        return List.of();
    }

    private void finish(String worker, String task) {
        scheduler.finish(worker, new Report(task, "job", "revision", new Result.Done(), 0, 0, 0));
    }

    private void submit(String id, int owner, long bytes) {
        submit("job", id, owner, bytes);
    }

    private void submit(String job, String id, int owner, long bytes) {
        ScanTask.Scan scan = new ScanTask.Scan(new Chunk(owner, new Span(id, 1, "/a", "/a"), bytes), new Ref(id, 4));
        var _ = scheduler.submit(new Assignment(id, job, "revision", scan, false));
    }

    private List<String> poll(String worker, int wanted, List<String> running) {
        var reply =
                scheduler.poll(new Request.Poll(worker, worker, "", ++sequence, 4, wanted, running, Map.of(), null));
        while (!loop.isEmpty()) {
            loop.remove().run();
        }
        return reply.resultNow().tasks().stream().map(Assignment::id).toList();
    }
}
