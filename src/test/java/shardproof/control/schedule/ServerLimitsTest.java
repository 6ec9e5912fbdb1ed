package shardproof.control.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.input.database.ConnectionLease;
import shardproof.input.database.DatabaseTable;
import shardproof.input.database.KeySlice;
import shardproof.input.database.RowSelection;
import shardproof.job.Engine;
import shardproof.job.SourceDatabase;
import shardproof.reconcile.Digest;
import shardproof.task.Assignment;
import shardproof.task.DatabaseResult;
import shardproof.task.DatabaseTask;
import shardproof.task.JobContext;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.ServerLoad;

/** A database server's limits, as workers see them through the scheduler. */
class ServerLimitsTest {

    private static final RowSelection NOTES =
            new RowSelection(new DatabaseTable(Engine.POSTGRESQL, "public", "notes", List.of(), List.of()), null);

    private static final int TERM_SECONDS = (int) ConnectionLease.TERM.toSeconds();

    private final Map<String, CompletableFuture<Result>> results = new HashMap<>();
    private final Queue<Runnable> loop = new ArrayDeque<>();
    private final Scheduler scheduler = new Scheduler(loop::add);
    private final SetMultimap<String, String> running = HashMultimap.create();
    private final Set<String> workers = new TreeSet<>(List.of("ann", "bob"));
    private long sequence;

    @Test
    void allJobsAndWorkersShareAServersConnectionsAndNoStragglerIsCopied() {
        submit("a", "one/first", 2, null);
        submit("b", "ONE/second", 2, null);
        submit("c", "one/third", 8, null);
        submit("elsewhere", "two/first", 1, null);
        pass(70);
        assertThat(running.values()).containsExactlyInAnyOrder("a", "b", "elsewhere");

        finish("a", 100);
        assertThat(running.values()).containsExactlyInAnyOrder("b", "c", "elsewhere");
    }

    @Test
    void aLostWorkersSliceKeepsItsTurnAndACancelledOneGivesItUp() {
        submit("a", "one/app", 1, null);
        submit("b", "one/app", 1, null);
        pass(1);
        workers.removeAll(running.keySet());
        running.clear();
        pass(6);
        assertThat(running.values()).as("the lost worker may only be cut off").isEmpty();
        pass(1);
        assertThat(running.values()).containsExactly("a");

        scheduler.cancel("a");
        pass(1);
        assertThat(running.values()).as("its worker has yet to end it").containsExactly("a");
        running.clear();
        pass(1);
        assertThat(running.values()).containsExactly("b");
    }

    @Test
    void aLostWorkersCountIsWaitedForUntilItsLongerLeaseHasEnded() {
        submit("count", "one/app", 1, null, 0);
        pass(1);
        workers.removeAll(running.keySet());
        running.clear();
        pass(TERM_SECONDS - 1);
        assertThat(running.values()).isEmpty();
        pass(2);
        assertThat(running.values()).containsExactly("count");
    }

    @Test
    void slicesStartAtTheRateOfTheRowsThatTheyHadAndIdleTimeEarnsNoBurst() {
        submit("long ago", "one/app", 8, 10L);
        pass(1);
        finish("long ago", 100);
        pass(60);
        List.of("a", "b", "c").forEach(id -> submit(id, "one/app", 8, 10L));
        pass(9);
        assertThat(running.values()).containsExactly("a");
        pass(2);
        assertThat(running.values()).containsExactlyInAnyOrder("a", "b");

        finish("b", 30);
        assertThat(running.values()).containsExactly("a");
        pass(2);
        assertThat(running.values()).containsExactlyInAnyOrder("a", "c");
    }

    @Test
    void aSliceThatRunsForAnEarlierLeaderTakesAConnection() {
        running.put("ann", "b");
        pass(1);
        submit("b", "one/app", 1, null);
        submit("c", "one/app", 1, null);
        pass(1);
        assertThat(running.values()).containsExactly("b");
    }

    @Test
    void aNewLeaderOutwaitsTheConnectionsOfWorkersThatItHasNotHeard() {
        scheduler.awaitEarlierConnections();
        submit("a", "one/app", 1, null);
        pass(TERM_SECONDS - 1);
        assertThat(running.values()).isEmpty();
        pass(2);
        assertThat(running.values()).containsExactly("a");
    }

    @Test
    void aServerThatHasAnsweredIsWaitedForButNotForEver() {
        List.of("a", "b", "c").forEach(id -> submit(id, "one/app", 1, null));
        pass(1);
        finish("a", 100);

        failFor(500, "b");
        assertThat(scheduler.stall("b")).isEqualTo("connection refused");
        pass(2);
        finish("b", 100);
        assertThat(results.get("b")).isCompleted();

        failFor(500, "c");
        assertThat(results.get("c")).isNotDone();
        failFor(110, "c");
        assertThat(results.get("c")).isCompletedExceptionally();
    }

    @Test
    void aTaskThatKeepsFailingLetsTheOthersHaveTheirTurn() {
        List.of("locked", "sound").forEach(id -> submit(id, "one/" + id, 1, null));
        pass(1);
        failFor(workers.size(), "locked");
        pass(3);
        assertThat(running.values()).containsExactly("sound");

        finish("sound", 100);
        assertThat(running.values()).containsExactly("locked");
    }

    /** Each attempt takes 10 s. A gate gives up once its job has been stuck for 20. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJobIsNotStuckWhileATableWaitsBehindLockedOnes(boolean serverDown) {
        List<String> tables = List.of("a", "b", "c", "d");
        tables.forEach(id -> submit(id, "job", "one/app", id, 1, null, 0));
        submit("answered", "job", "one/app", "a", 1, null, 0);
        scheduler.finish(
                "ann",
                new Report("answered", "job", "revision", new DatabaseResult.SliceRead(0, "", Digest.EMPTY), 0, 0, 0));
        var failure =
                Result.Refused.of(new Refusal(Code.STORE_UNAVAILABLE, "timed out", serverDown ? null : "its table"));
        Set<String> tried = new HashSet<>();

        for (int turn = 0; scheduler.stuck("job", 1000 * TICKS_PER_SECOND, 20 * TICKS_PER_SECOND) == null; turn++) {
            assertThat(turn).isLessThan(20);
            pass(10);
            String id = Iterables.getOnlyElement(running.values());
            tried.add(id);
            report(id, failure);
        }

        assertThat(tried.containsAll(tables)).isEqualTo(!serverDown);
    }

    @Test
    void aNewLeaderWaitsOutAnOutageAsItsPredecessorWould() {
        scheduler.awaitEarlierConnections();
        submit("a", "one/app", 1, null);
        failFor(500, "a");
        assertThat(results.get("a")).isNotDone();
        failFor(130, "a");
        assertThat(results.get("a")).isCompletedExceptionally();
    }

    @Test
    void aServerThatHasNeverAnsweredIsSoonRefusedAndEachCommandWaitsAnew() {
        for (String id : List.of("a", "b")) {
            submit(id, "mistyped/app", 1, null);
            failFor(10, id);
            assertThat(results.get(id)).isNotDone();
            failFor(10, id);
            assertThat(results.get(id)).isCompletedExceptionally();
        }
    }

    /** Each slice belongs to a job of its own. */
    private void submit(String id, String place, int connections, Long rowsPerSecond) {
        submit(id, place, connections, rowsPerSecond, 100);
    }

    private void submit(String id, String place, int connections, Long rowsPerSecond, long rows) {
        submit(id, id, place, "notes", connections, rowsPerSecond, rows);
    }

    private void submit(
            String id, String job, String place, String table, int connections, Long rowsPerSecond, long rows) {
        var database = new SourceDatabase("postgresql://reader@" + place, table, connections, rowsPerSecond);
        results.put(
                id,
                scheduler.submit(new Assignment(
                        id,
                        job,
                        "revision",
                        new DatabaseTask.ReadSlice(database, 0, NOTES, "", KeySlice.ALL, 100, true),
                        false,
                        false,
                        null,
                        new ServerLoad(database, rows),
                        null)));
    }

    private void finish(String id, long rows) {
        report(id, new DatabaseResult.SliceRead(rows, "", Digest.EMPTY));
    }

    private void failFor(int seconds, String id) {
        for (int second = 0; second < seconds; second++) {
            report(id, Result.Refused.of(new Refusal(Code.STORE_UNAVAILABLE, "connection refused")));
        }
    }

    private void report(String id, Result result) {
        for (String worker : workers) {
            if (running.remove(worker, id)) {
                scheduler.finish(worker, new Report(id, id, "revision", result, 0, 0, 0));
            }
        }
        pass(1);
    }

    private void pass(int seconds) {
        for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
            for (String worker : workers) {
                var _ = scheduler
                        .poll(new Request.Poll(
                                worker,
                                worker,
                                JobContext.SOFTWARE,
                                ++sequence,
                                4,
                                4,
                                List.copyOf(running.get(worker)),
                                Map.of(),
                                null))
                        .thenAccept(reply -> reply.tasks().forEach(task -> running.put(worker, task.id())));
            }
            scheduler.tick();
            while (!loop.isEmpty()) {
                loop.remove().run();
            }
        }
    }
}
