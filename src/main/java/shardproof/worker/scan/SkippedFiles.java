package shardproof.worker.scan;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.RangeBounds;
import shardproof.manifest.FileEntry;
import shardproof.reconcile.BlockChecksums;
import shardproof.reconcile.FileRecord;
import shardproof.scan.Extent;
import shardproof.store.StoredFile;
import shardproof.task.ExtentStamp;
import shardproof.task.ScanTask;
import shardproof.task.Segment;
import shardproof.worker.runtime.TaskContext;

/**
 * The files of a chunk that an earlier scan has found sound at this very version, with no row that the job's range could
 * hold. The leader has chosen those scans, by {@code rules.SkipRule}.
 */
final class SkippedFiles {
    private final ScanTask.@Nullable Skipping skipping;
    private final Map<StoredFile, Known> outside = new HashMap<>();
    private boolean anyRead;

    private record Known(String sha256, BlockChecksums checksums, Extent extent) {}

    SkippedFiles(ScanTask.@Nullable Skipping skipping) {
        this.skipping = skipping;
    }

    /** Asks one earlier scan after another, until each file is known. */
    void findAmong(Set<StoredFile> files, TaskContext context) throws IOException {
        if (skipping == null) {
            return;
        }
        // One wrong bound, or one wrong test, must not skip a file.
        List<RangeBounds> range = List.of(context.rangeBounds(), context.rangeBounds());
        Set<StoredFile> unknown = new HashSet<>(files);
        for (Segment segment : skipping.earlier()) {
            if (unknown.isEmpty()) {
                return;
            }
            for (ScannedFile file : ScannedFile.inCatalog(segment, context)) {
                if (unknown.remove(file.entry().file())) {
                    keepIfOutside(file, range);
                }
            }
        }
    }

    /** What reading the file would give, or null if it has to be read. */
    @Nullable
    ScannedFile asIfRead(StoredFile file, FileRole.Data role, Job job, int serial) {
        Known known = outside.get(file);
        if (known == null || role.pathFault() != null || role.emptySegment() || role.liesInRangeOf(job)) {
            anyRead = true;
            return null;
        }
        return new ScannedFile(
                new FileEntry(
                        file,
                        known.sha256(),
                        0,
                        FileEntry.ANY_SHARD,
                        known.extent().rows()),
                FileRecord.outsideRange(serial, known.checksums(), known.extent()));
    }

    @Nullable
    ExtentStamp stamp() {
        return skipping == null ? null : skipping.stamp().after(!outside.isEmpty(), anyRead);
    }

    private void keepIfOutside(ScannedFile file, List<RangeBounds> range) {
        FileRecord record = file.record();
        Extent extent = record.leftOut().extent();
        String sha256 = file.entry().sha256();
        if (record.sound()
                && record.deferredFault() == null
                && sha256 != null
                && extent != null
                && extent.isIntact()
                && range.stream().allMatch(extent::misses)) {
            outside.put(
                    file.entry().file(), new Known(sha256, record.checksums().copy(), extent));
        }
    }
}
