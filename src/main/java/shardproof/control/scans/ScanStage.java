package shardproof.control.scans;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.ManifestInspector;
import shardproof.control.tasks.ScanRefusals;
import shardproof.control.tasks.Session;
import shardproof.format.Flaw;
import shardproof.job.FileRole;
import shardproof.job.ShardSet;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.reconcile.KeyLocator;
import shardproof.rules.Judge;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.Task;
import shardproof.workstore.Ref;

/**
 * Brings each side of a listing to its summaries: the scans, then the source's uniqueness and the archive's merge.
 *
 * @param repeats see {@link #again}
 */
public record ScanStage(
        Session session,
        ListingSnapshot listing,
        TaskFailures failures,
        ManifestInspector evidence,
        Meter meter,
        boolean repeats) {
    /** A second read of the whole job is cut into this many tasks at most, each with at least the bytes below. */
    private static final int SECOND_READS = 8192;

    private static final long LEAST_SECOND_READ_BYTES = 32 << 20;

    /** The scans of one side. */
    public record Scans(List<ScanResult.Scanned> all) {
        public static final Scans NONE = new Scans(List.of());

        public long sum(ToLongFunction<ScanResult.Scanned> value) {
            return all.stream().mapToLong(value).sum();
        }

        Digest files() {
            return all.stream().map(ScanResult.Scanned::files).reduce(Digest.EMPTY, Digest::plus);
        }

        public long bytes() {
            return sum(scan -> scan.chunk().bytes());
        }

        /** The rows outside the job's range. */
        public long outsideRows() {
            return sum(ScanResult.Scanned::outsideRows);
        }

        public List<Ref> summaries() {
            return all.stream().map(ScanResult.Scanned::summary).toList();
        }

        SetMultimap<Integer, Flaw> warningsByShard() {
            SetMultimap<Integer, Flaw> byShard = HashMultimap.create();
            all.stream()
                    .flatMap(scan -> scan.warnings().stream())
                    .distinct()
                    .forEach(warned -> ShardSet.parse(warned.shards(), Integer.MAX_VALUE)
                            .forEach(shard -> byShard.put(shard, warned.flaw())));
            return byShard;
        }

        /** The runs of the index of their keys. */
        public List<Ref> index() {
            return all.stream().flatMap(scan -> scan.index().stream()).toList();
        }

        public List<Task.Stored> stored() {
            return all.stream().map(ScanResult.Scanned::stored).toList();
        }

        /** Consecutive scans for each task of a second read. */
        public List<Scans> batches(long jobBytes) {
            long limit = Math.max(LEAST_SECOND_READ_BYTES, Long.highestOneBit(jobBytes / SECOND_READS));
            List<Scans> batches = new ArrayList<>();
            int from = 0;
            long bytes = 0;
            for (int to = 1; to <= all.size(); to++) {
                bytes += all.get(to - 1).chunk().bytes();
                if (bytes >= limit || to == all.size()) {
                    batches.add(new Scans(all.subList(from, to)));
                    from = to;
                    bytes = 0;
                }
            }
            return batches;
        }

        /** The files, as their pages have them. */
        public List<Task.Files> written() {
            return all.stream()
                    .map(scan -> new Task.Files(scan.chunk(), scan.page(), null))
                    .toList();
        }

        public List<Page> pages() {
            return all.stream()
                    .map(scan -> new Page(scan.page(), scan.chunk().span()))
                    .toList();
        }
    }

    /**
     * A shard's source.
     *
     * @param repeated the objects that name the first of the repeats among the {@code keys}
     * @param summaries add up to those of its scans
     * @param locators for the index of its scans, if it has any
     */
    public record Source(
            Scans scans, Judge.Searched keys, List<Ref> repeated, List<Ref> summaries, List<KeyLocator> locators) {
        public static final Source NONE = new Source(Scans.NONE, Judge.Searched.NONE, List.of(), List.of(), List.of());

        public long fingerprints() {
            return keys.count();
        }
    }

    /** The merged summary of a group of scans, for the shards from {@code fromShard} to before {@code toShard}. */
    public record Sum(int fromShard, int toShard, CompareResult.Merged result) {}

    /** The archive, with its scans' totals. {@code node} is its part of every manifest, or empty if it is live. */
    public record Archive(
            Scans scans,
            Digest files,
            long rows,
            List<Sum> merged,
            List<ScanResult.Deferred> deferredFaults,
            SetMultimap<Integer, Flaw> warningsByShard,
            String node) {
        /** The faults that concern a shard, in files whose rows were all compared. */
        public List<Refusal> readBack(int shard) {
            return deferredFaults.stream()
                    .filter(deferred ->
                            deferred.shards() == null || deferred.shards().contains(shard))
                    .map(ScanResult.Deferred::fault)
                    .toList();
        }

        /** For a live archive, the digest of the paths, versions and contents of the files that hold a shard's rows. */
        public Digest filesOf(int shard) {
            return merged.stream()
                    .map(sum -> sum.result().files().getOrDefault(shard, Digest.EMPTY))
                    .reduce(Digest.EMPTY, Digest::plus);
        }

        public List<Ref> summariesOf(int shard) {
            return merged.stream()
                    .filter(sum -> sum.fromShard() <= shard && shard < sum.toShard())
                    .map(sum -> sum.result().summary())
                    .toList();
        }
    }

    public ScanStage(
            Session session, ListingSnapshot listing, TaskFailures failures, ManifestInspector evidence, Meter meter) {
        this(session, listing, failures, evidence, meter, false);
    }

    /** The same scans, for a step that is made twice. It reads their files anew, and takes no result of the first time. */
    public ScanStage again() {
        return new ScanStage(session, listing, failures, evidence, meter, true);
    }

    /** What the result of a task that reads scanned files is kept under. */
    public Object identityOf(Object read) {
        return repeats ? List.of(read, "again") : read;
    }

    public CompletableFuture<Source> source(int shard) {
        return scan(shard).thenCompose(scans -> {
            CompletableFuture<KeyCheck.Repeats> keys = new KeyCheck(session, failures, shard, scans).run();
            CompletableFuture<List<Ref>> sums = new SummaryMerges(session, failures).ofSource(shard, scans);
            return keys.thenCombine(
                    sums,
                    (found, summaries) -> new Source(scans, found.keys(), found.first(), summaries, found.locators()));
        });
    }

    public CompletableFuture<Archive> archive() {
        return scan(FileRole.ARCHIVE).thenCompose(this::merge);
    }

    public CompletableFuture<Archive> merge(Scans scans) {
        CompletableFuture<List<Sum>> merged = new SummaryMerges(session, failures).ofArchive(scans);
        List<ScanResult.Deferred> deferred = scans.all().stream()
                .flatMap(scan -> scan.deferredFaults().stream())
                .toList();
        CompletableFuture<String> sealed = session.job.live()
                ? CompletableFuture.completedFuture("")
                : seal(new Node(Map.of(), scans.pages()), true);
        return sealed.thenCombine(
                merged,
                (node, sums) -> new Archive(
                        scans,
                        scans.files(),
                        scans.sum(ScanResult.Scanned::rows),
                        sums,
                        deferred,
                        scans.warningsByShard(),
                        node));
    }

    /** Under {@link Source#NONE} it only adds up the archive's rows. */
    public CompletableFuture<Comparison> compare(int shard, Source source, Archive archive) {
        return compared(shard, source, archive).thenApply(CompareResult.Compared::comparison);
    }

    /** Whether the archive's summaries have all of the shard's rows by tenant. */
    public CompletableFuture<Boolean> hasTenants(int shard, Archive archive) {
        return shard >= session.job.shardCount()
                ? CompletableFuture.completedFuture(false)
                : compared(shard, Source.NONE, archive).thenApply(found -> found.tally() != null);
    }

    @SuppressWarnings(
            "ReferenceEquality") // A source that was read and is empty has the same parts, and needs its drill-down.
    private CompletableFuture<CompareResult.Compared> compared(int shard, Source source, Archive archive) {
        CompareTask.Compare task = new CompareTask.Compare(
                shard,
                source.summaries(),
                archive.summariesOf(shard),
                source.keys().repeats(),
                source.repeated(),
                session.job.offenderCap(),
                source == Source.NONE);
        return failures.watch(session.run(shard, task, task));
    }

    /** For a live archive, stores the manifest pages of exactly those files that hold a shard's rows. */
    public CompletableFuture<List<Page>> pagesOf(int shard, Archive archive) {
        Digest files = archive.filesOf(shard);
        // The files alone do not determine their entries, which also count rows.
        List<?> identity = List.of(shard, files, listing.state().readingOf(FileRole.ARCHIVE));
        return failures.watch(session.run(
                        shard, new ManifestTask.WritePages(shard, archive.summariesOf(shard)), identity)
                .thenApply(paged -> {
                    if (!paged.files().equals(files)) {
                        throw new TaskFailedException(Result.Refused.of(new Refusal(
                                Code.RESULTS_INCONSISTENT,
                                "the manifest does not list the shard's files exactly once")));
                    }
                    return paged.pages();
                }));
    }

    /** A node that lists files of the archive. */
    public record ArchiveNode(String sha256, int pages) {}

    /** The archive's part of a shard's manifest. All shards share one node of every file, unless the archive is live. */
    public CompletableFuture<ArchiveNode> nodeOf(int shard, Archive archive) {
        return session.job.live()
                ? pagesOf(shard, archive).thenCompose(this::nodeOf)
                : CompletableFuture.completedFuture(
                        new ArchiveNode(archive.node(), archive.scans().all().size()));
    }

    public CompletableFuture<ArchiveNode> nodeOf(List<Page> pages) {
        return seal(new Node(Map.of(), pages), true).thenApply(node -> new ArchiveNode(node, pages.size()));
    }

    /** The counts of the archive alone. */
    public Judge.Coverage coverage(Archive archive) {
        return coverage(archive, Digest.EMPTY, Source.NONE);
    }

    /** {@code listedSource} is the digest of the listing that {@code source} was scanned from. */
    public Judge.Coverage coverage(Archive archive, Digest listedSource, Source source) {
        return new Judge.Coverage(
                listing.digest(FileRole.ARCHIVE).plus(listedSource),
                archive.files().plus(source.scans().files()),
                source.scans().sum(ScanResult.Scanned::rows),
                source.keys(),
                archive.rows(),
                archive.merged().stream().mapToLong(sum -> sum.result().rows()).sum());
    }

    /** Stores a manifest node and, if its pages must be {@code whole}, checks them. */
    public CompletableFuture<String> seal(Node node, boolean whole) {
        ManifestTask.Seal task = new ManifestTask.Seal(node);
        // Only a node that is inspected may be taken from the ledger's word, since nothing else would notice its loss.
        List<?> identity = List.of(node.facts(), Lists.transform(node.pages(), Page::sha256));
        CompletableFuture<ManifestResult.Sealed> run =
                whole ? session.run(FileRole.ARCHIVE, task, identity) : session.run(task);
        boolean storedEarlier = run.isDone();
        CompletableFuture<String> sealed = failures.watch(run).thenApply(ManifestResult.Sealed::sha256);
        return !whole
                ? sealed
                : sealed.thenCompose(
                        name -> evidence.lost(name, storedEarlier, node.pages()).thenApply(lost -> {
                            failures.requireNoneLost(lost);
                            return name;
                        }));
    }

    private CompletableFuture<ScanResult.ScanOutcome> scan(Task.Files files) {
        ScanResult.Scanned listed = listing.scans().get(files.chunk());
        return listed != null ? CompletableFuture.completedFuture(listed) : session.scans.scan(files);
    }

    public CompletableFuture<Scans> scan(int owner) {
        List<CompletableFuture<ScanResult.ScanOutcome>> started = listing.chunks().get(owner).stream()
                .map(files -> meter.count(files.chunk(), scan(files)))
                .toList();
        // A live archive's scans keep their pages in scratch, and its groups depend on what the scans find.
        if (owner != FileRole.ARCHIVE || !session.job.live()) {
            started.forEach(scan -> {
                var _ = scan.thenAccept(
                        outcome -> evidence.readAhead(outcome.scan().page()));
            });
            if (owner == FileRole.ARCHIVE) {
                new SummaryMerges(session, failures)
                        .mergeAhead(Lists.transform(listing.chunks().get(owner), Task.Files::chunk), started);
            }
        }
        // Faulty files are reported together with those that could not be read.
        CompletableFuture<List<ScanResult.Scanned>> sound = Futures.each(
                        started, scan -> scan.exceptionally(failure -> null))
                .thenApply(outcomes -> ScanRefusals.requireSound(
                        session.job, outcomes.stream().filter(Objects::nonNull).toList()));
        return failures.all(Stream.concat(started.stream(), Stream.of(sound))
                        .map(each -> each.thenRun(() -> {}))
                        .toList())
                .thenApply(done -> new Scans(sound.join()));
    }
}
