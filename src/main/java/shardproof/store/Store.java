package shardproof.store;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/**
 * Files in local folders or S3. A path is absolute ({@code /data/a}) or a URL ({@code s3://bucket/a}), never
 * percent-encoded; a folder's path ends in a slash. Stores are thread-safe and retry what can pass by themselves.
 * Each exception's message names the path and the cause. After a {@link StoreDownException}, ask again later.
 */
public interface Store extends AutoCloseable {
    /** Begins one look at the store. It sees every change that was complete before this call. */
    Listing listing();

    /** Whether the folder is known not to exist. A store that has only files, such as S3, never knows that. */
    default boolean lacks(String folder) throws IOException {
        return false;
    }

    /**
     * Fills {@code into}, whose size is the file's, with the very version that was listed.
     *
     * @throws FileChangedException if the file is gone, or any byte could be another version's
     */
    void read(StoredFile file, MemorySegment into) throws IOException;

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

    @Override
    void close();

    /** Whether a write must outlast a power loss. */
    enum Durability {
        SYNCED,
        CACHED
    }
}
