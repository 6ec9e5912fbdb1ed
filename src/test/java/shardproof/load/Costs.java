package shardproof.load;

import com.google.common.collect.Streams;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import shardproof.manifest.Page;
import shardproof.reconcile.Digest;
import shardproof.reconcile.KeyLocator;
import shardproof.reconcile.Side;
import shardproof.reconcile.Summary;
import shardproof.reconcile.Uniqueness;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.CustodyTask;
import shardproof.task.DatabaseTask;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.ManifestTask;
import shardproof.task.ProbeTask;
import shardproof.task.ProofTask;
import shardproof.task.Result;
import shardproof.task.ScanTask;
import shardproof.task.ScratchTask;
import shardproof.task.Task;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * What a task would take on a real worker beside S3. The CPU figures round up what {@link StepTimes} measures. The
 * {@link InputRequests} of listings and probes come on top.
 *
 * @param compression how many times faster than life the work on rows runs, its requests included; all else takes its real time
 */
record Costs(Answers answers, double compression) {
    /** For any request to S3: the upper end of what is usual, and the lower end of what Amazon promises. */
    static final double REQUEST_SECONDS = 0.1;

    /** What S3 serves a second from one prefix. */
    static final double PREFIX_REQUESTS_PER_SECOND = 5500;

    static final int PAGE_FILES = 999;

    static final int REQUESTS_AT_ONCE = 64;
    private static final double REQUEST_CORE_SECONDS = 0.0003;
    private static final double CORE_SECONDS_PER_BYTE = 4e-9;

    /** The target's 271,000 source rows a core-second pay for the scans of both sides, and leave 2% for the rest. */
    private static final double ROW_CORE_SECONDS = 1.0 / 271_000;

    private static final double SCAN_SHARE = 0.49;
    private static final double CHECKED_ROW_CORE_SECONDS = 70e-9;

    /** The S3 client and TLS, for blocks that are read in bulk. */
    private static final double DOWNLOAD_CORE_SECONDS_PER_BYTE = 1e-9;

    private static final double LISTED_FILE_CORE_SECONDS = 20e-6;
    private static final int PAGE_LINE_BYTES = 250;
    private static final int NODE_LINE_BYTES = 400;

    /** A shard's digests and difference table, in a source's scan or a merged summary. */
    private static final int SHARD_SUMMARY_BYTES = 450_000;

    /** The same in an archive's scan, which has a 150th of its rows from each shard. */
    private static final int ARCHIVE_SHARD_SUMMARY_BYTES = 200_000;

    /** A scan's page, and its files' records with the most digests that those keep. */
    private static final int SCAN_RECORDS_BYTES = 5_000_000;

    /** A chunk of the archive has fewer workspaces than this. */
    private static final int MOST_SHARDS_PER_SCAN = 150;

    private static final int SHARDS_PER_MERGE_PASS = (int) ((Answers.BUDGET_BYTES / 2) >> 20);
    private static final int PACK_BYTES = 64 * Answers.RUN_INDEX_BYTES;
    private static final int PACKS_AT_ONCE = 4;
    private static final int LOCATOR_BLOCK_BYTES = 14_000;

    /** A locator names the run that holds a key, and now and then another. */
    private static final double LEADS_PER_KEY = 1.1;

    private static final double SEARCHED_ROW_CORE_SECONDS = 3e-9;

    /**
     * A task waits for the store, and computes on cores that it shares with the worker's other tasks.
     *
     * @param scratchBytes what it reads from scratch while it waits
     */
    record Cost(double waitSeconds, double coreSeconds, double workRequests, long scratchBytes) {
        /** For a kind of task that the load has never needed. A run that meets one is not valid. */
        static final Cost UNKNOWN = new Cost(0, 0, 0, -1);

        Cost(double waitSeconds, double coreSeconds, double workRequests) {
            this(waitSeconds, coreSeconds, workRequests, 0);
        }

        Cost plus(Cost next) {
            return new Cost(
                    waitSeconds + next.waitSeconds,
                    coreSeconds + next.coreSeconds,
                    workRequests + next.workRequests,
                    scratchBytes + next.scratchBytes);
        }

        Cost over(double times) {
            return new Cost(waitSeconds / times, coreSeconds / times, workRequests / times, scratchBytes);
        }
    }

    Cost of(Task<?> any, Result result) {
        Estate estate = answers.estate();
        return switch (any) {
            case DatabaseTask<?> _ -> throw new IllegalArgumentException("the load has no database");
            case Task.Batch batch ->
                Streams.zip(batch.tasks().stream(), ((Result.Each) result).results().stream(), this::of)
                        .reduce(Cost::plus)
                        .orElseThrow();
            case ListingTask.ListFiles _ -> {
                long files = listedFiles((ListingResult.Listed) result);
                long lists = ((ListingResult.Listed) result)
                        .chunks().stream().filter(chunk -> chunk.list() != null).count();
                yield new Cost(
                        (double) Math.ceilDiv(lists, REQUESTS_AT_ONCE) * REQUEST_SECONDS,
                        (double) files * LISTED_FILE_CORE_SECONDS,
                        (double) lists);
            }
            case ListingTask.Locate _, ProbeTask.Identify _ -> new Cost(0, 0, 0);
            case CustodyTask.FindTables task ->
                task.node() == null ? onPages(task.pages(), 0) : onPartOf(task.node(), task.part(), task.parts());
            case CustodyTask.CutArchive task -> onNodes(task.nodes());
            case CustodyTask.Remains task -> {
                long files = answers.files(task);
                Cost nodes = onNodes(task.shardsByNode().keySet());
                Cost pages = onObjects(pages(files), files * PAGE_LINE_BYTES);
                yield new Cost(
                        nodes.waitSeconds() + pages.waitSeconds(),
                        nodes.coreSeconds() + pages.coreSeconds() + (double) files * LISTED_FILE_CORE_SECONDS,
                        nodes.workRequests() + pages.workRequests());
            }
            case ProbeTask.Expiry task -> {
                Cost pages = onPartOf(task.node(), task.part(), task.parts());
                yield pages.plus(new Cost(
                        0, (double) new InputRequests(answers).aboutFiles(task).all() * REQUEST_CORE_SECONDS, 0));
            }
            case CustodyTask.Covered task -> onPages(task.pages(), task.now().size());
            case CustodyTask.CountDeletable task ->
                onPages(task.pages(), task.now().size());
            case ListingTask.Split _ ->
                onObjects(2L + ((ListingResult.Parts) result).chunks().size(), 0);
            case ManifestTask.SumFiles task ->
                onScratch(3L * task.scans().size(), (long) task.scans().size() * SCAN_RECORDS_BYTES);
            case ManifestTask.WritePages task ->
                onScratch(
                        2L * task.summaries().size() + result.objects().count(),
                        (long) task.summaries().size() * SHARD_SUMMARY_BYTES);
            // One file is read, and the rest of the summary is copied.
            case ScanTask.Scan task
            when task.base() != null -> {
                Cost copy = onObjects(
                        6 + result.objects().count(),
                        2L * Math.min(estate.shards(), MOST_SHARDS_PER_SCAN) * ARCHIVE_SHARD_SUMMARY_BYTES);
                yield new Cost(
                        copy.waitSeconds(),
                        copy.coreSeconds()
                                + onRows(estate.side(Estate.ARCHIVE_ROOT).fileRows(), 0)
                                        .coreSeconds(),
                        copy.workRequests());
            }
            case ScanTask.Scan task ->
                onRows(answers.rows(task.chunk()), 1 + result.objects().count());
            case CompareTask.CheckUnique task -> {
                Uniqueness.Subject subject = task.subject();
                long rows = Answers.share(subject.shardRows(), subject.slice());
                long runs = subject.runs().size();
                List<KeyLocator> locators =
                        ((CompareResult.Checked) result).finding().locators();
                long requests =
                        runs + (task.packs().isEmpty() ? runs : task.packs().size()) + locators.size();
                long bytes = Answers.bytes(subject.runs(), subject.slice())
                        + subject.runs().stream().mapToLong(Ref::indexBytes).sum()
                        + locators.stream()
                                .mapToLong(each -> each.ref().bytes())
                                .sum();
                double coreSeconds = (double) rows * CHECKED_ROW_CORE_SECONDS
                        + (double) requests * REQUEST_CORE_SECONDS
                        + (double) bytes * DOWNLOAD_CORE_SECONDS_PER_BYTE;
                yield new Cost(onObjects(requests, bytes).waitSeconds(), coreSeconds, (double) (1 + requests), bytes)
                        .over(compression);
            }
            // The keys are as many in any shard, so this is not sped up.
            case CompareTask.LocateKeys task ->
                onScratch(
                        2L + task.locators().size() + Answers.DAMAGED_KEYS,
                        (long) Answers.DAMAGED_KEYS * LOCATOR_BLOCK_BYTES
                                + task.locators().stream()
                                        .mapToLong(each -> each.ref().indexBytes())
                                        .sum());
            case CompareTask.Extract task -> {
                double rows = (double) answers.rows(task);
                List<Ref> runs = task.scans().stream()
                        .flatMap(scan -> scan.index().stream())
                        .toList();
                double bytes = (double) runs.stream().mapToLong(Ref::bytes).sum();
                // With a thousand keys a shard all of a run is read, unless few shards of the archive are searched.
                boolean whole = task.side() == Side.SOURCE || answers.damaged().size() > 4;
                long searches = runs.stream()
                        .mapToLong(run -> whole
                                ? Math.ceilDiv(run.bytes(), Scratch.pieceBytes(Answers.BUDGET_BYTES / 2))
                                : 1 + answers.damaged().size())
                        .sum();
                double searchedShare = 1;
                if (task.located() != null) {
                    double keys =
                            LEADS_PER_KEY * Answers.DAMAGED_KEYS * rows * estate.shards() / (double) estate.rows();
                    searchedShare = -Math.expm1(-keys / (double) runs.size() / Answers.RUN_BLOCKS);
                    searches = 1 + runs.size() + Math.round(searchedShare * runs.size() * Answers.RUN_BLOCKS);
                    bytes = searchedShare * bytes
                            + (double) runs.stream().mapToLong(Ref::indexBytes).sum();
                }
                long requests = 2 + 2L * task.scans().size() + searches;
                double rowsAgain = answers.filesReadAgain(task)
                        * (double) new Estate.Side(estate, task.side() == Side.ARCHIVE).fileRows();
                double coreSeconds = searchedShare * rows * SEARCHED_ROW_CORE_SECONDS
                        + bytes * DOWNLOAD_CORE_SECONDS_PER_BYTE
                        + rowsAgain * ROW_CORE_SECONDS * SCAN_SHARE;
                // Two scans are searched at once.
                double waitSeconds = ((double) requests * REQUEST_SECONDS + bytes / 80e6) / 2;
                yield new Cost(waitSeconds, coreSeconds, (double) requests, (long) bytes).over(compression);
            }
            case CompareTask.CountCollisions task -> {
                long runs = task.scans().stream()
                        .mapToLong(scan -> scan.index().size())
                        .sum();
                long groups = ((CompareResult.Counted) result).collisions();
                groups = Math.min(groups, Math.ceilDiv(groups * Answers.RUN_BLOCKS, answers.collisions()));
                long groupBytes = task.scans().getFirst().index().getFirst().bytes() / Answers.RUN_BLOCKS;
                yield onScratch(2 + runs * (3 + groups), runs * groups * groupBytes)
                        .over(compression);
            }
            case CompareTask.Regroup task ->
                onScratch(
                                1L
                                        + task.runs().size()
                                        + ((CompareResult.Regrouped) result)
                                                .runs()
                                                .size(),
                                2 * Answers.bytes(task.runs(), task.slice()))
                        .over(compression);
            case CompareTask.Merge task
            when task.ofSource() ->
                onScratch(1L + task.summaries().size(), (long) task.summaries().size() * Summary.LIKELY_HEAD_BYTES)
                        .over(compression);
            case CompareTask.Merge task -> {
                long scans = task.summaries().size();
                int shards = task.toShard() - task.fromShard();
                boolean again = answers.merged().contains(task.summaries().getFirst());
                Cost cost = onScratch(
                        scans * (1 + Math.ceilDiv(shards, SHARDS_PER_MERGE_PASS)),
                        scans
                                * shards
                                * (again || shards == 1
                                        ? SHARD_SUMMARY_BYTES
                                        : ARCHIVE_SHARD_SUMMARY_BYTES
                                                * MOST_SHARDS_PER_SCAN
                                                / Math.max(MOST_SHARDS_PER_SCAN, estate.shards())));
                yield again ? cost : cost.over(compression);
            }
            case CompareTask.Compare task -> {
                int objects = task.source().size() + task.archive().size();
                yield onScratch(2L * objects, (long) objects * SHARD_SUMMARY_BYTES);
            }
            case ListingTask.FindAbsent _,
                    ListingTask.ResolveTable _,
                    ListingTask.PlanTable _,
                    ProofTask _,
                    CustodyTask.Recognize _,
                    ProbeTask.FindTwins _,
                    ProbeTask.ScreenContents _,
                    ProbeTask.FindCold _,
                    CustodyTask.FindTraits _,
                    CustodyTask.FindColumns _,
                    CustodyTask.Renamed _,
                    CustodyTask.Unexplained _,
                    CustodyTask.InFolders _,
                    CustodyTask.NameFolders _,
                    CustodyTask.FindFile _,
                    CustodyTask.Unlinked _ -> Cost.UNKNOWN;
            case CompareTask.Collect task -> onObjects(2L * task.leads().size(), 0);
            case ScanTask.Reread _,
                    CompareTask.Decode _,
                    CompareTask.SumLater _,
                    CompareTask.ListLater _,
                    CompareTask.FindLater _,
                    CompareTask.NameKeys _ -> Cost.UNKNOWN;
            case CompareTask.Pack task ->
                onObjects(1L + task.objects().size(), 2L * PACK_BYTES).over(task.whole() ? 1 : compression);
            case CompareTask.Join task
            when !task.packs().isEmpty() -> {
                long unpacked = task.inputs().stream()
                        .mapToLong(input -> !input.small() ? 3 : input.side() == Side.SOURCE ? 1 : 0)
                        .sum();
                Cost cost = onScratch(
                        unpacked + task.packs().size(),
                        (long) task.packs().size() * PACK_BYTES + 10 * Answers.share(task.shardBytes(), task.slice()));
                yield new Cost(
                        cost.waitSeconds() + Math.ceilDiv(task.packs().size(), PACKS_AT_ONCE) * REQUEST_SECONDS,
                        cost.coreSeconds(),
                        cost.workRequests(),
                        cost.scratchBytes());
            }
            case CompareTask.Join task ->
                onScratch(
                        task.inputs().stream()
                                .mapToLong(input -> input.small() ? 1 : 3)
                                .sum(),
                        10 * Answers.share(task.shardBytes(), task.slice()));
            case ManifestTask.CrossCheck task ->
                onPages(task.pages(), task.read().size());
            // It names the file behind a void, from the one page that differs.
            case ManifestTask.Diff task
            when task.scope() == ManifestTask.Diff.Scope.FIRST_FEW ->
                onObjects(3, (long) task.now().size() * NODE_LINE_BYTES);
            case ManifestTask.Seal task -> onObjects(1, 5L * task.node().pages().size() * NODE_LINE_BYTES);
            case ManifestTask.Inspect task -> onPartOf(task.node(), task.part(), task.parts());
            case ManifestTask.InspectObjects task ->
                onObjects(
                        task.names().size(),
                        task.names().stream().mapToLong(this::bytes).sum());
            case ScratchTask.Sweep task ->
                new Cost(
                        pages(task.live().size()) * REQUEST_SECONDS,
                        0,
                        pages(task.live().size()));
            case ScratchTask.Delete task -> onObjects(task.names().size(), 0);
            case CustodyTask.FingerprintFiles task ->
                onObjects(task.pages().size(), (long) Answers.files(task) * PAGE_LINE_BYTES);
            default -> Cost.UNKNOWN;
        };
    }

    static long listedFiles(ListingResult.Listed listed) {
        return listed.digests().values().stream().mapToLong(Digest::count).sum();
    }

    static int pages(long files) {
        return (int) (files / PAGE_FILES + 1);
    }

    /** Reads a manifest's node, and then every {@code parts}th of its pages. */
    private Cost onPartOf(String node, int part, int parts) {
        List<Page> all = Objects.requireNonNull(answers.pagesByNode().get(node), node);
        List<Page> own = answers.partOf(node, part, parts);
        return onObjects(1L + own.size(), 5L * all.size() * NODE_LINE_BYTES + bytes(own));
    }

    private Cost onNodes(Collection<String> nodes) {
        return onObjects(nodes.size(), nodes.stream().mapToLong(this::bytes).sum());
    }

    private static Cost onPages(List<Page> pages, int listedChunks) {
        return onObjects(Math.max(1L, (long) pages.size() + listedChunks), 2 * bytes(pages));
    }

    /** Of a node, or else of a page of a full chunk. */
    private long bytes(String name) {
        List<Page> pages = answers.pagesByNode().get(name);
        return pages != null
                ? (long) pages.size() * NODE_LINE_BYTES
                : (long) ModelledLister.MAX_CHUNK_FILES * PAGE_LINE_BYTES;
    }

    private static long bytes(List<Page> pages) {
        return pages.stream().mapToLong(page -> page.span().files()).sum() * PAGE_LINE_BYTES;
    }

    private Cost onRows(long rows, long workRequests) {
        return new Cost(0, (double) rows * ROW_CORE_SECONDS * SCAN_SHARE, (double) workRequests).over(compression);
    }

    private static Cost onScratch(long requests, long bytes) {
        Cost cost = onObjects(requests, bytes);
        return new Cost(cost.waitSeconds(), cost.coreSeconds(), cost.workRequests(), bytes);
    }

    /** Two requests more stand for the first read and the last write, and a connection carries 80 MB a second. */
    private static Cost onObjects(long requests, long bytes) {
        return new Cost(
                (double) (2 + Math.ceilDiv(requests, REQUESTS_AT_ONCE)) * REQUEST_SECONDS
                        + (double) bytes / 80e6 / (double) Math.min(requests, 8),
                (double) requests * REQUEST_CORE_SECONDS + (double) bytes * CORE_SECONDS_PER_BYTE,
                (double) requests);
    }
}
