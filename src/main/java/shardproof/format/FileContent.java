package shardproof.format;

import java.lang.foreign.MemorySegment;

/** A file's bytes, in memory or fetched as they are asked for. */
public interface FileContent {
    static FileContent of(MemorySegment file) {
        return new InMemory(file);
    }

    long size();

    /** Whether all of the file is meant to be read. If not, it is not checked for read-back faults. */
    boolean isWhole();

    /** Some bytes within the file's size, valid until the next call. A failed fetch throws an unchecked exception. */
    MemorySegment slice(long offset, long length);

    record InMemory(MemorySegment bytes) implements FileContent {
        @Override
        public long size() {
            return bytes.byteSize();
        }

        @Override
        public boolean isWhole() {
            return true;
        }

        @Override
        public MemorySegment slice(long offset, long length) {
            return bytes.asSlice(offset, length);
        }
    }
}
