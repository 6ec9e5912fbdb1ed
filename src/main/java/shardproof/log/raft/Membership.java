package shardproof.log.raft;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The newest {@link Roster} that this node has heard of, and where it finds each node. Any thread may use it. */
public final class Membership {
    private final String name;
    private final Map<String, String> settings;

    /** Addresses that have answered in place of the settings' or the roster's. */
    private final Map<String, String> found = new ConcurrentHashMap<>();

    private volatile Roster roster;
    private long epoch;

    /** The node that this one, as the leader, is about to add. */
    private volatile @Nullable String guest;

    public Membership(ReplicaConfig config) {
        name = config.name();
        settings = config.peers();
        roster = Roster.assumed(settings);
    }

    public Roster roster() {
        return roster;
    }

    public Quorum quorum() {
        return roster.quorum();
    }

    public List<String> others() {
        return quorum().besides(name);
    }

    public boolean includesThisNode() {
        return roster.includes(name);
    }

    /** Whether this node and those peers are a majority. */
    public boolean isMajorityWith(Collection<String> peers) {
        return quorum().isMetBy(Stream.concat(Stream.of(name), peers.stream()).toList());
    }

    /** Takes a peer's roster if it is newer. One of another epoch may belong to a recovery that nobody has joined. */
    public synchronized void hear(Roster heard) {
        if (heard.epoch() == epoch || !heard.followsAChange()) {
            take(heard);
        }
    }

    /** Takes the work store's roster if it is newer. Only an epoch that has had a leader puts one there. */
    public synchronized void read(Roster stored) {
        if (stored.epoch() >= epoch) {
            take(stored);
        }
    }

    /** Notes that this node has joined a cluster, so that its settings no longer say who the members are. */
    public synchronized void confirm() {
        roster = roster.confirmed();
    }

    /** Takes up what this node's disk says. */
    public synchronized void resume(Epoch stored, Roster remembered) {
        epoch = stored.number();
        take(remembered);
    }

    /** Forgets the changes of earlier epochs, which the recovery may not have known of. */
    public synchronized void enter(Epoch next) {
        epoch = next.number();
        Roster first = next.roster();
        if (first != null) {
            roster = roster.wasPublished() && roster.supersedes(first) ? roster : first;
        } else if (roster.followsAChange() && roster.epoch() < epoch) {
            roster = Roster.assumed(settings);
        }
    }

    /** The log's {@code host:port} of each node on the roster. */
    public Map<String, String> addresses() {
        return ImmutableSortedMap.copyOf(Maps.transformEntries(
                roster.addresses(), (node, listed) -> found.getOrDefault(node, settings.getOrDefault(node, listed))));
    }

    /** The same, with the guest and any other node of the settings, which may be a member of a later epoch. */
    public Map<String, String> contacts() {
        Map<String, String> all = new HashMap<>(settings);
        all.keySet().removeAll(roster.removed());
        all.putAll(addresses());
        String invited = guest;
        if (invited != null) {
            all.put(invited, found.getOrDefault(invited, ""));
        }
        return all;
    }

    /** Returns whether that is news. */
    public boolean move(String node, String address) {
        return !address.equals(found.put(node, address));
    }

    /** Lets a node that is no member yet be asked for its state, and be given a floor. */
    public void invite(String node, String address) {
        found.put(node, address);
        guest = node;
    }

    public void endInvitation() {
        String invited = guest;
        guest = null;
        if (invited != null && !roster.includes(invited)) {
            found.remove(invited);
        }
    }

    public boolean welcomes(String node) {
        return roster.includes(node) || node.equals(guest);
    }

    private void take(Roster other) {
        if (other.supersedes(roster) && !other.conflictsWith(roster)) {
            roster = other;
        }
    }
}
