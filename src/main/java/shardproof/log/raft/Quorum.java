package shardproof.log.raft;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Who must agree: a majority of the members before a change, and one of those after it. Outside a change both are the same. */
public record Quorum(Set<String> before, Set<String> after) {
    public Quorum {
        before = ImmutableSortedSet.copyOf(before);
        after = ImmutableSortedSet.copyOf(after);
    }

    public static Quorum of(Collection<String> members) {
        return new Quorum(Set.copyOf(members), Set.copyOf(members));
    }

    public boolean isStable() {
        return before.equals(after);
    }

    /** In order. */
    public List<String> names() {
        return Sets.union(before, after).stream().sorted().toList();
    }

    public List<String> besides(String name) {
        return names().stream().filter(other -> !other.equals(name)).toList();
    }

    /** How many nodes the larger of the two majorities has. */
    public int majority() {
        return Math.max(before.size(), after.size()) / 2 + 1;
    }

    /** Whether these nodes are a majority on both sides of the change. Others among them count for nothing. */
    public boolean isMetBy(Collection<String> nodes) {
        return isMostOf(before, nodes) && isMostOf(after, nodes);
    }

    /** Whether these nodes are a majority on either side, and so may have been the only ones to hold an entry. */
    public boolean isOutweighedBy(Collection<String> nodes) {
        return isMostOf(before, nodes) || isMostOf(after, nodes);
    }

    private static boolean isMostOf(Set<String> members, Collection<String> nodes) {
        return 2 * members.stream().filter(nodes::contains).count() > members.size();
    }
}
