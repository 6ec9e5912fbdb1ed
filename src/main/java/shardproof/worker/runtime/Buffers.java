package shardproof.worker.runtime;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import shardproof.workstore.ReadAhead;

/**
 * Private room for input, so that the bytes that are checksummed are the bytes that are parsed. It is reused memory up
 * to a limit, and past that one of the {@link SpoolFiles}.
 */
public final class Buffers {
    private static final long LEAST_BYTES = 16 << 10;
    private static final long LARGE_BYTES = 8 << 20;

    private final Path folder;
    private final SpoolFiles spools;
    private final long memoryLimitBytes;

    /** Room that is given back by closing it. */
    public record Buffer(MemorySegment bytes, Runnable release) implements ReadAhead.Held {
        @Override
        public void close() {
            release.run();
        }
    }

    Buffers(Path spoolFolder, long memoryLimitBytes) {
        folder = spoolFolder;
        spools = new SpoolFiles(spoolFolder);
        this.memoryLimitBytes = memoryLimitBytes;
    }

    /**
     * One task's way to the buffers. It keeps the memory that came back last, which is in its core's cache and takes no
     * turn at the shared queues.
     */
    public final class Lender implements AutoCloseable {
        private final AtomicReference<@Nullable MemorySegment> kept = new AtomicReference<>();

        /** One large buffer at a time may be any idle one that has room, since fresh memory is slow to touch. */
        private final Semaphore oversized = new Semaphore(1);

        private volatile boolean closed;

        public Buffer take(long size) throws IOException {
            MemorySegment last = kept.getAndSet(null);
            long capacity = Long.highestOneBit(2 * Math.max(size, LEAST_BYTES) - 1);
            if (last != null && last.byteSize() == capacity) {
                return lend(last, size);
            }
            giveBack(last);
            if (!fitsInMemory(size)) {
                return spools.take(size);
            }
            if (capacity < LARGE_BYTES || !oversized.tryAcquire()) {
                return lend(DirectMemory.SHARED.take(capacity), size);
            }
            MemorySegment memory = DirectMemory.SHARED.takeAtLeast(capacity);
            return new Buffer(memory.asSlice(0, size), () -> {
                giveBack(memory);
                oversized.release();
            });
        }

        @Override
        public void close() {
            closed = true;
            giveBack(kept.getAndSet(null));
        }

        private Buffer lend(MemorySegment memory, long size) {
            return new Buffer(memory.asSlice(0, size), () -> {
                giveBack(kept.getAndSet(memory));
                // A fetch can outlive the task that has failed.
                if (closed) {
                    close();
                }
            });
        }
    }

    public boolean fitsInMemory(long size) {
        return size <= memoryLimitBytes;
    }

    public DiskCopy newCopy(long size) {
        return new DiskCopy(folder, size);
    }

    private static void giveBack(@Nullable MemorySegment memory) {
        if (memory != null) {
            DirectMemory.SHARED.giveBack(memory);
        }
    }

    /** Fails before a task has read anything, if the disk could not take its largest file. */
    public void requireRoom(long size) throws IOException {
        if (!fitsInMemory(size)) {
            spools.requireRoom(size);
        }
    }
}
