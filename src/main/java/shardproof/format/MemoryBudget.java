package shardproof.format;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;

/**
 * The heap that all readers of a process share. A reader waits for room before it starts a row group, in order of
 * arrival. If readers then outgrow the budget, one of them at a time may exceed it, so that some reader always finishes.
 */
public final class MemoryBudget {
    public static final MemoryBudget PROCESS =
            new MemoryBudget(Runtime.getRuntime().maxMemory());

    public final long heapBytes;

    /** The rest of the heap is for the workers' own buffers, for a reader that exceeds this, and for the collector. */
    private final long capacityBytes;

    private final SequencedSet<Account> idle = new LinkedHashSet<>();
    private final Deque<Account> queue = new ArrayDeque<>();
    private @Nullable Account overdrawn;
    private long chargedBytes;

    public MemoryBudget(long heapBytes) {
        this.heapBytes = heapBytes;
        capacityBytes = heapBytes / 8 * 3;
    }

    /** The most that one reader may hold. */
    public long readerLimitBytes() {
        return heapBytes / 2;
    }

    /** The fault of a file that needs more than a reader may hold. */
    public static FileFault heapTooSmall(long bytes, long heapBytes) {
        return FileFault.of(
                        Code.FILE_OVER_LIMIT,
                        "reading needs %d MiB at once, which a heap of %d MiB cannot spare; give the worker more memory",
                        bytes >> 20,
                        heapBytes >> 20)
                .ofThisMachine();
    }

    /** One reader's part of the budget. Between row groups it still pays for the arrays that the reader keeps. */
    public final class Account {
        private final Runnable dropKeptArrays;
        private long bytes;

        /** Other threads call {@code dropKeptArrays}, but only between {@link #leave} and {@link #enter}. */
        public Account(Runnable dropKeptArrays) {
            this.dropKeptArrays = dropKeptArrays;
        }

        /** Waits until there is room, or nobody else reads, and returns the bytes that the account now has. */
        public long enter(long wanted) {
            synchronized (MemoryBudget.this) {
                idle.remove(this);
                if (!queue.isEmpty() || !admits(wanted)) {
                    evict();
                    queue.add(this);
                    await(() -> queue.getFirst() == this && admits(wanted));
                    queue.removeFirst();
                }
                charge(Math.max(wanted, bytes));
                return bytes;
            }
        }

        /** Raises the account if there is room now. */
        public boolean tryGrow(long wanted) {
            synchronized (MemoryBudget.this) {
                boolean room = makeRoom(wanted - bytes);
                if (room) {
                    charge(wanted);
                }
                return room;
            }
        }

        public void grow(long wanted) {
            synchronized (MemoryBudget.this) {
                await(() -> makeRoom(wanted - bytes) || overdrawn == null || overdrawn == this);
                charge(wanted);
                overdrawn = chargedBytes > capacityBytes ? this : overdrawn;
            }
        }

        public void leave(long keptBytes) {
            synchronized (MemoryBudget.this) {
                overdrawn = overdrawn == this ? null : overdrawn;
                idle.add(this);
                charge(keptBytes);
            }
        }

        public void close() {
            synchronized (MemoryBudget.this) {
                idle.remove(this);
                evict();
            }
        }

        private boolean admits(long wanted) {
            return makeRoom(Math.max(0, wanted - bytes)) || chargedBytes == bytes;
        }

        private void evict() {
            dropKeptArrays.run();
            charge(0);
        }

        private void charge(long newBytes) {
            chargedBytes += newBytes - bytes;
            bytes = newBytes;
            MemoryBudget.this.notifyAll();
        }
    }

    private boolean makeRoom(long moreBytes) {
        while (chargedBytes + moreBytes > capacityBytes && !idle.isEmpty()) {
            idle.removeFirst().evict();
        }
        return chargedBytes + moreBytes <= capacityBytes;
    }

    /** An interrupt is kept for the caller: the wait ends soon anyway, when another reader finishes a row group. */
    private void await(BooleanSupplier condition) {
        boolean interrupted = false;
        while (!condition.getAsBoolean()) {
            try {
                wait();
            } catch (InterruptedException e) {
                interrupted = true;
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
