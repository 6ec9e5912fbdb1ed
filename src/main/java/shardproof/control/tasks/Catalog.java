package shardproof.control.tasks;

import com.google.common.base.Suppliers;
import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import shardproof.job.FileRole;
import shardproof.ledger.JobState;
import shardproof.ledger.KeptResult;
import shardproof.ledger.Ledger;
import shardproof.manifest.Page;
import shardproof.manifest.PagesByPath;
import shardproof.manifest.Span;
import shardproof.store.PathRange;
import shardproof.task.ScanResult;
import shardproof.task.Segment;

/**
 * What one job has read of each version of its archive's files, and the only way to ask the ledger for that. Its {@link Segment}s are
 * the scans that the job keeps, so the ledger names each by its hash, and whatever outdates a scan evicts it: a bad read by any job, an
 * audit, a restore or a revoked worker. A fresh listing decides which files count. See journal/catalog.md.
 */
public final class Catalog {
    public static final Catalog NONE = new Catalog(List.of());

    private final List<Entry> entries;
    private final Supplier<Function<List<Span>, List<Entry>>> index = Suppliers.memoize(this::newIndex);

    /**
     * One kept scan.
     *
     * @param id under which the ledger keeps it
     * @param whole false if a file of it had a fault
     */
    public record Entry(String id, Segment segment, ScanResult.Scanned scan, boolean whole, long readAtMillis) {
        public Page page() {
            return new Page(scan.page(), segment.span());
        }
    }

    private Catalog(List<Entry> entries) {
        this.entries = entries;
    }

    /** With the scans that are outdated or have a fault, since those too say which bytes a version has had. */
    public static Catalog of(Ledger ledger, JobState job) {
        return new Catalog(ledger.results(job.job().name()).entrySet().stream()
                .filter(each -> each.getValue().owner() == FileRole.ARCHIVE
                        && each.getValue().result() instanceof ScanResult.ScanOutcome)
                .map(each -> entry(job, each.getKey(), each.getValue()))
                .toList());
    }

    /** The segments whose digests the job would make today, in the order of their paths. It can take seconds, so it is not for the loop. */
    public static Catalog withDigests(Ledger ledger, JobState job) {
        if (job.doubt() != null) {
            return NONE;
        }
        String reading = ScanCache.readingOf(job, FileRole.ARCHIVE);
        return new Catalog(of(ledger, job).entries.stream()
                .filter(each -> each.whole()
                        && each.id().equals(ScanCache.keptId(reading, each.scan()))
                        && each.scan().otherContent() == null
                        && (each.scan().unmappedRows() == null
                                || each.scan()
                                        .unmappedRows()
                                        .map()
                                        .equals(job.job().mapSha256())))
                .sorted(Comparator.comparing(each -> each.segment().span().first(), PathRange.BYTE_ORDER))
                .toList());
    }

    public Catalog filter(Predicate<Entry> which) {
        return new Catalog(entries.stream().filter(which).toList());
    }

    public List<Entry> entries() {
        return entries;
    }

    public long files() {
        return entries.stream().mapToLong(each -> each.segment().span().files()).sum();
    }

    /** Those that may have a path of the range, in whichever order a store lists. */
    public List<Segment> in(PathRange range) {
        return entries.stream()
                .map(Entry::segment)
                .filter(segment -> segment.span().mayOverlap(range))
                .toList();
    }

    /** Those that may share a path with one of the spans, in whichever order a store lists. It goes through all entries. */
    public Catalog overlapping(Collection<Span> spans) {
        return filter(each -> spans.stream().anyMatch(each.segment().span()::mayOverlap));
    }

    /** The same by an index, for a caller that asks often, and about spans that the same store has listed. */
    public List<Entry> near(List<Span> spans) {
        return index.get().apply(spans);
    }

    private Function<List<Span>, List<Entry>> newIndex() {
        var byPage = Multimaps.index(entries, Entry::page);
        var byPath = new PagesByPath(byPage.keySet().asList());
        return spans -> byPath.overlapping(spans).stream()
                .flatMap(page -> byPage.get(page).stream())
                .toList();
    }

    private static Entry entry(JobState job, String id, KeptResult kept) {
        ScanResult.Scanned scan = ((ScanResult.ScanOutcome) kept.result()).scan();
        return new Entry(
                id,
                Segment.of(job.context(), scan),
                scan,
                kept.result() instanceof ScanResult.Scanned,
                kept.readAtMillis());
    }
}
