package shardproof.worker.listing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Reply;
import shardproof.job.JobFile;
import shardproof.manifest.Span;
import shardproof.scan.RowScanner;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.task.JobContext;
import shardproof.task.ListingTask;
import shardproof.worker.runtime.TaskContext;

class ListerTest {
    private static final int FILE_BYTES = 8 << 20;
    /** Gives chunks of 16 files. */
    private static final long JOB_BYTES = 256L * 16 * FILE_BYTES;

    @TempDir
    Path root;

    @Test
    void aChangedChunkKeepsItsBoundsAndTakesTheFilesThatFollowIt() throws IOException {
        for (int file = 0; file < 48; file++) {
            write(file, FILE_BYTES);
        }
        List<Span> first = list(List.of());
        assertThat(first).map(Span::files).containsExactly(16, 16, 16);

        write(20, FILE_BYTES - 1);
        Files.delete(root.resolve("archive/part-116"));
        List<Span> repaired = list(first);
        assertThat(repaired).map(Span::files).containsExactly(16, 15, 16);
        assertThat(repaired).startsWith(first.getFirst()).endsWith(first.getLast());

        write(48, FILE_BYTES);
        assertThat(list(repaired)).map(Span::files).containsExactly(16, 15, 17);
    }

    @Test
    void aChunkGrowsOnlyToTwiceTheSizeOfANewOne() throws IOException {
        for (int file = 0; file < 16; file++) {
            write(file, FILE_BYTES);
        }
        List<Span> first = list(List.of());
        for (int file = 16; file < 40; file++) {
            write(file, FILE_BYTES);
        }

        assertThat(list(first)).startsWith(first.getFirst()).map(Span::files).containsExactly(16, 16, 8);
    }

    @Test
    void aTaskHandsBackTheRestOnceItHoldsMegabytesOfPaths() throws IOException {
        Path deep = Files.createDirectories(root.resolve("archive/" + ("x".repeat(249) + "/").repeat(12)));
        for (int file = 0; file < 1000; file++) {
            Files.createFile(deep.resolve("part-" + file));
        }

        assertThat(list(List.of()))
                .singleElement()
                .satisfies(span -> assertThat(span.files()).isBetween(600, 700));
    }

    @Test
    void manyCoresOnASmallHeapRunNoMoreTasksThanFitIntoHalfOfIt() throws IOException {
        try (Store store = Stores.open()) {
            var small = new TaskContext(context(), store, root.resolve("spool"), 32, 100 << 20);
            var ordinary = new TaskContext(context(), store, root.resolve("spool"), 32, 32L * (512 << 20));

            assertThat(small.capacity * small.budgetBytes).isLessThanOrEqualTo(50 << 20);
            assertThat(ordinary.capacity).isEqualTo(33);
        }
    }

    private void write(int number, int size) throws IOException {
        Path path = root.resolve("archive/part-" + (100 + number));
        MoreFiles.createParentDirectories(path);
        try (var sparse = new RandomAccessFile(path.toFile(), "rw")) {
            sparse.setLength(size);
        }
    }

    private Reply.Context context() throws IOException {
        Path job = Files.writeString(root.resolve("job.yaml"), """
                name: notes
                columns: {id: int}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: "source/{shard}/"}
                archive: {path: archive/}
                """);
        String key = Base64.getEncoder().encodeToString(new byte[RowScanner.HASH_KEY_BYTES]);
        return new Reply.Context(new JobContext("id", JobFile.load(job).job(), key), "1", root + "/work/");
    }

    private List<Span> list(List<Span> scanned) throws IOException {
        Reply.Context context = context();
        List<ListingTask.Known> known =
                scanned.stream().map(span -> new ListingTask.Known(span, true)).toList();
        var task = new ListingTask.ListFiles(
                "pass", root.toRealPath() + "/archive/", PathRange.ALL, known, List.of(), JOB_BYTES);
        try (Store store = Stores.open()) {
            var taskContext = new TaskContext(context, store, root.resolve("spool"), 1, 1 << 30);
            return new Lister(taskContext, taskContext.newStores().scratch(), task)
                    .run().chunks().stream().map(files -> files.chunk().span()).toList();
        }
    }
}
