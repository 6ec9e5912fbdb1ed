package shardproof.worker.read;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static shardproof.reconcile.BlockChecksums.BLOCK_BYTES;

import com.google.common.reflect.Reflection;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Reply;
import shardproof.common.Code;
import shardproof.job.Job;
import shardproof.reconcile.BlockChecksums;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.scan.RowScanner;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.task.JobContext;
import shardproof.worker.runtime.TaskContext;

/** The store is an array, under a local or a remote name. */
class FileBlocksTest {
    private static final String LOCAL = "/archive/file";
    private static final String REMOTE = "s3://bucket/archive/file";

    private final Random random = new Random(3);

    @TempDir
    Path folder;

    private MemorySegment bytes = MemorySegment.NULL;
    private int requests;

    /** The requests, counted from 1, whose last byte is wrong. */
    private Set<Integer> glitches = Set.of();

    @ParameterizedTest
    @CsvSource({LOCAL + ", 100", LOCAL + ", 65536", LOCAL + ", 9000001", REMOTE + ", 30000001"})
    void anySliceHasTheFilesBytes(String path, int size) {
        try (FileBlocks file = open(path, size)) {
            for (int slice = 0; slice < 300; slice++) {
                int length = random.nextInt(Math.min(size, 1 << random.nextInt(23)) + 1);
                int offset = slice % 7 == 0 ? size - length : random.nextInt(size - length + 1);

                assertThat(file.slice(offset, length).mismatch(bytes.asSlice(offset, length)))
                        .isEqualTo(-1);
            }
        }
    }

    @Test
    void aLocalFileCostsOnlyTheBlocksThatAreTouchedAndEachOnce() {
        try (FileBlocks file = open(LOCAL, 100 * BLOCK_BYTES)) {
            file.slice(10L * BLOCK_BYTES + 5, 100);
            file.slice(50L * BLOCK_BYTES, 1);
            file.slice(10L * BLOCK_BYTES + 50, 2L * BLOCK_BYTES);

            assertThat(file.bytesRead()).isEqualTo(4L * BLOCK_BYTES);
        }
    }

    @Test
    void aWalkThroughARemoteFileTakesFewRequests() {
        try (FileBlocks file = open(REMOTE, 64 << 20)) {
            for (long offset = 0; offset < file.size(); offset += 1 << 19) {
                file.slice(offset, 100);
            }
        }

        assertThat(requests).isLessThan(16);
    }

    @ParameterizedTest
    @ValueSource(strings = {LOCAL, REMOTE})
    void oneBadReadIsPassedOver(String path) {
        glitches = Set.of(1);
        try (FileBlocks file = open(path, 5000)) {
            assertThat(file.slice(0, 5000).mismatch(bytes)).isEqualTo(-1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void bytesThatDifferTwiceAreNeverHandedOver(int secondGlitch) {
        glitches = Set.of(1, secondGlitch);
        try (FileBlocks file = open(LOCAL, 100 * BLOCK_BYTES)) {
            assertThatExceptionOfType(FileBlocks.Failure.class)
                    .isThrownBy(() -> file.slice(BLOCK_BYTES, 3L * BLOCK_BYTES))
                    .matches(failure -> failure.refusal.code() == Code.FILE_UNSTABLE);
        }
    }

    private FileBlocks open(String path, int size) {
        byte[] content = new byte[size];
        random.nextBytes(content);
        bytes = MemorySegment.ofArray(content);
        Store store = Reflection.newProxy(Store.class, (self, method, arguments) -> {
            if (method.getName().equals("read")) {
                read((long) arguments[1], (MemorySegment) arguments[2]);
            }
            return method.getName().equals("withProfiles") ? self : null;
        });
        return new FileBlocks(
                context(store, folder), new StoredFile(path, size, "1", true), BlockChecksums.of(bytes)::match, false);
    }

    static TaskContext context(Store store, Path folder) {
        var sources = List.of(new Job.Source("/source/", null, null));
        var columns = List.of(new Column("id", ColumnType.INT));
        Job job = new Job("notes", columns, List.of("id"), "id", null, sources, "/archive/", 10);
        String key = Base64.getEncoder().encodeToString(new byte[RowScanner.HASH_KEY_BYTES]);
        var context = new Reply.Context(new JobContext("id", job, key), "", folder + "/");
        return new TaskContext(context, store, folder, 1, 512 << 20);
    }

    private void read(long offset, MemorySegment into) {
        into.copyFrom(bytes.asSlice(offset, into.byteSize()));
        if (glitches.contains(++requests)) {
            long last = into.byteSize() - 1;
            into.set(JAVA_BYTE, last, (byte) ~into.get(JAVA_BYTE, last));
        }
    }
}
