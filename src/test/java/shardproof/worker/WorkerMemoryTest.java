package shardproof.worker;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.input.Split;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.manifest.Span;
import shardproof.reconcile.BlockChecksums;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.scan.RowScanner;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.task.Assignment;
import shardproof.task.Chunk;
import shardproof.task.JobContext;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.ScanTask;
import shardproof.task.Task;
import shardproof.worker.listing.FileLists;
import shardproof.worker.runtime.DiskCopy;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.WorkerDiskException;
import shardproof.workstore.MemoryStore;

/** What a worker holds stays within its budgets. */
@Timeout(300)
class WorkerMemoryTest {
    private static final String ARCHIVE = "s3://example/archive/";
    private static final long HEAP_BYTES = 16 << 20;
    private static final int ROWS = 24_000;
    private static final int JOBS = 6;

    private final MemoryStore store = new MemoryStore();

    @TempDir
    Path folder;

    @Test
    void aLargeRemoteFileIsNotHeldInMemoryWhole() throws IOException {
        var largestBuffer = new AtomicLong();
        Store watched = Reflection.newProxy(Store.class, (self, method, arguments) -> {
            if (arguments != null && arguments[arguments.length - 1] instanceof MemorySegment buffer) {
                largestBuffer.accumulateAndGet(buffer.byteSize(), Math::max);
            }
            try {
                return method.getName().equals("withProfiles") ? self : method.invoke(store, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });

        Result result = run(scan(ROWS), watched, HEAP_BYTES);

        checkState(result instanceof ScanResult.Scanned scanned && scanned.rows() == ROWS, result);
        assertThat(largestBuffer).hasValueLessThanOrEqualTo(HEAP_BYTES);
    }

    @Test
    void aLargeRemoteFileGivesWhatItGivesFromMemoryWhicheverReadIsWrong() throws IOException {
        Task scan = scan(ROWS / 4);
        Result sound = run(scan, store, 1 << 30);
        assertThat(sound).isInstanceOf(ScanResult.Scanned.class);

        for (int wrong = 0; wrong <= 2; wrong++) {
            int chosen = wrong;
            assertThat(run(scan, misreading(read -> read == chosen), HEAP_BYTES))
                    .isEqualTo(sound);
        }
        Result unstable = run(scan, misreading(read -> read % 2 == 0), HEAP_BYTES);
        assertThat(((Result.Refused) unstable).refusals().getFirst().code()).isEqualTo(Code.FILE_UNSTABLE);
    }

    @Test
    void aCopyThatTheWorkersDiskHasChangedIsNotParsedAndIsNoFaultOfTheFile() {
        MemorySegment bytes = MemorySegment.ofArray(new byte[] {1, 2, 3});
        BlockChecksums written = BlockChecksums.of(bytes);
        MemorySegment read = MemorySegment.ofArray(new byte[3]);
        try (var copy = new DiskCopy(folder, 3)) {
            copy.write(0, bytes);
            copy.read(0, read, written);
            assertThat(read.mismatch(bytes)).isNegative();

            copy.write(1, bytes.asSlice(0, 1));

            assertThatThrownBy(() -> copy.read(0, read, written)).hasCauseInstanceOf(WorkerDiskException.class);
        }
        assertThat(folder).isEmptyDirectory();
    }

    private Result run(Task task, Store from, long heapBytes) {
        var context = new TaskContext(context("notes"), from, folder, 1, heapBytes);
        return TaskRunner.run(new Assignment("", "notes", "", task, false), context, _ -> {})
                .result();
    }

    /** Changes a byte of a value in the chosen reads of the file's first part, counted from 1. */
    private Store misreading(IntPredicate wrong) {
        var reads = new AtomicInteger();
        return Reflection.newProxy(Store.class, (self, method, arguments) -> {
            try {
                Object result = method.getName().equals("withProfiles") ? self : method.invoke(store, arguments);
                if (arguments != null
                        && arguments[arguments.length - 1] instanceof MemorySegment into
                        && arguments[1].equals(0L)
                        && wrong.test(reads.incrementAndGet())) {
                    into.set(ValueLayout.JAVA_BYTE, into.byteSize() / 2, (byte) 'y');
                }
                return result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }

    @Test
    void theScannersOfFinishedJobsAreFreed() throws Exception {
        Map<TaskContext, RowScanner> used = new ConcurrentHashMap<>();
        Worker.Runner runner = (assignment, context, beforeFile) -> {
            context.giveBack(used.computeIfAbsent(context, WorkerMemoryTest::borrow));
            return TaskRunner.run(assignment, context, beforeFile);
        };
        var leader = new Leader();
        try (var _ = Worker.start("w", leader, store, folder, 2, Executors.newCachedThreadPool(), runner)) {
            for (int job = 0; job < JOBS; job++) {
                leader.waiting.add(new Assignment("task-" + job, "job-" + job, "", scan(1), false));
                leader.finished.acquire();
            }
            checkState(used.size() == JOBS);

            long kept = used.entrySet().stream()
                    .filter(job -> borrow(job.getKey()) == job.getValue())
                    .count();

            // A job's tasks may fill half the heap.
            assertThat(kept).as("finished jobs whose scanners are kept").isLessThanOrEqualTo(2);
        }
    }

    private static RowScanner borrow(TaskContext context) {
        try {
            return context.borrowScanner();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The scan of an archive file with rows of a kilobyte. */
    private Task scan(int rows) throws IOException {
        Object[] bodies = LongStream.range(0, rows)
                .mapToObj(row -> row + "x".repeat(1000))
                .toArray();
        byte[] content = new TestFile(
                        TestColumn.longs("id", LongStream.range(0, rows).boxed().toArray()),
                        TestColumn.text("body", bodies).paged(70, false))
                .bytes();
        store.objects.put(ARCHIVE + "part.parquet", content);
        List<StoredFile> files = new ArrayList<>();
        store.listing().visit(ARCHIVE, PathRange.ALL, files::add);
        var context = new TaskContext(context("notes"), store, folder, 1, HEAP_BYTES);
        return new ScanTask.Scan(
                new Chunk(FileRole.ARCHIVE, Span.of(files), content.length),
                FileLists.put(
                        context.newStores().scratch(),
                        files.stream().map(Split::of).toList()));
    }

    private Reply.Context context(String name) {
        var sources = List.of(new Job.Source("s3://example/source/", null, null));
        var columns = List.of(new Column("id", ColumnType.INT), new Column("body", ColumnType.STRING));
        Job job = new Job(name, columns, List.of("id"), "id", null, sources, ARCHIVE, 10);
        String key = Base64.getEncoder().encodeToString(new byte[RowScanner.HASH_KEY_BYTES]);
        return new Reply.Context(new JobContext("id", job, key), "", "s3://example/work/");
    }

    /** Hands out the tasks that the test gives it. */
    private final class Leader implements Api {
        final Queue<Assignment> waiting = new ConcurrentLinkedQueue<>();
        final Semaphore finished = new Semaphore(0);

        @Override
        public <R> R call(Request<R> request) {
            Object reply = switch (request) {
                case Request.Poll _ -> {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
                    Assignment next = waiting.poll();
                    yield new Reply.Assigned(next == null ? List.of() : List.of(next), List.of(), List.of(), 1);
                }
                case Request.Context asked -> context(asked.name());
                case Request.Finish finish -> {
                    finished.release(finish.reports().size());
                    yield new Reply.Done();
                }
                default -> new Reply.Done();
            };
            return request.replyType().cast(reply);
        }
    }
}
