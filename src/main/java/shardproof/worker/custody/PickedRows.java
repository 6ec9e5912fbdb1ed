package shardproof.worker.custody;

import static shardproof.scan.RowBatch.BUCKETS;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.input.RowSource;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.reconcile.Digest;
import shardproof.scan.RowBatch;
import shardproof.scan.RowScanner;
import shardproof.store.StoredFile;
import shardproof.task.ProofSums;
import shardproof.task.ProofTask;
import shardproof.worker.runtime.TaskContext;

/** Adds up the rows of some shards, file by file, under one {@link ProofTask.Reading}. */
final class PickedRows implements AutoCloseable {
    private static final int PAGE_FILES = 4096;

    /** About what a file takes while its page is written. */
    private static final int LINE_BYTES = 1000;

    private final TaskContext context;

    private final ProofTask.Reading reading;
    private final Set<Integer> shards;

    private final ReadingScanner scanner;
    private final Map<Integer, Digest> rows = new TreeMap<>();
    private final Set<Integer> misplaced = new TreeSet<>();
    private final Map<StoredFile, FileEntry> holding = new HashMap<>();

    /** {@code layout} is the job that gives the files their roles. */
    PickedRows(TaskContext context, Job layout, ProofTask.Reading reading, List<Integer> shards) throws IOException {
        this.context = context;

        this.reading = reading;
        this.shards = Set.copyOf(shards);
        scanner = new ReadingScanner(context, layout, reading);
    }

    /**
     * A file counts whole or not at all, and may come once for each of several filters that share no key. Returns whether it
     * has given any row.
     */
    boolean add(
            StoredFile file,
            String sha256,
            @Nullable String encryptionKey,
            Function<FileRole.Data, RowSource> open,
            FileRole.Data role,
            RowScanner.RowFilter keys)
            throws FileFault {

        Map<Integer, Digest> found = new HashMap<>();
        Set<Integer> contradicting = new HashSet<>();
        try {
            scanner.scan(
                    open.apply(scanner.roleFor(reading.table().columns(), role)),
                    role,
                    (cell, fingerprint) -> shards.contains(cell / BUCKETS) && keys.wants(cell, fingerprint),
                    batch -> add(batch, found, contradicting));
        } catch (FileFault fault) {
            if (ReadingScanner.isOtherTable(fault)) {
                return false;
            }
            throw fault;
        }
        misplaced.addAll(contradicting);
        return add(file, sha256, encryptionKey, found);
    }

    /** The same for a file whose digests in the wanted shards are known. */
    boolean add(StoredFile file, String sha256, @Nullable String encryptionKey, Map<Integer, Digest> found) {
        found.forEach((shard, digest) -> rows.merge(shard, digest, Digest::plus));
        if (!found.isEmpty()) {
            long count = found.values().stream().mapToLong(Digest::count).sum();
            int shard = found.size() == 1 ? found.keySet().iterator().next() : FileEntry.ANY_SHARD;
            holding.merge(
                    file,
                    new FileEntry(file, sha256, count, shard, 0, encryptionKey),
                    (before, _) -> new FileEntry(
                            file,
                            sha256,
                            before.rows() + count,
                            before.shard() == shard ? shard : FileEntry.ANY_SHARD,
                            0,
                            encryptionKey));
        }
        return !found.isEmpty();
    }

    /** {@code files} are all that were offered, in the order of their listing. */
    ProofSums result(List<StoredFile> files) throws IOException {
        List<Page> pages = new ArrayList<>();
        context.evidence
                .readAhead()
                .forEach(
                        Lists.partition(
                                files.stream().filter(holding::containsKey).toList(), PAGE_FILES),
                        part -> (long) part.size() * LINE_BYTES,
                        part -> new Page(
                                context.evidence.put(FileEntry.page(
                                        part.stream().map(holding::get).toList())),
                                Span.of(part)),
                        (_, page) -> pages.add(page));
        return new ProofSums(rows, misplaced, pages);
    }

    @Override
    public void close() {
        scanner.close();
    }

    private void add(RowBatch batch, Map<Integer, Digest> found, Set<Integer> contradicting) {
        for (int row = 0; row < batch.size(); row++) {
            int shard = batch.ruleShard(row);
            if (shards.contains(shard)) {
                found.merge(shard, new Digest(1, batch.hashes()[2 * row + 1], batch.hashes()[2 * row]), Digest::plus);
                if (batch.anyMisplaced() && batch.misplaced(row)) {
                    contradicting.add(shard);
                }
            }
        }
    }
}
