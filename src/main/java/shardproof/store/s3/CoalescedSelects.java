package shardproof.store.s3;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Interrupt coalescing for an event loop. While many requests are in flight, the loop looks at its sockets and its queue at
 * fixed intervals, and nothing wakes it in between. Each wake-up would take a core from a scan, and each small read costs
 * an acknowledgement (journal/coalescing-wake-ups.md).
 */
final class CoalescedSelects implements SelectStrategy {
    /** The requests of the whole process. */
    static final AtomicInteger IN_FLIGHT = new AtomicInteger();

    /** With fewer, the process is waiting for their answers. */
    private static final int MANY_REQUESTS = 16;

    private static final long INTERVAL_NANOS = Integer.getInteger("p.nap", 2000) * 1000L;

    private long dueNanos = System.nanoTime();

    @Override
    public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
        if (Thread.currentThread().isVirtual()) {
Thread.yield();
}
if (IN_FLIGHT.get() < MANY_REQUESTS || INTERVAL_NANOS == 0) {
            return hasTasks ? selectNow.get() : SELECT;
        }
        LockSupport.parkNanos(dueNanos - System.nanoTime());
        dueNanos = System.nanoTime() + INTERVAL_NANOS;
        return selectNow.get();
    }
}
