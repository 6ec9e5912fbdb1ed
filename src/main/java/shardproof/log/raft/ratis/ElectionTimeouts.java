package shardproof.log.raft.ratis;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Election timeouts that grow with the round trips to the peers, as TCP's retransmission timeout does. Ratis's are fixed,
 * so on an overloaded machine every vote comes too late, term after term.
 */
final class ElectionTimeouts implements DivisionProperties {
    private static final int ROUND_TRIPS = 8;
    private static final double MAX_FACTOR = 4;
    private static final Duration HALF_LIFE = Duration.ofSeconds(10);

    private final DivisionProperties fixed;
    private final BooleanSupplier leads;
    private final Stopwatch sincePeak;
    private double peakFactor;

    ElectionTimeouts(DivisionProperties fixed, BooleanSupplier leads, Ticker ticker) {
        this.fixed = fixed;
        this.leads = leads;
        sincePeak = Stopwatch.createStarted(ticker);
    }

    /** Ratis asks for its timeouts at each use, but has no setting that replaces the object which it asks. */
    static ElectionTimeouts install(RaftServer.Division division) {
        var timeouts = new ElectionTimeouts(
                division.properties(), () -> division.getInfo().isLeader(), Ticker.systemTicker());
        try {
            Field field = division.getClass().getDeclaredField("divisionProperties");
            field.setAccessible(true);
            field.set(division, timeouts);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis keeps its timeouts elsewhere", e);
        }
        return timeouts;
    }

    synchronized void observe(Duration roundTrip) {
        double wanted = (double) ROUND_TRIPS * roundTrip.toMillis() / fixed.minRpcTimeoutMs();
        peakFactor = Math.clamp(wanted, factor(), MAX_FACTOR);
        sincePeak.reset().start();
    }

    /** A leader sends heartbeats at half of this, and its followers may have seen no delay. */
    @Override
    public TimeDuration minRpcTimeout() {
        return leads.getAsBoolean() ? fixed.minRpcTimeout() : scaled(fixed.minRpcTimeoutMs());
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        return scaled(fixed.maxRpcTimeoutMs());
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return fixed.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return fixed.rpcSlownessTimeout();
    }

    private TimeDuration scaled(int millis) {
        return TimeDuration.valueOf(Math.round(millis * factor()), TimeUnit.MILLISECONDS);
    }

    private synchronized double factor() {
        return Math.max(1, peakFactor * Math.pow(0.5, (double) sincePeak.elapsed().toMillis() / HALF_LIFE.toMillis()));
    }
}
