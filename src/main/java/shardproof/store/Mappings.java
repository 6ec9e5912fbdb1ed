package shardproof.store;

import java.lang.foreign.MemorySegment;

/** Keeps a mapped file that is being stored from counting whole as the process's memory. */
public final class Mappings {
    private static final long RESIDENT_BYTES = 8 << 20;

    private Mappings() {}

    /** Is told of each piece that has been read, and now and then hands the pages of a mapped {@code content} back. */
    public static void passed(MemorySegment content, long offset, long bytes) {
        if (content.isMapped()
                && offset / RESIDENT_BYTES != (offset + bytes) / RESIDENT_BYTES
                && content.isAccessibleBy(Thread.currentThread())) {
            content.unload();
        }
    }
}
