package shardproof.log.raft.ratis;

import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;

/**
 * Stands in for the thread that trims the cache of Ratis's log. The log joins that thread while it holds the lock that the
 * thread may be waiting for, and Ratis can close the log by itself, as when an entry fails.
 */
final class Evictor extends AwaitToRun {
    private static final String FIELD = "cacheEviction";

    private final AwaitToRun real;

    private Evictor(AwaitToRun real) {
        super("unused", () -> {});
        this.real = real;
    }

    static Evictor install(RaftLog log) {
        var evictor = new Evictor((AwaitToRun) RatisInternals.get(log, FIELD));
        RatisInternals.set(log, FIELD, evictor);
        return evictor;
    }

    /** Waits for the thread to end. The caller must not hold the log's lock. */
    void end() {
        real.close();
    }

    @Override
    public void signal() {
        real.signal();
    }

    @Override
    public void close() {
        Thread.startVirtualThread(this::end);
    }
}
