package shardproof.store.local;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import shardproof.store.StoredFile;

/** File calls on open descriptors, so that a path which is moved meanwhile cannot mislead them. */
final class LinuxCalls implements FileCalls {
    @Override
    public Folder openFolder(String path) throws IOException {
        Linux linux = Linux.ofThread();
        return new OpenFolder(linux, linux.openFolder(Linux.NO_FOLDER, LocalPaths.bytes(path), true));
    }

    @Override
    public Inode stat(String path) throws IOException {
        return Linux.ofThread().stat(Linux.NO_FOLDER, LocalPaths.bytes(path));
    }

    @Override
    public boolean readIfListed(StoredFile file, long offset, MemorySegment into) throws IOException {
        try {
            // A pipe may have taken the file's place, and would keep an open that waits for ever.
            return readIfListed(file, offset, into, false);
        } catch (Linux.BusyException e) {
            return stat(file.path()).isListedAs(file) && readIfListed(file, offset, into, true);
        }
    }

    /** The version is asked of the open file, so the bytes are that very inode's, whatever happens to its path. */
    private static boolean readIfListed(StoredFile file, long offset, MemorySegment into, boolean mayWait)
            throws IOException {
        Linux linux = Linux.ofThread();
        int descriptor = linux.openFile(LocalPaths.bytes(file.path()), mayWait);
        try {
            if (!linux.stat(descriptor).isListedAs(file)) {
                return false;
            }
            boolean filled = linux.fill(descriptor, offset, into);
            return linux.stat(descriptor).confirmsRead(file, filled);
        } finally {
            linux.close(descriptor);
        }
    }

    @Override
    public boolean readDirectly(StoredFile file, long offset, MemorySegment room, long length) {
        Linux linux = Linux.ofThread();
        try {
            int descriptor = linux.openDirect(LocalPaths.bytes(file.path()));
            try {
                return linux.stat(descriptor).isListedAs(file)
                        && linux.read(descriptor, offset, room) == length
                        && linux.stat(descriptor).confirmsRead(file, true);
            } finally {
                linux.close(descriptor);
            }
        } catch (IOException e) {
            // The ordinary read that follows meets any real failure too, and knows what it means.
            return false;
        }
    }

    @Override
    public void uncache(String path) throws IOException {
        Linux linux = Linux.ofThread();
        int descriptor = linux.openFile(LocalPaths.bytes(path), false);
        try {
            linux.uncache(descriptor);
        } finally {
            linux.close(descriptor);
        }
    }

    @Override
    public void sync(String folder) throws IOException {
        Linux linux = Linux.ofThread();
        int descriptor = linux.openFolder(Linux.NO_FOLDER, LocalPaths.bytes(folder), true);
        try {
            linux.syncFileSystem(descriptor);
        } finally {
            linux.close(descriptor);
        }
    }

    private record OpenFolder(Linux linux, int descriptor) implements Folder {
        @Override
        public void read(EntrySink sink) throws IOException {
            linux.readFolder(descriptor, sink);
        }

        @Override
        public Folder open(byte[] name) throws IOException {
            return new OpenFolder(linux, linux.openFolder(descriptor, name, false));
        }

        @Override
        public Inode stat(byte[] name) throws IOException {
            return linux.stat(descriptor, name);
        }

        @Override
        public void close() {
            linux.close(descriptor);
        }
    }
}
