package shardproof.store.local;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import shardproof.store.StoredFile;

/**
 * What listing and reading need from the operating system. An absent entry is a {@link NoSuchFileException}, and
 * callers add the path to any failure, with {@link LocalPaths#explain}.
 */
interface FileCalls {
    int DIRECT_ALIGNMENT = 4096;

    /** The system calls save about a third of the CPU time on tiny files, but are tested on one platform only. */
    static boolean hasSystemCalls() {
        return System.getProperty("os.name").equals("Linux")
                && System.getProperty("os.arch").equals("amd64");
    }

    static FileCalls forThisMachine() {
        return hasSystemCalls() ? new LinuxCalls() : new NioCalls();
    }

    /** Follows links. */
    Folder openFolder(String path) throws IOException;

    /** Describes a link itself, not its target. */
    Inode stat(String path) throws IOException;

    /**
     * Fills {@code into} from {@code offset}. Returns false if any byte could be of another version than was listed.
     *
     * @throws java.io.EOFException if the listed version ends first
     */
    boolean readIfListed(StoredFile file, long offset, MemorySegment into) throws IOException;

    /**
     * The same straight from the device, which costs a sixth of the CPU time of filling the cache anew. The offset, and
     * the address and size of {@code room}, are multiples of {@link #DIRECT_ALIGNMENT}. It fills {@code length} bytes.
     *
     * @return false also if this platform or the file system has no such reads
     */
    default boolean readDirectly(StoredFile file, long offset, MemorySegment room, long length) {
        return false;
    }

    /** Drops the file's clean pages from the system's cache, if this platform can. */
    default void uncache(String path) throws IOException {}

    /** Writes to the disk all that lies below the folder, on the folder's own file system at least. */
    void sync(String folder) throws IOException;

    /** An open folder, which only the thread that opened it may use. Names are UTF-8. */
    interface Folder extends AutoCloseable {
        /** Gives every entry but the two dots. */
        void read(EntrySink sink) throws IOException;

        /** Anything but a folder, a link to one included, is a {@link java.nio.file.NotDirectoryException}. */
        Folder open(byte[] name) throws IOException;

        Inode stat(byte[] name) throws IOException;

        @Override
        void close();
    }

    /** Takes a name in a folder, and must make no file call. */
    interface EntrySink {
        /** {@code wasFolder} is false also where the file system does not tell. */
        void accept(byte[] bytes, int offset, int length, boolean wasFolder) throws IOException;
    }
}
