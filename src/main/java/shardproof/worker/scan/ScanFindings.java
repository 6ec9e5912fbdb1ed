package shardproof.worker.scan;

import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.store.StoredFile;
import shardproof.task.Chunk;
import shardproof.task.ScanTask;
import shardproof.worker.read.InputReader;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.workstore.LostObjectException;

/** Tells the leader of a bad file as soon as a scan meets it: the rest of the chunk may take long, and a release would pass. */
final class ScanFindings implements InputReader.Witness {
    private final TaskContext context;
    private final Chunk chunk;
    private final Map<StoredFile, String> earlierChecksums = new HashMap<>();
    private final Set<Code> told = ConcurrentHashMap.newKeySet();
    private @Nullable Refusal otherContent;
    private @Nullable Instant firstExpiry;

    ScanFindings(TaskContext context, TaskStores stores, ScanTask.Scan task) throws IOException {
        this.context = context;
        chunk = task.chunk();
        for (String page : task.earlierPages()) {
            try {
                ScanPages.read(context.job, stores, page).stream()
                        .filter(entry -> entry.sha256() != null)
                        .forEach(entry -> earlierChecksums.put(entry.file().physical(), entry.sha256()));
            } catch (LostObjectException e) {
                // The review of the standing verdicts then finds other content, once the whole archive is read.
            }
        }
    }

    @Override
    public @Nullable String earlierSha256(StoredFile file) {
        return earlierChecksums.isEmpty() ? null : earlierChecksums.get(file.physical());
    }

    /** Holds a file to the checksum that an earlier reading recorded for the same version. */
    void read(StoredFile file, String sha256) {
        String earlier = otherContent != null ? null : earlierSha256(file);
        if (earlier != null && !earlier.equals(sha256)) {
            otherContent = InputReader.unstable(file);
            tell(otherContent);
        }
    }

    /** The first finding of each kind is enough, since it puts the whole chunk in doubt. */
    @Override
    public void tell(Refusal finding) {
        if (told.add(finding.code()) && context.places.isUnmoved()) {
            context.tell(chunk, finding);
        }
    }

    /** Notes the date that a read of an archive file has announced, if any. */
    void expires(@Nullable Instant time) {
        if (time != null && (firstExpiry == null || time.isBefore(firstExpiry))) {
            firstExpiry = time;
        }
    }

    @Nullable
    Instant firstExpiry() {
        return firstExpiry;
    }

    /** Names the first file that had other content. */
    @Nullable
    Refusal otherContent() {
        return otherContent;
    }
}
