package shardproof.store.local;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.io.MoreFiles;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BiFunction;
import shardproof.common.AtomicFiles;
import shardproof.store.FileChangedException;
import shardproof.store.FolderIdentity;
import shardproof.store.Listing;
import shardproof.store.Place;
import shardproof.store.Retention;
import shardproof.store.Store;
import shardproof.store.StoredFile;

/** Files on this machine. */
public final class LocalStore implements Store {
    /** A second read takes steps that a disk serves well, and that stay in a core's cache. */
    private static final int STEP_BYTES = 512 << 10;

    /** For less, a direct read saves nothing, and would wait until a new file is written back. */
    private static final int LEAST_DIRECT_BYTES = 128 << 10;

    private final FileCalls calls;
    private final Deque<MemorySegment> idleSteps = new ConcurrentLinkedDeque<>();

    public LocalStore() {
        this(FileCalls.forThisMachine());
    }

    LocalStore(FileCalls calls) {
        this.calls = calls;
    }

    @Override
    public Listing listing() {
        return new LocalListing(calls);
    }

    @Override
    public boolean lacks(String folder) throws IOException {
        return Files.notExists(LocalPaths.of(folder));
    }

    @Override
    public Place place(String folder) throws IOException {
        try {
            String real = LocalPaths.resolve(folder);
            return Place.ofVolumes(Volumes.of(real));
        } catch (IOException e) {
            throw LocalPaths.explain(folder, e);
        }
    }

    @Override
    public FolderIdentity identify(String folder) throws IOException {
        try {
            return Mounts.read().identify(LocalPaths.resolve(folder));
        } catch (IOException e) {
            throw LocalPaths.explain(folder, e);
        }
    }

    @Override
    public Optional<String> fuseMount(String folder) throws IOException {
        return findMount(folder, Mounts::fuseMount);
    }

    @Override
    public Optional<String> memoryMount(String folder) throws IOException {
        return findMount(folder, Mounts::memoryMount);
    }

    private static Optional<String> findMount(String folder, BiFunction<Mounts, String, Optional<String>> search)
            throws IOException {
        try {
            return search.apply(Mounts.read(), LocalPaths.resolve(folder));
        } catch (IOException e) {
            throw LocalPaths.explain(folder, e);
        }
    }

    @Override
    public void uncache(StoredFile file) {
        try {
            calls.uncache(file.path());
        } catch (IOException e) {
            // The read that follows meets the same failure, and knows what it means.
        }
    }

    /** A file system has no rules that delete files. What lies behind a FUSE mount may, so the gate refuses those. */
    @Override
    public Retention retention(String folder) {
        return Retention.FOR_GOOD;
    }

    @Override
    public void sync(String folder) throws IOException {
        try {
            for (String top : Mounts.read().tops(LocalPaths.resolve(folder))) {
                if (Files.isDirectory(LocalPaths.of(top))) {
                    calls.sync(top);
                }
            }
        } catch (IOException e) {
            throw LocalPaths.explain(folder, e);
        }
    }

    @Override
    public void read(StoredFile file, MemorySegment into) throws IOException {
        read(file, 0, into);
    }

    @Override
    public void read(StoredFile file, long offset, MemorySegment into) throws IOException {
        if (!file.regular()) {
            throw new IOException(file.path() + ": not a regular file");
        }
        boolean intact;
        try {
            intact = calls.readIfListed(file, offset, into);
        } catch (IOException e) {
            if (!isReplaced(file)) {
                throw LocalPaths.explain(file.path(), e);
            }
            intact = false;
        }
        if (!intact) {
            throw new FileChangedException(file.path());
        }
    }

    @Override
    public boolean readsAs(StoredFile file, EarlierRead earlier) throws IOException {
        MemorySegment room = requireNonNullElseGet(idleSteps.poll(), LocalStore::newStep);
        try {
            boolean direct = true;
            long offset = 0;
            do {
                MemorySegment step = room.asSlice(0, Math.min(STEP_BYTES, file.size() - offset));
                if (direct && !readDirectly(file, offset, room, step.byteSize())) {
                    direct = false;
                    uncache(file);
                }
                if (!direct) {
                    read(file, offset, step);
                }
                if (!earlier.match(offset, step)) {
                    return false;
                }
                offset += STEP_BYTES;
            } while (offset < file.size());
            return true;
        } finally {
            idleSteps.push(room);
        }
    }

    private boolean readDirectly(StoredFile file, long offset, MemorySegment room, long length) {
        return file.regular() && file.size() >= LEAST_DIRECT_BYTES && calls.readDirectly(file, offset, room, length);
    }

    private static MemorySegment newStep() {
        ByteBuffer memory = ByteBuffer.allocateDirect(STEP_BYTES + FileCalls.DIRECT_ALIGNMENT);
        return MemorySegment.ofBuffer(memory.alignedSlice(FileCalls.DIRECT_ALIGNMENT))
                .asSlice(0, STEP_BYTES);
    }

    @Override
    public byte[] read(String path, long offset, int length) throws IOException {
        Path file = LocalPaths.of(path);
        byte[] content = new byte[length];
        try (FileChannel channel = FileChannel.open(file)) {
            if (FileChannels.fill(channel, offset, MemorySegment.ofArray(content))) {
                return content;
            }
        } catch (IOException e) {
            throw LocalPaths.explain(path, e);
        }
        throw new EOFException(path + ": shorter than " + (offset + length) + " bytes");
    }

    @Override
    public byte[] read(String path) throws IOException {
        Path file = LocalPaths.of(path);
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw LocalPaths.explain(path, e);
        }
    }

    @Override
    public void write(String path, MemorySegment content, Durability durability) throws IOException {
        Path target = LocalPaths.of(path);
        try {
            AtomicFiles.replace(target, draft -> {
                try (FileChannel channel = create(draft)) {
                    FileChannels.write(channel, content);
                    if (durability == Durability.SYNCED) {
                        channel.force(true);
                    }
                }
            });
            if (durability == Durability.SYNCED) {
                FileChannels.syncFoldersAbove(target);
            }
        } catch (IOException e) {
            throw LocalPaths.explain(path, e);
        }
    }

    @Override
    public void delete(String path) throws IOException {
        Path file = LocalPaths.of(path);
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw LocalPaths.explain(path, e);
        }
    }

    @Override
    public boolean rename(String path, String newPath) throws IOException {
        Path target = LocalPaths.of(newPath);
        try {
            MoreFiles.createParentDirectories(target);
            Files.move(LocalPaths.of(path), target, StandardCopyOption.ATOMIC_MOVE);
            return true;
        } catch (NoSuchFileException | AtomicMoveNotSupportedException e) {
            return false;
        } catch (IOException e) {
            throw LocalPaths.explain(path, e);
        }
    }

    @Override
    public void close() {}

    /** Whether the path is known to lead to another version now. A disk or a file server that fails shows no change. */
    private boolean isReplaced(StoredFile file) {
        try {
            return !calls.stat(file.path()).isListedAs(file);
        } catch (IOException e) {
            return e instanceof NoSuchFileException || e instanceof NotDirectoryException;
        }
    }

    private static FileChannel create(Path file) throws IOException {
        Path folder = requireNonNull(file.getParent());
        if (!Files.isDirectory(folder)) {
            Files.createDirectories(folder);
        }
        return FileChannel.open(file, CREATE_NEW, WRITE);
    }
}
