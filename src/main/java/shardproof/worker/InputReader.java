package shardproof.worker;

import static shardproof.reconcile.BlockChecksums.BLOCK_BYTES;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.common.Sha256;
import shardproof.format.FileContent;
import shardproof.reconcile.BlockChecksums;
import shardproof.store.FileChangedException;
import shardproof.store.Store;
import shardproof.store.StoreAccessException;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.workstore.ReadAhead;

/** Fetches and checksums one task's input files, and counts what it has read. */
final class InputReader {

    /** So many bytes stay in a core's cache while they are checksummed. */
    private static final int STEP_BYTES = 32 * BLOCK_BYTES;

    private final TaskContext context;
    private final Consumer<String> beforeFile;
    private final MessageDigest digest = Sha256.digest();
    private long filesRead;
    private long bytesRead;
    private @Nullable String currentFile;

    /**
     * One read of a whole file. Its content is exactly what {@link InputReader#checksum} covers: either a private copy,
     * or for a large local file blocks that are read again and held to the checksums that they had then.
     */
    final class Fetched implements AutoCloseable {
        private final StoredFile file;
        private final Buffers.Buffer buffer;
        private final Queue<FileBlocks> opened = new ConcurrentLinkedQueue<>();
        private @Nullable Refusal failure;
        private @Nullable String sha256;
        private @Nullable BlockChecksums blocks;
        private boolean checkedByStore;

        private Fetched(StoredFile file, Buffers.Buffer buffer) {
            this.file = file;
            this.buffer = buffer;
        }

        StoredFile file() {
            return file;
        }

        /** Why the file could not be read, if so. */
        @Nullable
        Refusal failure() {
            return failure;
        }

        boolean checkedByStore() {
            return checkedByStore;
        }

        BlockChecksums blockChecksums() {
            blocks = blocks != null ? blocks : BlockChecksums.of(buffer.bytes());
            return blocks;
        }

        /** For one thread. Reading it may throw {@link FileBlocks.Failure}. */
        FileContent content() {
            if (isHeldWhole()) {
                return FileContent.of(buffer.bytes());
            }
            FileBlocks content = new FileBlocks(context, file, blockChecksums(), true);
            opened.add(content);
            return content;
        }

        @Override
        public void close() {
            opened.forEach(FileBlocks::close);
            buffer.close();
        }

        private boolean isHeldWhole() {
            return buffer.bytes().byteSize() == file.size();
        }

        private void fill() throws StoreAccessException {
            failure = null;
            sha256 = null;
            blocks = null;
            try {
                if (isHeldWhole()) {
                    Optional<Store.Checked> checked = context.store.readChecked(file, buffer.bytes());
                    checkedByStore = checked.isPresent();
                    sha256 = checked.flatMap(Store.Checked::sha256).orElse(null);
                } else {
                    sha256 = checksumInSteps();
                }
            } catch (StoreAccessException e) {
                throw e;
            } catch (IOException e) {
                failure = unreadable(e);
            }
        }

        /** Takes both checksums of each step while it is in the cache, and reads it first unless the file is held. */
        private String checksumInSteps() throws IOException {
            long size = file.size();
            ByteBuffer checksums =
                    ByteBuffer.allocate(Math.toIntExact(Math.ceilDiv(size, BLOCK_BYTES) * Integer.BYTES));
            digest.reset();
            for (long at = 0; at < size; at += STEP_BYTES) {
                MemorySegment step = buffer.bytes().asSlice(isHeldWhole() ? at : 0, Math.min(STEP_BYTES, size - at));
                if (!isHeldWhole()) {
                    context.store.read(file, at, step);
                }
                checksums.put(BlockChecksums.checksums(step));
                digest.update(step.asByteBuffer());
            }
            blocks = new BlockChecksums(checksums.flip());
            return Sha256.hex(digest);
        }
    }

    interface Visitor<T> {
        void visit(T item, Fetched fetched) throws IOException;
    }

    /** How further reads of a file compare, after two reads have differed. */
    enum Stability {
        /** They agree with the earlier read, so the later one was a glitch. */
        AS_BEFORE,
        /** They agree with the later read, so the earlier one was wrong or the content has changed since. */
        AS_LATER,
        UNSTABLE
    }

    InputReader(TaskContext context, Consumer<String> beforeFile) {
        this.context = context;
        this.beforeFile = beforeFile;
    }

    /** Hands over each item's bytes in order. They are valid only during that call. */
    <T> void forEach(List<T> items, Function<T, StoredFile> files, Visitor<T> visitor) throws IOException {
        if (items.isEmpty()) {
            return;
        }
        context.writeProbe.requireWritable();
        context.buffers.requireRoom(heldBytes(items.stream()
                .map(files)
                .max(Comparator.comparingLong(StoredFile::size))
                .orElseThrow()));
        // A file's buffer may be twice its size.
        ReadAhead ahead = ReadAhead.forPath(files.apply(items.getFirst()).path())
                .within(context.budgetBytes / 2)
                .withSlowStart();
        try (Buffers.Lender buffers = context.buffers.new Lender()) {
            ahead.forEach(
                    items,
                    item -> files.apply(item).size(),
                    item -> fetch(files.apply(item), buffers),
                    (item, fetched) -> {
                        try (fetched) {
                            begin(fetched.file());
                            count(fetched);
                            visitor.visit(item, fetched);
                        }
                    });
        }
        currentFile = null;
    }

    /** Announces that a file is about to be parsed. */
    void begin(StoredFile file) {
        currentFile = file.path();
        beforeFile.accept(currentFile);
    }

    /** Counts a file of which some bytes were fetched as {@link FileBlocks}. */
    void end(long bytes) {
        filesRead++;
        bytesRead += bytes;
        currentFile = null;
    }

    /** Reads the same file again, and returns why it could not, if so. */
    @Nullable
    Refusal fetchAgain(Fetched fetched) throws IOException {
        fetched.fill();
        count(fetched);
        return fetched.failure();
    }

    /** The file's SHA-256. */
    String checksum(Fetched fetched) throws IOException {
        if (fetched.sha256 != null) {
            return fetched.sha256;
        }
        return fetched.file.size() > STEP_BYTES
                ? fetched.checksumInSteps()
                : Sha256.hex(digest, fetched.buffer.bytes());
    }

    /** Reads a file that has given two different checksums twice more. The content is then the last read's. */
    Stability stability(Fetched fetched, String before, String later) throws IOException {
        String third = fetchAgain(fetched) == null ? checksum(fetched) : "";
        if (fetchAgain(fetched) != null || !checksum(fetched).equals(third)) {
            return Stability.UNSTABLE;
        }
        if (third.equals(before)) {
            return Stability.AS_BEFORE;
        }
        return third.equals(later) ? Stability.AS_LATER : Stability.UNSTABLE;
    }

    static Refusal unstable(StoredFile file) {
        return new Refusal(
                Code.FILE_UNSTABLE, file.path() + ": the store gave different contents for the same version");
    }

    long filesRead() {
        return filesRead;
    }

    long bytesRead() {
        return bytesRead;
    }

    @Nullable
    String currentFile() {
        return currentFile;
    }

    private void count(Fetched fetched) {
        if (fetched.failure() == null) {
            filesRead++;
            bytesRead += fetched.file().size();
        }
    }

    private Fetched fetch(StoredFile file, Buffers.Lender buffers) throws IOException {
        Fetched fetched = new Fetched(file, buffers.take(heldBytes(file)));
        try {
            fetched.fill();
            return fetched;
        } catch (StoreAccessException e) {
            fetched.close();
            throw e;
        }
    }

    /** A file that is too large for memory needs no copy on disk if the system's own cache can give it again. */
    private long heldBytes(StoredFile file) throws IOException {
        String path = file.path();
        boolean streamed = file.size() > STEP_BYTES
                && !context.buffers.fitsInMemory(file.size())
                && !Stores.isRemote(path)
                && context.store
                        .fuseMount(path.substring(0, path.lastIndexOf('/') + 1))
                        .isEmpty();
        return streamed ? STEP_BYTES : file.size();
    }

    static Refusal unreadable(IOException failure) {
        Code code = failure instanceof FileChangedException ? Code.FILE_CHANGED : Code.FILE_UNREADABLE;
        return new Refusal(code, String.valueOf(failure.getMessage()));
    }
}
