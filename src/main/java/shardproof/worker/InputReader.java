package shardproof.worker;

import static java.util.Objects.requireNonNull;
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

/** Fetches and checksums one task's input files, and counts them. A read that only confirms another is not counted. */
final class InputReader {

    /** So many bytes stay in a core's cache while they are checksummed. */
    private static final int STEP_BYTES = 32 * BLOCK_BYTES;

    /** A file is unstable unless two reads in a row agree within this many. */
    private static final int MOST_READS = 4;

    private final TaskContext context;
    private final Consumer<String> beforeFile;
    private long filesRead;
    private long bytesRead;
    private @Nullable String currentFile;

    /**
     * One read of a whole file. Its content is exactly what {@link #sha256} covers: either a private copy,
     * or for a large local file blocks that are read again and held to the hashes that they had then.
     */
    final class Fetched implements AutoCloseable {
        private final StoredFile file;
        private final Buffers.Buffer buffer;
        private final Queue<FileBlocks> opened = new ConcurrentLinkedQueue<>();
        private @Nullable Refusal failure;
        private @Nullable String sha256;
        private @Nullable BlockChecksums blocks;
        private @Nullable BlockHashes hashes;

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

        /** The file's SHA-256. */
        String sha256() throws IOException {
            if (sha256 == null) {
                sha256 = file.size() > STEP_BYTES ? checksumInSteps() : Sha256.hex(buffer.bytes());
            }
            return sha256;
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
            FileBlocks content = new FileBlocks(context, file, requireNonNull(hashes)::match, true);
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

        /** Reads the file, and if it is to be {@code confirmed}, until the store's checksum or the next read agrees. */
        private void fill(boolean confirmed) throws StoreAccessException {
            try {
                if (!read() && confirmed) {
                    confirm();
                }
            } catch (StoreAccessException e) {
                throw e;
            } catch (IOException e) {
                failure = unreadable(e);
            }
        }

        private void confirm() throws IOException {
            for (int reads = 2; reads <= MOST_READS; reads++) {
                String before = sha256();
                context.store.uncache(file);
                if (read() || sha256().equals(before)) {
                    return;
                }
            }
            failure = unstable(file);
        }

        /** Returns whether the bytes have matched a checksum that the store keeps. */
        private boolean read() throws IOException {
            sha256 = null;
            blocks = null;
            if (!isHeldWhole()) {
                sha256 = checksumInSteps();
                return false;
            }
            Optional<Store.Checked> checked = context.store.readChecked(file, buffer.bytes());
            sha256 = checked.flatMap(Store.Checked::sha256).orElse(null);
            return checked.isPresent();
        }

        /** Takes the checksums of each step while it is in the cache, and reads it first unless the file is held. */
        private String checksumInSteps() throws IOException {
            long size = file.size();
            ByteBuffer checksums =
                    ByteBuffer.allocate(Math.toIntExact(Math.ceilDiv(size, BLOCK_BYTES) * Integer.BYTES));
            MessageDigest digest = Sha256.digest();
            hashes = isHeldWhole() ? null : new BlockHashes(size);
            for (long at = 0; at < size; at += STEP_BYTES) {
                MemorySegment step = buffer.bytes().asSlice(isHeldWhole() ? at : 0, Math.min(STEP_BYTES, size - at));
                if (hashes != null) {
                    context.store.read(file, at, step);
                    hashes.note(at, step);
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

    InputReader(TaskContext context, Consumer<String> beforeFile) {
        this.context = context;
        this.beforeFile = beforeFile;
    }

    /**
     * Hands over each item's bytes in order, once the store's checksum or a second read has confirmed them. They are valid
     * only during that call.
     */
    <T> void forEachConfirmed(List<T> items, Function<T, StoredFile> files, Visitor<T> visitor) throws IOException {
        forEach(items, files, true, visitor);
    }

    /** The same after one read, for a caller that holds the bytes to the checksums of a scan. */
    <T> void forEach(List<T> items, Function<T, StoredFile> files, Visitor<T> visitor) throws IOException {
        forEach(items, files, false, visitor);
    }

    private <T> void forEach(List<T> items, Function<T, StoredFile> files, boolean confirmed, Visitor<T> visitor)
            throws IOException {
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
                    item -> fetch(files.apply(item), confirmed, buffers),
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

    /** Whether a file holds the bytes that a scan has recorded. One read that differs is not believed. */
    boolean isAsScanned(Fetched fetched, String sha256) throws IOException {
        if (fetched.failure() == null && !fetched.sha256().equals(sha256)) {
            context.store.uncache(fetched.file());
            fetched.fill(true);
            count(fetched);
        }
        return fetched.failure() == null && fetched.sha256().equals(sha256);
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

    private Fetched fetch(StoredFile file, boolean confirmed, Buffers.Lender buffers) throws IOException {
        Fetched fetched = new Fetched(file, buffers.take(heldBytes(file)));
        try {
            fetched.fill(confirmed);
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
