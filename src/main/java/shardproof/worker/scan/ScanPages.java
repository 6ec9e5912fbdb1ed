package shardproof.worker.scan;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import shardproof.job.Job;
import shardproof.manifest.FileEntry;
import shardproof.worker.runtime.TaskStores;
import shardproof.workstore.EvidenceStore;
import shardproof.workstore.LostObjectException;
import shardproof.workstore.Scratch;

/**
 * Where the pages of scans lie. They are evidence, but for those of a live archive: no manifest names these, and each
 * late file makes a new one, so they go to scratch and are swept.
 */
public final class ScanPages {
    private ScanPages() {}

    static String put(Job job, TaskStores stores, boolean archive, List<FileEntry> entries) throws IOException {
        byte[] page = FileEntry.page(entries);
        return archive && job.live()
                ? stores.scratch().putWhole(page).sha256()
                : stores.evidence().put(page);
    }

    /** Reads a scan's page or a manifest's. */
    public static List<FileEntry> read(Job job, TaskStores stores, String name) throws IOException {
        try {
            return FileEntry.parsePage(stores.evidence().get(name));
        } catch (LostObjectException e) {
            if (!job.live()) {
                throw e;
            }
            return FileEntry.parsePage(stores.scratch().readWhole(name));
        }
    }

    /** The same for a job whose archive may or may not be live. */
    public static List<FileEntry> ofAnyJob(EvidenceStore evidence, Scratch scratch, String name) throws IOException {
        Optional<byte[]> page = evidence.find(name);
        return FileEntry.parsePage(page.isPresent() ? page.get() : scratch.readWhole(name));
    }
}
