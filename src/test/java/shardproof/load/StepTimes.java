package shardproof.load;

import com.google.common.base.Preconditions;
import com.google.common.base.Stopwatch;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import shardproof.api.Reply;
import shardproof.common.FileTrees;
import shardproof.common.Json;
import shardproof.job.FileRole;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.reconcile.RandomRows;
import shardproof.reconcile.Slice;
import shardproof.reconcile.SourceIndex;
import shardproof.reconcile.Summary;
import shardproof.reconcile.Uniqueness;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.task.Assignment;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.JobContext;
import shardproof.task.ListingTask;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;
import shardproof.task.Result;
import shardproof.task.Task;
import shardproof.worker.TaskRunner;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.Block;
import shardproof.workstore.EvidenceStore;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * Times one real task of each kind that is no scan, on inputs of the target's size, beside what {@link Costs} assumes.
 * Each runs three times without waits, of which the last gives its CPU time, and then with S3's latency.
 */
final class StepTimes {
    static final String WORK = "s3://work/";
    static final String JOB_ID = "load";
    private static final Estate ESTATE = Estate.TARGET;

    /** What a first listing makes of the target. */
    private static final int SOURCE_SCANS = 510;

    private static final int ARCHIVE_SCANS = 73_000;
    private static final int GROUPS = 256;
    private static final int CHECKS = 256;

    private final MemoryStore store = new MemoryStore(ESTATE);
    private final Scratch scratch = new Scratch(store, WORK, JOB_ID);
    private final EvidenceStore evidence = new EvidenceStore(store, WORK);
    private final TaskContext taskContext;
    private final Costs costs = new Costs(new Answers(ESTATE, Set.of()), 1);
    private final SplittableRandom dice = new SplittableRandom(1);

    private StepTimes(Path folder) {
        taskContext = taskContext(ESTATE, store, folder);
    }

    static void main() throws IOException {
        Path folder = Files.createTempDirectory("steps");
        try {
            new StepTimes(folder).run();
        } finally {
            FileTrees.deleteIfExists(folder);
        }
    }

    /** That of a worker with 8 cores and 8 GB. */
    static TaskContext taskContext(Estate estate, Store store, Path folder) {
        var context = new JobContext(JOB_ID, estate.job(), Base64.getEncoder().encodeToString(new byte[32]));
        return new TaskContext(new Reply.Context(context, "", WORK), store, folder, Fleet.SLOTS, 8L << 30);
    }

    static Result run(Task<?> task, TaskContext taskContext) {
        Result result = TaskRunner.run(new Assignment("", JOB_ID, "", task, false), taskContext, _ -> {})
                .result();
        Preconditions.checkState(!(result instanceof Result.Trouble), "%s", result);
        return result;
    }

    private void run() throws IOException {
        System.out.println("| Task | Its JSON, KB | Requests | MB moved | CPU s | With latency, s | The model's s |");
        time(
                "List 8,000 new files",
                new ListingTask.ListFiles(
                        "", Estate.ARCHIVE_ROOT, PathRange.ALL, List.of(), List.of(FileRole.ARCHIVE), 1L << 50));

        List<Ref> group = new ArrayList<>();
        Ref scan = summary(scratch, ESTATE.shards(), ESTATE.rows() / ARCHIVE_SCANS);
        group.addAll(Collections.nCopies(ARCHIVE_SCANS / GROUPS, scan));
        var merged = (CompareResult.Merged) time("Merge", new CompareTask.Merge(group, 0, ESTATE.shards()));
        time(
                "Compare",
                new CompareTask.Compare(
                        0,
                        Collections.nCopies(
                                SOURCE_SCANS, summary(scratch, 1, ESTATE.rows() / ESTATE.shards() / SOURCE_SCANS)),
                        Collections.nCopies(GROUPS, merged.summary()),
                        0,
                        List.of(),
                        1000,
                        false));

        var archive = new Node(
                Map.of(), pages(evidence, ESTATE.side(Estate.ARCHIVE_ROOT), ARCHIVE_SCANS, ESTATE.archiveFiles()));
        var sealed = (ManifestResult.Sealed) time("Seal the archive", new ManifestTask.Seal(archive));
        time("Inspect a 64th of the archive", new ManifestTask.Inspect(sealed.sha256(), 0, 64));
        var root = new Node(
                Map.of(),
                pages(evidence, ESTATE.side(Estate.SOURCE_ROOT), SOURCE_SCANS, ESTATE.sourceFiles() / ESTATE.shards()));
        sealed = (ManifestResult.Sealed) time("Seal a shard", new ManifestTask.Seal(root));
        time("Inspect a 31st of a shard", new ManifestTask.Inspect(sealed.sha256(), 0, 31));

        long shardRows = ESTATE.rows() / ESTATE.shards();
        Slice slice = Slice.ALL.split(shardRows, shardRows / CHECKS + 1).getFirst();
        List<Ref> runs = new ArrayList<>();
        int sliceRows = (int) (shardRows / Answers.runs(ESTATE) / CHECKS);
        while (runs.size() < Answers.runs(ESTATE)) {
            runs.add(fingerprints(sliceRows));
        }
        var checked = (CompareResult.Checked) time(
                "Check a 256th of a shard's keys",
                new CompareTask.CheckUnique(
                        0, new Uniqueness.Subject(runs, shardRows, slice, false, true), 1000, List.of()));
        Preconditions.checkState(checked.finding().rows() == (long) sliceRows * runs.size(), "%s", checked);
    }

    /** A run with rows only in the first slice, which is all that the check reads. */
    private Ref fingerprints(int sliceRows) {
        SourceIndex index = new SourceIndex(scratch, 1 << 30);
        RandomRows.forEach(sliceRows, 1, Byte.SIZE, dice, batch -> index.add(0, 0, batch));
        return index.finish().getFirst();
    }

    private Result time(String name, Task<?> task) {
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long cpuNanos = 0;
        for (int repeat = 0; repeat < 3; repeat++) {
            cpuNanos = -system.getProcessCpuTime();
            run(task, taskContext);
            cpuNanos += system.getProcessCpuTime();
        }
        store.requests.reset();
        store.bytes.reset();
        store.slow = true;
        Stopwatch watch = Stopwatch.createStarted();
        Result result = run(task, taskContext);
        watch.stop();
        store.slow = false;
        Costs.Cost cost = costs.of(task, result);
        System.out.printf(
                "| %s | %,d | %,d | %,d | %.2f | %.1f | %.1f |%n",
                name,
                Json.bytes(task).length / 1000,
                store.requests.sum(),
                store.bytes.sum() / 1_000_000,
                (double) cpuNanos / 1e9,
                (double) watch.elapsed().toMillis() / 1000,
                cost.waitSeconds()
                        + cost.coreSeconds()
                        + (double) new InputRequests(costs.answers())
                                        .of(task, result)
                                        .inTurn()
                                * Costs.REQUEST_SECONDS);
        return result;
    }

    static Ref summary(Scratch scratch, int shards, long rows) throws IOException {
        Summary summary = new Summary(ESTATE.shards(), 1000, Long.MAX_VALUE);
        summary.beginFile(0, false);
        RandomRows.forEach(rows, shards, 0, new SplittableRandom(1), summary::add);
        List<Block> blocks = new ArrayList<>();
        summary.write(Long.MAX_VALUE, blocks::add);
        return scratch.put(blocks);
    }

    /** All point to one stored page, which costs a reader the same as many. */
    static List<Page> pages(EvidenceStore evidence, Estate.Side side, int count, int files) throws IOException {
        int each = files / count;
        String page = evidence.put(FileEntry.page(IntStream.range(0, each)
                .mapToObj(file -> new FileEntry(side.file(file), Json.sha256(file), side.fileRows(), 0))
                .toList()));
        return IntStream.range(0, count)
                .mapToObj(index -> new Page(
                        page,
                        new Span(Json.sha256(index), each, side.path(index * each), side.path((index + 1) * each - 1))))
                .toList();
    }
}
