package shardproof.control.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.code;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.Auditor;
import shardproof.control.DirectApi;
import shardproof.control.LoneLeader;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.control.custody.erase.OnErasures;
import shardproof.job.FileRole;
import shardproof.reconcile.Side;
import shardproof.task.Chunk;
import shardproof.task.CompareTask;
import shardproof.task.JobContext;
import shardproof.task.ScanTask;
import shardproof.task.Task;
import shardproof.worker.TaskRunner;
import shardproof.worker.Worker;
import shardproof.worker.runtime.TaskContext;

/** A worker that computes or reads wrongly, alone or beside sound ones. */
class OutvotedWorkerTest extends OnSite {
    private static final List<String> NAMES = List.of("first", "second", "third");

    private final List<Worker> workers = new ArrayList<>();
    private final AtomicReference<String> bad = new AtomicReference<>();
    private LoneLeader leader;
    private Api api;

    @BeforeEach
    void start() throws IOException {
        leader = new LoneLeader(site);
        api = new DirectApi(leader.control, UnaryOperator.identity());
        site.use(api);
    }

    @AfterEach
    void stop() throws IOException {
        leader.close();
        workers.forEach(Worker::close);
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 1000", "true, 1000"})
    void aWorkerThatMiscomputesIsNamedAndItsScanIsRedone(boolean archive, int errors) throws IOException {
        site.write(archive(2), Row.altered(2));
        miscomputing(3, archive ? FileRole.ARCHIVE : 1, errors);

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, VERIFIED, MISMATCH);
        assertThat(offenders(status, 2)).hasSize(1);
        assertThat(warnings()).singleElement().asString().contains("worker " + bad + " is set aside", "contradict");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, FileRole.ARCHIVE})
    void aLoneWorkerHealsAPassingError(int owner) {
        miscomputing(1, owner, 1);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(bad).hasValue("first");
    }

    @Test
    void aFindingThatComesAfterAnotherWorkersScanIsSettledInTheSameRun() {
        var scanned = new AtomicReference<Chunk>();
        var told = new AtomicInteger();
        Worker.Runner runner = (assignment, context, beforeFile) -> {
            if (assignment.task() instanceof ScanTask.Scan scan && isScanOf(FileRole.ARCHIVE, scan)) {
                scanned.set(scan.chunk());
            } else if (assignment.task() instanceof CompareTask.Compare && told.getAndIncrement() == 0) {
                context.tell(
                        scanned.get(),
                        Refusal.at(Code.FILE_UNREADABLE, site.path(archive(1)).toString(), "misread"));
            }
            return TaskRunner.run(assignment, context, beforeFile);
        };
        workers.add(
                Worker.start("only", api, site.store, site.path("only"), 2, Executors.newCachedThreadPool(), runner));

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(VERIFIED);
        assertThat(status.doubt()).isNull();
        assertThat(site.takeReads()).filteredOn(archive(1)::equals).hasSize(2);
    }

    @RepeatedTest(6)
    void aWorkerDoesNotBearOutItsOwnWrongScan() {
        miscomputing(3, task -> isScanOf(1, task) || isSecondRead(Side.SOURCE, task), 1000);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @RepeatedTest(6)
    void norAScanThatHasInheritedFiles() throws IOException {
        var faulty = new AtomicBoolean();
        miscomputing(
                3,
                task -> faulty.get() && (isScanOf(FileRole.ARCHIVE, task) || isSecondRead(Side.ARCHIVE, task)),
                1000);
        site.verify();
        site.write(archive(1), Row.all(1).reversed());
        faulty.set(true);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void aWrongHashThatItsWorkerBearsOutNamesNoKey() {
        var secondReads = new AtomicInteger();
        miscomputing(
                1,
                task -> secondReads.get() == 0
                        && (isScanOf(1, task)
                                || (isSecondRead(Side.SOURCE, task) && secondReads.incrementAndGet() > 0)),
                1000);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(secondReads).hasValue(1);
    }

    @Test
    void aSecondReadThatFailsIsLeftToAnotherWorker() throws IOException {
        site.write(archive(1), Row.altered(1));
        var misreads = new AtomicInteger();
        for (String name : NAMES) {
            Worker.Runner runner = (assignment, context, beforeFile) -> {
                if (isSecondRead(Side.SOURCE, assignment.task()) && isBad(name)) {
                    misreads.incrementAndGet();
                    var own = new WatchedStore();
                    String path = site.path(source(1)).toString();
                    own.always(WatchedStore.Moment.BEFORE_READ, path, () -> {
                        throw new IOException(path + ": its bytes do not match the store's checksum");
                    });
                    var misreading =
                            new TaskContext(api.call(new Request.Context("notes")), own, site.path(name), 2, 1 << 30);
                    return TaskRunner.run(assignment, misreading, beforeFile);
                }
                return TaskRunner.run(assignment, context, beforeFile);
            };
            workers.add(
                    Worker.start(name, api, site.store, site.path(name), 2, Executors.newCachedThreadPool(), runner));
        }
        awaitWorkers(_ -> true);

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, MISMATCH, VERIFIED);
        assertThat(misreads).hasValue(1);
        assertThat(warnings()).singleElement().asString().contains("worker " + bad + " is set aside");
    }

    @Test
    void aLastingErrorIsRefusedUntilAnotherWorkerComes() {
        miscomputing(1, 1, 1000);
        assertThat(code(site.verify(), 1)).isEqualTo(Code.RESULTS_INCONSISTENT);

        workers.removeFirst().close();
        join(List.of("new"));

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @ParameterizedTest
    @CsvSource({"source, false", "archive, false", "source, true", "archive, true"})
    void aWorkerThatMisreadsIsNamedAndNoFileIsBlamed(String side, boolean getsOtherBytes) throws IOException {
        String path = site.path(side.equals("source") ? source(1) : archive(1)).toString();
        for (String name : NAMES.subList(0, 2)) {
            var own = new WatchedStore();
            own.always(WatchedStore.Moment.BEFORE_READ, path, () -> {
                if (isBad(name)) {
                    if (!getsOtherBytes) {
                        throw new IOException(path + ": its bytes do not match the store's checksum");
                    }
                    own.rot(path, new byte[(int) Files.size(Path.of(path))]);
                }
            });
            workers.add(Worker.start(name, api, own, site.path(name), 2));
        }
        awaitWorkers(_ -> true);

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsOnly(VERIFIED);
        assertThat(warnings()).singleElement().asString().contains("worker " + bad + " is set aside", path);
        assertThat(status.doubt()).isNull();
        assertThat(site.deletable(1)).contains(source(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatFailsEveryWorkerIsRefusedAndNoWorkerIsBlamed(boolean damaged) throws IOException {
        if (damaged) {
            site.write(source(1), "not Parquet");
        } else {
            site.store.always(WatchedStore.Moment.BEFORE_READ, source(1), () -> {
                throw new IOException("a bad sector");
            });
        }
        join(NAMES);

        JobStatus status = site.verify();

        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, VERIFIED);
        assertThat(code(status, 1)).isEqualTo(damaged ? Code.FILE_UNSUPPORTED : Code.FILE_UNREADABLE);
        assertThat(warnings()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "6, false", "1, true", "2, true", "6, true"})
    void aDamagedArchiveFileIsReadByTwoWorkersAtMost(int count, boolean live) throws IOException {
        site.write("job.yaml", Site.JOB.replace("archive:", "archive:\n  live: " + live));
        site.write(archive(1), "not Parquet");
        join(IntStream.range(0, count).mapToObj(number -> "worker" + number).toList());

        JobStatus status = site.verify();

        site.assertRefusedFor(status, 1, Code.FILE_UNSUPPORTED, archive(1));
        List<String> reads = site.takeReads();
        int readers = Math.min(count, 2);
        // A live archive's listing scans too, and then only the damaged file is read again.
        assertThat(reads).filteredOn(archive(1)::equals).hasSize(live ? 2 * readers : readers);
        assertThat(reads).filteredOn(archive(2)::equals).hasSize(readers);
        assertThat(warnings()).isNull();
    }

    @Test
    void aDamagedFileThatIsReplacedBeforeItsSecondReadBlamesNoWorker() throws IOException {
        site.write("job.yaml", Site.JOB.replace("archive:", "archive:\n  live: true"));
        site.write(archive(1), "half written");
        site.store.once(WatchedStore.Moment.AFTER_READ, archive(5), 1, () -> site.write(archive(1), Row.all(1)));
        join(NAMES);

        site.verify();

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(warnings()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void aWorkerThatMiscomputesALiveArchiveIsNamed(int errors) throws IOException {
        site.write("job.yaml", Site.JOB.replace("archive:", "archive:\n  live: true"));
        miscomputing(3, FileRole.ARCHIVE, errors);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(warnings()).singleElement().asString().contains("worker " + bad + " is set aside");
        assertThat(site.deletable(1)).contains(source(1));
    }

    @Test
    void aWorkerThatMiscomputesAnAuditIsNamedAndNoRowIsReportedLost() throws Exception {
        join(List.of("early"));
        site.verifyAndRelease();
        site.delete("source");
        site.write(archive(1), Row.all(1).reversed());
        workers.removeFirst().close();
        miscomputing(3, FileRole.ARCHIVE, 1000);

        assertThat(new Auditor(site).findings()).isEqualTo(OnErasures.PASSED);
        assertThat(warnings()).singleElement().asString().contains("worker " + bad + " is set aside");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aNewLeaderEndsADisputeThatItInherits(int scansBefore) throws IOException {
        var reached = new CountDownLatch(1);
        var scans = new AtomicInteger();
        miscomputing(
                3,
                task -> {
                    if (isScanOf(1, task) && scans.incrementAndGet() == scansBefore) {
                        reached.countDown();
                        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
                    }
                    return isScanOf(1, task);
                },
                1);
        long run = site.start(false, false);
        Uninterruptibles.awaitUninterruptibly(reached);

        stop();
        workers.clear();
        start();
        join(List.of("new"));

        assertThat(verdicts(site.finish(run))).containsOnly(VERIFIED);
    }

    /** Starts workers, of which the first to scan for this owner gives the columns the wrong hash keys, so many times. */
    private void miscomputing(int count, int owner, int errors) {
        miscomputing(count, task -> isScanOf(owner, task), errors);
    }

    private static boolean isScanOf(int owner, Task<?> task) {
        return task instanceof ScanTask.Scan scan && scan.chunk().owner() == owner;
    }

    private static boolean isSecondRead(Side side, Task<?> task) {
        return task instanceof CompareTask.Extract read && read.side() == side;
    }

    private void miscomputing(int count, Predicate<Task<?>> which, int errors) {
        var left = new AtomicInteger(errors);
        for (String name : NAMES.subList(0, count)) {
            Worker.Runner runner = (assignment, context, beforeFile) -> {
                boolean errs = which.test(assignment.task()) && isBad(name) && left.getAndDecrement() > 0;
                return TaskRunner.run(assignment, errs ? withOtherSlots(name) : context, beforeFile);
            };
            workers.add(
                    Worker.start(name, api, site.store, site.path(name), 2, Executors.newCachedThreadPool(), runner));
        }
        awaitWorkers(_ -> true);
    }

    private TaskContext withOtherSlots(String name) {
        Reply.Context told = api.call(new Request.Context("notes"));
        JobContext job = told.context();
        var wrong =
                new JobContext(job.id(), job.job(), job.hashKey(), job.slots().reversed());
        return new TaskContext(
                new Reply.Context(wrong, told.revision(), told.workFolder()), site.store, site.path(name), 2, 1 << 30);
    }

    /** The first worker to ask is the bad one. It waits until the others have answered the question that admits them to the job. */
    private boolean isBad(String name) {
        bad.compareAndSet(null, name);
        awaitWorkers(worker -> worker.finishedTasks() > 0);
        return name.equals(bad.get());
    }

    /** The leader notes its workers' state once a tick, and a new worker shows that one has passed. */
    private @Nullable List<String> warnings() {
        join(List.of("late"));
        return site.status().warnings();
    }

    private void join(List<String> names) {
        names.forEach(name -> workers.add(Worker.start(name, api, site.store, site.path(name), 2)));
        awaitWorkers(_ -> true);
    }

    private void awaitWorkers(Predicate<Reply.WorkerStatus> ready) {
        Site.await(() -> api.call(new Request.Overview()).workers().stream()
                        .filter(ready)
                        .count()
                == workers.size());
    }
}
