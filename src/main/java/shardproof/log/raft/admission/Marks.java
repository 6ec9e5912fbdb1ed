package shardproof.log.raft.admission;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.Position;
import shardproof.log.raft.Roster;

/**
 * What one reading of the work store found.
 *
 * @param byNode the marks, by the name of their node
 * @param unread why the reading gave nothing. Unless it is null, no mark is known to be absent.
 * @param roster the newest, if the members have ever changed
 */
public record Marks(
        Map<String, Mark> byNode,
        Set<Presence> presences,
        @Nullable String unread,
        @Nullable Roster roster) {
    public static final Marks NONE = new Marks(Map.of());
    public static final Marks NOT_YET = unread("it has not answered yet");

    public Marks(Map<String, Mark> byNode) {
        this(byNode, Set.of(), null, null);
    }

    static Marks unread(String cause) {
        return new Marks(Map.of(), Set.of(), cause, null);
    }

    public long latestEpoch() {
        return highest().epoch();
    }

    /** Whether the node's name has run under a later credential than this. */
    public boolean showsSuccessorOf(Presence node) {
        return presences.stream().anyMatch(found -> found.name().equals(node.name()) && found.issued() > node.issued());
    }

    /** Whether the highest mark records a committed entry that a log which ends at {@code last} cannot hold. */
    boolean areBeyond(Epoch epoch, Position last) {
        return highest().isBeyond(epoch, last);
    }

    /** Those of the nodes that have no complete mark. */
    public List<String> lacking(List<String> names) {
        return names.stream().filter(name -> of(name).term() == null).toList();
    }

    Mark of(String name) {
        return byNode.getOrDefault(name, Mark.NONE);
    }

    long highestTerm(Epoch epoch) {
        return byNode.values().stream()
                .filter(mark -> mark.epoch() == epoch.number())
                .mapToLong(mark -> mark.term() == null ? 0 : mark.term())
                .max()
                .orElse(0);
    }

    private Mark highest() {
        return byNode.values().stream().max(Mark.ORDER).orElse(Mark.NONE);
    }
}
