package shardproof.input.table;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;
import shardproof.format.FileContent;
import shardproof.input.InputException;
import shardproof.input.RangedContent;
import shardproof.store.Listing;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.workstore.ReadAhead;

/**
 * One look at a table's folder: it turns the names in the metadata into files with versions, and reads those.
 *
 * @param root ends in a slash
 * @param reads all that has been read through this look, on any thread
 */
public record TableFolder(Store store, Listing listing, String root, Set<Read> reads) {
    /** Metadata that is held in memory whole may be no larger. */
    private static final int MAX_READ_BYTES = 1 << 30;

    private static final long WHOLE_BYTES = Math.min(16 << 20, MetadataBudget.PROCESS.heapBytes() / 32);

    /** A listing passes over this many other files before it starts again at the next wanted one: one page of S3. */
    private static final int REMOTE_GAP_FILES = 1000;

    private static final int LOCAL_GAP_FILES = 16;

    private static final Pattern S3_SCHEMES = Pattern.compile("^s3[an]://");
    private static final Pattern FILE_SCHEME = Pattern.compile("^file:(//(localhost)?)?(?=/)");

    /** Some bytes of a file, as they were read. */
    public record Read(StoredFile file, long offset, long length, String sha256) {}

    public TableFolder(Store store, Listing listing, String root) {
        this(store, listing, root, ConcurrentHashMap.newKeySet());
    }

    /** The same look, which has read nothing yet. */
    public TableFolder unread() {
        return new TableFolder(store, listing, root);
    }

    /** Whether each of these reads still finds the same version and bytes. It repeats none that this look has made. */
    public boolean readsAs(Collection<Read> earlier) throws IOException {
        List<Read> open = earlier.stream().filter(each -> !reads.contains(each)).toList();
        Map<String, StoredFile> found = find(Lists.transform(open, each -> each.file.path()));
        if (!open.stream().allMatch(each -> each.file.equals(found.get(each.file.path())))) {
            return false;
        }
        ReadAhead.forPath(root)
                .forEach(open, Read::length, each -> read(each.file, each.offset, each.length), (_, _) -> {});
        return reads.containsAll(open);
    }

    /** The store's path for a location as engines spell it. A file outside the folder could be the source's own. */
    public String pathOf(String location) throws InputException {
        String path = inStore(location);
        if (!path.startsWith(root)) {
            throw TableFaults.unsupported(
                    root, "the table names " + location + ", which lies outside it, as in a clone or a moved table");
        }
        int inside = root.length() - 1;
        if (path.indexOf("/../", inside) >= 0 || path.indexOf("/./", inside) >= 0 || path.indexOf("//", inside) >= 0) {
            throw TableFaults.unsupported(
                    root, "the table names " + location + ", whose dots or empty names engines read in several ways");
        }
        return path;
    }

    /** A location as stores spell it, wherever it lies. */
    public static String inStore(String location) {
        return location.startsWith("file:")
                ? FILE_SCHEME.matcher(location).replaceFirst("")
                : S3_SCHEMES.matcher(location).replaceFirst(Stores.S3_SCHEME);
    }

    /** The files in a range of one of the table's folders. */
    public List<StoredFile> list(String folder, PathRange range) throws IOException {
        List<StoredFile> files = new ArrayList<>();
        listing.visit(folder, range, files::add);
        return files;
    }

    public @Nullable StoredFile find(String path) throws IOException {
        return find(List.of(path)).get(path);
    }

    /** The files that exist, by their paths. It takes at most one request for each, and one for a thousand neighbours. */
    public Map<String, StoredFile> find(Collection<String> paths) throws IOException {
        Map<String, StoredFile> found = new HashMap<>();
        List<String> sorted = paths.stream().sorted(PathRange.FOLDER_ORDER).toList();
        Set<String> wanted = new HashSet<>(sorted);
        for (String path : sorted) {
            if (wanted.contains(path)) {
                findFrom(path, sorted.getLast(), wanted, found);
            }
        }
        return found;
    }

    /** A file that the metadata names, and that has not been looked up. */
    public static StoredFile named(String path, long size) {
        return new StoredFile(path, size, "", true);
    }

    /** Looks up {@link #named} files, which must exist with their sizes. */
    public List<StoredFile> locate(List<StoredFile> named) throws IOException {
        Map<String, StoredFile> found = find(Lists.transform(named, StoredFile::path));
        List<StoredFile> files = new ArrayList<>();
        for (StoredFile file : named) {
            files.add(require(found, file.path(), file.size()));
        }
        return files;
    }

    /** A file that the metadata names, with the size that it gives, or any if that is negative. */
    public StoredFile require(Map<String, StoredFile> found, String path, long size) throws IOException {
        StoredFile file = found.get(path);
        if (file == null) {
            for (int slash = path.indexOf('/', root.length()); slash >= 0; slash = path.indexOf('/', slash + 1)) {
                requireRegular(find(path.substring(0, slash)));
            }
            // Engines list nothing, so they read a file that only the listing lacks.
            file = store.findUnlisted(path)
                    .orElseThrow(() -> TableFaults.damaged(path, "the table names this file, but it is missing"));
        }
        requireRegular(file);
        if (size >= 0 && file.size() != size) {
            throw TableFaults.damaged(path, "it has " + file.size() + " bytes, and the table says " + size);
        }
        return file;
    }

    public static void requireRegular(@Nullable StoredFile file) throws InputException {
        if (file != null && !file.regular()) {
            throw TableFaults.unsupported(
                    file.path(),
                    "is a symbolic link or another special file, which is never followed. Put a copy of its target in its place");
        }
    }

    public StoredFile require(String path, long size) throws IOException {
        return require(find(List.of(path)), path, size);
    }

    public byte[] read(StoredFile file) throws IOException {
        byte[] bytes = allocate(file, file.size());
        store.read(file, MemorySegment.ofArray(bytes));
        return noted(file, 0, bytes);
    }

    /** Reads whichever version is there by now, of a file that writers keep replacing and that decides no row. */
    public byte[] readLatest(StoredFile file) throws IOException {
        requireRoom(file, file.size());
        return store.read(file.path());
    }

    public byte[] read(StoredFile file, long offset, long length) throws IOException {
        if (offset < 0 || length < 0 || length > file.size() - offset) {
            throw TableFaults.damaged(file.path(), "it ends before the part that the table names");
        }
        byte[] bytes = allocate(file, length);
        store.read(file, offset, MemorySegment.ofArray(bytes));
        return noted(file, offset, bytes);
    }

    /** A Parquet file of the metadata, of which a large one is fetched in ranges. */
    public FileContent content(StoredFile file) throws IOException {
        return file.size() <= WHOLE_BYTES
                ? FileContent.of(MemorySegment.ofArray(read(file)))
                : new RangedContent(file.size(), (offset, length) -> read(file, offset, length));
    }

    private byte[] noted(StoredFile file, long offset, byte[] bytes) {
        reads.add(new Read(file, offset, bytes.length, Sha256.hex(bytes)));
        return bytes;
    }

    private static byte[] allocate(StoredFile file, long length) throws InputException {
        requireRoom(file, length);
        return new byte[(int) length];
    }

    private static void requireRoom(StoredFile file, long length) throws InputException {
        if (length > MAX_READ_BYTES) {
            throw TableFaults.unsupported(
                    file.path(), "metadata of more than " + MAX_READ_BYTES + " bytes is not read");
        }
        MetadataBudget.PROCESS.require(file.path(), length, "have an engine expire snapshots and rewrite the metadata");
    }

    /**
     * Settles the first wanted path, and as many more as follow it closely. It lists from the root, so that neighbouring
     * folders share a request, and no symbolic link leads out of the table.
     */
    private void findFrom(String first, String last, Set<String> wanted, Map<String, StoredFile> found)
            throws IOException {

        String justBefore = first.substring(0, first.offsetByCodePoints(first.length(), -1));
        int mostGap = Stores.isRemote(root) ? REMOTE_GAP_FILES : LOCAL_GAP_FILES;
        int[] gap = {0};
        PathRange range = new PathRange(
                justBefore.length() > root.length() ? justBefore : null,
                PathRange.precedes(first, last) ? last : first);
        listing.visit(root, range, file -> {
            boolean isWanted = wanted.remove(file.path());
            if (isWanted) {
                found.put(file.path(), file);
            }
            gap[0] = isWanted ? 0 : gap[0] + 1;
            return gap[0] <= mostGap || !PathRange.precedes(first, file.path());
        });
        wanted.remove(first);
    }
}
