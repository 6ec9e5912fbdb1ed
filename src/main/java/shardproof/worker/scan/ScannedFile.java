package shardproof.worker.scan;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.List;
import shardproof.job.Job;
import shardproof.manifest.FileEntry;
import shardproof.reconcile.FileRecord;
import shardproof.worker.runtime.TaskStores;
import shardproof.workstore.Scratch;

/** All that a scan has kept of one file. */
public record ScannedFile(FileEntry entry, FileRecord record) {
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
