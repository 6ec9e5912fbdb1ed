package shardproof.cluster.http;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Semaphore;
import shardproof.api.Role;

/**
 * Keeps the JSON of workers, and that of readers, each to a part of the cores. Virtual threads run in turn and are never
 * preempted, so a burst of large tasks, results or jobs would otherwise hold up every other request.
 */
final class Bulkhead {
    private static final int QUARTER = Runtime.getRuntime().availableProcessors() / 4;

    private final Map<Role, Semaphore> coresByRole = Map.of(
            Role.WORKER, new Semaphore(Math.max(2, QUARTER), true),
            Role.READER, new Semaphore(Math.max(1, QUARTER), true));

    interface Work<T> {
        T get() throws IOException;
    }

    /** The work must only compute: one that waited for a socket would hold up all callers of its role. */
    <T> T compute(Role caller, Work<T> work) throws IOException {
        Semaphore cores = coresByRole.get(caller);
        if (cores == null) {
            return work.get();
        }
        cores.acquireUninterruptibly();
        try {
            return work.get();
        } finally {
            cores.release();
        }
    }
}
