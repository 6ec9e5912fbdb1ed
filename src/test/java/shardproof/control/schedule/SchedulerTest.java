package shardproof.control.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Activity;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.api.WorkerActivity;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.TaskFailedException;
import shardproof.task.Assignment;
import shardproof.task.JobContext;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.ScratchTask;

/** Leases, a tick at a time. */
class SchedulerTest {
    private final Queue<Runnable> loop = new ArrayDeque<>();
    private final Scheduler scheduler = new Scheduler(loop::add);
    private long sequence;

    @Test
    void aTaskWhoseAssignmentWasLostIsHandedOutAgain() {
        var _ = submit("task");
        assertThat(granted(poll("worker"))).containsExactly("task");

        assertThat(granted(poll("worker"))).containsExactly("task");
        assertThat(granted(poll("worker", "task"))).isEmpty();
    }

    @Test
    void aLatePollEndsNoLease() {
        var _ = submit("task");
        var _ = poll("holder");
        var _ = poll("holder", "task");

        var _ = scheduler.poll(
                new Request.Poll("holder", "holder", JobContext.SOFTWARE, 1, 4, 4, List.of(), Map.of(), null));

        assertThat(granted(poll("other"))).isEmpty();
    }

    @Test
    void aTaskThatAWorkerHoldsFromAnEarlierLeaderIsNotHandedOut() {
        var _ = submit("task");

        assertThat(granted(poll("holder", "task"))).isEmpty();
        assertThat(granted(poll("other"))).isEmpty();
    }

    @Test
    void theFirstResultCountsAndTheOtherHolderIsToldToDropTheTask() {
        CompletableFuture<Result> task = submit("task");
        var _ = poll("slow");
        for (int second = 0; second < 3; second++) {
            var _ = poll("slow", "task");
            tick(TICKS_PER_SECOND - 1);
        }
        CompletableFuture<Reply.Assigned> idle = poll("idle");
        tick(1);
        assertThat(granted(idle)).containsExactly("task");

        assertThat(finish("idle", new ManifestResult.Sealed("first"))).isTrue();
        CompletableFuture<Reply.Assigned> slow = poll("slow", "task");
        tick(TICKS_PER_SECOND);

        assertThat(slow.join().dropped()).containsExactly("task");
        assertThat(finish("slow", new ManifestResult.Sealed("second"))).isFalse();
        assertThat(task).isCompletedWithValue(new ManifestResult.Sealed("first"));
    }

    @Test
    void aWokenWorkersTroubleIsIgnoredButItsResultIsTaken() {
        CompletableFuture<Result> task = submit("task");
        var _ = poll("woken");
        tick(6 * TICKS_PER_SECOND);
        assertThat(granted(poll("other"))).containsExactly("task");

        finish("woken", Result.Refused.of(new Refusal(Code.FILE_UNREADABLE, "a file: timed out")));
        assertThat(task).isNotDone();

        finish("woken", new Result.Done());
        assertThat(task).isCompletedWithValue(new Result.Done());
    }

    @Test
    void tasksLostTogetherRunAloneSoThatOnlyTheCulpritIsBlamed() {
        var _ = submit("task");
        var _ = submit("innocent");
        for (String worker : List.of("first", "second")) {
            assertThat(granted(poll(worker))).containsExactly("task", "innocent");
            tick(6 * TICKS_PER_SECOND);
        }

        List<Assignment> third = poll("third").join().tasks();
        List<Assignment> fourth = poll("fourth").join().tasks();

        assertThat(List.of(third, fourth))
                .allSatisfy(tasks -> assertThat(tasks).singleElement().matches(Assignment::careful));
        assertThat(third).isNotEqualTo(fourth);
    }

    @Test
    void activityCountsFromAWorkersFirstPollAndNeverFalls() {
        for (long listed : new long[] {500, 700, 700, 0, 30}) {
            var activity = Map.of("job", new WorkerActivity(new Activity(listed, 0, 0), 0));
            var _ = scheduler.poll(new Request.Poll("w", "w", "", ++sequence, 4, 0, List.of(), activity, null));
        }
        tick(6 * TICKS_PER_SECOND);

        assertThat(scheduler.activity("job").total()).isEqualTo(new Activity(230, 0, 0));
    }

    @Test
    void theFilesOfRunningScansCountFromAWorkersFirstPollUntilItIsLost() {
        for (String worker : List.of("one", "other")) {
            var activity = Map.of("job", new WorkerActivity(Activity.NONE, 7));
            var _ = scheduler.poll(new Request.Poll(worker, worker, "", ++sequence, 4, 0, List.of(), activity, null));
        }
        assertThat(scheduler.activity("job").filesBegun()).isEqualTo(14);

        tick(6 * TICKS_PER_SECOND);
        assertThat(scheduler.activity("job").filesBegun()).isZero();
    }

    @Test
    void theCauseOfAStallStandsUntilATaskEnds() {
        var _ = submit("task");
        var _ = poll("worker");
        finish("worker", new Result.Stalled("the store is down"));
        for (int second = 0; second < 10; second++) {
            tick(TICKS_PER_SECOND);
            var _ = poll("worker", "task");
        }
        assertThat(scheduler.stall("job")).isEqualTo("the store is down");
        assertThat(scheduler.stall("another")).isNull();

        finish("worker", new Result.Done());
        assertThat(scheduler.stall("job")).isNull();
    }

    @Test
    void workersThatLeaveNeverGetATaskRefusedAndALatePollGetsNone() {
        CompletableFuture<Result> task = submit("task");
        for (int reclaimed = 0; reclaimed < 20; reclaimed++) {
            String worker = "spot " + reclaimed;
            assertThat(poll(worker).join().tasks()).singleElement().matches(given -> !given.careful());
            var _ = scheduler.poll(
                    new Request.Poll(worker, worker, "", Long.MAX_VALUE, 0, 0, List.of(), Map.of(), null));
            assertThat(granted(poll(worker))).isEmpty();
            assertThat(scheduler.workers()).isEmpty();
            tick(reclaimed % 2 * 6 * TICKS_PER_SECOND);
        }
        assertThat(task).isNotDone();
    }

    @Test
    void aWorkerWithAFaultOfItsOwnIsSetAsideAndNamed() {
        tick(6 * TICKS_PER_SECOND);
        CompletableFuture<Result> task = submit("task");
        var _ = poll("skewed");
        var _ = poll("sound", "another task");
        finish("skewed", new Result.Stalled("its clock is wrong", false, Code.CREDENTIALS));
        tick(2 * TICKS_PER_SECOND);

        assertThat(granted(poll("skewed"))).isEmpty();
        assertThat(scheduler.workers())
                .extracting(Reply.WorkerStatus::setAside)
                .containsExactly("its clock is wrong", null);
        assertThat(granted(poll("sound"))).containsExactly("task");
        assertThat(task).isNotDone();
    }

    @Test
    void aFaultThatEveryWorkerHasIsRefusedWithItsCodeAndTheNextRunTriesAgain() {
        tick(6 * TICKS_PER_SECOND);
        Result expired = new Result.Stalled("the keys have expired", false, Code.CREDENTIALS);
        CompletableFuture<Result> task = submit("task");
        var _ = poll("one");
        var _ = poll("other");
        finish("one", expired);
        tick(TICKS_PER_SECOND);
        assertThat(granted(poll("other"))).containsExactly("task");
        finish("other", expired);

        assertThat(TaskFailedException.of(task.exceptionNow()))
                .isEqualTo(Result.Refused.of(new Refusal(Code.CREDENTIALS, "the keys have expired")));
        var _ = submit("task");
        assertThat(granted(poll("one"))).containsExactly("task");
    }

    @Test
    void aFullDiskOnEveryWorkerIsWaitedOut() {
        tick(6 * TICKS_PER_SECOND);
        CompletableFuture<Result> task = submit("task");
        for (int attempt = 0; attempt < 20; attempt++) {
            assertThat(granted(poll("only"))).containsExactly("task");
            finish("only", new Result.Stalled("the disk is too full", false, Code.WORK_STORE));
            tick(TICKS_PER_SECOND);
        }

        assertThat(task).isNotDone();
        assertThat(scheduler.stall("job")).isEqualTo("the disk is too full");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFullDiskOrAStoreThatOnlyThrottlesIsGivenUpAfterTenMinutes(boolean store) {
        CompletableFuture<Result> task = submit("task");
        var stalled = new Result.Stalled("no room", store);
        stallFor(599, stalled);
        assertThat(task).isNotDone();
        assertThat(granted(poll("only"))).containsExactly("task");
        finish("only", new ManifestResult.Sealed("done"));

        task = submit("task");
        stallFor(599, stalled);
        assertThat(task).isNotDone();
        CompletableFuture<Result> queued = submit("queued");
        stallFor(2, stalled);
        assertThat(List.of(task, queued))
                .allSatisfy(each -> assertThat(TaskFailedException.of(each.exceptionNow()))
                        .isEqualTo(Result.Refused.of(new Refusal(
                                store ? Code.STORE_UNAVAILABLE : Code.WORK_STORE, "no room (gave up after 600 s)"))));

        tick(301 * TICKS_PER_SECOND);
        task = submit("task");
        stallFor(2, stalled);
        assertThat(task).isNotDone();
    }

    @Test
    void theTenMinutesIncludeAWorkersOwnWaitAndEndWithoutAFurtherReport() {
        CompletableFuture<Result> task = submit("task");
        int seconds = 0;
        while (!task.isDone()) {
            var _ = poll("only", "task");
            tick(TICKS_PER_SECOND);
            if (++seconds % 125 == 0) {
                finish("only", new Result.Stalled("the store is throttling requests", true));
            }
        }

        assertThat(seconds).isEqualTo(600);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReadThatGoesWellOutlastsThemAndThenSavesTheOtherTasks(boolean hasStalledToo) {
        var full = new Result.Stalled("no room", false);
        CompletableFuture<Result> read = submit("read");
        assertThat(granted(poll("sound"))).containsExactly("read");
        if (hasStalledToo) {
            finish("sound", "read", full);
            tick(TICKS_PER_SECOND);
        }
        CompletableFuture<Result> task = submit("task");
        for (int second = 1; second <= 700; second++) {
            var rows = Map.of("job", new WorkerActivity(new Activity(0, second, 0), 0));
            var _ = scheduler.poll(
                    new Request.Poll("sound", "sound", "", ++sequence, 1, 0, List.of("read"), rows, null));
            stallFor(1, full);
        }
        assertThat(List.of(read, task)).noneMatch(CompletableFuture::isDone);

        finish("sound", "read", new ManifestResult.Sealed("done"));
        stallFor(2, full);
        assertThat(read).isCompleted();
        assertThat(task).isNotDone();
    }

    private void stallFor(int seconds, Result.Stalled stalled) {
        for (int second = 0; second < seconds; second++) {
            var _ = poll("only");
            finish("only", stalled);
            tick(TICKS_PER_SECOND);
        }
    }

    @Test
    void aWorkerThatLagsLosesItsTasksToAnIdleOneAndGetsOnlyWhatNoOtherMayHave() {
        var _ = submit("held");
        var _ = poll("slow");
        tick(TICKS_PER_SECOND);
        CompletableFuture<Reply.Assigned> idle = poll("sound");
        tick(TICKS_PER_SECOND * 6 / 10);
        assertThat(granted(idle)).containsExactly("held");

        var _ = submit("next");
        assertThat(granted(poll("slow", "held"))).isEmpty();
        assertThat(granted(poll("sound", "held"))).containsExactly("next");

        var _ = scheduler.submit(inspection("choosy", "job"), WorkerChoice.avoiding(Set.of("sound")));
        assertThat(granted(poll("slow", "held"))).containsExactly("choosy");
        idle = poll("sound", "held", "next");
        tick(1);
        assertThat(granted(idle)).isEmpty();
    }

    @Test
    void aWorkerThatACopyHasOvertakenHelpsOnlyWithABacklogUntilItsTimeIsUp() {
        var _ = submit("task");
        var _ = poll("slow");
        for (int second = 0; second < 3; second++) {
            tick(TICKS_PER_SECOND);
            var _ = poll("slow", "task");
        }
        var _ = poll("sound");
        tick(1);
        finish("sound", new Result.Done());
        var _ = pollWhenFull("sound");

        IntStream.range(0, 9).forEach(number -> sweep("sweep " + number));
        assertThat(granted(poll("slow"))).containsExactly("sweep 0");
        for (int second = 0; second < 30; second++) {
            assertThat(granted(poll("slow", "sweep 0"))).isEmpty();
            tick(TICKS_PER_SECOND);
            var _ = pollWhenFull("sound");
        }
        assertThat(granted(poll("slow", "sweep 0"))).hasSize(4);
    }

    @Test
    void aFullWorkerTakesOneStepOfAGateButNoBulk() {
        sweep("sweep");
        IntStream.range(0, 20).forEach(number -> {
            var _ = scheduler.submit(inspection("bulk " + number, "large"));
        });
        var _ = scheduler.submit(inspection("first", "small"));
        var _ = scheduler.submit(inspection("second", "small"));

        assertThat(granted(pollWhenFull("worker"))).containsExactly("first");
        assertThat(granted(pollWhenFull("worker", "first"))).isEmpty();
        finish("worker", "first", new Result.Done());
        assertThat(granted(pollWhenFull("worker"))).containsExactly("second");
    }

    @Test
    void aTaskThatAThrottlingStoreHoldsUpIsCopiedOnlyToAWorkerThatItServes() {
        var _ = submit("task");
        var _ = poll("holder");
        for (int second = 0; second < 4; second++) {
            var _ = pollWhenThrottled("holder", "task");
            CompletableFuture<Reply.Assigned> other = pollWhenThrottled("other");
            tick(TICKS_PER_SECOND);
            assertThat(granted(other)).isEmpty();
        }

        CompletableFuture<Reply.Assigned> served = poll("other");
        tick(1);
        assertThat(granted(served)).containsExactly("task");
    }

    private CompletableFuture<Reply.Assigned> pollWhenThrottled(String worker, String... running) {
        return scheduler.poll(new Request.Poll(
                worker, worker, "", ++sequence, 4, 4, List.of(running), Map.of(), Map.of("s3://data/", "SlowDown")));
    }

    @Test
    void aSecondLookWaitsForAWorkerThatIsBusyWithAnotherJob() {
        WorkerChoice.Finisher first = firstLookBeside("busy");
        CompletableFuture<Result> second = secondLook("second", first);

        for (int seconds = 0; seconds < 120; seconds++) {
            var _ = pollWhenFull("first");
            var _ = pollWhenFull("busy", "long");
            tick(TICKS_PER_SECOND);
        }
        finish("busy", "long", new Result.Done());
        assertThat(granted(poll("busy"))).containsExactly("second");
        for (int seconds = 0; seconds < 10; seconds++) {
            var _ = poll("busy", "second");
            tick(TICKS_PER_SECOND);
        }
        finish("busy", "second", new Result.Done());

        assertThat(second).isCompletedWithValue(new Result.Done());
    }

    @Test
    void butNotForOneThatHangsInATaskWhichAnotherHasDoneSince() {
        CompletableFuture<Result> second = secondLook("second", firstLookBeside("hung"));

        for (int seconds = 0; seconds < 120 && !second.isDone(); seconds++) {
            var _ = pollWhenFull("hung", "long");
            CompletableFuture<Reply.Assigned> idle = poll("first");
            tick(TICKS_PER_SECOND);
            granted(idle).forEach(copy -> finish("first", copy, new Result.Done()));
        }

        assertThat(scheduler.hasTasks("other")).isFalse();
        assertThat(second.exceptionNow()).isInstanceOf(UnavailableException.class);
    }

    @Test
    void secondLooksThatWaitBehindOneThatHangsFailWithIt() {
        WorkerChoice.Finisher first = firstLookBeside("hung");
        CompletableFuture<Result> held = secondLook("held", first);
        assertThat(granted(poll("hung", "long"))).containsExactly("held");
        CompletableFuture<Result> waiting = secondLook("waiting", first);

        for (int seconds = 0; seconds < 120 && !held.isDone(); seconds++) {
            var _ = pollWhenFull("first");
            var _ = pollWhenFull("hung", "long", "held");
            tick(TICKS_PER_SECOND);
        }

        assertThat(List.of(held, waiting)).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    /** Leaves the other worker with the task "long" of another job. */
    private WorkerChoice.Finisher firstLookBeside(String other) {
        var _ = scheduler.submit(inspection("long", "other"));
        assertThat(granted(poll(other))).containsExactly("long");
        tick(1);
        WorkerChoice choice = WorkerChoice.avoiding(Set.of());
        var _ = scheduler.submit(inspection("task", "job"), choice);
        assertThat(granted(poll("first"))).containsExactly("task");
        finish("first", new Result.Done());
        return choice.finisher();
    }

    private CompletableFuture<Result> secondLook(String id, WorkerChoice.Finisher first) {
        var sweep = new Assignment(id, "job", "revision", new ScratchTask.Sweep("", List.of()), false);
        return scheduler.submit(sweep, WorkerChoice.otherThan(first, "only one has looked"));
    }

    private void sweep(String id) {
        var _ = scheduler.submit(new Assignment(id, "job", "revision", new ScratchTask.Sweep("", List.of()), false));
    }

    private static Assignment inspection(String id, String job) {
        return new Assignment(id, job, "revision", new ManifestTask.Inspect("node", 0, 1), false);
    }

    private CompletableFuture<Reply.Assigned> pollWhenFull(String worker, String... running) {
        return scheduler.poll(new Request.Poll(
                worker, worker, JobContext.SOFTWARE, ++sequence, 4, 0, List.of(running), Map.of(), null));
    }

    private CompletableFuture<Result> submit(String id) {
        return scheduler.submit(inspection(id, "job"));
    }

    private CompletableFuture<Reply.Assigned> poll(String worker, String... running) {
        CompletableFuture<Reply.Assigned> reply = scheduler.poll(new Request.Poll(
                worker, worker, JobContext.SOFTWARE, ++sequence, 4, 4, List.of(running), Map.of(), null));
        drain();
        return reply;
    }

    private boolean finish(String worker, Result result) {
        return finish(worker, "task", result);
    }

    private boolean finish(String worker, String task, Result result) {
        return scheduler.finish(worker, new Report(task, "job", "revision", result, 0, 0, 0));
    }

    private void tick(int ticks) {
        for (int tick = 0; tick < ticks; tick++) {
            scheduler.tick();
            drain();
        }
    }

    private void drain() {
        while (!loop.isEmpty()) {
            loop.remove().run();
        }
    }

    private static List<String> granted(CompletableFuture<Reply.Assigned> reply) {
        return reply.isDone()
                ? reply.join().tasks().stream().map(Assignment::id).toList()
                : List.of();
    }
}
