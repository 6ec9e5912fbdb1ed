package shardproof.worker.custody;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.reconcile.Digest;
import shardproof.store.StoredFile;
import shardproof.task.ProofTask;
import shardproof.worker.manifest.Manifests;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.scan.ScannedFile;

/**
 * Spares a proof the reads of listed files that have not changed.
 *
 * <p>To leave a file out is always sound, since the digest decides, so the catalog's word is enough for that. But one worker has
 * written each segment, and may have been alone in seeing a file. So a file's digests count only if the last proof has it too, with
 * the same checksum and as many rows. Every other file with wanted rows is read.
 */
final class KnownFiles {
    /** About what a segment's file takes while it waits. */
    private static final int FILE_BYTES = 2000;

    private final TaskContext context;
    private final ProofTask.Known known;
    private final Set<Integer> shards;
    private final SequencedSet<StoredFile> unread;

    /** By physical file, what an earlier read has found. */
    private final Map<StoredFile, String> checksums = new HashMap<>();

    /** By path, the lines of the last proofs. */
    private final Map<String, FileEntry> proved = new HashMap<>();

    /** Takes a file by its digests in the wanted shards, and returns false if it has to be read all the same. */
    interface Taker {
        boolean take(FileEntry entry, Map<Integer, Digest> rows);
    }

    /** {@code listed} are in the order of their listing. */
    KnownFiles(TaskContext context, Manifests manifests, ProofTask.SumListed task, List<StoredFile> listed)
            throws IOException {
        this.context = context;
        known = task.known();
        shards = Set.copyOf(task.shards());
        unread = new LinkedHashSet<>(listed);
        if (listed.isEmpty()) {
            return;
        }
        Span all = Span.of(listed);
        Set<String> paths = Set.copyOf(Lists.transform(listed, StoredFile::path));
        var nodes = new RemainingFiles(context, manifests);
        Set<Page> ofProofs =
                new LinkedHashSet<>(nodes.pagesOf(known.proofs(), true).values());
        Set<Page> others =
                new LinkedHashSet<>(known.lastRead() == null ? List.of() : manifests.pagesOf(known.lastRead(), true));
        manifests.readAhead(
                Sets.union(ofProofs, others).stream()
                        .filter(page -> page.span().mayOverlap(all))
                        .toList(),
                Page::span,
                page -> manifests.page(page.sha256()),
                (page, entries) -> entries.stream()
                        .filter(entry -> paths.contains(entry.path()))
                        .forEach(entry -> note(entry, ofProofs.contains(page), task.shards())));
    }

    private void note(FileEntry entry, boolean ofProof, List<Integer> wanted) {
        if (entry.sha256() != null) {
            checksums.put(entry.file().physical(), entry.sha256());
        }
        if (ofProof) {
            proved.put(entry.path(), entry);
            // One of several nodes speaks only for its own shards.
            if (known.proofs().size() == 1 && !ProofRunner.holdsRows(entry, wanted)) {
                unread.remove(entry.file());
            }
        }
    }

    /** Offers each listed file once at most, and only under the very version that the catalog has. Returns the rest, in order. */
    List<StoredFile> offerTo(Taker taker) throws IOException {
        context.evidence
                .readAhead()
                .forEach(
                        known.catalog(),
                        segment -> (long) segment.span().files() * FILE_BYTES,
                        segment -> ScannedFile.inCatalog(segment, context),
                        (_, files) -> files.stream()
                                .filter(file -> unread.contains(file.entry().file()) && isTaken(file, taker))
                                .forEach(file -> unread.remove(file.entry().file())));
        return List.copyOf(unread);
    }

    private boolean isTaken(ScannedFile file, Taker taker) {
        FileEntry entry = file.entry();
        Map<Integer, Digest> all = file.record().digests().orElse(null);
        if (all == null || entry.sha256() == null) {
            return false;
        }
        Map<Integer, Digest> wanted = Maps.filterKeys(all, shards::contains);
        FileEntry earlier = proved.get(entry.path());
        boolean wasProved = earlier != null
                && entry.sha256().equals(earlier.sha256())
                && earlier.rows()
                        == all.values().stream().mapToLong(Digest::count).sum();
        return (wanted.isEmpty() || wasProved) && taker.take(entry, wanted);
    }

    @Nullable
    String earlierSha256(StoredFile file) {
        return checksums.get(file);
    }
}
