package shardproof.worker.scan;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.List;
import shardproof.job.Job;
import shardproof.manifest.FileEntry;
import shardproof.reconcile.FileRecord;
import shardproof.task.Segment;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.workstore.LostObjectException;
import shardproof.workstore.Scratch;

/** All that a scan has kept of one file. */
public record ScannedFile(FileEntry entry, FileRecord record) {
    /** A segment that is lost or damaged has no files, which only costs their reads. */
    public static List<ScannedFile> inCatalog(Segment segment, TaskContext context) throws IOException {
        Scratch scratch = context.scratchOf(segment.jobId());
        try {
            return of(
                    ScanPages.ofAnyJob(context.evidence, scratch, segment.page()),
                    FileRecord.read(scratch.open(segment.summary())));
        } catch (LostObjectException e) {
            return List.of();
        }
    }

    static List<ScannedFile> read(Job job, TaskStores stores, String page, Scratch.Index summary) throws IOException {
        return of(job, stores, page, FileRecord.read(summary));
    }

    static List<ScannedFile> of(Job job, TaskStores stores, String page, List<FileRecord> records) throws IOException {
        return of(ScanPages.read(job, stores, page), records);
    }

    static List<ScannedFile> of(List<FileEntry> page, List<FileRecord> records) {
        return Streams.zip(page.stream(), records.stream(), ScannedFile::new).toList();
    }
}
