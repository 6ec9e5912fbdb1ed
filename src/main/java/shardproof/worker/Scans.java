package shardproof.worker;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.job.FileRole;
import shardproof.manifest.FileEntry;
import shardproof.reconcile.DigestTable;
import shardproof.reconcile.Join;
import shardproof.reconcile.RunWriter;
import shardproof.reconcile.Touches;
import shardproof.reconcile.Uniqueness;
import shardproof.scan.RowBatch;
import shardproof.store.StoredFile;
import shardproof.task.Result;
import shardproof.task.Task;
import shardproof.work.Block;
import shardproof.work.LostObjectException;
import shardproof.work.Scratch;

/** The two tasks that read input: the first scan of a chunk, and its second read for the join. */
record Scans(Workshop workshop, Scratch scratch, InputReader reader) {
    Result.Scanned scan(Task.Scan task) throws IOException {
        List<StoredFile> files = files(FileLists.get(scratch, task.files()));
        boolean source = task.chunk().owner() != FileRole.ARCHIVE;
        DigestTable digests = new DigestTable(workshop.job.shardCount());
        Touches touches = new Touches();
        IntConsumer touch = touches::touch;
        RunWriter fingerprints = new RunWriter(scratch, workshop.budgetBytes);
        List<FileEntry> entries = new ArrayList<>();
        reader.read(files, IntStream.range(0, files.size()).boxed().toList(), new InputReader.Sink() {
            @Override
            public @Nullable IntPredicate wantedCells() {
                return null;
            }

            @Override
            public void rows(int file, RowBatch batch) {
                digests.add(batch, file + 1, touch);
                if (source) {
                    Uniqueness.record(batch, fingerprints);
                }
            }

            @Override
            public void end(int file, @Nullable String sha256, long rows) {
                entries.add(new FileEntry(files.get(file), sha256, rows, touches.endFile()));
            }
        });
        List<Block> blocks = new ArrayList<>(List.of(touches.block()));
        blocks.addAll(digests.blocks());
        return new Result.Scanned(
                task.chunk(),
                workshop.listingDigest.of(files(entries)),
                (int) entries.stream().filter(entry -> entry.sha256() != null).count(),
                entries.stream().mapToLong(FileEntry::rows).sum(),
                workshop.evidence.put(FileEntry.page(entries)),
                scratch.put(blocks),
                fingerprints.finish().stream().map(RunWriter.Run::ref).toList());
    }

    Result.Extracted extract(Task.Extract task) throws IOException {
        List<FileEntry> entries = FileEntry.parsePage(workshop.evidence.get(task.page()));
        BitSet cells = new BitSet();
        task.cells().forEach(cells::set);
        IntPredicate wanted = cells::get;
        int[] touching = Touches.files(scratch.open(task.digests()).read(Touches.BLOCK), cells).stream()
                .toArray();
        List<Integer> own = IntStream.iterate(
                        task.part(), index -> index < touching.length, index -> index + task.parts())
                .mapToObj(index -> touching[index])
                .toList();
        RunWriter records = new RunWriter(scratch, workshop.budgetBytes);
        reader.read(files(entries), own, new InputReader.Sink() {
            @Override
            public IntPredicate wantedCells() {
                return wanted;
            }

            @Override
            public void rows(int file, RowBatch batch) {
                Join.record(batch, file, wanted, records);
            }

            @Override
            public void begin(int file, String sha256) {
                if (!sha256.equals(entries.get(file).sha256())) {
                    // The store gave other bytes under the same version, so the first scan is out of date.
                    throw new LostObjectException(List.of(task.page()));
                }
            }
        });
        return new Result.Extracted(records.finish());
    }

    private static List<StoredFile> files(List<FileEntry> entries) {
        return entries.stream().map(FileEntry::file).toList();
    }
}
