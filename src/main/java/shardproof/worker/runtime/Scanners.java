package shardproof.worker.runtime;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import shardproof.scan.RowScanner;

/**
 * The scanners of all of a worker's jobs, busy and idle, within one budget. A new scanner takes the place of an idle
 * one of another job, so there are never more than were once busy together.
 */
public final class Scanners {
    /** What a scanner holds outside the readers' own budget: each column's batch, and its small buffers. */
    private static final long COLUMN_BYTES = 48 << 10;

    private static final long BASE_BYTES = 1 << 20;

    private final long budgetBytes;

    /** The one that was used last comes first. */
    private final Deque<Idle> idle = new ArrayDeque<>();

    private long chargedBytes;

    interface Factory {
        RowScanner create() throws IOException;
    }

    private record Idle(Pool pool, RowScanner scanner) {}

    public Scanners(long heapBytes) {
        budgetBytes = heapBytes / 4;
    }

    /** The scanners of one revision of a job. */
    final class Pool {
        private final long bytes;
        private final Factory factory;

        Pool(int columns, Factory factory) {
            bytes = BASE_BYTES + columns * COLUMN_BYTES;
            this.factory = factory;
        }

        /** Waits while the busy scanners leave no room, so the caller must hold none. */
        RowScanner borrow() throws IOException {
            RowScanner reused = reuseOrCharge(this);
            if (reused != null) {
                return reused;
            }
            try {
                return factory.create();
            } catch (IOException | RuntimeException | Error e) {
                refund(bytes);
                throw e;
            }
        }

        void giveBack(RowScanner scanner) {
            keep(new Idle(this, scanner));
        }

        /** Frees this job's idle scanners. */
        public void clear() {
            free(each -> each.pool == this);
        }
    }

    /** Frees every idle scanner. */
    public void clear() {
        free(_ -> true);
    }

    /** Returns null once a new scanner is paid for. One is allowed whatever it takes. */
    private synchronized @Nullable RowScanner reuseOrCharge(Pool pool) throws InterruptedIOException {
        while (true) {
            for (Iterator<Idle> all = idle.iterator(); all.hasNext(); ) {
                Idle next = all.next();
                if (next.pool == pool) {
                    all.remove();
                    return next.scanner;
                }
            }
            if (!idle.isEmpty()) {
                close(idle.removeLast());
            }
            if (chargedBytes == 0 || chargedBytes + pool.bytes <= budgetBytes) {
                chargedBytes += pool.bytes;
                return null;
            }
            try {
                if (idle.isEmpty()) {
                    wait();
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted");
            }
        }
    }

    private synchronized void keep(Idle given) {
        if (given.scanner.isSound()) {
            idle.addFirst(given);
        } else {
            close(given);
        }
        notifyAll();
    }

    private synchronized void free(Predicate<Idle> which) {
        idle.stream().filter(which).forEach(this::close);
        idle.removeIf(which);
    }

    private void close(Idle dropped) {
        refund(dropped.pool.bytes);
        dropped.scanner.close();
    }

    private synchronized void refund(long bytes) {
        chargedBytes -= bytes;
        notifyAll();
    }
}
