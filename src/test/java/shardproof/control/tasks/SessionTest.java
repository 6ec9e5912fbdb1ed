package shardproof.control.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.HeavyJobs;
import shardproof.control.OnSite;
import shardproof.control.listing.ChangeDetector;
import shardproof.control.listing.FinerChunks;
import shardproof.control.listing.FirstRanges;
import shardproof.control.listing.ListingPass;
import shardproof.control.listing.WorkingSets;
import shardproof.control.runtime.Environment;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.schedule.Scheduler;
import shardproof.control.service.HeapBudget;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.ListingFindings;
import shardproof.ledger.Command;
import shardproof.ledger.Ledger;
import shardproof.ledger.Run;
import shardproof.ledger.TaskCommand;
import shardproof.log.Log;
import shardproof.manifest.Span;
import shardproof.reconcile.Digest;
import shardproof.store.StoreDownException;
import shardproof.task.Chunk;
import shardproof.task.JobContext;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.Task;
import shardproof.workstore.Ref;

/** What a session does during a listing, a tick at a time. */
class SessionTest extends OnSite {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private final Ledger ledger = new Ledger();
    private final Scheduler scheduler = new Scheduler(Runnable::run);
    private final List<String> entries = new ArrayList<>();
    private final List<Runnable> offLoop = new ArrayList<>();
    private CompletableFuture<Void> majority = Futures.done();
    private Log log;
    private Session session;

    @BeforeEach
    void submit() {
        log = new Log() {
            private CompletableFuture<?> last = Futures.done();

            @Override
            public CompletableFuture<byte[]> append(byte[] entry) {
                entries.add(new String(entry, UTF_8));
                CompletableFuture<byte[]> applied =
                        CompletableFuture.allOf(majority, last).thenApply(reached -> ledger.apply(entry));
                last = applied;
                return applied;
            }

            @Override
            public CompletableFuture<Void> barrier() {
                return Futures.done();
            }
        };
        var environment = new Environment(
                Runnable::run, offLoop::add, InstantSource.system(), new SplittableRandom(1), site.store, "/work/", 0);
        Job job = site.job();
        Run run = new Run(job.shards(), false, false, environment.stamp("ann"));
        ledger.apply(Ledger.encode(new Command.Submit(new JobContext("id", job, "key"), run)));
        session = new Session(ledger.state(job.name()), environment, ledger, log, scheduler);
    }

    @Test
    void theBoundsOfManyChunksShareAnEntry() {
        IntStream.range(0, 500).forEach(number -> session.scanAhead(files(number)));
        IntStream.range(0, Environment.TICKS_PER_SECOND).forEach(_ -> session.tick());

        assertThat(ledger.chunks("notes")).hasSize(500);
        assertThat(entries).hasSize(1);
    }

    @Test
    void aChunksBoundsAreCommittedBeforeItsScan() {
        session.scanAhead(files(0));
        finish(scanned(files(0)));
        session.settle().join();

        assertThat(entries)
                .satisfiesExactly(
                        first -> assertThat(first).contains("\"command\":\"Plan\""),
                        second -> assertThat(second).contains("\"command\":\"Keep\""));
    }

    @Test
    void aLargeChunkIsCutFinerOnlyWhileItIsNew() {
        var _ = scheduler.poll(new Request.Poll("worker", "worker", "", 0, 9, 0, List.of(), Map.of(), null));
        Chunk chunk = new Chunk(FileRole.ARCHIVE, new Span("large", 2, "/a", "/b"), 1L << 30);
        List<Task.Files> files = List.of(new Task.Files(chunk, null, new Ref("list", 4)));

        assertThat(FinerChunks.of(session, files, Set.of(chunk), chunk.bytes())).isCompletedWithValue(files);
        assertThat(FinerChunks.of(session, files, Set.of(), chunk.bytes())).isNotDone();
    }

    @Test
    void aListingWaitsForWhatAnEarlierSessionIsStillCommitting() {
        majority = new CompletableFuture<>();
        Task.Files files = files(site.path("source/shard=0/part").toString());
        session.scanAhead(files);
        finish(scanned(files));
        for (int replaced = 0; replaced < 2; replaced++) {
            Session next = new Session(ledger.state("notes"), session.environment, ledger, log, scheduler);
            next.succeed(session);
            session = next;
        }

        var _ = new ListingPass(session, session::run, List.of(), ChangeDetector.Scope.ALL, new FirstRanges(), room())
                .run();
        assertThat(offLoop).isEmpty();
        majority.complete(null);
        offLoop.forEach(Runnable::run);

        var reply = scheduler.poll(new Request.Poll("worker", "worker", "", 1, 9, 9, List.of(), Map.of(), null));
        assertThat(reply.resultNow().tasks())
                .flatMap(assignment -> ((ListingTask.ListFiles) assignment.task()).known())
                .containsExactly(new ListingTask.Known(files.chunk().span(), true));
    }

    @Test
    void aRoundSharesAScanThatIsUnderWay() {
        session.scanAhead(files(0));
        CompletableFuture<ScanResult.Scanned> asked = session.scan(files(0));
        finish(scanned(files(0)));
        session.settle().join();

        assertThat(asked).isCompletedWithValue(scanned(files(0)));
        assertThat(session.state().counters()).containsEntry("scanTasks", 1L);
    }

    @Test
    void aScanThatFailedBeforeARoundAskedRunsAgain() {
        session.scanAhead(files(0));
        scheduler.cancel("notes");

        CompletableFuture<ScanResult.Scanned> asked = session.scan(files(0));
        finish(scanned(files(0)));

        assertThat(asked).isCompletedWithValue(scanned(files(0)));
    }

    @Test
    void anEarlierLeadersTaskShowsOnceAsFinishedThoughNobodyHasAskedForIt() {
        Report report = new Report("unasked", "notes", session.revision, scanned(files(0)), 0, 0, 0);
        session.account(report, false);
        session.account(report, false);

        assertThat(session.finishedTasks()).isEqualTo(1);
    }

    @Test
    void aListingsRangesAreCutOffTheLoop() {
        CompletableFuture<Void> listing = new ListingPass(
                        session, session::run, List.of(), ChangeDetector.Scope.ALL, new FirstRanges(), room())
                .run();
        Request.Poll poll = new Request.Poll("worker", "worker", "", 1, 4, 4, List.of(), Map.of(), null);
        CompletableFuture<Reply.Assigned> reply = scheduler.poll(poll);
        assertThat(reply).isNotDone();

        offLoop.forEach(Runnable::run);

        assertThat(reply.resultNow().tasks()).isNotEmpty();
        assertThat(listing).isNotDone();
    }

    @Test
    void aRangeOfKnownFilesIsShorterIfTheirPathsAreLong() {
        String folder = site.path("archive") + "/" + "x".repeat(3000) + "/";
        List<Chunk> chunks = IntStream.range(0, 3)
                .mapToObj(number -> folder + number)
                .map(path -> new Chunk(FileRole.ARCHIVE, new Span(path, 1500, path + "a", path + "z"), 9))
                .toList();
        session.commit(new TaskCommand.Plan("notes", List.of(), chunks)).join();
        var _ = new ListingPass(
                        session,
                        session::run,
                        List.of(),
                        new ChangeDetector.Scope(false, false),
                        new FirstRanges(),
                        room())
                .run();
        offLoop.forEach(Runnable::run);

        var reply = scheduler.poll(new Request.Poll("worker", "worker", "", 1, 9, 9, List.of(), Map.of(), null));
        assertThat(reply.resultNow().tasks())
                .map(assignment ->
                        ((ListingTask.ListFiles) assignment.task()).known().size())
                .contains(1)
                .allMatch(known -> known <= 1);
    }

    @Test
    void aListingEndsOnceItHasOutgrownWhatAnyJobMayTake() {
        assertControlFull(listChunksFor(HEAP_BYTES));
    }

    @Test
    void aLargeListingEndsIfOthersHaveTakenItsRoom() {
        submit(site.job().withName("other"));

        assertThat(listChunksFor(HEAP_BYTES / 5, Map.of("other", HEAP_BYTES / 2)))
                .isCompleted();
        assertControlFull(listChunksFor(HEAP_BYTES / 3, Map.of("other", HEAP_BYTES / 2)));
    }

    @Test
    void aSmallListingGoesOnBesideAnyOther() {
        submit(site.job().withName("other"));

        assertThat(listChunksFor(HEAP_BYTES / 64, Map.of("other", HEAP_BYTES / 2, "third", HEAP_BYTES / 4 - (1 << 20))))
                .isCompleted();
    }

    @Test
    void slowGrowthPassesTheBudgetButNotTheCeiling() {
        fillLedgerTo(HEAP_BYTES / 2);
        assertThat(listChunksFor(HEAP_BYTES / 64)).isCompleted();

        fillLedgerTo(HEAP_BYTES / 4 * 3);
        assertControlFull(listChunksFor(HEAP_BYTES / 64));
        assertThat(listChunksFor(0)).as("a job that has not grown").isCompleted();
    }

    @Test
    void largeJobsThatDoNotFitTogetherTakeTurnsButAGateWaitsForNoRun() {
        IntStream.range(0, 2000).forEach(number -> session.scanAhead(files(number)));
        // Half of this is the budget, and a job is taken to need twice its packed size.
        var sets = new WorkingSets(() -> 6 * ledger.packedWorkBytes("notes"));
        var firstRun = new CompletableFuture<Void>();
        var _ = sets.new WorkingSet(session).during(() -> firstRun);

        CompletableFuture<Void> secondRun = sets.new WorkingSet(session).during(Futures::done);
        CompletableFuture<Void> gate = sets.new WorkingSet(session).duringGate(Futures::done);
        tickAndRead();
        assertThat(gate).isCompleted();
        assertThat(secondRun).isNotDone();

        firstRun.cancel(false);
        tickAndRead();
        assertThat(secondRun).isCompleted();
    }

    @Test
    void theLeadersOwnReadWaitsOutAnOutageOnlyWhileTheJobHasARun() {
        var isDown = new AtomicBoolean(true);
        Session.Access<String> access = () -> {
            if (isDown.get()) {
                throw new StoreDownException("the store is down");
            }
            return "content";
        };
        CompletableFuture<String> withoutRun = session.offLoop(access);
        tickAndRead();
        assertThat(TaskFailedException.of(withoutRun.exceptionNow())).isInstanceOf(Result.Refused.class);

        var _ = scheduler.beginRun("notes");
        CompletableFuture<String> read = session.offLoop(access);
        CompletableFuture<String> denied = session.offLoop(() -> {
            throw new IOException("access denied");
        });
        IntStream.range(0, 900 * Environment.TICKS_PER_SECOND).forEach(_ -> tickAndRead());
        assertThat(denied).isCompletedExceptionally();
        assertThat(read).isNotDone();
        assertThat(scheduler.stall("notes")).contains("the store is down");
        assertThat(scheduler.listingOutage("notes", 1)).as("what ends a gate").contains("the store is down");

        isDown.set(false);
        IntStream.rangeClosed(0, Environment.TICKS_PER_SECOND).forEach(_ -> tickAndRead());
        assertThat(read).isCompletedWithValue("content");
    }

    private void tickAndRead() {
        session.tick();
        while (!offLoop.isEmpty()) {
            offLoop.removeFirst().run();
        }
    }

    private WorkingSets.WorkingSet room() {
        return new WorkingSets(() -> HEAP_BYTES).new WorkingSet(session);
    }

    private void fillLedgerTo(long heapBytes) {
        while (HEAP_BYTES / 4 * 3 - new HeapBudget(ledger).freeBytes() <= heapBytes) {
            submit(HeavyJobs.of(site.job(), "filler-" + ledger.jobNames().size()));
        }
    }

    private void submit(Job job) {
        Run run = new Run(List.of(0), false, false, session.environment.stamp("ann"));
        ledger.apply(Ledger.encode(new Command.Submit(new JobContext(job.name(), job, "key"), run)));
    }

    private static void assertControlFull(CompletableFuture<Void> listing) {
        assertThat(listing).isCompletedExceptionally();
        assertThat(TaskFailedException.of(listing.exceptionNow()))
                .isInstanceOfSatisfying(
                        Result.Refused.class,
                        refused -> assertThat(refused.refusals())
                                .extracting(Refusal::code)
                                .containsExactly(Code.CONTROL_FULL));
    }

    @Test
    void theLargestJobThatIsAdmittedIsListed() {
        assertThat(listChunksFor(HEAP_BYTES / 2)).isCompleted();
    }

    /** Lists an archive whose chunks are forecast to take so much. They share one long path, and so really take little. */
    private CompletableFuture<Void> listChunksFor(long heapBytes) {
        return listChunksFor(heapBytes, Map.of());
    }

    private CompletableFuture<Void> listChunksFor(long heapBytes, Map<String, Long> otherListings) {
        var sets = new WorkingSets(new HeapBudget(ledger)::freeBytes);
        otherListings.values().forEach(bytes -> {
            var _ = listChunksFor(bytes, sets);
        });
        return listChunksFor(heapBytes, sets);
    }

    private CompletableFuture<Void> listChunksFor(long heapBytes, WorkingSets sets) {
        WorkingSets.WorkingSet room = sets.new WorkingSet(session);
        var _ = room.during(CompletableFuture<Void>::new);
        Task.Files chunk = files("/" + "x".repeat(1 << 20));
        List<Task.Files> chunks =
                Collections.nCopies((int) (heapBytes / WorkingSets.bytes(List.of(chunk.chunk()))), chunk);
        var listed = new ListingResult.Listed(
                chunks, Map.of(), List.of(), 0, List.of(), Map.of(), Map.of(), ListingFindings.NONE, List.of());
        CompletableFuture<Void> listing = new ListingPass(
                        session,
                        _ -> CompletableFuture.completedFuture(listed),
                        List.of(),
                        new ChangeDetector.Scope(false, false),
                        new FirstRanges(),
                        room)
                .run();
        while (!offLoop.isEmpty()) {
            offLoop.removeFirst().run();
        }
        return listing;
    }

    private void finish(ScanResult.Scanned result) {
        String id = session.scans.id(result.chunk());
        assertThat(scheduler.finish("worker", new Report(id, "notes", session.revision, result, 0, 0, 0)))
                .isTrue();
    }

    private static Task.Files files(int number) {
        return files("/" + number);
    }

    private static Task.Files files(String path) {
        return new Task.Files(new Chunk(0, new Span(path, 1, path, path), 9), null, new Ref("list", 4));
    }

    private static ScanResult.Scanned scanned(Task.Files files) {
        return new ScanResult.Scanned(files.chunk(), Digest.EMPTY, 1, 1, "page", new Ref("digests", 4), List.of());
    }
}
