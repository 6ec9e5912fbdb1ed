package shardproof.worker;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Reply;
import shardproof.common.Code;
import shardproof.common.Sha256;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.input.Split;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.manifest.Span;
import shardproof.reconcile.BlockChecksums;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.scan.RowScanner;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.task.Assignment;
import shardproof.task.Chunk;
import shardproof.task.JobContext;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.ScanTask;
import shardproof.worker.listing.FileLists;
import shardproof.worker.read.BlockHashes;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.scan.ScanPages;

/** The scan of a local file that is too large for a task's memory. */
class LargeFileTest {
    private static final long SMALL_HEAP = 16 << 20;
    private static final long AMPLE_HEAP = 1 << 30;
    private static final int ROWS = 6000;
    private static final byte[] CONTENT = content(1000, ROWS - 1000);

    /** A byte of a value, so that the file stays sound if it changes. */
    private static final int WATCHED_BYTE = CONTENT.length / 2;

    private final Store local = Stores.open(Map.of());
    private final AtomicInteger watchedReads = new AtomicInteger();
    private int slots = 1;
    private Path root;
    private Path file;
    private Optional<String> fuseMount = Optional.empty();
    private Glitch glitch = _ -> false;

    private interface Glitch {
        /** Whether that read of the watched byte, counted from 1, gives another value. */
        boolean hits(int read) throws IOException;
    }

    @BeforeEach
    void write(@TempDir Path folder) throws IOException {
        root = folder;
        file = Files.write(Files.createDirectories(root.resolve("archive")).resolve("large.parquet"), CONTENT);
        assertThat(CONTENT[WATCHED_BYTE]).isEqualTo((byte) 'x');
    }

    @AfterEach
    void close() {
        local.close();
    }

    @Test
    void itIsNotCopiedToDiskAndGivesWhatItGivesFromMemory() throws IOException {
        ScanResult.Scanned scan = (ScanResult.Scanned) scan(SMALL_HEAP);

        assertThat(root.resolve("spool")).doesNotExist();
        assertThat(scan).isEqualTo(scan(AMPLE_HEAP)).returns((long) ROWS, ScanResult.Scanned::rows);
        TaskContext context = context(AMPLE_HEAP);
        assertThat(ScanPages.read(context.job, context.newStores(), scan.page()))
                .singleElement()
                .returns(Sha256.hex(CONTENT), entry -> entry.sha256());
    }

    @Test
    void threadsThatShareItCountEachRowOnce() throws IOException {
        Files.write(file, content(9000, 9000, 8000));
        ScanResult.Scanned alone = (ScanResult.Scanned) scan(AMPLE_HEAP);
        slots = 2;

        assertThat((ScanResult.Scanned) scan(SMALL_HEAP))
                .returns(26_000L, ScanResult.Scanned::rows)
                .returns(alone.page(), ScanResult.Scanned::page);
    }

    /** With an idle core, a row group of this size is cut within a page. */
    @Test
    void threadsThatShareOneRowGroupGiveTheSameDigestsAndKeys() throws IOException {
        Files.write(file, content(52_001));
        ScanResult.Scanned alone = (ScanResult.Scanned) scan(AMPLE_HEAP);
        slots = 3;

        assertThat((ScanResult.Scanned) scan(SMALL_HEAP))
                .returns(52_001L, ScanResult.Scanned::rows)
                .returns(alone.checksum(), ScanResult.Scanned::checksum);
    }

    @Test
    void aWrongReadInAnyPassLeavesNoTrace() throws IOException {
        Result sound = scan(AMPLE_HEAP);
        for (int wrong : List.of(1, 2, 3)) {
            glitch = read -> read == wrong;

            assertThat(scan(SMALL_HEAP)).isEqualTo(sound);
        }
    }

    @Test
    void bytesOtherThanThoseThatWereChecksummedAreNeverParsed() throws IOException {
        // Each attempt checksums twice, and then tries the block twice.
        glitch = read -> (read - 1) % 4 >= 2;

        assertThat(((Result.Refused) scan(SMALL_HEAP)).refusals().getFirst().code())
                .isEqualTo(Code.FILE_UNSTABLE);
    }

    @Test
    void aMisreadThatKeepsTheBlocksCrcIsNoticed() {
        byte[] block = Arrays.copyOf(CONTENT, BlockChecksums.BLOCK_BYTES);
        BlockChecksums crc = BlockChecksums.of(MemorySegment.ofArray(block));
        BlockHashes hashes = new BlockHashes(block.length);
        hashes.note(0, MemorySegment.ofArray(block));
        assertThat(hashes.match(0, MemorySegment.ofArray(block))).isTrue();

        // The generator polynomial of CRC-32C, in the order in which its bits are read.
        byte[] polynomial = HexFormat.of().parseHex("f176ec0501");
        for (int at = 0; at < polynomial.length; at++) {
            block[100 + at] ^= polynomial[at];
        }

        assertThat(crc.match(0, MemorySegment.ofArray(block))).isTrue();
        assertThat(hashes.match(0, MemorySegment.ofArray(block))).isFalse();
    }

    @Test
    void aFileThatIsReplacedBetweenThePassesHasChanged() throws IOException {
        glitch = read -> {
            if (read == 2) {
                Files.delete(file);
                Files.write(file, CONTENT);
            }
            return false;
        };

        assertThat(((ScanResult.Partial) scan(SMALL_HEAP)).faults().getFirst().code())
                .isEqualTo(Code.FILE_CHANGED);
    }

    @Test
    void aFuseMountIsNotReadAgainForTheParse() throws IOException {
        Result sound = scan(AMPLE_HEAP);
        fuseMount = Optional.of(root.toString());

        assertThat(scan(SMALL_HEAP)).isEqualTo(sound);
        assertThat(watchedReads).hasValue(2);
    }

    private static byte[] content(Integer... rowGroups) {
        int rows = Stream.of(rowGroups).mapToInt(each -> each).sum();
        return new TestFile(
                        TestColumn.longs("id", LongStream.range(0, rows).boxed().toArray()),
                        TestColumn.text(
                                        "body",
                                        LongStream.range(0, rows)
                                                .mapToObj(row -> row + "x".repeat(1000))
                                                .toArray())
                                .paged(70, false))
                .rowGroups(rowGroups)
                .editHeaders(header -> header.unsetCrc())
                .bytes();
    }

    private Result scan(long heapBytes) throws IOException {
        List<StoredFile> files = new ArrayList<>();
        local.listing().visit(root + "/archive/", PathRange.ALL, files::add);
        TaskContext context = context(heapBytes);
        ScanTask.Scan task = new ScanTask.Scan(
                new Chunk(FileRole.ARCHIVE, Span.of(files), CONTENT.length),
                FileLists.put(
                        context.newStores().scratch(),
                        files.stream().map(Split::of).toList()));
        watchedReads.set(0);
        return TaskRunner.run(new Assignment("", "notes", "", task, false), context, _ -> {})
                .result();
    }

    private TaskContext context(long heapBytes) {
        var sources = List.of(new Job.Source(root + "/source/", null, null));
        var columns = List.of(new Column("id", ColumnType.INT), new Column("body", ColumnType.STRING));
        Job job = new Job("notes", columns, List.of("id"), "id", null, sources, root + "/archive/", 10);
        String key = Base64.getEncoder().encodeToString(new byte[RowScanner.HASH_KEY_BYTES]);
        var context = new Reply.Context(new JobContext("id", job, key), "", root + "/work/");
        return new TaskContext(context, watchedStore(), root.resolve("spool"), slots, heapBytes);
    }

    private Store watchedStore() {
        return Reflection.newProxy(Store.class, (self, method, arguments) -> {
            try {
                Object result = switch (method.getName()) {
                    case "withProfiles" -> self;
                    case "fuseMount" -> fuseMount;
                    case "readsAs" ->
                        local.readsAs((StoredFile) arguments[0], watched((Store.EarlierRead) arguments[1]));
                    default -> method.invoke(local, arguments);
                };
                if (arguments[0] instanceof StoredFile
                        && arguments[arguments.length - 1] instanceof MemorySegment into) {
                    afterRead(arguments[1] instanceof Long offset ? offset : 0, into);
                }
                return result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }

    private Store.EarlierRead watched(Store.EarlierRead earlier) {
        return (offset, bytes) -> {
            try {
                afterRead(offset, bytes);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return earlier.match(offset, bytes);
        };
    }

    private void afterRead(long offset, MemorySegment bytes) throws IOException {
        long at = WATCHED_BYTE - offset;
        if (at >= 0 && at < bytes.byteSize() && glitch.hits(watchedReads.incrementAndGet())) {
            bytes.set(JAVA_BYTE, at, (byte) 'y');
        }
    }
}
