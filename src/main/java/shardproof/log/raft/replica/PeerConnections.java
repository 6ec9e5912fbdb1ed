package shardproof.log.raft.replica;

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

/** Replaces Ratis's connections to a peer that has gone silent or come back, since Ratis does neither in good time. */
final class PeerConnections {
    private final ReplicaConfig config;
    private final Peers peers;
    private final Map<String, Long> dropsWhenHeard = new HashMap<>();
    private final Set<String> away = new HashSet<>();
    private final Set<String> hungUpOn = new HashSet<>();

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
                ratis.reconnect(peer);
            }
        }
    }
}
