package shardproof.worker.runtime;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * How many scans a worker takes on: as few as keep its cores busy. Scans share the cores, so each further one slows the
 * others, and a slow machine that had taken its fill would end minutes after the rest (journal/where-the-time-goes.md).
 *
 * <p>It samples which scans could run, and not the processor's load, which says nothing under a quota or beside other programs.
 */
public final class ScanLimit {
    public static final Duration SAMPLE_GAP = Duration.ofMillis(50);

    /** So many scans for each core should be able to run, so that a core rarely finds none. */
    private static final double RUNNABLE_PER_SLOT = 1.4;

    /** The weight of one sample, which averages over about a second. */
    private static final double SAMPLE_WEIGHT = 0.05;

    /** The share of its time that a scan is taken to run at least. */
    private static final double LEAST_SHARE = 0.1;

    private final int slots;
    private final AtomicInteger taken = new AtomicInteger();
    private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
    private volatile double runnableShare = 1;

    public ScanLimit(int slots) {
        this.slots = slots;
    }

    /** Counts a scan from now until what this returns has run it. */
    public Runnable take(Runnable scan) {
        taken.incrementAndGet();
        return () -> {
            threads.add(Thread.currentThread());
            try {
                scan.run();
            } finally {
                threads.remove(Thread.currentThread());
                taken.decrementAndGet();
            }
        };
    }

    /** How many more it should take now. */
    public int room() {
        return Math.max(0, (int) Math.ceil(RUNNABLE_PER_SLOT * slots / runnableShare) - taken.get());
    }

    /** For one thread to call, about once in each {@link #SAMPLE_GAP} in which there is no room. */
    public void sample() {
        int all = 0;
        int runnable = 0;
        for (Thread thread : threads) {
            all++;
            runnable += thread.getState() == Thread.State.RUNNABLE ? 1 : 0;
        }
        if (all > 0) {
            runnableShare =
                    Math.max(LEAST_SHARE, runnableShare + SAMPLE_WEIGHT * ((double) runnable / all - runnableShare));
        }
    }
}
