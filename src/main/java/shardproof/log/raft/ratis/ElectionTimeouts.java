package shardproof.log.raft.ratis;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Decides when a node calls an election, how long it waits for votes, and when a leader gives up. Ratis draws each such timeout between the
 * shortest and the longest, on the thread that then waits. It also derives the heartbeats' pace from the shortest, which
 * must stay, since the followers' timeouts may not have grown. Only the thread's name tells these uses apart.
 */
final class ElectionTimeouts implements DivisionProperties {
    private static final Duration POLL = Duration.ofMillis(100);

    /**
     * How long a leader stays without word from a majority. No answer rests on this, since a majority confirms each. It is
     * as long as a commit may take, so that a follower's hitch on a busy machine ends no term.
     */
    private static final Duration LEADER_PATIENCE = RatisSettings.commitTimeout(0);

    /** What a thread's shortest timeout was extended by. Its longest must not fall below it meanwhile. */
    private static final ThreadLocal<Duration> DRAWING = new ThreadLocal<>();

    private final DivisionProperties settings;
    private volatile Duration extra = Duration.ZERO;
    private volatile BooleanSupplier mayStand = () -> true;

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

    void standOnlyIf(BooleanSupplier condition) {
        mayStand = condition;
    }

    void extendBy(Duration time) {
        extra = time;
    }

    Duration extra() {
        return extra;
    }

    @Override
    public int minRpcTimeoutMs() {
        String thread = Thread.currentThread().getName();
        if (thread.endsWith("-FollowerState")) {
            awaitLeaveToStand();
        } else if (!thread.contains("-LeaderElection")) {
            return settings.minRpcTimeoutMs();
        }
        Duration drawn = extra;
        DRAWING.set(drawn);
        return settings.minRpcTimeoutMs() + (int) drawn.toMillis() / 2;
    }

    @Override
    public TimeDuration minRpcTimeout() {
        return settings.minRpcTimeout();
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        Duration drawn = DRAWING.get();
        DRAWING.remove();
        return drawn == null
                ? RatisSettings.millis(LEADER_PATIENCE.plus(extra).toMillis())
                : settings.maxRpcTimeout().add(drawn.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return settings.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return settings.rpcSlownessTimeout();
    }

    /** Ratis ends a follower's timer by an interrupt. */
    private void awaitLeaveToStand() {
        try {
            while (!mayStand.getAsBoolean()) {
                Thread.sleep(POLL);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
