package shardproof.store;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import shardproof.common.Code;

/**
 * Files in local folders or S3. A path is absolute ({@code /data/a}) or a URL ({@code s3://bucket/a}), never
 * percent-encoded; a folder's path ends in a slash. Stores are thread-safe and retry what can pass by themselves.
 * Each exception's message names the path and the cause. A {@link StoreAccessException} is never the file's fault, and
 * an absent bucket is a {@link NoSuchBucketException}.
 */
public interface Store extends AutoCloseable {
    /** Begins one look at the store. It sees every change that was complete before this call. */
    Listing listing();

    /** A file that a listing has left out, if a request for its name finds it. The kernel leaves out none. */
    default Optional<StoredFile> findUnlisted(String path) throws IOException {
        return Optional.empty();
    }

    /** Whether the folder is known not to exist. S3 has no folders, and knows that only of a bucket. */
    default boolean lacks(String folder) throws IOException {
        return false;
    }

    /** Where this node's settings and mounts lead the folder's path. It asks no store, and the folder need not exist. */
    default Place place(String folder) throws IOException {
        return Place.UNKNOWN;
    }

    /** Whether this node has keys for an S3 folder, or has a local one. If not, its {@link #place} may be a mere default. */
    default boolean isSetUpFor(String folder) throws IOException {
        return !lacks(folder);
    }

    /** Where the folder's files lie now. The folder need not exist. */
    default FolderIdentity identify(String folder) throws IOException {
        return new FolderIdentity(List.of(new FolderIdentity.Address("", folder)));
    }

    /** The mount point of a FUSE file system that holds the folder or lies below it. Its answers may be a cache's. */
    default Optional<String> fuseMount(String folder) throws IOException {
        return Optional.empty();
    }

    /** The mount point of a file system that holds the folder or lies below it, and that a restart empties. */
    default Optional<String> memoryMount(String folder) throws IOException {
        return Optional.empty();
    }

    /** Begins one look at when the store will delete the files below a folder. A store that does not say is not taken to keep them. */
    default Retention retention(String folder) throws IOException {
        throw new UnknownExpiryException(folder + ": the store does not say whether it will delete these files");
    }

    /** Whether the store repeats the deletion of a folder's files in {@code mirror}, which has its name in another bucket. */
    default Replication replication(String folder, String mirror) throws IOException {
        return Replication.SPARES;
    }

    /** Whether the store says that replication has made the file. */
    default boolean isReplica(StoredFile file) throws IOException {
        return false;
    }

    /** Tries whether a read fails until the file has been restored, where its storage class leaves that open. */
    default boolean needsRestore(StoredFile file) throws IOException {
        return false;
    }

    /** Drops this machine's cached copy of a file, where it can, so that the next read is no echo of the last. */
    default void uncache(StoredFile file) throws IOException {}

    /** Returns once every file that is below the folder now would outlast a power loss. */
    default void sync(String folder) throws IOException {}

    /**
     * This store, but reaching each of the given folders through an AWS profile of its own. The longest folder that
     * holds a path decides. The result shares this store's connections, is cheap to make, and needs no closing.
     */
    default Store withProfiles(Map<String, String> profileByFolder) {
        return this;
    }

    /** The headers that sign a GET for another service of the folder's provider, with the keys that read the folder. */
    default Map<String, String> sign(String folder, URI url, String service) throws IOException {
        throw new WorkerFaultException(
                Code.CREDENTIALS, folder + ": is not in S3, so it has no AWS keys to sign with; remove signAs");
    }

    /** By the URL of each bucket that has made this process wait in the last few seconds, the words for that. */
    default Map<String, String> throttling() {
        return Map.of();
    }

    /** Says how many processes share the operator's cap on requests, if there is one. */
    default void shareRequestsAmong(int processes) {}

    /** Asks without reading the file. It is empty for a store that charges nothing. */
    default Optional<ReadCost> readCost(StoredFile file) throws IOException {
        return Optional.empty();
    }

    /** For each bucket and kind of request that this process has lately had answered. */
    default List<Latency> latencies() {
        return List.of();
    }

    /**
     * Fills {@code into}, whose size is the file's, with the very version that was listed. Where the store keeps a
     * checksum of the file, the bytes match it.
     *
     * @throws FileChangedException if the file is gone, or any byte could be another version's
     */
    void read(StoredFile file, MemorySegment into) throws IOException;

    /**
     * A read that has matched the store's own checksum of the file.
     *
     * @param sha256 in hexadecimal, if that checksum is the file's SHA-256
     */
    record Checked(Optional<String> sha256) {}

    /** Hears what the answer to a read says of the file's future. */
    interface OutlookListener {
        /** Hears the name by which a {@link Keyring} knows the file's key, if the store tells it. */
        default void encryptedWith(String key) {}

        /** Hears when the store means to delete the file, if it announces that. */
        default void expiresAt(Instant time) {}
    }

    /** Hears what a read shows besides the file's bytes. */
    interface ReadListener extends OutlookListener {
        /** Hears, on any thread, of all bytes that arrive, also of those that have to be fetched again. */
        void fetched(long bytes);
    }

    /** The same as {@link #read(StoredFile, MemorySegment)}. The result is empty if the store keeps no checksum. */
    default Optional<Checked> readChecked(StoredFile file, MemorySegment into, ReadListener listener)
            throws IOException {
        read(file, into);
        listener.fetched(file.size());
        return Optional.empty();
    }

    /** What a caller has kept of an earlier read. */
    interface EarlierRead {
        /** Whether it gave these bytes at this offset. They are valid only during the call. */
        boolean match(long offset, MemorySegment bytes);
    }

    /**
     * Reads the listed version once more, past this machine's cache where it can, and says whether all of it matches. A
     * local file comes in order, in multiples of 64 KiB. A remote one comes in any pieces, on several threads.
     *
     * @throws FileChangedException as for any read
     */
    default boolean readsAs(StoredFile file, EarlierRead earlier) throws IOException {
        MemorySegment again = MemorySegment.ofArray(new byte[Math.toIntExact(file.size())]);
        uncache(file);
        read(file, again);
        return earlier.match(0, again);
    }

    /** A caller's copy of a file that is too large for its memory. */
    interface Copy extends OutlookListener {
        /** Makes the copy anew, from parts of the listed version. */
        void fill() throws IOException;

        /** Some of its bytes, valid until the next call. */
        MemorySegment slice(long offset, long length);
    }

    /** The same for a copy, which is filled again if it fails the store's checksum. */
    default Optional<Checked> copyChecked(StoredFile file, Copy copy) throws IOException {
        copy.fill();
        return Optional.empty();
    }

    /**
     * Fills {@code into} from {@code offset} of the very version that was listed. A store's checksum covers only a
     * whole file, so these bytes are not held to it.
     *
     * @throws FileChangedException as for a whole read
     */
    default void read(StoredFile file, long offset, MemorySegment into) throws IOException {
        MemorySegment whole = MemorySegment.ofArray(new byte[Math.toIntExact(file.size())]);
        read(file, whole);
        into.copyFrom(whole.asSlice(offset, into.byteSize()));
    }

    /**
     * Reads exactly {@code length} bytes of whatever version is there.
     *
     * @throws java.nio.file.NoSuchFileException if the file is absent
     * @throws java.io.EOFException if it is too short
     */
    byte[] read(String path, long offset, int length) throws IOException;

    /**
     * Reads a small file whole.
     *
     * @throws java.nio.file.NoSuchFileException if the file is absent
     */
    byte[] read(String path) throws IOException;

    /** Creates or replaces a file, and the folders above it. No reader sees part of it. */
    void write(String path, MemorySegment content, Durability durability) throws IOException;

    /** Removes a file, if it is there. */
    void delete(String path) throws IOException;

    /** Writes durably with a single attempt. If it returns, no request of it can still land; after a failure one may, at any later time. */
    default void writeOnce(String path, MemorySegment content) throws IOException {
        write(path, content, Durability.SYNCED);
    }

    /** Deletes with a single attempt. If it returns, no request of it can still land; after a failure one may, at any later time. */
    default void deleteOnce(String path) throws IOException {
        delete(path);
    }

    /**
     * Gives a file another name in one step, so that it has one of the two whatever fails.
     *
     * @return false if the store has no such step, or the file is absent
     */
    default boolean rename(String path, String newPath) throws IOException {
        return false;
    }

    @Override
    void close();

    /** Whether a write must outlast a power loss. */
    enum Durability {
        SYNCED,
        CACHED,
        /** Cached, and only for a path that is named by its content, since a second copy of the write may land late. */
        REPEATABLE
    }
}
