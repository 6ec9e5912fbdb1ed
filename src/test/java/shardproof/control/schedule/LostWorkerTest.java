package shardproof.control.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static shardproof.control.Site.await;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.PENDING;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.api.UnavailableException;
import shardproof.common.Sha256;
import shardproof.control.LoneLeader;
import shardproof.control.OnSite;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.worker.TaskRunner;
import shardproof.worker.Worker;

/** Real workers, on real threads and a real clock, that die, hang, wake and run out of room. */
@Tag("slow")
class LostWorkerTest extends OnSite {
    /** One for each shard's source, and one for the archive. */
    private static final long SCANS = Site.SHARDS + 1;

    private final Queue<Host> hosts = new ConcurrentLinkedQueue<>();
    private LoneLeader leader;

    @BeforeEach
    void start() throws IOException {
        leader = new LoneLeader(site);
        site.use(this::call);
    }

    @AfterEach
    void stop() throws IOException {
        leader.close();
        hosts.forEach(Host::wake);
        hosts.forEach(host -> host.worker.close());
    }

    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void aLeaseExpiresAndItsHolderCountsForNothingWhenItWakes() {
        Host paused = new Host("paused", (host, path) -> {
            if (path.endsWith(source(4))) {
                host.pause();
            }
        });
        long run = site.start(false, false);
        await(() -> paused.silent && workers().isEmpty());
        await(() -> "no worker is connected".equals(stall()));

        new Host("healthy", (host, path) -> {});
        JobStatus status = site.finish(run);
        paused.wake();
        await(() -> site.verify().counters().containsKey("lateScanReports"));

        assertEachRowCountedOnce(status);
        assertThat(site.status().shards()).isEqualTo(status.shards());
        assertThat(site.counter("scanTasks")).isEqualTo(SCANS);
    }

    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void theLastTaskRunsTwiceWhileItsSlowHolderKeepsItsLease() {
        CountDownLatch stuck = new CountDownLatch(1);
        new Host("slow", (host, path) -> {
            if (path.endsWith(source(4))) {
                stuck.countDown();
                Uninterruptibles.awaitUninterruptibly(host.woken);
            }
        });
        long run = site.start(false, false);
        Uninterruptibles.awaitUninterruptibly(stuck);

        new Host("healthy", (host, path) -> {});

        assertEachRowCountedOnce(site.finish(run));
        assertThat(workers()).contains("slow");
        assertThat(site.counter("scanTasks")).isEqualTo(SCANS);
    }

    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void aFileThatKillsEveryWorkerRefusesItsShardByNameAndNoOther() {
        startMortalHost();
        startMortalHost();

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, VERIFIED);
        assertThat(Site.reason(status, 1))
                .isEqualTo(site.path(source(4)) + ": cannot be worked on: it has stopped several workers");
        assertThat(hosts.stream().filter(host -> host.silent)).hasSizeGreaterThanOrEqualTo(3);
    }

    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void aFileThatStopsWorkersWhileItIsFetchedIsNotTakenForTheOneBefore() {
        site.store.always(Moment.BEFORE_READ, source(4), () -> {
            throw new OutOfMemoryError("in the fetch");
        });
        new Host("healthy", (host, path) -> {});

        assertThat(Site.reason(site.verify(), 1)).startsWith(site.path(source(4)) + ": cannot be worked on");
    }

    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void aFullDiskStallsTheRunWhichSaysWhyAndThenGoesOn() {
        AtomicInteger refusedWrites = new AtomicInteger();
        site.store.always(Moment.AFTER_WRITE, "/work/", () -> {
            refusedWrites.incrementAndGet();
            throw new IOException("No space left on device");
        });
        new Host("healthy", (host, path) -> {});
        long run = site.start(false, false);

        // Each of the two listing tasks fails more often than a task that breaks off may.
        await(() -> refusedWrites.get() > 2 * 6 && "No space left on device".equals(stall()));
        assertThat(verdicts(site.status())).containsOnly(PENDING);
        site.store.behave();

        assertEachRowCountedOnce(site.finish(run));
    }

    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void aLostObjectCostsOnlyTheScanThatMadeIt() {
        AtomicBoolean lost = new AtomicBoolean();
        new Host("healthy", (host, path) -> {});
        site.verify(0);
        site.takeReads();
        site.store.once(Moment.AFTER_READ, source(4), 1, () -> {
            List<Path> before = evidence();
            Thread scan = Thread.currentThread();
            site.store.always(Moment.AFTER_WRITE, "/evidence/", () -> {
                // Another task may write the archive's node again before the scan writes its page.
                if (lost.get() || !Thread.currentThread().equals(scan)) {
                    return;
                }
                for (Path page : evidence()) {
                    if (!before.contains(page)) {
                        Files.delete(page);
                        lost.set(true);
                    }
                }
            });
        });

        assertThat(site.verify(1).shards().get(1).verdict()).isEqualTo(VERIFIED);
        assertThat(lost).isTrue();
        assertThat(site.takeReads()).containsExactly(source(1), source(4), source(1), source(4));
    }

    /** Names only: a walk fails on a draft that another task renames meanwhile. */
    private List<Path> evidence() throws IOException {
        try (Stream<Path> files = Files.list(site.path("work/evidence"))) {
            return files.filter(file -> Sha256.isHex(file.getFileName().toString()))
                    .toList();
        }
    }

    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void aListingTaskShowsItsFilesBeforeItEnds() {
        new Host("healthy", (self, path) -> {});
        await(() -> !workers().isEmpty());
        CountDownLatch shown = new CountDownLatch(1);
        // A phase's count begins at its first tick, and so few files can be listed and reported before that.
        site.store.always(
                Moment.BEFORE_LISTING, "/", () -> await(() -> site.status().progress() != null));
        site.store.always(Moment.AFTER_WRITE, "/work/", () -> Uninterruptibles.awaitUninterruptibly(shown));
        long run = site.start(false, false);

        await(() -> {
            JobStatus.Progress progress = site.status().progress();
            return progress != null
                    && progress.tasks() == 0
                    && progress.activity().listedFiles() > 0;
        });
        shown.countDown();

        assertEachRowCountedOnce(site.finish(run));
    }

    /** A machine whose worker dies on one file, and which is then replaced. */
    private void startMortalHost() {
        new Host("mortal", (host, path) -> {
            if (path.endsWith(source(4)) && host.woken.getCount() > 0) {
                startMortalHost();
                host.pause();
            }
        });
    }

    private static void assertEachRowCountedOnce(JobStatus status) {
        assertThat(status.shards())
                .extracting(ShardStatus::verdict, ShardStatus::sourceRows, ShardStatus::archiveRows)
                .containsOnly(tuple(VERIFIED, 6L, 6L));
    }

    private List<String> workers() {
        return call(new Request.Overview()).workers().stream()
                .map(Reply.WorkerStatus::name)
                .toList();
    }

    private String stall() {
        JobStatus.Progress progress = site.status().progress();
        return progress == null ? null : progress.stalled();
    }

    private <R> R call(Request<R> request) {
        try {
            return leader.control.handle("test", request).join();
        } catch (CompletionException e) {
            throw new UnavailableException(e.toString());
        }
    }

    /** A worker's machine. While it is paused the leader hears nothing from it, as if it were dead. */
    private final class Host implements Api {
        final CountDownLatch woken = new CountDownLatch(1);
        final Worker worker;
        volatile boolean silent;

        /** {@code parsing} is told each file that the worker is about to parse. */
        Host(String name, BiConsumer<Host, String> parsing) {
            worker = Worker.start(
                    name,
                    this,
                    site.store,
                    site.path("spool"),
                    2,
                    Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory()),
                    (assignment, taskContext, beforeFile) -> TaskRunner.run(
                            assignment, taskContext, beforeFile.andThen(path -> parsing.accept(this, path))));
            hosts.add(this);
        }

        @Override
        public <R> R call(Request<R> request) {
            if (silent) {
                Uninterruptibles.awaitUninterruptibly(woken);
            }
            return LostWorkerTest.this.call(request);
        }

        void pause() {
            silent = true;
            Uninterruptibles.awaitUninterruptibly(woken);
        }

        void wake() {
            woken.countDown();
        }
    }
}
