package shardproof.control.session;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.control.verify.ScanStage;
import shardproof.job.FileRole;
import shardproof.ledger.JobState;
import shardproof.ledger.KeptResult;
import shardproof.manifest.Span;
import shardproof.task.Chunk;
import shardproof.task.JobContext;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.ScanTask;
import shardproof.task.Task;
import shardproof.workstore.Ref;

/**
 * A job's scans. A chunk is scanned only if the ledger lacks its scan, and then inherits its unchanged files from the
 * scan that it replaces, its base. So a repair or a late file costs only its own bytes.
 */
public final class ScanCache {
    private final Session session;
    private final KeptResults results;
    private final JobState state;
    /** Whether an audit is about to build tallies, for which it would otherwise read the archive twice. */
    private final boolean tallies;

    private final Map<Integer, String> readings = new ConcurrentHashMap<>();

    /** The files whose second reads have contradicted a scan in this run. */
    private final Set<Refusal> contradicted = new HashSet<>();

    /** By owner and first path, the id of the latest scan. It is filled from the ledger when first needed. */
    private @Nullable Map<Integer, NavigableMap<String, String>> latest;

    /** The reads that have yet to be held against other jobs': a scan's page, or the list of a chunk that failed. */
    private final Set<Task.Files> unchecked = new LinkedHashSet<>();

    private final Set<String> checkedPages = new HashSet<>();

    private BiConsumer<Chunk, Refusal> onFinding = (_, _) -> {};
    private boolean anyScannedAhead;

    private record Kept(String id, ScanResult.Scanned scan) {}

    ScanCache(Session session, KeptResults results, JobState state) {
        this.session = session;
        this.results = results;
        this.state = state;
        tallies = !state.temporary()
                && state.runs().values().stream().anyMatch(run -> run.audit() != null)
                && state.custody().lacksTallies();
    }

    /**
     * Tells {@code listener} at once when a file of a chunk cannot be read or parsed, or has other content than was
     * recorded for its version. By then no kept scan vouches for what the file held before.
     */
    void onFinding(BiConsumer<Chunk, Refusal> listener) {
        onFinding = listener;
    }

    public void beginRun() {
        contradicted.clear();
    }

    /** Begins a scan that no round has planned yet. If it fails before one asks for it, it runs again. */
    void scanAhead(Task.Files files) {
        anyScannedAhead = true;
        results.plan(files.chunk());
        var _ = scan(files);
    }

    public boolean anyScannedAhead() {
        return anyScannedAhead;
    }

    public CompletableFuture<ScanResult.ScanOutcome> scan(Task.Files files) {
        Chunk chunk = files.chunk();
        String id = id(chunk);
        if (results.find(id) instanceof ScanResult.Scanned scanned) {
            noteRead(scanned);
            return CompletableFuture.completedFuture(scanned);
        }
        Ref list = files.list();
        if (list == null) {
            return CompletableFuture.failedFuture(new TaskFailedException(new Result.Lost(List.of())));
        }
        Kept base = base(chunk);
        ScanTask.Scan task = new ScanTask.Scan(
                chunk,
                list,
                base == null ? null : base.scan().stored(),
                earlierPage(chunk),
                tallies && chunk.owner() == FileRole.ARCHIVE);
        return session.tasks
                .runOnce(id, chunk.owner(), task)
                .thenApply(ScanResult.ScanOutcome.class::cast)
                .whenComplete((outcome, failure) -> {
                    if (failure == null) {
                        finished(id, outcome, base);
                    } else if (Futures.cause(failure) instanceof TaskFailedException
                            && TaskFailedException.of(failure) instanceof Result.Refused refused) {
                        report(chunk, refused.refusals());
                        if (refused.refusals().stream().anyMatch(ScanCache::concernsEveryJob)) {
                            unchecked.add(new Task.Files(chunk, null, list));
                        }
                    }
                });
    }

    /**
     * Watches a task that reads scanned files again. If it contradicts a scan, that scan is forgotten, and the task fails
     * as if it were lost. If the same file does so again in one run, the file is refused by name.
     */
    public <R> CompletableFuture<R> watchSecondRead(int owner, CompletableFuture<R> task) {
        return task.exceptionallyCompose(failure -> {
            if (!(TaskFailedException.of(failure) instanceof Result.Lost lost) || lost.contradiction() == null) {
                return task;
            }
            Refusal cause = Objects.requireNonNull(lost.contradiction());
            boolean again = !contradicted.add(cause);
            List<Chunk> chunks = latest(owner).values().stream()
                    .flatMap(id -> Stream.ofNullable(results.find(id) instanceof ScanResult.Scanned scan ? scan : null))
                    .filter(scan -> lost.names().contains(scan.page()))
                    .map(ScanResult.Scanned::chunk)
                    .toList();
            return session.tasks.forgetObjects(Set.copyOf(lost.names())).thenApply(forgotten -> {
                chunks.forEach(chunk -> onFinding.accept(chunk, cause));
                throw new TaskFailedException(again ? Result.Refused.of(cause) : lost);
            });
        });
    }

    /** Whether a fault says something of a file's bytes. Any other may be a mistake in the job file. */
    public static boolean concernsEveryJob(Refusal fault) {
        return fault.code().isOfAFilesBytes();
    }

    /** The reads since the last call, without the scans that were {@link #checked} before. */
    public List<Task.Files> takeUnchecked() {
        List<Task.Files> reads = List.copyOf(unchecked);
        unchecked.clear();
        return reads;
    }

    /** Notes that these reads have been held against every other job's. */
    public void checked(List<Task.Files> reads) {
        reads.stream().map(Task.Files::page).filter(Objects::nonNull).forEach(checkedPages::add);
    }

    private void noteRead(ScanResult.Scanned scan) {
        if (!checkedPages.contains(scan.page())) {
            unchecked.add(new Task.Files(scan.chunk(), scan.page(), null));
        }
    }

    public ScanResult.@Nullable Scanned scanned(Chunk chunk) {
        return results.find(id(chunk)) instanceof ScanResult.Scanned scanned ? scanned : null;
    }

    /** Tells on any thread whether a chunk has been scanned by now. */
    public Predicate<Chunk> scannedSoFar() {
        Predicate<String> finished = results.finished();
        return chunk -> finished.test(id(chunk));
    }

    public boolean hasBase(Chunk chunk) {
        return base(chunk) != null;
    }

    /** Whether a kept scan, whole or partial, read its files as the job now would. */
    public boolean isCurrent(String id, ScanResult.Scanned scan) {
        return id.equals(id(scan.chunk())) || id.equals(partialId(scan));
    }

    /** Identifies a scan by the files' versions, and by all else that could change its result. */
    public String id(Chunk chunk) {
        String reading = readings.computeIfAbsent(
                chunk.owner(),
                owner -> Json.sha256(JobContext.RESULTS, state.context().id(), state.readingOf(owner)));
        return Json.sha256(reading, chunk.span().id());
    }

    private String partialId(ScanResult.Scanned scan) {
        return Json.sha256(id(scan.chunk()), scan.summary());
    }

    private void finished(String scanId, ScanResult.ScanOutcome outcome, @Nullable Kept base) {
        ScanResult.Scanned scan = outcome.scan();
        // A chunk that was read again may have gone back to bytes that another job has not seen.
        checkedPages.remove(scan.page());
        noteRead(scan);
        int owner = scan.chunk().owner();
        String id = outcome instanceof ScanResult.Partial ? partialId(scan) : scanId;
        if (outcome instanceof ScanResult.Partial partial) {
            results.keep(id, new KeptResult(owner, new ScanResult.Partial(scan, List.of(), List.of())));
            report(scan.chunk(), ScanStage.refusals(session.job, List.of(partial)));
        } else if (scan.otherContent() != null) {
            onFinding.accept(scan.chunk(), scan.otherContent());
        }
        latest(owner).put(scan.chunk().span().first(), id);
        if (base != null && !base.id().equals(id)) {
            results.drop(base.id());
            latest(owner).remove(base.scan().chunk().span().first(), base.id());
        }
    }

    private void report(Chunk chunk, List<Refusal> faults) {
        faults.reversed().forEach(fault -> onFinding.accept(chunk, fault));
    }

    /** Of the scans whose paths overlap the chunk's, which the listing therefore no longer has, the one with most files. */
    private @Nullable Kept base(Chunk chunk) {
        Span span = chunk.span();
        NavigableMap<String, String> byFirst = latest(chunk.owner());
        Stream<String> within = span.first().compareTo(span.last()) <= 0
                ? byFirst.subMap(span.first(), true, span.last(), true).values().stream()
                : Stream.ofNullable(byFirst.get(span.first()));
        Kept best = null;
        for (String id : Stream.concat(
                        Stream.ofNullable(byFirst.lowerEntry(span.first())).map(Map.Entry::getValue), within)
                .toList()) {
            ScanResult.Scanned scan = results.find(id) instanceof ScanResult.ScanOutcome kept ? kept.scan() : null;
            if (scan != null
                    && (span.holds(scan.chunk().span().first())
                            || scan.chunk().span().holds(span.first()))
                    && (best == null || scan.dataFiles() > best.scan().dataFiles())
                    && isCurrent(id, scan)) {
                best = new Kept(id, scan);
            }
        }
        return best;
    }

    /** The page of the same archive files under an earlier reading, as before an audit. */
    private @Nullable String earlierPage(Chunk chunk) {
        String id = chunk.owner() == FileRole.ARCHIVE
                ? latest(chunk.owner()).get(chunk.span().first())
                : null;
        return id != null && results.find(id) instanceof ScanResult.Scanned scan && !isCurrent(id, scan)
                ? scan.page()
                : null;
    }

    private NavigableMap<String, String> latest(int owner) {
        if (latest == null) {
            latest = new HashMap<>();
            session.ledger.results(session.job.name()).forEach((id, kept) -> {
                if (kept.result() instanceof ScanResult.ScanOutcome outcome) {
                    latest(kept.owner()).put(outcome.scan().chunk().span().first(), id);
                }
            });
        }
        return Objects.requireNonNull(latest).computeIfAbsent(owner, _ -> new TreeMap<>());
    }
}
