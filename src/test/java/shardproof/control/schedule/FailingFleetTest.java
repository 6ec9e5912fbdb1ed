package shardproof.control.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Activity;
import shardproof.api.Fleet;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.WorkerActivity;
import shardproof.common.Code;
import shardproof.manifest.Span;
import shardproof.task.Assignment;
import shardproof.task.Chunk;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.ScanTask;
import shardproof.task.Task;
import shardproof.workstore.Ref;

/** The scheduler among workers that keep dying, and in outages, a tick at a time. */
class FailingFleetTest {
    private static final Ref OBJECT = new Ref("0".repeat(64), 1);
    private static final Result DOWN = new Result.Stalled("the store is down", true);
    private static final Result REJECTED = new Result.Stalled("the keys are not accepted", false, Code.CREDENTIALS);

    private final Queue<Runnable> loop = new ArrayDeque<>();
    private final Scheduler scheduler = new Scheduler(loop::add);
    private long sequence;
    private long scratchBytes;

    @BeforeEach
    void letTheLeaderSettle() {
        tick(6);
    }

    @Test
    void theNextWorkerGoesOnFromTheFurthestCheckpointThatAHolderHasMade() {
        WorkerChoice choice = WorkerChoice.any();
        var _ = scheduler.submit(scan("scan"), choice);
        assertThat(poll("first", 1).getFirst().parts()).isNull();
        report("first", "scan", checkpoint(40));
        report("first", "scan", checkpoint(20));
        report("stranger", "scan", checkpoint(90));
        assertThat(poll("other", 1)).isEmpty();
        tick(6);

        assertThat(poll("next", 1).getFirst().parts()).isEqualTo(new Assignment.Parts(1, checkpoint(40)));
        report("next", "scan", new Result.Done());
        assertThat(choice.authors()).containsExactlyInAnyOrder("first", "next");
    }

    @Test
    void aWorkerThatIsLeavingKeepsItsLeasesAndGetsNoOthers() {
        var _ = scheduler.submit(scan("held"));
        poll("leaving", 1);
        var _ = scheduler.submit(scan("queued"));
        var _ = scheduler.poll(
                new Request.Poll("leaving", "leaving", "", ++sequence, 0, 0, List.of("held"), Map.of(), null));

        assertThat(poll("other", 2)).extracting(Assignment::id).containsExactly("queued");
    }

    @Test
    void aWorkerThatFallsSilentIsSlowAtFirstAndStaysNamedUntilItIsBack() {
        var _ = scheduler.submit(scan("held"));
        var _ = scheduler.submit(scan("queued"));
        poll("paused", 1);
        poll("gone", 0);
        assertThat(scheduler.fleet()).isEqualTo(new Fleet(List.of(), List.of(), 1));
        tick(2);
        assertThat(scheduler.fleet()).isEqualTo(new Fleet(List.of("paused", "gone"), List.of(), 1));
        tick(60);
        assertThat(scheduler.fleet()).isEqualTo(new Fleet(List.of(), List.of("paused", "gone"), 2));

        poll("paused", 0);
        assertThat(scheduler.fleet().silent()).containsExactly("gone");
        tick(560);
        assertThat(scheduler.fleet().silent()).containsExactly("paused");
    }

    @Test
    void eachLossBeforeACheckpointHalvesTheParts() {
        var _ = scheduler.submit(scan("scan"));
        killHolder("first", "a");
        killHolder("second", "b");

        assertThat(poll("third", 1).getFirst().parts()).isEqualTo(new Assignment.Parts(4, null));
    }

    @Test
    void onlyRepeatedDeathsOnOneFileBlameIt() {
        CompletableFuture<Result> scan = scheduler.submit(scan("scan"));
        IntStream.range(0, 10).forEach(death -> killHolder("worker " + death, "sound " + death));
        killHolder("first", "poison");
        killHolder("second", "poison");
        assertThat(scan).isNotDone();

        killHolder("third", "poison");

        assertThat(scan.exceptionNow()).hasMessageStartingWith("poison: cannot be worked on");
    }

    @Test
    void deathsThatTheFleetsAttritionExplainsBlameNothingAndReserveNoWorker() {
        CompletableFuture<Result> scan = scheduler.submit(scan("scan"));
        for (int death = 0; death < 6; death++) {
            for (int bystander = 0; bystander < 5; bystander++) {
                poll("bystander " + death + " " + bystander, 0);
            }
            assertThat(poll("worker " + death, 1).getFirst().careful()).isFalse();
            for (int second = 0; second < 12; second++) {
                tick(1);
                poll("worker " + death, 0, "scan");
            }
            scheduler.reading("scan", "sound");
            tick(6);
        }

        assertThat(scan).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunProbesThroughAnHoursOutageAndThenGoesOnAtOnce(boolean keys) {
        scheduler.beginRun("job").storesHaveWorked();
        List<CompletableFuture<Result>> scans = IntStream.range(0, 50)
                .mapToObj(number -> scheduler.submit(scan("scan " + number)))
                .toList();

        int attempts = failAllFor(3600, keys ? REJECTED : DOWN);

        assertThat(scans).noneMatch(CompletableFuture::isDone);
        assertThat(attempts).isBetween(340, 400);
        assertThat(scheduler.fleet().waitingTasks()).isZero();
        assertThat(scheduler.stall("job")).isEqualTo(keys ? "the keys are not accepted" : "the store is down");

        for (int second = 0; second < 31; second++) {
            tick(1);
            poll("one", 0);
        }
        var rows = Map.of("job", new WorkerActivity(new Activity(0, 1, 0), 0));
        var _ = scheduler.poll(new Request.Poll("one", "one", "", ++sequence, 4, 0, List.of(), rows, null));
        assertThat(poll("one", 4)).hasSize(4);
    }

    @Test
    void keysThatHaveNeverWorkedInThisRunEndItAtOnce() {
        var _ = scheduler.beginRun("job");
        CompletableFuture<Result> scan = scheduler.submit(scan("scan"));

        failAllFor(3, REJECTED);

        assertThat(scan.exceptionNow()).hasMessage("the keys are not accepted");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTaskWithoutWhichTheRunCanGoOnGivesUp(boolean keys) {
        RunPause run = scheduler.beginRun("job");
        run.storesHaveWorked();
        run.waitOnlyFor(_ -> false);
        CompletableFuture<Result> scan = scheduler.submit(scan("scan"));

        failAllFor(keys ? 3 : 610, keys ? REJECTED : DOWN);

        assertThat(scan).isCompletedExceptionally();
    }

    @Test
    void onceTheRunHasEndedAnOutageEndsWhatIsLeft() {
        RunPause run = scheduler.beginRun("job");
        CompletableFuture<Result> scan = scheduler.submit(scan("scan"));
        failAllFor(700, DOWN);
        assertThat(scan).isNotDone();

        scheduler.endRun(run);
        failAllFor(3, DOWN);

        assertThat(scan.exceptionNow()).hasMessageContaining("gave up");
    }

    /** Returns how many tasks two workers were given. */
    private int failAllFor(int seconds, Result trouble) {
        List<Assignment> given = new ArrayList<>();
        for (int second = 0; second < seconds; second++) {
            // Each attempt reads its list of files from scratch, which is no sign that the outage is over.
            scratchBytes += 100;
            List.of("one", "other").forEach(worker -> poll(worker, 0));
            for (String worker : List.of("one", "other")) {
                for (Assignment task : poll(worker, 4)) {
                    given.add(task);
                    report(worker, task.id(), trouble);
                }
                poll(worker, 0);
            }
            tick(1);
        }
        return given.size();
    }

    private void killHolder(String worker, String file) {
        assertThat(poll(worker, 1)).hasSize(1);
        scheduler.reading("scan", file);
        tick(6);
    }

    private static Assignment scan(String id) {
        var chunk = new Chunk(0, new Span(id, 100, "a", "z"), 1 << 20);
        return new Assignment(id, "job", "", new ScanTask.Scan(chunk, OBJECT), false);
    }

    private static ScanResult.Checkpoint checkpoint(int files) {
        return new ScanResult.Checkpoint("", new Task.Stored("page", OBJECT, List.of(), null), files, null);
    }

    private void report(String worker, String id, Result result) {
        scheduler.finish(worker, new Report(id, "job", "", result, 0, 0, 0));
    }

    private List<Assignment> poll(String worker, int wanted, String... running) {
        var activity = Map.of("job", new WorkerActivity(new Activity(0, 0, scratchBytes), 0));
        CompletableFuture<Reply.Assigned> reply = scheduler.poll(
                new Request.Poll(worker, worker, "", ++sequence, 4, wanted, List.of(running), activity, null));
        runLoop();
        return reply.isDone() ? reply.join().tasks() : List.of();
    }

    private void tick(int seconds) {
        for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
            scheduler.tick();
            runLoop();
        }
    }

    private void runLoop() {
        while (!loop.isEmpty()) {
            loop.remove().run();
        }
    }
}
