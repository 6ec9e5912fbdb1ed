package shardproof.load;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import shardproof.common.Json;
import shardproof.common.Sha256;
import shardproof.job.FileRole;
import shardproof.job.SourceTraits;
import shardproof.job.TopFolders;
import shardproof.manifest.Page;
import shardproof.manifest.PageCuts;
import shardproof.manifest.Span;
import shardproof.reconcile.Attempt;
import shardproof.reconcile.Collisions;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Join;
import shardproof.reconcile.KeyLocator;
import shardproof.reconcile.Offender;
import shardproof.reconcile.OffenderList;
import shardproof.reconcile.RunWriter;
import shardproof.reconcile.Side;
import shardproof.reconcile.Slice;
import shardproof.reconcile.Uniqueness;
import shardproof.store.PathRange;
import shardproof.store.Place;
import shardproof.task.Chunk;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;
import shardproof.task.DatabaseTask;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;
import shardproof.task.ProbeResult;
import shardproof.task.ProbeTask;
import shardproof.task.ProofTask;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.ScanTask;
import shardproof.task.ScratchTask;
import shardproof.task.Task;
import shardproof.workstore.Ref;

/**
 * Results of the real size and shape, made without reading anything, that add up as the judge demands. A digest is a
 * multiple of one constant, and a work object's name ends in the number of rows that it would hold.
 *
 * @param damaged the shards whose archive has {@link #DAMAGED_KEYS} altered rows
 * @param pagesByNode of each manifest node that has been sealed
 * @param merged the summaries that merges have given
 * @param unkept the objects that the next sweep deletes
 */
record Answers(
        Estate estate,
        Set<Integer> damaged,
        Map<String, List<Page>> pagesByNode,
        Set<Ref> merged,
        NavigableSet<String> unkept) {
    static final int DAMAGED_KEYS = 1000;

    /** Of each task, in a worker with 8 GB and 24 tasks. */
    static final long BUDGET_BYTES = (8L << 30) / 2 / 24;

    /** A scan holds this much of a source's index, and half as much of the archive's. Up to eight such fills make a run. */
    private static final long FILL_BYTES = BUDGET_BYTES * 2 / 5;

    static final int RUN_BLOCKS = 256;
    static final double SOURCE_INDEX_ROW_BYTES = 6.6;
    static final double ARCHIVE_INDEX_ROW_BYTES = 2.25;
    private static final double LOCATOR_ROW_BYTES = 2.1;
    private static final long LOCATOR_BYTES = 256 << 20;
    private static final int LOCATOR_BYTES_PER_INDEX_BYTE = 340;

    /** The share of absent keys that an archive file's filter mistakes for present ones. */
    private static final double FALSE_HITS = 1 / 45_000.0;

    private static final long LEAD_BYTES = 7;
    private static final int ENTRY_BYTES = 40;
    static final int RUN_INDEX_BYTES = 4 + RUN_BLOCKS * ENTRY_BYTES;
    private static final int JOIN_RECORD_BYTES = 100;
    private static final int ROSTER_FILE_BYTES = 17;
    private static final int LIVE_PAGE_FILES = 512;
    private static final int ROWS_DIGITS = 16;
    private static final long ODD = 0x5851_f42d_4c95_7f2dL;

    Answers(Estate estate, Set<Integer> damaged) {
        this(estate, damaged, new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet(), new ConcurrentSkipListSet<>());
    }

    /** For another job, whose gate asks about the manifests of this one. */
    Answers beside(Estate other) {
        return new Answers(other, Set.of(), pagesByNode, ConcurrentHashMap.newKeySet(), new ConcurrentSkipListSet<>());
    }

    Set<Page> pagesOf(Collection<String> nodes) {
        return nodes.stream()
                .flatMap(node -> pagesByNode.getOrDefault(node, List.of()).stream())
                .collect(Collectors.toSet());
    }

    /** How many files it lists. All jobs are of one size. */
    long files(CustodyTask.Remains task) {
        return task.range().equals(PathRange.ALL)
                ? estate.archiveFiles()
                : pagesOf(task.shardsByNode().keySet()).stream()
                        .map(Page::span)
                        .filter(span -> span.mayOverlap(task.range()))
                        .mapToLong(Span::files)
                        .sum();
    }

    /** Every {@code parts}th page of a node. */
    List<Page> partOf(String node, int part, int parts) {
        List<Page> all = Objects.requireNonNull(pagesByNode.get(node), node);
        return IntStream.iterate(part, index -> index < all.size(), index -> index + parts)
                .mapToObj(all::get)
                .toList();
    }

    static Digest digest(long count) {
        return new Digest(count, count * ~ODD + Math.multiplyHigh(count, ODD), count * ODD);
    }

    /** A span's id ends in the number of times that its files were rewritten. */
    static Digest digest(Span span) {
        return digest(span.files()).plus(new Digest(0, numberIn(span.id()), 0));
    }

    /** About how many runs a shard's source leaves, which is one for each scan. */
    static long runs(Estate estate) {
        return estate.bytesPerSide()
                        / estate.shards()
                        * 11
                        / 10
                        / ListingTask.ListFiles.chunkBytesOf(estate.bytesPerSide())
                + 1;
    }

    Result of(Task<?> task) {
        Result result = answer(task);
        Stream<Ref> written = switch (result) {
            case ListingResult.Listed listed ->
                listed.chunks().stream().flatMap(each -> Stream.ofNullable(each.list()));
            case CompareResult.Regrouped copies -> copies.runs().stream();
            case CompareResult.Collected pack -> Stream.of(pack.leads());
            default -> Stream.empty();
        };
        written.map(Ref::sha256).forEach(unkept::add);
        return result;
    }

    private Result answer(Task<?> any) {
        return switch (any) {
            case DatabaseTask<?> _ -> throw new IllegalArgumentException("the load has no database");
            case Task.Batch batch ->
                new Result.Each(batch.tasks().stream().map(this::of).toList());
            case ListingTask.ListFiles task -> new ModelledLister(estate, task).run();
            case ListingTask.Split task -> ModelledLister.split(estate, task);
            case ScanTask.Scan task -> scanned(task.chunk());
            case CompareTask.CheckUnique task -> checked(task);
            case CompareTask.Pack task ->
                new CompareResult.Collected(ref(task, 0, 1 + task.objects().size()));
            case CompareTask.Regroup task ->
                new CompareResult.Regrouped(
                        runs(task, bytes(task.runs(), task.slice()), FILL_BYTES * Math.min(task.parts(), 16) / 16));
            case CompareTask.CountCollisions task -> new CompareResult.Counted(rows(task.repeated()));
            case CompareTask.Merge task -> {
                Ref sum = ref(task, rows(task.summaries()), estate.shards());
                merged.add(sum);
                yield new CompareResult.Merged(
                        sum,
                        task.fromShard() == 0 ? rows(task.summaries()) : 0,
                        filesByShard(task.summaries(), task.fromShard(), task.toShard()));
            }
            case CompareTask.Compare task -> compared(task);
            case CompareTask.Collect task ->
                new CompareResult.Collected(ref(task, 0, task.leads().size()));
            case ProofTask _,
                    ScanTask.Reread _,
                    CompareTask.Decode _,
                    CompareTask.SumLater _,
                    CompareTask.ListLater _,
                    CompareTask.FindLater _,
                    CompareTask.NameKeys _ ->
                throw new UnsupportedOperationException(
                        "the load's archive is not audited or topped up, and its tables clear");
            case ListingTask.ResolveTable _, ListingTask.PlanTable _ ->
                throw new UnsupportedOperationException("the load's archive is no table");
            case CompareTask.LocateKeys task -> new CompareResult.Collected(ref(task.leads(), 0, 1));
            case CompareTask.Extract task -> extracted(task);
            case CompareTask.Join task -> joined(task);
            case ManifestTask.SumFiles task -> fileSums(task.scans());
            case ManifestTask.WritePages task -> paged(task.shard());
            case ManifestTask.Seal task -> {
                String name = Sha256.hex(task.node().bytes());
                pagesByNode.put(name, task.node().pages());
                yield new ManifestResult.Sealed(name);
            }
            case ScratchTask.Sweep task ->
                new Result.Named(List.copyOf(unkept.subSet(task.prefix(), task.prefix() + "~")));
            case ScratchTask.Delete task -> {
                task.names().forEach(unkept::remove);
                yield new Result.Done();
            }
            case ManifestTask.Inspect _ -> new Result.Named(List.of());
            case ManifestTask.InspectObjects _ -> new Result.Done();
            case ManifestTask.Diff _ -> new ManifestResult.Differences(List.of(), List.of(), List.of(), 0);
            case CustodyTask.FingerprintFiles task -> fingerprints(task);
            case CustodyTask.CountDeletable _ -> new CustodyResult.FileCount(0);
            case CustodyTask.Covered task ->
                new Result.Named(task.pages().stream()
                        .filter(_ -> task.deletable())
                        .map(Page::sha256)
                        .toList());
            case ManifestTask.CrossCheck _ -> new ManifestResult.Contradicted(List.of(), null, List.of());
            case ListingTask.FindAbsent _,
                    ProbeTask.FindCold _,
                    ProbeTask.FindSourceFile _,
                    CustodyTask.FindColumns _,
                    CustodyTask.FindFile _ -> new Result.Named(List.of());
            case ListingTask.Locate _ ->
                new ListingResult.Located(
                        Maps.toMap(TopFolders.of(estate.job()).paths(), _ -> Place.AMAZON), Set.of(), Map.of());
            case CustodyTask.CutArchive task ->
                new CustodyResult.Cuts(PageCuts.of(pagesOf(task.nodes()), task.least()).entrySet().stream()
                        .map(cut -> new CustodyResult.Cut(cut.getKey(), cut.getValue()))
                        .toList());
            case CustodyTask.Remains task
            when task.archive() != null ->
                new CustodyResult.Recognized(
                        List.of(),
                        true,
                        task.shardsByNode().values().stream()
                                .flatMap(List::stream)
                                .collect(Collectors.toSet()));
            case CustodyTask.Remains _ -> new CustodyResult.Recognized(List.of(), false);
            case CustodyTask.Recognize _,
                    CustodyTask.Renamed _,
                    CustodyTask.Unexplained _,
                    CustodyTask.InFolders _,
                    CustodyTask.Unlinked _ -> new CustodyResult.Recognized(List.of(), false);
            case ProbeTask.Expiry _ -> new ProbeResult.Expiries(Map.of(), null, null);
            case ProbeTask.FindTwins _ -> new ProbeResult.Twins(Map.of());
            case CustodyTask.NameFolders _ -> new CustodyResult.FolderIds(Map.of());
            case CustodyTask.FindTraits _ -> new CustodyResult.Traits(SourceTraits.NONE, true);
            case CustodyTask.FindTables _ -> new CustodyResult.Tables(Set.of(estate.name()), true);
            case ProbeTask.Identify _ -> new ProbeResult.Identified(List.of(), null);

            default -> throw new UnsupportedOperationException("the load has no model of " + any.getClass());
        };
    }

    long rows(Chunk chunk) {
        return chunk.span().files() * estate.side(chunk.span().first()).fileRows();
    }

    /** The fingerprints of a shard that repeat by chance. */
    long collisions() {
        long rows = estate.rows() / estate.shards();
        return Collisions.couldExplain(1, rows) ? (long) Math.ceil(Math.scalb((double) rows * (double) rows, -65)) : 0;
    }

    /** Collisions are spread evenly, and each lies between two runs. */
    private CompareResult.Checked checked(CompareTask.CheckUnique task) {
        Uniqueness.Subject subject = task.subject();
        Slice slice = subject.slice();
        long repeats = share(collisions(), slice);
        long rows = share(subject.shardRows(), slice);
        List<Integer> runs = new SplittableRandom(Objects.hash(task.shard(), slice))
                .ints(
                        2 * repeats,
                        0,
                        subject.regrouped()
                                ? (int) runs(estate) / 2
                                : subject.runs().size())
                .boxed()
                .toList();
        List<KeyLocator> locators = LongStream.iterate(
                        subject.locates() ? (long) ((double) rows * LOCATOR_ROW_BYTES) : 0,
                        left -> left > 0,
                        left -> left - LOCATOR_BYTES)
                .mapToObj(left -> {
                    long own = Math.min(left, LOCATOR_BYTES);
                    var ref = new Ref(
                            name(List.of(task.shard(), slice), left), (int) (own / LOCATOR_BYTES_PER_INDEX_BYTE), own);
                    return new KeyLocator(ref, 0, 0, 0);
                })
                .toList();
        return new CompareResult.Checked(new Uniqueness.Finding(
                rows - repeats,
                repeats,
                0,
                repeats == 0 ? null : ref(List.of(task.shard(), slice), repeats, 1),
                runs,
                locators));
    }

    private ScanResult.Scanned scanned(Chunk chunk) {
        String id = chunk.span().id();
        long rows = rows(chunk);
        boolean source = chunk.owner() != FileRole.ARCHIVE;
        List<Ref> runs = source
                ? runs(id, (long) ((double) rows * SOURCE_INDEX_ROW_BYTES), FILL_BYTES)
                : runs(id, (long) ((double) rows * ARCHIVE_INDEX_ROW_BYTES), FILL_BYTES / 2);
        int files = chunk.span().files();
        Ref digests = ref(id, rows, source ? 2 : 2 + estate.shards());
        return new ScanResult.Scanned(
                chunk, digest(chunk.span()), files, rows, name(List.of("page", id), numberIn(id)), digests, runs);
    }

    private static List<Ref> runs(Object identity, long bytes, long fillBytes) {
        return LongStream.iterate(bytes, left -> left > 0, left -> left - 8 * fillBytes)
                .mapToObj(left -> {
                    long own = Math.min(left, 8 * fillBytes);
                    return new Ref(name(identity, left), RUN_INDEX_BYTES * (int) Math.ceilDiv(own, fillBytes), own);
                })
                .toList();
    }

    /** Of a slice of each. */
    static long bytes(List<Ref> runs, Slice slice) {
        return share(runs.stream().mapToLong(Ref::bytes).sum(), slice);
    }

    static int files(CustodyTask.FingerprintFiles task) {
        return task.pages().stream().mapToInt(page -> page.span().files()).sum();
    }

    private static CustodyResult.Fingerprints fingerprints(CustodyTask.FingerprintFiles task) {
        byte[] part = new byte[1 + ROSTER_FILE_BYTES * files(task)];
        new SplittableRandom(task.hashCode()).nextBytes(part);
        return new CustodyResult.Fingerprints(part);
    }

    private CompareResult.Compared compared(CompareTask.Compare task) {
        Digest source = digest(rows(task.source()));
        int unequal = damaged.contains(task.shard()) ? DAMAGED_KEYS : 0;
        Ref leads = new Ref(name(task, task.shard()), 4 + ENTRY_BYTES, DAMAGED_KEYS * LEAD_BYTES);
        List<Attempt> attempts = unequal == 0 ? List.of() : List.of(Attempt.join(leads, Digest.EMPTY));
        return new CompareResult.Compared(
                new Comparison(source, source.minus(difference(unequal)), 0, unequal, 0, attempts));
    }

    private static Digest difference(int alteredKeys) {
        return new Digest(0, alteredKeys, 0);
    }

    long rows(CompareTask.Extract task) {
        return rows(task.scans().stream().map(Task.Stored::summary).toList());
    }

    /** Each bad key lies in a file of its own, as in a source in the order of time, and each file is one row group. */
    double filesReadAgain(CompareTask.Extract task) {
        Estate.Side side = new Estate.Side(estate, task.side() == Side.ARCHIVE);
        double shards = (task.side() == Side.ARCHIVE) ? (double) damaged.size() / estate.shards() : 1;
        double share = DAMAGED_KEYS
                * ((double) estate.shards() / side.files() + ((task.side() == Side.ARCHIVE) ? FALSE_HITS : 0));
        return shards * Math.min(1, share) * (double) rows(task) / (double) side.fileRows();
    }

    private CompareResult.Extracted extracted(CompareTask.Extract task) {
        double keys = (double) DAMAGED_KEYS * (double) rows(task) / (double) estate.rows();
        Map<Integer, Integer> bytes = new TreeMap<>();
        if (task.side() == Side.ARCHIVE) {
            var dice = new SplittableRandom(task.scans().getFirst().page().hashCode());
            damaged.stream()
                    .filter(_ -> dice.nextDouble() < keys)
                    .forEach(shard -> bytes.put(shard, JOIN_RECORD_BYTES));
        } else {
            bytes.put((int) rows(List.of(task.leads())), (int) ((keys * estate.shards() + 1) * JOIN_RECORD_BYTES));
        }
        return new CompareResult.Extracted(List.of(new RunWriter.Run(ref(task, 0, 1 + bytes.size()), bytes)));
    }

    /** The first slice reports for all. */
    private CompareResult.Joined joined(CompareTask.Join task) {
        if (task.slice().first() > 0) {
            return new CompareResult.Joined(OffenderList.EMPTY, Map.of(), Join.Sums.NONE);
        }
        List<Offender> offenders = IntStream.range(0, DAMAGED_KEYS)
                .mapToObj(key -> new Offender(
                        Offender.Kind.ALTERED,
                        Map.of(
                                "workspace_id", new UUID(task.shard(), key).toString(),
                                "revision_id", new UUID(key, key).toString()),
                        List.of(estate.side(Estate.SOURCE_ROOT).path(key)),
                        List.of(estate.side(Estate.ARCHIVE_ROOT).path(key))))
                .toList();
        return new CompareResult.Joined(
                OffenderList.of(offenders),
                Map.of(Offender.Kind.ALTERED, (long) DAMAGED_KEYS),
                new Join.Sums(Digest.EMPTY, difference(DAMAGED_KEYS), 0, 0, 0, 0));
    }

    static long share(long total, Slice slice) {
        long positions = Slice.ALL.last() + 1L;
        return total * (slice.last() + 1) / positions - total * slice.first() / positions;
    }

    private static Ref ref(Object identity, long rows, int blocks) {
        return new Ref(name(identity, rows), 4 + blocks * ENTRY_BYTES);
    }

    private static long rows(List<Ref> refs) {
        return refs.stream().map(Ref::sha256).mapToLong(Answers::numberIn).sum();
    }

    static String name(Object identity, long number) {
        return Json.sha256(identity).substring(ROWS_DIGITS) + HexFormat.of().toHexDigits(number);
    }

    private static long numberIn(String name) {
        return HexFormat.fromHexDigitsToLong(name, name.length() - ROWS_DIGITS, name.length());
    }

    /** Each group has files of every shard, and their digests add up alike however the groups are cut. */
    private Map<Integer, Digest> filesByShard(List<Ref> summaries, int fromShard, int toShard) {
        long files = rows(summaries) / estate.side(Estate.ARCHIVE_ROOT).fileRows();
        return estate.live()
                ? Maps.toMap(ContiguousSet.closedOpen(fromShard, toShard), shard -> digest(files * (shard + 1)))
                : Map.of();
    }

    private ManifestResult.Paged paged(int shard) {
        Estate.Side archive = estate.side(Estate.ARCHIVE_ROOT);
        List<Page> pages = IntStream.rangeClosed(0, archive.files() / estate.shards() / LIVE_PAGE_FILES)
                .mapToObj(page -> Json.sha256(estate.name(), shard, page))
                .map(name -> new Page(
                        name, new Span(name, LIVE_PAGE_FILES, archive.path(0), archive.path(archive.files() - 1))))
                .toList();
        return new ManifestResult.Paged(pages, digest(archive.files() * (shard + 1L)));
    }

    private ManifestResult.FileSums fileSums(List<Task.Stored> scans) {
        List<Ref> summaries = scans.stream().map(Task.Stored::summary).toList();
        long rewrites = scans.stream().mapToLong(scan -> numberIn(scan.page())).sum();
        return new ManifestResult.FileSums(
                digest(rows(summaries) / estate.side(Estate.ARCHIVE_ROOT).fileRows())
                        .plus(new Digest(0, rewrites, 0)),
                filesByShard(summaries, 0, estate.shards()));
    }
}
