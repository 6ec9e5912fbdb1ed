package shardproof.store.local;

import java.lang.foreign.MemorySegment;

/** Tells the system how memory outside the heap is used. On other platforms than Linux on x86-64 it does nothing. */
public final class MemoryAdvice {
    private static final int PAGE_BYTES = 4096;
    private static final int MADV_DONTNEED = 4;

    private MemoryAdvice() {}

    /** Gives back all pages that lie wholly within the memory, whose content is lost. It stays usable. */
    public static void discard(MemorySegment memory) {
        advise(memory, MADV_DONTNEED);
    }

    static void advise(MemorySegment memory, int advice) {
        long head = Math.floorMod(-memory.address(), PAGE_BYTES);
        long bytes = (memory.byteSize() - head) & -PAGE_BYTES;
        if (bytes > 0 && memory.isNative() && FileCalls.hasSystemCalls()) {
            Linux.advise(memory.asSlice(head, bytes), advice);
        }
    }
}
