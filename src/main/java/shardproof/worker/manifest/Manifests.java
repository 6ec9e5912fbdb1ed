package shardproof.worker.manifest;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import shardproof.job.ExportedTables;
import shardproof.job.FileRole;
import shardproof.manifest.Changes;
import shardproof.manifest.FileEntry;
import shardproof.manifest.FileFingerprints;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.reconcile.Digest;
import shardproof.rules.ReleaseRule;
import shardproof.store.StoredFile;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;
import shardproof.task.Result;
import shardproof.task.Task;
import shardproof.worker.listing.FileLists;
import shardproof.worker.listing.Lister;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.worker.scan.ScanPages;
import shardproof.workstore.EvidenceStore;
import shardproof.workstore.LostObjectException;
import shardproof.workstore.ReadAhead;
import shardproof.workstore.Scratch;

/** The tasks that write, check and compare manifests and file fingerprints. */
public record Manifests(TaskContext context, Scratch scratch) {
    /** About what a file's entry takes in memory. */
    public static final long ENTRY_BYTES = 1000;

    /** Hands over what is read of each span of files in order, while later ones are fetched. */
    public <T, V> void readAhead(
            List<T> items, Function<T, Span> span, ReadAhead.Fetch<T, V> fetch, ReadAhead.Sink<T, V> sink)
            throws IOException {
        context.evidence.readAhead().forEach(items, item -> span.apply(item).files() * ENTRY_BYTES, fetch, sink);
    }

    /** The same as they arrive. */
    public <T, V> void readInAnyOrder(
            List<T> items, Function<T, Span> span, ReadAhead.Fetch<T, V> fetch, ReadAhead.Sink<T, V> sink)
            throws IOException {
        context.evidence
                .readAhead()
                .forEachInAnyOrder(items, item -> span.apply(item).files() * ENTRY_BYTES, fetch, sink);
    }

    ManifestResult.Sealed seal(ManifestTask.Seal task) throws IOException {
        return new ManifestResult.Sealed(context.evidence.put(task.node().bytes()));
    }

    Result.Named inspect(ManifestTask.Inspect task) throws IOException {
        EvidenceStore evidence = context.evidence;
        List<Page> pages = Node.parse(evidence.get(task.node())).pages();
        List<String> names = IntStream.iterate(
                        task.part(), index -> index < pages.size(), index -> index + task.parts())
                .mapToObj(index -> pages.get(index).sha256())
                .toList();
        List<String> exported = new ArrayList<>();
        evidence.readAhead()
                .forEach(
                        names,
                        _ -> 0,
                        name -> {
                            byte[] page = evidence.get(name);
                            return task.findsExport()
                                    ? FileEntry.parsePage(page).stream()
                                            .map(FileEntry::path)
                                            .filter(ExportedTables::mayBeExported)
                                            .findFirst()
                                    : Optional.<String>empty();
                        },
                        (_, path) -> path.filter(_ -> exported.isEmpty()).ifPresent(exported::add));
        return new Result.Named(exported);
    }

    Result.Done inspect(ManifestTask.InspectObjects task) throws IOException {
        EvidenceStore evidence = context.evidence;
        evidence.readAhead().forEach(task.names(), name -> 0, name -> evidence.get(name).length, (name, length) -> {});
        return new Result.Done();
    }

    ManifestResult.Differences diff(ManifestTask.Diff task) throws IOException {
        boolean ofArchive = task.scope() == ManifestTask.Diff.Scope.FIRST_ARCHIVE_LOSS;
        List<Page> pages = task.node() == null ? task.pages() : pagesOf(task.node(), ofArchive);
        List<Changes.Part> now = task.nowNode() == null
                ? task.now().stream().map(this::part).toList()
                : parts(Node.parse(context.evidence.get(task.nowNode())).pages());
        Integer shard = task.shard();
        boolean rowsOnly = ofArchive
                || task.scope() == ManifestTask.Diff.Scope.FIRST_LOSS
                || task.scope() == ManifestTask.Diff.Scope.LOSSES;
        Changes changes = new Changes(
                parts(pages),
                now,
                entry -> shard == null
                        ? !rowsOnly || entry.sha256() != null
                        : mayHoldRowsOf(shard, entry) && !(rowsOnly && entry.rows() == 0));
        if (!rowsOnly) {
            changes.findArrivals();
        }
        BooleanSupplier enough = () -> switch (task.scope()) {
            case ARRIVALS -> true;
            case FIRST_FEW -> changes.arrivals().size() + changes.removals().size() >= Changes.MAX_NAMES;
            case FIRST_LOSS, FIRST_ARCHIVE_LOSS ->
                !changes.removals().isEmpty() || !changes.overwrites().isEmpty();
            case LOSSES -> changes.removals().size() + changes.overwrites().size() >= Changes.MAX_NAMES;
            case EACH_KIND ->
                !changes.removals().isEmpty()
                        && (changes.onlyAdded() || !changes.overwrites().isEmpty());
        };
        if (task.now().stream().allMatch(files -> files.page() != null)) {
            changes.findLosses(enough);
        } else {
            changes.findListedLosses(enough);
        }
        return new ManifestResult.Differences(
                changes.arrivals(), changes.removals(), changes.overwrites(), changes.compared());
    }

    public Result.Named covered(CustodyTask.Covered task) throws IOException {
        List<String> names = new ArrayList<>();
        Set<StoredFile> supporting = task.deletable()
                ? Set.of()
                : Lister.refusing(() -> new ArchiveListing(context, context.job).askOfSupportingFiles(files -> files));
        readAhead(
                task.pages(),
                Page::span,
                page -> covered(page, task, supporting),
                (page, found) -> names.addAll(found));
        return new Result.Named(
                task.deletable()
                        ? names
                        : names.stream().limit(Changes.MAX_NAMES).toList());
    }

    public CustodyResult.FileCount countDeletable(CustodyTask.CountDeletable task) throws IOException {
        return countRead(task.pages(), page -> {
            Set<StoredFile> listed = listed(page, task.now());
            return listed.isEmpty() ? List.of() : deletable(page(page.sha256()), listed);
        });
    }

    public CustodyResult.FileCount countDataFiles(CustodyTask.CountDataFiles task) throws IOException {
        return countRead(task.pages(), page -> page(page.sha256()));
    }

    private CustodyResult.FileCount countRead(List<Page> pages, ReadAhead.Fetch<Page, List<FileEntry>> entries)
            throws IOException {
        LongAdder files = new LongAdder();
        readAhead(
                pages,
                Page::span,
                entries,
                (_, found) -> files.add(
                        found.stream().filter(entry -> entry.sha256() != null).count()));
        return new CustodyResult.FileCount(files.sum());
    }

    /** The files of the chunks that may overlap the page. */
    private Set<StoredFile> listed(Page page, List<Task.Files> now) throws IOException {
        Set<StoredFile> listed = new HashSet<>();
        for (Task.Files files : now) {
            if (files.chunk().span().mayOverlap(page.span())) {
                part(files)
                        .source()
                        .read()
                        .forEach(entry -> listed.add(entry.file().physical()));
            }
        }
        return listed;
    }

    private List<FileEntry> deletable(List<FileEntry> entries, Set<StoredFile> listed) {
        return entries.stream()
                .filter(entry ->
                        ReleaseRule.mayDelete(listed.contains(entry.file()), isCompared(entry), entry.isCovered()))
                .toList();
    }

    private List<String> covered(Page page, CustodyTask.Covered task, Set<StoredFile> supporting) throws IOException {
        Set<StoredFile> listed = Sets.union(listed(page, task.now()), supporting);
        if (listed.isEmpty()) {
            return List.of();
        }
        List<FileEntry> entries = page(page.sha256());
        if (!task.deletable()) {
            return entries.stream()
                    .filter(entry -> ReleaseRule.mayDelete(
                            listed.contains(entry.file()), entry.sha256() != null, entry.isCovered()))
                    .limit(Changes.MAX_NAMES)
                    .map(FileEntry::path)
                    .toList();
        }
        List<FileEntry> deletable = deletable(entries, listed);
        // One misread count would print a file that has rows outside the range.
        checkState(
                context.job.range() == null || deletable.equals(deletable(page(page.sha256()), listed)),
                "two reads of a manifest page allow different deletions");
        if (deletable.isEmpty()) {
            return List.of();
        }
        return List.of(deletable.equals(entries) ? page.sha256() : context.evidence.put(FileEntry.page(deletable)));
    }

    public CustodyResult.Fingerprints fingerprintFiles(CustodyTask.FingerprintFiles task) throws IOException {
        List<FileEntry> files = new ArrayList<>();
        context.evidence
                .readAhead()
                .forEach(
                        task.pages(), page -> 0, page -> page(page.sha256()), (page, entries) -> files.addAll(entries));
        return new CustodyResult.Fingerprints(Bytes.concat(
                context.fileFingerprints.part(Lists.transform(files, FileEntry::file)),
                context.fileFingerprints.seals().bytes(files)));
    }

    public CustodyResult.Matched match(CustodyTask.Match task) throws IOException {
        List<CustodyResult.Matched> chunks = new ArrayList<>();
        readAhead(
                task.now(),
                files -> files.chunk().span(),
                files -> match(task.roster(), files),
                (files, matched) -> chunks.add(matched));
        return new CustodyResult.Matched(
                chunks.stream()
                        .flatMap(chunk -> chunk.arrivals().stream())
                        .limit(Changes.MAX_NAMES)
                        .toList(),
                chunks.stream().map(CustodyResult.Matched::strangers).reduce(Digest.EMPTY, Digest::plus),
                chunks.stream().mapToLong(CustodyResult.Matched::compared).sum());
    }

    private CustodyResult.Matched match(List<CustodyTask.FingerprintsRef> released, Task.Files files)
            throws IOException {
        Map<StoredFile, Long> strangers = new LinkedHashMap<>();
        part(files)
                .source()
                .read()
                .forEach(entry -> strangers.put(entry.file(), context.fileFingerprints.fingerprint(entry.file())));
        long compared = strangers.keySet().stream().filter(this::counts).count();
        for (CustodyTask.FingerprintsRef part : released) {
            if (part.spans().stream().anyMatch(files.chunk().span()::mayOverlap)) {
                FileFingerprints.strike(context.evidence.get(part.sha256()), part.spans(), strangers);
            }
        }
        List<String> arrivals = strangers.keySet().stream()
                .filter(this::counts)
                .limit(Changes.MAX_NAMES)
                .map(file -> file.path() + " was added or changed")
                .toList();
        return new CustodyResult.Matched(arrivals, context.listingDigest.of(List.copyOf(strangers.keySet())), compared);
    }

    private boolean mayHoldRowsOf(int shard, FileEntry entry) {
        // Today's job may pass over a file that was read, and held rows, when its manifest was written.
        return (entry.shard() == shard || entry.shard() == FileEntry.ANY_SHARD)
                && (entry.sha256() != null || counts(entry.file()));
    }

    /** A file that was read for its release may have been named under {@code skip} since. */
    private boolean isCompared(FileEntry entry) {
        return entry.sha256() != null && !(context.layout.classify(entry.file()) instanceof FileRole.Skipped);
    }

    private boolean counts(StoredFile file) {
        return !(context.layout.classify(file) instanceof FileRole.PassedOver);
    }

    /** A manifest's root stands for its archive if {@code ofArchive} is set, and otherwise for its source. */
    public List<Page> pagesOf(String name, boolean ofArchive) throws IOException {
        Node node = Node.parse(context.evidence.get(name));
        String archive = ofArchive ? node.facts().get(Node.ARCHIVE) : null;
        return (archive == null ? node : Node.parse(context.evidence.get(archive))).pages();
    }

    public List<Changes.Part> parts(List<Page> pages) {
        return pages.stream()
                .map(page -> new Changes.Part(page.sha256(), page.span(), () -> page(page.sha256())))
                .toList();
    }

    public Changes.Part part(Task.Files files) {
        String identity =
                files.page() != null ? files.page() : files.chunk().span().id();
        return new Changes.Part(identity, files.chunk().span(), () -> {
            if (files.page() != null) {
                return page(files.page());
            }
            if (files.list() == null) {
                throw new LostObjectException(List.of(identity));
            }
            return FileLists.get(scratch, files.list());
        });
    }

    public List<FileEntry> page(String sha256) throws IOException {
        return ScanPages.read(context.job, new TaskStores(scratch, context.evidence), sha256);
    }
}
