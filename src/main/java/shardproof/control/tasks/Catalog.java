package shardproof.control.tasks;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import shardproof.job.FileRole;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.store.PathRange;
import shardproof.task.ScanResult;
import shardproof.task.Segment;

/**
 * What is known of each version of an archive's files. Its {@link Segment}s are the scans that the archive's job keeps, so
 * the ledger names each by its hash, and whatever outdates a scan evicts it: a bad read by any job, an audit, a restore or a
 * revoked worker. A fresh listing decides which files count. See journal/catalog.md.
 *
 * @param segments in the order of their first paths
 */
public record Catalog(List<Segment> segments) {
    public static final Catalog NONE = new Catalog(List.of());

    /** The segments whose digests the job would make today. It can take seconds, so it is not for the loop. */
    public static Catalog of(Ledger ledger, JobState job) {
        String reading = ScanCache.readingOf(job, FileRole.ARCHIVE);
        List<Segment> segments = new ArrayList<>();
        if (job.doubt() == null) {
            ledger.results(job.job().name()).forEach((id, kept) -> {
                if (kept.owner() == FileRole.ARCHIVE
                        && kept.result() instanceof ScanResult.Scanned scan
                        && id.equals(ScanCache.keptId(reading, scan))
                        && scan.otherContent() == null
                        && (scan.unmappedRows() == null
                                || scan.unmappedRows().map().equals(job.job().mapSha256()))) {
                    segments.add(Segment.of(job.context(), scan));
                }
            });
        }
        segments.sort(Comparator.comparing(segment -> segment.span().first(), PathRange.BYTE_ORDER));
        return new Catalog(segments);
    }

    public List<Segment> in(PathRange range) {
        return segments.stream()
                .filter(segment -> segment.span().mayOverlap(range))
                .toList();
    }
}
