package shardproof.worker.scan;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.format.FileFault;
import shardproof.input.Split;
import shardproof.job.FileRole;
import shardproof.manifest.FileEntry;
import shardproof.reconcile.ArchiveIndex;
import shardproof.reconcile.FileRecord;
import shardproof.reconcile.KeyIndex;
import shardproof.reconcile.LeftOutRows;
import shardproof.reconcile.SourceIndex;
import shardproof.reconcile.Summary;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.task.Assignment;
import shardproof.task.ExtentStamp;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.ScanTask;
import shardproof.task.Task;
import shardproof.worker.listing.FileLists;
import shardproof.worker.read.InputReader;
import shardproof.worker.runtime.RefusalException;
import shardproof.worker.runtime.SpillDirectory;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.workstore.Draft;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * The first read of a chunk. It inherits what an earlier scan knows of files that are unchanged, has {@link FileScans}
 * read the others, and stores the sum of both. If it stops short of the chunk's end, that sum is a checkpoint, from which
 * the scan's next part inherits in the same way.
 */
public final class ChunkScan {
    /** A scan that has taken in a bad read starts over, this many times in all. */
    private static final int ATTEMPTS = 2;

    /** A scan's difference tables may take this much, or a byte a row. That leaves a few hundred shards' at full size. */
    private static final long TABLE_BYTES = 32 << 20;

    private final TaskContext context;
    private final TaskStores stores;
    private final ScanTask.Scan task;
    private final boolean archive;
    private final Summary summary;
    private final KeyIndex index;
    private final SkippedFiles skipped;
    private boolean resumed;

    private record StoredSummary(Ref ref, long checksum) {}

    private ChunkScan(TaskContext context, TaskStores stores, ScanTask.Scan task, SpillDirectory own, Draft runs) {
        this.context = context;
        this.stores = stores;
        this.task = task;
        skipped = new SkippedFiles(task.skipping());
        archive = task.chunk().owner() == FileRole.ARCHIVE;
        summary = context.newScanSummary(own);
        if (archive) {
            summary.splitByTenant(context.job.key().indexOf(context.job.shardColumn()));
        }
        index = archive
                ? new ArchiveIndex(stores.scratch(), context.budgetBytes / 2)
                : new SourceIndex(stores.scratch(), context.budgetBytes);
        if (stores.scratch().isRemote()) {
            index.gatherIn(runs);
        }
    }

    static ScanResult run(
            TaskContext context, TaskStores stores, InputReader reader, ScanTask.Scan task, Assignment.Parts parts)
            throws IOException {
        List<Split> splits = FileLists.splits(stores.scratch(), task.files());
        ScanFindings findings = new ScanFindings(context, stores, task);
        for (int attempt = 1; ; attempt++) {
            try (SpillDirectory own = context.newOwnDisk();
                    Draft runs = context.newDraft(stores.scratch())) {
                return new ChunkScan(context, stores, task, own, runs).run(reader, splits, findings, parts);
            } catch (FileScans.BadRead bad) {
                if (attempt == ATTEMPTS) {
                    findings.tell(bad.refusal);
                    throw new RefusalException(Result.Refused.of(bad.refusal));
                }
            }
        }
    }

    private ScanResult run(InputReader reader, List<Split> splits, ScanFindings findings, Assignment.Parts parts)
            throws IOException {
        Map<StoredFile, Split> listed =
                splits.stream().collect(Collectors.toMap(Split::identity, split -> split, (first, _) -> first));
        ScanResult.Checkpoint from =
                parts.from() != null && parts.from().task().equals(Json.sha256(task)) ? parts.from() : null;
        Map<StoredFile, ScannedFile> inherited = from != null
                ? resume(from.scan(), findings)
                : task.base() != null ? inherit(task.base(), listed) : Map.of();
        skipped.findAmong(Sets.difference(listed.keySet(), inherited.keySet()), context);
        ScanFaults faults = new ScanFaults(findings);
        TenantDigests tenants = task.tallies() && inherited.isEmpty() ? new TenantDigests(context.job) : null;
        if (from != null || !inherited.isEmpty()) {
            findings.expires(from == null ? task.baseExpiry() : from.firstExpiry());
        }
        int begun = from == null ? 0 : from.files();
        FileScans.Reached reached = new FileScans(context, reader, summary, index, tenants, faults)
                .scan(splits, inherited, skipped, begun, parts.count());
        faults.requireAllRead();
        if (reached.known().size() == splits.size()) {
            return faults.outcome(store(reached.known(), findings, tenants));
        }
        if (reader.filesRead() == 0 && context.isLeaving.getAsBoolean()) {
            throw new CancellationException("this worker is leaving");
        }
        return checkpoint(reached, findings);
    }

    private ScanResult.Checkpoint checkpoint(FileScans.Reached reached, ScanFindings findings) throws IOException {
        List<FileEntry> entries = Lists.transform(reached.known(), ScannedFile::entry);
        String page = stores.scratch().putWhole(FileEntry.page(entries)).sha256();
        Ref stored = storeSummary(reached.known()).ref();
        return new ScanResult.Checkpoint(
                Json.sha256(task),
                new Task.Stored(page, stored, index.finish(), null),
                reached.files(),
                findings.firstExpiry());
    }

    /** A checkpoint holds no fault. Its faulty files are read again, with the scan's last part. */
    private Map<StoredFile, ScannedFile> resume(Task.Stored checkpoint, ScanFindings findings) throws IOException {
        Scratch.Index stored = stores.scratch().open(checkpoint.summary());
        List<ScannedFile> files = ScannedFile.of(
                FileEntry.parsePage(stores.scratch().readWhole(checkpoint.page())), FileRecord.read(stored));
        List<ScannedFile> sound =
                files.stream().filter(file -> file.record().sound()).toList();
        for (ScannedFile file : sound) {
            if (file.entry().sha256() != null) {
                findings.read(file.entry().file(), file.entry().sha256());
            }
        }
        resumed = true;
        List<FileRecord> faulty = files.stream()
                .map(ScannedFile::record)
                .filter(record -> !record.sound())
                .toList();
        return takeOver(stored, checkpoint.index(), sound, faulty);
    }

    /** Takes over the sound files that are unchanged. */
    private Map<StoredFile, ScannedFile> inherit(Task.Stored base, Map<StoredFile, Split> listed) throws IOException {
        Scratch.Index stored = stores.scratch().open(base.summary());
        List<ScannedFile> kept = new ArrayList<>();
        List<FileRecord> removed = new ArrayList<>();
        for (ScannedFile file : ScannedFile.read(context.job, stores, base.page(), stored)) {
            Split split = listed.get(file.entry().file());
            if (file.record().sound() && split != null && !mayConcernMap(file, split)) {
                kept.add(file);
            } else {
                removed.add(file.record());
            }
        }
        return takeOver(stored, base.index(), kept, removed);
    }

    /** Takes over nothing unless the {@code removed} files can be taken out of the summary. */
    private Map<StoredFile, ScannedFile> takeOver(
            Scratch.Index stored, List<Ref> runs, List<ScannedFile> kept, List<FileRecord> removed) throws IOException {
        List<FileRecord> records = kept.stream().map(ScannedFile::record).toList();
        if (!Summary.canInherit(stored, records, removed)) {
            return Map.of();
        }
        summary.inherit(stored, records, removed);
        index.inherit(
                runs,
                records.stream().map(FileRecord::serial).collect(Collectors.toSet()),
                removed.stream()
                        .filter(file -> !file.shards().isEmpty())
                        .map(FileRecord::serial)
                        .collect(Collectors.toSet()));
        return kept.stream().collect(Collectors.toMap(file -> file.entry().file(), file -> file));
    }

    /** The map may have gained a value that the file holds, or that its path names. */
    private boolean mayConcernMap(ScannedFile file, Split split) throws IOException {
        LeftOutRows rows = file.record().leftOut();
        return rows.unmappedRows() > 0
                && (rows.mayBePlacedBy(context.rule(), context.job.typeOf(context.job.shardColumn()))
                        || (context.inputOf(split).roleOf(split) instanceof FileRole.Data role
                                && FileScans.namesMappedValue(role, context)));
    }

    private ScanResult.Scanned store(List<ScannedFile> all, ScanFindings findings, @Nullable TenantDigests tenants)
            throws IOException {
        List<FileEntry> entries = all.stream().map(ScannedFile::entry).toList();
        if (archive && context.job.live()) {
            ShardFiles.of(all, context).forEach(own -> summary.addFiles(own.shard(), own.entries(), own.digest()));
        }
        List<LeftOutRows> leftOut =
                all.stream().map(file -> file.record().leftOut()).toList();
        long unmapped = archive && context.job.ignoresUnmapped()
                ? leftOut.stream().mapToLong(LeftOutRows::unmappedRows).sum()
                : 0;
        String page = ScanPages.put(context.job, stores, archive, entries);
        if (!archive && all.stream().anyMatch(file -> leavesRowsOut(file, file.entry()))) {
            requireCounted(ScanPages.read(context.job, stores, page), all);
        }
        StoredSummary stored = storeSummary(all);
        return new ScanResult.Scanned(
                task.chunk(),
                context.listingDigest.of(entries.stream().map(FileEntry::file).toList()),
                (int) entries.stream().filter(entry -> entry.sha256() != null).count(),
                entries.stream().mapToLong(FileEntry::rows).sum(),
                entries.stream().mapToLong(FileEntry::outside).sum(),
                page,
                stored.ref(),
                index.finish(),
                ScanFaults.deferred(all, context.job.shardCount()),
                findings.otherContent(),
                hasDetails() ? task.files() : null,
                tenants == null ? null : tenants.store(stores.scratch()),
                leftOut.stream().mapToLong(LeftOutRows::nullRows).sum(),
                unmapped == 0 ? null : new ScanResult.UnmappedRows(unmapped, requireNonNull(context.job.mapSha256())),
                stamp(),
                stored.checksum(),
                ScanFaults.warnings(all),
                findings.firstExpiry());
    }

    /** The files of a checkpoint were read for this very scan, so they may contradict another job's. */
    private @Nullable ExtentStamp stamp() {
        ExtentStamp stamp = skipped.stamp();
        return resumed && stamp != null ? stamp.after(stamp.doubts() != null, true) : stamp;
    }

    /** Goes by the range's own count of the rows that it has tested. */
    private static boolean leavesRowsOut(ScannedFile file, FileEntry entry) {
        LeftOutRows rows = file.record().leftOut();
        return rows.extent() != null && rows.extent().rows() > entry.rows() + rows.unmappedRows();
    }

    /** A release goes by the page alone, and would print a file there whose count of uncompared rows had become 0. */
    static void requireCounted(List<FileEntry> page, List<ScannedFile> all) {
        Streams.forEachPair(
                page.stream(),
                all.stream(),
                (entry, file) -> checkState(
                        !(entry.isCovered() && leavesRowsOut(file, entry)),
                        "the manifest lacks the rows of %s that lie outside the range",
                        entry.path()));
    }

    /** Whether a second read needs more of the splits than their manifest page has. */
    private boolean hasDetails() {
        return archive
                ? context.job.archiveSettings().table() != null
                : Stores.isDatabase(task.chunk().span().first());
    }

    private StoredSummary storeSummary(List<ScannedFile> all) throws IOException {
        try (Draft draft = context.newDraft(stores.scratch())) {
            List<FileRecord> records = all.stream().map(ScannedFile::record).toList();
            summary.addTenants(records);
            summary.writeFiles(records, draft::add);
            long checksum = summary.write(Math.max(TABLE_BYTES, summary.rows()), draft::add);
            return new StoredSummary(draft.store(), checksum);
        }
    }

    public static Refusal refusal(StoredFile file, FileFault fault) {
        return Refusal.at(fault.code(), file.path(), String.valueOf(fault.getMessage()));
    }
}
