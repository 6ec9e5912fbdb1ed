package shardproof.store;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** Stands for the servers whose tables are sources. A table has a place and a path as a folder has, but no files. */
final class DatabaseFolders implements Store {

    @Override
    public Place place(String folder) {
        return Place.ofServer(folder.substring(0, folder.indexOf('/', folder.indexOf("://") + "://".length())));
    }

    @Override
    public Listing listing() {
        return (folder, _, _) -> {
            throw noFiles(folder);
        };
    }

    @Override
    public void read(StoredFile file, MemorySegment into) throws IOException {
        throw noFiles(file.path());
    }

    @Override
    public byte[] read(String path, long offset, int length) throws IOException {
        throw noFiles(path);
    }

    @Override
    public byte[] read(String path) throws IOException {
        throw noFiles(path);
    }

    @Override
    public void write(String path, MemorySegment content, Durability durability) throws IOException {
        throw noFiles(path);
    }

    @Override
    public void delete(String path) throws IOException {
        throw noFiles(path);
    }

    @Override
    public void close() {}

    private static IOException noFiles(String path) {
        return new IOException(path + ": lies in a database, which has no files");
    }
}
