package shardproof.control.simulation;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import shardproof.store.FileChangedException;
import shardproof.store.Listing;
import shardproof.store.PathRange;
import shardproof.store.Place;
import shardproof.store.Retention;
import shardproof.store.Store;
import shardproof.store.StoredFile;

/** A store in memory. A listing is no snapshot: files may change between any two of its entries. */
public final class SimulationStore implements Store {
    /** Called before each access; it may change files, wait or fail. */
    volatile Hook hook = (access, path) -> {};

    /** Other bytes of the same length for one read of an input file, or null for the true ones. */
    public volatile Function<StoredFile, byte @Nullable []> misread = file -> null;

    /** Told of each read of an input file that fails or gives wrong bytes. */
    volatile Consumer<StoredFile> onBadRead = file -> {};

    /** Whether listings go on showing an overwritten input file as it was last read, as from a cache. */
    volatile boolean staleListings;

    /** Whether a worker is saying where it finds the folders, for which it asks nothing of a store like S3. */
    volatile boolean locating;

    private final NavigableMap<String, Held> lastRead = new ConcurrentSkipListMap<>();
    private final NavigableMap<String, Held> files = new ConcurrentSkipListMap<>();
    private final AtomicLong versions = new AtomicLong();

    enum Access {
        LIST,
        READ,
        WRITE,
        /** After the write. */
        WRITTEN,
        DELETE
    }

    interface Hook {
        void on(Access access, String path) throws IOException;
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Held(StoredFile file, byte[] bytes) {}

    /** Another store with the same files in the same versions, and without faults. */
    public SimulationStore copy() {
        var copy = new SimulationStore();
        copy.files.putAll(files);
        copy.versions.set(versions.get());
        return copy;
    }

    /** Returns the new version. Like the three methods below, it bypasses the hook. */
    public String put(String path, byte[] bytes) {
        String version = "v" + versions.incrementAndGet();
        files.put(path, new Held(new StoredFile(path, bytes.length, version, true), bytes));
        return version;
    }

    byte[] get(String path) throws NoSuchFileException {
        Held held = files.get(path);
        if (held == null) {
            throw new NoSuchFileException(path);
        }
        return held.bytes().clone();
    }

    public void remove(String path) {
        files.remove(path);
    }

    public List<String> paths(String folder) {
        return List.copyOf(files.subMap(folder, folder + Character.MAX_VALUE).keySet());
    }

    @Override
    public Place place(String folder) {
        return new Place("/input (ext4)");
    }

    @Override
    public Retention retention(String folder) {
        return _ -> null;
    }

    @Override
    public Listing listing() {
        return this::visit;
    }

    @Override
    public void read(StoredFile file, MemorySegment into) throws IOException {
        try {
            hook.on(Access.READ, file.path());
            Held held = files.get(file.path());
            if (held == null || !held.file().equals(file)) {
                throw new FileChangedException(file.path());
            }
            if (staleListings) {
                lastRead.put(file.path(), held);
            }
            byte[] wrong = misread.apply(file);
            if (wrong != null) {
                onBadRead.accept(file);
            }
            into.copyFrom(MemorySegment.ofArray(wrong != null ? wrong : held.bytes()));
        } catch (IOException e) {
            onBadRead.accept(file);
            throw e;
        }
    }

    @Override
    public byte[] read(String path, long offset, int length) throws IOException {
        byte[] bytes = read(path);
        if (offset + length > bytes.length) {
            throw new EOFException(path + ": too short");
        }
        return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
    }

    @Override
    public byte[] read(String path) throws IOException {
        hook.on(Access.READ, path);
        return get(path);
    }

    @Override
    public void write(String path, MemorySegment content, Durability durability) throws IOException {
        hook.on(Access.WRITE, path);
        put(path, content.toArray(JAVA_BYTE));
        hook.on(Access.WRITTEN, path);
    }

    @Override
    public void delete(String path) throws IOException {
        hook.on(Access.DELETE, path);
        remove(path);
    }

    @Override
    public void close() {}

    private void visit(String folder, PathRange range, Predicate<StoredFile> visitor) throws IOException {
        for (String last = folder; ; ) {
            hook.on(Access.LIST, last);
            Map.Entry<String, Held> next = files.higherEntry(last);
            if (next == null || !next.getKey().startsWith(folder)) {
                return;
            }
            last = next.getKey();
            if (range.mayHold(last)
                    && !visitor.test(
                            lastRead.getOrDefault(last, next.getValue()).file())) {
                return;
            }
        }
    }
}
