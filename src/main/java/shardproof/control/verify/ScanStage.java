package shardproof.control.verify;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.control.listing.ListingSnapshot;
import shardproof.control.session.Futures;
import shardproof.control.session.ManifestInspector;
import shardproof.control.session.Meter;
import shardproof.control.session.Session;
import shardproof.control.session.TaskFailedException;
import shardproof.control.session.TaskFailures;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.reconcile.Collisions;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Slice;
import shardproof.reconcile.Uniqueness;
import shardproof.rules.Judge;
import shardproof.scan.RowScanner;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.Task;
import shardproof.workstore.Ref;

/** Brings each side of a listing to its summaries: the scans, then the source's uniqueness and the archive's merge. */
public record ScanStage(
        Session session, ListingSnapshot listing, TaskFailures failures, ManifestInspector evidence, Meter meter) {
    /** A shard's fingerprints are shared among this many tasks, within the two bounds below. Each makes two requests for every run of the shard's index, so more tasks would need more than one prefix of S3. */
    private static final int CHECKS = 8;

    private static final long LEAST_CHECK_ROWS = 2_000_000;
    private static final long MOST_CHECK_ROWS = 2_000_000_000;

    /** A second read of the whole job is cut into this many tasks at most, each with at least the bytes below. */
    private static final int SECOND_READS = 8192;

    private static final long LEAST_SECOND_READ_BYTES = 32 << 20;

    /** A merged summary has nearly the same size for few files as for many, and every comparison opens each one. */
    private static final long LEAST_GROUP_BYTES = 256 << 20;

    /** A frozen archive seldom changes, so it has this many times fewer groups than its bytes would give a live one. */
    private static final int FROZEN_GROUP_FACTOR = 16;

    /** Every verdict waits for the merges, so few groups are cut by shard into about so many tasks. */
    private static final int MERGES = 16;

    private static final long LEAST_MERGE_BYTES = 16 << 20;

    /** A live archive's summaries list its files, so each file weighs on a merge like this many bytes. */
    private static final long LIVE_FILE_BYTES = 4096;

    /** The scans of one side. */
    public record Scans(List<ScanResult.Scanned> all) {
        public static final Scans NONE = new Scans(List.of());

        public long sum(ToLongFunction<ScanResult.Scanned> value) {
            return all.stream().mapToLong(value).sum();
        }

        Digest files() {
            return all.stream().map(ScanResult.Scanned::files).reduce(Digest.EMPTY, Digest::plus);
        }

        long bytes() {
            return sum(scan -> scan.chunk().bytes());
        }

        /** The rows outside the job's range. */
        long outsideRows() {
            return sum(ScanResult.Scanned::outsideRows);
        }

        List<Ref> summaries() {
            return all.stream().map(ScanResult.Scanned::summary).toList();
        }

        /** The runs of the index of their keys. */
        List<Ref> index() {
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

        /**
         * About as many groups as each has scans. A scan's group follows from its first path, so one changed scan
         * changes two groups at most.
         */
        List<Scans> groups(boolean live) {
            long weight = live
                    ? bytes() + LIVE_FILE_BYTES * sum(ScanResult.Scanned::dataFiles)
                    : bytes() / FROZEN_GROUP_FACTOR;
            // Large chunks have large summaries, and every verdict waits for the slowest merge.
            long units = Math.max(all.size(), bytes() / (2 * LEAST_GROUP_BYTES));
            int most = Math.clamp(weight / LEAST_GROUP_BYTES, 1, (int) Math.sqrt((double) units) + 1);
            int mask = Integer.highestOneBit(most) - 1;
            Map<Integer, List<ScanResult.Scanned>> groups = all.stream()
                    .collect(Collectors.groupingBy(
                            scan -> Hashing.murmur3_32_fixed()
                                            .hashUnencodedChars(
                                                    scan.chunk().span().first())
                                            .asInt()
                                    & mask,
                            TreeMap::new,
                            Collectors.toList()));
            return groups.values().stream().map(Scans::new).toList();
        }
    }

    /**
     * A shard's source.
     *
     * @param fingerprints how many keys were checked for repeats
     * @param repeats how many of those had been seen before
     * @param repeated the objects that name the first of them
     */
    public record Source(Scans scans, long fingerprints, long repeats, List<Ref> repeated) {
        public static final Source NONE = new Source(Scans.NONE, 0, 0, List.of());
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

        List<Ref> summariesOf(int shard) {
            return merged.stream()
                    .filter(sum -> sum.fromShard() <= shard && shard < sum.toShard())
                    .map(sum -> sum.result().summary())
                    .toList();
        }
    }

    CompletableFuture<Source> source(int shard) {
        return scan(shard).thenCompose(scans -> {
            long rows = scans.sum(ScanResult.Scanned::rows);
            List<Ref> runs = scans.index();
            int cap = session.job.offenderCap();
            String runsId = Json.sha256(shard, rows, runs, cap);
            List<Slice> slices = Uniqueness.slices(rows, Math.clamp(rows / CHECKS, LEAST_CHECK_ROWS, MOST_CHECK_ROWS));
            return failures.all(slices.stream()
                            .map(slice -> session.run(
                                    shard,
                                    new CompareTask.CheckUnique(shard, rows, runs, slice, cap),
                                    List.of(runsId, slice)))
                            .toList())
                    .thenApply(checks -> new Source(
                            scans,
                            checks.stream()
                                    .mapToLong(check -> check.finding().rows())
                                    .sum(),
                            checks.stream()
                                    .mapToLong(check -> check.finding().repeats())
                                    .sum(),
                            checks.stream()
                                    .flatMap(check ->
                                            Stream.ofNullable(check.finding().repeated()))
                                    .toList()))
                    .thenCompose(checked -> withoutCollisions(shard, checked));
        });
    }

    /**
     * Every large shard has a few repeated fingerprints by chance. Settling them now, while the archive is still being
     * scanned, spares a clean run its drill-down.
     */
    private CompletableFuture<Source> withoutCollisions(int shard, Source source) {
        if (!Collisions.couldExplain(source.repeats(), source.fingerprints())) {
            return CompletableFuture.completedFuture(source);
        }
        CompareTask.CountCollisions task =
                new CompareTask.CountCollisions(shard, source.scans().stored(), source.repeated());
        return failures.watch(session.scans.watchSecondRead(shard, session.run(shard, task, task)))
                .thenApply(counted -> counted.collisions() == source.repeats()
                        ? new Source(source.scans(), source.fingerprints(), 0, List.of())
                        : source);
    }

    public CompletableFuture<Archive> archive() {
        return scan(FileRole.ARCHIVE).thenCompose(scans -> {
            CompletableFuture<List<Sum>> merged = merge(scans);
            List<ScanResult.Deferred> deferred = scans.all().stream()
                    .flatMap(scan -> scan.deferredFaults().stream())
                    .toList();
            CompletableFuture<String> sealed = session.job.live()
                    ? CompletableFuture.completedFuture("")
                    : seal(new Node(Map.of(), scans.pages()), true);
            return sealed.thenCombine(
                    merged,
                    (node, sums) -> new Archive(
                            scans, scans.files(), scans.sum(ScanResult.Scanned::rows), sums, deferred, node));
        });
    }

    private CompletableFuture<List<Sum>> merge(Scans scans) {
        List<Scans> groups = scans.groups(session.job.live());
        int shards = session.job.shardCount();
        List<CompletableFuture<Sum>> sums = new ArrayList<>();
        for (Scans group : groups) {
            // A power of two, so that a group's tasks seldom change with the other groups or its own size.
            int parts = Integer.highestOneBit(
                    Math.clamp(group.bytes() / LEAST_MERGE_BYTES, 1, Math.clamp(MERGES / groups.size(), 1, shards)));
            for (int part = 0; part < parts; part++) {
                CompareTask.Merge task =
                        new CompareTask.Merge(group.summaries(), shards * part / parts, shards * (part + 1) / parts);
                sums.add(session.run(FileRole.ARCHIVE, task, task)
                        .thenApply(merged -> new Sum(task.fromShard(), task.toShard(), merged)));
            }
        }
        return failures.all(sums);
    }

    public CompletableFuture<Comparison> compare(int shard, Source source, Archive archive) {
        CompareTask.Compare task = new CompareTask.Compare(
                shard,
                source.scans().summaries(),
                archive.summariesOf(shard),
                source.repeats(),
                source.repeated(),
                session.job.offenderCap());
        return failures.watch(session.run(shard, task, task)).thenApply(CompareResult.Compared::comparison);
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
    Judge.Coverage coverage(Archive archive, Digest listedSource, Source source) {
        return new Judge.Coverage(
                listing.digest(FileRole.ARCHIVE).plus(listedSource),
                archive.files().plus(source.scans().files()),
                source.scans().sum(ScanResult.Scanned::rows),
                source.fingerprints(),
                archive.rows(),
                archive.merged().stream().mapToLong(sum -> sum.result().rows()).sum());
    }

    /** Stores a manifest node and, if its pages must be {@code whole}, checks them. */
    CompletableFuture<String> seal(Node node, boolean whole) {
        ManifestTask.Seal task = new ManifestTask.Seal(node);
        // Only a node that is inspected may be taken from the ledger's word, since nothing else would notice its loss.
        List<?> identity = List.of(node.facts(), Lists.transform(node.pages(), Page::sha256));
        CompletableFuture<String> sealed = failures.watch(
                        whole ? session.run(FileRole.ARCHIVE, task, identity) : session.run(task))
                .thenApply(ManifestResult.Sealed::sha256);
        return !whole
                ? sealed
                : sealed.thenCompose(
                        name -> evidence.lost(name, node.pages().size()).thenApply(lost -> {
                            failures.requireNoneLost(lost);
                            return name;
                        }));
    }

    /** The scans, unless any of them met a faulty file. */
    public static List<ScanResult.Scanned> requireSound(Job job, List<ScanResult.ScanOutcome> outcomes) {
        List<ScanResult.Partial> partial = outcomes.stream()
                .filter(ScanResult.Partial.class::isInstance)
                .map(ScanResult.Partial.class::cast)
                .toList();
        if (!partial.isEmpty()) {
            List<Refusal> faults = refusals(job, partial);
            throw new TaskFailedException(new Result.Refused(faults, faults.getFirst()));
        }
        return outcomes.stream().map(ScanResult.Scanned.class::cast).toList();
    }

    /** The faults of some scans, with each value that the shard map lacks named once. */
    public static List<Refusal> refusals(Job job, List<ScanResult.Partial> scans) {
        Map<String, ScanResult.Unmapped> unmapped = new TreeMap<>();
        List<Refusal> faults = new ArrayList<>();
        for (ScanResult.Partial scan : scans) {
            faults.addAll(scan.faults());
            scan.unmapped().forEach(each -> unmapped.merge(each.value(), each, ScanResult.Unmapped::plus));
        }
        unmapped.values()
                .forEach(each -> faults.add(new Refusal(
                        Code.UNMAPPED_VALUE,
                        "%s: %s, which %s on this side"
                                .formatted(
                                        each.file(),
                                        RowScanner.noEntryFor(job, each.value()),
                                        each.rows() == 1 ? "1 row holds" : each.rows() + " rows hold"))));
        return faults;
    }

    private CompletableFuture<ScanResult.ScanOutcome> scan(Task.Files files) {
        ScanResult.Scanned listed = listing.scans().get(files.chunk());
        return listed != null ? CompletableFuture.completedFuture(listed) : session.scans.scan(files);
    }

    private CompletableFuture<Scans> scan(int owner) {
        List<CompletableFuture<ScanResult.ScanOutcome>> started = listing.chunks().get(owner).stream()
                .map(files -> meter.count(files.chunk(), scan(files)))
                .toList();
        // Faulty files are reported together with those that could not be read.
        CompletableFuture<List<ScanResult.Scanned>> sound = Futures.each(
                        started, scan -> scan.exceptionally(failure -> null))
                .thenApply(outcomes -> requireSound(
                        session.job, outcomes.stream().filter(Objects::nonNull).toList()));
        return failures.all(Stream.concat(started.stream(), Stream.of(sound))
                        .map(each -> each.thenRun(() -> {}))
                        .toList())
                .thenApply(done -> new Scans(sound.join()));
    }
}
