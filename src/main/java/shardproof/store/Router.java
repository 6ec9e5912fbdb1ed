package shardproof.store;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/** Sends each path to its back end: the local disk, or S3 through the profile that the path's folder has. */
final class Router implements Store {
    private final Store local;
    private final Connector connector;

    /** Reaches the profiles that are not connected yet too. */
    private final IntConsumer sharers;

    /** Shared with every view, and filled on first use: a local run needs no AWS settings, and loads no SDK. */
    private final Map<Optional<String>, Store> remoteByProfile;

    private final Map<String, String> profileByFolder;
    private final boolean isView;

    interface Connector {
        Store connect(Optional<String> profile) throws IOException;
    }

    Router(Store local, Connector connector, IntConsumer sharers) {
        this.sharers = sharers;
        this.local = local;
        this.connector = connector;
        remoteByProfile = new ConcurrentHashMap<>();
        profileByFolder = Map.of();
        isView = false;
    }

    private Router(Router base, Map<String, String> profiles) {
        local = base.local;
        connector = base.connector;
        sharers = base.sharers;
        remoteByProfile = base.remoteByProfile;
        profileByFolder = new HashMap<>(base.profileByFolder);
        profileByFolder.putAll(profiles);
        isView = true;
    }

    @Override
    public Store withProfiles(Map<String, String> profiles) {
        return new Router(this, profiles);
    }

    @Override
    public Listing listing() {
        Map<Store, Listing> listings = new ConcurrentHashMap<>();
        return new Listing() {
            @Override
            public void visit(String folder, PathRange range, Predicate<StoredFile> visitor) throws IOException {
                listingOf(folder).visit(folder, range, visitor);
            }

            @Override
            public void visitWithFolders(
                    String folder, PathRange range, Predicate<StoredFile> visitor, Consumer<String> folders)
                    throws IOException {
                listingOf(folder).visitWithFolders(folder, range, visitor, folders);
            }

            @Override
            public void visitWithStorage(String folder, PathRange range, BiPredicate<StoredFile, Storage> visitor)
                    throws IOException {
                listingOf(folder).visitWithStorage(folder, range, visitor);
            }

            @Override
            public List<BlindSpot> blindSpots(
                    String folder,
                    PathRange range,
                    List<String> shown,
                    Predicate<String> matters,
                    Predicate<String> suspects)
                    throws IOException {
                return listingOf(folder).blindSpots(folder, range, shown, matters, suspects);
            }

            private Listing listingOf(String folder) throws IOException {
                Store store = storeOfFolder(folder);
                return Stores.isDatabase(folder) ? store.listing() : listings.computeIfAbsent(store, Store::listing);
            }
        };
    }

    @Override
    public Optional<StoredFile> findUnlisted(String path) throws IOException {
        return storeOf(path).findUnlisted(path);
    }

    @Override
    public boolean lacks(String folder) throws IOException {
        return storeOf(folder).lacks(folder);
    }

    @Override
    public Place place(String folder) throws IOException {
        return isService(folder)
                ? Place.ofEndpoint(URI.create(folder))
                : storeOfFolder(folder).place(folder);
    }

    @Override
    public boolean isSetUpFor(String folder) throws IOException {
        return isService(folder) || storeOfFolder(folder).isSetUpFor(folder);
    }

    @Override
    public FolderIdentity identify(String folder) throws IOException {
        return storeOfFolder(folder).identify(folder);
    }

    @Override
    public Optional<String> fuseMount(String folder) throws IOException {
        return storeOfFolder(folder).fuseMount(folder);
    }

    @Override
    public Optional<String> memoryMount(String folder) throws IOException {
        return storeOfFolder(folder).memoryMount(folder);
    }

    @Override
    public Retention retention(String folder) throws IOException {
        return storeOfFolder(folder).retention(folder);
    }

    @Override
    public Replication replication(String folder, String mirror) throws IOException {
        return storeOfFolder(folder).replication(folder, mirror);
    }

    @Override
    public boolean isReplica(StoredFile file) throws IOException {
        return storeOf(file.path()).isReplica(file);
    }

    @Override
    public boolean needsRestore(StoredFile file) throws IOException {
        return storeOf(file.path()).needsRestore(file);
    }

    @Override
    public Map<String, String> sign(String folder, URI url, String service) throws IOException {
        return storeOfFolder(folder).sign(folder, url, service);
    }

    @Override
    public void uncache(StoredFile file) throws IOException {
        storeOf(file.path()).uncache(file);
    }

    @Override
    public void sync(String folder) throws IOException {
        storeOfFolder(folder).sync(folder);
    }

    @Override
    public Map<String, String> throttling() {
        Map<String, String> notices = new TreeMap<>();
        remoteByProfile.values().forEach(remote -> notices.putAll(remote.throttling()));
        return notices;
    }

    @Override
    public void shareRequestsAmong(int processes) {
        sharers.accept(processes);
    }

    @Override
    public Optional<ReadCost> readCost(StoredFile file) throws IOException {
        return storeOf(file.path()).readCost(file);
    }

    @Override
    public List<Latency> latencies() {
        return remoteByProfile.values().stream()
                .flatMap(remote -> remote.latencies().stream())
                .toList();
    }

    @Override
    public void read(StoredFile file, MemorySegment into) throws IOException {
        var _ = readChecked(file, into, _ -> {});
    }

    @Override
    public Optional<Checked> readChecked(StoredFile file, MemorySegment into, ReadListener listener)
            throws IOException {
        if (into.byteSize() != file.size()) {
            throw new IllegalArgumentException(
                    file.path() + ": " + file.size() + " bytes cannot fill " + into.byteSize());
        }
        return storeOf(file.path()).readChecked(file, into, listener);
    }

    @Override
    public boolean readsAs(StoredFile file, EarlierRead earlier) throws IOException {
        return storeOf(file.path()).readsAs(file, earlier);
    }

    @Override
    public Optional<Checked> copyChecked(StoredFile file, Copy copy) throws IOException {
        return storeOf(file.path()).copyChecked(file, copy);
    }

    @Override
    public void read(StoredFile file, long offset, MemorySegment into) throws IOException {
        Objects.checkFromIndexSize(offset, into.byteSize(), file.size());
        storeOf(file.path()).read(file, offset, into);
    }

    @Override
    public byte[] read(String path, long offset, int length) throws IOException {
        return storeOf(path).read(path, offset, length);
    }

    @Override
    public byte[] read(String path) throws IOException {
        return storeOf(path).read(path);
    }

    @Override
    public void write(String path, MemorySegment content, Durability durability) throws IOException {
        storeOf(path).write(path, content, durability);
    }

    @Override
    public void writeOnce(String path, MemorySegment content) throws IOException {
        storeOf(path).writeOnce(path, content);
    }

    @Override
    public boolean rename(String path, String newPath) throws IOException {
        return storeOf(path).rename(path, newPath);
    }

    @Override
    public void deleteOnce(String path) throws IOException {
        storeOf(path).deleteOnce(path);
    }

    @Override
    public void delete(String path) throws IOException {
        storeOf(path).delete(path);
    }

    @Override
    public void close() {
        if (!isView) {
            remoteByProfile.values().forEach(Store::close);
        }
    }

    /** A catalog has a place as a folder has, but no files. */
    private static boolean isService(String path) {
        return path.startsWith("http://") || path.startsWith("https://");
    }

    private Store storeOfFolder(String folder) throws IOException {
        if (!folder.endsWith("/")) {
            throw new IllegalArgumentException(folder + ": a folder's path ends in a slash");
        }
        return storeOf(folder);
    }

    private Store storeOf(String path) throws IOException {
        if (!Stores.isRemote(path)) {
            return Stores.isDatabase(path) ? new DatabaseFolders() : local;
        }
        Optional<String> profile = profileOf(path);
        Store remote = remoteByProfile.get(profile);
        return remote != null ? remote : connect(profile);
    }

    private Optional<String> profileOf(String path) {
        for (int end = path.lastIndexOf('/');
                end >= 0 && !profileByFolder.isEmpty();
                end = path.lastIndexOf('/', end - 1)) {
            String profile = profileByFolder.get(path.substring(0, end + 1));
            if (profile != null) {
                return Optional.of(profile);
            }
        }
        return Optional.empty();
    }

    private Store connect(Optional<String> profile) throws IOException {
        synchronized (remoteByProfile) {
            Store remote = remoteByProfile.get(profile);
            if (remote == null) {
                remote = connector.connect(profile);
                remoteByProfile.put(profile, remote);
            }
            return remote;
        }
    }
}
