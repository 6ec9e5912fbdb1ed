package shardproof.control.listing;

import com.google.common.base.Suppliers;
import com.google.common.collect.Multimaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.scans.Meter;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.ManifestInspector;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.ledger.JobState;
import shardproof.ledger.ListingCommand;
import shardproof.manifest.Page;
import shardproof.reconcile.Digest;
import shardproof.rules.InvalidationRule;
import shardproof.rules.Judge;
import shardproof.task.Chunk;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.Task;

/**
 * An archive that keeps taking writes. Any new file can hold a second copy of any key, so a listing counts only once its
 * new files have been read. Each verdict is then bound to the files that hold its rows, and other files may come and go.
 */
public final class LiveArchive {
    /** Naming the files behind a void takes a merge of the whole archive. Beyond this size, nobody waits for another shard's. */
    private static final int FEW_CHUNKS = 256;

    private LiveArchive() {}

    /**
     * Reads a listing's new files, and notes in {@code causes} what has changed for each verdict that stands.
     *
     * @param asked the shards that its callers wait for; null for all
     */
    static CompletableFuture<ListingCommand.LiveArchive> read(
            Session session, ListingSnapshot listing, @Nullable Set<Integer> asked, Map<Integer, String> causes) {
        TaskFailures failures = new TaskFailures();
        ScanStage sides = new ScanStage(session, listing, failures, new ManifestInspector(session), new Meter());
        CompletableFuture<ScanStage.Scans> read = sides.scan(FileRole.ARCHIVE);
        Supplier<CompletableFuture<ScanStage.Archive>> merged = Suppliers.memoize(() -> read.thenCompose(sides::merge));
        IntPredicate named = shard -> asked == null
                || asked.contains(shard)
                || listing.chunks().get(FileRole.ARCHIVE).size() <= FEW_CHUNKS;
        return read.handle((archive, failure) -> null)
                .thenCompose(ended -> OtherJobs.crossCheck(session))
                .thenCompose(checked -> read)
                .thenCompose(scans -> sumFiles(sides, scans)
                        .thenCompose(
                                sums -> filesByShard(sides, shard -> sums.getOrDefault(shard, Digest.EMPTY), merged))
                        .thenCompose(files -> explain(sides, merged, files, named, causes)
                                .thenApply(explained -> new ListingCommand.LiveArchive(files, noTable(scans)))))
                .exceptionally(failure -> {
                    Result.Trouble trouble = TaskFailedException.of(failure);
                    if (trouble instanceof Result.Refused refused && !fileVanished(refused)) {
                        return new ListingCommand.LiveArchive(null, Judge.summary(refused.refusals()));
                    }
                    throw new TaskFailedException(
                            trouble instanceof Result.Lost ? new Result.Lost(List.copyOf(failures.lost)) : trouble);
                });
    }

    /** One changed scan changes two groups at most, and the sums of the others are kept. */
    private static CompletableFuture<Map<Integer, Digest>> sumFiles(ScanStage sides, ScanStage.Scans scans) {
        int mask = Integer.highestOneBit((int) Math.sqrt(scans.all().size())) - 1;
        return sides.failures()
                .all(Multimaps.index(scans.all(), scan -> scan.chunk().groupHash() & mask).asMap().values().stream()
                        .map(group -> new ManifestTask.SumFiles(new ScanStage.Scans(List.copyOf(group)).stored()))
                        .map(task -> sides.session().run(FileRole.ARCHIVE, task, task))
                        .toList())
                .thenApply(sums -> {
                    Digest listed =
                            sums.stream().map(ManifestResult.FileSums::listed).reduce(Digest.EMPTY, Digest::plus);
                    if (!listed.equals(sides.listing().digest(FileRole.ARCHIVE))) {
                        throw new TaskFailedException(Result.Refused.of(Judge.NOT_COVERED));
                    }
                    Map<Integer, Digest> byShard = new HashMap<>();
                    sums.forEach(
                            sum -> sum.byShard().forEach((shard, files) -> byShard.merge(shard, files, Digest::plus)));
                    return byShard;
                });
    }

    /** The scans that a listing's chunks have by now. Only in a live archive can a check replace them during a run. */
    static Map<Chunk, ScanResult.Scanned> finishedScans(Session session, ListingSnapshot listing) {
        Map<Chunk, ScanResult.Scanned> scans = new HashMap<>();
        if (session.job.live()) {
            for (Task.Files files : listing.chunks().get(FileRole.ARCHIVE)) {
                scans.computeIfAbsent(files.chunk(), session.scans::scanned);
            }
        }
        return scans;
    }

    /** Some faults let a file's rows be compared, as an audit needs, though it may hide a copy of any key. */
    private static @Nullable Refusal noTable(ScanStage.Scans scans) {
        List<Refusal> faults = scans.all().stream()
                .flatMap(scan -> scan.deferredFaults().stream())
                .filter(deferred -> deferred.shards() == null)
                .map(ScanResult.Deferred::fault)
                .toList();
        return faults.isEmpty() ? null : Judge.summary(faults);
    }

    /** Whether a listed file was gone or replaced when it was to be read, as during a compaction. */
    public static boolean fileVanished(Result.Trouble trouble) {
        return trouble instanceof Result.Refused refused
                && refused.refusals().stream().anyMatch(fault -> fault.code() == Code.FILE_CHANGED);
    }

    /** The shards whose verdicts stand on other files than now hold their rows. */
    public static List<Integer> changed(JobState state, List<Digest> files) {
        return state.job().shards().stream()
                .filter(shard -> InvalidationRule.byListing(state.shard(shard), shard, null, false, true, files)
                        != InvalidationRule.Change.NONE)
                .toList();
    }

    /** The digests by which each shard's files count. */
    public static CompletableFuture<List<Digest>> filesByShard(ScanStage sides, ScanStage.Archive archive) {
        return filesByShard(sides, archive::filesOf, () -> CompletableFuture.completedFuture(archive));
    }

    private static CompletableFuture<List<Digest>> filesByShard(
            ScanStage sides, IntFunction<Digest> listed, Supplier<CompletableFuture<ScanStage.Archive>> merged) {
        LinkedArchive links = new LinkedArchive(sides.session(), sides.listing());
        return Futures.each(
                sides.session().job.shards(),
                shard -> links.digestOf(
                        shard,
                        listed.apply(shard),
                        () -> merged.get()
                                .thenCompose(archive -> sides.pagesOf(shard, archive))
                                .thenApply(LiveArchive::files)));
    }

    public static CompletableFuture<?> explain(
            ScanStage sides, ScanStage.Archive archive, List<Digest> files, Map<Integer, String> causes) {
        return explain(sides, () -> CompletableFuture.completedFuture(archive), files, _ -> true, causes);
    }

    private static CompletableFuture<?> explain(
            ScanStage sides,
            Supplier<CompletableFuture<ScanStage.Archive>> merged,
            List<Digest> files,
            IntPredicate named,
            Map<Integer, String> causes) {
        JobState state = sides.listing().state();
        return Futures.each(changed(state, files).stream().filter(named::test).toList(), shard -> {
            String node = Objects.requireNonNull(state.shard(shard).standing()).archiveNode();
            CompletableFuture<List<String>> names = merged.get()
                    .thenCompose(archive -> sides.pagesOf(shard, archive))
                    .thenCompose(pages -> ChangeDetector.changes(sides.session(), node, files(pages)));
            return TaskFailures.ignore(names, List.of())
                    .thenAccept(changes -> ChangeDetector.note(shard, changes, causes));
        });
    }

    private static List<Task.Files> files(List<Page> pages) {
        return pages.stream()
                .map(page -> new Task.Files(new Chunk(FileRole.ARCHIVE, page.span(), 0), page.sha256(), null))
                .toList();
    }
}
