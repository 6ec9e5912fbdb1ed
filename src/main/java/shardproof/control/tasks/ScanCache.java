package shardproof.control.tasks;

import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.job.FileRole;
import shardproof.ledger.Command;
import shardproof.ledger.JobState;
import shardproof.ledger.KeptResult;
import shardproof.ledger.Run;
import shardproof.ledger.TaskCommand;
import shardproof.manifest.Span;
import shardproof.rules.RereadRule;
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
    private final SkipOffers earlier;
    /** Whether an audit is about to build tallies, for which it would otherwise read the archive twice. */
    private final boolean tallies;

    private final Map<Integer, String> readings = new ConcurrentHashMap<>();

    /** The files whose second reads have contradicted a scan in this run. */
    private final Set<Refusal> contradicted = new HashSet<>();

    /** By owner and first path, the id of the latest scan. It is filled from the ledger when first needed. */
    private @Nullable Map<Integer, NavigableMap<String, String>> latest;

    public final UncheckedReads unchecked;

    private final Map<String, Flight> flights = new HashMap<>();

    /** The archive's scans as the ledger had them when this run first needed them. Those since are among the {@link #latest}. */
    private @Nullable Catalog before;

    /** No read that a rolling audit has spared is older. It stands for the time of a scan that a check has replaced since. */
    private long oldestSparedMillis;

    private BiConsumer<Chunk, Refusal> onFinding = (_, _) -> {};
    private boolean anyScannedAhead;

    private record Kept(String id, ScanResult.Scanned scan) {}

    /** A scan has read or skipped a file before a finding that may concern it. */
    private static final class Overtaken extends RuntimeException {}

    /** A scan whose result has not come yet. */
    private static final class Flight {
        final String taskId;
        final Chunk chunk;
        final long readAtMillis;
        boolean overtaken;

        /** Whether one of its own attempts has met a bad file, which another may have read earlier. */
        boolean faulted;

        Flight(String taskId, Chunk chunk, long readAtMillis) {
            this.readAtMillis = readAtMillis;
            this.taskId = taskId;
            this.chunk = chunk;
        }
    }

    ScanCache(Session session, KeptResults results, JobState state) {
        this.session = session;
        this.results = results;
        this.state = state;
        earlier = new SkipOffers(session.ledger, state);
        unchecked = new UncheckedReads(session.ledger, results, state);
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
        before = null;
        earlier.refresh();
    }

    void tick() {
        earlier.tick();
    }

    void unload() {
        latest = null;
        before = null;
        unchecked.unload();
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
        return scan(files, false);
    }

    private CompletableFuture<ScanResult.ScanOutcome> scan(Task.Files files, boolean again) {
        Chunk chunk = files.chunk();
        ScanResult.Scanned scanned = scanned(chunk);
        if (scanned != null) {
            unchecked.add(scanned);
            return CompletableFuture.completedFuture(scanned);
        }
        Ref list = files.list();
        if (list == null) {
            return CompletableFuture.failedFuture(new TaskFailedException(new Result.Lost(List.of())));
        }
        Kept base = base(chunk);
        SkipOffers.Offer offer = earlier.offer(chunk, session.places.of(FileRole.ARCHIVE));

        ScanTask.Scan task = new ScanTask.Scan(
                chunk,
                list,
                base == null ? null : base.scan().stored(),
                base == null ? null : base.scan().firstExpiry(),
                earlierPages(chunk),
                tallies && chunk.owner() == FileRole.ARCHIVE,
                offer == null ? null : offer.skipping());
        String id = id(chunk);
        Flight flight = flights.computeIfAbsent(
                id,
                _ -> new Flight(
                        again ? session.environment.randomId() : taskId(id, chunk), chunk, readAtMillis(chunk, base)));
        return session.tasks
                .runOnce(
                        flight.taskId,
                        chunk.owner(),
                        task,
                        result -> keep((ScanResult.ScanOutcome) result, offer, flight))
                .thenApply(ScanResult.ScanOutcome.class::cast)
                .whenComplete((outcome, failure) -> {
                    flights.remove(id, flight);
                    if (failure == null) {
                        finished(outcome, base, flight);
                    } else if (Futures.cause(failure) instanceof TaskFailedException
                            && TaskFailedException.of(failure) instanceof Result.Refused refused) {
                        report(chunk, refused.refusals());
                        if (refused.refusals().stream().anyMatch(ScanCache::concernsEveryJob)) {
                            unchecked.addFailed(new Task.Files(chunk, null, list));
                        }
                    }
                })
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof Overtaken
                        ? scanAgain(files)
                        : CompletableFuture.failedFuture(failure));
    }

    /**
     * An inherited file keeps its time. A skipped one has none of the job's rows, and its time would spread from job to job
     * and keep rolling audits from other files. An earlier leader may have begun the task, but not before its run.
     */
    private long readAtMillis(Chunk chunk, @Nullable Kept base) {
        if (chunk.owner() != FileRole.ARCHIVE) {
            return 0;
        }
        SortedMap<Long, Run> runs = Objects.requireNonNullElse(session.ledger.find(session.job.name()), state)
                .readyRuns();
        Command.Stamp since = runs.isEmpty()
                ? session.environment.stamp("")
                : runs.firstEntry().getValue().stamp();
        return Math.min(
                Instant.parse(since.at()).toEpochMilli(),
                base == null ? Long.MAX_VALUE : results.readAtMillis(base.id()).orElse(0));
    }

    /** A time since which all files with rows in these scans have been read; {@code latest} if that is earlier. */
    public Instant oldestRead(List<ScanResult.Scanned> scans, Instant latest) {
        return Instant.ofEpochMilli(scans.stream()
                .mapToLong(scan -> results.readAtMillis(keptId(scan)).orElse(oldestSparedMillis))
                .reduce(latest.toEpochMilli(), Math::min));
    }

    /**
     * Outdates the archive's scans that a {@link RereadRule} chooses, so that the next round reads their files. Each stays in the
     * ledger under an id that no chunk has, since those reads must be held against its checksums, perhaps by another leader.
     */
    public CompletableFuture<Void> reread(double share, Instant since) {
        return session.settle().thenCompose(settled -> {
            Catalog current = Catalog.of(session.ledger, state).filter(each -> isCurrent(each.id(), each.scan()));
            List<RereadRule.Read> reads = current.entries().stream()
                    .map(each ->
                            new RereadRule.Read(each.id(), each.scan().chunk().bytes(), each.readAtMillis()))
                    .toList();
            Instant now = Instant.parse(session.environment.stamp("").at());
            List<String> due = RereadRule.due(reads, share, since.toEpochMilli(), now.toEpochMilli());
            Set<String> forgotten = Set.copyOf(due);
            oldestSparedMillis = LongStream.concat(
                            reads.stream()
                                    .filter(read -> !forgotten.contains(read.id()))
                                    .mapToLong(RereadRule.Read::atMillis),
                            flights.values().stream()
                                    .filter(flight -> flight.chunk.owner() == FileRole.ARCHIVE)
                                    .mapToLong(flight -> flight.readAtMillis))
                    .reduce(since.toEpochMilli(), Math::min);
            current.filter(each -> forgotten.contains(each.id())).entries().stream()
                    .filter(Catalog.Entry::whole)
                    .forEach(each -> results.keep(
                            Json.sha256("outdated", each.id(), each.scan().page()),
                            new KeptResult(FileRole.ARCHIVE, each.scan(), each.readAtMillis())));
            return session.settle()
                    .thenCompose(kept ->
                            session.commit(due, part -> new TaskCommand.Forget(session.job.name(), part, List.of())))
                    .thenRun(() -> before = null);
        });
    }

    /**
     * A task from before a finding, a rolling audit or the run that dates its reads may still report, even to a later leader. So
     * those after it have other ids.
     */
    private String taskId(String id, Chunk chunk) {
        JobState now = chunk.owner() == FileRole.ARCHIVE ? session.ledger.find(session.job.name()) : null;
        if (now == null) {
            return id;
        }
        List<String> rolling = now.readyRuns().values().stream()
                .flatMap(run -> Stream.ofNullable(run.audit()))
                .filter(audit -> audit.reread() != null)
                .map(Run.Audit::id)
                .toList();
        SortedMap<Long, Run> runs = now.readyRuns();
        return runs.isEmpty()
                ? session.environment.randomId()
                : Json.sha256(id, now.doubts(), runs.firstKey(), rolling);
    }

    /**
     * Lets no scan of these archive files count that is under way, since it may have read them before a finding.
     *
     * @return the ids of those that are on their way to the ledger, which the caller must have it forget
     */
    public List<String> overtake(Collection<Span> spans) {
        Predicate<Chunk> concerned =
                chunk -> chunk.owner() == FileRole.ARCHIVE && spans.stream().anyMatch(chunk.span()::mayOverlap);
        flights.values().forEach(flight -> flight.overtaken |= concerned.test(flight.chunk));
        return results.recall(result -> result instanceof ScanResult.ScanOutcome outcome
                && concerned.test(outcome.scan().chunk()));
    }

    /** Lets no attempt at this chunk's scan pass it, since a worker has just met a bad file there. */
    public void noteFault(Chunk chunk) {
        Flight flight = chunk.owner() == FileRole.ARCHIVE ? flights.get(id(chunk)) : null;
        if (flight != null) {
            flight.faulted = true;
        }
    }

    private void keep(ScanResult.ScanOutcome outcome, SkipOffers.@Nullable Offer offer, Flight flight) {
        // To repeat a failed scan too would let two jobs that meet one bad file overtake each other for ever.
        if (((flight.overtaken || flight.faulted)
                        && outcome instanceof ScanResult.Scanned scan
                        && scan.otherContent() == null)
                || (offer != null && !offer.stillCovers(outcome.scan()))) {
            throw new Overtaken();
        }
        unchecked.countScan();
        // A faulty file may be sound at the next try, so a partial scan never stands in for its task.
        if (!flight.overtaken && outcome instanceof ScanResult.Scanned scan) {
            results.keep(keptId(scan), new KeptResult(scan.chunk().owner(), scan, flight.readAtMillis));
        }
    }

    private CompletableFuture<ScanResult.ScanOutcome> scanAgain(Task.Files files) {
        earlier.refreshAfterFinding();
        return scan(files, true);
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

    public ScanResult.@Nullable Scanned scanned(Chunk chunk) {
        return keptIds(chunk)
                .map(results::find)
                .filter(ScanResult.Scanned.class::isInstance)
                .map(ScanResult.Scanned.class::cast)
                .findFirst()
                .orElse(null);
    }

    /** Tells on any thread whether a chunk has been scanned by now. */
    public Predicate<Chunk> scannedSoFar() {
        Predicate<String> finished = results.finished();
        return chunk -> keptIds(chunk).anyMatch(finished);
    }

    public boolean hasBase(Chunk chunk) {
        return base(chunk) != null;
    }

    /** Whether a kept scan, whole or partial, read its files as the job now would, if perhaps under a shorter map. */
    public boolean isCurrent(String id, ScanResult.Scanned scan) {
        return id.equals(keptId(scan)) || id.equals(partialId(scan));
    }

    /** Identifies a scan by the files' versions, and by all else that could change its result. */
    public String id(Chunk chunk) {
        return chunk.owner() == FileRole.ARCHIVE && session.job.ignoresUnmapped()
                ? Json.sha256(idUnderAnyMap(chunk), Objects.requireNonNull(session.job.mapSha256()))
                : idUnderAnyMap(chunk);
    }

    /** A scan that has ignored no row stays true when the map gains entries. */
    private String keptId(ScanResult.Scanned scan) {
        return keptId(reading(scan.chunk().owner()), scan);
    }

    static String keptId(String reading, ScanResult.Scanned scan) {
        String id = Json.sha256(reading, scan.chunk().span().id());
        return scan.unmappedRows() == null
                ? id
                : Json.sha256(id, scan.unmappedRows().map());
    }

    private Stream<String> keptIds(Chunk chunk) {
        return session.job.ignoresUnmapped() ? Stream.of(idUnderAnyMap(chunk), id(chunk)) : Stream.of(id(chunk));
    }

    private String idUnderAnyMap(Chunk chunk) {
        return Json.sha256(reading(chunk.owner()), chunk.span().id());
    }

    private String reading(int owner) {
        return readings.computeIfAbsent(owner, _ -> readingOf(state, owner));
    }

    static String readingOf(JobState job, int owner) {
        return Json.sha256(JobContext.RESULTS, job.context().id(), job.readingOf(owner));
    }

    private String partialId(ScanResult.Scanned scan) {
        return Json.sha256(keptId(scan), scan.summary());
    }

    private void finished(ScanResult.ScanOutcome outcome, @Nullable Kept base, Flight flight) {
        ScanResult.Scanned scan = outcome.scan();
        // A chunk that was read again may have gone back to bytes that another job has not seen.
        unchecked.setChecked(scan, false);
        unchecked.setChecked(
                scan,
                scan.extents() != null
                        && scan.extents().noFileRead()
                        && (base == null || unchecked.isChecked(base.scan())));
        unchecked.add(scan);
        int owner = scan.chunk().owner();
        String id = outcome instanceof ScanResult.Partial ? partialId(scan) : keptId(scan);
        if (outcome instanceof ScanResult.Partial partial) {
            if (!flight.overtaken) {
                results.keep(
                        id,
                        new KeptResult(owner, new ScanResult.Partial(scan, List.of(), List.of()), flight.readAtMillis));
            }
            report(scan.chunk(), ScanRefusals.refusals(session.job, List.of(partial)));
        } else if (scan.otherContent() != null) {
            onFinding.accept(scan.chunk(), scan.otherContent());
        }
        latest(owner).put(scan.chunk().span().first(), id);
        if (base != null && !base.id().equals(id) && isReplaced(base.scan().chunk(), scan.chunk())) {
            results.drop(base.id());
            latest(owner).remove(base.scan().chunk().span().first(), base.id());
        }
    }

    /** The archive's scan keeps the checksums of files that have gone to another chunk, until a run has read that one too. */
    private static boolean isReplaced(Chunk base, Chunk next) {
        return base.owner() != FileRole.ARCHIVE
                || (next.span().holds(base.span().first())
                        && next.span().holds(base.span().last()));
    }

    private void report(Chunk chunk, List<Refusal> faults) {
        faults.reversed().forEach(fault -> onFinding.accept(chunk, fault));
    }

    /** Of the scans whose paths overlap the chunk's, which the listing therefore no longer has, the one with most files. */
    private @Nullable Kept base(Chunk chunk) {
        Span span = chunk.span();

        Kept best = null;
        for (String id : around(span, latest(chunk.owner())).toList()) {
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

    /** The scans that begin within the span, and the last one before it. */
    private static <T> Stream<T> around(Span span, NavigableMap<String, T> byFirst) {
        Stream<T> within = span.first().compareTo(span.last()) <= 0
                ? byFirst.subMap(span.first(), true, span.last(), true).values().stream()
                : Stream.ofNullable(byFirst.get(span.first()));
        return Stream.concat(Stream.ofNullable(byFirst.lowerEntry(span.first())).map(Map.Entry::getValue), within);
    }

    /** The pages of all kept scans that may have one of these archive files, under any reading and however the chunks were cut. */
    private List<String> earlierPages(Chunk chunk) {
        if (chunk.owner() != FileRole.ARCHIVE) {
            return List.of();
        }
        if (before == null) {
            before = Catalog.of(session.ledger, state);
        }
        return Stream.concat(
                        before.near(List.of(chunk.span())).stream().map(Catalog.Entry::id),
                        around(chunk.span(), latest(chunk.owner())))
                .flatMap(id -> Stream.ofNullable(
                        results.find(id) instanceof ScanResult.Scanned scan ? new Kept(id, scan) : null))
                .filter(kept -> kept.scan().chunk().span().mayOverlap(chunk.span()))
                .sorted(Comparator.comparingLong(
                                (Kept kept) -> results.readAtMillis(kept.id()).orElse(0))
                        .thenComparing(Kept::id))
                .map(kept -> kept.scan().page())
                .distinct()
                .toList();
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
