package shardproof.log.raft;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Who the control nodes are, for a node that cannot trust its own log to say so. Raft counts by the configuration in the
 * log, and admission by the newest roster. A leader publishes a roster that names a change before it logs that change,
 * and one with the outcome once that is settled. So a roster is true whoever passes it on. model/members.pml checks this.
 *
 * @param version orders the rosters of an epoch. Each that a leader publishes has the position of a settled barrier.
 * @param founders the first members, which tell apart two clusters that were begun with the same credentials
 * @param members the log's {@code host:port} by name, as before the change
 * @param change the one that may be under way
 * @param removed the names that were members, and never will be again
 * @param past the latest changes that have ended, the oldest first
 */
public record Roster(
        long epoch,
        Position version,
        Set<String> founders,
        Map<String, String> members,
        @Nullable Change change,
        Set<String> removed,
        List<Change> past) {
    /** A later cluster passes through the even numbers. */
    public static final Set<Integer> FOUNDING_SIZES = Set.of(1, 3, 5);

    /** The roster is only what a node's settings say. */
    private static final Position ASSUMED = Position.EMPTY;

    /** A node has joined a cluster of these founders. That holds in any epoch, until the first change. */
    private static final Position FOUNDED = new Position(0, 0);

    private static final Position RECOVERED = new Position(0, 1);
    private static final int PAST_CHANGES = 20;
    private static final Comparator<Roster> ORDER =
            Comparator.comparingLong(Roster::epoch).thenComparing(Roster::version);

    /**
     * One node's coming or going.
     *
     * @param joinsAt the newcomer's address, or null if the node leaves
     * @param by the credential that asked for it
     */
    public record Change(String name, @Nullable String joinsAt, String by, String time, boolean undone) {
        public String request() {
            return by + " has asked to " + (joinsAt == null ? "remove" : "add") + " the control node " + name + ".";
        }
    }

    public Roster {
        founders = ImmutableSortedSet.copyOf(founders);
        members = ImmutableSortedMap.copyOf(members);
        removed = ImmutableSortedSet.copyOf(removed);
        past = List.copyOf(past);
    }

    public static Roster assumed(Map<String, String> members) {
        return new Roster(0, ASSUMED, members.keySet(), members, null, Set.of(), List.of());
    }

    public boolean isAssumed() {
        return version.equals(ASSUMED);
    }

    public Roster confirmed() {
        return isAssumed() ? new Roster(0, FOUNDED, founders, members, null, removed, past) : this;
    }

    /** Whether the members may differ from the founders. */
    public boolean followsAChange() {
        return !FOUNDED.reaches(version);
    }

    /** Whether a leader has published this roster. */
    public boolean wasPublished() {
        return version.term() > 0;
    }

    public boolean supersedes(Roster other) {
        return ORDER.compare(this, other) > 0;
    }

    /** Whether the two are, or would begin, different clusters. Settings alone give way to a cluster that exists. */
    public boolean conflictsWith(Roster other) {
        return !founders.equals(other.founders) && isAssumed() == other.isAssumed();
    }

    public Quorum quorum() {
        Set<String> after = new HashSet<>(addresses().keySet());
        if (change != null && change.joinsAt() == null) {
            after.remove(change.name());
        }
        return new Quorum(members.keySet(), after);
    }

    /** Those of the members, and of any newcomer. */
    public Map<String, String> addresses() {
        if (change == null || change.joinsAt() == null) {
            return members;
        }
        Map<String, String> all = new HashMap<>(members);
        all.put(change.name(), change.joinsAt());
        return all;
    }

    public boolean includes(String name) {
        return addresses().containsKey(name);
    }

    public Roster beginning(Change begun, long inEpoch, Position barrier) {
        return new Roster(inEpoch, barrier, founders, members, begun, removed, past);
    }

    /** The change counts as undone unless {@code voters} show it. */
    public Roster ending(Map<String, String> voters, long inEpoch, Position barrier) {
        List<Change> ended = new ArrayList<>(past);
        if (change != null) {
            boolean undone = voters.containsKey(change.name()) == (change.joinsAt() == null);
            ended.add(new Change(change.name(), change.joinsAt(), change.by(), change.time(), undone));
        }
        return new Roster(
                inEpoch,
                barrier,
                founders,
                voters,
                null,
                Sets.union(removed, Sets.difference(members.keySet(), voters.keySet())),
                ended.subList(Math.max(0, ended.size() - PAST_CHANGES), ended.size()));
    }

    /**
     * What a recovery from one node's log begins that epoch with. It undoes any change under way, but completes that node's
     * own addition, since only a member can pass its log on. Null if the founders will do.
     */
    public @Nullable Roster recovered(long inEpoch, String from) {
        return followsAChange() ? ending(members.containsKey(from) ? members : addresses(), inEpoch, RECOVERED) : null;
    }
}
