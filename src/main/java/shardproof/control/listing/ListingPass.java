package shardproof.control.listing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.control.listing.FirstRanges.Part;
import shardproof.control.runtime.Futures;
import shardproof.control.scans.Meter;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Layout;
import shardproof.job.ListingRefusals;
import shardproof.job.Locations;
import shardproof.job.SourceScope;
import shardproof.ledger.Strays;
import shardproof.reconcile.Digest;
import shardproof.store.PathRange;
import shardproof.task.Chunk;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.ScanResult;
import shardproof.task.Task;

/** Lists both sides once, in ranges that workers share: known chunks give the first ranges, and workers split them. */
public final class ListingPass implements Meter.Listing {
    private static final int MAX_STRAYS = 1000;

    final ListMultimap<Integer, Task.Files> chunks =
            MultimapBuilder.treeKeys().arrayListValues().build();
    final Map<Integer, Digest> digests = new TreeMap<>();

    /** Like the digests, these owners include what a listing saw before it was refused for lack of memory. */
    final Set<Integer> withUnknownChunks = new TreeSet<>();

    private final Session session;
    private final Function<ListingTask.ListFiles, CompletableFuture<ListingResult.Listed>> lister;
    private final List<Integer> keep;
    private final ChangeDetector.Scope scope;
    private final FirstRanges ranges;
    private final Layout layout;
    private final @Nullable SourceScope needed;
    private final String id;
    private final WorkingSets.WorkingSet room;
    private final ListingMemory memory;
    private final Map<Integer, Integer> dataFiles = new TreeMap<>();
    private final Map<Integer, Digest> markers = new TreeMap<>();
    private final ListingRefusals refusals = new ListingRefusals();
    private final List<String> strays = new ArrayList<>();

    /** By folder, the ranges that its tasks have covered, in the store's order. */
    private final Map<String, List<PathRange>> covered = new HashMap<>();

    /** Those of the listing that this one repeats. */
    private @Nullable Map<String, List<PathRange>> repeated;

    private Set<Chunk> knownChunks = Set.of();
    private @Nullable TablePlan table;
    private List<ListingResult.Listed> databases = List.of();
    private long strayCount;
    private long knownBytes;
    private long files;
    private long bytes;

    private int busyRanges;
    private boolean scansAhead;
    private boolean anyPassedOver;
    private int archiveChunksOffered;
    private Consumer<Task.Files> listener = files -> {};

    /**
     * {@code keep} names the owners whose unscanned chunks get a list of files.
     */
    public ListingPass(
            Session session,
            Function<ListingTask.ListFiles, CompletableFuture<ListingResult.Listed>> lister,
            List<Integer> keep,
            ChangeDetector.Scope scope,
            FirstRanges ranges,
            WorkingSets.WorkingSet room) {
        this.room = room;
        memory = new ListingMemory(session, room);
        this.lister = lister;
        this.scope = scope;
        this.ranges = ranges;
        layout = new Layout(session.job);
        needed = scope.shards() == null ? null : new SourceScope(layout, scope.shards());
        this.session = session;
        this.keep = keep;
        this.id = session.environment.randomId();
    }

    /** Takes the slices of the sources that are database tables, before it runs. */
    void include(List<ListingResult.Listed> slices) {
        databases = slices;
    }

    /** The ranges that a listing has covered, and whether they leave out any source. */
    record Coverage(Map<String, List<PathRange>> ranges, boolean anyPassedOver) {}

    Coverage coverage() {
        return new Coverage(covered, anyPassedOver);
    }

    /** Takes the very ranges of an earlier listing of the same scope, before it runs. */
    void repeat(Coverage first) {
        repeated = first.ranges();
        anyPassedOver = first.anyPassedOver();
    }

    public CompletableFuture<Void> run() {
        // Files whose chunk is not yet known would be cut anew, and scanned again.
        return session.inherited().thenCompose(known -> listAll());
    }

    /** The same for an archive that is a table, whose files come from its metadata. */
    CompletableFuture<Void> runOnTable(TablePlan.Dealer workers) {
        return TablePlan.make(session, id, workers)
                .thenCompose(plan -> runOn(plan)
                        .thenRun(() -> plan.requireListed(digests.getOrDefault(FileRole.ARCHIVE, Digest.EMPTY)
                                .count())));
    }

    /** The same for an archive whose files have been written down. */
    CompletableFuture<Void> runOn(TablePlan plan) {
        table = plan;
        return run();
    }

    /** See {@link TablePlan#snapshot}. */
    @Nullable
    String tableSnapshot() {
        return table == null ? null : table.snapshot();
    }

    private CompletableFuture<Void> listAll() {
        List<Chunk> known = session.ledger.chunks(session.job.name());
        knownBytes = known.stream().mapToLong(Chunk::bytes).sum();
        knownChunks = Set.copyOf(known);
        memory.begin(known);
        databases.forEach(this::add);
        List<String> folders = scope.sources() ? layout.roots() : List.of(layout.archiveRoot());
        return session.offLoop(
                        ranges.cutter(folders, known, session.scans.scannedSoFar(), session.scheduler.slots())::get)
                .thenCompose(cuts -> Futures.each(cuts, this::list))
                .thenRun(() -> Stream.of(chunks.keySet(), digests.keySet())
                        .forEach(owners -> owners.removeIf(owner -> !isWhole(owner))))
                // The archive is scanned last, so only its chunks can leave workers idle.
                .thenCompose(listed -> FinerChunks.of(session, chunks.get(FileRole.ARCHIVE), knownChunks, bytes))
                .thenAccept(archive -> {
                    chunks.replaceValues(FileRole.ARCHIVE, archive);
                    // Replies come in any order, and tasks built from these lists must not depend on it.
                    for (int owner : chunks.keySet()) {
                        chunks.get(owner)
                                .sort(Comparator.comparing(
                                        each -> each.chunk().span().first()));
                        ranges.remember(owner, Lists.transform(chunks.get(owner), Task.Files::chunk), knownChunks);
                    }
                });
    }

    /**
     * Tells {@code listener} each chunk that is listed from now on, so that it can scan a new job's sources ahead. Once it
     * has, the archive's chunks are scanned ahead too while the listing lasts.
     */
    public void tell(Consumer<Task.Files> listener) {
        this.listener = listener;
        scansAhead = true;
    }

    @Override
    public long files() {
        return files;
    }

    @Override
    public long bytes() {
        return bytes;
    }

    boolean isOutOfRoom() {
        return memory.isRefused();
    }

    /** How many files of a shard's source should hold rows. */
    int dataFiles(int shard) {
        return dataFiles.getOrDefault(shard, 0);
    }

    Digest withoutMarkers(int shard) {
        return digests.getOrDefault(shard, Digest.EMPTY).minus(markers.getOrDefault(shard, Digest.EMPTY));
    }

    /** What the listing alone refuses, by shard, or under {@code FileRole.ARCHIVE} for every shard. */
    Map<Integer, Refusal> refusals() {
        return new TreeMap<>(Maps.filterKeys(refusals.byOwner(), this::isWhole));
    }

    /** The shards whose sources were listed whole, in ascending order. */
    List<Integer> shards() {
        return scope.sources()
                ? session.job.shards().stream().filter(this::isWhole).toList()
                : List.of();
    }

    boolean coversAllSources() {
        return scope.shards() == null;
    }

    private boolean isWhole(int owner) {
        return !anyPassedOver
                || owner == FileRole.ARCHIVE
                || requireNonNull(scope.shards()).contains(owner);
    }

    Strays strays() {
        return new Strays(strays.stream().sorted().toList(), strayCount);
    }

    private CompletableFuture<Void> list(FirstRanges.Cut fresh) {
        FirstRanges.Cut cut = repeated == null ? fresh : fresh.into(requireNonNull(repeated.get(fresh.folder())));
        return list(cut.folder(), cut.parts(), cut.unplaced()).thenAccept(done -> covered.put(cut.folder(), done));
    }

    /**
     * Lists adjacent ranges, each with its own chunks and those of the {@code unplaced} that may start in it. It completes
     * with the ranges that the tasks have covered.
     */
    private CompletableFuture<List<PathRange>> list(String folder, List<Part> parts, List<ListingTask.Known> unplaced) {
        if (parts.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        if (parts.size() > 1) {
            int middle = parts.size() / 2;
            return Futures.each(
                            List.of(parts.subList(0, middle), parts.subList(middle, parts.size())),
                            half -> list(folder, half, startingIn(whole(Lists.transform(half, Part::range)), unplaced)))
                    .thenApply(halves -> halves.stream().flatMap(List::stream).toList());
        }
        Part part = parts.getFirst();
        PathRange paths = needed == null || repeated != null || folder.equals(layout.archiveRoot())
                ? part.range()
                : needed.trim(folder, part.range());
        anyPassedOver |= !part.range().equals(paths);
        if (paths == null) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<ListingTask.Known> known = Stream.concat(part.own().stream(), unplaced.stream())
                .sorted(FirstRanges.BY_END)
                .toList();
        busyRanges++;
        return lister.apply(new ListingTask.ListFiles(
                        id,
                        folder,
                        paths,
                        known,
                        keep,
                        Math.max(bytes, knownBytes),
                        runsOf(folder, part.range()),
                        null))
                .thenCompose(listed -> {
                    busyRanges--;
                    add(listed);
                    if (listed.rest().isEmpty()) {
                        return CompletableFuture.completedFuture(List.of(paths));
                    }
                    PathRange rest = whole(listed.rest());
                    return room.roomToGrow()
                            .thenCompose(_ -> list(
                                    folder,
                                    Lists.transform(
                                            busyRanges < FirstRanges.atOnce(session.scheduler.slots())
                                                    ? listed.rest()
                                                    : List.of(rest),
                                            range -> new Part(range, List.of())),
                                    startingIn(rest, known)))
                            .thenApply(later -> Stream.concat(Stream.of(covered(paths, listed)), later.stream())
                                    .toList());
                });
    }

    private void add(ListingResult.Listed listed) {
        listed.chunks().stream()
                .map(Task.Files::chunk)
                .filter(chunk -> !knownChunks.contains(chunk) && isWhole(chunk.owner()))
                .forEach(chunk -> withUnknownChunks.add(chunk.owner()));
        listed.digests().forEach((owner, digest) -> digests.merge(owner, digest, Digest::plus));
        memory.add(Lists.transform(listed.chunks(), Task.Files::chunk));
        for (Task.Files each : listed.chunks()) {
            ScanResult.Scanned scanned = session.scans.scanned(each.chunk());
            chunks.put(
                    each.chunk().owner(),
                    new Task.Files(each.chunk(), scanned == null ? null : scanned.page(), each.list()));
            files += each.chunk().span().files();
            bytes += each.chunk().bytes();
        }
        listed.strays().stream().limit(MAX_STRAYS - strays.size()).forEach(strays::add);
        strayCount += listed.strayCount();
        listed.dataFiles().forEach((shard, count) -> dataFiles.merge(shard, count, Integer::sum));
        listed.markers().forEach((shard, digest) -> markers.merge(shard, digest, Digest::plus));
        refusals.add(listed.findings());

        long fineBytes = FinerChunks.bytes(Math.max(bytes, knownBytes), session.scheduler.slots());
        listed.chunks().forEach(listener);
        // The archive is not read before there is a source to compare it with, nor in chunks that may yet be cut finer.
        boolean goesOn = busyRanges > 0 || !listed.rest().isEmpty();
        if (goesOn && scansAhead && session.scans.anyScannedAhead()) {
            List<Task.Files> archive = chunks.get(FileRole.ARCHIVE);
            archive.subList(archiveChunksOffered, archive.size()).stream()
                    .filter(each -> each.list() != null && each.chunk().bytes() <= 2 * fineBytes)
                    .forEach(session::scanAhead);
            archiveChunksOffered = archive.size();
        }
    }

    private @Nullable List<ListingResult.SortedRun> runsOf(String folder, PathRange range) {
        return table != null && folder.equals(Locations.topFolder(session.job.archivePath()))
                ? table.runsOf(range)
                : null;
    }

    /** The part of its range that a task has listed. */
    static PathRange covered(PathRange range, ListingResult.Listed listed) {
        return listed.rest().isEmpty()
                ? range
                : new PathRange(range.after(), listed.rest().getFirst().after());
    }

    static PathRange whole(List<PathRange> ranges) {
        return new PathRange(ranges.getFirst().after(), ranges.getLast().upTo());
    }

    private static List<ListingTask.Known> startingIn(PathRange range, List<ListingTask.Known> known) {
        return known.stream().filter(each -> range.mayHold(each.span().first())).toList();
    }
}
