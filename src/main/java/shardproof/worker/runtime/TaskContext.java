package shardproof.worker.runtime;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.format.Meanings;
import shardproof.input.Input;
import shardproof.input.Split;
import shardproof.input.SplitOpener;
import shardproof.input.archive.ArchiveTable;
import shardproof.input.folder.FolderInput;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.job.RangeBounds;
import shardproof.job.ShardRule;
import shardproof.manifest.FileFingerprints;
import shardproof.reconcile.Leads;
import shardproof.reconcile.ListingDigest;
import shardproof.reconcile.Side;
import shardproof.reconcile.SpareDigests;
import shardproof.reconcile.Summary;
import shardproof.reconcile.Wanted;
import shardproof.scan.RowScanner;
import shardproof.store.Listing;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.task.Chunk;
import shardproof.workstore.Draft;
import shardproof.workstore.EvidenceStore;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** What one worker's tasks of one job revision share. */
public final class TaskContext {
    /** Tasks that wait for a remote store outnumber the cores, so that the cores stay busy. */
    private static final int REMOTE_TASKS_PER_SLOT = 3;

    private static final long LEAST_BUDGET_BYTES = 8 << 20;
    private static final long MOST_BUDGET_BYTES = 512 << 20;
    private static final long MOST_DRAFT_BYTES = 48 << 20;
    private static final long MOST_BUFFER_BYTES = 128 << 20;

    public final ProgressCounters counters;

    public final Job job;
    public final Layout layout;

    public final Store store;
    public final EvidenceStore evidence;
    public final ListingDigest listingDigest;
    public final FileFingerprints fileFingerprints;
    public final Buffers buffers;
    public final WriteProbe writeProbe;
    public final OwnPlaces places;

    /** Permits for threads that help with a large file. */
    public final Semaphore helpers;

    /** The heap that one task may hold. */
    public final long budgetBytes;

    /** How many tasks should run at once. */
    public final int capacity;

    /** Is told of a bad file at once, while the task that met it goes on. */
    public volatile Optional<FindingOutbox> findings = Optional.empty();

    /** Whether the worker is about to stop, so that a scan should fetch no more files, and make a checkpoint. */
    public volatile BooleanSupplier isLeaving = () -> false;

    private final Input<?> folders;
    private final Input<?> archive;
    private final Reply.Context context;
    private final Path folder;
    private final Scanners.Pool scanners;
    private final Cache<String, Listing> listings = byPass();
    private final Cache<String, ArchiveTable> tables = byPass();
    private final Store workStore;
    private final TaskContext whole;

    /** Both sides are cut by the range, so nothing else would show that it is wrong. */
    private final String rangeSha256;

    /** A map can be large, so it stays only as long as one of the job's scanners does. */
    private WeakReference<ShardRule> rule = new WeakReference<>(null);

    /** The archive's leads that were read last. All the tasks of one second read share them. */
    private Map.@Nullable Entry<Ref, Wanted> lastWanted;

    public TaskContext(Reply.Context context, Store store, Path folder, int slots, long heapBytes) {
        this(context, store, folder, slots, heapBytes, new Scanners(heapBytes));
    }

    /** For one of the jobs that share {@code allScanners}. */
    public TaskContext(
            Reply.Context context, Store store, Path folder, int slots, long heapBytes, Scanners allScanners) {
        this.context = context;
        this.folder = folder;
        whole = this;
        counters = new ProgressCounters();
        job = context.context().job();
        rangeSha256 = Json.sha256(Collections.singletonList(job.range()));
        scanners = allScanners.new Pool(job.columns().size(), this::newScanner);
        this.store = store.withProfiles(job.profiles());
        workStore = store;
        writeProbe = new WriteProbe(store);
        layout = new Layout(job);
        folders = new FolderInput(layout, this.store::listing);
        archive = job.archiveSettings().table() == null ? folders : newTable();
        places = new OwnPlaces(this.store, job, layout.roots());
        evidence = new EvidenceStore(store, context.workFolder());
        listingDigest = new ListingDigest(context.context().hashKeyBytes());
        fileFingerprints = new FileFingerprints(context.context().hashKeyBytes());
        boolean remote =
                Stores.isRemote(context.workFolder()) || layout.roots().stream().anyMatch(Stores::isRemote);
        // Tasks have half the heap, and a scan's tables half its budget, which must do for each shard's smallest.
        capacity = Math.clamp(
                heapBytes / 4 / Summary.leastTableBytes(job.shardCount()),
                1,
                Math.min(mostTasks(heapBytes), remote ? REMOTE_TASKS_PER_SLOT * slots : slots + 1));
        budgetBytes = Math.clamp(heapBytes / 2 / capacity, LEAST_BUDGET_BYTES, MOST_BUDGET_BYTES);
        buffers = new Buffers(folder, Math.min(MOST_BUFFER_BYTES, budgetBytes / 2));
        helpers = new Semaphore(slots - 1);
    }

    /** For tasks of which {@code shares} run in the place of one, each with its share of the budget. */
    public TaskContext(TaskContext whole, int shares) {
        this(whole, shares, whole.store);
    }

    private TaskContext(TaskContext whole, int shares, Store store) {
        this.whole = whole;
        context = whole.context;
        folder = whole.folder;
        counters = whole.counters;
        scanners = whole.scanners;
        job = whole.job;
        rangeSha256 = whole.rangeSha256;
        this.store = store;
        workStore = whole.workStore;
        writeProbe = whole.writeProbe;
        layout = whole.layout;
        folders = whole.folders;
        archive = whole.archive;
        places = whole.places;
        evidence = whole.evidence;
        listingDigest = whole.listingDigest;
        fileFingerprints = whole.fileFingerprints;
        findings = whole.findings;
        isLeaving = whole.isLeaving;
        helpers = whole.helpers;
        capacity = shares * whole.capacity;
        budgetBytes = Math.max(LEAST_BUDGET_BYTES, whole.budgetBytes / shares);
        buffers = new Buffers(folder, Math.min(MOST_BUFFER_BYTES, budgetBytes / 2));
    }

    /** How many tasks get the smallest budget from half of this heap, however many cores there are. */
    public static int mostTasks(long heapBytes) {
        return Math.clamp(heapBytes / 2 / LEAST_BUDGET_BYTES, 1, Integer.MAX_VALUE);
    }

    /** For a task that reads another job's folders, through that job's profiles. */
    public TaskContext reaching(Map<String, String> profiles) {
        return new TaskContext(this, 1, workStore.withProfiles(profiles));
    }

    public String revision() {
        return context.revision();
    }

    public void tell(Chunk chunk, Refusal finding) {
        findings.ifPresent(outbox ->
                outbox.send(context.workFolder(), new Request.Finding(job.name(), revision(), chunk, finding)));
    }

    public void relayFindings() throws IOException {
        if (findings.isPresent()) {
            findings.get().relay(context.workFolder());
        }
    }

    public SpillDirectory newOwnDisk() {
        return new SpillDirectory(store, folder, counters::readScratch);
    }

    public TaskStores newStores() {
        return new TaskStores(
                new Scratch(
                        workStore,
                        writeProbe,
                        context.workFolder(),
                        context.context().id(),
                        counters::readScratch),
                new EvidenceStore(workStore, writeProbe, context.workFolder()));
    }

    public byte[] hashKey() {
        return context.context().hashKeyBytes();
    }

    public String jobId() {
        return context.context().id();
    }

    public Scratch scratchOf(String otherJobId) {
        return new Scratch(workStore, context.workFolder(), otherJobId);
    }

    public Summary newSummary() {
        return new Summary(job.shardCount(), job.offenderCap(), budgetBytes / 2);
    }

    public Summary newScanSummary(SpillDirectory own) {
        long digestBytes = Math.max(Summary.LEAST_DIGEST_BYTES, budgetBytes / 4);
        return new Summary(job.shardCount(), job.offenderCap(), budgetBytes / 2, digestBytes, own.scratch);
    }

    /** For a summary, which has a block for each shard and some for its files. */
    public Draft newDraft(Scratch scratch) {
        return new Draft(
                scratch,
                job.shardCount() + 1 + SpareDigests.MOST_BLOCKS,
                Math.min(MOST_DRAFT_BYTES, budgetBytes / 2),
                folder);
    }

    public Wanted wanted(Scratch scratch, Ref leads, Side side) throws IOException {
        if (side == Side.SOURCE) {
            return new Wanted(Leads.read(scratch, leads), side);
        }
        synchronized (listings) {
            if (lastWanted == null || !lastWanted.getKey().equals(leads)) {
                lastWanted = Map.entry(leads, new Wanted(Leads.read(scratch, leads), side));
            }
            return lastWanted.getValue();
        }
    }

    public Listing listing(String pass) {
        return listings.asMap().computeIfAbsent(pass, _ -> store.listing());
    }

    /** The archive, which must be a table, as all of one pass's tasks see it. */
    public ArchiveTable table(String pass) {
        return tables.asMap().computeIfAbsent(pass, _ -> newTable());
    }

    public ArchiveTable newTable() {
        return ArchiveTable.of(job, store).orElseThrow();
    }

    public SplitOpener inputOf(Split split) {
        if (Stores.isDatabase(split.file().path())) {
            return DatabaseConnections.slicesOf(job, layout.ownerOf(split.file()));
        }
        return split.file().path().startsWith(layout.archiveRoot()) ? archive : folders;
    }

    private static <V> Cache<String, V> byPass() {
        return CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumSize(2)
                .expireAfterAccess(Duration.ofMinutes(1))
                .build();
    }

    public RowScanner borrowScanner() throws IOException {
        return scanners.borrow();
    }

    /** A new copy of the bounds of the job's range, which it must have. */
    public RangeBounds rangeBounds() {
        RangeBounds bounds = Objects.requireNonNull(job.rangeBounds());
        checkRange();
        return bounds;
    }

    private void checkRange() {
        checkState(
                Json.sha256(Collections.singletonList(job.range())).equals(rangeSha256),
                "the job's range has changed in this worker's memory");
    }

    private RowScanner newScanner() throws IOException {
        checkRange();
        return new RowScanner(
                job, rule(), context.context().hashKeyBytes(), context.context().slots(), Meanings.TODAY);
    }

    public long factorsChecksum() {
        return RowScanner.factorsChecksum(context.context().hashKeyBytes());
    }

    public void giveBack(RowScanner scanner) {
        scanners.giveBack(scanner);
    }

    /** Frees the scanners that no task is using. */
    public void clear() {
        scanners.clear();
    }

    public synchronized ShardRule rule() throws IOException {
        if (!equals(whole)) {
            return whole.rule();
        }
        ShardRule known = rule.get();
        if (known == null) {
            String map = job.mapSha256();
            known = ShardRule.of(job, map == null ? null : evidence.get(map));
            rule = new WeakReference<>(known);
        }
        return known;
    }
}
