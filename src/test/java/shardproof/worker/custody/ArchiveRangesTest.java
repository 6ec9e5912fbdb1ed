package shardproof.worker.custody;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Reply;
import shardproof.format.Meanings;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.job.Job;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.reconcile.Digest;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.scan.RowScanner;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;
import shardproof.task.JobContext;
import shardproof.task.ProofSums;
import shardproof.task.ProofTask;
import shardproof.worker.manifest.Manifests;
import shardproof.worker.read.InputReader;
import shardproof.worker.runtime.TaskContext;

/** The tasks of an archive's ranges must together give the answer of one task, wherever it is cut. */
class ArchiveRangesTest {
    /** In the order of a walk through folders. S3 would list each folder after those whose names begin with its own. */
    private static final List<String> NAMES =
            List.of("a/1", "acme/1", "acme/2", "acme-eu/1", "acme-eu-2/1", "b/1", "b.old/1", "c/1");

    private final Store store = Stores.open(Map.of());
    private final List<StoredFile> files = new ArrayList<>();
    private Path archive;
    private Job job;
    private TaskContext context;
    private JobContext keys;

    @BeforeEach
    void writeTheArchive(@TempDir Path folder) throws IOException {
        archive = folder.toRealPath().resolve("archive");
        for (String name : NAMES) {
            write(name, new TestFile(TestColumn.longs("id", (long) NAMES.indexOf(name))).bytes());
        }
        store.listing().visit(archive + "/", PathRange.ALL, files::add);
        var sources = List.of(new Job.Source("/source/{shard}/", null, null));
        var columns = List.of(new Column("id", ColumnType.INT));
        job = new Job("notes", columns, List.of("id"), "id", null, sources, archive + "/", 10);
        keys = new JobContext("id", job, Base64.getEncoder().encodeToString(new byte[RowScanner.HASH_KEY_BYTES]));
        context = new TaskContext(new Reply.Context(keys, "", folder + "/work/"), store, folder, 1, 64 << 20);
    }

    @AfterEach
    void closeTheStore() {
        store.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noFileIsLostUnnoticedAtABorder(boolean pagesInByteOrder) throws IOException {
        if (pagesInByteOrder) {
            files.sort((first, second) -> PathRange.BYTE_ORDER.compare(first.path(), second.path()));
        }
        for (int pageFiles = 1; pageFiles <= 4; pageFiles++) {
            String node = node(Lists.partition(files, pageFiles));
            for (StoredFile border : files) {
                assertThat(remain(node, border)).isTrue();
            }
        }

        for (StoredFile lost : files) {
            for (int pageFiles = 1; pageFiles <= 4; pageFiles++) {
                List<StoredFile> then = Lists.transform(
                        files, file -> file.equals(lost) ? new StoredFile(file.path(), 1, "old", true) : file);
                String node = node(Lists.partition(then, pageFiles));
                for (StoredFile border : files) {
                    assertThat(remain(node, border))
                            .as("%s in pages of %d, cut at %s", lost.path(), pageFiles, border.path())
                            .isFalse();
                }
            }
        }
    }

    /** The first three files have rows of shard 0, of shard 1, and of any. */
    @ParameterizedTest
    @CsvSource({"0, [1]", "1, [0]", "2, []"})
    void aChangedFileLeavesOnlyTheOtherShardsWhole(int changed, String whole) throws IOException {
        List<FileEntry> entries = new ArrayList<>();
        for (int shard : List.of(0, 1, FileEntry.ANY_SHARD)) {
            StoredFile file = files.get(entries.size());
            entries.add(new FileEntry(
                    entries.size() == changed ? new StoredFile(file.path(), 1, "old", true) : file,
                    "0".repeat(64),
                    1,
                    shard));
        }
        var page = new Page(
                context.evidence.put(FileEntry.page(entries)), Span.of(Lists.transform(entries, FileEntry::file)));
        String node = context.evidence.put(new Node(Map.of(), List.of(page)).bytes());
        var task = new CustodyTask.Remains(
                new TreeMap<>(Map.of(node, List.of(0, 1))), archive + "/", Map.of(), job, List.of());

        CustodyResult.Recognized found = new RemainingFiles(
                        context, new Manifests(context, context.newStores().scratch()))
                .run(task);

        assertThat(found.all()).isFalse();
        assertThat(found.wholeShards()).hasToString(whole);
    }

    @Test
    void eachFileIsSummedOnce() throws IOException {
        Digest all = sum(PathRange.ALL).rowsOf(0);

        assertThat(all.count()).isEqualTo(NAMES.size());
        for (StoredFile border : files) {
            assertThat(sumsCutAt(border.path()).give(0, all)).isTrue();
        }
    }

    @Test
    void aTablesLogInOneRangeLeavesNoProofInAnother() throws IOException {
        String border = files.getFirst().path();
        Digest owed = sum(new PathRange(border, null)).rowsOf(0);

        write("_delta_log/00000000000000000000.json", new byte[1]);

        assertThat(sum(PathRange.ALL).give(0, owed)).isFalse();
        assertThat(sumsCutAt(border).give(0, owed)).isFalse();
    }

    private boolean remain(String node, StoredFile border) throws IOException {
        boolean all = true;
        for (PathRange range : cutAt(border.path())) {
            var task = new CustodyTask.Remains(
                    new TreeMap<>(Map.of(node, List.of(0))), archive + "/", Map.of(), job, List.of(), range);
            CustodyResult.Recognized found = new RemainingFiles(
                            context, new Manifests(context, context.newStores().scratch()))
                    .run(task);
            all &= found.all();
        }
        return all;
    }

    private ProofSums sumsCutAt(String border) throws IOException {
        List<ProofSums> parts = new ArrayList<>();
        for (PathRange range : cutAt(border)) {
            parts.add(sum(range));
        }
        return ProofSums.of(parts);
    }

    private ProofSums sum(PathRange range) throws IOException {
        var reading = new ProofTask.Reading(job, false, keys.hashKey(), keys.slots(), Meanings.TODAY, false);
        var task = new ProofTask.SumListed(
                job,
                List.of(),
                new ProofTask.Pick(reading, null, null, List.of()),
                List.of(0),
                ProofTask.Without.NOTHING,
                ProofTask.Known.NOTHING,
                range,
                0,
                1);
        var reader = new InputReader(context, _ -> {}, false);
        return (ProofSums) new ProofRunner(context, context.newStores(), reader).run(task);
    }

    private static List<PathRange> cutAt(String border) {
        return List.of(new PathRange(null, border), new PathRange(border, null));
    }

    private String node(List<List<StoredFile>> parts) throws IOException {
        List<Page> pages = new ArrayList<>();
        for (List<StoredFile> part : parts) {
            byte[] page = FileEntry.page(Lists.transform(part, file -> new FileEntry(file, "0".repeat(64), 1, 0)));
            pages.add(new Page(context.evidence.put(page), Span.of(part)));
        }
        return context.evidence.put(new Node(Map.of(), pages).bytes());
    }

    private void write(String name, byte[] content) throws IOException {
        MoreFiles.createParentDirectories(archive.resolve(name));
        Files.write(archive.resolve(name), content);
    }
}
