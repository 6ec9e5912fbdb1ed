package shardproof.control;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import shardproof.store.FileChangedException;
import shardproof.store.FolderIdentity;
import shardproof.store.Listing;
import shardproof.store.Place;
import shardproof.store.Replication;
import shardproof.store.Retention;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;

/** The local store, with a record of the input that was read, and with steps that a test slips in between. */
public final class WatchedStore implements Store {
    /** The files whose reads are said to have matched a checksum of the store's. */
    public volatile Predicate<String> keepsChecksum = _ -> false;

    private final Store store;
    private final Queue<String> reads = new ConcurrentLinkedQueue<>();
    private final Queue<String> confirmations = new ConcurrentLinkedQueue<>();
    private final Set<String> uncached = ConcurrentHashMap.newKeySet();
    private final Queue<Hook> hooks = new ConcurrentLinkedQueue<>();
    private final Map<String, byte[]> rotten = new ConcurrentHashMap<>();

    /** For a folder, the one of which it is a mount. */
    public final Map<String, String> mounts = new ConcurrentHashMap<>();

    /** The files that this machine does not see, as if their volume were not mounted. */
    public volatile Predicate<String> hides = _ -> false;

    public final Map<String, Instant> expiries = new ConcurrentHashMap<>();
    public final Set<String> synced = ConcurrentHashMap.newKeySet();
    public volatile @Nullable String fuseMount;

    /** The folders that are said to lie in memory. */
    public final Set<String> inMemory = ConcurrentHashMap.newKeySet();

    /** Takes the place of the one that the store derives. */
    public volatile @Nullable Place place;

    /** The same for single folders. */
    public final Map<String, Place> places = new ConcurrentHashMap<>();

    public volatile boolean deletesNothing;

    public volatile Replication replication = Replication.SPARES;

    /** As if this machine had neither the folders nor keys. */
    public volatile boolean abstains;

    public WatchedStore() {
        this(Stores.open(Map.of()));
    }

    public WatchedStore(Store store) {
        this.store = store;
    }

    public enum Moment {
        BEFORE_PLACE,
        BEFORE_LISTING,
        AFTER_LISTING,
        BEFORE_STATUS,
        BEFORE_READ,
        AFTER_READ,
        BEFORE_EVIDENCE_READ,
        /** Of a whole object or a part. */
        BEFORE_WORK_READ,
        AFTER_WRITE,
        BEFORE_DELETE
    }

    public interface Step {
        void run() throws IOException;
    }

    private record Hook(Moment moment, String pathPart, AtomicInteger countdown, boolean repeats, Step step) {}

    /** Takes the step the {@code nth} time from now, counted from 1, that a path with {@code pathPart} gets there. A read that only confirms another does not count. */
    public void once(Moment moment, String pathPart, int nth, Step step) {
        hooks.add(new Hook(moment, pathPart, new AtomicInteger(nth), false, step));
    }

    public void always(Moment moment, String pathPart, Step step) {
        hooks.add(new Hook(moment, pathPart, new AtomicInteger(1), true, step));
    }

    /** Gives other bytes of the same length for a file from now on, while its version stays the same. */
    public void rot(String path, byte[] content) {
        rotten.put(path, content);
    }

    public void behave() {
        hooks.clear();
        rotten.clear();
    }

    /** The input files that were read only to confirm the read before, once for each time. */
    public List<String> confirmations() {
        return List.copyOf(confirmations);
    }

    /** The input files that were read since the last call, without the {@link #confirmations}. */
    public List<String> takeReads() {
        List<String> taken = new ArrayList<>(reads);
        reads.clear();
        return taken;
    }

    @Override
    public Listing listing() {
        Listing listing = store.listing();
        return (folder, range, visitor) -> {
            reach(Moment.BEFORE_LISTING, folder);
            listing.visit(folder, range, file -> hides.test(file.path()) || visitor.test(file));
            reach(Moment.AFTER_LISTING, folder);
        };
    }

    @Override
    public boolean lacks(String folder) throws IOException {
        return store.lacks(folder);
    }

    @Override
    public Place place(String folder) throws IOException {
        reach(Moment.BEFORE_PLACE, folder);
        Place given = places.getOrDefault(folder, place);
        return given != null ? given : store.place(folder);
    }

    @Override
    public boolean isSetUpFor(String folder) throws IOException {
        return !abstains && store.isSetUpFor(folder);
    }

    @Override
    public FolderIdentity identify(String folder) throws IOException {
        return store.identify(mounts.getOrDefault(folder, folder));
    }

    @Override
    public Optional<String> fuseMount(String folder) {
        return Optional.ofNullable(fuseMount);
    }

    @Override
    public Optional<String> memoryMount(String folder) {
        return Optional.of(folder).filter(inMemory::contains);
    }

    @Override
    public void uncache(StoredFile file) {
        uncached.add(file.path());
    }

    @Override
    public void sync(String folder) {
        synced.add(folder);
    }

    @Override
    public Replication replication(String folder, String mirror) {
        return replication;
    }

    @Override
    public Retention retention(String folder) {
        return file -> {
            reach(Moment.BEFORE_STATUS, file.path());
            return expiries.get(file.path());
        };
    }

    @Override
    public void read(StoredFile file, MemorySegment into) throws IOException {
        boolean confirms = uncached.remove(file.path());
        reach(Moment.BEFORE_READ, file.path(), !confirms);
        if (hides.test(file.path())) {
            throw new FileChangedException(file.path());
        }
        store.read(file, into);
        byte[] other = rotten.get(file.path());
        if (other != null) {
            into.copyFrom(MemorySegment.ofArray(other));
        }
        (confirms ? confirmations : reads).add(file.path());
        reach(Moment.AFTER_READ, file.path(), !confirms);
    }

    @Override
    public Optional<Checked> readChecked(StoredFile file, MemorySegment into, ReadListener listener)
            throws IOException {
        read(file, into);
        listener.fetched(file.size());
        Optional.ofNullable(expiries.get(file.path())).ifPresent(listener::expiresAt);
        return Optional.of(new Checked(Optional.empty())).filter(_ -> keepsChecksum.test(file.path()));
    }

    @Override
    public byte[] read(String path, long offset, int length) throws IOException {
        reach(Moment.BEFORE_WORK_READ, path);
        return store.read(path, offset, length);
    }

    @Override
    public byte[] read(String path) throws IOException {
        reach(Moment.BEFORE_EVIDENCE_READ, path);
        reach(Moment.BEFORE_WORK_READ, path);
        return store.read(path);
    }

    /** No test cuts the power, so none waits for the disk. */
    @Override
    public void write(String path, MemorySegment content, Durability durability) throws IOException {
        store.write(path, content, Durability.CACHED);
        reach(Moment.AFTER_WRITE, path);
    }

    @Override
    public void delete(String path) throws IOException {
        reach(Moment.BEFORE_DELETE, path);
        if (!deletesNothing) {
            store.delete(path);
        }
    }

    /** It outlives the services that a test starts and stops, and holds nothing open. */
    @Override
    public void close() {}

    private void reach(Moment moment, String path) throws IOException {
        reach(moment, path, true);
    }

    private void reach(Moment moment, String path, boolean counts) throws IOException {
        for (Hook hook : hooks) {
            if (hook.moment == moment
                    && path.contains(hook.pathPart)
                    && (hook.repeats || (counts && hook.countdown.decrementAndGet() == 0))) {
                hook.step.run();
            }
        }
    }
}
