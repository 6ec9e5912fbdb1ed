package shardproof.log.raft.admission;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import shardproof.log.raft.Membership;
import shardproof.log.raft.ReplicaConfig;

/**
 * Shows that a majority of the control nodes use this node's work store. Equal settings do not, since a mount may be
 * missing or an endpoint wrong, and a mark in a store that the others do not read protects nothing.
 */
final class SharedStoreCheck {
    private final Membership membership;
    private final MarkFiles files;
    private final Presence own;
    private final Map<String, Presence> peers = new HashMap<>();
    private Set<Presence> stored = Set.of();
    private volatile boolean announced;
    private volatile boolean shared;
    private boolean tidied;

    SharedStoreCheck(ReplicaConfig config, Membership membership, MarkFiles files) {
        this.membership = membership;
        this.files = files;
        this.own = new Presence(config.name(), config.issued().getEpochSecond(), UUID.randomUUID());
    }

    Presence own() {
        return own;
    }

    /** Stays true while peers come and go, until this node's own presence has gone from the store. */
    boolean isShared() {
        return shared;
    }

    boolean isAnnounced() {
        return announced;
    }

    /** Only one thread may call. */
    void announce() throws IOException {
        if (!announced) {
            files.write(own);
            announced = true;
        }
    }

    synchronized void meet(List<PeerState> states) {
        states.forEach(peer -> peers.put(peer.name(), peer.presence()));
        List<String> sharing = peers.values().stream()
                .filter(stored::contains)
                .map(Presence::name)
                .toList();
        shared |= stored.contains(own) && membership.isMajorityWith(sharing);
    }

    /** {@code expected} says whether this node's presence had been written when the reading began. */
    synchronized void see(Set<Presence> found, boolean expected) {
        stored = found;
        if (expected && !found.contains(own)) {
            shared = false;
            announced = false;
        }
        meet(List.of());
    }

    /** Removes what this node's earlier processes left. It does so once, since a namesake may still run. */
    void tidy(Set<Presence> found) throws IOException {
        if (tidied || !found.contains(own)) {
            return;
        }
        for (Presence other : found) {
            if (other.name().equals(own.name()) && other.issued() <= own.issued() && !other.equals(own)) {
                files.delete(other);
            }
        }
        tidied = true;
    }
}
