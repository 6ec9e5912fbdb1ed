package shardproof.log.raft.ratis;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Lets the longest election timeout grow while Ratis runs. The shortest stays, since Ratis reads the two one after the
 * other, and must never find them crossed.
 */
final class ElectionTimeouts implements DivisionProperties {
    private final DivisionProperties settings;
    private volatile TimeDuration extra = TimeDuration.ZERO;

    private ElectionTimeouts(DivisionProperties settings) {
        this.settings = settings;
    }

    static ElectionTimeouts install(RaftServer.Division division) {
        var timeouts = new ElectionTimeouts(division.properties());
        RatisInternals.set(division, "divisionProperties", timeouts);
        // Until this is false, Ratis reads the settings instead.
        ((AtomicBoolean) RatisInternals.get(division, "firstElectionSinceStartup")).set(false);
        return timeouts;
    }

    void extendBy(Duration time) {
        extra = TimeDuration.valueOf(time.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public TimeDuration minRpcTimeout() {
        return settings.minRpcTimeout();
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        return settings.maxRpcTimeout().add(extra);
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return settings.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return settings.rpcSlownessTimeout();
    }
}
