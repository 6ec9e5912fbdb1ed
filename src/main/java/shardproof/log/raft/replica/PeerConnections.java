package shardproof.log.raft.replica;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.admission.PeerState;
import shardproof.log.raft.admission.Peers;
import shardproof.log.raft.ratis.RatisServer;

/**
 * Replaces Ratis's connections to a peer that has gone silent or come back, or that answers only on another connection, as
 * when a firewall has forgotten Ratis's. Ratis does none of that in good time.
 */
final class PeerConnections {
    /** The first wait for a vote or for a silent follower. Each further one doubles, so that a slow peer gets its time. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final int MOST_DOUBLINGS = 3;
    private static final int ROUND_TRIPS = 8;

    private final ReplicaConfig config;
    private final Peers peers;
    private final Map<String, Long> dropsWhenHeard = new HashMap<>();
    private final Set<String> away = new HashSet<>();
    private final Set<String> hungUpOn = new HashSet<>();
    private final Map<String, Wait> waits = new HashMap<>();

    private record Wait(int doublings, Stopwatch lasted) {
        Wait(int doublings) {
            this(doublings, Stopwatch.createStarted());
        }
    }

    PeerConnections(ReplicaConfig config, Peers peers) {
        this.config = config;
        this.peers = peers;
    }

    void renew(RatisServer ratis, List<PeerState> states) {
        Set<String> heard = states.stream().map(PeerState::name).collect(Collectors.toSet());
        for (String peer : config.others()) {
            if (!heard.contains(peer)) {
                away.add(peer);
                // While one of its two connections to a follower fails, Ratis leaves every entry queued on the other.
                if (ratis.hasSilentFollower(peer) && hungUpOn.add(peer)) {
                    ratis.reconnect(peer);
                }
                continue;
            }
            long drops = peers.drops(peer);
            // A peer that answers on the same connection was only slow, and new handshakes would make it slower.
            boolean redialled = drops > dropsWhenHeard.getOrDefault(peer, 0L);
            boolean hungUp = hungUpOn.remove(peer);
            dropsWhenHeard.put(peer, drops);
            if (away.remove(peer) && (redialled || hungUp)) {
                waits.remove(peer);
                ratis.reconnect(peer);
            }
        }
        waits.keySet().retainAll(heard);
        for (PeerState peer : states) {
            // A node that has not reached its term refuses every vote, on any connection.
            if (ratis.hasSilentFollower(peer.name()) || (ratis.leader().isEmpty() && peer.hasReachedItsTerm())) {
                waitFor(peer.name(), ratis);
            } else {
                waits.remove(peer.name());
            }
        }
    }

    private void waitFor(String peer, RatisServer ratis) {
        Wait wait = waits.computeIfAbsent(peer, _ -> new Wait(0));
        Duration limit = PATIENCE.multipliedBy(1L << wait.doublings())
                .plus(peers.roundTrip().multipliedBy(ROUND_TRIPS));
        if (wait.lasted().elapsed().compareTo(limit) > 0) {
            waits.put(peer, new Wait(Math.min(wait.doublings() + 1, MOST_DOUBLINGS)));
            ratis.reconnect(peer);
        }
    }
}
