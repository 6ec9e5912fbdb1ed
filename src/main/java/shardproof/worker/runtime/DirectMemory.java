package shardproof.worker.runtime;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import shardproof.store.local.HugePages;
import shardproof.store.local.MemoryAdvice;

/** Memory outside the heap, kept for reuse by its size. Only a collection frees what is not kept, which can take minutes, so its pages are given back at once. */
final class DirectMemory {
    /** The JVM allows as much direct memory as heap, in all, so every job must draw on the same pool. */
    static final DirectMemory SHARED = new DirectMemory(Runtime.getRuntime().maxMemory() / 4);

    private final long idleLimitBytes;
    private final Map<Long, Deque<MemorySegment>> idle = new ConcurrentHashMap<>();
    private final AtomicLong idleBytes = new AtomicLong();

    /** Large buffers without their pages. They serve again, since their addresses would pile up until a collection. */
    private final Map<Long, Deque<MemorySegment>> emptied = new ConcurrentHashMap<>();

    DirectMemory(long idleLimitBytes) {
        this.idleLimitBytes = idleLimitBytes;
    }

    MemorySegment take(long capacity) {
        return take(capacity, capacity);
    }

    /** The smallest idle memory that has room, or else new memory. Capacities are powers of two. */
    MemorySegment takeAtLeast(long capacity) {
        return take(capacity, Math.max(capacity, idleLimitBytes));
    }

    private MemorySegment take(long capacity, long mostCapacity) {
        for (long size = capacity; size <= mostCapacity; size *= 2) {
            MemorySegment reused = idle(size).poll();
            if (reused != null) {
                idleBytes.addAndGet(-size);
                return reused;
            }
        }
        makeRoom(capacity);
        if (HugePages.suit(capacity)) {
            MemorySegment empty = emptied(capacity).poll();
            return empty != null ? empty : HugePages.allocate(capacity);
        }
        // An arena would clear the memory in a Java loop, byte by byte until that is compiled.
        return MemorySegment.ofBuffer(ByteBuffer.allocateDirect(Math.toIntExact(capacity)));
    }

    void giveBack(MemorySegment memory) {
        if (idleBytes.get() + memory.byteSize() <= idleLimitBytes) {
            idleBytes.addAndGet(memory.byteSize());
            idle(memory.byteSize()).push(memory);
        } else {
            drop(memory);
        }
    }

    /** Lets go of other sizes, or those of files long past would fill the pool for good. */
    private void makeRoom(long capacity) {
        for (Deque<MemorySegment> other : idle.values()) {
            MemorySegment dropped;
            while (idleBytes.get() + capacity > idleLimitBytes && (dropped = other.pollLast()) != null) {
                idleBytes.addAndGet(-dropped.byteSize());
                drop(dropped);
            }
        }
    }

    private void drop(MemorySegment memory) {
        MemoryAdvice.discard(memory);
        if (HugePages.suit(memory.byteSize())) {
            emptied(memory.byteSize()).push(memory);
        }
    }

    private Deque<MemorySegment> emptied(long capacity) {
        return emptied.computeIfAbsent(capacity, _ -> new ConcurrentLinkedDeque<>());
    }

    private Deque<MemorySegment> idle(long capacity) {
        return idle.computeIfAbsent(capacity, _ -> new ConcurrentLinkedDeque<>());
    }
}
