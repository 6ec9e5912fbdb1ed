package shardproof.log.raft.admission;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one peer. A new one is free of gRPC's and TCP's back-off, which grow to minutes, but costs both
 * nodes a TLS handshake. On a busy machine that outlasts a request, and to begin anew each time would finish none. So each
 * connection that stays silent is given twice as long as the last.
 */
final class PeerChannel {
    private static final Duration SHORTEST_PATIENCE = Duration.ofSeconds(3);
    private static final Duration LONGEST_PATIENCE = Duration.ofSeconds(12);

    private final Stopwatch silence = Stopwatch.createUnstarted();
    private Duration patience = SHORTEST_PATIENCE;
    private Duration roundTrip = Duration.ZERO;
    private @Nullable ManagedChannel channel;
    private Duration lastTook = Duration.ZERO;
    private long drops;

    synchronized ManagedChannel get(Supplier<ManagedChannel> dial) {
        if (channel == null) {
            channel = dial.get();
            silence.reset().start();
        }
        return channel;
    }

    synchronized long drops() {
        return drops;
    }

    /** A moving average over the requests that were answered. */
    synchronized Duration roundTrip() {
        return roundTrip;
    }

    synchronized void answered(Duration took) {
        // One late answer shows a handshake, or the end of a pause or a partition. It takes two to show a slow peer.
        roundTrip = roundTrip.plus(Comparators.min(took, lastTook)).dividedBy(2);
        lastTook = took;
        silence.reset().start();
        patience = SHORTEST_PATIENCE;
    }

    synchronized void timedOut(ManagedChannel used) {
        if (used.equals(channel)) {
            overdue();
        }
    }

    synchronized void overdue() {
        if (channel != null && silence.elapsed().compareTo(patience) > 0) {
            patience = Comparators.min(patience.multipliedBy(2), LONGEST_PATIENCE);
            drop();
        }
    }

    synchronized void failed(ManagedChannel used) {
        if (used.equals(channel)) {
            drop();
        }
    }

    synchronized void drop() {
        if (channel != null) {
            channel.shutdownNow();
            channel = null;
            drops++;
        }
    }
}
