package shardproof.log.raft.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import shardproof.log.raft.admission.PeerState;
import shardproof.log.raft.admission.Peers;
import shardproof.log.raft.ratis.RatisServer;

/**
 * Replaces Ratis's connections to a peer that has gone silent or come back, or that answers only on another connection, as
 * when a firewall has forgotten Ratis's. Ratis does none of that in good time.
 */
final class PeerConnections {
    private static final int ROUND_TRIPS = 8;

    private final Peers peers;
    private final Map<String, Long> dropsWhenHeard = new HashMap<>();
    private final Set<String> away = new HashSet<>();
    private final Set<String> hungUpOn = new HashSet<>();
    private final Map<String, RedialTimer> forEntries = new HashMap<>();
    private final Map<String, RedialTimer> forVotes = new HashMap<>();

    PeerConnections(Peers peers) {
        this.peers = peers;
    }

    void renew(RatisServer ratis, PeerState own, List<PeerState> states) {
        Map<String, Long> received =
                states.stream().collect(Collectors.toMap(PeerState::name, PeerState::receivedBytes, Math::max));
        Set<String> heard = received.keySet();
        List<String> others = ratis.voters().besides(own.name());
        for (String peer : others) {
            forEntries.computeIfAbsent(peer, _ -> RedialTimer.forEntries(Ticker.systemTicker()));
            forVotes.computeIfAbsent(peer, _ -> RedialTimer.forVotes(Ticker.systemTicker()));
        }
        for (String peer : others) {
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
        for (String peer : others) {
            // Until both nodes have reached their terms, elections must fail on any connection.
            boolean couldVote =
                    states.stream().anyMatch(state -> state.name().equals(peer) && state.hasReachedItsTerm());
            long bytes = received.getOrDefault(peer, 0L);
            boolean entriesWait = isDue(forEntries, peer, heard.contains(peer) && ratis.hasSilentFollower(peer), bytes);
            boolean votesWait = isDue(
                    forVotes,
                    peer,
                    couldVote && own.hasReachedItsTerm() && ratis.leader().isEmpty(),
                    bytes);
            if (entriesWait || votesWait) {
                ratis.reconnect(peer);
            }
        }
    }

    private boolean isDue(Map<String, RedialTimer> timers, String peer, boolean unanswered, long receivedBytes) {
        return requireNonNull(timers.get(peer))
                .isDue(unanswered, peers.roundTrip().multipliedBy(ROUND_TRIPS), receivedBytes);
    }
}
